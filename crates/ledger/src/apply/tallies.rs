//! Keeps every folder's tally in step with the files under it.
//!
//! Changes gather by folder, and go up the tree once for each log entry. A folder that moves takes
//! its tally along, so no rule walks anything.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use super::Step;
use crate::access::Caller;
use crate::rows::{Rows, RowsMut, decode};
use crate::tally::{Tally, census};
use crate::tree::{FileRow, Stored, Tree};
use crate::{
    Audience, Content, Cursor, FileId, Growth, NameSketch, News, OpId, Refusal, Rules, TablesMut,
    Time, Usage, Version, VersionId, keys,
};

const SAMPLE_INTERVAL_MS: u64 = 60_000;
/// Commits wait behind each step.
const FILES_PER_CENSUS_STEP: usize = 1024;

/// In a row of [`keys::repeats`]: the bytes that are left are counted in another file.
const ELSEWHERE: u64 = 1 << 63;

/// What a folder's row does not have yet.
#[derive(Default)]
pub(super) struct Untallied {
    usage: Usage,
    names: NameSketch,
}

impl<T: TablesMut> Step<'_, T> {
    /// Call it before any row has changed.
    pub(super) fn tally(&mut self, old: Option<&Stored>, new: &Stored) {
        let entry = &new.entry;
        if let Some(old) = old.filter(|it| entry.is_folder() && it.entry.parent != entry.parent) {
            self.move_tally(entry.id, old.entry.parent, entry.parent);
        }
        if let Some(old) = old.filter(|it| it.kept_bytes.is_some()) {
            self.untallied(old.entry.parent).usage += -old.usage();
        }
        if new.kept_bytes.is_some() {
            let untallied = self.untallied(entry.parent);
            untallied.usage += new.usage();
            untallied.names.add(&entry.name.key().0);
        }
    }

    /// For a file or an emptied folder whose row is about to be erased.
    pub(super) fn erase_tally(&mut self, stored: &Stored) {
        let entry = &stored.entry;
        self.untallied(entry.parent).usage += -stored.usage();
        if entry.is_folder() {
            self.write_tallies();
            self.tables.delete(&keys::tally(entry.parent, entry.id));
            self.tables.delete(&keys::growth(entry.id));
        }
    }

    /// `op` has brought back the file's version `earlier`, whose bytes are counted already.
    pub(super) fn count_once(&mut self, op: OpId, file: FileId, earlier: u64) -> Option<()> {
        let old = self.tables.stored(file).filter(|_| self.rules >= Rules::Eighth)?;
        old.kept_bytes?;
        let earlier = self.tables.version(file, earlier).filter(|it| it.kept_bytes() > 0)?;
        let new = self.tables.version(file, old.history_length)?;
        (new.op == op && new.number != earlier.number && new.content == earlier.content)
            .then_some(())?;
        let key = keys::repeats(file, new.content.as_ref()?.blocks()?.root);
        let repeats: u64 = self.tables.row(&key).unwrap_or(0);
        self.tables.put_row(&key, &((repeats & !ELSEWHERE) + 1));
        // Otherwise both files show it now, and it counts in each.
        if repeats & ELSEWHERE == 0 {
            let mut stored = old.clone();
            stored.let_go(&new);
            self.rewrite(&old, &stored);
        }
        Some(())
    }

    /// `copy` has been given an old version of another file, and takes its bytes over.
    pub(super) fn count_elsewhere(&mut self, source: VersionId, copy: FileId) -> Option<()> {
        let old = self.tables.stored(source.0).filter(|_| self.rules >= Rules::Ninth)?;
        let copy = self.tables.stored(copy).filter(|it| it.entry.id != old.entry.id)?;
        old.kept_bytes.and(copy.kept_bytes)?;
        let version = self.tables.version(source.0, source.1).filter(|it| it.kept_bytes() > 0)?;
        let content = version.content.as_ref().filter(|it| **it == copy.entry.content)?;
        let key = keys::repeats(old.entry.id, content.blocks()?.root);
        let repeats: u64 = self.tables.row(&key).unwrap_or(0);
        let is_shown = old.is_live() && old.entry.content == *content;
        let is_near = self.project(&old.entry) == self.project(&copy.entry);
        (is_near && !is_shown && repeats & ELSEWHERE == 0).then_some(())?;
        self.tables.put_row(&key, &(repeats | ELSEWHERE));
        let mut stored = old.clone();
        stored.let_go(&version);
        self.rewrite(&old, &stored);
        Some(())
    }

    /// `version` is about to expire, or to leave the history. Its bytes stay while another has them.
    pub(super) fn uncount(&mut self, stored: &mut Stored, version: &Version) {
        let blocks = version.content.as_ref().and_then(Content::blocks);
        let Some(blocks) = blocks.filter(|_| version.kept_bytes() > 0) else { return };
        let key = keys::repeats(stored.entry.id, blocks.root);
        match self.tables.row::<u64>(&key) {
            None => stored.let_go(version),
            Some(1 | ELSEWHERE) => self.tables.delete(&key),
            Some(count) => self.tables.put_row(&key, &(count - 1)),
        }
    }

    fn untallied(&mut self, folder: FileId) -> &mut Untallied {
        self.untallied.entry(folder).or_default()
    }

    fn move_tally(&mut self, folder: FileId, from: FileId, to: FileId) {
        self.write_tallies();
        let Some(mut tally) = self.tables.row::<Tally>(&keys::tally(from, folder)) else { return };
        if self.rules >= Rules::Eighth && [from, to].contains(&FileId::ROOT) {
            // While it is no project, it counts in another's growth, and has none of its own.
            let (now, nothing) = (self.now(), Tally::default());
            if from == FileId::ROOT {
                self.record_growth(folder, &tally);
            }
            self.record_growth(folder, &Tally { changed: now, ..nothing });
            tally.changed = now;
        }
        self.tables.delete(&keys::tally(from, folder));
        self.tables.put_row(&keys::tally(to, folder), &tally);
        self.untallied(from).usage += -tally.usage;
        self.untallied(to).usage += tally.usage;
        if to == FileId::ROOT && tally.quota_bytes.is_some() {
            self.announce_quota(folder, &tally);
        }
    }

    pub(super) fn write_tallies(&mut self) {
        let mut changes = BTreeMap::<_, Untallied>::new();
        for (folder, Untallied { usage, names }) in std::mem::take(&mut self.untallied) {
            let mut place = (FileId::ROOT, FileId::ROOT);
            for &inner in &self.lineage(folder).ids {
                changes.entry(place).or_default().usage += usage;
                place = (place.1, inner);
            }
            let own = changes.entry(place).or_default();
            own.usage += usage;
            own.names.merge(&names);
        }
        for ((parent, folder), change) in changes {
            self.write_tally(parent, folder, &change);
        }
    }

    fn write_tally(&mut self, parent: FileId, folder: FileId, change: &Untallied) {
        let old = Tally::of(self.tables, parent, folder);
        let mut new = Tally { usage: old.usage + change.usage, changed: self.now(), ..old };
        new.names.merge(&change.names);
        if (new.usage, new.names) == (old.usage, old.names) {
            return;
        }
        self.tables.put_row(&keys::tally(parent, folder), &new);
        if parent != FileId::ROOT {
            return;
        }
        if old.changed.0 / SAMPLE_INTERVAL_MS != new.changed.0 / SAMPLE_INTERVAL_MS {
            self.record_growth(folder, &old);
        }
        if old.quota().map(|it| it.step()) != new.quota().map(|it| it.step()) {
            self.announce_quota(folder, &new);
        }
    }

    /// It has stood at `old` from its last change until now. What a census finds is no growth.
    fn record_growth(&mut self, folder: FileId, old: &Tally) {
        if census(self.tables).is_none() {
            let mut growth: Growth<_> = self.tables.row(&keys::growth(folder)).unwrap_or_default();
            let just_before = Time(self.now().0.saturating_sub(1));
            for time in [old.changed, just_before].into_iter().filter(|it| it.0 > 0) {
                growth.record(time, old.usage);
            }
            self.tables.put_row(&keys::growth(folder), &growth);
        }
    }

    fn announce_quota(&mut self, project: FileId, tally: &Tally) {
        self.announce(Audience::Project(project), News::Quota(project, tally.quota()));
    }

    pub(super) fn set_quota(
        &mut self,
        caller: &Caller,
        project: FileId,
        quota_bytes: Option<u64>,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        self.project_row(project)?;
        let old = Tally::of(self.tables, FileId::ROOT, project);
        if old.quota_bytes != quota_bytes {
            let tally = Tally { quota_bytes, ..old };
            self.tables.put_row(&keys::tally(FileId::ROOT, project), &tally);
            self.announce_quota(project, &tally);
            let detail = quota_bytes.map_or(": none".into(), |it| format!(": {it} bytes"));
            self.audit_file(&caller.author, "quota", detail, Some(project));
        }
        Ok(())
    }

    pub(super) fn copy_quota(&mut self, from: FileId, to: FileId) {
        let [old, new] = [from, to].map(|it| Tally::of(self.tables, FileId::ROOT, it));
        if old.quota_bytes.is_some() {
            let tally = Tally { quota_bytes: old.quota_bytes, ..new };
            self.tables.put_row(&keys::tally(FileId::ROOT, to), &tally);
            self.announce_quota(to, &tally);
        }
    }

    /// A new studio counts each file as it comes.
    pub(super) fn skip_census(&mut self) {
        if !self.is_fifth() {
            self.tables.put_row(keys::CENSUS, &None::<Cursor>);
        }
    }

    /// Counts the next few files of an earlier release. By id, so that no rename can hide one.
    pub(super) fn take_census(&mut self, caller: &Caller) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        let Some(from) = census(self.tables) else { return Ok(()) };
        let page = self.tables.rows(keys::FILES, &from, FILES_PER_CENSUS_STEP);
        for row in page.items {
            let stored = match row {
                FileRow::Live(place) => self.tables.child(place.folder, &place.name),
                FileRow::Trashed(stored) => Some(*stored),
                FileRow::Alias(_) => None,
            };
            let Some(old) = stored.filter(|it| it.kept_bytes.is_none()) else { continue };
            let (history, mut bytes) = (keys::histories(old.entry.id), 0u64);
            self.tables.scan(&history, &keys::end_of(&history), &mut |_, row| {
                bytes = bytes.wrapping_add(decode::<Version>(row).kept_bytes());
                ControlFlow::Continue(())
            });
            self.rewrite(&old, &Stored { kept_bytes: Some(bytes), ..old.clone() });
        }
        self.write_tallies();
        self.tables.put_row(keys::CENSUS, &page.next);
        Ok(())
    }
}
