//! A `scope` tests its condition before a step, and not at a return within that step.

#[test]
fn a_scope_does_not_interrupt_a_step_at_the_return_of_a_local_call() {
    define_case!(
        case {
            scope a.(self.value == 0) {
                a.{ self.value = 1; }
                call emit_number(1) at a;
                emit a.(2);
                call emit_number(3) at a;
            } cleanup { context.emit(&Word::Cleanup); }
        }

        procedure emit_number(number: u32) at a: Peer { emit a.(number); }
    );
    case::create_explorer().assert_outcomes(&["a:1 a:2 a:3"]);
}

#[test]
fn the_last_step_of_a_callee_continues_until_its_caller_blocks() {
    define_case!(
        case {
            scope a.(self.value == 0) {
                let number: u32 = call fail_scope() at a;
                emit a.(number);
                yield a;
                emit a.(Word::Late);
            } cleanup { context.emit(&Word::Cleanup); }
        }

        procedure fail_scope() -> u32 at a: Peer {
            yield a;
            a.{ self.value = 1; }
            return a.(1);
        }
    );
    case::create_explorer().assert_outcomes(&["a:1 a:Cleanup"]);
}

#[test]
fn a_scope_does_not_interrupt_a_step_at_the_end_of_a_par() {
    define_case!(case {
        scope a.(self.value == 0) {
            par { emit a.(1); } and { a.{ self.value = 1; } }
            emit a.(2);
        } cleanup { context.emit(&Word::Cleanup); }
    });
    case::create_explorer().assert_outcomes(&["a:1 a:2"]);
}

#[test]
fn a_block_that_fails_the_scope_and_ends_cancels_the_blocked_ones() {
    define_case!(case {
        scope a.(self.value == 0) {
            par { yield a; emit a.(Word::Late); } and { a.{ self.value = 1; } }
            emit a.(Word::Late);
        } cleanup { context.emit(&Word::Cleanup); }
    });
    case::create_explorer().assert_outcomes(&["a:Cleanup"]);
}

#[test]
fn a_keyed_instance_that_never_blocks_returns_within_the_step_of_its_caller() {
    define_case!(
        case {
            scope a.(self.value == 0) {
                call fail_scope() at a key (0_u8);
                emit a.(1);
                call call_with_key() at a;
                emit a.(3);
            } cleanup { context.emit(&Word::Cleanup); }
        }

        procedure call_with_key() at a: Peer {
            call fail_scope() at a key (0_u8);
            emit a.(2);
        }

        durable procedure fail_scope() at a: Peer { a.{ self.value = 1; } }
    );
    case::create_explorer().assert_outcomes(&["a:1 a:2 a:3"]);
}

#[test]
fn a_keyed_instance_that_has_blocked_does_not_return_into_a_failed_scope() {
    define_case!(
        case {
            scope a.(self.value == 0) {
                call fail_scope() at a key (0_u8);
                emit a.(Word::Late);
            } cleanup { context.emit(&Word::Cleanup); }
        }

        durable procedure fail_scope() at a: Peer {
            yield a;
            a.{ self.value = 1; }
        }
    );
    case::create_explorer().assert_outcomes(&["a:Cleanup"]);
}
