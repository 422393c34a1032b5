//! Nothing converts the records of a user's `Durable` type, so their types may only gain variants.

use crate::cluster::{Cluster, Log};

macro_rules! define_counter {
    ($name:ident $variants:tt) => {
        define_build!($name {
            #[pavane::data]
            pub enum Record $variants

            #[pavane::data(volatile)]
            #[derive(Default)]
            pub struct Counter { count: u8, is_changed: bool, identity: pavane::ValueIdentity }

            impl DurableSchema for Counter {
                type Records = (Record,);
            }

            impl Durable for Counter {
                fn get_identity(&mut self) -> &mut pavane::ValueIdentity {
                    &mut self.identity
                }

                fn has_changes(&self) -> bool {
                    self.is_changed
                }

                fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
                    self.is_changed = false;
                    self.write_chunk(&mut Vec::new(), 0, output);
                }

                fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> std::io::Result<()> {
                    self.apply_chunk(changes)
                }

                fn write_chunk(&self, _: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
                    pavane::encode_into(&Record::Set { count: self.count, flags: 0 }, output);
                    true
                }

                fn apply_chunk(&mut self, chunk: &[u8]) -> std::io::Result<()> {
                    if let Record::Set { count, .. } = pavane::decode(chunk)? {
                        self.count = count;
                    }
                    Ok(())
                }
            }
        } {
            role Store { durable counter: Counter }
        } |store, count| store.counter = Counter { count, is_changed: true, ..store.counter.clone() });
    };
}

define_counter!(original { Reset, Set { count: u8, flags: u8 } });
define_counter!(appended { Reset, Set { count: u8, flags: u8 }, Add(u8) });
define_counter!(inserted { Reset, Add(u8), Set { count: u8, flags: u8 } });
define_counter!(exchanged { Reset, Set { flags: u8, count: u8 } });
define_counter!(widened { Reset, Set { count: u8, flags: u16 } });

#[test]
fn only_a_variant_with_a_new_tag_is_accepted() {
    let log = &mut Log::new();
    original::run(log, &[7]).unwrap();
    for run in [inserted::run, exchanged::run, widened::run] {
        let error = run(log, &[]).unwrap_err();
        assert!(error.contains("may only gain variants"), "{error}");
    }
    assert!(appended::run(log, &[]).unwrap().contains("count: 7"));
}
