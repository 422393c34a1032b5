//! Connects to whichever address of a host answers first, or to the Unix socket of a local node.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;

use crate::network::stream::{Stream, connect_to_local_node};

/// The time after which the next address is tried beside the pending ones.
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// Connects to `host:port`. It has no timeout.
pub(super) async fn connect_socket(address: &str) -> io::Result<Stream> {
    let mut addresses = Vec::from_iter(lookup_host(address).await?);
    // A node whose host is a name listens on IPv4.
    addresses.sort_by_key(SocketAddr::is_ipv6);
    if let Some(stream) = addresses.first().copied().and_then(connect_to_local_node) {
        return Ok(Stream::Unix(stream));
    }
    let socket = connect_to_any(addresses).await?.into_std()?;
    Ok(Stream::Tcp(mio::net::TcpStream::from_std(socket)))
}

async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::Error::other("the host has no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        tokio::select! {
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if untried.len() > 0 => {}
        }
    }
}

/// Like [`connect_socket`], but blocks for up to `timeout`. The result is non-blocking.
pub(super) fn connect_socket_blocking(address: &str, timeout: Duration) -> io::Result<Stream> {
    let connect = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .enable_all()
            .build()?
            .block_on(async { tokio::time::timeout(timeout, connect_socket(address)).await? })
    };
    // The caller's thread may belong to a runtime, and could then not block on another.
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, connect)?;
        thread.join().expect("connecting does not panic")
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn bind_socket() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_local_node_is_reached_through_its_unix_socket_if_it_has_one() {
        use crate::network::stream::Listener;

        for use_unix_sockets in [false, true] {
            let (address, poll) = (([127, 0, 0, 1], 0).into(), mio::Poll::new().unwrap());
            let listener =
                Listener::bind(address, use_unix_sockets, poll.registry(), mio::Token(0)).unwrap();
            let stream = connect_socket(&listener.address.to_string()).await.unwrap();
            assert_eq!(matches!(stream, Stream::Unix(_)), use_unix_sockets);
        }
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_do_not_block_a_later_one() {
        // Linux drops the handshakes that exceed the backlog.
        let silent = bind_socket().listen(0).unwrap();
        let silent_address = silent.local_addr().unwrap();
        let _queued = TcpStream::connect(silent_address).await.unwrap();
        let refusing = bind_socket();
        let refusing_address = refusing.local_addr().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();

        let connection = connect_to_any(vec![silent_address, refusing_address, expected]);
        let socket = tokio::time::timeout(Duration::from_secs(30), connection).await;
        assert_eq!(socket.unwrap().unwrap().peer_addr().unwrap(), expected);
        let error = connect_to_any(vec![refusing_address]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
