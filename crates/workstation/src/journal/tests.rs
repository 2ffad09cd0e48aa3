use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::log::LogFiles;
use super::*;

pub(super) fn open(folder: &Path) -> anyhow::Result<Arc<Journal>> {
    Journal::open(folder, Staging::open(&folder.join("staging"))?.into())
}

/// The files as a crash at this moment would leave them.
pub(super) fn crashed(journal: &Journal, folder: &Path) -> TempDir {
    let (copy, _no_commit) = (TempDir::new().unwrap(), journal.log.lock());
    let _no_fold = journal.disk.read(|_| {
        for name in ["queue.db", "queue.db-wal", "queue.log0", "queue.log1"] {
            fs::copy(folder.join(name), copy.path().join(name)).unwrap();
        }
        Ok(())
    });
    copy
}

pub(super) fn put(key: u8, value: &[u8]) -> Write {
    Write::Row { table: Table::Pins, key: vec![key], value: Some(value.into()) }
}

#[test]
fn whatever_was_durable_is_there_after_any_crash_and_any_number_of_folds() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut folder = TempDir::new().unwrap();
    let mut journal = open(folder.path()).unwrap();
    let (mut rows, mut snapshots) = (BTreeMap::new(), BTreeMap::new());
    for step in 0..1500 {
        // Ids come round again, as they do after a restart with an empty queue.
        let (key, bytes) =
            (rng.random_range(0..20u8), vec![step as u8; rng.random_range(0..150_000)]);
        let write = match rng.random_range(0..3) {
            0 => Write::Row {
                table: Table::Pins,
                key: vec![key],
                value: rows.remove(&vec![key]).and(None),
            },
            1 => {
                rows.insert(vec![key], bytes.clone());
                put(key, &bytes)
            }
            _ if snapshots.remove(&key).is_some() => Write::DeleteSnapshot(key.into()),
            _ => {
                snapshots.insert(key, bytes.clone());
                Write::PutSnapshot { id: key.into(), spooled: false, record: bytes }
            }
        };
        journal.durable_blocking(journal.append([write]));
        if rng.random_ratio(1, 80) {
            journal.reclaim();
        }
        if rng.random_ratio(1, 100) {
            let copy = crashed(&journal, folder.path());
            journal.close();
            (journal, folder) = (open(copy.path()).unwrap(), copy);
            assert!(
                journal.rows(Table::Pins).unwrap() == Vec::from_iter(rows.clone()),
                "step {step}"
            );
            assert_eq!(journal.snapshots().unwrap().len(), snapshots.len());
            assert!(
                snapshots
                    .iter()
                    .all(|(id, record)| journal.snapshot((*id).into()).unwrap() == *record)
            );
        }
    }
}

#[test]
fn a_record_can_be_read_back_wherever_it_has_got_to() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    for id in 0..60 {
        let record = vec![id as u8; 200_000];
        journal.durable_blocking(journal.append([Write::PutSnapshot {
            id,
            spooled: false,
            record,
        }]));
        assert!(
            [id, id / 2, id.saturating_sub(12)]
                .iter()
                .all(|&id| journal.snapshot(id).unwrap()[0] == id as u8)
        );
    }
    assert!(journal.snapshot(60).is_err());
}

#[test]
fn the_drive_reads_its_newest_rows_wherever_they_have_got_to() {
    let (rng, folder) = (&mut StdRng::seed_from_u64(1), TempDir::new().unwrap());
    let journal = open(folder.path()).unwrap();
    let (rows, model) = (journal.drive_rows(), rushes_drive::RowsInMemory::holding([]));
    for _ in 0..3000 {
        let key = vec![rng.random_range(0..3), rng.random_range(0..8)];
        // Few values, so that a row often returns to one that is being folded.
        let value = rng.random_bool(0.6).then(|| vec![rng.random_range(0..2); 20_000]);
        [&rows, &model].iter().for_each(|it| it.show(&[(key.clone(), value.clone())]));
        let mark = journal.append([Write::Row { table: Table::Drive, key, value }]);
        if rng.random_ratio(1, 20) {
            journal.durable_blocking(mark);
        }
        let (key, limit) =
            ([rng.random_range(0..3), rng.random_range(0..8)], rng.random_range(1..6));
        assert!(rows.get(&key).unwrap() == model.get(&key).unwrap());
        let scan = |rows: &dyn StoredRows| rows.scan(&key[..1], &key, limit).unwrap();
        assert!(scan(&*rows) == scan(&*model));
    }
    journal.durable_blocking(journal.mark());
    while !journal.reclaim() {}
    assert_eq!(journal.disk.drive_rows.unfolded_rows(), 0);
}

#[test]
fn a_lost_file_is_not_taken_for_a_first_start() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    journal.durable_blocking(journal.append([put(1, b"queued")]));
    for name in ["queue.db", "queue.log1"] {
        let copy = crashed(&journal, folder.path());
        fs::remove_file(copy.path().join(name)).unwrap();
        let error = format!("{:#}", open(copy.path()).err().unwrap());
        assert!(error.contains(&format!("{name} is missing")), "{error}");
    }
}

#[test]
fn a_database_that_has_lost_commits_is_not_carried_on_from() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    let earlier = crashed(&journal, folder.path());
    for key in 0..3 {
        journal.reclaim();
        journal.durable_blocking(journal.append([put(key, b"queued")]));
    }
    let copy = crashed(&journal, folder.path());
    fs::copy(earlier.path().join("queue.db"), copy.path().join("queue.db")).unwrap();
    let error = format!("{:#}", open(copy.path()).err().unwrap());
    assert!(error.contains("queue.db is older than"), "{error}");
}

#[test]
fn a_stored_log_still_reads() {
    let folder = TempDir::new().unwrap();
    let logs = LogFiles::create(folder.path(), 7).unwrap();
    let writes = [
        put(1, b"v"),
        Write::PutSnapshot { id: 2, spooled: true, record: b"r".into() },
        Write::DeleteSnapshot(3),
    ];
    let mut log = logs.start(1).unwrap();
    log.write(&writes).unwrap();
    let written = fs::read(folder.path().join("queue.log1")).unwrap();
    let mut stored = hex::decode(STORED_LOG).unwrap();
    assert_eq!(logs.replay(1, 4).unwrap().writes, writes);
    fs::write(folder.path().join("queue.log1"), &stored).unwrap();
    assert_eq!(logs.replay(1, 1).unwrap().writes, writes);
    // Only the check of the length is new.
    stored[13..16].copy_from_slice(&[0xfa, 0x46, 0xc8]);
    assert_eq!(written[..log.len as usize], stored);
}

#[test]
fn a_log_of_version_1_is_taken_over_and_not_taken_for_damaged() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("queue.db");
    drop(database::Database::open(&path).unwrap());
    let version_1 = "PRAGMA user_version = 1; UPDATE log SET salt = 7";
    rusqlite::Connection::open(&path).unwrap().execute_batch(version_1).unwrap();
    let log = [hex::decode(STORED_LOG).unwrap(), vec![0; 1000]].concat();
    fs::write(folder.path().join("queue.log1"), log).unwrap();

    let journal = open(folder.path()).unwrap();
    assert_eq!(journal.rows(Table::Pins).unwrap(), [(vec![1], b"v".to_vec())]);
    assert_eq!(journal.set_aside_folder(), None);
    assert_eq!(journal.disk.read(|database| Ok(database.version()?)).unwrap(), 8);
}

#[test]
fn a_wiped_header_is_noticed_on_the_only_frame_of_a_log() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    journal.durable_blocking(journal.append([put(1, b"queued")]));
    let copy = crashed(&journal, folder.path());
    let log = fs::File::options().write(true).open(copy.path().join("queue.log1"));
    std::io::Write::write_all(&mut log.unwrap(), &[0; 24]).unwrap();
    assert!(open(copy.path()).unwrap().set_aside_folder().is_some());
}

const STORED_LOG: &str = "\
    010000000000000059000000000000005f7c97a54c47f384019381a3526f7783a57461626c65a450\
    696e73a36b6579c40101a576616c7565c4017681ab507574536e617073686f7483a2696402a77370\
    6f6f6c6564c3a67265636f7264c4017281ae44656c657465536e617073686f7403";

#[test]
fn w96_a_clean_stop_keeps_the_room_that_the_next_start_needs() {
    let folder = TempDir::new().unwrap();
    let staging = Staging::open(&folder.path().join("staging")).unwrap().into();
    let disk = Disk::open(folder.path(), Headroom::new(folder.path(), staging)).unwrap();
    let room = || {
        let found = fs::metadata(folder.path().join("queue.db-wal"));
        found.map_or(0, |it| std::os::unix::fs::MetadataExt::blocks(&it))
    };
    let before = room();
    drop(disk);
    assert!(before > 0 && room() == before);
}
