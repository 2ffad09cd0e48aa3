//! Files that only make sense together: a render and its marker, a database and its journal, and a
//! repository's branches. The drive gets each whole, or the import fails and names it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rushes_ledger::Name;
use rushes_programs::sqlite::{JOURNAL_HEAD_BYTES, JOURNAL_SUFFIXES, is_journal_header};

use super::file::{FileImport, hash_of, looks_the_same};
use super::memory::{Kind, Memory, Stamp, Withdrawal};
use super::survey::Survey;
use super::{Importer, chunks_for_requests};

impl Importer {
    /// The folder that it says has arrived, if it is a marker.
    pub(super) fn marked_by<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let name = |path: &Path| Name::new(path.file_name()?.as_bytes()).ok();
        let is_in_manifests =
            path.parent().and_then(name).is_some_and(|it| rushes_drive::holds_manifests(&it));
        let folder = path.ancestors().nth(1 + usize::from(is_in_manifests));
        folder.filter(|_| name(path).is_some_and(|it| self.settings.is_marker(&it)))
    }

    /// Takes away the markers that earlier imports brought to the folders that this one will change.
    pub(super) fn withdraw_markers(&self, survey: &Survey) -> Result<()> {
        let mut markers = self.memory().paths_where(|it| !it.stamp.is_folder());
        markers.retain(|it| !self.options.keep_deleted && self.marked_by(it).is_some());
        for paths in chunks_for_requests(&markers) {
            let mut versions = Vec::new();
            for (path, drive) in paths.iter().zip(self.holdings(paths)?) {
                let mut memory = self.memory();
                let is_own =
                    |drive: &_| memory.brought(path).is_some_and(|it| it.is_held_by(drive));
                if let Some(drive) = drive.filter(|it| is_own(it) && !it.is_conflicted)
                    && let Some(why) = self.withdrawal(survey, &memory, path)
                {
                    memory.edit(path).withdrawn = Some(why);
                    versions.push((path.clone(), drive.version));
                }
            }
            if !versions.is_empty() {
                self.memory().save()?;
                for path in
                    self.delete(versions)?.iter().filter(|it| !survey.found.contains_key(*it))
                {
                    self.tally(|summary| {
                        summary.trashed += 1;
                        summary
                            .trashed_markers
                            .push(self.source.join(path).to_string_lossy().into());
                    });
                }
                self.wait_for_store()?;
            }
        }
        Ok(())
    }

    /// Additions leave a marker true, unless the source has made it anew. One that has gone from the
    /// source may be the hash list of the last delivery.
    fn withdrawal(&self, survey: &Survey, memory: &Memory, marker: &Path) -> Option<Withdrawal> {
        let is_replaced = |path: &Path, now: &Stamp| {
            let (was, folder) = (memory.brought(path)?, survey.found.get(path.parent()?)?);
            let is_as_it_was =
                was.stamp.identity == now.identity && was.stamp.has_size_and_time_of(now);
            // A marker says nothing by its bytes.
            let has_old_bytes = || {
                let hash = || hash_of(File::open(self.source.join(path)).ok()?).ok();
                path != marker
                    && now.kind == Kind::File
                    && was.stamp.len == now.len
                    && was.hash.is_some_and(|it| hash() == Some(it.into()))
            };
            (!memory.is_newcomer(path, now.identity, folder.identity))
                .then(|| !is_as_it_was && !has_old_bytes())
        };
        let is_renewed = match survey.found.get(marker) {
            Some(now) => is_replaced(marker, now)?,
            None => false,
        };
        let files = survey.under(self.marked_by(marker)?).filter(|(_, it)| !it.is_folder());
        let files = files.filter(|(path, _)| self.marked_by(path).is_none());
        let reasons = files.filter_map(|(path, now)| match is_replaced(path, now) {
            Some(is_replaced) => is_replaced.then_some(Withdrawal::ForReplacements),
            None => is_renewed.then_some(Withdrawal::ForAdditions),
        });
        // To find a replacement can take a reading of the file.
        let mut strongest = None;
        for reason in reasons {
            strongest = strongest.max(Some(reason));
            if reason == Withdrawal::ForReplacements {
                break;
            }
        }
        strongest
    }

    /// For a marker or an empty file, once all else has been brought.
    pub(super) fn require_true(&self, marker: &FileImport, conflicted: &[PathBuf]) -> Result<()> {
        let Some(folder) = self.marked_by(&marker.source) else { return Ok(()) };
        let is_inside = |path: &str| Path::new(path).starts_with(&*folder.to_string_lossy());
        let withdrawn = self.memory().edit(&marker.path).withdrawn;
        let summary = self.summary.lock().expect("no worker panicked");
        ensure!(
            !summary.problems.iter().any(|it| is_inside(&it.path))
                && !conflicted.iter().any(|it| it.starts_with(folder) && *it != marker.source),
            "it would say that its folder has arrived, and part has not"
        );
        ensure!(
            !self.incomplete.lock().expect("no worker panicked").contains(folder),
            "it would say that its folder is whole, and part has been deleted or moved in the \
             drive; put that back, or copy this file yourself"
        );
        ensure!(
            withdrawn != Some(Withdrawal::ForReplacements)
                || !summary.not_trashed.iter().any(|it| is_inside(&it.path)),
            "it would stand beside older files that have gone from the source; give \
             --confirm-deletions"
        );
        Ok(())
    }

    /// A file that vouches for others comes only as it was before any of them was listed.
    pub(super) fn require_surveyed(&self, survey: &Survey, file: &FileImport) -> Result<()> {
        let is_repository = |it: &Path| it.join("HEAD").is_file() && it.join("objects").is_dir();
        let mut above =
            file.source.ancestors().skip(1).take_while(|it| it.starts_with(&self.source));
        ensure!(
            survey.found.get(&file.path) == Some(&Stamp::of(&file.found))
                || !(self.marked_by(&file.source).is_some()
                    || (file.way.is_new()
                        && is_journal(&file.source)
                        && database_of(&file.path)
                            .is_some_and(|it| !survey.is_current(&self.source, &it)))
                    || journals_of(&file.source).iter().any(|it| is_journal(it))
                    || above.any(
                        |it| !file.source.starts_with(it.join("objects")) && is_repository(it)
                    )),
            "it has changed since the import began, so what it stands for may be missing; import again"
        );
        Ok(())
    }

    /// Whether the drive's file that is to become `to` would then stand beside another's journal or database.
    pub(super) fn would_mismatch(&self, to: &Path) -> bool {
        let (source, destination) = (self.source.join(to), self.session.path.join(to));
        has_stray_journal(&source, &destination)
            || is_journal_of_same_database(&source, &destination) == Some(false)
    }

    /// For a file that has gone from the source and is still in the drive.
    pub(super) fn require_harmless_if_kept(&self, path: &Path) -> Result<()> {
        let mut repositories = path.ancestors().filter(|it| it.ends_with("refs")).map(Path::parent);
        ensure!(
            !repositories.any(|it| it.is_some_and(|it| self
                .source
                .join(it)
                .join("packed-refs")
                .exists())),
            "it has gone there, and git would go on using it here; give --confirm-deletions"
        );
        Ok(())
    }

    /// A database and its journal cannot be changed in one step, so they only come together, and new.
    /// Call it for a file that is about to be copied.
    pub(super) fn require_whole_database(
        &self,
        file: &FileImport,
        is_folder_new: bool,
    ) -> Result<()> {
        let is_sound = match is_journal_of_same_database(&file.source, &file.destination) {
            Some(is_alike) => is_alike && !self.memory().is_complete(),
            None => database_of(&file.destination).is_none() || !is_journal(&file.destination),
        };
        ensure!(
            is_sound,
            "it is the journal of a database that is in the drive already, and would damage that; \
             close the database there"
        );
        let is_new = file.way.is_new();
        if is_new && (is_folder_new || !has_stray_journal(&file.source, &file.destination)) {
            return Ok(());
        }
        for (own, drives) in
            journals_of(&file.source).into_iter().zip(journals_of(&file.destination))
        {
            ensure!(!is_journal(&own), "it is a database that is open there; close it");
            ensure!(
                !is_journal(&drives),
                "it is a database that has a journal in the drive; close it here, or give \
                 --confirm-deletions if an import brought the journal"
            );
        }
        Ok(())
    }
}

/// `None` unless it is one of SQLite's, and the drive has a file under its database's name.
pub fn is_journal_of_same_database(source: &Path, destination: &Path) -> Option<bool> {
    let own = database_of(source).filter(|_| is_journal(source))?;
    let there = fs::metadata(database_of(destination)?).ok()?;
    Some(fs::metadata(own).is_ok_and(|it| looks_the_same(&it, &there)))
}

/// Whether the drive has a journal for that name which is not the source's.
fn has_stray_journal(source: &Path, destination: &Path) -> bool {
    let is_same =
        |a: &Path, b: &Path| Some(looks_the_same(&a.metadata().ok()?, &b.metadata().ok()?));
    let mut pairs = journals_of(source).into_iter().zip(journals_of(destination));
    pairs.any(|(own, drives)| is_journal(&drives) && is_same(&own, &drives) != Some(true))
}

fn journals_of(database: &Path) -> [PathBuf; JOURNAL_SUFFIXES.len()] {
    JOURNAL_SUFFIXES.map(|it| path_of(&[database.as_os_str().as_bytes(), it].concat()))
}

fn path_of(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}

fn database_of(journal: &Path) -> Option<PathBuf> {
    JOURNAL_SUFFIXES
        .iter()
        .find_map(|it| journal.as_os_str().as_bytes().strip_suffix(*it))
        .map(path_of)
}

fn is_journal(path: &Path) -> bool {
    let mut head = [0; JOURNAL_HEAD_BYTES as usize];
    path.symlink_metadata().is_ok_and(|it| it.is_file())
        && File::open(path).and_then(|mut it| it.read_exact(&mut head)).is_ok()
        && is_journal_header(&head)
}
