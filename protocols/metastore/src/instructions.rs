//! How a gateway orders its instructions to the storage nodes, and delivers them.

use crate::generations::Generations;
use crate::responses::refuse_as_unavailable;
use crate::storage_node::{HolderReports, Instruction, StorageReply};
use crate::{HolderStatistics, generations};
use pavane::prelude::*;
use std::collections::VecDeque;

choreography! {
    protocol StorageInstructions;
    use protocol generations::GenerationRecording;
    use role crate::Gateway;
    use role crate::Storage;

    /// Gives `instruction` the next generation, or `max_generation` if that is lower, and sends it to the
    /// storage nodes. A report only reserves it. Returns that generation once all have applied it.
    procedure change_assignment(instruction: Instruction, max_generation: Option<u64>)
        -> Result<(HolderStatistics, u64), Refusal> at gateway: Gateway
    {
        let mut survey: HolderReports = call instruct_storage(instruction.create_survey().address_all(context), 0) at gateway;
        let stored: Option<u64> =
            call generations::find_last_generation(survey.has_stored_generations.then_some(survey.generation)) at gateway;
        if gateway.(stored.is_none()) { return gateway.(Err(refuse_as_unavailable())); }
        let has_effect: bool = gateway.(instruction != Instruction::Report);
        let last: u64 = gateway.(survey.generation.max(stored.unwrap_or(0)));
        let generation: u64 = gateway.(max_generation.unwrap_or(u64::MAX).min(last + 1));
        let kind: RefusalKind = gateway.(if has_effect { RefusalKind::Unknown } else { RefusalKind::Unavailable });
        let is_stored: bool = call generations::store_generations(Generations { last: generation, release: 0 }) at gateway;
        if gateway.(!is_stored) { return gateway.(Err(refuse_as_unavailable())); }
        if gateway.(instruction == Instruction::Release) {
            // A new process applies a release that only some groups have stored, so every later request must exceed it.
            let informed: HolderReports = call instruct_storage(Instruction::Report.split_shares(&survey, context), generation) at gateway;
            gateway.{ survey = informed; }
            if gateway.(survey.count_missing_nodes(context) == 0) {
                let is_recorded: bool =
                    call generations::store_generations(Generations { last: generation, release: generation }) at gateway;
                if gateway.(!is_recorded) {
                    return gateway.(Err(Refusal::new(kind, "neither the sequencer nor every shard answered; repeat the request")));
                }
            }
        }
        let result: HolderReports = call instruct_storage(instruction.split_shares(&survey, context), generation) at gateway;
        return gateway.(result.require_all(kind, context).map(|complete| (complete.statistics, generation)));
    }

    /// Sends `instructions` to their storage nodes, and again to those that do not answer.
    procedure instruct_storage(instructions: MemberMap<Instruction>, generation: u64) -> HolderReports at gateway: Gateway {
        let mut pending: MemberMap<Instruction> = gateway.(instructions);
        let mut survey: HolderReports = gateway.(HolderReports::default());
        let mut timeouts: VecDeque<u32> = gateway.(self.list_instruction_timeouts());
        gateway.{ context.acquire_permit(crate::admission::OTHER_REQUESTS, &[], 0); }
        while gateway.(!pending.is_empty() && !timeouts.is_empty()) {
            let nodes: [Storage] = gateway.(pending.list_members());
            gateway.(|node| (pending[node].clone(), generation)) -> nodes.share: (Instruction, u64);
            nodes.(self.apply_instruction(share.0, share.1, context)) -> gateway.replies: StorageReply
                until all or timeout (self.coordinator.reply_timeout / 4 * timeouts[0]);
            gateway.{
                survey.add_replies(replies, &mut pending);
                timeouts.pop_front();
            }
        }
        return gateway.(survey);
    }
}
