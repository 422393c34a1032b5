//! What each command sends and prints.

use std::ops::Range;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use metastore_api::{
    CommitResponse, Condition, Key, LeaseResponse, Write, acquire_lease, get_lease, get_lease_key,
    hand_off_lease, read, release_lease, renew_lease, scan,
};
use metastore_cli::bench::{Report, pool_reports, run_bench};
use metastore_cli::workload::Workload;
use metastore_client::{Gateways, LogReader, StoreClient, StoreError};
use serde::Serialize;

use crate::arguments::{
    Arguments, BenchArguments, ByteArgument, Command, CommitArguments, ConnectionArguments,
    GrantArguments, LeaseCommand,
};
use crate::output::{format_field, format_rows, print_error, print_line, print_lines};
use crate::shards::{Selection, print_shards, run_move};

const PAGE_LENGTH: u64 = 4096;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
const INCOMPLETE_EXIT_CODE: u8 = 3;

pub async fn run_command(
    Arguments {
        command,
        connection,
        json,
    }: Arguments,
) -> Result<ExitCode> {
    if let Command::Pool { reports } = &command {
        return print_report(&pool_reports(reports)?, json);
    }
    let gateways = find_gateways(&connection)?;
    let result = run_store_command(command, connection, gateways.clone(), json).await;
    if let Err(error) = &result
        && let Some(StoreError::Timeout { .. }) = error.downcast_ref()
        && let Some(problem) = gateways.find_problem().await
    {
        bail!("{error:#}; the store reports: {problem}");
    }
    result
}

async fn run_store_command(
    command: Command,
    connection: ConnectionArguments,
    gateways: Gateways,
    json: bool,
) -> Result<ExitCode> {
    let mut client = StoreClient::new(gateways.clone())
        .with_discovery(!connection.no_discovery)
        .with_timeout(Duration::from_secs(connection.timeout.into()));
    if let Some((client_id, request_id)) = connection.client_id.zip(connection.request_id) {
        client = client.with_identity(client_id.into(), request_id);
    }
    let session = Session {
        client: client.into(),
        is_json: json,
    };
    let is_success = match command {
        Command::Put {
            key,
            value,
            if_version,
            if_absent,
        } => {
            session
                .write_key(key, Some(value), if_version, if_absent)
                .await?
        }
        Command::Delete { key, if_version } => {
            session.write_key(key, None, if_version, false).await?
        }
        Command::Commit(arguments) => session.commit_arguments(arguments).await?,
        Command::Get { keys } => session.print_values(keys).await?,
        Command::Scan {
            prefix,
            after,
            limit,
        } => session
            .print_keys(prefix, after, limit.unwrap_or(u64::MAX))
            .await
            .map(|()| true)?,
        Command::Log {
            from,
            limit,
            follow,
        } => session
            .print_log(from, limit.unwrap_or(u64::MAX), follow)
            .await
            .map(|()| true)?,
        Command::Lease(command) => session.run_lease_command(command).await?,
        Command::Shards => print_shards(&session.client, json).await.map(|()| true)?,
        Command::MoveShard {
            shard,
            group,
            no_wait,
        } => {
            run_move(
                &session.client,
                Selection::Shard(shard),
                group,
                !no_wait,
                json,
            )
            .await?
        }
        Command::MoveRange {
            first,
            last,
            group,
            no_wait,
        } => {
            run_move(
                &session.client,
                Selection::Range(first, last),
                group,
                !no_wait,
                json,
            )
            .await?
        }
        Command::Bench(arguments) => {
            let report = run_bench(
                load_workload(&arguments)?,
                gateways,
                connection.data_dir,
                arguments.options,
            )
            .await?;
            return print_report(&report, json);
        }
        Command::Pool { .. } => unreachable!("it needs no cluster, and has returned above"),
    };
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn print_report(report: &Report, is_json: bool) -> Result<ExitCode> {
    print_line(if is_json {
        serde_json::to_vec(report)?
    } else {
        report.to_string().trim_end().into()
    })?;
    Ok(match report.violation_count {
        0 if report.verification.log_error.is_some() => INCOMPLETE_EXIT_CODE.into(),
        0 => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    })
}

fn find_gateways(arguments: &ConnectionArguments) -> Result<Gateways> {
    let mut gateways = match &arguments.data_dir {
        Some(directory) => Gateways::load(directory)?,
        None if arguments.endpoints.is_empty() => {
            bail!("name the cluster with --data-dir DIR or --endpoints HOST:PORT")
        }
        None => Gateways {
            addresses: Vec::new(),
            config: Default::default(),
        },
    };
    if !arguments.endpoints.is_empty() {
        gateways.addresses.clone_from(&arguments.endpoints);
    }
    if let Some(directory) = &arguments.tls_dir {
        gateways.config = gateways.config.with_tls_directory(directory)?;
    }
    Ok(gateways)
}

fn load_workload(arguments: &BenchArguments) -> Result<Workload> {
    let mut workload = Workload::load(&arguments.workload)?;
    workload.rate = arguments.rate.unwrap_or(workload.rate);
    workload.duration_seconds = arguments.duration.unwrap_or(workload.duration_seconds);
    workload.keys.count = arguments.key_count.unwrap_or(workload.keys.count);
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    if let Some(delay_us) = arguments.max_coalescing_delay {
        workload.clients.max_coalescing_delay_us = delay_us;
    }
    if !arguments.fault.is_empty() {
        workload.faults.clone_from(&arguments.fault);
    }
    Ok(workload)
}

/// Each method returns false for a conflict or an absent key.
struct Session {
    client: Arc<StoreClient>,
    is_json: bool,
}

impl Session {
    /// Returns false if nobody reads the output any more.
    fn print_result<Text: Into<Vec<u8>>>(
        &self,
        result: &impl Serialize,
        format_text: impl FnOnce() -> Text,
    ) -> Result<bool> {
        print_line(if self.is_json {
            serde_json::to_vec(result)?
        } else {
            format_text().into()
        })
    }

    async fn write_key(
        &self,
        key: ByteArgument,
        value: Option<ByteArgument>,
        version: Option<u64>,
        must_be_absent: bool,
    ) -> Result<bool> {
        let condition = (must_be_absent || version.is_some()).then(|| Condition {
            key: key.clone().into(),
            version,
        });
        self.commit_writes(
            condition.into_iter().collect(),
            vec![Write {
                key: key.into(),
                value: value.map(Into::into),
            }],
        )
        .await
    }

    async fn commit_arguments(&self, arguments: CommitArguments) -> Result<bool> {
        let CommitArguments {
            put: mut writes,
            delete,
            if_version: mut conditions,
            if_absent,
            if_lease,
        } = arguments;
        for key in delete.into_iter().map(Key::from) {
            ensure!(
                !writes
                    .iter()
                    .any(|write| write.key == key && write.value.is_some()),
                "both --put and --delete name the key {key:?}; remove one of them"
            );
            writes.push(Write { key, value: None });
        }
        ensure!(
            !writes.is_empty(),
            "a commit needs at least one --put or --delete"
        );
        conditions.extend(if_absent.into_iter().map(|key| Condition {
            key: key.into(),
            version: None,
        }));
        conditions.extend(if_lease.into_iter().map(|lease| Condition {
            key: get_lease_key(&lease.key),
            ..lease
        }));
        self.commit_writes(conditions, writes).await
    }

    async fn commit_writes(&self, conditions: Vec<Condition>, writes: Vec<Write>) -> Result<bool> {
        let response = self.client.commit_writes(conditions, writes).await?;
        self.print_result(&response, || match response {
            CommitResponse::Committed { position, version } => {
                format!("committed at position {position} with version {version}")
            }
            CommitResponse::Conflict => "conflict".to_owned(),
        })?;
        Ok(response != CommitResponse::Conflict)
    }

    async fn print_values(&self, keys: Vec<ByteArgument>) -> Result<bool> {
        let response = self
            .client
            .call(&read::Request {
                keys: keys.into_iter().map(Into::into).collect(),
            })
            .await?;
        self.print_result(&response, || {
            let values = response
                .items
                .iter()
                .map(|item| item.value.as_deref().unwrap_or_default());
            let format_value = if response.items.len() == 1 {
                <[u8]>::to_vec
            } else {
                format_field
            };
            values.map(format_value).collect::<Vec<_>>().join(&b'\n')
        })?;
        let absent_items = response.items.iter().filter(|item| item.value.is_none());
        Ok(absent_items
            .inspect(|item| {
                let key = format_field(&item.key);
                print_error(format_args!(
                    "key {} is absent",
                    String::from_utf8_lossy(&key)
                ));
            })
            .count()
            == 0)
    }

    async fn print_keys(
        &self,
        prefix: ByteArgument,
        after: Option<ByteArgument>,
        mut remaining_count: u64,
    ) -> Result<()> {
        let (prefix, is_json) = (Key::from(prefix), self.is_json);
        let request_page = |after, remaining_count: u64| {
            let request = scan::Request {
                prefix: prefix.clone(),
                after,
                limit: remaining_count.min(PAGE_LENGTH) as u32,
            };
            let client = self.client.clone();
            (remaining_count > 0).then(|| tokio::spawn(async move { client.call(&request).await }))
        };
        let mut next_page = request_page(after.map(Into::into), remaining_count);
        while let Some(task) = next_page.take() {
            let page = task.await??;
            remaining_count -= page.items.len() as u64;
            if let Some(last) = page.items.last().filter(|_| page.has_more) {
                next_page = request_page(Some(last.key.clone()), remaining_count);
            }
            ensure!(
                !page.items.is_empty() || !page.has_more,
                "the store returned an empty page before the end of the scan"
            );
            if !print_lines(&format_rows(&page.items, is_json)?)? {
                break;
            }
        }
        Ok(())
    }

    async fn print_log(&self, from: Option<u64>, limit: u64, is_following: bool) -> Result<()> {
        let is_json = self.is_json;
        let create_reader = |bounds: &Range<u64>| {
            let start = from.unwrap_or(bounds.start);
            let end = if is_following { u64::MAX } else { bounds.end };
            let positions = start..end.min(start.saturating_add(limit));
            LogReader::new(self.client.clone(), positions, move |_, entries| {
                format_rows(&entries, is_json)
            })
        };
        let mut bounds = self.client.get_log_bounds().await?;
        let (mut reader, mut may_skip) = (create_reader(&bounds), from.is_none());
        loop {
            let page = match reader.read_page().await {
                // The store may have dropped its oldest entries meanwhile.
                Err(error @ StoreError::Permanent(_)) if may_skip => {
                    let start = bounds.start;
                    bounds = self.client.get_log_bounds().await?;
                    ensure!(bounds.start > start, error);
                    reader = create_reader(&bounds);
                    continue;
                }
                result => result?,
            };
            may_skip = false;
            let Some(page) = page else {
                return Ok(());
            };
            if !print_lines(&page.content?)? {
                return Ok(());
            }
            if page.positions.end >= page.log_end && !reader.is_finished() {
                tokio::time::sleep(FOLLOW_INTERVAL).await;
            }
        }
    }

    async fn run_lease_command(&self, command: LeaseCommand) -> Result<bool> {
        let (client, (client_id, request_id)) = (&self.client, self.client.allocate_identity());
        let response = match command {
            LeaseCommand::Acquire {
                name,
                grant: GrantArguments { holder, ttl_ms },
            } => {
                client
                    .call(&acquire_lease::Request {
                        client_id,
                        request_id,
                        name: name.into(),
                        holder: holder.into(),
                        ttl_ms,
                    })
                    .await?
            }
            LeaseCommand::HandOff {
                name,
                token,
                grant: GrantArguments { holder, ttl_ms },
            } => {
                client
                    .call(&hand_off_lease::Request {
                        client_id,
                        request_id,
                        name: name.into(),
                        token,
                        holder: holder.into(),
                        ttl_ms,
                    })
                    .await?
            }
            LeaseCommand::Renew { name, token } => {
                client
                    .call(&renew_lease::Request {
                        name: name.into(),
                        token,
                    })
                    .await?
            }
            LeaseCommand::Release { name, token } => {
                client
                    .call(&release_lease::Request {
                        client_id,
                        request_id,
                        name: name.into(),
                        token,
                    })
                    .await?
            }
            LeaseCommand::Get { name } => {
                let lease = client
                    .call(&get_lease::Request { name: name.into() })
                    .await?;
                self.print_result(&lease, || match &lease {
                    Some(lease) => {
                        let terms = format!(
                            " with token {} and a time to live of {} ms",
                            lease.token, lease.ttl_ms
                        );
                        ["held by ".into(), format_field(&lease.holder), terms.into()].concat()
                    }
                    None => "free".into(),
                })?;
                return Ok(lease.is_some());
            }
        };
        self.print_result(&response, || match response {
            LeaseResponse::Granted { token } => format!("granted with token {token}"),
            LeaseResponse::Released => "released".to_owned(),
            LeaseResponse::Conflict => "conflict".to_owned(),
        })?;
        Ok(response != LeaseResponse::Conflict)
    }
}
