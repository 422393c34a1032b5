//! The sockets of a node: connections, when they are flushed, and how peers are reached.

mod connections;
mod forwarder;
pub(crate) mod http;
mod local_user;
mod machine_load;
mod pacer;
mod peers;
mod relay_candidates;
mod resolver;
mod schedule;
pub(crate) mod stream;
mod surplus;
mod traffic;
mod tunnels;
mod waker;

pub(crate) use connections::{Connection, ConnectionId, Connections, Protocol};
pub(crate) use local_user::{find_listening_user, is_identified_user, is_own_user};
pub(crate) use machine_load::LoadSampler;
pub(crate) use pacer::Share;
pub(crate) use peers::Peers;
pub(crate) use resolver::resolve_addresses;
pub(crate) use schedule::Announcement;
pub(crate) use stream::SegmentCounts;
pub(crate) use traffic::{Traffic, TrafficShare};
pub(crate) use waker::Waker;
