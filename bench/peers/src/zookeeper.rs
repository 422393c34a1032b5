//! ZooKeeper: installation, a three-server ensemble, and `create` and `setData` in its wire format.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, BytesMut};

use crate::driver::Codec;
use crate::process::{Cluster, Server, allocate_addresses, run_command, wait_for_leader};

const DEBIAN_JAR_PATH: &str = "/usr/share/java/zookeeper.jar";

/// Installs Debian's ZooKeeper unless it is present, and returns its class path.
pub fn install_zookeeper() -> Result<PathBuf> {
    if !Path::new(DEBIAN_JAR_PATH).exists() {
        run_command(Command::new("apt-get").args([
            "install",
            "-y",
            "--no-install-recommends",
            "zookeeper",
        ]))
        .context("install the package `zookeeper` as root, or pass --zookeeper-class-path")?;
    }
    Ok(DEBIAN_JAR_PATH.into())
}

pub fn start_cluster(class_path: &Path, data_directory: &Path) -> Result<Cluster> {
    let addresses = allocate_addresses::<3>()?;
    let members: String = addresses
        .iter()
        .enumerate()
        .map(|(index, [_, quorum, election])| {
            format!("server.{}={quorum}:{}\n", index + 1, election.port())
        })
        .collect();
    let mut servers = Vec::new();
    for (index, [client, ..]) in addresses.iter().enumerate() {
        let directory = data_directory.join(format!("zookeeper-{index}"));
        fs::create_dir_all(&directory)?;
        fs::write(directory.join("myid"), (index + 1).to_string())?;
        let configuration_path = directory.join("zoo.cfg");
        let configuration = format!(
            "tickTime=2000\ninitLimit=10\nsyncLimit=5\nforceSync=yes\nmaxClientCnxns=0\nadmin.enableServer=false\n\
             4lw.commands.whitelist=srvr\ndataDir={}\nclientPortAddress={}\nclientPort={}\n{members}",
            directory.display(),
            client.ip(),
            client.port()
        );
        fs::write(&configuration_path, configuration)?;
        let mut command = Command::new("java");
        // The default limit of 1,000 would throttle the load generator's window.
        command
            .args(["-Xmx4g", "-Dzookeeper.globalOutstandingLimit=100000", "-cp"])
            .arg(class_path);
        command
            .arg("org.apache.zookeeper.server.quorum.QuorumPeerMain")
            .arg(configuration_path);
        servers.push(Server::spawn(
            &mut command,
            &directory.with_extension("log"),
        )?);
    }
    let client_addresses: Vec<_> = addresses.iter().map(|[client, ..]| *client).collect();
    let leader_address = wait_for_leader(&client_addresses, is_leader)?;
    Ok(Cluster::from_servers(servers, leader_address, create_codec))
}

fn is_leader(address: SocketAddr) -> Result<bool> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(Duration::from_secs(2)))?;
    stream.write_all(b"srvr")?;
    let mut status = String::new();
    stream.read_to_string(&mut status)?;
    Ok(status.contains("Mode: leader"))
}

const CREATE: u32 = 1;
const SET_DATA: u32 = 5;
const ANY_VERSION: i32 = -1;
const ALL_PERMISSIONS: u32 = 31;
const SESSION_TIMEOUT_MS: u32 = 30_000;

struct JuteCodec {
    has_session: bool,
    last_request_id: u32,
}

fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    output.put_u32(bytes.len() as u32);
    output.extend_from_slice(bytes);
}

fn append_packet(output: &mut Vec<u8>, append_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.put_u32(0);
    append_body(output);
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn create_codec(output: &mut Vec<u8>) -> Box<dyn Codec> {
    append_packet(output, |output| {
        output.put_u32(0); // protocol version
        output.put_u64(0); // last zxid seen
        output.put_u32(SESSION_TIMEOUT_MS);
        output.put_u64(0); // session id
        append_bytes(output, &[0; 16]); // password
        output.put_u8(0); // not read-only
    });
    Box::new(JuteCodec {
        has_session: false,
        last_request_id: 0,
    })
}

impl Codec for JuteCodec {
    fn can_send(&self) -> bool {
        self.has_session
    }

    fn encode_put(&mut self, key: &[u8], value: &[u8], is_new: bool, output: &mut Vec<u8>) -> u64 {
        self.last_request_id += 1;
        append_packet(output, |output| {
            output.put_u32(self.last_request_id);
            output.put_u32(if is_new { CREATE } else { SET_DATA });
            // Every key is a child of the root, so that no parent has to be created.
            output.put_u32(key.len() as u32 + 1);
            output.push(b'/');
            output.extend(
                key.iter()
                    .map(|&byte| if byte == b'/' { b'_' } else { byte }),
            );
            append_bytes(output, value);
            if is_new {
                output.put_u32(1); // one access control entry
                output.put_u32(ALL_PERMISSIONS);
                append_bytes(output, b"world");
                append_bytes(output, b"anyone");
                output.put_u32(0); // persistent
            } else {
                output.put_i32(ANY_VERSION);
            }
        });
        self.last_request_id.into()
    }

    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        _output: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        let mut bytes = &input[..];
        let Some(mut packet) = bytes
            .try_get_u32()
            .ok()
            .and_then(|length| bytes.get(..length as usize))
        else {
            return Ok(None);
        };
        let packet_length = 4 + packet.len();
        let mut acknowledged_id = None;
        // The first packet answers the session request, and no put is outstanding then.
        if std::mem::replace(&mut self.has_session, true) {
            let (request_id, _zxid, error_code) = (
                packet.try_get_u32()?,
                packet.try_get_u64()?,
                packet.try_get_i32()?,
            );
            ensure!(
                error_code == 0,
                "ZooKeeper failed request {request_id} with error code {error_code}"
            );
            acknowledged_id = Some(request_id.into());
        }
        input.advance(packet_length);
        Ok(acknowledged_id)
    }
}
