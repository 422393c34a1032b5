//! Writes or reads the keys of a workload, in large batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use metastore_api::{CommitResponse, Item, Write};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::group::Group;
use super::log_relay::{append_varint, read_u32, read_varint};
use super::run::Run;
use super::verifier::{Answers, KeyState, ReadItem, SendPoint, ViolationKind, Violations};
use crate::workload::{Nonce, append_value, verify_value};
use metastore_client::{LogReader, StoreClient};

const MAX_BATCH_KEY_COUNT: usize = 500;
const MAX_BATCH_BYTES: usize = 1 << 20;
const BATCHES_IN_FLIGHT_PER_SHARD: usize = 4;
/// Further ones, without which a few groups would be idle during each round trip.
const EXTRA_BATCHES_IN_FLIGHT: usize = 12;

fn compute_batch_key_count(run: &Run) -> usize {
    let item_bytes = run.keys.get_key_length() + run.workload.values.max_bytes as usize;
    (MAX_BATCH_BYTES / item_bytes).clamp(1, MAX_BATCH_KEY_COUNT)
}

/// Runs `process` on each batch as its own task, spread over `clients`.
fn process_batches<
    Batch,
    Output: Send + 'static,
    Task: Future<Output = Result<Output>> + Send + 'static,
>(
    run: &Arc<Run>,
    clients: &[Arc<StoreClient>],
    key_count: usize,
    batches: impl Iterator<Item = Batch>,
    process: impl Fn(Arc<Run>, Arc<StoreClient>, Batch) -> Task,
) -> impl Stream<Item = Result<Output>> {
    let tasks = batches
        .zip(clients.iter().cycle())
        .map(move |(batch, client)| {
            let task = tokio::spawn(process(run.clone(), client.clone(), batch));
            async { task.await? }
        });
    // Processes that share the keys also share the batches in flight.
    let limit = ((run.shard_count * BATCHES_IN_FLIGHT_PER_SHARD + EXTRA_BATCHES_IN_FLIGHT)
        * key_count)
        .div_ceil(run.keys.get_total_count() as usize);
    stream::iter(tasks).buffer_unordered(limit.max(1))
}

/// Writes the preloaded `keys` and deletes the spare ones. Returns their states and the commit count.
pub async fn write_keys(
    run: &Arc<Run>,
    clients: &[Arc<StoreClient>],
    keys: Range<u32>,
) -> Result<(Vec<KeyState>, u64)> {
    let mut keys_by_shard = vec![Vec::new(); run.shard_count];
    let mut buffer = Vec::new();
    keys.clone()
        .for_each(|key| keys_by_shard[run.compute_shard(key, &mut buffer)].push(key));
    // Each commit lies on one shard, and consecutive commits on different ones.
    let batch_key_count = compute_batch_key_count(run);
    let round_count = keys_by_shard
        .iter()
        .map(|keys| keys.len().div_ceil(batch_key_count))
        .max()
        .unwrap_or(0);
    let keys_by_shard = &keys_by_shard;
    let batches = (0..round_count).flat_map(|round| {
        keys_by_shard
            .iter()
            .filter_map(move |keys| keys.chunks(batch_key_count).nth(round))
    });
    let mut results = process_batches(
        run,
        clients,
        keys.len(),
        batches.map(<[u32]>::to_vec),
        write_batch,
    );
    let (mut states, mut commit_count) = (vec![KeyState::INITIAL; keys.len()], 0);
    while let Some(batch) = results.try_next().await.context("the preload failed")? {
        batch
            .into_iter()
            .for_each(|(key, state)| states[(key - keys.start) as usize] = state);
        commit_count += 1;
    }
    Ok((states, commit_count))
}

async fn write_batch(
    run: Arc<Run>,
    client: Arc<StoreClient>,
    keys: Vec<u32>,
) -> Result<Vec<(u32, KeyState)>> {
    let mut random = SmallRng::from_rng(&mut rand::rng());
    let nonces: Vec<Option<Nonce>> = keys
        .iter()
        .map(|&key| (key < run.workload.keys.count).then(|| random.random()))
        .collect();
    let mut buffer = Vec::new();
    let writes = keys.iter().zip(&nonces).map(|(&key, nonce)| {
        let value = nonce.map(|nonce| {
            buffer.clear();
            append_value(&mut buffer, key, nonce, run.lengths.get_length(nonce));
            buffer[..].into()
        });
        Write {
            key: run.keys.format_key(key).into(),
            value,
        }
    });
    let CommitResponse::Committed { version, position } =
        client.commit_writes(Vec::new(), writes.collect()).await?
    else {
        bail!("a commit without conditions conflicted");
    };
    let states = nonces.into_iter().map(|nonce| {
        nonce.map_or(KeyState::Absent { version, position }, |nonce| {
            KeyState::from_value(version, nonce)
        })
    });
    Ok(keys.into_iter().zip(states).collect())
}

/// Reads `keys`, and converts each batch with `convert`, which gets the batch's first key.
fn read_batches<'a, Output: Send + 'static>(
    run: &'a Arc<Run>,
    clients: &'a [Arc<StoreClient>],
    keys: Range<u32>,
    convert: fn(&Run, SendPoint, u32, Vec<Item>) -> Result<Output>,
) -> impl Stream<Item = Result<Output>> {
    let (batch_key_count, end) = (compute_batch_key_count(run), keys.end);
    let batches = keys
        .clone()
        .step_by(batch_key_count)
        .map(move |start| start..end.min(start + batch_key_count as u32));
    process_batches(
        run,
        clients,
        keys.len(),
        batches,
        move |run, client, batch| async move {
            let sent = run.get_send_point();
            let keys: Vec<_> = batch
                .clone()
                .map(|key| run.keys.format_key(key).into())
                .collect();
            let items = client.read_keys(keys.clone()).await?;
            ensure!(
                items.iter().map(|item| &item.key).eq(&keys),
                "a read returned other keys than it asked for"
            );
            convert(&run, sent, batch.start, items)
        },
    )
}

/// Returns the current state of each of `keys`.
pub async fn read_keys(
    run: &Arc<Run>,
    clients: &[Arc<StoreClient>],
    keys: Range<u32>,
) -> Result<Vec<KeyState>> {
    let mut results = read_batches(run, clients, keys.clone(), |_, _, first_key, items| {
        let states = (first_key..).zip(items).map(|(key, item)| {
            let Some((version, value)) = item.version.zip(item.value) else {
                return Ok(KeyState::INITIAL);
            };
            let nonce = verify_value(key, &value)
                .with_context(|| format!("key {} has a value that no bench wrote", item.key))?;
            Ok(KeyState::from_value(version, nonce))
        });
        Ok((first_key as usize, states.collect::<Result<Vec<_>>>()?))
    });
    let mut states = vec![KeyState::INITIAL; keys.len()];
    while let Some((start, batch)) = results
        .try_next()
        .await
        .context("cannot read the preloaded keys")?
    {
        states[start - keys.start as usize..][..batch.len()].copy_from_slice(&batch);
    }
    Ok(states)
}

/// Reports the keys from `first_key` on whose `states` precede those that the store has `acknowledged`.
pub async fn find_lost_writes(
    run: &Run,
    client: &Arc<StoreClient>,
    first_key: u32,
    start_position: u64,
    acknowledged: &[KeyState],
    states: &[KeyState],
) -> Result<Violations> {
    let mut lost_versions = BTreeMap::new();
    for (key, (&expected, &state)) in (first_key..).zip(acknowledged.iter().zip(states)) {
        let version = expected.get_last_write_version();
        if state.get_version() != expected.get_version() && state.get_last_write_version() < version
        {
            lost_versions.insert(key, version);
        }
    }
    if !lost_versions.is_empty() {
        // Another client may have deleted them.
        let positions = start_position..client.get_log_bounds().await?.end;
        let mut reader = LogReader::new(client.clone(), positions, |_, entries| entries);
        let context = "keys of the preload are missing, and the log does not tell why";
        while let Some(page) = reader.read_page().await.context(context)?
            && !page.content.is_empty()
        {
            for entry in page.content {
                let deletions = entry.writes.iter().filter(|write| write.value.is_none());
                for key in deletions.filter_map(|write| run.keys.parse_key(&write.key)) {
                    if lost_versions
                        .get(&key)
                        .is_some_and(|&version| version < entry.version)
                    {
                        lost_versions.remove(&key);
                    }
                }
            }
        }
    }
    let mut violations = Violations::default();
    for (key, version) in lost_versions {
        violations.add(ViolationKind::LostCommit, || {
            format!("key {key} lacks the preload's acknowledged write with version {version}")
        });
    }
    Ok(violations)
}

/// Reads `keys` once more, as claims for the verifier.
pub fn read_back_keys<'a>(
    run: &'a Arc<Run>,
    clients: &'a [Arc<StoreClient>],
    keys: Range<u32>,
) -> impl Stream<Item = Result<Answers>> {
    read_batches(run, clients, keys, |run, sent, first_key, items| {
        let mut answers = Answers::default();
        let items = (first_key..).zip(&items).filter_map(|(key, item)| {
            answers.verify_item(key, item.version.zip(item.value.as_deref()))
        });
        let items: Vec<ReadItem> = items.collect();
        answers.add_read(sent, &items, run.get_time_us());
        Ok(answers)
    })
}

/// Returns the states of all keys and leases, given this process's `share` of the keys.
pub async fn exchange_states(
    run: &Run,
    group: &mut Group,
    share: Vec<KeyState>,
) -> Result<Vec<KeyState>> {
    let mut message = Vec::new();
    for state in share {
        if let KeyState::Present { version, nonce, .. } = state {
            message.extend(nonce.get().to_le_bytes());
            append_varint(&mut message, version);
        } else {
            message.extend(0_u32.to_le_bytes());
        }
    }
    let read_state = |input: &mut &[u8]| match Nonce::new(read_u32(input)?) {
        Some(nonce) => Some(KeyState::from_value(read_varint(input)?, nonce)),
        None => Some(KeyState::INITIAL),
    };
    let mut states = Vec::with_capacity(run.get_index_count());
    for message in group.exchange_messages(message).await? {
        let mut input = &message[..];
        states.extend(std::iter::from_fn(|| read_state(&mut input)));
    }
    let (actual, expected) = (states.len(), run.keys.get_total_count() as usize);
    ensure!(
        actual == expected,
        "the processes preloaded {actual} of {expected} keys"
    );
    states.resize(run.get_index_count(), KeyState::INITIAL);
    Ok(states)
}
