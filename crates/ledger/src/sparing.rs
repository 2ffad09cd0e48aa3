//! What a purge leaves in the bucket until no workstation can need it.
//!
//! A workstation may have copied by reference any version that its span covers, into any project.
//! So a purge expires its versions at once, and spares each one's blocks until every such workstation
//! has renewed since, without naming it, or has been let go of. Until then the purge is *pending*.

pub mod seventh;

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{BlockId, MachineId};
use serde::{Deserialize, Serialize};

use self::seventh::Parting;
use crate::access::member;
use crate::limits::MAX_HELD_ROOTS;
use crate::rows::{Rows, RowsMut, decode};
use crate::tenure::{span, spans};
use crate::{
    Awaited, Cursor, FileId, Page, PendingPurge, Purge, Span, Sparing, Tables, TablesMut, Time,
    keys,
};

/// A purge's row, for as long as it is pending. A dropped snapshot that had purged files has one too.
#[derive(Serialize, Deserialize)]
pub struct Remains {
    project: FileId,
    /// No workstation was shown any of its versions after this.
    began: Time,
    /// How many contents are spared, and when the first was made.
    contents: u64,
    earliest: Time,
    /// Drafts that hold blocks, and have been saved in the project.
    pub drafts: Vec<(MachineId, u64)>,
    /// Each holds nothing of it, until it renews after that time.
    pub let_go: BTreeMap<MachineId, Time>,
}

impl Remains {
    /// A purge that an earlier edition began has no row yet.
    pub fn edit(
        tables: &mut impl TablesMut,
        project: FileId,
        now: Time,
        edit: impl FnOnce(&mut Self),
    ) {
        let (key, (contents, drafts, let_go)) = (keys::remains(project), Default::default());
        let first = Self { project, began: now, contents, earliest: Time::NEVER, drafts, let_go };
        let mut remains = tables.row(&key).unwrap_or(first);
        edit(&mut remains);
        tables.put_row(&key, &remains);
    }

    fn heeds(&self, span: &Span) -> bool {
        self.let_go.get(&span.machine).is_none_or(|time| span.since > *time)
    }
}

/// The spans of those that may still have work to send.
fn holding_spans(tables: &impl Tables) -> Vec<Span> {
    let mut all = crate::strangers::with_their_spans(tables);
    all.retain(|it| !it.is_given_up && !is_succeeded(tables, it.machine));
    all
}

/// Whether its queue is now that of another id, which has said what it needs.
pub fn is_succeeded(tables: &impl Tables, machine: MachineId) -> bool {
    let heir = tables.row(&keys::heir(machine));
    let heir = heir.and_then(|it| member(tables, it).zip(span(tables, it)));
    heir.is_some_and(|(member, span)| span.since > member.joined)
}

#[derive(Serialize, Deserialize)]
struct Spared {
    root: BlockId,
    made: Time,
    parted: Parting,
    /// The purge gave up waiting for it to reach the bucket.
    #[serde(default)]
    is_unarchived: bool,
    /// Whose purge spares it. The seventh edition did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    project: Option<FileId>,
}

/// Whom one purge heeds.
struct Holders {
    machines: BTreeSet<MachineId>,
    /// The latest end of a span that has not moved on since the purge began.
    unheard_until: Option<Time>,
}

impl Holders {
    fn of(remains: &Remains, spans: &[Span]) -> Self {
        let heeded = || spans.iter().filter(|it| remains.heeds(it));
        let unheard_until =
            heeded().filter(|it| it.since <= remains.began).map(|it| it.until).max();
        Self { machines: heeded().map(|it| it.machine).collect(), unheard_until }
    }

    fn hold(&self, tables: &impl Tables, spared: &Spared) -> bool {
        self.unheard_until >= Some(spared.made)
            || tables.all(&keys::holders(spared.root)).iter().any(|it| self.machines.contains(it))
    }
}

struct Holds {
    by_purge: BTreeMap<FileId, Holders>,
    /// These two are for the rows of the seventh edition.
    spans: Vec<Span>,
    borrowed: BTreeSet<BlockId>,
}

impl Holds {
    fn of(tables: &impl Tables) -> Self {
        let (holding, pending) = (holding_spans(tables), tables.all::<Remains>(keys::REMAINS));
        let by_purge = pending.iter().map(|it| (it.project, Holders::of(it, &holding))).collect();
        Self { by_purge, spans: spans(tables), borrowed: seventh::borrowed_roots(tables) }
    }

    fn judge(&self, tables: &impl Tables, spared: &Spared) -> Sparing {
        let Some(holders) = spared.project.and_then(|it| self.by_purge.get(&it)) else {
            return match spared {
                it if it.is_unarchived && self.borrowed.contains(&it.root) => Sparing::Unarchived,
                it if it.is_held(tables, &self.spans) => Sparing::Held,
                _ => Sparing::Ended,
            };
        };
        match (holders.hold(tables, spared), spared.is_unarchived) {
            (true, true) => Sparing::Unarchived,
            (true, false) => Sparing::Held,
            (false, _) => Sparing::Ended,
        }
    }
}

/// Spares a content of a project that is being purged. The round that finds it unheld deletes it.
pub fn spare(
    tables: &mut impl TablesMut,
    (project, now): (FileId, Time),
    (root, made): (BlockId, Time),
    is_unarchived: bool,
) {
    let key = keys::spared_by(root, project);
    let old = tables.row::<Spared>(&key);
    Remains::edit(tables, project, now, |it| {
        it.contents += u64::from(old.is_none());
        it.earliest = it.earliest.min(made);
    });
    let made = old.as_ref().map_or(made, |it| it.made.min(made));
    let is_unarchived = is_unarchived || old.is_some_and(|it| it.is_unarchived);
    let (parted, project) = (Parting::default(), Some(project));
    tables.put_row(&key, &Spared { root, made, parted, is_unarchived, project });
}

/// A snapshot has shown some of what is spared until `time`, so only later renewals count.
pub fn note_shown(tables: &mut impl TablesMut, (project, now): (FileId, Time), time: Time) {
    Remains::edit(tables, project, now, |it| it.began = it.began.max(time));
}

/// What workstations have open or unsent, a workstation at a time. No version need have it, as after
/// a loss of history. Whatever a purge spares is left to that purge, which an admin can end.
pub fn held_roots(tables: &impl Tables, from: &Cursor) -> Page<BlockId> {
    let mut machines = BTreeSet::from_iter(holding_spans(tables).iter().map(|it| it.machine));
    let mut page = Page { items: Vec::new(), next: None };
    machines.retain(|it| it.0.to_be_bytes()[..] >= from.0[..]);
    for machine in machines {
        if page.items.len() >= MAX_HELD_ROOTS {
            page.next = Some(Cursor(machine.0.to_be_bytes().to_vec().into()));
            break;
        }
        let roots: Vec<BlockId> = tables.row(&keys::held_roots(machine)).unwrap_or_default();
        let is_unspared = |it: &BlockId| tables.first::<Spared>(&keys::spared(*it)).is_none();
        page.items.extend(roots.into_iter().filter(is_unspared));
    }
    page
}

pub fn spared_roots(tables: &impl Tables, which: Sparing, from: &Cursor) -> Page<BlockId> {
    let (holds, page) = (Holds::of(tables), tables.page::<Spared>(keys::SPARED, from));
    page.filter_map(|it| (holds.judge(tables, &it) == which).then_some(it.root))
}

pub fn forget_unheld(tables: &mut impl TablesMut, now: Time, roots: &[BlockId]) {
    let holds = Holds::of(tables);
    for root in roots {
        for (key, row) in tables.raw_rows(&keys::spared(*root), &[], usize::MAX) {
            let spared: Spared = decode(&row);
            if holds.judge(tables, &spared) == Sparing::Ended {
                tables.delete(&key);
                if let Some(project) = spared.project {
                    Remains::edit(tables, project, now, |it| it.contents -= 1);
                }
            }
        }
    }
}

fn is_draft_held(tables: &impl Tables, (machine, draft): (MachineId, u64)) -> bool {
    tables.get(&keys::held_draft(machine, draft)).is_some()
}

/// A round is opening, and will take the blocks of the drafts that have been released. Returns
/// whether any purge is pending.
pub fn forget_released_drafts(tables: &mut impl TablesMut) -> bool {
    let mut pending = tables.all::<Remains>(keys::REMAINS);
    for remains in &mut pending {
        remains.drafts.retain(|it| is_draft_held(tables, *it));
        tables.put_row(&keys::remains(remains.project), remains);
    }
    !pending.is_empty()
}

/// A round has ended with nothing left to do.
pub fn forget_finished(tables: &mut impl TablesMut) {
    for remains in tables.all::<Remains>(keys::REMAINS) {
        if remains.contents == 0 && remains.drafts.is_empty() {
            tables.delete(&keys::remains(remains.project));
        }
    }
}

/// Otherwise no renewal would count until the clock had caught up.
pub fn turn_back(tables: &mut impl TablesMut, now: Time) {
    for mut remains in tables.all::<Remains>(keys::REMAINS) {
        remains.began = remains.began.min(now);
        remains.let_go.values_mut().for_each(|time| *time = now.min(*time));
        tables.put_row(&keys::remains(remains.project), &remains);
    }
}

pub fn pending_purges(tables: &impl Tables) -> Vec<PendingPurge> {
    let spans = holding_spans(tables);
    let describe = |remains: Remains| {
        let Purge { project, name, .. } = tables.row(&keys::purge(remains.project))?;
        let is_spared = |root| tables.get(&keys::spared_by(root, project)).is_some();
        let mut awaited = BTreeMap::new();
        let drafts = remains.drafts.iter().filter(|it| is_draft_held(tables, **it));
        awaited.extend(drafts.map(|(machine, _)| (*machine, Awaited::InUse)));
        for span in spans.iter().filter(|it| remains.contents > 0 && remains.heeds(it)) {
            let roots = || tables.row::<Vec<BlockId>>(&keys::held_roots(span.machine));
            if span.since <= remains.began && remains.earliest <= span.until {
                awaited.insert(span.machine, Awaited::Unheard);
            } else if roots().into_iter().flatten().any(is_spared) {
                awaited.insert(span.machine, Awaited::InUse);
            }
        }
        Some(PendingPurge { project, name, awaited: awaited.into_iter().collect() })
    };
    tables.all(keys::REMAINS).into_iter().filter_map(describe).collect()
}
