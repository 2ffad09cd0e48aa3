//! Damage to the queue is noticed, and costs only what it touched.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::log::LogFiles;
use super::tests::{crashed, open, put};
use super::*;

const PAGE_BYTES: usize = 4096;

/// Starts from a copy of the files in which one is altered.
fn with_damage(
    (journal, folder): (&Journal, &TempDir),
    name: &str,
    damage: impl FnOnce(&mut Vec<u8>),
) -> (Arc<Journal>, TempDir) {
    let copy = crashed(journal, folder.path());
    let mut bytes = fs::read(copy.path().join(name)).unwrap();
    damage(&mut bytes);
    fs::write(copy.path().join(name), bytes).unwrap();
    (open(copy.path()).unwrap(), copy)
}

fn find(bytes: &[u8], word: &[u8]) -> usize {
    bytes.windows(word.len()).position(|window| window == word).unwrap()
}

fn keys(journal: &Journal) -> Vec<u8> {
    journal.rows(Table::Pins).unwrap().into_iter().map(|(key, _)| key[0]).collect()
}

#[test]
fn a_damaged_commit_is_set_aside_and_those_around_it_are_kept() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    let words: [&[u8]; 3] = [b"first", b"second", b"third"];
    for (key, word) in (0..).zip(words) {
        journal.durable_blocking(journal.append([put(key, word)]));
    }
    for (word, left) in words.into_iter().zip([[1, 2], [0, 2], [0, 1]]) {
        let (started, _copy) = with_damage((&journal, &folder), "queue.log1", |bytes| {
            let at = find(bytes, word);
            bytes[at] ^= 1;
        });
        assert_eq!(keys(&started), left);
        assert!(started.set_aside_folder().unwrap().join("log").exists());
    }
}

#[test]
fn a_log_that_is_wiped_or_emptied_is_noticed_until_that_is_dealt_with() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    journal.durable_blocking(journal.append([put(1, b"queued")]));
    let damages: [fn(&mut Vec<u8>); 2] = [|bytes| bytes.fill(0), Vec::clear];
    for damage in damages {
        let (started, copy) = with_damage((&journal, &folder), "queue.log1", damage);
        let aside = started.set_aside_folder().unwrap().to_owned();
        started.close();
        assert_eq!(open(copy.path()).unwrap().set_aside_folder(), Some(&*aside));
        set_aside::finish(&aside);
        assert_eq!(open(copy.path()).unwrap().set_aside_folder(), None);
    }
}

#[test]
fn a_fold_does_not_depend_on_reading_the_log_back() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    journal.durable_blocking(journal.append([put(1, b"queued")]));
    fs::write(folder.path().join("queue.log1"), [0; 1000]).unwrap();
    while !journal.reclaim() {}
    assert_eq!(keys(&journal), [1]);
}

#[test]
fn making_ready_the_next_generation_leaves_the_one_in_its_file_whole() {
    let folder = TempDir::new().unwrap();
    let logs = LogFiles::create(folder.path(), 7).unwrap();
    let writes = [put(1, &vec![1; 17 << 20])];
    logs.start(1).unwrap().write(&writes).unwrap();
    let mut next = logs.start(3).unwrap();
    assert!(logs.replay(1, 4).unwrap().writes == writes);
    next.write(&[]).unwrap();
    assert!(fs::metadata(folder.path().join("queue.log1")).unwrap().len() < 5 << 20);
}

#[test]
fn damage_to_any_page_is_noticed_and_costs_only_the_rows_near_it() {
    const ROWS: usize = 250;
    let (rng, folder) = (&mut StdRng::seed_from_u64(1), TempDir::new().unwrap());
    let journal = open(folder.path()).unwrap();
    for key in 0..ROWS as u8 {
        let snapshot =
            Write::PutSnapshot { id: key.into(), spooled: false, record: vec![key; 300] };
        journal.append([put(key, &[key; 300]), snapshot]);
    }
    // Until the log no longer has them, and then one that only the log has.
    for _ in 0..3 {
        journal.durable_blocking(journal.append([put(0, &[0; 300])]));
        while !journal.reclaim() {}
    }
    journal.durable_blocking(journal.append([put(255, b"last")]));

    let stored = fs::read(folder.path().join("queue.db")).unwrap();
    let is_leaf = |at: &usize| matches!(stored[*at], 10 | 13);
    let leaves = Vec::from_iter((PAGE_BYTES..stored.len()).step_by(PAGE_BYTES).filter(is_leaf));
    assert!(leaves.len() > 40);
    for (number, page) in leaves.into_iter().enumerate() {
        let (started, _copy) = with_damage((&journal, &folder), "queue.db", |bytes| {
            let page = &mut bytes[page..page + PAGE_BYTES];
            match number % 4 {
                0 => page[4] -= 1,
                1 => page.fill(0),
                2 => rng.fill(page),
                _ => page[PAGE_BYTES - rng.random_range(1..10)] ^= 1,
            }
        });
        let records =
            (0..ROWS as u8).filter_map(|id| Some((id, started.snapshot(id.into()).ok()?)));
        let records = records.inspect(|(id, record)| assert_eq!(*record, [*id; 300])).count();
        let (keys, listed) = (keys(&started), started.snapshots().unwrap().len());
        assert_eq!(keys.last(), Some(&255), "page {number}");
        assert!(keys.len() + records > 2 * ROWS - 15, "page {number}: {}, {records}", keys.len());
        let is_all_there = keys.len() == ROWS + 1 && listed == ROWS;
        assert!(is_all_there || started.set_aside_folder().is_some(), "page {number}");
        started.close();
    }
}

#[test]
fn u9_a_page_that_goes_back_to_an_earlier_content_is_noticed() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    let [old, new] = [b"old", b"new"].map(|value| {
        journal.append((1..100).map(|key| put(key, &value.repeat(100))));
        for _ in 0..3 {
            journal.durable_blocking(journal.append([put(0, value)]));
            while !journal.reclaim() {}
        }
        fs::read(folder.path().join("queue.db")).unwrap()
    });
    let has = |page: &[u8], word: &[u8]| page.windows(word.len()).any(|it| it == word);
    let pages = old.chunks(PAGE_BYTES).zip(new.chunks(PAGE_BYTES)).enumerate();
    let mut noticed = 0;
    for (number, (stale, _)) in pages.filter(|(_, (a, b))| has(a, b"oldold") && has(b, b"newnew")) {
        let (started, _copy) = with_damage((&journal, &folder), "queue.db", |bytes| {
            bytes[number * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(stale)
        });
        let rows = started.rows(Table::Pins).unwrap();
        let is_all_there = rows.iter().filter(|it| it.1.starts_with(b"new")).count() == 100;
        assert!(is_all_there || started.set_aside_folder().is_some(), "page {number}");
        noticed += usize::from(!is_all_there);
        started.close();
    }
    assert!(noticed > 3);
}

#[test]
fn a_damaged_header_or_schema_costs_no_row() {
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    for key in 0..5 {
        while !journal.reclaim() {}
        journal.durable_blocking(journal.append([put(key, b"queued")]));
    }
    let damages: [fn(&mut Vec<u8>); 6] = [
        |bytes| bytes[..PAGE_BYTES].fill(0),
        |bytes| bytes[0] ^= 1,
        |bytes| bytes[16] ^= 0x30,
        |bytes| bytes[104] -= 2,
        |bytes| {
            let at = find(bytes, b"checksum");
            bytes[at] ^= 1
        },
        |bytes| {
            let at = find(bytes, b"CREATE TABLE rows");
            bytes[at] ^= 1
        },
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        // SQLite's own log usually has a second copy of that page.
        let copy = crashed(&journal, folder.path());
        fs::remove_file(copy.path().join("queue.db-wal")).unwrap();
        let mut bytes = fs::read(copy.path().join("queue.db")).unwrap();
        damage(&mut bytes);
        fs::write(copy.path().join("queue.db"), bytes).unwrap();
        let started = open(copy.path()).unwrap_or_else(|error| panic!("{number}: {error:#}"));
        assert_eq!(keys(&started), [0, 1, 2, 3, 4], "{number}");
        started.close();
    }
}

#[test]
fn damage_to_an_upper_page_costs_no_row_below_it_and_brings_no_deleted_one_back() {
    const DELETED: Range<u8> = 100..150;
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    let fold = || {
        journal.durable_blocking(journal.append([put(0, &[0; 300])]));
        journal.disk.empty_log(&mut journal.log.lock());
    };
    for key in 0..250 {
        let record = vec![key; 300];
        journal.append([
            put(key, &record),
            Write::PutSnapshot { id: key.into(), spooled: false, record },
        ]);
    }
    fold();
    for key in DELETED {
        let row = Write::Row { table: Table::Pins, key: vec![key], value: None };
        journal.append([row, Write::DeleteSnapshot(key.into())]);
    }
    // Until the log no longer has them.
    (0..3).for_each(|_| fold());

    let stored = fs::read(folder.path().join("queue.db")).unwrap();
    let is_upper = |at: &usize| matches!(stored[*at], 2 | 5);
    let uppers = Vec::from_iter((PAGE_BYTES..stored.len()).step_by(PAGE_BYTES).filter(is_upper));
    assert!(uppers.len() >= 2);
    for (page, is_wiped) in uppers.into_iter().flat_map(|page| [(page, true), (page, false)]) {
        let (started, _copy) =
            with_damage((&journal, &folder), "queue.db", |bytes| match is_wiped {
                true => bytes[page..page + PAGE_BYTES].fill(0),
                false => bytes[page + 4] /= 2,
            });
        let (keys, snapshots) = (keys(&started), started.snapshots().unwrap());
        // An upper page of `rows` has some of its own.
        assert!(keys.len() > 200 - 15, "page at {page}: {} rows", keys.len());
        assert!(!keys.iter().any(|key| DELETED.contains(key)), "page at {page}");
        assert_eq!(snapshots.len(), 200, "page at {page}");
        started.close();
    }
}

const SECTOR_BYTES: usize = 512;

/// A log's file just before and after its last commit, which follows one of `earlier` bytes, if any.
/// The file has held an older generation.
fn around_a_commit(logs: &LogFiles, folder: &Path, earlier: Option<usize>) -> [Vec<u8>; 2] {
    logs.start(1).unwrap().write(&[put(9, &[9; 5000])]).unwrap();
    let mut log = logs.start(3).unwrap();
    match earlier {
        Some(bytes) => log.write(&[put(1, &vec![1; bytes])]).unwrap(),
        None => log.blank_through(1).unwrap(),
    }
    let image = || fs::read(folder.join("queue.log1")).unwrap()[..2 * PAGE_BYTES].to_vec();
    let before = image();
    log.write(&[put(2, &[0; 1460])]).unwrap();
    [before, image()]
}

/// `written` has a bit for each sector that reached the disk.
fn tear(before: &[u8], after: &[u8], written: u32) -> Vec<u8> {
    let sectors = before.chunks(SECTOR_BYTES).zip(after.chunks(SECTOR_BYTES)).enumerate();
    let torn = sectors.map(|(at, (old, new))| if written >> at & 1 == 1 { new } else { old });
    Vec::from_iter(torn).concat()
}

/// In place, since a file system may flush a file that is emptied and written again.
fn overwrite(folder: &Path, bytes: &[u8]) {
    let log = fs::File::options().write(true).open(folder.join("queue.log1")).unwrap();
    log.write_all_at(bytes, 0).and_then(|()| log.set_len(bytes.len() as u64)).unwrap();
}

#[test]
fn a_commit_that_a_power_cut_tore_is_no_damage() {
    let folder = TempDir::new().unwrap();
    let logs = LogFiles::create(folder.path(), 7).unwrap();
    // So that the frame begins and ends at every place around a sector's edge.
    for earlier in (400..480).map(Some).chain([None]) {
        let [before, after] = around_a_commit(&logs, folder.path(), earlier);
        for written in 0..1 << 5 {
            overwrite(folder.path(), &tear(&before, &after, written));
            let replay = logs.replay(3, 4).unwrap();
            assert!(replay.damaged.is_none(), "after {earlier:?}, sectors {written:b}");
            assert!(replay.writes.len() >= earlier.iter().count());
            assert!(logs.replay(5, 4).unwrap().damaged.is_none());
        }
    }
}

#[test]
fn damage_to_the_last_commit_never_passes_for_a_tear() {
    let folder = TempDir::new().unwrap();
    let logs = LogFiles::create(folder.path(), 7).unwrap();
    for earlier in [None, Some(100)] {
        let [_, whole] = around_a_commit(&logs, folder.path(), earlier);
        let damages: [fn(&mut [u8]); 4] = [
            |from| from[0] ^= 0x10,
            |from| from[0] ^= 0x01,
            |from| from[..SECTOR_BYTES].fill(0xff),
            |from| from.fill(0),
        ];
        for (at, damage) in (0..1800).flat_map(|at| damages.map(|damage| (at, damage))) {
            let mut bytes = whole.clone();
            damage(&mut bytes[at..]);
            overwrite(folder.path(), &bytes);
            let replay = logs.replay(3, 4).unwrap();
            let is_all_there = replay.writes.len() == earlier.iter().count() + 1;
            assert!(is_all_there || replay.damaged.is_some(), "after {earlier:?}, at {at}");
        }
    }
}

#[test]
fn a_torn_commit_never_hides_damage_to_the_one_before() {
    const EARLIER_BYTES: usize = 600;
    let folder = TempDir::new().unwrap();
    let logs = LogFiles::create(folder.path(), 7).unwrap();
    let [before, after] = around_a_commit(&logs, folder.path(), Some(EARLIER_BYTES));
    // Every bit of the header, and some of the body in each sector.
    let bits = Vec::from_iter((0..24 * 8).chain([100 * 8, EARLIER_BYTES * 8]));
    for written in 0..1 << 5 {
        for bit in &bits {
            let mut bytes = tear(&before, &after, written);
            bytes[bit / 8] ^= 1 << (bit % 8);
            overwrite(folder.path(), &bytes);
            let replay = logs.replay(3, 4).unwrap();
            let is_noticed = !replay.writes.is_empty() || replay.damaged.is_some();
            assert!(is_noticed, "bit {bit}, sectors {written:b}");
        }
    }
}

/// SQLite gives one answer for such a page and for one that the disk fails to read.
#[test]
fn a_save_in_a_page_that_makes_no_sense_is_worth_reading_again() {
    const SAVES: u64 = 600;
    let folder = TempDir::new().unwrap();
    let journal = open(folder.path()).unwrap();
    for id in 0..SAVES {
        journal.append([Write::PutSnapshot { id, spooled: false, record: vec![1; 3000] }]);
    }
    for _ in 0..3 {
        journal.durable_blocking(journal.append([put(0, b"row")]));
        while !journal.reclaim() {}
    }
    let path = folder.path().join("queue.db");
    let (sound, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(path));
    let file = file.unwrap();
    file.write_all_at(&vec![0; sound.len() - PAGE_BYTES], PAGE_BYTES as u64).unwrap();
    let errors = Vec::from_iter((0..SAVES).filter_map(|id| journal.snapshot(id).err()));
    file.write_all_at(&sound, 0).unwrap();
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|it| it.kind() != io::ErrorKind::InvalidData), "{}", errors[0]);
}
