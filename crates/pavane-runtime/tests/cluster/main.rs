//! Tests of nodes that run as processes, with real sockets and disks.
//!
//! This executable is also the node program: the tests start it with `--data-dir`.

mod admission;
mod announcements;
mod authentication;
mod connections;
mod drain;
mod fixture;
mod guards;
mod host_calls;
mod legacy_data;
mod lifecycle;
mod log_lines;
mod protocol;
mod relays;
mod requests;
mod seals;
mod transport;
mod turns;
mod unhandled_damage;
mod unreplicated_data;
mod wire_versions;

use libtest_mimic::{Arguments, Trial};

use protocol::{describe_system, nodes};

macro_rules! list_trials {
    ($($module:ident::{$($name:ident),* $(,)?}),* $(,)?) => {
        vec![$($(Trial::test(concat!(stringify!($module), "::", stringify!($name)), || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                Ok(tokio::time::timeout(fixture::TEST_TIMEOUT, $module::$name()).await?)
            })
        }),)*)*]
    };
}

fn main() {
    if let Ok(name) = std::env::var(fixture::KIND_VARIABLE) {
        if name == host_calls::HOST_KIND {
            let root = std::env::args_os()
                .nth(1)
                .expect("the test names a directory");
            return host_calls::run_host(root.as_ref());
        }
        if name == "mixed" {
            use unreplicated_data::{describe_system, nodes};
            pavane_runtime::run_main(describe_system(), nodes::mixed());
        }
        let kind = [nodes::front(), nodes::back(), nodes::replica()]
            .into_iter()
            .find(|kind| kind.name == name);
        pavane_runtime::run_main(describe_system(), kind.expect("the fixture names a kind"));
    }
    // A test that is missing here is reported as dead code.
    let trials = list_trials![
        admission::{
            client_has_one_share_and_its_timeouts_on_both_interfaces,
            connection_beyond_the_limit_is_refused_and_displaces_no_busy_one,
            node_that_pauses_repeatedly_tells_its_clients,
        },
        announcements::{
            idle_node_repeats_a_lost_announcement_of_its_address,
        },
        authentication::{
            other_local_user_is_refused_by_default,
            other_user_on_the_address_of_a_stopped_node_receives_nothing,
            tls_session_ends_with_close_notify,
        },
        connections::{
            http_follows_the_standard,
            large_http_bodies_keep_their_order,
            incomplete_requests_time_out_but_running_ones_do_not,
            idle_connections_leave_descriptors_for_clients_peers_and_the_log,
            incomplete_requests_share_a_bound,
            unread_responses_share_a_bound,
            new_responses_displace_no_client_that_reads,
            requests_of_disconnected_clients_are_counted,
        },
        unhandled_damage::{
            replica_replaces_its_log_after_a_read_of_a_damaged_payload_has_stopped_it,
            only_copy_keeps_a_spilled_payload_from_before_its_damage,
        },
        drain::{
            stop_during_writes_delivers_the_event_of_each_stored_step,
            stop_of_a_leader_reports_its_uncommitted_events,
            durable_request_that_ends_late_in_the_drain_gets_its_response,
        },
        guards::{
            malformed_bytes_are_rejected_with_their_cause,
            invalid_requests_are_refused_and_the_connection_survives,
            requests_past_the_limit_are_refused_as_overloaded,
            requests_that_queue_behind_other_connections_are_refused,
            client_that_stops_reading_has_a_bounded_queue,
            other_cluster_is_refused_as_client_and_as_peer,
            tls_node_refuses_clients_without_its_certificate,
            client_certificate_cannot_act_as_a_peer,
            address_outside_loopback_requires_tls,
            moved_node_does_not_start_on_another_machine,
        },
        host_calls::{
            host_gets_each_call_of_a_backlog_beyond_the_event_capacity,
            durable_caller_completes_after_a_crash_of_its_host,
            stopping_node_accepts_the_completion_that_it_waits_for,
        },
        legacy_data::{embedded_node_refuses_data_that_no_command_has_compared},
        lifecycle::{
            acknowledged_writes_survive_a_kill_and_compaction,
            node_that_ends_after_a_drain_does_not_start_before_down,
            sigterm_drains_durable_instances,
            sigterm_refuses_requests_that_do_not_end,
            failed_write_stops_the_node_without_an_acknowledgement,
            emptied_plain_node_refuses_until_the_loss_is_accepted,
            corrupt_data_stops_a_plain_node_and_empties_a_replica,
            node_refuses_to_start_with_the_cause,
        },
        log_lines::{
            text_of_a_control_request_stays_in_one_short_line,
        },
        relays::{
            third_node_relays_around_a_link_that_is_broken_in_any_direction,
            return_to_the_repaired_link_neither_loses_nor_repeats_a_message,
            another_node_replaces_a_killed_or_paused_relay,
            relay_does_not_buffer_for_a_paused_destination,
            idle_replicas_report_their_broken_link_and_only_the_link,
            moved_replica_is_reached_through_a_tunnel_to_its_address,
        },
        requests::{
            pipelined_calls_get_their_own_responses,
            writer_thread_delivers_large_and_small_responses,
            channel_and_codec_work_without_tokio,
            pipelined_http_requests_are_answered_in_order,
            http_client_that_expects_continue_gets_it,
            status_names_the_statement_of_stuck_instances,
            embedded_node_delivers_events_and_releases_its_resources,
        },
        seals::{
            replica_that_starts_after_the_seal_starts_no_instance_until_the_seal_ends,
        },
        transport::{
            message_waits_for_a_peer_that_starts_later,
            io_threads_keep_the_bytes_of_each_connection_in_order,
            messages_to_a_peer_that_stops_reading_are_dropped,
            partition_drops_messages_in_one_direction,
            messages_follow_the_leader,
            leader_announces_itself_to_a_restarted_peer,
            message_to_a_former_leader_reaches_its_successor,
        },
        turns::{
            pipelined_status_requests_take_many_turns,
            more_responses_than_one_dispatch_takes_all_arrive,
            connection_is_read_again_once_its_queue_drains_without_a_response,
        },
        unreplicated_data::{replica_with_the_only_copy_of_some_data_never_starts_empty},
        wire_versions::{
            newer_client_gets_the_common_version_and_its_pipelined_response,
            disjoint_range_and_release_0_5_0_are_refused_with_both_ranges,
            both_ends_of_a_peer_connection_learn_the_common_version,
            version_that_was_not_offered_ends_the_connection,
        },
    ];
    let trials = trials.into_iter().map(|trial| {
        let needs_root = trial.name().starts_with("authentication::other_");
        trial.with_ignored_flag(needs_root && !rustix::process::geteuid().is_root())
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
