//! What the hub knows to be on its way back, from what workstations recall and from who has returned.

use std::time::Duration;

use rushes_format::Role;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::keys;
use crate::access::{Caller, members};
use crate::apply::recovery::Recovery;
use crate::apply::{Step, invalid};
use crate::rows::{Rows, RowsMut};
use crate::tree::Tree;
use crate::{
    Change, Content, Deed, Fate, FileId, Member, OpId, Recollection, Refusal, Submission, Tables,
    TablesMut, Time,
};

/// As long as a workstation waits, by default, for a change that its own followed.
const RESOLVE_WAIT: Duration = Duration::from_secs(10 * 60);
/// Longer than a workstation pauses between changes that it is sending again.
const RESENDING_PAUSE: Duration = Duration::from_secs(3);
/// Searches of a history step through a gap, and a workstation's word sets its size.
const MAX_SKIPPED_VERSIONS: u64 = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Awaited {
    /// It counts only in the recovery that began then.
    began: Time,
    latest: Recollection,
    /// No number up to this one is given to a new item of its history.
    versions: u64,
}

/// The workstations that have made changes, and have sent nothing since a loss of the last week.
pub fn awaited_after_loss(tables: &impl Tables, now: Time) -> Vec<String> {
    const WEEK: Duration = Duration::from_secs(7 * 24 * 60 * 60);
    let Recovery { began, is_given_up, .. } = tables.row(keys::RECOVERY).unwrap_or_default();
    let is_awaited = |it: &Member| {
        (it.role, it.revoked, is_given_up) == (Role::Workstation, None, false)
            && now.since(began) < WEEK
            && tables.row(&keys::resending(it.id)).is_none_or(|heard: Time| heard < began)
            && tables.first::<IgnoredAny>(&keys::verdicts(it.id)).is_some()
    };
    members(tables).into_iter().filter(is_awaited).map(|it| it.name).collect()
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn note_return_of(&mut self, caller: &Caller) {
        // It may have been dated by a clock that was ahead.
        self.turn_recovery_back();
        let (began, key) = (self.recovery().began, keys::resending(caller.author.machine));
        if began > self.tables.row(&key).unwrap_or_default() {
            self.tables.put_row(&key, &self.now());
        }
    }

    /// The workstations that have not been heard since history was lost, or were still sending
    /// within `quiet`.
    pub(super) fn those_not_back(&self, quiet: Duration) -> impl Iterator<Item = Member> {
        let began = self.recovery().began;
        members(self.tables).into_iter().filter(move |member| {
            let heard: Option<Time> = self.tables.row(&keys::resending(member.id));
            let is_back = heard.is_some_and(|at| at >= began && self.now().since(at) >= quiet);
            member.role == Role::Workstation && member.revoked.is_none() && !is_back
        })
    }

    /// Whether a workstation has been revoked since history was lost, and the others have had time to
    /// send theirs. Those who saw a file go do not know who deleted it.
    pub(super) fn is_only_the_revoked_awaited(&self) -> bool {
        let Recovery { began, has_revoked, .. } = self.recovery();
        has_revoked
            && (self.now() >= began + RESOLVE_WAIT
                || !self.those_not_back(RESENDING_PAUSE).any(|it| self.has_ever_submitted(&it)))
    }

    /// A machine that only caches, or only reads, is never heard.
    fn has_ever_submitted(&self, member: &Member) -> bool {
        self.tables.first::<IgnoredAny>(&keys::verdicts(member.id)).is_some()
    }

    pub(super) fn want(&mut self, deed: Deed) {
        if !self.has_decided(deed) && !self.is_wanted(deed) {
            self.tables.put_row(&keys::wanted(deed.machine, deed.op), &());
        }
    }

    pub(super) fn is_wanted(&self, deed: Deed) -> bool {
        self.tables.get(&keys::wanted(deed.machine, deed.op)).is_some()
    }

    /// For something of which the hub has only an older state.
    pub(super) fn note_awaited(&mut self, caller: &Caller, recollection: &Recollection) {
        let (file, age, versions) = match *recollection {
            Recollection::File { file, age, versions } => (file, age, versions),
            Recollection::Departure { file, age, .. } => (file, age, 0),
            _ => return,
        };
        age.changed.iter().for_each(|stamp| self.want(stamp.by));
        let Some(stored) = self.visible(caller, file) else { return };
        let (began, key) = (self.recovery().began, keys::awaited(stored.entry.id));
        let old: Option<Awaited> = self.tables.row(&key);
        let versions = versions.min(stored.history_length + MAX_SKIPPED_VERSIONS);
        let versions = versions.max(old.as_ref().map_or(0, |it| it.versions));
        let is_later = |it: &Recollection| match it {
            Recollection::File { age: other, .. } => age.time() < other.time(),
            Recollection::Departure { age: other, .. } => age.time() <= other.time(),
            _ => false,
        };
        let earlier = old.filter(|it| it.began == began).map(|it| it.latest).filter(is_later);
        let latest = earlier.unwrap_or_else(|| recollection.clone());
        self.tables.put_row(&key, &Awaited { began, latest, versions });
    }

    /// A lost history may have carried out this refused change, though its author never heard.
    /// Nobody remembers it, so it can leave no stamp. Those who wait for it are prompted to ask.
    pub(super) fn note_survivors(&mut self, caller: &Caller, change: &Change) {
        let began = self.recovery().began;
        if began == Time::ZERO {
            return;
        }
        for stored in self.survivors(caller, change) {
            if matches!(change, Change::Clear(_) | Change::DeleteFolder { .. }) {
                self.tables.put_row(&keys::survivor(stored.entry.id), &began);
            }
            if self.tables.get(&keys::awaited(stored.entry.id)).is_some() {
                self.touch(Some(&stored), &stored);
            }
        }
    }

    /// Whether the file was seen to go when it was as it is now, which choosing `side` would do.
    pub(super) fn awaits_deletion_by(&mut self, caller: &Caller, file: FileId, side: OpId) -> bool {
        let Some(entry) = self.visible(caller, file).map(|it| it.entry) else { return false };
        let awaited = self.tables.row::<Awaited>(&keys::awaited(entry.id));
        let latest = awaited.filter(|it| it.began == self.recovery().began).map(|it| it.latest);
        entry.sides.iter().any(|it| it.op == side && it.content.is_none())
            && matches!(latest, Some(Recollection::Departure { age, .. }) if age.is_same(entry.age()))
    }

    pub(super) fn has_survived(&self, file: FileId) -> bool {
        self.tables.row(&keys::survivor(file)) == Some(self.recovery().began)
    }

    /// The number of the version that had `number` and `content` in a lost history.
    pub(in crate::apply) fn number_now(
        &self,
        file: FileId,
        number: u64,
        content: Option<&Content>,
    ) -> Result<u64, Refusal> {
        let Some((content, stored)) = content.zip(self.tables.stored(file)) else {
            return Ok(number);
        };
        let same = self.tables.version(stored.entry.id, number);
        let mut all = same.into_iter().chain(self.tables.history_backwards(&stored));
        all.find(|it| it.content.as_ref() == Some(content))
            .map(|it| it.number)
            .ok_or(Refusal::NotFound)
    }

    /// The number after which the file's next item of history comes. A change that returns to its
    /// old place gets its old number, and no other gets one that a workstation has shown.
    pub(in crate::apply) fn last_number(&self, file: FileId, history_length: u64) -> u64 {
        if !self.is_fifth() || history_length == 0 || self.is_returning_in_order() {
            return history_length;
        }
        let awaited: Option<Awaited> = self.tables.row(&keys::awaited(file));
        history_length.max(awaited.map_or(0, |it| it.versions))
    }

    /// A command goes by what the hub has, so a new one must not come before a lost change to its file.
    pub(super) fn require_nothing_awaited(
        &mut self,
        caller: &Caller,
        sent: &Submission,
    ) -> Result<(), Refusal> {
        let (file, is_resolve) = match sent.operation.change {
            Change::Resolve { file, .. } => (file, true),
            Change::Restore { file, .. } => (file, false),
            _ => return Ok(()),
        };
        let recovery = self.recovery();
        let is_over = recovery.is_given_up || recovery.began == Time::ZERO;
        if is_over || sent.resent.is_some() || self.is_returning_in_order() {
            return Ok(());
        }
        let Some(stored) = self.visible(caller, file) else { return Ok(()) };
        let awaited = self.tables.row::<Awaited>(&keys::awaited(stored.entry.id));
        let awaited = awaited.filter(|it| it.began == recovery.began);
        if awaited.is_some_and(|it| self.fate(caller, &it.latest) == Fate::Missing) {
            return Err(invalid(
                "the hub has lost changes to it; try again when they are back, or after \
                 `rushes admin give-up`",
            ));
        }
        let until = recovery.began + RESOLVE_WAIT;
        let is_old = stored.entry.age().time() < recovery.began;
        if is_resolve
            && is_old
            && self.now() < until
            && let Some(Member { name, .. }) =
                self.those_not_back(RESENDING_PAUSE).find(|it| self.has_ever_submitted(it))
        {
            return Err(invalid(format!(
                "the hub has lost history, and {name} may have resolved it; try again a few seconds \
                 after that has sent its changes, or after {until}"
            )));
        }
        Ok(())
    }
}
