//! The identity by which a role notices that a durable field holds another value.

/// Ties a durable value to the field whose log describes it.
///
/// Safe Rust can move any value into a field: by assignment, `take`, `replace` or `swap`. The pending
/// changes of that value do not describe the difference, so the field is then logged whole. A new,
/// cloned or decoded value belongs to no field. Only the clone of a value that holds the identity of a
/// custom type keeps its token, which is stale after the next visit of that field.
#[doc(hidden)]
#[derive(Debug, Default)]
pub struct Binding {
    pub(crate) identity: super::ValueIdentity,
    /// Whether the next record must hold the whole value.
    pub(crate) is_replaced: bool,
}

impl Clone for Binding {
    fn clone(&self) -> Self {
        match self.identity.token & super::ValueIdentity::CUSTOM_TOKEN_BIT {
            0 => Self::default(),
            _ => Self {
                identity: self.identity.clone(),
                ..*self
            },
        }
    }
}
