//! Each iteration takes `consumer` 100 ms, and `producer` runs ahead of it.

use pavane::prelude::*;

const ITEM_DURATION: Duration = Duration::from_millis(100);

choreography! {
    protocol Pipeline;

    role Producer {}
    role Consumer {}
    role Helper {}

    node producer { Producer }
    node consumer { Consumer }
    node helper { Helper }

    procedure send_item() at producer: Producer with consumer: Consumer {
        producer.(()) -> consumer._: ();
        sleep consumer.(ITEM_DURATION);
    }

    on request send_by_call(mut count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        while producer.(count > 0) {
            producer.{ count -= 1; }
            call send_item() at producer with consumer;
        }
        consumer.(()) -> producer._: ();
    }

    on request send_by_par(mut count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        while producer.(count > 0) {
            producer.{ count -= 1; }
            par { producer.(()) -> consumer._: (); } and { sleep consumer.(ITEM_DURATION); }
        }
        consumer.(()) -> producer._: ();
    }

    on request send_by_helper(mut count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        while producer.(count > 0) {
            producer.{ count -= 1; }
            let helper: Helper = producer.(context.get_single_member::<Helper>());
            producer.(()) -> helper._: ();
            sleep consumer.(ITEM_DURATION);
            consumer.(()) -> helper._: ();
            helper.(()) -> consumer._: ();
        }
        consumer.(()) -> producer._: ();
    }

    /// The control of `send_by_call`, with the callee's statements in place of the call.
    on request send_directly(mut count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        while producer.(count > 0) {
            producer.{ count -= 1; }
            producer.(()) -> consumer._: ();
            sleep consumer.(ITEM_DURATION);
        }
        consumer.(()) -> producer._: ();
    }

    on request bind_after_loop(count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        producer.(count) -> consumer.mut remaining_count: u64;
        while consumer.(remaining_count > 0) {
            sleep consumer.(ITEM_DURATION);
            consumer.{ remaining_count -= 1; }
        }
        let helper: Helper = producer.(context.get_single_member::<Helper>());
        producer.(()) -> helper._: ();
        consumer.(()) -> helper._: ();
        helper.(()) -> producer._: ();
    }

    /// The control of `bind_after_loop`.
    on request bind_before_loop(count: u64) at producer: Producer {
        let consumer: Consumer = producer.(context.get_single_member::<Consumer>());
        let helper: Helper = producer.(context.get_single_member::<Helper>());
        producer.(count) -> consumer.mut remaining_count: u64;
        while consumer.(remaining_count > 0) {
            sleep consumer.(ITEM_DURATION);
            consumer.{ remaining_count -= 1; }
        }
        producer.(()) -> helper._: ();
        consumer.(()) -> helper._: ();
        helper.(()) -> producer._: ();
    }
}
