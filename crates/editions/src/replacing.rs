//! Replacing what was never read: another folder's files, or a colleague's version.

use std::time::Duration;

use super::conflicts::shown_again;
use super::folders::Site;
use super::spots::Last;
use super::{Op, Step, Stop};
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::tree::Tree;
use rushes_ledger::{
    Access, ConflictReason, Content, DrivePath, Entry, FileId, Name, NoticeKind, OpId, Place,
    Purpose, Put, Refusal, SaveKind, TablesMut, Time, Verdict, Version, keys,
};

/// A render that goes on for longer than this is announced again.
const RERENDER_NOTICE_LIFE: Duration = Duration::from_secs(24 * 3600);

/// Whether the author of `old` needs to hear that `new` has replaced it unread.
pub(super) fn is_news(op: &Op, old: &Version, new: &Version) -> bool {
    old.author.machine != op.caller.author.machine
        && old.content != Some(Content::Empty)
        && new.content != old.content
}

impl<T: TablesMut> Step<'_, T> {
    /// The folder that has taken `path` from the save's own, if it has a file of the save's name. As
    /// with a file's rename, a save follows its folder only while its old path stays empty.
    pub(super) fn refilled_site(
        &mut self,
        op: &Op,
        own: &Site,
        path: &DrivePath,
        put: &Put,
    ) -> Option<Site> {
        if put.kind != SaveKind::Ordinary
            || put.purpose == Purpose::Placeholder
            || (own.is_live() && self.lineage(own.folder()).names == path.0)
        {
            return None;
        }
        let child = |folder, name| Some(self.tables.child(folder, name)?.entry.id);
        let folder = path.0.iter().try_fold(FileId::ROOT, child)?;
        let site = self.site(folder).ok()?;
        let is_filled = self.file_at(&site, &put.at.name)?.entry.purpose != Purpose::Placeholder;
        (is_filled && op.caller.may(Access::Editor, site.file_project())).then_some(site)
    }

    /// The last version of `name` in a folder that the sender has replaced, if `content` would bury
    /// it unseen.
    pub(super) fn missed_in(
        &mut self,
        op: &Op,
        replaced: FileId,
        name: &Name,
        base: OpId,
        content: &Content,
    ) -> Option<Last> {
        let folder = self.tables.stored(replaced)?.entry;
        op.caller.may(Access::Viewer, self.project(&folder)).then_some(())?;
        let last = match self.tables.child(folder.id, name).filter(|it| !it.entry.is_folder()) {
            Some(file) => Last {
                version: self.tables.version(file.entry.id, file.entry.version)?,
                origin: file.entry.id,
                file,
                emptied_by: None,
            },
            None => self.last_in(folder.id, name)?,
        };
        let is_missed = last.is_missed_by(base, content);
        is_missed.then_some(Last { emptied_by: Some(op.caller.author.machine), ..last })
    }

    /// The folder moves after its files are judged, so nobody sees an outdated one at the path.
    pub(super) fn succeed(
        &mut self,
        op: &Op,
        at: &Place,
        replaced: FileId,
        base: OpId,
    ) -> Result<Verdict, Stop> {
        let site = self.site(at.folder)?;
        let old = self.file_at(&site, &at.name).ok_or(Refusal::NotFound)?;
        op.caller.require(Access::Editor, self.project(&old.entry))?;
        let content = &old.entry.content;
        let missed = match replaced == at.folder {
            true => self.last_at(&site, at).filter(|last| last.is_missed_by(base, content)),
            false => self.missed_in(op, replaced, &at.name, base, content),
        };
        let missed = missed.filter(|it| self.tables.version_made_by(&old, it.version.op).is_none());
        let Some(missed) = missed.map(|last| shown_again(last.version)) else {
            return Ok(Verdict::Committed { file: old.entry.id });
        };
        self.require_changeable(op, &old, None)?;
        let reason = ConflictReason::OutdatedBase;
        let own = self.tables.version(old.entry.id, old.entry.version);
        // No version is made while a conflict is open.
        let Some(own) = own.filter(|_| !old.entry.is_conflicted()) else {
            return Ok(self.add_side(op, &old, None, missed, reason));
        };
        let mut stored = old.clone();
        self.add_version(&mut stored, missed);
        self.store(Some(&old), &stored);
        Ok(self.add_side(op, &stored, None, own, reason))
    }

    /// `new` is about to take the place of `old`, a version of `file` that its program never read.
    pub(super) fn tell_of_replacement(
        &mut self,
        op: &Op,
        file: &Entry,
        old: &Version,
        new: &Version,
    ) {
        let (by, user) = (&op.caller.author, &old.author.user);
        if !is_news(op, old, new) {
            return;
        }
        let folder = self.tables.stored(file.parent);
        let is_rerender = old.purpose == Purpose::Render && new.purpose != Purpose::Edit;
        let Some(folder) = folder.filter(|_| is_rerender) else {
            let kind = NoticeKind::ReplacedUnread { version: old.number };
            return self.notify(by, &[user], file, kind);
        };
        // One notice covers all the frames that its user had in the folder by then.
        let key = keys::rerendered(folder.entry.id, user);
        let covers = |told: Time| old.committed <= told && self.now() < told + RERENDER_NOTICE_LIFE;
        if !self.tables.row(&key).is_some_and(covers) {
            self.tables.put_row(&key, &self.head.totals.time);
            self.notify(by, &[user], &folder.entry, NoticeKind::Rerendered);
        }
    }
}
