//! Damage to the log's pages, which no entry's checksum covers.

use std::fs;

use crate::replica::files;
use crate::replica::log_store::LogStore;

const PAGE_BYTES: usize = 4096;

/// A database takes a damaged last commit for one that a crash tore, and goes back to the one before.
#[tokio::test]
async fn h37_damage_to_a_lone_replicas_last_commit_is_not_taken_for_a_torn_write() {
    let dir = tempfile::tempdir().unwrap();
    let (path, copy) = (files::log(dir.path()), dir.path().join("after-a-kill"));
    let log = LogStore::open(&path, 1).unwrap();
    log.update_header(|header| header.rank = 1).await.unwrap();
    let before = fs::read(&path).unwrap();
    log.update_header(|header| header.rank = 2).await.unwrap();
    let after = fs::read(&path).unwrap();

    let page = |file: &[u8], at: usize| file.get(at..at + PAGE_BYTES).map(<[u8]>::to_vec);
    let pages = (PAGE_BYTES..after.len()).step_by(PAGE_BYTES);
    let written = Vec::from_iter(pages.filter(|at| page(&before, *at) != page(&after, *at)));
    assert!(!written.is_empty());
    for at in written.into_iter().filter(|at| after[*at] != 0) {
        let mut damaged = after.clone();
        damaged[at + 9] ^= 1;
        fs::write(&copy, damaged).unwrap();
        let opened = LogStore::open(&copy, 1).map(|log| log.header().rank);
        assert!(!matches!(opened, Ok(..2)), "a flipped bit at {at} undid a commit");
    }
}
