//! Finds the stored work of a procedure that a newer build of the group has added.

use crate::PartId;
use crate::executor::RoleExecutor;

impl RoleExecutor {
    pub(crate) fn has_procedure(&self, id: PartId) -> bool {
        let mut parts = self.get_program().list_all_parts();
        parts.any(|part| part.id.has_same_procedure(id))
    }

    /// Returns why this build must leave the role to another replica: it lacks the procedure of a stored
    /// frame, or of an unacknowledged message.
    pub fn describe_unknown_procedure(&self) -> Option<String> {
        let mut ids = self.services.channels.list_addressed_parts().into_iter();
        let subject = match self.find_unknown_frame() {
            Some(name) => format!("procedure `{name}`, which has a stored instance"),
            None if ids.any(|id| !self.has_procedure(id)) => {
                "the procedure of a stored message".to_owned()
            }
            None => return None,
        };
        Some(format!(
            "the elected replica's build lacks {subject}; start a replica with a build that has it"
        ))
    }
}
