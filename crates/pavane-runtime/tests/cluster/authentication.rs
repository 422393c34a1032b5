//! Who may connect to a node, and how a TLS session ends.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use rustix::process::Uid;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::*;
use crate::protocol::post;

const STATUS_REQUEST: &[u8] = b"GET /status HTTP/1.1\r\nConnection: close\r\n\r\n";

/// It needs root. The unit tests of `local_user` need no privilege.
fn run_as_other_user<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    let run_action = || {
        rustix::thread::set_thread_uid(Uid::from_raw(54_321)).unwrap();
        action()
    };
    std::thread::scope(|scope| scope.spawn(run_action).join().unwrap())
}

fn exchange_bytes(mut stream: impl Read + Write, input: &[u8]) -> String {
    stream.write_all(input).unwrap();
    let mut output = Vec::new();
    stream.read_to_end(&mut output).unwrap();
    String::from_utf8_lossy(&output).into_owned()
}

fn create_unix_address(address: &str) -> SocketAddr {
    SocketAddr::from_abstract_name(format!("pavane/{address}")).unwrap()
}

pub async fn other_local_user_is_refused_by_default() {
    for (prefix, expected) in [
        ("", "HTTP/1.1 403"),
        ("runtime.allow_other_users = true", "HTTP/1.1 200"),
    ] {
        let cluster = Cluster::start(prefix, &[FRONT]).await;
        let address = cluster.get_address(FRONT);
        let query_status = || {
            let unix_stream = UnixStream::connect_addr(&create_unix_address(address)).unwrap();
            [
                exchange_bytes(TcpStream::connect(address).unwrap(), STATUS_REQUEST),
                exchange_bytes(unix_stream, STATUS_REQUEST),
            ]
        };
        for response in query_status() {
            assert_contains(&response, "HTTP/1.1 200");
        }
        for response in run_as_other_user(query_status) {
            assert_contains(&response, expected);
        }
        let mut hello = Vec::new();
        pavane_runtime::client::codec::encode_hello(&mut hello, None);
        let send_hello = || exchange_bytes(TcpStream::connect(address).unwrap(), &hello);
        if prefix.is_empty() {
            assert_contains(&run_as_other_user(send_hello), "refuses user 54321");
        }
    }
}

pub async fn other_user_on_the_address_of_a_stopped_node_receives_nothing() {
    for is_unix in [false, true] {
        let cluster = Cluster::start("", &[FRONT]).await;
        let address = cluster.get_address(BACK);
        let bind_listener = || match is_unix {
            true => {
                UnixListener::bind_addr(&create_unix_address(address)).map(socket2::Socket::from)
            }
            false => TcpListener::bind(address).map(socket2::Socket::from),
        };
        let listener = run_as_other_user(bind_listener).unwrap();
        let client = cluster.connect_client(FRONT).await;
        client.call(&post::Request { length: 1 }).await.unwrap();
        // A socket belongs to the user who accepts it.
        let (mut stream, _) = run_as_other_user(|| listener.accept()).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }
}

pub async fn tls_session_ends_with_close_notify() {
    let cluster = Cluster::start("tls = true\nruntime.max_connections = 1", &[FRONT]).await;
    let open_session = async |request: &[u8]| {
        let socket = tokio::net::TcpStream::connect(cluster.get_address(FRONT)).await;
        let connector = tokio_rustls::TlsConnector::from(cluster.config.tls.clone().unwrap());
        let stream = connector.connect(pavane_runtime::tls::get_server_name(), socket.unwrap());
        let mut stream = stream.await.unwrap();
        stream.write_all(request).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), b'H');
        stream
    };
    let evicted = open_session(b"GET /status HTTP/1.1\r\n\r\n").await;
    // It is displaced once it has been idle.
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    for mut stream in [open_session(STATUS_REQUEST).await, evicted] {
        // Without the alert, rustls fails with `UnexpectedEof`.
        stream.read_to_end(&mut Vec::new()).await.unwrap();
    }
}
