//! Damage to the pages that lead to rows, which no row's checksum covers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::Result;

use crate::replica::files;
use crate::replica::log_store::LogStore;
use crate::replica::state::{State, StateFile};

const PAGE_BYTES: usize = 4096;
const ROWS: usize = 2000;

fn key(number: usize) -> Vec<u8> {
    format!("\x01{number:06}").into_bytes()
}

/// Where redb's branch pages name their children: after a header and a checksum for each.
fn child_pointers(file: &[u8]) -> Vec<usize> {
    const BRANCH: u8 = 2;
    let branches = file.chunks(PAGE_BYTES).enumerate().filter(|(_, page)| page[0] == BRANCH);
    let pointers = branches.flat_map(|(number, page)| {
        let children = usize::from(u16::from_le_bytes([page[2], page[3]])) + 1;
        (0..children).map(move |child| number * PAGE_BYTES + 8 + 16 * children + 8 * child)
    });
    pointers.collect()
}

/// An error is an honest answer. Fewer rows are not.
fn is_honest(file: &StateFile) -> bool {
    let is_whole = || -> Result<bool> {
        let keys = file.rows_from(b"")?.map(|row| Ok(row?.0)).collect::<Result<Vec<_>>>()?;
        Ok(keys.into_iter().eq((0..ROWS).map(key)))
    };
    is_whole().unwrap_or(true)
}

#[test]
fn a_damaged_pointer_never_hides_rows_whether_the_replica_was_stopped_or_running() {
    let dir = tempfile::tempdir().unwrap();
    let path = files::state(dir.path());
    let rows = (0..ROWS).map(|number| Ok((key(number), vec![0; 100])));
    drop(StateFile::open(&path).unwrap().append(rows).unwrap());
    let sound = fs::read(&path).unwrap();
    let pointers = child_pointers(&sound);
    assert!(pointers.len() > 20);

    for offset in pointers.into_iter().step_by(3) {
        let flip = || {
            let file = File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[sound[offset] ^ 4], offset as u64).unwrap();
        };
        fs::write(&path, &sound).unwrap();
        flip();
        let refusal = State::open(&path).err().expect("a damaged file was opened");
        assert!(refusal.to_string().contains("is damaged"), "{refusal:#}");

        fs::write(&path, &sound).unwrap();
        let running = StateFile::open_with(&path, 0, true).unwrap();
        flip();
        assert!(is_honest(&running), "a flipped bit at {offset} hid rows");
    }
}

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
