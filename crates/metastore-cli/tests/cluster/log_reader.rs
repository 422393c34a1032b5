//! The pipelined reader of the global log.

use std::sync::Arc;

use futures_util::future::join_all;
use metastore::{CommitResponse, Write};
use metastore_client::LogReader;

use crate::support::Cluster;

/// The large entries shorten the pages, and the larger ones then truncate a page with others in flight.
#[tokio::test]
async fn pages_have_every_entry_once_while_the_sizes_change() {
    let cluster = Cluster::start("small");
    let client = Arc::new(cluster.create_client());
    let mut expected = Vec::new();
    for (entry_count, value_count) in [(130, 1), (8, 15), (500, 0)] {
        let create_write = |index| Write {
            key: format!("{{tag}}{index}").into(),
            value: (index > 0).then(|| vec![7; 60_000].into()),
        };
        let writes = Vec::from_iter((0..=value_count).map(create_write));
        let commits = (0..entry_count).map(|_| client.commit_writes(Vec::new(), writes.clone()));
        for response in join_all(commits).await {
            let CommitResponse::Committed { position, .. } = response.unwrap() else {
                panic!("a commit without conditions conflicted");
            };
            expected.push((position, writes.len()));
        }
    }
    expected.sort_unstable();
    let end = expected.pop().unwrap().0;

    let mut reader = LogReader::new(client, expected[0].0..end, |_, entries| {
        Vec::from_iter(
            entries
                .iter()
                .map(|entry| (entry.position, entry.writes.len())),
        )
    });
    let mut actual = Vec::new();
    while let Some(page) = reader.read_page().await.unwrap() {
        assert!(page.positions.eq(page.content.iter().map(|entry| entry.0)));
        actual.extend(page.content);
    }
    assert_eq!(actual, expected);
}
