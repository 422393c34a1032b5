//! TCP sockets, and the Unix domain sockets that replace them within one machine.
//!
//! A node also listens on an abstract Unix address that is named after its TCP address. Such an
//! address has the scope and the lifetime of a port (journal/unix-sockets.md).

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::SocketAddr as UnixAddress;
use std::time::Duration;

use mio::event::Source;
use mio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

const LISTEN_BACKLOG: i32 = 4096;
const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// The kernel tunes only the buffers of TCP. It limits this value to `net.core.wmem_max`, and doubles it.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;

/// A non-blocking stream socket.
pub(crate) enum Stream {
    Tcp(TcpStream),
    Unix(UnixStream),
}

/// The data segments that a TCP connection has sent, including retransmissions. The counts wrap around.
#[derive(Clone, Copy)]
pub(crate) struct SegmentCounts {
    pub sent_count: u32,
    pub retransmitted_count: u32,
}

impl Stream {
    /// Returns `None` for a Unix socket.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "`TCP_INFO` has no safe wrapper")]
    pub fn count_segments(&self) -> Option<SegmentCounts> {
        use nix::libc;
        // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
        let (result, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let mut length = size_of_val(&info) as libc::socklen_t;
            let (descriptor, pointer) = (self.as_fd().as_raw_fd(), (&raw mut info).cast());
            (
                libc::getsockopt(
                    descriptor,
                    libc::IPPROTO_TCP,
                    libc::TCP_INFO,
                    pointer,
                    &mut length,
                ),
                info,
            )
        };
        (result == 0).then_some(SegmentCounts {
            sent_count: info.tcpi_data_segs_out,
            retransmitted_count: info.tcpi_total_retrans,
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn count_segments(&self) -> Option<SegmentCounts> {
        None
    }

    /// Returns the host of the other side, or `None` for a Unix socket.
    pub fn get_peer_host(&self) -> Option<std::net::IpAddr> {
        match self {
            Self::Tcp(stream) => stream.peer_addr().ok().map(|address| address.ip()),
            Self::Unix(_) => None,
        }
    }

    pub fn set_options(&self) -> io::Result<()> {
        let Self::Tcp(stream) = self else {
            return SockRef::from(self).set_send_buffer_size(UNIX_SEND_BUFFER_BYTES);
        };
        stream.set_nodelay(true)?;
        // BBR paces a batch at the connection's mean rate, which delays its end. Every process may select Reno.
        #[cfg(target_os = "linux")]
        if stream.local_addr()?.ip().is_loopback()
            || (SockRef::from(stream).tcp_congestion()).is_ok_and(|name| name.starts_with(b"bbr"))
        {
            _ = SockRef::from(stream).set_tcp_congestion(b"reno");
        }
        Ok(())
    }

    pub fn get_source(&mut self) -> &mut dyn Source {
        match self {
            Self::Tcp(stream) => stream,
            Self::Unix(stream) => stream,
        }
    }

    /// A Unix socket is reported as writable whenever the other side reads, so it is registered for
    /// writing only while `is_blocked`. TCP makes that distinction itself.
    pub fn set_write_interest(
        &self,
        registry: &Registry,
        token: Token,
        is_blocked: bool,
    ) -> io::Result<()> {
        let interest = match is_blocked {
            true => Interest::READABLE | Interest::WRITABLE,
            false => Interest::READABLE,
        };
        match self {
            Self::Tcp(_) => Ok(()),
            Self::Unix(stream) => {
                registry.reregister(&mut SourceFd(&stream.as_raw_fd()), token, interest)
            }
        }
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Stream::Tcp(stream) => Write::write(&mut &*stream, bytes),
            Stream::Unix(stream) => Write::write(&mut &*stream, bytes),
        }
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice]) -> io::Result<usize> {
        Ok(rustix::io::writev(self, slices)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(stream) => stream.as_fd(),
            Self::Unix(stream) => stream.as_fd(),
        }
    }
}

#[cfg(target_os = "linux")]
fn create_unix_address(address: SocketAddr) -> Option<UnixAddress> {
    use std::os::linux::net::SocketAddrExt;
    UnixAddress::from_abstract_name(format!("pavane/{address}")).ok()
}

#[cfg(not(target_os = "linux"))]
fn create_unix_address(_: SocketAddr) -> Option<UnixAddress> {
    None
}

/// Connects to the node at `address` through its Unix socket, if that belongs to this process's user or
/// to root. Any user can take the name beside a node that listens only on its port.
pub(crate) fn connect_to_local_node(address: SocketAddr) -> Option<UnixStream> {
    let stream = UnixStream::connect_addr(&create_unix_address(address)?).ok()?;
    let user_id = get_peer_user_id(&stream).ok()?;
    (user_id == 0 || super::is_own_user(user_id)).then_some(stream)
}

/// rustix cannot represent the process id 0, which a peer in another PID namespace has.
pub(super) fn get_peer_user_id(socket: &impl AsFd) -> io::Result<u32> {
    Ok(getsockopt(socket, PeerCredentials)?.uid())
}

/// The listening sockets of a node.
pub(crate) struct Listener {
    pub address: SocketAddr,
    tcp: TcpListener,
    unix: Option<UnixListener>,
}

impl Listener {
    /// Listens on `address`, and registers the sockets under `token`.
    pub fn bind(
        address: SocketAddr,
        use_unix_sockets: bool,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Accepted sockets inherit it.
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().unwrap_or(address);
        // It listens first, so that no peer falls back to TCP while this node starts.
        let mut unix = (create_unix_address(address).filter(|_| use_unix_sockets))
            .map(|address| UnixListener::bind_addr(&address))
            .transpose()?;
        socket.listen(LISTEN_BACKLOG)?;
        let mut tcp = TcpListener::from_std(socket.into());
        registry.register(&mut tcp, token, Interest::READABLE)?;
        if let Some(unix) = &mut unix {
            registry.register(unix, token, Interest::READABLE)?;
        }
        Ok(Self { address, tcp, unix })
    }

    /// Fails with [`ErrorKind::WouldBlock`] if neither socket has a connection.
    pub fn accept_stream(&self) -> io::Result<Stream> {
        match self.unix.as_ref().map(UnixListener::accept) {
            Some(Ok((stream, _))) => Ok(Stream::Unix(stream)),
            Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(Stream::Tcp(self.tcp.accept()?.0)),
        }
    }

    /// Starts to connect to the node at `address`, through its Unix socket if it has one and shares
    /// this listener's IP address.
    pub fn connect_stream(&self, address: SocketAddr) -> io::Result<Stream> {
        if self.unix.is_some()
            && address.ip() == self.address.ip()
            && let Some(unix_address) = create_unix_address(address)
            && let Ok(stream) = UnixStream::connect_addr(&unix_address)
        {
            return Ok(Stream::Unix(stream));
        }
        TcpStream::connect(address).map(Stream::Tcp)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use mio::{Events, Poll};

    use super::*;

    fn bind_listener(address: &str, use_unix_sockets: bool) -> Listener {
        let (address, poll) = (address.parse().unwrap(), Poll::new().unwrap());
        Listener::bind(address, use_unix_sockets, poll.registry(), Token(0)).unwrap()
    }

    #[test]
    fn unix_socket_needs_the_same_ip_address_and_the_setting_on_both_nodes() {
        for (address, has_source_setting, has_destination_setting, is_unix_expected) in [
            ("127.0.0.1:0", true, true, true),
            ("127.0.0.2:0", true, true, false),
            ("127.0.0.1:0", false, true, false),
            ("127.0.0.1:0", true, false, false),
        ] {
            let source = bind_listener("127.0.0.1:0", has_source_setting);
            let destination = bind_listener(address, has_destination_setting);
            let stream = source.connect_stream(destination.address).unwrap();
            assert_eq!(matches!(stream, Stream::Unix(_)), is_unix_expected);
        }
    }

    #[test]
    fn read_wakes_the_writer_only_while_it_is_blocked() {
        let listener = bind_listener("127.0.0.1:0", true);
        let mut writer = listener.connect_stream(listener.address).unwrap();
        let reader = listener.accept_stream().unwrap();
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let interest = Interest::READABLE | Interest::WRITABLE;
        (poll
            .registry()
            .register(writer.get_source(), Token(0), interest))
        .unwrap();
        for is_blocked in [false, true, false] {
            while (&writer).write(&[0; 4096]).is_ok() {}
            (writer.set_write_interest(poll.registry(), Token(0), is_blocked)).unwrap();
            while rustix::io::read(&reader, &mut [0; 4096]).is_ok() {}
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            assert_eq!(!events.is_empty(), is_blocked);
        }
    }
}
