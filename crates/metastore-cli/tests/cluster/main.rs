//! The whole system on real processes: `pavane cluster`, the store's nodes, and its clients.

mod absent_replicas;
mod backups;
mod bench;
mod broken_links;
mod builds;
mod certificates;
mod client_errors;
mod combined_procedures;
mod commands;
mod contact;
mod damaged_logs;
mod disk_evidence;
mod durability;
#[path = "../executables/mod.rs"]
mod executables;
mod failed_starts;
mod full_groups;
mod http;
mod large_groups;
mod leadership;
mod leases;
mod log_reader;
mod lost_history;
mod lost_machines;
mod maintenance;
mod moved_nodes;
mod namespaces;
mod overload;
mod placement;
mod processes;
mod restores;
mod rollback;
mod slow_links;
mod stale_manifests;
mod support;
mod upgrade;
