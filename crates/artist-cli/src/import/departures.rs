//! What has gone from the source since the last import. It is named, and trashed only when asked.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use rushes_ledger::{Case, Name, OpId};
use rushes_workstation::control::Command;

use super::memory::{Memory, Stamp};
use super::summary::{GONE, NotTrashed};
use super::survey::Survey;
use super::{Importer, chunks_for_requests};

impl Importer {
    /// Only the source's own word counts: a path that cannot be looked at has not gone.
    pub(super) fn has_gone(&self, survey: &Survey, path: &Path, was: &Stamp) -> bool {
        survey.found.get(path).is_none_or(|it| it.is_folder() != was.is_folder())
            && match fs::symlink_metadata(self.source.join(path)) {
                Ok(found) => found.is_dir() != was.is_folder(),
                Err(error) => {
                    [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind())
                }
            }
    }

    pub(super) fn gone(&self, survey: &Survey) -> Vec<(PathBuf, Stamp)> {
        let memory = self.memory();
        let all = memory.rows().iter().filter_map(|(path, it)| Some((path, it.brought.as_ref()?)));
        let gone = all.filter(|(path, it)| self.has_gone(survey, path, &it.stamp));
        gone.map(|(path, it)| (path.clone(), it.stamp)).collect()
    }

    /// Another disk at the same place is a first import. With no birth time, the top folders of two
    /// can look alike, so some file must be as it was.
    pub(super) fn forget_other_volumes(&self, survey: &Survey) -> Result<()> {
        let likeness =
            |it: &Stamp| (!it.is_folder()).then_some((it.identity.inode, it.len, it.modified));
        let mut memory = self.memory();
        for top in &survey.volumes {
            let Some(identity) = survey.found.get(top).map(|it| it.identity) else { continue };
            let brought = || memory.under(top).filter_map(|(_, it)| it.brought.as_ref());
            if identity.born_ns > 0 && brought().any(|it| it.folder == identity) {
                continue;
            }
            let known = HashSet::<_>::from_iter(brought().filter_map(|it| likeness(&it.stamp)));
            let found = survey.under(top).filter_map(|(_, it)| likeness(it));
            let found = HashSet::from_iter(found);
            if !known.is_empty() && !found.is_empty() && known.is_disjoint(&found) {
                let paths = Vec::from_iter(memory.under(top).map(|(path, _)| path.clone()));
                paths.iter().for_each(|it| drop(memory.forget(it)));
                memory.has_namesake |= top.as_os_str().is_empty();
            }
        }
        memory.save()
    }

    /// A file that has gone under one spelling, and has been brought under another, is one file in the drive.
    fn forget_respelt(&self, survey: &Survey) {
        let fold = |path: &Path| {
            let keys = path
                .iter()
                .map(|it| Some(Name::new(it.as_bytes()).ok()?.key_as(Case::Insensitive)));
            keys.collect::<Option<Vec<_>>>()
        };
        let gone = self.gone(survey);
        let kept = survey
            .found
            .keys()
            .filter(|it| !gone.is_empty() && self.memory().brought(it).is_some());
        let kept = HashSet::<_>::from_iter(kept.filter_map(|it| fold(it)));
        for (path, _) in gone {
            let is_twin = fold(&path).is_some_and(|it| kept.contains(&it))
                && !survey.found.contains_key(&path);
            if is_twin && self.case_in(path.parent().unwrap_or(&path)) == Case::Insensitive {
                self.memory().forget(&path);
            }
        }
    }

    pub(super) fn follow_deletions(&self, survey: &Survey) -> Result<()> {
        self.forget_respelt(survey);
        let (folders, files): (Vec<_>, _) =
            self.gone(survey).into_iter().partition(|it| it.1.is_folder());
        let [folders, files] =
            [folders, files].map(|it| Vec::from_iter(it.into_iter().map(|it| it.0)));
        if self.options.keep_deleted {
            let is_harmless = |path: &&PathBuf| {
                let harm = self
                    .require_harmless_if_kept(path)
                    .or_else(|it| self.in_drive(path).map_or(Ok(()), |_| Err(it)));
                self.or_problem(&self.source.join(path), harm).is_some()
            };
            let harmless = folders.iter().chain(files.iter().filter(is_harmless));
            harmless.for_each(|path| drop(self.memory().forget(path)));
        } else if self.options.confirm_deletions {
            self.trash_all(&files, &folders)?;
        } else {
            self.name_gone(survey, &files)?;
            for path in folders.iter().rev().filter(|it| self.in_drive(it).is_none()) {
                self.memory().forget(path);
            }
        }
        self.memory().save()
    }

    fn name_gone(&self, survey: &Survey, files: &[PathBuf]) -> Result<()> {
        let mut kept = BTreeMap::<_, u64>::new();
        for (path, drive) in files.iter().zip(self.holdings(files)?) {
            let Some(brought) = self.memory().brought(path).cloned() else { continue };
            self.memory().edit(path).has_left = true;
            if drive.is_none() {
                // It has gone on both sides, so the next of its name is new.
                self.memory().forget(path);
                continue;
            }
            if drive.is_some_and(|it| it.is_conflicted) {
                self.note_conflict(path);
            }
            self.or_problem(&self.source.join(path), self.require_harmless_if_kept(path));
            let folder = path.parent().unwrap_or(path);
            let missing = folder.ancestors().take_while(|it| !survey.found.contains_key(*it));
            let named = match survey.doubt_of(folder, brought.folder) {
                Some(doubt) => (missing.last().unwrap_or(folder), doubt),
                None => (path.as_path(), GONE),
            };
            *kept.entry(named).or_default() += 1;
        }
        for ((path, reason), files) in kept {
            let path = self.source.join(path).to_string_lossy().into();
            self.tally(|summary| summary.not_trashed.push(NotTrashed { path, reason, files }));
        }
        Ok(())
    }

    fn trash_all(&self, files: &[PathBuf], folders: &[PathBuf]) -> Result<()> {
        for paths in chunks_for_requests(files) {
            self.trash(paths)?;
        }
        if !files.is_empty() {
            self.wait_for_store()?;
        }
        for path in folders.iter().rev() {
            if !holds_any(&self.memory(), path) {
                // It stays if the drive has put anything in it.
                if self.is_brought_at(path, path)? {
                    fs::remove_dir(self.session.path.join(path)).ok();
                }
                self.memory().forget(path);
            }
        }
        Ok(())
    }

    /// The hub judges each deletion by what was brought, so that of an edited file is a conflict.
    fn trash(&self, paths: &[PathBuf]) -> Result<()> {
        let mut orders = Vec::new();
        for (path, drive) in paths.iter().zip(self.holdings(paths)?) {
            let Some(brought) = self.memory().brought(path).cloned() else { continue };
            let is_contested = self.memory().edit(path).is_contested;
            match drive {
                Some(drive) if drive.is_conflicted => self.note_conflict(path),
                Some(drive) if !is_contested && brought.file == Some(drive.file) => {
                    orders.push((path.clone(), brought.base(Some(&drive))))
                }
                _ => drop(self.memory().forget(path)),
            }
        }
        for path in self.delete(orders)? {
            self.memory().forget(&path);
            self.tally(|summary| summary.trashed += 1);
        }
        Ok(())
    }

    /// Deletes those versions, reports each that stays, and returns the others' paths.
    pub(super) fn delete(&self, versions: Vec<(PathBuf, OpId)>) -> Result<Vec<PathBuf>> {
        let orders = versions.iter().map(|(path, version)| (path.into(), *version)).collect();
        let outcomes: Vec<Result<bool, String>> = self.session.call(Command::Delete(orders))?;
        let mut deleted = Vec::new();
        for ((path, _), outcome) in versions.into_iter().zip(outcomes) {
            let outcome = outcome.map_err(|it| anyhow!("it cannot be deleted in the drive: {it}"));
            match self.or_problem(&self.source.join(&path), outcome) {
                Some(true) => deleted.push(path),
                Some(false) => {
                    self.memory().edit(&path).is_contested = true;
                    self.note_conflict(&path);
                }
                None => {}
            }
        }
        Ok(deleted)
    }
}

fn holds_any(memory: &Memory, folder: &Path) -> bool {
    memory.under(folder).skip(1).any(|(_, it)| it.brought.is_some())
}
