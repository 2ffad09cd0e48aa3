//! The state's files under damage and crashes. An error is an honest answer. Other rows are not.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_ledger::MemoryTables;

use crate::replica::state::{StateFile, folders, released};
use crate::replica::{checksum, files};

const KEYS: u16 = 300;

pub fn files_of(state: &Path) -> Vec<PathBuf> {
    let folder = folders::named_by(state).unwrap().unwrap();
    let listed = [folder.join("tables"), folder].map(|it| fs::read_dir(it).unwrap());
    let paths = listed.into_iter().flatten().map(|it| it.unwrap().path());
    paths.filter(|it| it.is_file()).chain([state.into()]).collect()
}

/// Each step changes a third of the rows, and the first says which step that was.
fn changes(step: u64) -> Vec<([u8; 2], Option<Vec<u8>>)> {
    let mut random = StdRng::seed_from_u64(step);
    let change = |key: u16| match random.random_range(0..9) {
        _ if key == 0 => Some(([0; 2], Some(step.to_le_bytes().into()))),
        0 => Some((key.to_be_bytes(), None)),
        1 | 2 => Some((key.to_be_bytes(), Some(random.random::<[u8; 8]>().repeat(20)))),
        _ => None,
    };
    (0..KEYS).filter_map(change).collect()
}

fn write_step(file: StateFile, step: u64) -> StateFile {
    file.write(changes(step).iter().map(|(key, value)| (&key[..], value.as_deref()))).unwrap()
}

fn rows_after(last: u64) -> MemoryTables {
    let latest = std::collections::BTreeMap::from_iter((0..=last).flat_map(changes));
    latest.into_iter().filter_map(|(key, value)| Some((key.into(), value?))).collect()
}

fn last_step(file: &StateFile) -> Option<u64> {
    file.get(&[0; 2]).unwrap().map(|it| u64::from_le_bytes(it.try_into().unwrap()))
}

/// Panics at any wrong answer, and returns the last error.
fn compare(file: &StateFile, model: &MemoryTables) -> Result<()> {
    let mut outcome = Ok(());
    for key in (0..KEYS).map(u16::to_be_bytes) {
        let got = file.get(&key).map(|it| assert_eq!(it.as_ref(), model.get(&key[..])));
        outcome = got.and(outcome);
    }
    for from in (0..KEYS).step_by(100).map(u16::to_be_bytes) {
        let mut expected = model.range(from.to_vec()..);
        let scanned = file.rows(&from[..]..).try_for_each(|row| {
            row.map(|(key, value)| {
                assert_eq!(expected.next(), Some((&key.to_vec(), &value.to_vec())))
            })
        });
        outcome = scanned.map(|()| assert_eq!(expected.next(), None)).and(outcome);
    }
    outcome
}

#[test]
fn no_damage_hides_or_changes_a_row_whether_the_replica_was_stopped_or_running() {
    let dir = tempfile::tempdir().unwrap();
    let (path, model) = (files::state(dir.path()), rows_after(2));
    drop((0..=2).fold(StateFile::open(&path).unwrap(), write_step));
    drop(StateFile::open(&path));
    for name in files_of(&path) {
        let sound = fs::read(&name).unwrap();
        let (file, mut noticed) = (fs::File::options().write(true).open(&name).unwrap(), 0);
        let flips = (0..sound.len()).step_by(1 + sound.len() / 150).map(Some);
        for at in flips.chain([None]) {
            let running = StateFile::open(&path).unwrap();
            match at {
                Some(at) => file.write_all_at(&[sound[at] ^ (1 << (at % 8))], at as u64).unwrap(),
                None => file.set_len(sound.len() as u64 / 2).unwrap(),
            }
            let restarted = StateFile::open(&path).and_then(|it| compare(&it, &model));
            for error in [compare(&running, &model), restarted].into_iter().filter_map(Result::err)
            {
                assert!(error.to_string().contains("is damaged"), "{name:?} at {at:?}: {error:#}");
                noticed += 1;
            }
            file.write_all_at(&sound, 0).unwrap();
        }
        fs::remove_file(&name).unwrap();
        assert!(noticed > 10 && (name == path || StateFile::open(&path).is_err()), "{name:?}");
        fs::write(&name, sound).unwrap();
    }
    compare(&StateFile::open(&path).unwrap(), &model).unwrap();
}

/// Tables and lists are written once, so only `current` has an older content to go back to. A state
/// that has gone back whole is brought on by the log, or refused for being older than that.
#[test]
fn u9_a_file_that_goes_back_to_an_earlier_content_gives_a_whole_earlier_state_or_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let (path, mut earlier) = (files::state(dir.path()), std::collections::BTreeSet::new());
    for step in 0..8 {
        drop(write_step(StateFile::open(&path).unwrap(), step));
        earlier.extend(files_of(&path).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    }
    earlier.retain(|(old, name)| fs::read(name).is_ok_and(|now| now != *old));
    assert_eq!(earlier.len(), 7);
    for (old, name) in earlier {
        assert!(name.ends_with("current"), "{name:?} was written twice");
        let copy = tempfile::tempdir().unwrap();
        let mut cp = Command::new("cp");
        assert!(
            cp.arg("-a").args([&dir.path().join("."), copy.path()]).status().unwrap().success()
        );
        fs::write(copy.path().join(name.strip_prefix(dir.path()).unwrap()), old).unwrap();
        match StateFile::open(&files::state(copy.path())) {
            Ok(file) => compare(&file, &rows_after(last_step(&file).unwrap())).unwrap(),
            Err(error) => assert!(error.to_string().contains("is damaged"), "{error:#}"),
        }
    }
}

/// A disk that drops a write shows what it had there before, which may be a deleted table. A
/// block's checksum does not cover its place, so one of the same length and offset would pass that.
#[test]
fn u9_a_page_of_an_earlier_table_changes_no_row() {
    let tables_of = |value: u8| {
        let dir = tempfile::tempdir().unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let row = |key: u16| {
            (key.to_be_bytes().into(), [&[value][..], &random.random::<[u8; 32]>()].concat())
        };
        let rows: MemoryTables = (0..100).map(row).collect();
        let file = StateFile::open(&files::state(dir.path())).unwrap();
        drop(file.write(rows.iter().map(|(key, value)| (&key[..], Some(&value[..])))).unwrap());
        (files_of(&files::state(dir.path())).remove(0), rows, dir)
    };
    let ((old, _, _kept), (new, model, dir)) = (tables_of(200), tables_of(201));
    let [old_bytes, sound] = [&old, &new].map(|it| fs::read(it).unwrap());
    for (number, page) in old_bytes.chunks(4096).enumerate() {
        let file = fs::File::options().write(true).open(&new).unwrap();
        file.write_all_at(page, number as u64 * 4096).unwrap();
        if let Err(error) =
            StateFile::open(&files::state(dir.path())).and_then(|it| compare(&it, &model))
        {
            assert!(error.to_string().contains("is damaged"), "{error:#}");
        }
        fs::write(&new, &sound).unwrap();
    }
}

#[test]
fn a_merge_that_meets_damage_stops_the_writing() {
    let dir = tempfile::tempdir().unwrap();
    let path = files::state(dir.path());
    let file = write_step(StateFile::open(&path).unwrap(), 0);
    let table = fs::File::options().write(true).open(&files_of(&path)[0]).unwrap();
    table.write_all_at(b"rot", 100).unwrap();
    let row = || [(&[0, 0][..], Some(&[1][..]))].into_iter();
    let error = (0..100).try_fold(file, |file, _| file.write(row())).err().unwrap();
    assert!(format!("{error:#}").contains("is damaged"), "{error:#}");
}

/// Runs itself again, as the process that is killed.
#[test]
fn a_kill_amid_writes_merges_and_replacements_leaves_a_whole_step_and_none_too_old() {
    if let Some(path) = std::env::var_os("KILLED_STATE").map(PathBuf::from) {
        let mut file = StateFile::open(&path).unwrap();
        for step in last_step(&file).map_or(0, |it| it + 1)..u64::MAX {
            file = write_step(file, step);
            println!("\nsynced {step}");
            if step % 16 == 15 {
                let copy =
                    StateFile::build(&path.with_extension("copy"), |it| it.append(file.rows(..)));
                file = copy.unwrap().replace(&file).unwrap();
            }
        }
    }
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let path = files::state(dir.path());
    for _ in 0..30 {
        let mut writer = Command::new(std::env::current_exe().unwrap());
        writer.args(["--nocapture", "--exact", std::thread::current().name().unwrap()]);
        let mut writer = writer.env("KILLED_STATE", &path).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(writer.stdout.take().unwrap()).lines();
        let mut steps = lines.filter_map(|it| it.unwrap().strip_prefix("synced ")?.parse().ok());
        let first: u64 = steps.nth(random.random_range(0..6)).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(random.random_range(0..8000)));
        writer.kill().and_then(|()| writer.wait()).unwrap();
        let (synced, file) = (steps.last().unwrap_or(first), StateFile::open(&path).unwrap());
        let found = last_step(&file).filter(|it| *it >= synced).expect("a synced step was lost");
        compare(&file, &rows_after(found)).unwrap();
        folders::remove_others(&path).unwrap();
    }
    assert_eq!(fs::read_dir(&dir).unwrap().flatten().filter(|it| it.path().is_dir()).count(), 1);
}

#[test]
fn an_old_version_outlives_merges_and_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let old = write_step(StateFile::open_with(&files::state(dir.path()), 0).unwrap(), 0);
    let new = (1..=30).fold(old.clone(), write_step);
    StateFile::open(&files::incoming(dir.path())).unwrap().replace(&new).unwrap();
    compare(&old, &rows_after(0)).and(compare(&new, &rows_after(30))).unwrap();
}

#[test]
fn a_released_state_is_copied_whole_or_left_alone_and_never_replaces_a_later_one() {
    let (dir, model) = (tempfile::tempdir().unwrap(), rows_after(9));
    let (old, path) = (files::released_state(dir.path()), files::state(dir.path()));
    let write_released = |rows: &MemoryTables| {
        let database = redb::Database::create(&old).unwrap();
        let transaction = database.begin_write().unwrap();
        for (key, mut value) in rows.clone() {
            checksum::append(&key, &mut value);
            transaction.open_table(released::ROWS).unwrap().insert(&*key, &*value).unwrap();
        }
        transaction.commit().unwrap();
    };
    write_released(&model);
    let (sound, last) = (fs::read(&old).unwrap(), model.values().next_back().unwrap());
    let mut damaged = sound.clone();
    for at in (0..sound.len()).filter(|at| sound[*at..].starts_with(last)) {
        damaged[at] ^= 1;
    }
    fs::write(&old, damaged).unwrap();
    assert!(released::upgrade(dir.path()).unwrap_err().to_string().contains("is damaged"));
    assert!(old.exists() && !path.exists());

    fs::write(&old, sound).unwrap();
    for _ in 0..2 {
        released::upgrade(dir.path()).unwrap();
        compare(&StateFile::open(&path).unwrap(), &model).unwrap();
        assert!(!old.exists());
        write_released(&MemoryTables::new());
    }
}
