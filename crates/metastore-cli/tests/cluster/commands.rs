//! The client commands of `metastore`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use serde_json::Value;

use crate::support::{Cluster, expect_success};

/// Runs the space-separated `arguments`, and returns the exit code and the output.
fn run_command(cluster: &Cluster, arguments: &str) -> (i32, String) {
    let output = cluster
        .create_metastore_command(&arguments.split(' ').collect::<Vec<_>>())
        .output()
        .unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

#[track_caller]
fn run_json_command(cluster: &Cluster, arguments: &str) -> Vec<Value> {
    let mut command = cluster.create_metastore_command(&arguments.split(' ').collect::<Vec<_>>());
    let output = expect_success(command.arg("--json").output().unwrap());
    output
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn keys_are_written_read_scanned_and_logged() {
    let cluster = &Cluster::start("small");
    let conflict = (1, "conflict\n".to_owned());
    let version = run_json_command(cluster, "put file/a 1 --if-absent")[0]["version"].clone();
    assert_eq!(run_command(cluster, "put file/a 2 --if-absent"), conflict);
    let commit = format!(
        "commit --if-version file/a={version} --put file/b=x=y --put file/c=3 --put other=4 --delete file/a"
    );
    let retried_commit = format!("{commit} --client-id a --request-id 1");
    assert_eq!(
        run_json_command(cluster, &retried_commit),
        run_json_command(cluster, &retried_commit)
    );
    assert_eq!(run_command(cluster, &commit), conflict);
    assert_eq!(
        run_command(cluster, "get file/b other"),
        (0, "x=y\n4\n".to_owned())
    );
    assert_eq!(run_command(cluster, "get file/a").0, 1);
    assert_eq!(run_command(cluster, "delete other").0, 0);

    let list_fields = |arguments, field: &str| -> Vec<Value> {
        run_json_command(cluster, arguments)
            .iter()
            .map(|line| line[field].clone())
            .collect()
    };
    assert_eq!(list_fields("scan", "key"), ["file/b", "file/c"]);
    assert_eq!(list_fields("scan file/ --after file/b", "value"), ["3"]);
    assert_eq!(list_fields("scan file/ --limit 1", "key"), ["file/b"]);
    assert_eq!(list_fields("log", "position"), [1, 2, 3]);
    assert_eq!(
        list_fields("log --from 2 --limit 1 --follow", "client_id"),
        ["a"]
    );
    assert_eq!(
        run_command(cluster, &format!("put {} 1", "k".repeat(2000))).0,
        2
    );

    // The client moves on from a gateway that is down.
    cluster.run_pavane(&["kill", "gateway-0"]);
    for _ in 0..8 {
        assert_eq!(run_command(cluster, "get file/c"), (0, "3\n".to_owned()));
    }
}

#[test]
fn arguments_and_output_preserve_every_byte() {
    let cluster = &Cluster::start("single");
    let run_binary_command = |arguments: &[&[u8]]| {
        let mut command = cluster.create_metastore_command(&[]);
        command.args(arguments.iter().map(|bytes| OsStr::from_bytes(bytes)));
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    run_binary_command(&[b"put", b"a\xfe", b"\xff\x01"]);
    run_binary_command(&[b"commit", b"--put", b"b=\xff\nc\t1"]);
    assert_eq!(run_binary_command(&[b"get", b"b"]), b"\xff\nc\t1\n");
    // A separator inside a value must not begin another row or field.
    assert_eq!(
        run_binary_command(&[b"get", b"b", b"a\xfe"]),
        b"\"\\xff\\nc\\t1\"\n\xff\x01\n"
    );
    for (command, first_row_end) in [
        (&b"scan"[..], &b"\t\xff\x01\n"[..]),
        (b"log", b"\ta\xfe=\xff\x01\n"),
    ] {
        let output = run_binary_command(&[command]);
        let rows: Vec<_> = output.split_inclusive(|&byte| byte == b'\n').collect();
        assert!(
            rows.len() == 2 && rows[0].ends_with(first_row_end),
            "{rows:?}"
        );
    }
}

#[test]
fn conflict_is_no_success_when_the_output_is_closed() {
    let cluster = &Cluster::start("single");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = cluster.create_metastore_command(&["put", "a", "1", "--if-version", "7"]);
    assert_eq!(command.stdout(writer).status().unwrap().code(), Some(1));
}

#[test]
fn handoff_fences_the_previous_holder() {
    let cluster = &Cluster::start("small");
    let get_token = |arguments: &str| {
        run_json_command(cluster, arguments)[0]["token"]
            .as_u64()
            .unwrap()
    };
    let first_token = get_token("lease acquire disk --holder a --ttl-ms 600000");
    assert_eq!(run_command(cluster, "lease acquire disk --holder b").0, 1);
    assert_eq!(
        get_token(&format!("lease renew disk {first_token}")),
        first_token
    );
    let write_fenced = |token| {
        run_command(
            cluster,
            &format!("commit --if-lease disk={token} --put block=1"),
        )
        .0
    };
    assert_eq!(write_fenced(first_token), 0);

    let second_token = get_token(&format!(
        "lease hand-off disk {first_token} --holder b --ttl-ms 600000"
    ));
    assert!(second_token > first_token);
    assert_eq!(
        run_json_command(cluster, "lease get disk")[0]["holder"],
        "b"
    );
    assert_eq!(
        (write_fenced(first_token), write_fenced(second_token)),
        (1, 0)
    );
    assert_eq!(
        run_command(cluster, &format!("lease release disk {second_token}")),
        (0, "released\n".to_owned())
    );
    assert_eq!(
        run_command(cluster, "lease get disk"),
        (1, "free\n".to_owned())
    );
}

#[test]
fn usage_errors_name_their_cause() {
    for (arguments, cause) in [
        ("get a", "--data-dir DIR or --endpoints"),
        ("get a --endpoints localhost", "HOST:PORT"),
        ("commit --put a", "expected `=`"),
        (
            "commit --delete k --put k=1 --endpoints localhost:1",
            "both --put and --delete",
        ),
        ("put a 1 --client-id a", "--request-id"),
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_metastore"))
            .args(arguments.split(' '))
            .env_clear()
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && message.contains(cause),
            "{arguments}: {message}"
        );
    }
}

#[test]
fn commands_survive_deleted_pid_files_and_the_manifest_of_another_cluster() {
    let cluster = Cluster::start("single");
    let get_path = |name| cluster.get_directory().join(name);
    let node_count = std::fs::read_dir(get_path("pids")).unwrap().count();
    std::fs::remove_dir_all(get_path("pids")).unwrap();
    assert_eq!(
        cluster.run_pavane(&["down"]).trim(),
        format!("Stopped {node_count} nodes")
    );

    let manifest_text = std::fs::read_to_string(get_path("cluster.json")).unwrap();
    let mut manifest: serde_json::Value = serde_json::from_str(&manifest_text).unwrap();
    manifest["cluster_id"] = "1".repeat(32).into();
    std::fs::write(get_path("cluster.json"), manifest.to_string()).unwrap();
    std::fs::remove_dir_all(get_path("nodes/shard-0-2")).unwrap();
    let output = cluster
        .create_pavane_command(&["start", "shard-0-2"])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("directory belongs to cluster"));
    std::fs::write(get_path("cluster.json"), manifest_text).unwrap();
    cluster.run_pavane(&["up"]);
}

#[test]
fn output_is_unambiguous_and_a_closed_error_stream_keeps_the_exit_code() {
    let cluster = &Cluster::start("single");
    let run_arguments = |arguments: &[&str]| {
        expect_success(
            cluster
                .create_metastore_command(arguments)
                .output()
                .unwrap(),
        )
    };
    run_arguments(&["delete", "a=b"]);
    run_arguments(&["put", "a", "b deleted"]);
    run_arguments(&["put", "\"a", "b\" deleted"]);
    let log = run_arguments(&["log"]);
    assert_eq!(
        Vec::from_iter(log.lines().filter_map(|line| line.rsplit('\t').next())),
        [r#""a=b" deleted"#, "a=b deleted", r#""\"a"=b" deleted"#]
    );
    run_arguments(&[
        "lease", "acquire", "disk", "--holder", "a\nfree", "--ttl-ms", "600000",
    ]);
    let lease = run_arguments(&["lease", "get", "disk"]);
    assert!(lease.starts_with(r#"held by "a\nfree" with"#), "{lease}");

    for (arguments, expected_code) in [(&["get", "a\nb"][..], 1), (&["commit"], 2)] {
        let mut command = cluster.create_metastore_command(arguments);
        let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert_eq!(message.lines().count(), 1, "{message}");
        command.stderr(std::fs::File::create("/dev/full").unwrap());
        assert_eq!(command.output().unwrap().status.code(), Some(expected_code));
    }
    let mut command = cluster.create_pavane_command(&["kill", "absent"]);
    command.stderr(std::fs::File::create("/dev/full").unwrap());
    assert_eq!(command.output().unwrap().status.code(), Some(2));
}
