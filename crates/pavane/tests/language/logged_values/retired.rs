//! A build that migrates the account to a `Cell`, with the `apply_change` of `free.rs`.

define_migrated_bank!(protocol Bank;);

impl Changeable for AccountV1 {
    type Change = usize;

    fn apply_change(&mut self, note_bytes: usize) {
        self.balance += 100;
        self.notes.resize(note_bytes, 0);
    }
}
