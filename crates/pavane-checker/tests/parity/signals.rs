//! A node keeps a frame under the signal of its last evaluation, while the checker evaluates it in each state.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

const COMPLETION: Signal = Signal::new("completion");

choreography! {
    protocol Signals;

    role Server { target: u64 = 2, completed: u64 }

    node server { Server }

    on request await_target(form_index: u8) at server: Server {
        wait server.(match form_index {
            0 => COMPLETION.with(&self.target).until(self.completed == self.target),
            1 => COMPLETION.until_level(self.completed, self.target),
            _ if self.target == 2 => COMPLETION.with(&self.target).until(false),
            _ => (self.completed == self.target).into(),
        });
    }

    on request lower_target(is_notifying: bool) at server: Server {
        server.{
            if is_notifying { self.notify_target(context); }
            self.target = 1;
        }
        yield server;
        server.{ self.completed = 1; self.notify_target(context); }
    }
}

impl Server {
    fn notify_target(&self, context: &mut Context) {
        context.notify(COMPLETION.with(&self.target));
        context.notify_level(COMPLETION, self.target);
    }
}

#[test]
fn a_step_that_changes_the_signal_of_a_wait_must_notify_the_previous_one() {
    for form_index in 0..3 {
        let [faulty, correct] = [false, true].map(|is_notifying| {
            Scenario::new("signals")
                .add_nodes(nodes::server(), 1)
                .add_request("server", await_target::Request { form_index })
                .add_request("server", lower_target::Request { is_notifying })
        });
        assert_all_engines_fail(describe_system(), &faulty, ViolationKind::Panic);
        assert_passes(describe_system(), correct);
    }
}
