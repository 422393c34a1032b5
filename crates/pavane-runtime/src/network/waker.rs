//! Wakes the event loop from other threads and from signal handlers.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

/// A non-blocking pipe. Unlike `mio::Waker` it exposes its descriptors, which a paced wait and a
/// signal handler need.
#[derive(Clone)]
pub(crate) struct Waker(Arc<(PipeReader, PipeWriter)>);

impl Waker {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        rustix::io::ioctl_fionbio(&reader, true)?;
        rustix::io::ioctl_fionbio(&writer, true)?;
        Ok(Self(Arc::new((reader, writer))))
    }

    pub fn wake_loop(&self) {
        // A full pipe wakes the loop as well.
        _ = (&self.0.1).write(&[0]);
    }

    pub fn wake_on_signal(&self, signal: i32) -> io::Result<()> {
        signal_hook::low_level::pipe::register(signal, self.0.1.try_clone()?).map(drop)
    }

    pub(super) fn clear_wakeups(&self) {
        let mut buffer = [0; 64];
        while (&self.0.0)
            .read(&mut buffer)
            .is_ok_and(|length| length == buffer.len())
        {}
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.0.as_fd()
    }
}
