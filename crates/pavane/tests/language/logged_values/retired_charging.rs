//! A build that migrates the account to a `Cell`, with the `apply_change` of `charging.rs`.

define_migrated_bank!(protocol Bank;);

impl Changeable for AccountV1 {
    type Change = usize;

    fn apply_change(&mut self, note_bytes: usize) {
        self.balance += 90;
        self.notes.resize(note_bytes, 0);
    }
}
