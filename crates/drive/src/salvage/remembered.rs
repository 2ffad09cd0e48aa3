//! This workstation's latest decided changes, in the order in which it heard of them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{
    self as ledger, Attributes, Base, Change, DrivePath, FileId, Name, OpId, Operation, Place,
    Proof, SaveKind, Time, Verdict,
};
use rushes_rows::{DiskTable, Table};
use serde::{Deserialize, Serialize};

use crate::state::queue::{Action, Op};
use crate::{Content, Drive, Row, StoredRows, UnsentSave};

/// The hub's backups go back a week, and a copy of the bucket may go back further.
const REMEMBERED_TIME: Duration = Duration::from_hours(30 * 24);
/// Of saves, and as many of other changes. The first number stay whatever their age.
const MIN_REMEMBERED: u64 = 10_000;
const MAX_REMEMBERED: u64 = 2_000_000;
/// A step holds the drive's lock, so it must be too short for playback to notice.
const PAGE_ROWS: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Remembered {
    pub id: OpId,
    pub made: Time,
    pub way: Way,
    pub deed: Deed,
    /// It says whose work a save holds.
    #[serde(default, skip_serializing_if = "Proof::is_blank")]
    pub proof: Proof,
    /// For a save that was a rename over another file, the name that it emptied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<DrivePath>,
    /// The version that a save was made from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Base>,
}

/// A place and those of the folders above it, from the top down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Way(pub Vec<Place>);

impl Way {
    pub fn path(&self) -> DrivePath {
        DrivePath(self.0.iter().map(|it| it.name.clone()).collect())
    }

    pub fn path_beside(&self, name: &Name) -> DrivePath {
        let mut path = self.path();
        path.0.pop();
        path.0.push(name.clone());
        path
    }

    pub fn project(&self) -> FileId {
        self.0.get(1).map_or(FileId::ROOT, |it| it.folder)
    }

    pub fn place_of(&self, folder: FileId) -> Option<&Place> {
        self.0.windows(2).find(|pair| pair[1].folder == folder).map(|pair| &pair[0])
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Deed {
    Save { content: Content, attributes: Attributes, kind: SaveKind },
    Rename { from: DrivePath },
    Deletion,
    NewFolder,
    Attributes,
    Restore,
    Resolve,
    Reservation,
    Release,
    Lock { file: FileId, content: ledger::Content, attributes: Attributes },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Span {
    next: u64,
    len: u64,
    /// The last that had to make room. If the hub has that, it has all that were forgotten.
    forgotten: Option<(OpId, Time)>,
}

pub(crate) struct Recent<const ROWS: u8, const SPAN: u8> {
    rows: DiskTable<ROWS, (), u64, Remembered>,
    span: Table<SPAN, (), Span>,
}

pub(super) struct Missing {
    /// Oldest first.
    pub changes: Vec<Remembered>,
    /// Set if some are missing that had been forgotten, to when the last of them was made.
    pub forgotten_until: Option<Time>,
}

impl<const ROWS: u8, const SPAN: u8> Recent<ROWS, SPAN> {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut span = Table::default();
        span.insert_volatile((), Span::default());
        span.load(&**disk)?;
        Ok(Self { rows: DiskTable::uncached(disk.clone()), span })
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.rows.take_rows(out);
        self.span.take_rows(out);
    }

    pub fn take_changes(&mut self, out: &mut Vec<Row>) {
        self.rows.take_rows(out);
    }

    pub fn len(&self) -> u64 {
        self.span[&()].len
    }

    pub fn note_forgotten(&mut self, id: OpId, made: Time) {
        self.span().forgotten = Some((id, made));
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = OpId> {
        let forgotten = self.span[&()].forgotten.map(|(id, _)| id);
        forgotten.into_iter().chain(self.all().map(|(_, it)| it.id))
    }

    pub(super) fn take(&mut self, ids: &BTreeSet<OpId>) -> Missing {
        let (keys, changes): (Vec<_>, _) =
            self.all().filter(|(_, it)| ids.contains(&it.id)).unzip();
        keys.iter().for_each(|key| self.remove(key));
        let forgotten = self.span().forgotten.take_if(|(id, _)| ids.contains(id));
        Missing { changes, forgotten_until: forgotten.map(|(_, made)| made) }
    }

    pub(super) fn push(&mut self, change: Remembered) {
        let span = self.span();
        let number = span.next;
        (span.next, span.len) = (number + 1, span.len + 1);
        self.rows.insert(((), number), change);
    }

    pub(super) fn next_number(&self) -> u64 {
        self.span[&()].next
    }

    pub(super) fn forget(&mut self, number: u64) {
        if self.rows.get(&((), number)).is_some() {
            self.remove(&((), number));
        }
    }

    pub(super) fn make_room(&mut self, now: Time) {
        // A page at a time, as reading the oldest costs far more than adding one.
        let page = PAGE_ROWS as u64;
        if self.len() >= MIN_REMEMBERED + page && self.next_number().is_multiple_of(page) {
            // Twice what comes in, so that a burst does not stay for ever.
            let spare = (2 * page).min(self.len() - MIN_REMEMBERED) as usize;
            let is_old = |(_, it): &(_, Remembered)| now.since(it.made) > REMEMBERED_TIME;
            let old = self.rows.page(None, spare).into_iter().take_while(is_old).count();
            self.forget_oldest(old.max(self.len().saturating_sub(MAX_REMEMBERED) as usize));
        }
    }

    /// The next few, from the number `first`.
    pub(super) fn page(&self, first: u64) -> Vec<(((), u64), Remembered)> {
        self.rows.page(first.checked_sub(1).map(|it| ((), it)).as_ref(), PAGE_ROWS)
    }

    pub fn forget_all(&mut self) {
        self.forget_oldest(self.all().count());
    }

    fn forget_oldest(&mut self, count: usize) {
        for (key, oldest) in self.rows.page(None, count) {
            self.remove(&key);
            self.note_forgotten(oldest.id, oldest.made);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (((), u64), Remembered)> {
        let first = Some(self.rows.page(None, PAGE_ROWS));
        let next = |last: &Vec<(_, _)>| Some(self.rows.page(Some(&last.last()?.0), PAGE_ROWS));
        std::iter::successors(first, next).flatten()
    }

    fn remove(&mut self, key: &((), u64)) {
        self.rows.remove(key);
        // A damaged disk can bring an old row back.
        self.span().len = self.len().saturating_sub(1);
    }

    fn span(&mut self) -> &mut Span {
        self.span.edit(&()).expect("it is there from the start")
    }
}

impl Drive {
    /// Call it before the view takes in the verdict. Early releases kept none.
    pub(crate) fn remembrance_of(
        &self,
        op: &Op,
        verdict: Option<&Verdict>,
        updates: &[ledger::Update],
    ) -> Option<Remembered> {
        let sealed = op.content().and_then(|content| match content {
            Content::Blocks(file) => Some(*file),
            _ => self.queue.uploads.sealed(content),
        });
        let Operation { id, made, change, .. } = op.operation(sealed)?;
        let source = op.put().and_then(|it| it.from.as_ref());
        let from = source.map(|it| self.queued_path(&it.at));
        let is_done = !matches!(verdict, Some(Verdict::Refused(_)));
        let rename = || from.clone().filter(|_| is_done).map(|from| Deed::Rename { from });
        // A command's request has no places.
        let asked = if let Change::Move { to, .. } = &change { Some(to.clone()) } else { None };
        let mut deed = self.deed_of(change, verdict).or_else(rename)?;
        // The last step of a slow save. Its file would otherwise come back only under the scratch name.
        if let Action::Move { from, filling, .. } = &op.action
            && self.settings.is_temporary(&from.at.name)
            && let content = sealed.map_or(filling.content.clone(), Content::Blocks)
            && !matches!(content, Content::Staged { .. })
        {
            let (attributes, kind) = (filling.attributes.clone(), SaveKind::Ordinary);
            deed = Deed::Save { content, attributes, kind };
        }
        // What comes out of the trash is not in the view yet.
        let answered = |file| {
            updates.iter().find_map(|update| match update {
                ledger::Update::Present(entry) if entry.id == file => Some(entry.place()),
                _ => None,
            })
        };
        let place = op.places().last().cloned().or(asked).or_else(|| self.place_of(op.file));
        let place = place.or_else(|| answered(op.file));
        let above = |it: &Place| self.last_known_place(it.folder).or_else(|| answered(it.folder));
        let mut way =
            Vec::from_iter(std::iter::successors(place, above).take(MAX_FOLDER_DEPTH + 1));
        way.reverse();
        let (proof, base) = (op.proof.clone(), op.put().map(|it| it.base));
        let base = base.filter(|it| {
            *it != Base::Nothing && matches!(verdict, Some(Verdict::Committed { .. }))
        });
        Some(Remembered { id, made, way: Way(way), deed, proof, from, base })
    }

    /// `None` if nobody would miss it.
    pub(crate) fn deed_of(&self, change: Change, verdict: Option<&Verdict>) -> Option<Deed> {
        Some(match change {
            _ if matches!(verdict, Some(Verdict::Refused(_))) => return None,
            Change::Put(put) => {
                let is_only_kept = matches!(verdict, Some(Verdict::Kept { .. }));
                let kind = match put.kind {
                    // Its content is a version of the file that it is the backup of.
                    SaveKind::Backup => return None,
                    SaveKind::Exclusive if put.content == ledger::Content::Empty => return None,
                    SaveKind::Unfinished | SaveKind::Trashed => put.kind,
                    _ if put.is_cut_short && is_only_kept => SaveKind::Unfinished,
                    _ => SaveKind::Ordinary,
                };
                Deed::Save { content: put.content.into(), attributes: put.attributes, kind }
            }
            Change::Move { from, .. } => Deed::Rename { from: self.queued_path(&from.at) },
            Change::MoveFolder { from, .. } => Deed::Rename { from: self.queued_path(&from) },
            Change::Clear(_) | Change::DeleteFolder { .. } => Deed::Deletion,
            Change::MakeFolder { .. } => Deed::NewFolder,
            Change::SetAttributes { patch, .. } if patch == ledger::AttributePatch::ending() => {
                return None;
            }
            Change::SetAttributes { .. } | Change::SetFolderAttributes { .. } => Deed::Attributes,
            Change::Restore { .. } => Deed::Restore,
            Change::Resolve { .. } => Deed::Resolve,
            Change::Reserve { .. } => Deed::Reservation,
            Change::Release { .. } => Deed::Release,
            _ => return None,
        })
    }

    pub(crate) fn remember_change(&mut self, change: Remembered) {
        let (is_save, now) = (matches!(change.deed, Deed::Save { .. }), change.made);
        let salvage = &mut self.salvage;
        if is_save {
            salvage.saves.push(change)
        } else {
            salvage.others.push(change)
        }
        if !salvage.past().is_in_doubt {
            if is_save { salvage.saves.make_room(now) } else { salvage.others.make_room(now) }
        }
    }

    /// The committed saves that are remembered here, oldest first: all, or only if the hub may have
    /// lost them.
    pub fn committed_saves(&self, all: bool) -> impl Iterator<Item = UnsentSave> {
        let saves = (all || self.salvage.past().is_in_doubt).then(|| self.salvage.saves.all());
        saves.into_iter().flatten().filter_map(|(_, Remembered { way, deed, .. })| {
            let Deed::Save { content, attributes, .. } = deed else { return None };
            let at = way.0.last()?;
            let shown = self.mirror.at(&at.spot()).and_then(|it| self.mirror.entry(it));
            let (path, note) = match shown.is_some_and(|it| content == it.content.clone().into()) {
                true => (self.queued_path(at), None),
                false => (way.path(), Some("earlier save")),
            };
            let withheld_for = self.withheld.get(&way.project()).cloned();
            Some(UnsentSave { path, content, attributes, note, withheld_for })
        })
    }
}
