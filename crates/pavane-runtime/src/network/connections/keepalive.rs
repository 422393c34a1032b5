//! Ends connections to peers that vanished without closing them, as after a loss of power.
//!
//! An idle connection would otherwise appear open until it has lost the next message.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};

/// The least silence after which the kernel sends probes.
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
/// The probes per second of a node that has an idle connection to every other one.
const MAX_PROBE_RATE: usize = 50;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

fn compute_idle_time(node_count: usize) -> Duration {
    Duration::from_secs((node_count / MAX_PROBE_RATE) as u64).max(MIN_IDLE_TIME)
}

/// Makes `socket` fail once its output or its probes are unacknowledged for `timeout`. Linux counts
/// the idle time toward `timeout`, so with a large `node_count` one lost probe ends an idle connection.
pub(super) fn detect_dead_peer(
    socket: SockRef,
    timeout: Duration,
    node_count: usize,
) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(compute_idle_time(node_count))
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
    fn a_large_cluster_probes_less_often() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let get_idle_seconds = |node_count| {
            detect_dead_peer(SockRef::from(&listener), Duration::from_secs(3), node_count).unwrap();
            SockRef::from(&listener)
                .tcp_keepalive_time()
                .unwrap()
                .as_secs()
        };
        assert_eq!([5, 1_000].map(get_idle_seconds), [1, 20]);
    }

    #[test]
    #[ignore = "needs root: some kernels restrict socket filters"]
    fn an_idle_connection_to_a_silent_peer_fails_as_root() {
        const BPF_RETURN_CONSTANT: u16 = 0x06;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        detect_dead_peer(SockRef::from(&stream), Duration::from_secs(1), 2).unwrap();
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
