//! A client that avoids slow and failed gateways, and retries and hedges its requests.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::ensure;
use futures_util::StreamExt;
use futures_util::future::{abortable, join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use metastore_api::{
    ClientId, CommitResponse, Condition, Item, Key, Write, assign_leases, commit,
    get_assignment_generation, get_lease, read, read_log, release_assigned_leases, renew_lease,
};
use pavane::runtime::client::{
    Client, ClientConfig, ClientError, ProcedureId, is_unknown_procedure, query_status,
};
use pavane::runtime::config::ClusterDirectory;
use pavane::{Call, Refusal, RefusalKind, Watermark};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until, timeout};

use crate::balancer::{Balancer, Decision, Duplication};
use crate::discovery::{DirectList, Endpoint, merge_node_list, verify_list};
use crate::open_attempts::{ClientCell, OpenAttempts, get_transfer, is_progressing};
use crate::watermark_file::get_default_directory;
use crate::witness::Witness;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// A longer timeout could overflow an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_secs(1 << 32);
const TRANSFER_POLL_INTERVAL_US: u64 = 20_000;
/// A gateway whose name takes longer to resolve does not count as local.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(200);
/// A connection is replaced if it has answered and transferred nothing for this long after a request.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two requests for the list of gateways.
const DISCOVERY_INTERVAL_US: u64 = 3_000_000;
const GATEWAY_KIND: &str = "gateway";
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of failures that a timeout lists.
const MAX_CAUSE_COUNT: usize = 3;

/// The gateways of one cluster, and how to connect to them.
#[derive(Clone, Debug)]
pub struct Gateways {
    /// Each is `host:port`. There is at least one.
    pub addresses: Vec<String>,
    /// The cluster id and the certificates.
    pub config: ClientConfig,
}

impl Gateways {
    /// Reads the gateways and certificates of the cluster in `data_directory`.
    pub fn load(data_directory: &Path) -> anyhow::Result<Self> {
        let directory = ClusterDirectory::new(data_directory);
        let manifest = directory.load_manifest()?;
        let addresses: Vec<_> = manifest
            .list_nodes(GATEWAY_KIND)
            .map(|node| node.address.clone())
            .collect();
        ensure!(
            !addresses.is_empty(),
            "the cluster in {} has no gateway",
            data_directory.display()
        );
        Ok(Self {
            addresses,
            config: ClientConfig::for_cluster(&directory, &manifest)?,
        })
    }

    /// Returns the address at `index`, which wraps around.
    pub fn get_address(&self, index: usize) -> &str {
        &self.addresses[index % self.addresses.len()]
    }

    /// Returns the problem in the status of the first gateway that answers, such as a shard that is down.
    pub async fn find_problem(&self) -> Option<String> {
        let queries =
            (self.addresses.iter()).map(|address| Box::pin(query_status(&self.config, address)));
        timeout(STATUS_TIMEOUT, select_ok(queries))
            .await
            .ok()?
            .ok()?
            .0
            .problem
    }

    /// Returns the indices of the gateways on this machine.
    #[doc(hidden)]
    pub async fn list_local_gateways(&self) -> Vec<usize> {
        let lookups = self
            .addresses
            .iter()
            .enumerate()
            .map(|(index, address)| async move {
                let resolved = timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host(address)).await;
                resolved.ok()?.ok()?.any(is_local_address).then_some(index)
            });
        join_all(lookups).await.into_iter().flatten().collect()
    }
}

/// Only an address of this machine can be bound.
fn is_local_address(address: SocketAddr) -> bool {
    UdpSocket::bind((address.ip(), 0)).is_ok()
}

/// The reason for which a request has no result.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A retry would fail in the same way: the request is invalid, its data has expired, or its group is full.
    /// If it was refused, no attempt of the call takes effect.
    #[error(transparent)]
    Permanent(ClientError),
    /// The store lacks a state that this client has seen, and no operator has restored it or accepted
    /// the loss. The calls that were in progress when the client found that may have taken effect.
    #[error(
        "the store has lost history that this client has seen (watermark {0}); put its current data back, \
         or run `pavane cluster accept-loss`"
    )]
    HistoryLost(Watermark),
    /// A `read_log` found that an operator has discarded a part of the history since this client's first
    /// one, so that its positions may now belong to other entries. Only a new client reads the new log.
    #[error(
        "the store was restored, or a loss was accepted, after this client had read the log; positions \
         repeat, so read the log from its start with a new client"
    )]
    LogDiscarded,
    /// Every gateway belongs to another cluster, as after a restore. An earlier attempt may have taken effect.
    #[error("{0}; if the store was restored, create a new client from its cluster.json")]
    OtherCluster(ClientError),
    /// No gateway gave a result in time, or a refusal did not cover every attempt. A commit may or may not take effect.
    #[error("no result within {timeout:?}: {last_error}")]
    Timeout {
        /// The time for which the request was retried.
        timeout: Duration,
        /// The last failure at each gateway, from the most informative one.
        last_error: String,
    },
}

/// A client with one id. Concurrent calls are pipelined to one gateway, on this machine if there
/// is one, for as long as it answers as fast as the others.
/// It follows gateways that move, and learns the others as fallbacks for the given ones.
///
/// Every request of the store is idempotent under its ids or its generation, so all are retried.
pub struct StoreClient {
    gateways: Gateways,
    client_id: ClientId,
    next_request_id: AtomicU64,
    uses_timestamps: bool,
    uses_discovery: bool,
    timeout: Duration,
    /// `None` gives each call another gateway.
    affinity: Option<u32>,
    /// `None` stands for the gateways on this machine.
    near_gateways: Option<Vec<usize>>,
    call_count: AtomicU64,
    watermark_directory: Option<PathBuf>,
    pool: OnceCell<PoolOwner>,
}

/// Saves the watermark when the client is dropped, since the process may then exit.
struct PoolOwner(Arc<Pool>);

impl Drop for PoolOwner {
    fn drop(&mut self) {
        self.0.witness.save_watermark();
    }
}

/// The state that attempts share. An attempt may outlast its call. The mutexes are locked in their order here.
struct Pool {
    config: ClientConfig,
    origin: Instant,
    balancer: Mutex<Balancer>,
    endpoints: Mutex<Vec<Endpoint>>,
    /// One for each endpoint.
    connections: Mutex<Vec<Connection>>,
    /// The time from which an attempt also requests the list of gateways.
    discovery_time_us: AtomicU64,
    witness: Arc<Witness>,
}

#[derive(Default)]
struct Connection {
    client: ClientCell,
    /// The time of the first request after the last response.
    silence_start: Option<Instant>,
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Pool {
    fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    fn count_gateways(&self) -> usize {
        lock_mutex(&self.connections).len()
    }

    fn get_endpoint(&self, gateway: usize) -> Endpoint {
        lock_mutex(&self.endpoints)[gateway].clone()
    }

    /// Requests the list of gateways from `gateway` in the background, if that is due.
    fn start_discovery(self: &Arc<Self>, gateway: usize, client: &Client) {
        let now_us = self.get_time_us();
        let postpone = |time_us| (time_us <= now_us).then_some(now_us + DISCOVERY_INTERVAL_US);
        if self
            .discovery_time_us
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, postpone)
            .is_err()
        {
            return;
        }
        let (pool, client, source) = (self.clone(), client.clone(), self.get_endpoint(gateway));
        tokio::spawn(timeout(SILENCE_TIMEOUT, async move {
            // After a failure, the next interval repeats the request.
            if let Ok(list) = client.list_nodes(GATEWAY_KIND).await
                && let Some(list) = verify_list(&source.address, list).await
            {
                pool.update_endpoints(list);
            }
        }));
    }

    fn update_endpoints(&self, list: DirectList) {
        let mut balancer = lock_mutex(&self.balancer);
        let mut endpoints = lock_mutex(&self.endpoints);
        let moved_gateways = merge_node_list(&mut endpoints, list);
        let mut connections = lock_mutex(&self.connections);
        connections.resize_with(endpoints.len(), Connection::default);
        for &gateway in &moved_gateways {
            connections[gateway] = Connection::default();
        }
        balancer.update_gateways(endpoints.len(), &moved_gateways);
    }

    /// Returns the connection for a new attempt at `gateway`.
    fn select_connection(&self, gateway: usize) -> ClientCell {
        let connection = &mut lock_mutex(&self.connections)[gateway];
        let is_closed = (connection.client.get())
            .is_some_and(|result| result.as_ref().map_or(true, Client::is_closed));
        let is_silent = (connection.silence_start)
            .is_some_and(|start| start.elapsed() > SILENCE_TIMEOUT)
            && !get_transfer(&connection.client)
                .as_ref()
                .is_some_and(is_progressing);
        if is_closed || is_silent {
            *connection = Connection::default();
        }
        connection.silence_start.get_or_insert_with(Instant::now);
        connection.client.clone()
    }

    fn close_connection(&self, gateway: usize, client: &ClientCell) {
        let connection = &mut lock_mutex(&self.connections)[gateway];
        if Arc::ptr_eq(&connection.client, client) {
            *connection = Connection::default();
        }
    }

    async fn get_client(&self, gateway: usize, cell: &ClientCell) -> Result<Client, ClientError> {
        let connect = || async {
            let Endpoint {
                address,
                cluster_id,
                ..
            } = self.get_endpoint(gateway);
            let config = ClientConfig {
                cluster_id,
                ..self.config.clone()
            };
            Client::connect(&config, &address)
                .await
                .map_err(|error| match error {
                    ClientError::Connect { error, .. } => error.to_string(),
                    error => error.to_string(),
                })
        };
        cell.get_or_init(connect)
            .await
            .clone()
            .map_err(|cause| ClientError::Connect {
                address: self.get_endpoint(gateway).address,
                error: std::io::Error::other(cause),
            })
    }

    /// Sends the call `id` to `gateway`, and reports the result to the balancer. `None` stands for
    /// [`StoreError::HistoryLost`].
    async fn run_attempt(
        self: Arc<Self>,
        procedure: ProcedureId,
        id: u64,
        gateway: usize,
        cell: ClientCell,
        request: Arc<[u8]>,
        deadline: Instant,
    ) -> (usize, ClientCell, Result<Option<Vec<u8>>, ClientError>) {
        let mut lateness_ms = 0;
        let result = match self.get_client(gateway, &cell).await {
            Ok(client) => {
                self.start_discovery(gateway, &client);
                let client = client.with_deadline(deadline.into_std());
                let result = self.witness.run_call(&client, procedure, &request).await;
                lateness_ms = client.get_lateness_ms();
                result
            }
            Err(error) => Err(error),
        };
        let (mut balancer, now_us) = (lock_mutex(&self.balancer), self.get_time_us());
        match &result {
            Err(ClientError::Connect { .. } | ClientError::Disconnected(_)) => {
                balancer.record_failure(gateway, now_us);
                return (gateway, cell, result);
            }
            Err(error) if is_from_other_kind(error) => balancer.record_failure(gateway, now_us),
            Err(error) if !is_permanent(error) => balancer.record_refusal(id, gateway, now_us),
            _ => balancer.record_answer(id, gateway, now_us),
        }
        balancer.record_lateness(gateway, lateness_ms, now_us);
        lock_mutex(&self.connections)[gateway].silence_start = None;
        (gateway, cell, result)
    }
}

impl StoreClient {
    /// Creates a client with a random id. It connects on demand.
    pub fn new(gateways: Gateways) -> Self {
        Self {
            gateways,
            client_id: format!("{:016x}", rand::random::<u64>()).into(),
            next_request_id: AtomicU64::new(1),
            uses_timestamps: true,
            uses_discovery: true,
            timeout: DEFAULT_TIMEOUT,
            affinity: Some(rand::random()),
            near_gateways: None,
            call_count: AtomicU64::new(rand::random::<u32>().into()),
            watermark_directory: get_default_directory(),
            pool: OnceCell::new(),
        }
    }

    /// Spreads the calls over the healthy `preferred_gateways`, or over all gateways if it is empty.
    /// The indices refer to the given gateways, so this turns discovery off.
    #[doc(hidden)]
    pub fn with_round_robin(self, preferred_gateways: Vec<usize>) -> Self {
        Self {
            affinity: None,
            near_gateways: Some(preferred_gateways),
            uses_discovery: false,
            ..self
        }
    }

    /// Sets whether the client learns further gateways from the given ones. The default is `true`.
    pub fn with_discovery(self, uses_discovery: bool) -> Self {
        Self {
            uses_discovery,
            ..self
        }
    }

    /// Returns the current addresses of the given and the discovered gateways.
    pub fn list_gateways(&self) -> Vec<String> {
        match self.pool.get() {
            Some(PoolOwner(pool)) => (lock_mutex(&pool.endpoints).iter())
                .map(|endpoint| endpoint.address.clone())
                .collect(),
            None => self.gateways.addresses.clone(),
        }
    }

    /// Sets the time after which a call stops retrying. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets the directory that keeps the watermark between runs; `None` keeps it only in memory. The default is
    /// `metastore/watermarks` in `$XDG_STATE_HOME`.
    pub fn with_watermark_directory(self, watermark_directory: Option<PathBuf>) -> Self {
        Self {
            watermark_directory,
            ..self
        }
    }

    /// Sets the client id and the id of the next request, for example to repeat an earlier request.
    pub fn with_identity(self, client_id: ClientId, next_request_id: u64) -> Self {
        Self {
            client_id,
            next_request_id: next_request_id.into(),
            uses_timestamps: false,
            ..self
        }
    }

    /// Returns the client id and an unused request id. Unless [`Self::with_identity`] has set the
    /// request ids, it is at least the Unix time in microseconds, so that shards can forget the client.
    pub fn allocate_identity(&self) -> (ClientId, u64) {
        if self.uses_timestamps {
            let time = std::time::SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default();
            self.next_request_id
                .fetch_max(time.as_micros() as u64, Ordering::Relaxed);
        }
        (
            self.client_id.clone(),
            self.next_request_id.fetch_add(1, Ordering::Relaxed),
        )
    }

    /// Applies `writes` once if all `conditions` hold.
    pub async fn commit_writes(
        &self,
        conditions: Vec<Condition>,
        writes: Vec<Write>,
    ) -> Result<CommitResponse, StoreError> {
        let (client_id, request_id) = self.allocate_identity();
        self.call(&commit::Request {
            client_id,
            request_id,
            conditions,
            writes,
        })
        .await
    }

    /// Reads `keys` at one point of the log.
    pub async fn read_keys(&self, keys: Vec<Key>) -> Result<Vec<Item>, StoreError> {
        Ok(self.call(&read::Request { keys }).await?.items)
    }

    /// Returns the retained positions of the log. The next commit gets the end of the range.
    pub async fn get_log_bounds(&self) -> Result<Range<u64>, StoreError> {
        // No entry is asked for, and this `from` is never compacted.
        let response = self
            .call(&read_log::Request {
                from: u64::MAX,
                limit: 0,
            })
            .await?;
        Ok(response.first_position..response.next_position)
    }

    /// Sends `request` until it has a result, fails permanently, or the timeout expires.
    pub async fn call<C: Call>(&self, request: &C) -> Result<C::Response, StoreError> {
        decode_response(&self.call_undecoded(request).await?)
    }

    /// Like [`Self::call`], but returns the encoding of the response.
    pub(crate) async fn call_undecoded<C: Call>(&self, request: &C) -> Result<Vec<u8>, StoreError> {
        let deadline = Instant::now() + self.timeout.min(MAX_TIMEOUT);
        let PoolOwner(pool) = self.pool.get_or_init(|| self.create_pool()).await;
        if is_assignment::<C>() {
            let generation = self.run_call(pool, &get_assignment_generation::Request {}, deadline);
            let request = add_generation(request, decode_response(&generation.await?)?);
            return self.run_call(pool, &request, deadline).await;
        }
        let response = self.run_call(pool, request, deadline).await?;
        // The bounds of the log are positions too, but asking for them skips no entry.
        if let Some(request) = (request as &dyn Any).downcast_ref::<read_log::Request>()
            && pool.witness.is_log_discarded()
            && request.limit > 0
        {
            return Err(StoreError::LogDiscarded);
        }
        Ok(response)
    }

    fn run_call<C: Call>(
        &self,
        pool: &Arc<Pool>,
        request: &C,
        deadline: Instant,
    ) -> impl Future<Output = Result<Vec<u8>, StoreError>> {
        let encoded = pavane::encode(request).into();
        self.run_attempts(
            pool,
            ProcedureId::of::<C>(),
            encoded,
            classify_request(request),
            deadline,
        )
    }

    /// Has no type parameter, so that a program does not compile it for each type of request.
    async fn run_attempts(
        &self,
        pool: &Arc<Pool>,
        procedure: ProcedureId,
        encoded: Arc<[u8]>,
        duplication: Duplication,
        deadline: Instant,
    ) -> Result<Vec<u8>, StoreError> {
        let id = self.call_count.fetch_add(1, Ordering::Relaxed);
        let start_attempt = |gateway, open_attempts: &mut OpenAttempts| {
            let cell = pool.select_connection(gateway);
            let (attempt, handle) = abortable(pool.clone().run_attempt(
                procedure,
                id,
                gateway,
                cell.clone(),
                encoded.clone(),
                deadline,
            ));
            open_attempts.add_attempt(gateway, cell, handle);
            attempt
        };
        let (mut running, mut open_attempts) = (FuturesUnordered::new(), OpenAttempts::default());
        let (mut attempts, probed_gateway) = {
            let mut balancer = lock_mutex(&pool.balancer);
            let affinity = self.affinity.unwrap_or(id as u32);
            let attempts = balancer.start_request(affinity, duplication, pool.get_time_us());
            (attempts, balancer.start_probe(id, &attempts))
        };
        for gateway in [attempts.get_gateway()].into_iter().chain(probed_gateway) {
            running.push(start_attempt(gateway, &mut open_attempts));
        }
        let mut errors = BTreeMap::new();
        let (mut other_kinds, mut other_clusters) = (BTreeSet::new(), BTreeSet::new());
        // A refusal that becomes the result once the other attempts have ended without an effect.
        let mut refusal = None;
        while Instant::now() < deadline {
            let allows_attempt =
                open_attempts.limit_attempts(pool.count_gateways(), |gateway, cell| {
                    pool.close_connection(gateway, cell)
                }) && (refusal.is_none() || open_attempts.has_unknown_outcome);
            let has_slow_host = |gateway: usize| {
                open_attempts.transfer_gateways.iter().any(|&other| {
                    let endpoints = lock_mutex(&pool.endpoints);
                    endpoints[other].get_host() == endpoints[gateway].get_host()
                })
            };
            let decision = match allows_attempt {
                true => lock_mutex(&pool.balancer).decide_attempt_with_hosts(
                    &mut attempts,
                    pool.get_time_us(),
                    has_slow_host,
                ),
                false => Decision::Wait(pool.get_time_us() + TRANSFER_POLL_INTERVAL_US),
            };
            let wake_time = match decision {
                Decision::Retry(gateway) | Decision::Hedge(gateway) => {
                    running.push(start_attempt(gateway, &mut open_attempts));
                    continue;
                }
                Decision::Wait(time_us) => pool.origin + Duration::from_micros(time_us),
            };
            let (gateway, cell, result) = tokio::select! {
                biased;
                Some(Ok(attempt)) = running.next() => attempt,
                () = sleep_until(wake_time.min(deadline)) => continue,
            };
            open_attempts.remove_attempt(&cell);
            match result {
                Ok(None) => return Err(StoreError::HistoryLost(pool.witness.get_watermark())),
                Ok(Some(response)) => {
                    lock_mutex(&pool.balancer).finish_request(
                        &attempts,
                        gateway,
                        pool.get_time_us(),
                    );
                    if !running.is_empty() {
                        // The balancer compares this gateway with the slower ones.
                        tokio::spawn(timeout(SILENCE_TIMEOUT, running.count()));
                    }
                    return Ok(response);
                }
                Err(error) => {
                    other_kinds.extend(is_from_other_kind(&error).then_some(gateway));
                    open_attempts.has_unknown_outcome |= may_take_effect(&error);
                    if let Some(own_refusal) = find_attempt_refusal(procedure, &error) {
                        refusal = Some(own_refusal.clone());
                    } else if is_permanent(&error)
                        || other_kinds.len() == pool.count_gateways()
                            && !open_attempts.has_unknown_outcome
                    {
                        return Err(StoreError::Permanent(error));
                    }
                    if let Some(refusal) = refusal.take_if(|_| open_attempts.are_all_refused()) {
                        return Err(StoreError::Permanent(ClientError::Refused(refusal)));
                    }
                    if is_from_other_cluster(&error) {
                        other_clusters.insert(gateway);
                        // The balancer would take several backoffs to reach each gateway that is down.
                        match (0..pool.count_gateways())
                            .find(|other| !other_clusters.contains(other))
                        {
                            None => return Err(StoreError::OtherCluster(error)),
                            Some(other) if running.is_empty() => {
                                running.push(start_attempt(other, &mut open_attempts))
                            }
                            Some(_) => {}
                        }
                    }
                    attempts.mark_refused(gateway, pool.get_time_us());
                    errors.insert(gateway, error);
                }
            }
        }
        Err(StoreError::Timeout {
            timeout: self.timeout,
            last_error: Self::describe_failures(pool, &errors, &open_attempts),
        })
    }

    /// A gateway that has received the request precedes an unreachable one, which is rarely the cause.
    fn describe_failures(
        pool: &Pool,
        errors: &BTreeMap<usize, ClientError>,
        open_attempts: &OpenAttempts,
    ) -> String {
        let mut causes = BTreeSet::new();
        for gateway in open_attempts.list_gateways() {
            causes.insert((
                1,
                format!(
                    "the gateway did not answer ({})",
                    pool.get_endpoint(gateway).address
                ),
            ));
        }
        for error in errors.values() {
            let is_refusal = matches!(error, ClientError::Refused(_));
            causes.insert((if is_refusal { 0 } else { 2 }, error.to_string()));
        }
        let texts = causes
            .into_iter()
            .take(MAX_CAUSE_COUNT)
            .map(|cause| cause.1);
        Vec::from_iter(texts).join("; ")
    }

    async fn create_pool(&self) -> PoolOwner {
        let near_gateways = match &self.near_gateways {
            Some(indices) => indices.clone(),
            None => self.gateways.list_local_gateways().await,
        };
        let Gateways { addresses, config } = &self.gateways;
        let create_endpoint = |address: &String| Endpoint::new(address.clone(), config.cluster_id);
        let gateway_count = addresses.len();
        PoolOwner(Arc::new(Pool {
            config: config.clone(),
            endpoints: Mutex::new(addresses.iter().map(create_endpoint).collect()),
            discovery_time_us: AtomicU64::new(if self.uses_discovery { 0 } else { u64::MAX }),
            origin: Instant::now(),
            balancer: Mutex::new(Balancer::new(gateway_count, &near_gateways, rand::random())),
            connections: Mutex::new(addresses.iter().map(|_| Connection::default()).collect()),
            witness: Witness::new(self.watermark_directory.clone()).into(),
        }))
    }
}

pub(crate) fn decode_response<T: pavane::Data>(bytes: &[u8]) -> Result<T, StoreError> {
    pavane::decode(bytes)
        .map_err(|error| StoreError::Permanent(ClientError::MalformedResponse(error)))
}

fn is_assignment<C: Call>() -> bool {
    [
        assign_leases::Request::NAME,
        release_assigned_leases::Request::NAME,
    ]
    .contains(&C::NAME)
}

/// Returns `request` with `generation`, unless it has one. All of its attempts then have the same.
fn add_generation<C: Call>(request: &C, generation: u64) -> C {
    let mut request: C = pavane::decode(&pavane::encode(request)).expect("it was just encoded");
    let fields: &mut dyn Any = &mut request;
    if let Some(assignment) = fields.downcast_mut::<assign_leases::Request>() {
        assignment.generation.get_or_insert(generation);
    } else if let Some(release) = fields.downcast_mut::<release_assigned_leases::Request>() {
        release.generation.get_or_insert(generation);
    }
    request
}

fn classify_request<C: Call>(request: &C) -> Duplication {
    let request: &dyn Any = request;
    if is_assignment::<C>() {
        return Duplication::Harmful;
    }
    let has_one_key = if let Some(commit::Request {
        conditions, writes, ..
    }) = request.downcast_ref()
    {
        matches!(&writes[..], [write] if conditions.iter().all(|condition| condition.key == write.key))
    } else if let Some(read::Request { keys }) = request.downcast_ref() {
        keys.len() == 1
    } else {
        request.is::<renew_lease::Request>() || request.is::<get_lease::Request>()
    };
    if has_one_key {
        Duplication::Cheap
    } else {
        Duplication::Costly
    }
}

/// Whether the node is no gateway. It may have the address of one that was moved.
fn is_from_other_kind(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(refusal) if is_unknown_procedure(refusal))
}

fn is_from_other_cluster(error: &ClientError) -> bool {
    matches!(error, ClientError::Connect { error, .. } if error.to_string().contains("belongs to cluster"))
}

/// Whether every gateway would refuse the request in this way.
pub fn is_permanent_refusal(refusal: &Refusal) -> bool {
    matches!(
        refusal.kind,
        RefusalKind::Invalid | RefusalKind::Expired | RefusalKind::Full
    ) && !is_unknown_procedure(refusal)
}

/// Returns the refusal in `error` if it depends on the store's state, so that another attempt may still take effect.
fn find_attempt_refusal(procedure: ProcedureId, error: &ClientError) -> Option<&Refusal> {
    match error {
        ClientError::Refused(refusal)
            if matches!(refusal.kind, RefusalKind::Expired | RefusalKind::Full)
                && procedure != ProcedureId::of::<read_log::Request>() =>
        {
            Some(refusal)
        }
        _ => None,
    }
}

fn may_take_effect(error: &ClientError) -> bool {
    match error {
        ClientError::Refused(refusal) => refusal.kind == RefusalKind::Unknown,
        ClientError::Connect { .. } => false,
        ClientError::Disconnected(_) | ClientError::MalformedResponse(_) => true,
    }
}

fn is_permanent(error: &ClientError) -> bool {
    match error {
        ClientError::Refused(refusal) => is_permanent_refusal(refusal),
        ClientError::MalformedResponse(_) => true,
        ClientError::Connect { .. } | ClientError::Disconnected(_) => false,
    }
}
