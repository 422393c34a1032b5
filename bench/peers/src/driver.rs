//! The load generator that all three systems share: a closed loop of pipelined puts.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use hdrhistogram::Histogram;
use metastore_cli::workload::{KeySpace, LengthTable, Workload, ZipfSampler, append_value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const IO_TIMEOUT: Duration = Duration::from_secs(30);

/// One connection's side of a wire protocol, without I/O.
pub trait Codec: Send {
    /// Whether flow control admits another put.
    fn can_send(&self) -> bool {
        true
    }

    /// Appends a put to `output` and returns its id. `is_new` says that the key does not exist yet.
    fn encode_put(&mut self, key: &[u8], value: &[u8], is_new: bool, output: &mut Vec<u8>) -> u64;

    /// Consumes `input` up to the next acknowledgement and returns its id. A failed put is an error.
    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        output: &mut Vec<u8>,
    ) -> Result<Option<u64>>;
}

/// Creates a connection's codec, and appends its handshake to the buffer.
pub type CodecFactory = fn(&mut Vec<u8>) -> Box<dyn Codec>;

/// The puts of a workload file.
pub struct Puts {
    keys: KeySpace,
    key_count: u32,
    lengths: LengthTable,
    ranks: ZipfSampler,
}

impl Puts {
    pub fn new(workload: &Workload) -> Result<Self> {
        let [operation] = workload.operations.as_slice() else {
            anyhow::bail!("the workload must have exactly one operation, a put");
        };
        Ok(Self {
            keys: KeySpace::new(&workload.keys),
            key_count: workload.keys.count,
            lengths: LengthTable::new(&workload.values),
            ranks: ZipfSampler::new(
                workload.keys.count,
                workload.distributions[&operation.distribution].zipf_exponent,
            ),
        })
    }
}

/// Where and how to send puts.
pub struct Driver<'a> {
    pub addresses: &'a [SocketAddr],
    pub create_codec: CodecFactory,
    pub puts: &'a Puts,
    pub connection_count: usize,
}

impl Driver<'_> {
    /// Creates every key once.
    pub fn preload_keys(&self, outstanding_count: usize) -> Result<()> {
        self.run_connections(outstanding_count, true, |index, connection_count| {
            (index as u32..self.puts.key_count).step_by(connection_count)
        })?;
        Ok(())
    }

    /// Keeps `outstanding_count` puts in flight for `duration`; returns their latencies in microseconds.
    pub fn measure_puts(
        &self,
        outstanding_count: usize,
        duration: Duration,
    ) -> Result<Histogram<u64>> {
        let end = Instant::now() + duration;
        self.run_connections(outstanding_count, false, |_, _| {
            let mut random = SmallRng::from_os_rng();
            std::iter::from_fn(move || {
                (Instant::now() < end).then(|| self.puts.ranks.sample_rank(&mut random))
            })
        })
    }

    fn run_connections<Keys: Iterator<Item = u32> + Send>(
        &self,
        outstanding_count: usize,
        is_preload: bool,
        list_keys: impl Fn(usize, usize) -> Keys,
    ) -> Result<Histogram<u64>> {
        let connection_count = self.connection_count.min(outstanding_count);
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..connection_count)
                .map(|index| {
                    let address = self.addresses[index % self.addresses.len()];
                    let keys = list_keys(index, connection_count);
                    let window = (outstanding_count + index) / connection_count;
                    scope.spawn(move || {
                        self.run_connection(address, window, is_preload, keys)
                            .with_context(|| format!("connection to {address}"))
                    })
                })
                .collect();
            let mut latencies = Histogram::new(3)?;
            for thread in threads {
                latencies += thread.join().expect("a connection thread panicked")?;
            }
            Ok(latencies)
        })
    }

    fn run_connection(
        &self,
        address: SocketAddr,
        window: usize,
        is_preload: bool,
        keys: impl Iterator<Item = u32>,
    ) -> Result<Histogram<u64>> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        stream.set_write_timeout(Some(IO_TIMEOUT))?;
        let (mut input, mut output) = (BytesMut::new(), Vec::new());
        let (mut key, mut value, mut read_buffer) = (Vec::new(), Vec::new(), vec![0; 1 << 16]);
        let mut codec = (self.create_codec)(&mut output);
        let mut random = SmallRng::from_os_rng();
        let mut send_times = HashMap::new();
        let mut latencies = Histogram::new(3)?;
        let mut keys = keys.peekable();
        while keys.peek().is_some() || !send_times.is_empty() {
            let now = Instant::now();
            while let Some(index) = keys.next_if(|_| send_times.len() < window && codec.can_send())
            {
                key.clear();
                value.clear();
                let nonce = random.random();
                self.puts.keys.append_key(&mut key, index);
                append_value(
                    &mut value,
                    index,
                    nonce,
                    self.puts.lengths.get_length(nonce),
                );
                send_times.insert(codec.encode_put(&key, &value, is_preload, &mut output), now);
            }
            stream.write_all(&output)?;
            output.clear();
            let length = stream.read(&mut read_buffer)?;
            ensure!(length > 0, "the server closed the connection");
            input.extend_from_slice(&read_buffer[..length]);
            let now = Instant::now();
            while let Some(id) = codec.decode_acknowledgement(&mut input, &mut output)? {
                let send_time = send_times
                    .remove(&id)
                    .with_context(|| format!("acknowledgement of unknown id {id}"))?;
                latencies += (now - send_time).as_micros() as u64;
            }
        }
        Ok(latencies)
    }
}
