//! What the choreographies of the tests share.

pub use crate::explorer::{Explorer, Faults};
pub use pavane::prelude::*;

choreography! {
    protocol Peers;

    role Peer[ordered] {
        value: u32,
        durable stored: Cell<u32>,
    }
}

/// Events that name the path that a name took.
#[pavane::data]
pub enum Word {
    Yes,
    No,
    Late,
    Received,
    Cleanup,
    After,
}

pub const DELAY: Duration = Duration::from_secs(1);

pub fn get_peer(context: &Context, index: usize) -> Member {
    context.get_member_at::<Peer>(index)
}

pub fn list_peers(context: &Context, indices: &[usize]) -> MemberSet {
    indices
        .iter()
        .map(|&index| get_peer(context, index))
        .collect()
}

pub fn get_own_index(context: &Context) -> u32 {
    context.get_index::<Peer>(context.get_member()) as u32
}

pub fn choose_bool(context: &mut Context) -> bool {
    context.choose(2) == 1
}

/// Defines the module `$name`, whose `create_explorer` runs `$body` with the names `a`, `b`, `c`
/// and `d` active on four nodes.
macro_rules! define_case {
    ($(#[$attribute:meta])* $name:ident $($durable:ident)? { $($body:tt)* } $($items:tt)*) => {
        mod $name {
            use crate::case::*;

            choreography! {
                protocol Case;
                use role crate::case::Peer;
                node peer { Peer }

                $($durable)? on request run() at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    let c: Peer = a.(get_peer(context, 2));
                    let d: Peer = a.(get_peer(context, 3));
                    call $name() at a with b, c, d;
                }

                $(#[$attribute])*
                procedure $name() at a: Peer with b: Peer, c: Peer, d: Peer { $($body)* }

                $($items)*
            }

            pub fn create_explorer() -> Explorer {
                Explorer::new(describe_system(), nodes::peer(), 4).add_request(run::Request {})
            }
        }
    };
}
