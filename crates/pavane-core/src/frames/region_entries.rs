//! Tells the checker in which iteration a durable frame has entered the region that it interrupts.
//!
//! A frame drops the index of a loop once no iteration can follow. A checked node therefore keeps the
//! indices beside the frame, also in the log, from which the next leader loads them.

use super::entry::Entry;
use crate::Observations;

/// The index of each region in a loop that a frame has entered, in order, with the loop indices at its latest entry.
pub(crate) type RegionEntries = Vec<(u32, Vec<u64>)>;

impl Entry {
    pub fn list_region_entries(&self) -> &[(u32, Vec<u64>)] {
        (self.extras.as_ref()).map_or(&[], |extras| &extras.region_entries)
    }

    pub fn set_region_entries(&mut self, entries: RegionEntries) {
        if !entries.is_empty() {
            self.get_extras().region_entries = entries;
        }
    }

    /// Must follow each run of a durable frame. It completes the indices of the frame's interruptions, which
    /// begin at `first_index`, and then takes its entries: an interruption begins a run.
    pub fn track_regions(&mut self, observations: &mut Observations, first_index: usize) {
        for (_, region) in &mut observations.interruptions[first_index..] {
            let mut entries = self.list_region_entries().iter();
            if let Some((_, iteration)) = entries.find(|entry| entry.0 == region.index)
                && iteration.starts_with(&region.iteration)
            {
                region.iteration.clone_from(iteration);
            }
        }
        let id = self.id;
        for (_, region) in (observations.region_entries).extract_if(.., |entry| entry.0 == id) {
            let entries = &mut self.get_extras().region_entries;
            entries.retain(|entry| entry.0 != region.index);
            entries.push((region.index, region.iteration));
            entries.sort_unstable();
        }
    }
}
