//! What has left its path at the source since the last import: it is moved in the drive, or trashed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use rushes_ledger::{Case, Name, OpId};
use rushes_workstation::control::Command;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::memory::{Identity, Memory, Row, Stamp, rebased};
use super::summary::NotTrashed;
use super::survey::Survey;
use super::{Importer, chunks_for_requests};

impl Importer {
    /// Only the source's own word counts: a path that cannot be looked at has not gone.
    fn has_gone(&self, survey: &Survey, path: &Path, was: &Stamp) -> bool {
        survey.found.get(path).is_none_or(|it| it.is_folder() != was.is_folder())
            && match fs::symlink_metadata(self.source.join(path)) {
                Ok(found) => found.is_dir() != was.is_folder(),
                Err(error) => {
                    [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind())
                }
            }
    }

    fn gone(&self, survey: &Survey) -> Vec<(PathBuf, Stamp)> {
        let memory = self.memory();
        let all = memory.rows().iter().filter_map(|(path, it)| Some((path, it.brought.as_ref()?)));
        let gone = all.filter(|(path, it)| self.has_gone(survey, path, &it.stamp));
        gone.map(|(path, it)| (path.clone(), it.stamp)).collect()
    }

    /// With no birth time, the top folders of two volumes can look alike. So some file must be as it was.
    pub(super) fn forget_another_volume(&self, survey: &Survey) -> Result<()> {
        let likeness =
            |it: &Stamp| (!it.is_folder()).then_some((it.identity.inode, it.len, it.modified));
        let mut memory = self.memory();
        if survey.found.get(Path::new("")).is_none_or(|it| it.identity.born_ns > 0) {
            return Ok(());
        }
        let found = HashSet::<_>::from_iter(survey.found.values().filter_map(likeness));
        let known = memory.rows().values().filter_map(|it| likeness(&it.brought.as_ref()?.stamp));
        let known = HashSet::from_iter(known);
        if !known.is_empty() && !found.is_empty() && known.is_disjoint(&found) {
            Vec::from_iter(memory.rows().keys().cloned())
                .iter()
                .for_each(|it| drop(memory.forget(it)));
            memory.has_namesake = true;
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

    /// A move takes the drive's edits and history along. One that fails is left to be a copy and a deletion.
    pub(super) fn follow_moves(&self, survey: &Survey) -> Result<()> {
        let gone = self.gone(survey).into_iter();
        let mut gone = HashMap::<_, _>::from_iter(gone.map(|(path, it)| (it.identity.inode, path)));
        let mut sent = Vec::new();
        for (to, stamp) in &survey.found {
            let Some(from) = gone.get(&stamp.identity.inode).cloned() else { continue };
            let was = self.memory().brought(&from).map(|it| it.stamp);
            if !was.is_some_and(|it| self.has_gone(survey, &from, &it))
                || !is_move(&self.memory(), survey, &from, to)
            {
                continue;
            }
            let folder = survey.found[to.parent().unwrap_or(to)].identity;
            self.memory().edit(&from).moving_to = Some((to.into(), folder));
            self.memory().save()?;
            let moved = self.rename(&from, to);
            let mut memory = self.memory();
            memory.edit(&from).moving_to = None;
            let Ok(was_there) = moved else { continue };
            memory.move_rows(&from, to, folder);
            let under =
                memory.under(to).filter_map(|(path, it)| Some((it.brought.as_ref()?, path)));
            gone.extend(under.map(|(it, path)| (it.stamp.identity.inode, path.clone())));
            sent.extend(was_there.then_some((from, to)));
        }
        self.memory().save()?;
        if !sent.is_empty() {
            self.wait_for_store()?;
        }
        for (from, to) in sent.into_iter().rev() {
            if self.in_drive(&from).is_none() || self.is_respelt(&from, to) {
                self.tally(|summary| summary.moved += 1);
            } else if self.in_drive(to).is_none() {
                // The hub has refused it. No folder is like this one, so it is trashed only if asked.
                self.memory().move_rows(to, &from, Identity::default());
            } else {
                let both = anyhow!(
                    "the drive was changed while it was being moved there; look at both names"
                );
                self.or_problem::<()>(&self.source.join(to), Err(both));
            }
        }
        self.memory().save()
    }

    /// For the move that a stopped run was making.
    pub(super) fn conclude_moves(&self) {
        let mut memory = self.memory();
        let moving = memory
            .rows()
            .iter()
            .filter_map(|(path, it)| Some((path.clone(), it.moving_to.clone()?)));
        for (from, (to, folder)) in Vec::from_iter(moving) {
            memory.edit(&from).moving_to = None;
            if self.in_drive(&from).is_none() && self.in_drive(to.as_ref()).is_some() {
                memory.move_rows(&from, to.as_ref(), folder);
            }
        }
    }

    fn is_respelt(&self, from: &Path, to: &Path) -> bool {
        let Some(folder) = from.parent().filter(|it| Some(*it) == to.parent()) else {
            return false;
        };
        let case = self.case_in(folder);
        let key = |path: &Path| Some(Name::new(path.file_name()?.as_bytes()).ok()?.key_as(case));
        key(from) == key(to)
    }

    /// Returns whether the drive had anything at `from`.
    fn rename(&self, from: &Path, to: &Path) -> Result<bool> {
        let Some(old) = self.in_drive(from) else { return Ok(false) };
        self.make_way_for(to)?;
        let flags =
            if self.is_respelt(from, to) { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        renameat_with(CWD, old, CWD, self.session.path.join(to), flags)?;
        Ok(true)
    }

    pub(super) fn follow_deletions(&self, survey: &Survey) -> Result<()> {
        self.forget_respelt(survey);
        let (folders, files): (Vec<_>, _) =
            self.gone(survey).into_iter().partition(|it| it.1.is_folder());
        if self.options.keep_deleted {
            folders.iter().chain(&files).for_each(|(path, _)| drop(self.memory().forget(path)));
            return self.memory().save();
        }
        let doubt_of = |path: &Path| {
            let doubt = survey.doubt_of(path.parent()?, self.memory().brought(path)?.folder);
            doubt.filter(|_| !self.options.confirm_deletions)
        };
        let (mut deleted, mut doubted) = (Vec::new(), BTreeMap::<_, u64>::new());
        for (path, _) in files {
            let Some(doubt) = doubt_of(&path) else {
                deleted.push(path);
                continue;
            };
            let missing = path.ancestors().skip(1).take_while(|it| !survey.found.contains_key(*it));
            let folder = self.source.join(missing.last().or(path.parent()).unwrap_or(&path));
            *doubted.entry((folder, doubt)).or_default() +=
                u64::from(self.in_drive(&path).is_some());
        }
        for ((folder, reason), files) in doubted.into_iter().filter(|it| it.1 > 0) {
            let kept = NotTrashed { path: folder.to_string_lossy().into(), reason, files };
            self.tally(|summary| summary.not_trashed.push(kept));
        }
        for paths in chunks_for_requests(&deleted) {
            self.trash(paths)?;
        }
        if !deleted.is_empty() {
            self.wait_for_store()?;
        }
        for (path, _) in folders.iter().rev() {
            let top = path.ancestors().take_while(|it| !survey.found.contains_key(*it)).last();
            if doubt_of(top.unwrap_or(path)).is_none() && !holds_any(&self.memory(), path) {
                // It stays if the drive has put anything in it.
                self.in_drive(path).map(fs::remove_dir);
                self.memory().forget(path);
            }
        }
        self.memory().save()
    }

    /// The hub judges each deletion by what was brought, so that of an edited file is a conflict.
    fn trash(&self, paths: &[PathBuf]) -> Result<()> {
        let mut orders: Vec<(_, OpId)> = Vec::new();
        for (path, drive) in paths.iter().zip(self.holdings(paths)?) {
            let Some(brought) = self.memory().brought(path).cloned() else { continue };
            let is_contested = self.memory().edit(path).is_contested;
            match drive {
                Some(drive) if drive.is_conflicted => self.note_conflict(path),
                Some(drive) if !is_contested => {
                    orders.push((path.clone().into(), brought.base(Some(&drive))))
                }
                _ => drop(self.memory().forget(path)),
            }
        }
        let outcomes: Vec<Result<bool, String>> =
            self.session.call(Command::Delete(orders.clone()))?;
        for ((path, _), outcome) in orders.iter().zip(outcomes) {
            let (path, source) = (Path::new(path), self.source.join(path));
            let outcome = outcome.map_err(|it| anyhow!("it is deleted there, and not here: {it}"));
            let Some(is_trashed) = self.or_problem(&source, outcome) else { continue };
            if is_trashed {
                self.memory().forget(path);
                self.tally(|summary| summary.trashed += 1);
            } else {
                self.memory().edit(path).is_contested = true;
                self.note_conflict(path);
            }
        }
        Ok(())
    }
}

/// Whether `to` is new, and is what `from` was. With no birth time, the inode alone does not say so.
fn is_move(memory: &Memory, survey: &Survey, from: &Path, to: &Path) -> bool {
    let (Some(was), Some(now)) = (memory.brought(from), survey.found.get(to)) else { return false };
    let is_unchanged_there = |(path, row): (&PathBuf, &Row)| {
        let there = rebased(path, from, to);
        let (was, now) = (row.brought.as_ref()?.stamp, survey.found.get(&there)?);
        (!was.is_folder() && was.identity == now.identity && was.has_size_and_time_of(now))
            .then_some(())
    };
    memory.brought(to).is_none()
        && (was.stamp.identity, was.stamp.kind) == (now.identity, now.kind)
        && (now.identity.born_ns > 0 || memory.under(from).find_map(is_unchanged_there).is_some())
}

fn holds_any(memory: &Memory, folder: &Path) -> bool {
    memory.under(folder).skip(1).any(|(_, it)| it.brought.is_some())
}
