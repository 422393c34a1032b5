//! A protocol that exercises each service of the runtime.

use pavane::prelude::*;

const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

choreography! {
    protocol Fixture;

    role Front {
        is_gate_open: bool,
    }
    role Back {
        durable values: Table<String, String>,
        received_count: u64,
    }
    /// Stands in for a replicated log: a test appoints the leader, and batches commit at once.
    role ManualLog[] {
        commit_count: u64,
    }
    role Service[] {
        post_count: u64,
    }

    node front { Front }
    node back { Back }
    node replica { ManualLog, replicated Service }

    on request echo(text: String) -> String at front: Front {
        return front.(text);
    }

    on request repeat(length: u32) -> String at front: Front {
        return front.("x".repeat(length as usize));
    }

    on request put(key: String, value: String) -> bool at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        front.((key, value)) -> back.pair: (String, String);
        emit back.(pair.0.clone());
        back.(self.values.insert(pair.0, pair.1).is_none()) -> front.is_new: bool;
        return front.(is_new);
    }

    on request get(key: String) -> Option<String> at back: Back {
        return back.(self.values.get(&key).cloned());
    }

    /// Returns `length` bytes with `watermark`, after a write.
    on request put_watermark(watermark: pavane::Watermark, length: u32) -> String at back: Back {
        back.{
            self.values.insert("watermark".into(), watermark.to_string());
            context.raise_watermark(watermark);
        }
        return back.("x".repeat(length as usize));
    }

    /// Sends one message and awaits no reply.
    on request post(length: u32) -> bool at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        front.(vec![0; length as usize]) -> back._: Vec<u8>;
        back.{ self.received_count += 1; }
        return front.(true);
    }

    on request count_posts() -> u64 at back: Back {
        return back.(self.received_count);
    }

    on request pass_gate() -> bool at front: Front {
        wait front.(self.is_gate_open);
        return front.(true);
    }

    on request measure_after_gate(text: String) -> usize at front: Front {
        wait front.(self.is_gate_open);
        return front.(text.len());
    }

    on request open_gate() -> bool at front: Front {
        front.{ self.is_gate_open = true; }
        return front.(true);
    }

    /// Stores `key` once a `post` has arrived.
    durable on request put_after_post(key: String) -> bool at back: Back {
        wait back.(self.received_count > 0);
        back.{ self.values.insert(key, String::new()); }
        return back.(true);
    }

    on request set_term(term: Option<u64>) -> bool at log: ManualLog {
        log.{
            context.get_port_mut().stop_role();
            if let Some(term) = term {
                context.get_port_mut().start_role(term);
            }
        }
        return log.(true);
    }

    on condition commit at log: ManualLog when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            self.commit_count += u64::from(!port.take_batch().is_empty());
            port.commit_batch(self.commit_count);
        }
    }

    on request post_to_leader() at front: Front {
        let service: Service = front.(context.get_single_member::<Service>());
        front.(()) -> service._: ();
        service.{ self.post_count += 1; }
    }

    on request open_gate_from_leader() at service: Service {
        let front: Front = service.(context.get_single_member::<Front>());
        service.(()) -> front._: ();
        front.{ self.is_gate_open = true; }
    }

    on request count_leader_posts() -> u64 at service: Service {
        return service.(self.post_count);
    }

    /// Returns the term of the leader that answers, or `None` after a change of leader.
    on request ask_leader() -> Option<u64> at front: Front {
        let service: Service = front.(context.get_single_member::<Service>());
        front.(()) -> service._: ();
        service.(context.get_term().expect("the role is replicated")) -> front.term: u64 timeout (REPLY_TIMEOUT) else {
            return front.(None);
        }
        return front.(Some(term));
    }
}
