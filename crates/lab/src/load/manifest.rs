//! Real files in a folder, with a list of their hashes, so that a reader needs no copy of them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::source::{Checker, Filler, HEADER_BYTES, PART_BYTES, Source, parts};
use crate::parallel;
use crate::units::MIB;

pub const MANIFEST: &str = "manifest.json";
/// Well below the smallest block of the drive's.
const MEAN_PIECE_BYTES: u32 = 64 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    #[serde(skip)]
    folder: PathBuf,
    /// What the files are, and where they came from.
    pub description: String,
    /// The bytes of pieces that occur earlier too. Pieces are cut by content, so a shifted copy
    /// counts; padding, which is one value throughout, does not.
    pub repeated_bytes: u64,
    files: Vec<Entry>,
}

/// The hashes are XXH3: a reader's time includes its checking, and nobody forges test footage.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    name: PathBuf,
    size_bytes: u64,
    header_hash: u64,
    /// Of each part but the last.
    #[serde(default)]
    part_hashes: Vec<u64>,
    /// Of all that follows those.
    hash: u64,
}

impl Manifest {
    /// Hashes the files of these names in `folder`, and saves the list beside them.
    pub fn create(folder: &Path, names: &[PathBuf], description: String) -> Result<Manifest> {
        let (files, pieces): (Vec<Entry>, Vec<_>) = parallel::each(names, |name| {
            survey(folder, name).with_context(|| format!("cannot read {}", name.display()))
        })?
        .into_iter()
        .unzip();
        let mut pieces = pieces.concat();
        pieces.sort_unstable();
        let repeats = pieces.windows(2).filter(|pair| pair[0] == pair[1]);
        let repeated_bytes = repeats.map(|pair| pair[0].1).sum();
        let manifest = Manifest { folder: folder.to_owned(), description, repeated_bytes, files };
        manifest.save_in(folder)?;
        Ok(manifest)
    }

    pub fn save_in(&self, folder: &Path) -> Result<()> {
        let path = folder.join(MANIFEST);
        fs::write(&path, serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn open(folder: &Path) -> Result<Manifest> {
        let path = folder.join(MANIFEST);
        let read = || anyhow::Ok(serde_json::from_slice::<Manifest>(&fs::read(&path)?)?);
        let manifest = read().with_context(|| {
            format!("cannot read {}, which `rushes lab footage` makes", path.display())
        })?;
        let mut parts = manifest.files.iter().flat_map(|file| file.name.components());
        ensure!(
            parts.all(|part| matches!(part, Component::Normal(_))),
            "{} names a file outside its folder",
            path.display()
        );
        Ok(Manifest { folder: std::path::absolute(folder)?, ..manifest })
    }
}

/// Also returns the hash and length of each piece.
fn survey(folder: &Path, name: &Path) -> Result<(Entry, Vec<(u64, u64)>)> {
    let file = File::open(folder.join(name))?;
    let size_bytes = file.metadata()?.len();
    let hash_of = |range: Range<u64>| {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map(|()| xxh3_64(&bytes))
    };
    let header_hash = hash_of(0..size_bytes.min(HEADER_BYTES))?;
    let mut part_hashes =
        parts(size_bytes, PART_BYTES).map(hash_of).collect::<Result<Vec<_>, _>>()?;
    let (hash, mut pieces) = (part_hashes.pop().expect("an empty file has a part"), Vec::new());
    let file = std::io::BufReader::with_capacity(MIB as usize, file);
    let mean = MEAN_PIECE_BYTES;
    for piece in fastcdc::v2020::StreamCDC::new(file, mean / 2, mean, mean * 2) {
        let bytes = piece?.data;
        let is_padding = bytes.windows(2).all(|pair| pair[0] == pair[1]);
        // A file's last piece may be a few bytes, which recur by chance.
        if !is_padding && bytes.len() >= mean as usize / 2 {
            pieces.push((xxh3_64(&bytes), bytes.len() as u64));
        }
    }
    Ok((Entry { name: name.to_owned(), size_bytes, header_hash, part_hashes, hash }, pieces))
}

impl Source for Manifest {
    fn total_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }

    fn file_count(&self) -> u64 {
        self.files.len() as u64
    }

    fn file(&self, folder: &Path, index: u64) -> (PathBuf, u64) {
        let entry = &self.files[index as usize];
        (folder.join(&entry.name), entry.size_bytes)
    }

    fn filler(&self, index: u64) -> Result<Filler> {
        let (path, _) = self.file(&self.folder, index);
        let context = move |path: &Path| format!("cannot read {}", path.display());
        let file = File::open(&path).with_context(|| context(&path))?;
        Ok(Box::new(move |offset, buffer| {
            file.read_exact_at(buffer, offset).with_context(|| context(&path))
        }))
    }

    fn checker(&self, index: u64) -> Checker<'_> {
        let Entry { size_bytes, header_hash, part_hashes, hash, .. } = &self.files[index as usize];
        let mut so_far = Xxh3::new();
        Box::new(move |mut offset, mut bytes| {
            while !bytes.is_empty() {
                let (end, expected) = match part_hashes.get((offset / PART_BYTES) as usize) {
                    Some(hash) => ((offset + 1).next_multiple_of(PART_BYTES), hash),
                    None => (*size_bytes, hash),
                };
                ensure!(offset < end, "it is longer than the manifest says");
                let (taken, rest) = bytes.split_at(bytes.len().min((end - offset) as usize));
                so_far.update(taken);
                (offset, bytes) = (offset + taken.len() as u64, rest);
                let is_right = (offset != HEADER_BYTES || so_far.digest() == *header_hash)
                    && (offset != end || std::mem::take(&mut so_far).digest() == *expected);
                ensure!(is_right, "its bytes before {offset} are not those in the manifest");
            }
            Ok(())
        })
    }

    fn flags(&self) -> Vec<OsString> {
        vec!["--footage".into(), self.folder.clone().into()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Content, Viewer};

    fn listed(folder: &Path, files: &[&[u8]]) -> Manifest {
        let names: Vec<PathBuf> = (0..files.len()).map(|n| format!("{n}.dpx").into()).collect();
        names
            .iter()
            .zip(files)
            .for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
        Manifest::create(folder, &names, String::new()).unwrap();
        Manifest::open(folder).unwrap()
    }

    #[test]
    fn only_a_true_copy_passes() {
        let (origin, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut bytes = Content::new(1).bytes(3_000_001);
        let manifest = listed(origin.path(), &[b"short", &bytes]);
        manifest.copy_to(copy.path()).unwrap();
        let view = |headers| Viewer { headers, ..Viewer::default() }.view(&manifest, copy.path());
        assert_eq!(view(false).unwrap().bytes, 3_000_006);

        bytes[2_000_000] ^= 1;
        fs::write(copy.path().join("1.dpx"), &bytes).unwrap();
        assert!(view(false).is_err() && view(true).is_ok());
        bytes[9] ^= 1;
        fs::write(copy.path().join("1.dpx"), &bytes).unwrap();
        assert!(view(true).is_err());
    }

    #[test]
    fn a_shifted_copy_counts_as_repeated_and_padding_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let (one, other) = (Content::new(1).bytes(2_000_000), Content::new(2).bytes(2_000_000));
        assert_eq!(listed(folder.path(), &[&one, &other, &[0; 1_000_000]]).repeated_bytes, 0);
        assert!(listed(folder.path(), &[&one, &one[777..]]).repeated_bytes > 1_500_000);
    }
}
