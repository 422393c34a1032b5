//! What a role, its host application and the checker exchange for a call of the host.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::schema::SchemaHasher;
use crate::{Data, Schema, decode};

/// The request that takes [`HostCallEvent::id`] and the encoded result.
pub const COMPLETION_REQUEST_NAME: &str = "complete_host_call";

/// The arguments of an operation that the host application performs for a role, such as file I/O.
pub trait HostCall: Data + Schema {
    /// Identifies the operation, also in stored frames. It must be unique in a system.
    const NAME: &'static str;
    /// The result of the operation.
    type Output: Data + Schema;
}

/// The event of one attempt of a call.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HostCallEvent {
    /// Is equal in all attempts of a call, and differs between calls.
    pub id: Vec<u8>,
    /// The value of [`HostCall::NAME`].
    pub name: String,
    /// The encoded arguments.
    pub payload: Vec<u8>,
}

impl Schema for HostCallEvent {
    fn describe_schema(hasher: &mut SchemaHasher) {
        hasher.add_type::<(Vec<u8>, String, Vec<u8>)>();
    }
}

impl HostCallEvent {
    /// Returns the arguments if this is a call of `C`.
    ///
    /// # Panics
    /// If the call has the name of `C` and another encoding.
    pub fn decode_as<C: HostCall>(&self) -> Option<C> {
        (self.name == C::NAME).then(|| {
            decode(&self.payload).unwrap_or_else(|error| {
                panic!(
                    "the arguments of the host call `{}` have another type: {error}",
                    C::NAME
                )
            })
        })
    }
}

impl crate::Context<'_> {
    /// Returns whether a stored frame whose condition held at the role's start has not had its turn yet.
    #[doc(hidden)]
    pub fn is_resuming_frames(&self) -> bool {
        self.services.waiters.recovered_count > 0
    }

    /// Returns a random number that is constant in this process, or `None` in the checker.
    #[doc(hidden)]
    pub fn get_process_nonce(&self) -> Option<u64> {
        (!self.environment.is_checked()).then_some(self.environment.config.seed)
    }
}
