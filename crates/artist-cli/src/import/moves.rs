//! What has been moved at the source since the last import is moved in the drive.

use std::collections::{HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use rushes_ledger::Name;
use rushes_workstation::control::Holding;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::Importer;
use super::memory::{Identity, Memory, Row, rebased};
use super::survey::Survey;

impl Importer {
    /// A move takes the drive's edits and history along. One that fails is left to be a copy and a deletion.
    pub(super) fn follow_moves(&self, survey: &Survey) -> Result<()> {
        // The rows of deleted files stay, and their inodes are used again.
        let mut gone = HashMap::<_, Vec<_>>::new();
        for (path, stamp) in self.gone(survey) {
            gone.entry(stamp.identity.inode).or_default().push(path);
        }
        let displaced = self.displaced(survey);
        for (path, identity) in &displaced {
            gone.entry(identity.inode).or_default().push(path.clone());
        }
        let (mut sent, mut untried) = (Vec::new(), Vec::from_iter(survey.found.iter().rev()));
        while let Some((to, stamp)) = untried.pop() {
            let is_origin = |from: &&PathBuf| {
                // One that is not known in the drive is brought afresh, and its old name is left alone.
                let was =
                    self.memory().brought(from).filter(|it| it.file.is_some()).map(|it| it.stamp);
                was.is_some_and(|it| {
                    displaced.get(*from) == Some(&it.identity) || self.has_gone(survey, from, &it)
                }) && is_move(&self.memory(), survey, from, to)
            };
            let from = gone.get(&stamp.identity.inode).and_then(|it| it.iter().find(is_origin));
            let Some(from) = from.cloned() else { continue };
            let folder = survey.found[to.parent().unwrap_or(to)].identity;
            self.memory().edit(&from).moving_to = Some((to.into(), folder));
            self.memory().save()?;
            let held = self.holding(&from)?;
            let moved = self.rename(&from, to);
            let mut memory = self.memory();
            memory.edit(&from).moving_to = None;
            let Ok(was_there) = moved else { continue };
            memory.move_rows(&from, to, folder);
            let under =
                memory.under(to).filter_map(|(path, it)| Some((it.brought.as_ref()?, path)));
            for (brought, path) in under {
                gone.entry(brought.stamp.identity.inode).or_default().push(path.clone());
            }
            let freed =
                survey.found.range::<PathBuf, _>(&from..).take_while(|it| it.0.starts_with(&from));
            untried.extend(Vec::from_iter(freed).into_iter().rev());
            sent.extend(was_there.then_some((from, to, held)));
        }
        self.memory().save()?;
        if !sent.is_empty() {
            self.wait_for_store()?;
        }
        for (from, to, held) in sent.into_iter().rev() {
            if let Some(held) = held {
                self.recognise(to, &held)?;
            }
            let is_refilled = displaced.contains_key(&from) && self.is_brought_at(to, to)?;
            if is_refilled || self.in_drive(&from).is_none() || self.is_respelt(&from, to) {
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

    /// The drive may take a move onto a name that was just emptied for a save, which gives it another id.
    fn recognise(&self, path: &Path, moved: &Holding) -> Result<()> {
        let is_it = |it: &Holding| moved.content.is_some() && it.content == moved.content;
        let Some(now) = self.holding(path)?.filter(is_it) else { return Ok(()) };
        if let Some(brought) = &mut self.memory().edit(path).brought {
            if brought.is_held_by(moved) {
                brought.version = now.version;
            }
            brought.file = Some(now.file);
        }
        Ok(())
    }

    /// What has made way for something else that was brought, as when shots are renumbered. A file that
    /// has made way for a new one may be its backup, and the drive's edits must not go there unnoticed.
    fn displaced(&self, survey: &Survey) -> HashMap<PathBuf, Identity> {
        let memory = self.memory();
        let rows = memory
            .rows()
            .iter()
            .filter_map(|(path, it)| Some((path, it.brought.as_ref()?.stamp.identity)));
        let rows = rows.filter(|(path, was)| {
            was.born_ns > 0 && survey.found.get(*path).is_none_or(|now| now.identity != *was)
        });
        let left = HashSet::<_>::from_iter(rows.clone().map(|(_, was)| was));
        let rows = rows.filter(|(path, _)| {
            survey.found.get(*path).is_some_and(|now| left.contains(&now.identity))
        });
        rows.map(|(path, was)| (path.clone(), was)).collect()
    }

    /// For the move that a stopped run was making.
    pub(super) fn conclude_moves(&self) -> Result<()> {
        let memory = self.memory();
        let moving = memory
            .rows()
            .iter()
            .filter_map(|(path, it)| Some((path.clone(), it.moving_to.clone()?)));
        let moving = Vec::from_iter(moving);
        drop(memory);
        for (from, (to, folder)) in moving {
            self.memory().edit(&from).moving_to = None;
            if self.in_drive(&from).is_none() && self.is_brought_at(&from, to.as_ref())? {
                self.memory().move_rows(&from, to.as_ref(), folder);
            }
        }
        Ok(())
    }

    fn is_respelt(&self, from: &Path, to: &Path) -> bool {
        let Some(folder) = from.parent().filter(|it| Some(*it) == to.parent()) else {
            return false;
        };
        let case = self.case_in(folder);
        let key = |path: &Path| Some(Name::new(path.file_name()?.as_bytes()).ok()?.key_as(case));
        key(from) == key(to)
    }

    /// Returns whether the drive still had at `from` what was brought there.
    fn rename(&self, from: &Path, to: &Path) -> Result<bool> {
        if !self.is_brought_at(from, from)? {
            return Ok(false);
        }
        ensure!(!self.would_mismatch(to), "it would damage a database");
        self.make_way_for(to)?;
        let flags =
            if self.is_respelt(from, to) { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        let [old, new] = [from, to].map(|it| self.session.path.join(it));
        renameat_with(CWD, old, CWD, new, flags)?;
        Ok(true)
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
