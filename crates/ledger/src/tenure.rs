//! Whether a version may expire. Previews, the collector's survey and expiry itself all ask here.

use std::time::Duration;

use rushes_format::{BlockId, MachineId, Role};

use crate::access::{member, members};
use crate::limits::{MAX_HISTORY_SEARCH, MIN_RETENTION, RETENTION_NOTICE, bound};
use crate::rows::Rows;
use crate::tree::{Lineage, Stored, Tree};
use crate::{
    Collection, FileId, Member, Policy, Purge, Retention, Rules, Snapshot, SnapshotState, Span,
    Tables, Tenure, Time, Version, VersionId, VersionKind, keys,
};

const DAY_MS: u64 = 24 * 3600 * 1000;

pub fn collection(tables: &impl Tables) -> Option<Collection> {
    Some(Collection { recovered: crate::loss_noted_at(tables), ..tables.row(keys::COLLECTION)? })
}

/// Whether a snapshot has it, other than one that is being cleared.
pub fn is_frozen(tables: &impl Tables, version: VersionId) -> bool {
    let all = tables.all(&keys::freezers(version)).into_iter();
    all.filter_map(|id| tables.row::<Snapshot>(&keys::snapshot(id)))
        .any(|it| it.state != SnapshotState::Dropped)
}

/// A snapshot belongs to the project that its folder is in now. Its row names the one where it was taken.
pub fn project_of_snapshot(tables: &impl Tables, rules: Rules, snapshot: &Snapshot) -> FileId {
    if rules >= Rules::Ninth {
        let folder = tables.stored(snapshot.scope);
        return folder.map_or(snapshot.project, |it| tables.project_of_stored(&it));
    }
    let lineage = (rules >= Rules::Seventh).then(|| tables.lineage(snapshot.scope));
    lineage.and_then(|it| it.ids.first().copied()).unwrap_or(snapshot.project)
}

/// When a file came to its project, if that project's retention does not apply to it yet.
pub fn recent_arrival(
    tables: &impl Tables,
    above: &Lineage,
    file: FileId,
    now: Time,
) -> Option<Time> {
    let times = above.ids.iter().chain([&file]).filter_map(|it| tables.row(&keys::arrival(*it)));
    times.max().filter(|arrived: &Time| now < *arrived + RETENTION_NOTICE)
}

pub fn is_purged(tables: &impl Tables, project: FileId) -> bool {
    tables.row::<Purge>(&keys::purge(project)).is_some_and(|it| it.has_begun())
}

/// `None` for a machine that is no workstation.
pub fn span(tables: &impl Tables, machine: MachineId) -> Option<Span> {
    span_of(tables, &member(tables, machine)?)
}

pub fn spans(tables: &impl Tables) -> Vec<Span> {
    members(tables).iter().filter_map(|it| span_of(tables, it)).collect()
}

/// One that has never renewed holds everything since it joined.
fn span_of(tables: &impl Tables, member: &Member) -> Option<Span> {
    let Member { id: machine, joined, role, .. } = *member;
    let first =
        Span { machine, since: joined, until: Time::NEVER, renewed: joined, is_given_up: false };
    let span = tables.row(&keys::span(machine)).unwrap_or(first);
    let until = span.until.min(member.revoked.unwrap_or(Time::NEVER));
    (role == Role::Workstation).then_some(Span { until, ..span })
}

/// An image of a disk builds on what it shows for a week, and looks like a machine that was only
/// switched off. The disk's later self may have renewed meanwhile, but not after that week.
fn earliest_image(tables: &impl Tables, span: &Span) -> Time {
    let joined = member(tables, span.machine).map_or(Time::ZERO, |it| it.joined);
    let imaged = Time(span.since.0.saturating_sub(MIN_RETENTION.as_millis() as u64));
    imaged.max(joined).min(span.since)
}

pub struct Appraiser {
    pub rules: Rules,
    now: Time,
    /// No conflict that ended without a record did so later.
    began: Time,
    pub spans: Vec<Span>,
    /// For each of them. An image can edit what was current, and copies nothing from a snapshot.
    images: Vec<Time>,
}

impl Appraiser {
    pub fn new(tables: &impl Tables, rules: Rules) -> Self {
        let (now, mut spans) = (crate::time(tables), crate::strangers::with_their_spans(tables));
        spans.retain(|it| !it.is_given_up);
        // Those that are away are the ones to name.
        spans.sort_by_key(|it| it.until);
        let image =
            |it: &Span| if rules >= Rules::Ninth { earliest_image(tables, it) } else { it.since };
        let images = spans.iter().map(image).collect();
        Self { rules, now, began: collection(tables).map_or(now, |it| it.began), spans, images }
    }

    /// Under `trial`, or else under its project's retention.
    pub fn tenure(
        &self,
        tables: &impl Tables,
        (file, version, root): (&Stored, &Version, BlockId),
        trial: Option<Retention>,
    ) -> Tenure {
        self.appraise(tables, (file, version, Some(root)), trial)
    }

    pub fn tenure_without_blocks(
        &self,
        tables: &impl Tables,
        file: &Stored,
        item: &Version,
    ) -> Tenure {
        self.appraise(tables, (file, item, None), None)
    }

    fn appraise(
        &self,
        tables: &impl Tables,
        (file, version, root): (&Stored, &Version, Option<BlockId>),
        trial: Option<Retention>,
    ) -> Tenure {
        let is_shown = file.is_live() && file.entry.shows(version.number);
        let id = VersionId(file.entry.id, version.number);
        if is_shown || is_frozen(tables, id) {
            return Tenure::Kept;
        }
        let above = tables.lineage(file.entry.parent);
        let project =
            if file.is_live() { above.project_of(&file.entry) } else { tables.keeper_of(file) };
        if is_purged(tables, project) {
            return Tenure::Due;
        }
        let chosen = || Some(tables.row::<Policy>(&keys::policy(project))?.in_force(self.now));
        let rule = trial.or_else(chosen);
        let Some(ended) = rule.and_then(|rule| self.end_if_past(tables, file, version, rule))
        else {
            return Tenure::Kept;
        };
        if root.and_then(|root| tables.get(&keys::unarchived(root))).is_some()
            || trial.is_none() && recent_arrival(tables, &above, id.0, self.now).is_some()
        {
            return Tenure::Kept;
        }
        // A clock that has since been turned back may have dated it after its end.
        let made = version.committed.min(ended);
        let last_shown = ended.max(self.last_in_snapshot(tables, id));
        let covers = |(span, image): &(&Span, &Time)| {
            (span.since <= last_shown || **image <= ended) && made <= span.until
        };
        let covering = self.spans.iter().zip(&self.images).find(covers);
        let holder =
            covering.map(|it| it.0.machine).or_else(|| tables.first(&keys::holders(root?)));
        holder.map_or(Tenure::Due, Tenure::Held)
    }

    /// A workstation may have opened or copied it until then. Zero if it has been in none.
    pub fn last_in_snapshot(&self, tables: &impl Tables, id: VersionId) -> Time {
        match self.rules >= Rules::Seventh && tables.first::<u64>(&keys::freezers(id)).is_some() {
            true => self.now,
            false => tables.row(&keys::thawed(id)).unwrap_or(Time::ZERO),
        }
    }

    /// When a version was last shown, if that is longer ago than `rule` keeps it.
    fn end_if_past(
        &self,
        tables: &impl Tables,
        file: &Stored,
        version: &Version,
        rule: Retention,
    ) -> Option<Time> {
        let id = file.entry.id;
        let daily = |ended: Time| match version.committed.0 / DAY_MS == ended.0 / DAY_MS {
            // With no daily term chosen, it is that of versions.
            false if rule.daily > rule.versions => rule.daily,
            _ => Duration::ZERO,
        };
        // Earlier editions gave a deleted version one term, by its file's present state.
        let also = |term| if self.rules >= Rules::Seventh { term } else { Duration::ZERO };
        let (ended, term) = match (&file.deleted, version.kind) {
            (Some(deletion), _) if file.entry.version == version.number => {
                (deletion.committed, rule.trash.max(also(daily(deletion.committed))))
            }
            (_, VersionKind::Side(_)) => {
                (tables.row(&keys::side_ended(id)).unwrap_or(self.began), rule.versions)
            }
            (_, kind) if !kind.took_effect() => (version.committed, rule.versions),
            _ => {
                let later =
                    (version.number + 1..=file.history_length).take(bound(MAX_HISTORY_SEARCH));
                let mut later = later.filter_map(|number| tables.version(id, number));
                let next = later.find(|it| it.kind.took_effect())?;
                let trash =
                    if next.kind == VersionKind::Deleted { rule.trash } else { Duration::ZERO };
                (next.committed, rule.versions.max(daily(next.committed)).max(also(trash)))
            }
        };
        (self.now.since(ended) > term).then_some(ended)
    }
}
