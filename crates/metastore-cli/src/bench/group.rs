//! Lets the processes of one measurement wait for each other and exchange data, through process 0.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::STORE_TIMEOUT;

const CONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for the other processes. It covers their preload.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_MESSAGE_BYTES: u64 = 16 << 30;
/// Process 0's answer to a greeting. The log relay of a previous run sends zeros or nothing.
const GREETING_RESPONSE: u8 = 1;

/// The connections of one process to the others.
pub enum Group {
    /// Process 0, with the other processes in index order. A process that runs alone has none.
    Coordinator(Vec<TcpStream>),
    Member {
        stream: TcpStream,
        process_count: u32,
    },
}

/// Waits for a process to listen at `address`.
pub async fn connect_to_process(address: &str) -> Result<TcpStream> {
    let deadline = Instant::now() + STORE_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Ok(stream) => return Ok(stream),
            Err(_) if Instant::now() < deadline => sleep(CONNECT_INTERVAL).await,
            Err(error) => bail!("no connection within {STORE_TIMEOUT:?}: {error}"),
        }
    }
}

async fn write_messages(stream: &mut TcpStream, messages: &[Vec<u8>]) -> Result<()> {
    for message in messages {
        stream.write_u64_le(message.len() as u64).await?;
        stream.write_all(message).await?;
    }
    Ok(())
}

async fn read_message(stream: &mut TcpStream) -> Result<Vec<u8>> {
    let length = stream.read_u64_le().await?;
    ensure!(length <= MAX_MESSAGE_BYTES, "a message has {length} bytes");
    let mut message = vec![0; length as usize];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

impl Group {
    /// Waits for all other processes, whose settings must have the same `fingerprint`.
    pub async fn accept_members(
        listener: &TcpListener,
        process_count: u32,
        fingerprint: u64,
    ) -> Result<Self> {
        let mut streams: Vec<_> = (1..process_count).map(|_| None).collect();
        while let Some(missing) = streams.iter().position(Option::is_none) {
            let accept_member = async {
                let (mut stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                let (index, actual) = (stream.read_u32_le().await?, stream.read_u64_le().await?);
                stream.write_u8(GREETING_RESPONSE).await?;
                anyhow::Ok((index, actual, stream))
            };
            let (index, actual, stream) = (timeout(STORE_TIMEOUT, accept_member).await)
                .with_context(|| format!("process {} did not connect", missing + 1))??;
            ensure!(
                actual == fingerprint,
                "process {index} has another workload, --process-count or version"
            );
            let slot = streams.get_mut((index as usize).wrapping_sub(1));
            *slot
                .filter(|slot| slot.is_none())
                .with_context(|| format!("two processes have --process-index {index}"))? =
                Some(stream);
        }
        Ok(Self::Coordinator(streams.into_iter().flatten().collect()))
    }

    /// Retries while process 0 of a previous run still listens at `address`.
    pub async fn join_coordinator(
        address: &str,
        process_index: u32,
        process_count: u32,
        fingerprint: u64,
    ) -> Result<Self> {
        let join = async {
            loop {
                let mut stream = connect_to_process(address).await?;
                let send_greeting = async {
                    stream.set_nodelay(true)?;
                    stream.write_u32_le(process_index).await?;
                    stream.write_u64_le(fingerprint).await?;
                    stream.read_u8().await
                };
                if let Ok(GREETING_RESPONSE) = send_greeting.await {
                    return Ok(Self::Member {
                        stream,
                        process_count,
                    });
                }
                sleep(CONNECT_INTERVAL).await;
            }
        };
        (timeout(STORE_TIMEOUT + CONNECT_INTERVAL * 2, join).await)
            .with_context(|| format!("process 0 did not answer within {STORE_TIMEOUT:?}"))?
    }

    /// Waits until every process has called this, and returns their messages in index order.
    pub async fn exchange_messages(&mut self, message: Vec<u8>) -> Result<Vec<Vec<u8>>> {
        let exchange = async {
            let mut messages = vec![message];
            match self {
                Self::Coordinator(streams) => {
                    messages.extend(try_join_all(streams.iter_mut().map(read_message)).await?);
                    try_join_all(
                        streams
                            .iter_mut()
                            .map(|stream| write_messages(stream, &messages)),
                    )
                    .await?;
                }
                Self::Member {
                    stream,
                    process_count,
                } => {
                    write_messages(stream, &std::mem::take(&mut messages)).await?;
                    for _ in 0..*process_count {
                        messages.push(read_message(stream).await?);
                    }
                }
            }
            anyhow::Ok(messages)
        };
        (timeout(EXCHANGE_TIMEOUT, exchange).await?)
            .context("another process of --coordinator failed; see its error")
    }

    pub async fn exchange_numbers(&mut self, number: u64) -> Result<Vec<u64>> {
        let messages = self.exchange_messages(pavane::encode(&number)).await?;
        messages
            .iter()
            .map(|message| Ok(pavane::decode(message)?))
            .collect()
    }

    pub async fn wait_for_all(&mut self) -> Result<()> {
        self.exchange_messages(Vec::new()).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn member_joins_after_the_previous_coordinator_closes_its_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let run_coordinator = async {
            drop(listener.accept().await?);
            let mut group = Group::accept_members(&listener, 2, 7).await?;
            group.exchange_numbers(10).await
        };
        let run_member = async {
            let mut group = Group::join_coordinator(&address, 1, 2, 7).await?;
            group.exchange_numbers(11).await
        };
        let numbers = tokio::try_join!(run_coordinator, run_member).unwrap();
        assert_eq!(numbers, (vec![10, 11], vec![10, 11]));
    }
}
