//! A recording has one item in its history, however many checkpoints it makes.
//!
//! Each takes the row of the last, whose blocks the collector then keeps only as far as the new one
//! has them. So that is done only where nothing can rest on the last: followers move on within a run,
//! and workstations build on no checkpoint that is fresh. Any other keeps its row, out of sight.

use super::spots::Last;
use super::{Op, Step};
use crate::limits::CHECKPOINT_LIFE;
use crate::rows::{Rows, RowsMut};
use crate::tenure::is_frozen;
use crate::tree::{Stored, Tree};
use crate::{Entry, InRun, Put, Recording, Seen, TablesMut, Version, VersionId, VersionKind, keys};

impl<T: TablesMut> Step<'_, T> {
    /// As [`Self::replace_version`], for a save that may be part of a recording, or follow one.
    pub(super) fn grow(
        &mut self,
        op: &Op,
        (old, stored): (&Stored, &mut Stored),
        item: Version,
        growth: Option<InRun>,
    ) {
        let mut began = None;
        if let Some((was, is)) = old.entry.growth().zip(growth)
            && was.is_growing
            && was.run.recording == is.run.recording
            && let Some(last) = self.checkpoint_before(&old.entry, &item)
        {
            if self.rules >= crate::Rules::Ninth {
                let key = keys::began(VersionId(old.entry.id, last.number));
                began = Some(self.tables.row(&key).unwrap_or(last.committed));
                self.tables.delete(&key);
            }
            self.supersede(stored, last, &item, was.run != is.run);
        }
        self.replace_version(op, old, stored, item);
        if let Some(began) = began {
            self.tables
                .put_row(&keys::began(VersionId(old.entry.id, stored.entry.version)), &began);
        }
        let earlier = old.entry.run_ends().find(|it| growth.is_none_or(|new| new.run != it.run));
        stored.entry.recording =
            recording(growth, earlier.filter(|_| old.entry.growth().is_some()));
    }

    /// Whether a deletion is of an earlier checkpoint of a colleague's recording that goes on. No version
    /// is made in a conflict, so one would leave a fragment as the file.
    pub(super) fn has_grown_past(&self, op: &Op, stored: &Stored, seen: &Seen) -> bool {
        let entry = &stored.entry;
        self.rules >= crate::Rules::Ninth
            && entry.is_growing()
            && entry.author.machine != op.caller.author.machine
            && entry.made_by != seen.version
    }

    /// The same for a deletion that came first, which a checkpoint on what it took undoes.
    pub(super) fn grows_past_deletion(&self, op: &Op, put: &Put, last: &Last) -> bool {
        self.rules >= crate::Rules::Ninth
            && put.growth.is_some_and(|it| it.is_growing)
            && put.base.version() == Some(last.version.op)
            && !op.is_late
            && self.deletion_unseen(op, last, put).is_some()
    }

    fn checkpoint_before(&self, old: &Entry, new: &Version) -> Option<Version> {
        let is_continued = old.author.machine == new.author.machine
            && old.content.size() <= new.content.as_ref()?.size();
        self.tables.version(old.id, is_continued.then_some(old.version)?)
    }

    fn supersede(&mut self, stored: &mut Stored, last: Version, new: &Version, ends_run: bool) {
        let file = stored.entry.id;
        let may_be_in_use = ends_run
            || self.now().since(last.committed) > CHECKPOINT_LIFE
            || is_frozen(self.tables, VersionId(file, last.number))
            || self.tables.first::<u64>(keys::UNREADY).is_some();
        self.uncount(stored, &last);
        if may_be_in_use || last.number != stored.history_length {
            let kind = match self.rules >= crate::Rules::Seventh {
                true => VersionKind::Superseded,
                false => VersionKind::Checkpoint,
            };
            let hidden = Version { kind, ..last };
            stored.take_in(&hidden);
            return self.tables.put_row(&keys::history(file, hidden.number), &hidden);
        }
        stored.history_length -= 1;
        self.tables.delete(&keys::owners(last.op));
        if let Some(blocks) = stored.entry.content.blocks().filter(|_| last.content != new.content)
        {
            self.stop_awaiting(blocks.root, file);
        }
    }
}

pub(super) fn recording(
    growth: Option<InRun>,
    earlier: Option<crate::RunEnd>,
) -> Option<Box<Recording>> {
    (growth.is_some() || earlier.is_some())
        .then(|| Recording { growth, earlier, is_open: false }.into())
}
