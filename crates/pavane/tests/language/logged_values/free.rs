//! The build that logs the deposits.

define_bank!(protocol Bank;);

impl Changeable for Account {
    type Change = usize;

    fn apply_change(&mut self, note_bytes: usize) {
        self.balance += 100;
        self.notes.resize(note_bytes, 0);
    }
}
