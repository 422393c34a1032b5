//! The wait for readiness at the end of a turn, and the events that start the next one.

use super::{ConnectionId, Connections, LISTENER_TOKEN, Protocol, WAKER_TOKEN};
use mio::{Events, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use smallvec::{SmallVec, smallvec};
use std::io::{self, ErrorKind};
use std::time::Duration;

/// `epoll_wait` rounds up to milliseconds, which matters only for timeouts below this.
const PRECISE_TIMEOUT: Duration = Duration::from_millis(4);

/// The longest wait while an I/O thread has a batch. Most batches end without a wakeup.
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A longer turn is a stall, such as a pause of the process, and no sign of overload.
const MAX_COUNTED_TURN: Duration = Duration::from_millis(20);

/// An error, such as an interruption, only ends the wait early.
fn wait_for_descriptors(descriptors: &mut [PollFd], timeout: Duration) {
    _ = rustix::event::poll(descriptors, Timespec::try_from(timeout).ok().as_ref());
}

impl Connections {
    /// Blocks from `now` until there is something to do, or until `deadline`. Input on paced
    /// connections ends the wait only from `read_time` on, which defaults to the paced time.
    pub fn wait_for_events(
        &mut self,
        now: Duration,
        deadline: Option<Duration>,
        read_time: Option<Duration>,
    ) -> io::Result<()> {
        let has_work = !self.readable_peers.is_empty()
            || !self.readable_clients.is_empty()
            || !self.closures.is_empty();
        let deadlines = [
            deadline,
            has_work.then_some(now),
            self.flush_deadline,
            self.io_threads
                .has_pending_batch()
                .then_some(now + COMPLETION_POLL_INTERVAL),
            self.schedules.get_next_deadline(),
            self.next_held_flush,
            self.accept_time,
            self.limits.expiry_time,
        ];
        let mut timeout = deadlines
            .into_iter()
            .flatten()
            .min()
            .map(|deadline| deadline.saturating_sub(now));
        self.call_counts.waits += 1;
        if timeout != Some(Duration::ZERO) {
            let hold = read_time
                .unwrap_or(self.next_paced_read)
                .saturating_sub(now);
            if !hold.is_zero() {
                let early_timeout = timeout.filter(|&timeout| timeout < hold);
                // A leader's timers within the interval, such as for a late round, need no input.
                let is_idle_turn = early_timeout.is_some() && read_time.is_some();
                if self.wait_for_urgent_input(early_timeout.unwrap_or(hold), is_idle_turn) {
                    self.events.clear();
                    self.is_poll_skipped = true;
                    return Ok(());
                }
                timeout = Some(Duration::ZERO);
            } else if let Some(precise) = timeout.filter(|&timeout| timeout < PRECISE_TIMEOUT) {
                wait_for_descriptors(
                    &mut [PollFd::new(self.poll.registry(), PollFlags::IN)],
                    precise,
                );
                timeout = Some(Duration::ZERO);
            }
        }
        self.poll_events(timeout)
    }

    /// Adds the input on paced connections to the events of a wait that urgent input has ended.
    pub fn poll_paced_input(&mut self) -> io::Result<()> {
        if !self.is_poll_skipped {
            return Ok(());
        }
        self.poll_events(Some(Duration::ZERO))
    }

    pub fn poll_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.is_poll_skipped = false;
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    /// No thread waits on the paced sockets meanwhile, so their senders pay for no wakeup. Returns
    /// whether the wait ended for urgent input alone, which is then queued and the rest left unread.
    /// If `is_idle_turn`, so is a wait that ends without any input.
    fn wait_for_urgent_input(&mut self, timeout: Duration, is_idle_turn: bool) -> bool {
        let mut descriptors: SmallVec<[_; 16]> = smallvec![PollFd::new(&self.waker, PollFlags::IN)];
        for id in &self.urgent {
            let connection = &self.slots[id.key as usize];
            let mut flags = PollFlags::IN;
            flags.set(PollFlags::OUT, connection.is_write_blocked);
            descriptors.push(PollFd::new(connection.channel.get_socket(), flags));
        }
        let watched = (self.response_timing.get_watched_peer())
            .filter(|_| !self.is_leader)
            .and_then(|id| {
                self.slots
                    .get(id.key as usize)
                    .filter(|slot| slot.generation == id.generation)
            });
        descriptors
            .extend(watched.map(|slot| PollFd::new(slot.channel.get_socket(), PollFlags::IN)));
        wait_for_descriptors(&mut descriptors, timeout);
        let mut events: SmallVec<[_; 16]> = descriptors
            .into_iter()
            .map(|descriptor| descriptor.revents())
            .collect();
        if watched.is_some() && events.pop().is_some_and(|flags| !flags.is_empty()) {
            self.response_timing.has_source_woken = true;
            return false;
        }
        let all_flags = PollFlags::from_iter(events.iter().copied());
        if all_flags != PollFlags::IN {
            return is_idle_turn && all_flags.is_empty();
        }
        if !events[0].is_empty() {
            self.waker.clear_wakeups();
        }
        for (index, flags) in events[1..].iter().enumerate() {
            if !flags.is_empty() {
                self.queue_read(self.urgent[index]);
            }
        }
        true
    }

    /// Starts a turn at `now` with the events of the last wait.
    pub fn handle_events(&mut self, now: Duration) {
        self.busy_time += (now - self.now).min(MAX_COUNTED_TURN);
        self.now = now;
        let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        for event in &events {
            match event.token() {
                LISTENER_TOKEN => self.accept_time = Some(now),
                WAKER_TOKEN => self.waker.clear_wakeups(),
                Token(key) => self.handle_socket_event(key, event),
            }
        }
        self.events = events;
        if self.accept_time.take_if(|time| *time <= now).is_some() {
            self.accept_connections();
        }
    }

    fn handle_socket_event(&mut self, key: usize, event: &mio::event::Event) {
        let Some(connection) = self.slots.get_mut(key) else {
            return;
        };
        let id = ConnectionId {
            key: key as u32,
            generation: connection.generation,
        };
        connection.is_input_closed |= event.is_read_closed() || event.is_error();
        let is_connecting = matches!(connection.protocol, Protocol::Connecting(_));
        let has_input = event.is_readable() || connection.is_input_closed || is_connecting;
        let is_paused = connection.is_paused;
        if (event.is_writable() || event.is_error()) && connection.is_write_blocked {
            self.set_write_blocked(id, false);
            self.prepare_output(id);
        }
        if has_input && !is_paused {
            self.queue_read(id);
        }
    }
}
