//! Authenticates connections without TLS, which are on loopback, by the user who owns their other socket.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::LazyLock;

use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

use super::stream::{Stream, get_peer_user_id};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const DEFAULT_OVERFLOW_USER_ID: u32 = 65_534;

/// The id that the kernel reports for every user without a mapping, unless this process's user namespace maps
/// all users. See "Unmapped user and group IDs" in user_namespaces(7).
static UNMAPPED_USER_ID: LazyLock<Option<u32>> = LazyLock::new(|| {
    let maps_all = match fs::read_to_string("/proc/self/uid_map") {
        Ok(text) => maps_all_users(&text),
        // A kernel without user namespaces lacks only this file.
        Err(error) => error.kind() == ErrorKind::NotFound && Path::new("/proc/self").exists(),
    };
    let text = fs::read_to_string("/proc/sys/kernel/overflowuid").unwrap_or_default();
    (!maps_all).then(|| text.trim().parse().unwrap_or(DEFAULT_OVERFLOW_USER_ID))
});

/// The ranges of `uid_map` do not overlap, and the greatest id is invalid.
fn maps_all_users(uid_map: &str) -> bool {
    let parse_length = |line: &str| line.split_whitespace().nth(2)?.parse::<u64>().ok();
    uid_map.lines().filter_map(parse_length).sum::<u64>() == u64::from(u32::MAX)
}

/// Returns whether `user_id`, as the kernel reports it, stands for one user.
pub(crate) fn is_identified_user(user_id: u32) -> bool {
    Some(user_id) != *UNMAPPED_USER_ID
}

/// Returns whether the reported `user_id` is provably that of this process.
pub(crate) fn is_own_user(user_id: u32) -> bool {
    user_id == rustix::process::geteuid().as_raw() && is_identified_user(user_id)
}

/// A TCP socket in the kernel's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SocketEntry {
    user_id: u32,
    /// False before `accept` and after `close`. The kernel may then report user 0.
    has_process: bool,
}

/// The sockets that belong to a process, by their local and remote address in the format of `/proc/net/tcp` or `tcp6`.
type ProcfsSockets = HashMap<[String; 2], u32>;

/// A way to read the kernel's table of TCP sockets.
enum SocketTable {
    /// sock_diag(7), which takes one hash lookup.
    Netlink(OwnedFd),
    /// `/proc/net/tcp`, which takes a scan. It serves where netlink is missing or forbidden. One scan serves all
    /// connections that this node had before it, so that a burst of clients takes one scan and not one each.
    Procfs(RefCell<Option<ProcfsSockets>>),
}

/// Returns the remote address of a socket that listens on `local`.
fn get_wildcard_address(local: SocketAddr) -> SocketAddr {
    match local {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

fn get_octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

fn query_netlink(
    socket: &OwnedFd,
    local: SocketAddr,
    remote: SocketAddr,
) -> io::Result<Option<SocketEntry>> {
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    const LOOPBACK_INTERFACE_INDEX: u32 = 1;
    const REQUEST_BYTES: u32 = 72;

    let family = match local {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    // An `nlmsghdr` and an `inet_diag_req_v2`, for all states and any cookie.
    let mut request = [0; REQUEST_BYTES as usize];
    let fields: [(usize, &[u8]); 11] = [
        (0, &REQUEST_BYTES.to_ne_bytes()),
        (4, &SOCK_DIAG_BY_FAMILY.to_ne_bytes()),
        (6, &NLM_F_REQUEST.to_ne_bytes()),
        (16, &[family.as_raw() as u8, IPPROTO_TCP]),
        (20, &[u8::MAX; 4]),
        (24, &local.port().to_be_bytes()),
        (26, &remote.port().to_be_bytes()),
        (28, &get_octets(local.ip())),
        (44, &get_octets(remote.ip())),
        (60, &LOOPBACK_INTERFACE_INDEX.to_ne_bytes()),
        (64, &[u8::MAX; 8]),
    ];
    for (offset, bytes) in fields {
        request[offset..][..bytes.len()].copy_from_slice(bytes);
    }
    // The kernel queues its one response during this call.
    rustix::net::send(socket, &request, SendFlags::empty())?;
    // An `nlmsghdr`, and an `inet_diag_msg` or a negated error number.
    let mut response = [0; 88];
    rustix::net::recv(socket, &mut response, RecvFlags::DONTWAIT)?;
    parse_netlink_response(&response, remote.port())
}

fn parse_netlink_response(
    response: &[u8; 88],
    remote_port: u16,
) -> io::Result<Option<SocketEntry>> {
    let read_word = |offset: usize| u32::from_ne_bytes(response.as_chunks().0[offset / 4]);
    if response[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        let error = io::Error::from_raw_os_error(read_word(16).wrapping_neg() as i32);
        return match Errno::from_io_error(&error) {
            Some(Errno::NOENT) => Ok(None),
            _ => Err(error),
        };
    }
    // Without such a connection the kernel describes a listener on `local`, whose remote port is 0.
    Ok(
        (response[22..24] == remote_port.to_be_bytes()).then(|| SocketEntry {
            user_id: read_word(80),
            has_process: read_word(84) != 0,
        }),
    )
}

fn scan_procfs() -> io::Result<ProcfsSockets> {
    let mut sockets = ProcfsSockets::new();
    for path in ["/proc/net/tcp", "/proc/net/tcp6"] {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => result?,
        };
        for line in BufReader::new(file).lines().skip(1) {
            if let [_, local, remote, _, _, _, _, user_id, _, inode, ..] =
                Vec::from_iter(line?.split_whitespace())[..]
                && inode != "0"
            {
                let user_id = user_id.parse().map_err(io::Error::other)?;
                sockets.insert([local, remote].map(str::to_owned), user_id);
            }
        }
    }
    Ok(sockets)
}

fn find_procfs_socket(
    sockets: &ProcfsSockets,
    local: SocketAddr,
    remote: SocketAddr,
) -> Option<SocketEntry> {
    let user_id = *[false, true].into_iter().find_map(|is_ipv6| {
        sockets.get(&[local, remote].map(|address| {
            let octets = get_octets(match address.ip() {
                IpAddr::V4(ip) if is_ipv6 => ip.to_ipv6_mapped().into(),
                ip => ip,
            });
            let words = octets.as_chunks().0.iter();
            let words = words.map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
            format!("{}:{:04X}", String::from_iter(words), address.port())
        }))
    })?;
    Some(SocketEntry {
        user_id,
        has_process: true,
    })
}

impl SocketTable {
    fn open_netlink() -> io::Result<Self> {
        Ok(Self::Netlink(rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::DGRAM,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )?))
    }

    fn find_socket(
        &self,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> io::Result<Option<SocketEntry>> {
        match self {
            Self::Netlink(socket) => query_netlink(socket, local, remote),
            Self::Procfs(last_scan) => {
                let sockets = last_scan.take().map_or_else(scan_procfs, Ok)?;
                let entry = find_procfs_socket(&sockets, local, remote);
                last_scan.replace(Some(sockets));
                Ok(entry)
            }
        }
    }

    fn discard_scan(&self) {
        if let Self::Procfs(last_scan) = self {
            last_scan.take();
        }
    }

    fn find_listener(&self, address: SocketAddr) -> io::Result<Option<SocketEntry>> {
        self.find_socket(address, get_wildcard_address(address))
    }

    /// Returns the owner of the other socket of `stream`. Fails if that socket is closed.
    fn get_remote_user_id(&self, stream: &Stream, is_outgoing: bool) -> io::Result<u32> {
        let Stream::Tcp(stream) = stream else {
            return get_peer_user_id(stream);
        };
        let remote = stream.peer_addr()?;
        // The last scan may precede the end of the `connect`.
        if is_outgoing {
            self.discard_scan();
        }
        let entry = match self.find_socket(remote, stream.local_addr()?)? {
            Some(entry) if entry.has_process => Some(entry),
            // The other side has yet to accept the connection.
            _ if is_outgoing => self.find_listener(remote)?,
            _ => None,
        };
        // After a reset, the entry could be that of a later connection with the same addresses.
        stream.peer_addr()?;
        Ok(entry.ok_or(ErrorKind::NotConnected)?.user_id)
    }
}

/// Returns the user whose socket listens on the loopback `address`, if there is one.
pub(crate) fn find_listening_user(address: &str) -> Option<u32> {
    let table = SocketTable::open_netlink().unwrap_or(SocketTable::Procfs(RefCell::default()));
    let mut addresses = super::resolve_addresses(address).ok()?.into_iter();
    Some(
        addresses
            .find_map(|address| table.find_listener(address).ok()?)?
            .user_id,
    )
}

/// Accepts the connections of the node's user and of root, who can both read its files.
pub(crate) struct UserVerifier {
    user_id: u32,
    table: SocketTable,
}

impl UserVerifier {
    /// Creates the verifier of a node that listens on `listen_address`.
    pub fn new(listen_address: SocketAddr) -> io::Result<Self> {
        let table = match SocketTable::open_netlink() {
            Ok(table) if matches!(table.find_listener(listen_address), Ok(Some(_))) => table,
            _ if File::open("/proc/net/tcp").is_ok() => SocketTable::Procfs(RefCell::default()),
            _ => {
                return Err(io::Error::other(
                    "neither netlink nor /proc/net/tcp identifies the users of local connections; set `tls = true` in the topology",
                ));
            }
        };
        let user_id = rustix::process::geteuid().as_raw();
        if !is_identified_user(user_id) {
            return Err(io::Error::other(format!(
                "the node runs as user {user_id} in a user namespace, where every unmapped user of the host has that id too; \
                 run it as another user, or set `tls = true` in the topology"
            )));
        }
        Ok(Self { user_id, table })
    }

    /// Call it for each accepted connection, before [`Self::verify_stream`]. An earlier socket may have had its addresses.
    pub fn record_connection(&self) {
        self.table.discard_scan();
    }

    /// Fails with [`ErrorKind::PermissionDenied`] if another user owns the other socket of `stream`, and
    /// with another kind if its owner is unknown.
    pub fn verify_stream(&self, stream: &Stream, is_outgoing: bool) -> io::Result<()> {
        match self.table.get_remote_user_id(stream, is_outgoing)? {
            user_id if user_id == self.user_id || user_id == 0 => Ok(()),
            user_id => Err(io::Error::new(
                ErrorKind::PermissionDenied,
                format!(
                    "the cluster belongs to user {}, and refuses user {user_id}; to share it, set `tls = true` in the topology and issue client certificates",
                    self.user_id
                ),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    fn wrap_stream(stream: TcpStream) -> Stream {
        Stream::Tcp(mio::net::TcpStream::from_std(stream))
    }

    #[test]
    fn owner_is_known_while_a_process_holds_the_socket() {
        let expected = rustix::process::geteuid().as_raw();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        for table in [
            UserVerifier::new(address).unwrap().table,
            SocketTable::Procfs(RefCell::default()),
        ] {
            let client = wrap_stream(TcpStream::connect(address).unwrap());
            assert_eq!(table.get_remote_user_id(&client, true).unwrap(), expected);
            let server = wrap_stream(listener.accept().unwrap().0);
            assert_eq!(table.get_remote_user_id(&client, true).unwrap(), expected);
            (socket2::SockRef::from(&client).shutdown(Shutdown::Write)).unwrap();
            assert_eq!(table.get_remote_user_id(&server, false).unwrap(), expected);

            // The kernel attributes a closed socket to root.
            drop(client);
            // Until its `exec`, the child process of another test still holds the socket.
            let deadline = std::time::Instant::now() + std::time::Duration::from_secs(30);
            while table.get_remote_user_id(&server, false).is_ok() {
                assert!(
                    std::time::Instant::now() < deadline,
                    "the closed socket has an owner"
                );
                std::thread::yield_now();
                table.discard_scan();
            }
            let error = table.get_remote_user_id(&server, false).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::NotConnected);
        }
    }

    #[test]
    fn one_scan_serves_the_connections_that_precede_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let verifier = UserVerifier {
            table: SocketTable::Procfs(RefCell::default()),
            ..UserVerifier::new(address).unwrap()
        };
        let accept_client = || {
            let client = TcpStream::connect(address).unwrap();
            verifier.record_connection();
            (client, wrap_stream(listener.accept().unwrap().0))
        };
        let (first, (second_client, second_server)) = (accept_client(), accept_client());
        verifier.verify_stream(&first.1, false).unwrap();
        // A further scan would not find this socket.
        drop(second_client);
        verifier.verify_stream(&second_server, false).unwrap();
        verifier.verify_stream(&accept_client().1, false).unwrap();
    }

    /// If no response matches, each node scans `/proc/net/tcp` for each connection.
    #[test]
    fn netlink_response_matches_by_its_remote_port() {
        let mut response = [0; 88];
        response[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        // The local port 80, the remote port 81, and the local address.
        response[20..28].copy_from_slice(&[0, 80, 0, 81, 127, 0, 0, 1]);
        for (remote_port, is_match) in [(81, true), (80, false), (0, false)] {
            let entry = parse_netlink_response(&response, remote_port).unwrap();
            assert_eq!(entry.is_some(), is_match, "port {remote_port}");
        }
    }

    #[test]
    fn only_a_complete_mapping_covers_all_users() {
        for (uid_map, expected) in [
            ("         0          0 4294967295\n", true),
            ("0 1000 1\n1 0 1000\n1001 1001 4294966294\n", true),
            ("0 1000 1\n1 100000 65536\n", false),
            ("", false),
        ] {
            assert_eq!(maps_all_users(uid_map), expected, "{uid_map}");
        }
    }

    #[test]
    fn socket_of_another_user_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut verifier = UserVerifier::new(address).unwrap();
        let client = TcpStream::connect(address).unwrap();
        let server = wrap_stream(listener.accept().unwrap().0);
        verifier.verify_stream(&server, false).unwrap();
        match verifier.user_id {
            0 => std::os::unix::fs::fchown(&client, Some(1), None).unwrap(),
            _ => verifier.user_id += 1,
        }
        let error = verifier.verify_stream(&server, false).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied);
    }
}
