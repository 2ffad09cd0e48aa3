//! A first look at the whole source: how much it holds, what has moved or gone, and whose it is.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::memory::{Identity, Kind, Stamp};
use super::rights::Rights;
use super::{Importer, privacy};

/// Paths are from the top of the source. What is left out is not here.
pub struct Survey {
    pub found: BTreeMap<PathBuf, Stamp>,
    /// The top, and each folder on which another volume is mounted.
    pub volumes: Vec<PathBuf>,
    /// The folders that have anything in them but caches.
    filled: BTreeSet<PathBuf>,
    unreadable: BTreeSet<PathBuf>,
    pub rights: Rights,
}

impl Survey {
    pub fn take(importer: &Importer) -> Self {
        let (found, volumes, filled, unreadable) = Default::default();
        let mut survey =
            Self { found, volumes, filled, unreadable, rights: Rights::above(&importer.source) };
        let mut entries = WalkDir::new(&importer.source).into_iter();
        let mut devices = Vec::new();
        while let Some(entry) = entries.next() {
            importer.bar.tick();
            let (entry, found) = match entry.and_then(|it| Ok((it.clone(), it.metadata()?))) {
                Ok(both) => both,
                Err(error) => {
                    let path = error.path().unwrap_or(&importer.source);
                    survey.unreadable.insert(importer.inside(path).into());
                    continue;
                }
            };
            if !found.is_dir() && importer.is_local(entry.path()) {
                continue;
            }
            let path = importer.inside(entry.path());
            survey.filled.extend(path.parent().map(Path::to_owned));
            devices.truncate(entry.depth());
            if found.is_dir() && devices.last() != Some(&found.dev()) {
                survey.volumes.push(path.into());
            }
            devices.push(found.dev());
            let is_private = privacy::require_public(entry.path(), &found).is_err();
            if !is_private || importer.options.include_private {
                survey.rights.note(entry.path(), &found, is_private);
                survey.found.insert(path.into(), Stamp::of(&found));
            } else if found.is_dir() {
                entries.skip_current_dir();
            }
        }
        survey
    }

    /// What was found at and under `path`.
    pub fn under<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a PathBuf, &'a Stamp)> {
        self.found.range(path.to_owned()..).take_while(move |(it, _)| it.starts_with(path))
    }

    pub fn is_current(&self, top: &Path, path: &Path) -> bool {
        let now = top.join(path).symlink_metadata().ok().map(|it| Stamp::of(&it));
        self.found.get(path) == now.as_ref()
    }

    pub fn total_bytes(&self) -> u64 {
        self.found.values().filter(|it| it.kind == Kind::File).map(|it| it.len).sum()
    }

    /// Why a name that `folder` lacks may not have been deleted, if it was last seen in `seen_in`.
    pub fn doubt_of(&self, folder: &Path, seen_in: Identity) -> Option<&'static str> {
        match self.found.get(folder).filter(|it| it.is_folder()) {
            None => Some("is missing or left out"),
            Some(_) if self.unreadable.contains(folder) => Some("cannot be read"),
            Some(_) if !self.filled.contains(folder) => Some("is empty"),
            Some(it) if it.identity != seen_in || !seen_in.is_telling() => {
                Some("is another folder than before, or is not mounted")
            }
            Some(_) => None,
        }
    }
}
