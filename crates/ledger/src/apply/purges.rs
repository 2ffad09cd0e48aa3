//! Destroying a deleted project. It is sealed as a round opens, that round expires its versions, and
//! then its rows are erased. Only its own folder's stay, as a tombstone. `sparing` says when its blocks go.

mod rescues;
mod strays;

use super::{Step, invalid};
use crate::access::Caller;
use crate::limits::{MAX_LISTED_IDS, PURGE_NOTICE};
use crate::rows::{Rows, RowsMut, decode};
use crate::tenure::is_frozen;
use crate::tree::{Stored, Tree};
use crate::{
    AuditRecord, ByteBuf, Cursor, FileId, Notice, Purge, PurgeStage, Refusal, Reservation, Rules,
    Snapshot, SnapshotState, TablesMut, Time, Unarchived, Unerased, Verdict, Version, VersionId,
    keys, sparing,
};

/// What one step reads or erases, give or take one file's rows.
const ROWS_PER_STEP: usize = 4 * MAX_LISTED_IDS;
/// Kinds of row, in their order, that can have a file's path and are not under its id.
const MENTIONING: [&[u8]; 3] = [keys::AUDIT, keys::NOTICES, keys::VERDICTS];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Haste {
    None,
    Now,
    /// See [`Purge::is_forced`].
    Forced,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn order_purge(
        &mut self,
        caller: &Caller,
        project: FileId,
        haste: Haste,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let Stored { entry, deleted, .. } = self.project_row(project)?;
        let deletion = deleted.ok_or_else(|| invalid("delete the project first"))?;
        let old = self.purge(project).filter(|it| it.deletion == deletion.op);
        let (is_now, is_forced) = (haste != Haste::None, haste == Haste::Forced);
        let due = if is_now { self.now() } else { self.now() + PURGE_NOTICE };
        if is_now && !old.as_ref().is_some_and(Purge::has_begun) {
            self.require_unborrowed(project)?;
        }
        if old.is_some_and(|it| it.has_begun() || it.due <= due && !is_forced) {
            return Ok(());
        }
        if is_now {
            self.require_at_rest(project, is_forced)?;
        }
        let (name, deleted, stage) = (entry.name, deletion.committed, PurgeStage::Waiting);
        let purge = Purge { project, name, deletion: deletion.op, deleted, due, stage, is_forced };
        self.tables.put_row(&keys::purge(project), &purge);
        self.begin_collection();
        self.audit_file(&caller.author, "purge", format!(" at {due}"), Some(project));
        Ok(())
    }

    pub(super) fn cancel_purge(&mut self, caller: &Caller, project: FileId) -> Result<(), Refusal> {
        caller.require_admin()?;
        match self.purge(project) {
            Some(purge) if purge.has_begun() => return Err(invalid("the purge has begun")),
            Some(_) => {
                self.audit_file(&caller.author, "purge", " is cancelled".into(), Some(project))
            }
            None => {}
        }
        self.tables.delete(&keys::purge(project));
        Ok(())
    }

    /// Whoever restores a project means to keep it, even if it lands in a namesake. Whoever takes
    /// back only a part has decided nothing about the rest, so the order stays in the admins' sight.
    pub(super) fn end_purge_by_restoring(
        &mut self,
        caller: &Caller,
        project: FileId,
        file: FileId,
    ) {
        let waiting = self.purge(project).filter(|it| !it.has_begun());
        let Some(purge) = waiting.filter(|_| self.rules >= Rules::Seventh) else { return };
        if file != project {
            self.suspend(caller, purge, "part of it has been restored");
        } else {
            let detail = " is cancelled by a restore".into();
            self.audit_file(&caller.author, "purge", detail, Some(project));
            self.tables.delete(&keys::purge(project));
        }
    }

    pub(super) fn suspend_purges(&mut self, caller: &Caller) {
        for purge in self.tables.all::<Purge>(keys::PURGES) {
            self.suspend(caller, purge, "the hub has been restored");
        }
    }

    fn suspend(&mut self, caller: &Caller, purge: Purge, why: &str) {
        if !purge.has_begun() && !purge.is_suspended() {
            let detail = format!(" is suspended, as {why}");
            self.audit_file(&caller.author, "purge", detail, Some(purge.project));
            self.tables.put_row(&keys::purge(purge.project), &Purge { due: Time::NEVER, ..purge });
        }
    }

    fn purge(&self, project: FileId) -> Option<Purge> {
        self.tables.row(&keys::purge(project))
    }

    /// Blocks that an office has yet to send would reach the bucket after the purge.
    fn require_at_rest(&self, project: FileId, is_forced: bool) -> Result<(), Refusal> {
        let is_inside = |file| self.tables.lineage(file).ids.first() == Some(&project);
        let mut reservations = self.tables.all::<Reservation>(keys::RESERVATIONS).into_iter();
        if let Some(reservation) = reservations.find(|it| is_inside(it.scope)) {
            return Err(Refusal::Reserved(Box::new(reservation)));
        }
        self.require_unborrowed(project)?;
        match is_forced || self.unarchived_in(project).is_empty() {
            true => Ok(()),
            false => Err(invalid("some of its saves are still on their way to the store")),
        }
    }

    pub(super) fn unarchived_in(&self, project: FileId) -> Vec<Unarchived> {
        let mut all = self.tables.all::<Unarchived>(keys::UNARCHIVED);
        all.retain(|it| {
            self.tables.stored(it.file).is_some_and(|it| self.tables.keeper_of(&it) == project)
        });
        all
    }

    /// Seals the projects that are due. Returns when the last of those that the round is to purge
    /// was deleted.
    pub(super) fn begin_purges(&mut self, caller: &Caller) -> Option<Time> {
        let mut latest = None;
        for mut purge in self.tables.all::<Purge>(keys::PURGES) {
            if purge.is_overtaken(self.tables) {
                match self.rules >= Rules::Seventh && !purge.has_begun() {
                    true => self.suspend(caller, purge, "it has been in use again"),
                    false => self.tables.delete(&keys::purge(purge.project)),
                }
                continue;
            }
            if !purge.has_begun()
                && purge.due <= self.now()
                && self.require_at_rest(purge.project, purge.is_forced).is_ok()
            {
                for snapshot in self.tables.all::<Snapshot>(keys::SNAPSHOTS) {
                    if self.project_of_snapshot(&snapshot) == purge.project {
                        self.set_state(snapshot, SnapshotState::Dropped);
                    }
                }
                let given_up = self.unarchived_in(purge.project);
                self.begin_sparing(purge.project, &given_up);
                for Unarchived { root, file, .. } in given_up {
                    self.stop_awaiting(root, file);
                }
                purge.stage = PurgeStage::Collecting;
                self.tables.put_row(&keys::purge(purge.project), &purge);
            }
            latest = latest.max((purge.stage == PurgeStage::Collecting).then_some(purge.deleted));
        }
        latest
    }

    fn begin_sparing(&mut self, project: FileId, unarchived: &[Unarchived]) {
        let (now, drafts) = (self.now(), self.drafts_saved_in(project));
        let roots = unarchived.iter().map(|it| it.root);
        if self.rules < Rules::Eighth {
            drafts.into_iter().for_each(|(machine, draft)| self.release_blocks(machine, draft));
            return sparing::seventh::spare_borrowed(self.tables, roots);
        }
        sparing::Remains::edit(self.tables, project, now, |it| it.drafts = drafts);
        // Its version gives the time, as that expires.
        roots.for_each(|it| sparing::spare(self.tables, (project, now), (it, Time::NEVER), true));
    }

    /// A round has ended with nothing left to do.
    pub(super) fn note_purges_collected(&mut self) {
        sparing::forget_finished(self.tables);
        for purge in self.tables.all::<Purge>(keys::PURGES) {
            if purge.stage == PurgeStage::Collecting {
                let stage = PurgeStage::Erasing(Cursor::default());
                self.tables.put_row(&keys::purge(purge.project), &Purge { stage, ..purge });
            }
        }
    }

    pub(super) fn erase(&mut self, caller: &Caller, project: FileId) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        let mut purge = self.purge(project).ok_or(Refusal::Stale)?;
        let PurgeStage::Erasing(from) = &purge.stage else { return Err(Refusal::Stale) };
        let sorting = (self.rules >= Rules::Ninth).then(|| self.sort_strays(project, from));
        let next = if let Some(next) = sorting.flatten() {
            Some(next)
        } else if self.rules >= Rules::Seventh {
            // While its files have rows, they can be told from those that were only forgotten.
            let past_mentions = || Cursor(ByteBuf::from([u8::MAX]));
            let next = self.erase_mentions(&purge, from);
            next.or_else(|| (!self.erase_files(project)).then(past_mentions))
        } else if self.erase_files(project) {
            self.erase_mentions(&purge, from)
        } else {
            return Ok(());
        };
        if next.is_none() {
            self.tables.stored(project).inspect(|it| self.erase_tally(it));
            self.tables.put_row(keys::LAST_PURGE, &self.head.position.index);
        }
        purge.stage = next.map_or(PurgeStage::Done(self.now()), PurgeStage::Erasing);
        self.tables.put_row(&keys::purge(project), &purge);
        Ok(())
    }

    /// From the leaves up, by the marks that lead to all that is deleted. Returns whether none is left.
    fn erase_files(&mut self, project: FileId) -> bool {
        let (mut way, mut room) = (vec![(project, Vec::new())], ROWS_PER_STEP);
        while let Some((folder, from)) = way.last_mut().filter(|_| room > 0) {
            let folder = *folder;
            let Some((mark, child)) = self.tables.raw_rows(&keys::trash_in(folder), from, 1).pop()
            else {
                way.pop();
                continue;
            };
            // A search from the start would pass every row that has been erased since the last flush.
            from.clone_from(&mark);
            let child = self.tables.stored(decode(&child)).filter(|it| it.entry.parent == folder);
            match child.as_ref().map(|it| it.entry.id) {
                Some(id) if self.tables.first::<FileId>(&keys::trash_in(id)).is_some() => {
                    way.push((id, Vec::new()))
                }
                Some(id)
                    if self.erase_rows_of(id, &mut room)
                        && self.erase_history(project, id, &mut room) =>
                {
                    child.iter().for_each(|it| self.erase_tally(it));
                    self.tables.delete(&keys::file(id));
                }
                Some(_) => {}
                None => {
                    self.tables.delete(&mark);
                    room -= 1;
                }
            }
        }
        way.is_empty() && self.erase_rows_of(project, &mut room)
    }

    fn erase_rows_of(&mut self, file: FileId, room: &mut usize) -> bool {
        for prefix in keys::incidental_to(file) {
            for (key, row) in self.tables.raw_rows(&prefix, &[], *room) {
                self.keep_trail(file, &key, &row);
                self.tables.delete(&key);
                *room -= 1;
            }
        }
        *room > 0
    }

    /// A version stays if another project's snapshot has it, from before its file was moved.
    fn erase_history(&mut self, project: FileId, file: FileId, room: &mut usize) -> bool {
        let mut next = Some(Cursor::default());
        while let Some(from) = next.take().filter(|_| *room > 0) {
            let page = self.tables.rows::<Version>(&keys::histories(file), &from, *room);
            for version in page.items {
                if !is_frozen(self.tables, VersionId(file, version.number)) {
                    self.erase_version(project, VersionId(file, version.number));
                    *room -= 1;
                } else {
                    let id = VersionId(file, version.number);
                    let snapshots = self.tables.all::<u64>(&keys::freezers(id));
                    self.note_unerased(project, |it| it.snapshots.extend(snapshots));
                }
            }
            next = page.next;
        }
        *room > 0
    }

    /// One that has not expired has been kept by a snapshot, from which any workstation may have
    /// opened or copied it until now. `owner` spares its blocks.
    pub(super) fn erase_version(&mut self, owner: FileId, VersionId(file, number): VersionId) {
        if self.rules >= Rules::Ninth
            && let Some(kept) = self.tables.version(file, number).filter(|it| it.expired.is_none())
            && let Some(blocks) = kept.content.as_ref().and_then(|it| it.blocks())
        {
            let now = self.now();
            sparing::spare(self.tables, (owner, now), (blocks.root, kept.committed), false);
            sparing::note_shown(self.tables, (owner, now), now);
        }
        self.tables.delete(&keys::history(file, number));
    }

    fn note_unerased(&mut self, project: FileId, add: impl FnOnce(&mut Unerased)) {
        if self.rules >= Rules::Eighth {
            let mut all = self.tables.row(&keys::unerased(project)).unwrap_or_default();
            add(&mut all);
            self.tables.put_row(&keys::unerased(project), &all);
        }
    }

    /// The audit keeps who did something and when, but not to what. Returns where to go on.
    fn erase_mentions(&mut self, purge: &Purge, from: &Cursor) -> Option<Cursor> {
        let inside = format!(" /{}/", purge.name);
        let kinds =
            MENTIONING.iter().map(|prefix| self.tables.raw_rows(prefix, &from.0, ROWS_PER_STEP));
        let rows = kinds.into_iter().find(|rows| !rows.is_empty())?;
        for (key, row) in &rows {
            let is_seventh = self.rules >= Rules::Seventh;
            let is_inside = |file| self.tables.lineage(file).ids.first() == Some(&purge.project);
            let goes = |file| is_seventh && file != purge.project && is_inside(file);
            let has_gone =
                |file| goes(file) || file != FileId::ROOT && self.tables.stored(file).is_none();
            if key.starts_with(keys::AUDIT) {
                let record: AuditRecord = decode(row);
                // A grant names only a project, whose name stays.
                let may_name_it = record.about.is_none()
                    && record.action != "grant"
                    && record.detail.split(' ').any(|word| word.starts_with('/'));
                let names_it = match record.about {
                    // A path's text cannot tell projects apart, as they are renamed.
                    None if self.rules >= Rules::Eighth => false,
                    Some([project, file]) => project == purge.project || is_inside(file),
                    None => {
                        record.time <= purge.deleted
                            && format!(" {}", record.detail).contains(&inside)
                    }
                };
                let file =
                    record.file.filter(|it| !if is_seventh { goes(*it) } else { has_gone(*it) });
                if names_it || file != record.file {
                    let detail = format!(
                        "{}(in {}, purged)",
                        if file.is_some() { " " } else { "" },
                        purge.name
                    );
                    self.tables.put_row(key, &AuditRecord { detail, file, ..record });
                } else if may_name_it {
                    self.note_unerased(purge.project, |it| it.audit_lines += 1);
                }
            } else if key.starts_with(keys::NOTICES) {
                if has_gone(decode::<Notice>(row).file) {
                    self.tables.delete(key);
                }
            } else if keys::is_verdict(key)
                && let Verdict::Reserved(it) | Verdict::Refused(Refusal::Reserved(it)) = decode(row)
                && has_gone(it.scope)
            {
                self.tables.put_row(key, &Verdict::Refused(Refusal::NotFound));
            }
        }
        Some(Cursor(ByteBuf::from([&rows.last()?.0[..], b"\0"].concat())))
    }
}
