//! The sockets of a node: connections, when they are flushed, and how peers are reached.

mod connections;
mod pacer;
mod peers;
mod schedule;
mod surplus;
mod waker;

pub(crate) use connections::{Connection, ConnectionId, Connections, Protocol};
pub(crate) use pacer::Share;
pub(crate) use peers::{Peers, resolve_address};
pub(crate) use schedule::Announcement;
pub(crate) use waker::Waker;
