//! Random calls on a mount, with a local disk as the model.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

/// Few, so that calls meet; and like those that the drive joins into saves, or asks the hub for.
const NAMES: [&str; 7] = ["f", "f~", "f.tmp", "f1", "g", "g.lock", "d"];

#[derive(Debug)]
enum Call {
    Save(PathBuf, SaveStyle, u64),
    Append(PathBuf, u64),
    Patch(PathBuf, u64),
    Empty(PathBuf),
    Truncate(PathBuf, u64),
    Copy(PathBuf, PathBuf),
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    SetMode(PathBuf, u32),
    MakeFolder(PathBuf),
    RemoveFolder(PathBuf),
    Read(PathBuf),
}

impl Call {
    fn draw(random: &mut StdRng) -> Call {
        let mut path = || {
            let folder = ["", "", "", "d", "d/d"].choose(random).unwrap();
            Path::new(folder).join(NAMES.choose(random).unwrap())
        };
        let (path, other) = (path(), path());
        let largest = *[100, 100, 300 * KIB, 2 * MIB].choose(random).unwrap();
        let number = random.random_range(0..=largest);
        match random.random_range(0..16) {
            0..3 => Call::Save(path, *SaveStyle::ALL.choose(random).unwrap(), number),
            3 => Call::Append(path, number),
            4 => Call::Patch(path, number),
            5 => Call::Empty(path),
            6 => Call::Truncate(path, number),
            7 if path != other => Call::Copy(path, other),
            8 | 9 => Call::Rename(path, other),
            10 => Call::Remove(path),
            11 => Call::SetMode(path, 0o700 | number as u32 & 0o77),
            12 => Call::MakeFolder(path.with_file_name("d")),
            13 => Call::RemoveFolder(path),
            _ => Call::Read(path),
        }
    }

    /// What it read, if anything.
    fn make(&self, root: &Path) -> io::Result<Vec<u8>> {
        let at = |path| root.join(path);
        match self {
            Call::Save(path, style, length) => {
                style.save(&at(path), &random_bytes(*length, *length))
            }
            Call::Append(path, length) => {
                let mut file = File::options().append(true).create(true).open(at(path))?;
                file.write_all(&random_bytes(1, *length))
            }
            Call::Patch(path, offset) => File::options()
                .read(true)
                .write(true)
                .open(at(path))?
                .write_all_at(b"patch", *offset),
            Call::Empty(path) => File::create(at(path)).map(drop),
            Call::Truncate(path, length) => Ok(nix::unistd::truncate(&at(path), *length as i64)?),
            Call::Copy(from, to) => fs::copy(at(from), at(to)).map(drop),
            Call::Rename(from, to) => fs::rename(at(from), at(to)),
            Call::Remove(path) => fs::remove_file(at(path)),
            Call::SetMode(path, mode) => {
                fs::set_permissions(at(path), Permissions::from_mode(*mode))
            }
            Call::MakeFolder(path) => fs::create_dir(at(path)),
            Call::RemoveFolder(path) => fs::remove_dir(at(path)),
            Call::Read(path) => return fs::read(at(path)),
        }
        .map(|()| Vec::new())
    }
}

/// Each path's mode, and for a file its size and, if asked, a digest of its bytes.
fn tree(root: &Path, with_bytes: bool) -> BTreeMap<PathBuf, (u32, u64, Option<blake3::Hash>)> {
    let (mut found, mut folders) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let status = fs::metadata(&path).unwrap();
            let size = if status.is_file() { status.len() } else { 0 };
            let digest =
                (with_bytes && status.is_file()).then(|| blake3::hash(&fs::read(&path).unwrap()));
            found
                .insert(path.strip_prefix(root).unwrap().to_owned(), (status.mode(), size, digest));
            folders.extend(status.is_dir().then_some(path));
        }
    }
    found
}

#[test]
fn one_program_alone_finds_a_local_disk() {
    const CALLS: usize = 300;
    let (studio, a, b) = Studio::pair();
    for seed in 0..8 {
        let name = format!("seed-{seed}");
        let (model, here, there) = (studio.scratch().join(&name), a.path(&name), b.path(&name));
        [&model, &here].into_iter().try_for_each(fs::create_dir).unwrap();
        let mut random = StdRng::seed_from_u64(seed);
        for step in 1..=CALLS {
            let call = Call::draw(&mut random);
            eprintln!("seed {seed}, step {step}: {call:?}");
            let outcome = |root| {
                call.make(root).map(|bytes| blake3::hash(&bytes)).map_err(|error| error.kind())
            };
            assert_eq!(outcome(&here), outcome(&model));
            // Looking gives the kernel time to catch up, which would hide races with it.
            if random.random_ratio(1, 3) {
                assert_eq!(tree(&here, false), tree(&model, false));
            }
            if step % 100 == 0 {
                sync(&a, &b);
                assert_no_conflicts(&[&a]);
                assert_eq!(
                    [tree(&here, true), tree(&there, true)],
                    [(); 2].map(|()| tree(&model, true))
                );
            }
        }
    }
}

#[test]
fn programs_that_append_to_one_file_at_once_lose_no_line() {
    const WRITERS: usize = 4;
    const LINES: usize = 150;
    let (_studio, a, b) = Studio::pair();
    a.write("p/log", "");
    a.shell(&format!(
        "for writer in $(seq {WRITERS}); do
             for line in $(seq {LINES}); do echo $writer $line >> p/log; read < p/log; done & pids+=($!)
         done
         for pid in ${{pids[@]}}; do wait $pid; done"
    ));
    sync(&a, &b);
    assert_eq!(
        b.shell("sort -u p/log | wc -l; wc -l < p/log"),
        format!("{0}\n{0}\n", WRITERS * LINES)
    );
    assert_no_conflicts(&[&a, &b]);
}
