//! Writes valid inputs for each target to `corpus/TARGET/`, from a run of the simulated store.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use pavane::runtime::client::codec;
use pavane::{encode, read_slice};
use pavane_core::Message;
use pavane_fuzz::cluster::{Cluster, GATEWAYS, SEQUENCER};
use pavane_fuzz::{SEPARATOR, create_node, list_message_codecs};
use pavane_simulation::TICK;

const REQUESTS: &str = r#"
commit {"client_id":"a","request_id":1,"writes":[{"key":"a","value":"1"}]}
commit {"client_id":"a","request_id":2,"conditions":[{"key":"b","version":null}],"writes":[{"key":"a","value":null},{"key":"b","value":[255]},{"key":"{t}c","value":""},{"key":"d","value":"4"}]}
commit {"client_id":"b","request_id":1,"conditions":[{"key":"b","version":null}],"writes":[{"key":"e","value":"5"}]}
read {"keys":["b"]}
read {"keys":["a","b","d"]}
scan {"prefix":"","after":"a","limit":2}
read_log {"from":1,"limit":5}
acquire_lease {"client_id":"c","request_id":1,"name":"n","holder":"h","ttl_ms":500}
renew_lease {"name":"n","token":1}
get_lease {"name":"n"}
hand_off_lease {"client_id":"c","request_id":2,"name":"n","token":1,"holder":"i","ttl_ms":5}
release_lease {"client_id":"c","request_id":3,"name":"n","token":2}
assign_leases {"names":["x","y"],"ttl_ms":40,"handoff_interval_ms":30}
get_holder_statistics {}
release_assigned_leases {}
describe_store {}
"#;

fn save_seed(target: &str, bytes: &[u8]) {
    let directory = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&directory).unwrap();
    let path = format!("{directory}/seed-{:08x}", crc32c::crc32c(bytes));
    fs::write(path, bytes).unwrap();
}

fn save_elements(target: &str, elements: impl IntoIterator<Item = (usize, impl AsRef<[u8]>)>) {
    let encode_element = |(tag, bytes): (usize, _)| {
        [&[tag as u8], AsRef::<[u8]>::as_ref(&bytes), &SEPARATOR].concat()
    };
    let bytes: Vec<_> = elements.into_iter().flat_map(encode_element).collect();
    save_seed(target, &bytes);
}

fn save_message(message: &Message) {
    const MESSAGE_TAG: u8 = 7;
    let packet = [
        &[MESSAGE_TAG][..],
        &encode(&message.header),
        &message.payload,
    ]
    .concat();
    save_seed("wire", &encode(&packet));
    for (index, codec) in list_message_codecs().iter().enumerate() {
        if (codec.canonicalize)(&message.payload).is_ok() {
            save_elements("message", [(index, &message.payload)]);
        }
    }
}

/// Lists the sections of the store's field in `record`, as 0 for changes or 1 for a chunk.
fn list_store_sections(record: &[u8]) -> Vec<(usize, Vec<u8>)> {
    const SECTION_TAGS: [u8; 2] = [1, 3];
    let prefixes = SECTION_TAGS.map(|tag| encode(&(tag, "Participant.store")));
    let find_section = |start: usize| {
        let (tag, mut input) = (0..2)
            .find_map(|tag| Some((tag, record[start..].strip_prefix(&prefixes[tag][..])?)))?;
        Some((tag, read_slice(&mut input).ok()?.to_vec()))
    };
    (0..record.len()).filter_map(find_section).collect()
}

fn save_store_seeds(parameters: &[(&str, u64)]) {
    let mut cluster = Cluster::start(0, parameters);
    let (mut requests, mut seen_points) = (Vec::new(), BTreeSet::new());
    for (token, line) in (0..).zip(REQUESTS.trim().lines()) {
        let (name, body) = line.split_once(' ').unwrap();
        let (head, length) = (format!("POST /v1/{name} HTTP/1.1\r\n"), body.len());
        for tail in [
            format!("Content-Length: {length}\r\n\r\n{body}"),
            format!("Transfer-Encoding: chunked\r\n\r\n{length:x}\r\n{body}\r\n0\r\n\r\n"),
        ] {
            save_seed("http", format!("{head}{tail}").as_bytes());
        }
        let gateway = cluster.get_node(GATEWAYS[0]);
        let procedures = gateway.list_requests();
        let index = procedures
            .iter()
            .position(|info| info.name == name)
            .unwrap();
        let payload = (procedures[index].parse_json_request)(body.as_bytes()).unwrap();
        gateway.handle_request(token, index, &payload);
        requests.push((index, payload));
        save_elements("request", requests.iter().rev().take(3).rev().cloned());
        for _ in 0..50 {
            cluster.run_for(TICK);
            for message in cluster.messages.values() {
                if seen_points.insert((message.header.part.0, message.header.point)) {
                    save_message(message);
                }
            }
        }
        for (node_index, machine) in cluster.machines[..=SEQUENCER].iter().enumerate() {
            let disk = machine.copy_disk();
            let records = disk.values();
            let kind_index = usize::from(node_index == SEQUENCER);
            save_elements("record", records.clone().map(|record| (kind_index, record)));
            save_elements(
                "store",
                records.flat_map(|record| list_store_sections(record)),
            );
        }
    }
    save_elements("request", requests);
}

/// Saves what a replica writes when it elects itself, and a node that starts a durable instance.
fn save_node_seeds() {
    for kind_index in [2, 3] {
        let mut node = create_node(kind_index);
        node.start(1).unwrap();
        if kind_index == 3 {
            node.handle_request(0, 0, &encode("traveler"));
        }
        let mut records = Vec::new();
        for step in 0..50 {
            node.set_time(Duration::from_millis(50 * step));
            node.run_ready();
            if let Some(write) = node.take_write() {
                node.handle_synced(write.offset + write.bytes.len() as u64);
                records.push((kind_index, write.bytes));
            }
            while let Some(output) = node.poll_output() {
                if let pavane_core::Output::Message(message) = output {
                    _ = node.handle_message(message);
                }
            }
        }
        assert!(!records.is_empty(), "node {kind_index} wrote nothing");
        save_elements("record", records);
    }
}

fn save_wal_seed() {
    // The first sequence, its offset, the retained offset, the end sequence and the checkpoint.
    let manifest = encode(&[0_u64, 0, 0, 2, 2, 4042]);
    let encode_block = |offset: u64, payload_bytes: u32, sector_index: u32, body: &[u8]| {
        [&encode(&(offset, payload_bytes, 1_u32, sector_index)), body].concat()
    };
    let long_record_end = [&[0; 8][..], &4040_u32.to_le_bytes()].concat();
    let elements = [
        (0, manifest),
        (0, encode_block(0, 2, 8, b"ab\x02\0\0\0")),
        (0, encode_block(2, 4040, 16, b"long")),
        (0, encode_block(2, 4040, 16, &long_record_end)),
        (1, encode_block(4042, 1, 8, b"c\x01\0\0\0")),
    ];
    save_elements("wal", elements);
}

fn main() {
    save_store_seeds(&[]);
    save_store_seeds(&[("checkpoint_bytes", 1), ("checkpoint_chunk_bytes", 1 << 20)]);
    save_store_seeds(&[
        ("checkpoint_bytes", 1),
        ("checkpoint_chunk_bytes", 64),
        ("outcome_window", 1),
        ("retained_bytes", 1),
    ]);
    save_node_seeds();
    save_wal_seed();
    let mut bytes = Vec::new();
    codec::encode_request(&mut bytes, 1, &metastore::describe_store::Request {});
    save_seed("wire", &bytes);
}
