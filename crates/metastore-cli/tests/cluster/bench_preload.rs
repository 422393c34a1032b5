//! `metastore bench` verifies its preload when the log has grown by another count of commits.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use serde_json::Value;

use crate::support::{Cluster, expect_success, get_protocol_path};

const PREAMBLE_BYTES: u64 = 6;
const REQUEST_TAG: u8 = 3;
const RESPONSE_TAG: u8 = 5;
const REQUEST_HEADER_BYTES: usize = 21;

fn read_packet(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix)?;
    let mut packet = vec![0; u32::from_le_bytes(prefix) as usize];
    stream.read_exact(&mut packet).map(|()| packet)
}

fn write_packet(mut stream: &TcpStream, packet: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(packet.len() as u32).to_le_bytes(), packet].concat())
}

/// The parameters of a commit start with its client id, which has 16 digits in the preload.
fn is_preload_commit(packet: &[u8]) -> bool {
    let parameters = packet.get(REQUEST_HEADER_BYTES..).unwrap_or_default();
    packet[0] == REQUEST_TAG
        && parameters.starts_with(&16_u32.to_le_bytes())
        && parameters.len() > 10_000
}

/// Forwards a connection to `gateway`. `filter` returns the response to a request that it drops.
fn forward_packets(
    mut client: TcpStream,
    gateway: &str,
    filter: impl Fn(&[u8]) -> Option<Vec<u8>>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(gateway)?;
    let output = Arc::new(Mutex::new(client.try_clone()?));
    let (mut responses, response_output) = (server.try_clone()?, output.clone());
    std::thread::spawn(move || -> io::Result<()> {
        loop {
            let packet = read_packet(&mut responses)?;
            write_packet(&response_output.lock().unwrap(), &packet)?;
        }
    });
    io::copy(&mut (&client).take(PREAMBLE_BYTES), &mut server)?;
    loop {
        let packet = read_packet(&mut client)?;
        match filter(&packet) {
            Some(response) => write_packet(&output.lock().unwrap(), &response)?,
            None => write_packet(&server, &packet)?,
        }
    }
}

/// Returns the exit code and the report of a run through a proxy with `filter`.
fn run_bench(
    cluster: &Cluster,
    filter: impl Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> (Option<i32>, Value) {
    let (listener, filter) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(filter));
    let address = listener.local_addr().unwrap().to_string();
    let gateway = cluster.list_gateways().remove(0);
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let (gateway, filter) = (gateway.clone(), filter.clone());
            std::thread::spawn(move || forward_packets(client?, &gateway, &*filter));
        }
    });
    let workload = get_protocol_path("workloads/small.toml");
    let mut command = cluster.create_metastore_command(&[
        "bench",
        "--endpoints",
        &address,
        "--workload",
        &workload,
    ]);
    command.args("--json --read-back --key-count 2000 --rate 50 --duration 1".split(' '));
    let output = command.output().unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code(), report)
}

#[test]
fn lost_commit_of_the_preload_is_a_violation() {
    let cluster = Cluster::start("single");
    let is_lost = Mutex::new(false);
    let (exit_code, report) = run_bench(&cluster, move |packet| {
        (is_preload_commit(packet) && !std::mem::replace(&mut *is_lost.lock().unwrap(), true)).then(
            || {
                let response = metastore_api::CommitResponse::Committed {
                    position: 1,
                    version: 1,
                };
                [&[RESPONSE_TAG], &packet[1..9], &pavane::encode(&response)].concat()
            },
        )
    });
    assert_eq!(exit_code, Some(1), "{report:#}");
    assert!(
        report
            .to_string()
            .contains("lacks the preload's acknowledged write"),
        "{report:#}"
    );
}

#[test]
fn commit_of_another_client_during_the_preload_is_no_violation() {
    let cluster = Cluster::start("single");
    let command = Mutex::new(Some(
        cluster.create_metastore_command(&["put", "other", "value"]),
    ));
    let (exit_code, report) = run_bench(&cluster, move |packet| {
        let mut command = command
            .lock()
            .unwrap()
            .take_if(|_| is_preload_commit(packet))?;
        expect_success(command.output().unwrap());
        None
    });
    assert_eq!(exit_code, Some(0), "{report:#}");
}
