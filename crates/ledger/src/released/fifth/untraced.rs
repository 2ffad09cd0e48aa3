//! The order of changes around those of an earlier release, which left no marks.
//!
//! No trace can name such a change. So what may have followed one is held until the tree is as it
//! needs it.

use super::keys;
use crate::access::Caller;
use crate::apply::Step;
use crate::apply::spots::Last;
use crate::apply::waiting::{places, subject};
use crate::rows::Rows;
use crate::tree::{Stored, Tree};
use crate::{
    Access, Base, Change, Deed, FileId, Hold, Name, OpId, Patience, Place, Seen, Stamp, Submission,
    TablesMut, Time, Trace, VersionKind,
};

impl<T: TablesMut> Step<'_, T> {
    /// See [`Submission::awaits_versions`]. A traced change waits too, if the hub can have lost
    /// untraced ones.
    pub(super) fn await_versions(
        &mut self,
        caller: &Caller,
        sent: &Submission,
    ) -> Result<(), Hold> {
        let patient = sent.resent.as_ref().filter(|it| it.waits_for == Patience::Everyone);
        let trace = patient.filter(|_| self.recovery().spans_upgrade).map(|it| &it.trace);
        if (!sent.awaits_versions && trace.is_none()) || self.recovery().is_given_up {
            return Ok(());
        }
        let change = &sent.operation.change;
        for (at, op) in named_versions(change) {
            let Ok(site) = self.site(at.folder) else { return Err(awaits_folder()) };
            let is_back = op == OpId::NONE
                || self.has_decided(Deed { machine: caller.author.machine, op })
                || self.find_seen(&site, at, op).is_some()
                || trace.is_some_and(|it| self.follows_last_at(it, at));
            // A hold would tell an outsider what the name has had.
            if !is_back && caller.may(Access::Viewer, site.file_project()) {
                return Err(Hold::Awaits("the author of the version before it".into()));
            }
        }
        let Some(trace) = trace else { return Ok(()) };
        let moved = subject(change).filter(|_| !matches!(change, Change::MakeFolder { .. }));
        let mut ids = places(change).map(|it| it.folder).chain(moved);
        if ids.any(|it| it != FileId::ROOT && self.tables.stored(it).is_none()) {
            return Err(awaits_folder());
        }
        let is_old = |it: &Stored| it.entry.age().first_time() < trace.time;
        match self.in_the_way(sent, trace).filter(is_old) {
            Some(it) if self.visible(caller, it.entry.id).is_some() => {
                Err(Hold::Awaits(format!("whoever had removed {}", it.entry.name)))
            }
            _ => Ok(()),
        }
    }

    /// What is at a name that the change found free, or in a folder that it found empty.
    fn in_the_way(&mut self, sent: &Submission, trace: &Trace) -> Option<Stored> {
        let id = sent.operation.id;
        let at = match &sent.operation.change {
            Change::Put(put) => match put.base {
                Base::Edited(_) | Base::Unread(_) | Base::Doubted(_) => return None,
                _ if sent.attributes_seen.is_some() => return None,
                // An earlier release noted no attributes. Only a save that found a file has this id.
                _ if put.new_file == FileId::new(id.incarnation, id.sequence) => return None,
                _ => &put.at,
            },
            Change::Move { to, .. } | Change::MoveFolder { to, .. } => to,
            Change::DeleteFolder { folder, .. } => {
                return self.tables.first(&keys::children(self.tables.stored(*folder)?.entry.id));
            }
            _ => return None,
        };
        let site = self.site(at.folder).ok()?;
        // It follows an untraced save only as one that has passed through the name.
        let key = self.mark_at(at.folder, &at.name);
        let is_untraced =
            self.tables.row(&key).is_some_and(|it: Stamp| it.first == Some(Time::ZERO));
        self.occupant(&site, &at.name).filter(|_| is_untraced || !self.follows_last_at(trace, at))
    }

    /// For an empty name with no mark: the deletion that emptied it, or else its last save.
    pub(super) fn untraced_passer(&self, folder: FileId, name: &Name) -> Option<Deed> {
        let Last { version, file, .. } = self.last_in(folder, name)?;
        let is_here = file.entry.parent == folder && file.entry.name.key() == name.key();
        let (author, op) = match file.deleted.filter(|_| is_here) {
            Some(deletion) => (deletion.author, deletion.op),
            None if version.kind == VersionKind::Saved => (version.author, version.op),
            None => return None,
        };
        Some(Deed { machine: author.machine, op }).filter(|it| self.has_decided(*it))
    }

    /// If so, the name is as the change met it.
    fn follows_last_at(&mut self, trace: &Trace, at: &Place) -> bool {
        let key = self.mark_at(at.folder, &at.name);
        self.tables.row::<Stamp>(&key).is_some_and(|it| trace.follows.contains(&it.by))
    }
}

fn awaits_folder() -> Hold {
    Hold::Awaits("the maker of its folder".into())
}

fn named_versions(change: &Change) -> impl Iterator<Item = (&Place, OpId)> {
    fn named(seen: &Seen) -> (&Place, OpId) {
        (&seen.at, seen.version)
    }
    let versions = match change {
        Change::Put(put) => {
            let base = put.base.version().filter(|_| put.replaced.is_none());
            [base.map(|base| (&put.at, base)), put.from.as_ref().map(named)]
        }
        Change::Clear(seen)
        | Change::Move { from: seen, .. }
        | Change::SetAttributes { of: seen, .. } => [Some(named(seen)), None],
        _ => [None, None],
    };
    versions.into_iter().flatten()
}
