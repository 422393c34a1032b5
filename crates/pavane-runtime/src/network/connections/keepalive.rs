//! Ends connections to peers that vanished without closing them, as after a loss of power.
//!
//! An idle connection would otherwise appear open until it has lost the next message.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};

/// The silence after which the kernel sends probes. Linux counts it toward the timeout, and a
/// single lost probe must not end the connection.
const IDLE_TIME: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Makes `socket` fail once its output or its probes are unacknowledged for `timeout`.
pub(super) fn detect_dead_peer(socket: SockRef, timeout: Duration) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(IDLE_TIME)
        .with_interval(PROBE_INTERVAL)
        .with_retries(timeout.div_duration_f32(PROBE_INTERVAL).ceil() as u32);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(timeout))?;
    socket.set_tcp_keepalive(&keepalive)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use socket2::SockFilter;

    use super::*;

    #[test]
    fn an_idle_connection_to_a_silent_peer_fails() {
        const BPF_RETURN_CONSTANT: u16 = 0x06;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        detect_dead_peer(SockRef::from(&stream), Duration::from_secs(1)).unwrap();
        let (peer, _) = listener.accept().unwrap();
        let drop_all = SockFilter::new(BPF_RETURN_CONSTANT, 0, 0, 0);
        SockRef::from(&peer).attach_filter(&[drop_all]).unwrap();

        // The expiry of this timeout gives `WouldBlock`.
        stream
            .set_read_timeout(Some(Duration::from_secs(60)))
            .unwrap();
        assert_eq!(
            stream.read(&mut [0]).unwrap_err().kind(),
            io::ErrorKind::TimedOut
        );
    }
}
