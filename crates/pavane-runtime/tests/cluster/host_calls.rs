//! A role whose host application writes files, in a process that crashes during a call.

use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use pavane::host::{HostCall, HostReply, HostRequest, PendingCall, call_host};
use pavane::prelude::*;
use pavane_runtime::client::{Client, ClientConfig};
use pavane_runtime::config::{ClusterDirectory, Topology};

use crate::fixture::{KIND_VARIABLE, start_embedded_node, wait_until};

/// The value of [`KIND_VARIABLE`] that makes the executable a host application.
pub const HOST_KIND: &str = "host";
/// The first attempt to write the chunk with this id ends the process, with this exit code.
const CRASHING_ID: u64 = 9;

#[pavane::data]
struct WriteChunk {
    id: u64,
}

impl HostCall for WriteChunk {
    const NAME: &'static str = "write_chunk";
    type Output = Result<(), String>;
}

choreography! {
    protocol Chunks;
    use protocol pavane::host::HostCalls;

    role Server { include host: pavane::host::HostCaller, durable written: Table<u64, ()> }

    node server { Server }

    durable on request store(id: u64) -> Result<(), String> at server: Server {
        let reply: HostReply = call call_host(HostRequest::new(&WriteChunk { id })) at server;
        let result = server.(reply.decode_output::<WriteChunk>());
        server.{
            if result.is_ok() {
                self.written.insert(id, ());
            }
        }
        return server.(result);
    }

    durable procedure write_chunk(id: u64) at server: Server {
        let _reply: HostReply = call call_host(HostRequest::new(&WriteChunk { id })) at server;
    }

    on request start_writes(count: u64) at server: Server {
        let mut id: u64 = server.(0);
        while server.(id < count) {
            spawn write_chunk(id) at server;
            server.{ id += 1; }
        }
    }

    on request is_written(id: u64) -> bool at server: Server {
        return server.(self.written.contains_key(&id));
    }
}

/// Runs the node of the cluster in `root`, and appends each attempt of a call to the file `attempts`.
#[tokio::main(flavor = "current_thread")]
pub async fn run_host(root: &Path) {
    let directory = ClusterDirectory::new(root);
    let mut node =
        start_embedded_node(describe_system, nodes::server, &directory, "server-0").await;
    let client = node.connect_client().await.unwrap();
    loop {
        let event = node.receive_event().await.unwrap();
        let call = PendingCall::<WriteChunk>::from_event(&event).unwrap();
        let (id, path) = (call.arguments.id, root.join("attempts"));
        let line = format!("{id} {:?}\n", call.id);
        let is_repeated = std::fs::read_to_string(&path).is_ok_and(|text| text.contains(&line));
        let mut file = std::fs::File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        file.write_all(line.as_bytes()).unwrap();
        if id == CRASHING_ID && !is_repeated {
            std::process::exit(CRASHING_ID as i32);
        }
        let result = std::fs::write(root.join(format!("chunk-{id}")), b"x")
            .map_err(|error| error.to_string());
        client.call(&call.create_completion(&result)).await.unwrap();
    }
}

struct HostProcess(Child);

impl Drop for HostProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

async fn start_host(directory: &ClusterDirectory) -> (HostProcess, Client) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .env(KIND_VARIABLE, HOST_KIND)
        .arg(directory.get_root())
        .stdin(Stdio::null());
    let mut process = HostProcess(command.spawn().unwrap());
    let manifest = directory.load_manifest().unwrap();
    let config = ClientConfig::for_cluster(directory, &manifest).unwrap();
    let mut client = None;
    wait_until(async || {
        assert_eq!(process.0.try_wait().unwrap(), None);
        client = Client::connect(&config, &manifest.nodes[0].address)
            .await
            .ok();
        client.is_some()
    })
    .await;
    (process, client.unwrap())
}

pub async fn durable_caller_completes_after_a_crash_of_its_host() {
    let temporary = tempfile::tempdir().unwrap();
    let (root, directory) = (temporary.path(), ClusterDirectory::new(temporary.path()));
    // No timeout repeats the call within the test.
    let text = "parameters = { host_call_timeout = '1h' }\ngroup = [{ kind = 'server' }]";
    directory
        .apply_topology(&Topology::parse(text, "test.toml".as_ref()).unwrap())
        .unwrap();
    let (mut process, client) = start_host(&directory).await;
    assert_eq!(
        client.call(&store::Request { id: 1 }).await.unwrap(),
        Ok(())
    );
    std::fs::create_dir(root.join("chunk-2")).unwrap();
    client
        .call(&store::Request { id: 2 })
        .await
        .unwrap()
        .unwrap_err();
    client
        .call(&store::Request { id: CRASHING_ID })
        .await
        .unwrap_err();
    wait_until(async || process.0.try_wait().unwrap().is_some()).await;
    assert_eq!(process.0.wait().unwrap().code(), Some(CRASHING_ID as i32));
    let chunk_path = root.join(format!("chunk-{CRASHING_ID}"));
    assert!(!chunk_path.exists());

    let (_process, client) = start_host(&directory).await;
    wait_until(async || {
        client
            .call(&is_written::Request { id: CRASHING_ID })
            .await
            .unwrap()
    })
    .await;
    assert!(chunk_path.exists());
    assert!(!client.call(&is_written::Request { id: 2 }).await.unwrap());
    let attempts = std::fs::read_to_string(root.join("attempts")).unwrap();
    let attempts = Vec::from_iter(attempts.lines());
    assert!(
        attempts.len() == 4 && attempts[2] == attempts[3],
        "{attempts:?}"
    );
}

pub async fn stopping_node_accepts_the_completion_that_it_waits_for() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let text = "runtime = { drain_timeout = '1h' }\ngroup = [{ kind = 'server' }]";
    directory
        .apply_topology(&Topology::parse(text, "test.toml".as_ref()).unwrap())
        .unwrap();
    let mut node =
        start_embedded_node(describe_system, nodes::server, &directory, "server-0").await;
    let client = node.connect_client().await.unwrap();
    let response = client.call(&store::Request { id: 1 });
    let call = PendingCall::<WriteChunk>::from_event(&node.receive_event().await.unwrap()).unwrap();
    node.request_stop();
    wait_until(async || client.call(&is_written::Request { id: 1 }).await.is_err()).await;
    client.call(&call.create_completion(&Ok(()))).await.unwrap();
    assert_eq!(response.await.unwrap(), Ok(()));
    node.stop().await.unwrap();
}

pub async fn host_gets_each_call_of_a_backlog_beyond_the_event_capacity() {
    const CALL_COUNT: u64 = 20_000;

    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let text = "parameters = { host_call_timeout = '1h' }\ngroup = [{ kind = 'server' }]";
    directory
        .apply_topology(&Topology::parse(text, "test.toml".as_ref()).unwrap())
        .unwrap();
    let mut node =
        start_embedded_node(describe_system, nodes::server, &directory, "server-0").await;
    let client = node.connect_client().await.unwrap();
    client
        .call(&start_writes::Request { count: CALL_COUNT })
        .await
        .unwrap();
    for id in 0..CALL_COUNT {
        let call = PendingCall::<WriteChunk>::from_event(&node.receive_event().await.unwrap());
        assert_eq!(call.unwrap().arguments.id, id);
    }
}
