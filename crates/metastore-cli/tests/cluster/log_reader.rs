//! The pipelined reader of the global log.

use std::sync::Arc;

use futures_util::future::join_all;
use metastore_api::{CommitResponse, Write};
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

/// One response holds only a part of the entries of one group, so the page needs several.
#[tokio::test]
async fn page_is_complete_although_one_group_has_most_of_its_bytes() {
    let cluster = Cluster::start("small");
    let client = Arc::new(cluster.create_client());
    let large_writes = (0..45).map(|index| (format!("{{tag}}{index}"), 60_000));
    let small_writes = (0..40).map(|index| (format!("key{index}"), 1));
    let commits = large_writes.chain(small_writes).map(|(key, length)| {
        let (key, value) = (key.into(), Some(vec![7; length].into()));
        client.commit_writes(Vec::new(), vec![Write { key, value }])
    });
    let start = client.get_log_bounds().await.unwrap().end;
    for response in join_all(commits).await {
        assert!(matches!(response, Ok(CommitResponse::Committed { .. })));
    }

    let positions = start..start + 85;
    let mut reader = LogReader::new(client, positions.clone(), |_, entries| entries.len());
    let page = reader.read_page().await.unwrap().unwrap();
    assert_eq!((page.positions, page.content), (positions, 85));
}
