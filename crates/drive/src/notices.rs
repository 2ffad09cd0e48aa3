//! What the person at this workstation is told. Programs show only an errno, so reasons go here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{self as ledger, DrivePath, OpId, Reservation, Time};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use crate::{Drive, Notice, Now, Task};

/// Each wording has its own bound, so that a flood of one sort pushes out no other.
pub(crate) const MAX_NOTICES_ALIKE: usize = 10_000;
/// Refusals share one, as each has failed a call too. The commonest reason makes the room.
const MAX_REFUSALS: usize = 100;
/// Some wordings hold a name or a path, so there is no end to those.
const MAX_NOTICES: usize = 50_000;
/// How the notice of a refused change begins.
pub const REFUSAL: &str = "was not changed: ";
/// Said of the folder that holds everything whose notices have had to go.
const OVERFLOW: &str = "holds files with more notices than can be listed; see `rushes history`";
const REFUSALS_OVERFLOW: &str = "has had more changes refused than can be listed";
/// One `rm -r` can be refused thousands of times, and the desktop should show that once.
const REFUSAL_POPUP_INTERVAL: Duration = Duration::from_secs(10);
/// Or a quarter of the term, if that is less.
const WARNING_BEFORE_END: Duration = Duration::from_secs(15 * 60);
/// The wall clock can jump, and a machine can sleep, so no timer is set further ahead than this.
const WARNING_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// Past this many pieces of colleagues' work, the oldest gets a notice of its own if it goes on.
const MAX_WORKS: usize = 256;

const DAY_MS: u64 = 24 * 3600 * 1000;

/// The hub's notices about one piece of a colleague's work, or a day's quiet ones, which are shown as one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Gathered {
    /// That of the one that is shown.
    number: u64,
    first: DrivePath,
    began: Time,
    others: u64,
}

#[derive(Default)]
pub(crate) struct Notices {
    pub gathered: Table<b'h', (MachineId, OpId), Gathered>,
    pub recent: Table<b'n', u64, Notice>,
    /// Their numbers by wording. It is built when the first one is added.
    alike: BTreeMap<String, BTreeSet<u64>>,
    next_refusal_popup: Duration,
}

impl Notices {
    /// Has an earlier notice stand for this one too. It does so only for what its user had saved by then.
    fn gather(&mut self, notice: &ledger::Notice) -> Option<()> {
        let gathered = self.gathered.edit(&group_of(notice)?)?;
        let is_covered = notice.part.is_none_or(|it| it.committed <= gathered.began);
        let shown = self.recent.get(&gathered.number).filter(|_| is_covered)?;
        gathered.others += 1;
        let (Gathered { number, first, others, .. }, mut shown) = (gathered.clone(), shown.clone());
        shown.path.0.truncate(shared_names(&shown.path, &notice.path));
        let what = match notice.kind {
            ledger::NoticeKind::InReplacedFolder => {
                "saves of yours, as someone else had put another folder in their folder's place"
            }
            ledger::NoticeKind::Superseded { .. } => {
                "files that were changed that day by programs that may not have had your latest work"
            }
            ledger::NoticeKind::MovedNewer => {
                "files that someone else had saved again before your move of them arrived"
            }
            ledger::NoticeKind::StayedBehind => {
                "saves of yours as new files, as someone else had moved the files that they were for"
            }
            ledger::NoticeKind::NotDeleted => {
                "files that were not deleted, as someone else had moved them"
            }
            _ => {
                "work of yours that was replaced or deleted, perhaps by someone who had not read it"
            }
        };
        shown.text =
            format!("holds {what}: {first} and {others} more; `rushes notices` lists them");
        self.remove(number);
        self.alike.entry(wording(&shown)).or_default().insert(number);
        self.recent.insert(number, shown);
        Some(())
    }

    /// `notice` has just been added.
    fn begin_gathering(&mut self, notice: ledger::Notice) -> Option<()> {
        let (key, number) = (group_of(&notice)?, *self.recent.last_key_value()?.0);
        self.gathered
            .insert(key, Gathered { number, first: notice.path, began: notice.time, others: 0 });
        let all = self.gathered.iter().filter(|_| self.gathered.len() > MAX_WORKS);
        let oldest = *all.min_by_key(|(_, it)| it.number)?.0;
        self.gathered.remove(&oldest).map(drop)
    }

    fn add(&mut self, notice: Notice) {
        if self.alike.is_empty() {
            for (number, notice) in self.recent.iter() {
                self.alike.entry(wording(notice)).or_default().insert(*number);
            }
        }
        let last = self.recent.last_key_value();
        let number = last.map_or(0, |(number, last)| {
            let is_repeat = (&last.path, &last.text) == (&notice.path, &notice.text);
            if is_repeat { *number } else { number + 1 }
        });
        let is_refusal = notice.text.starts_with(REFUSAL);
        let limit = if is_refusal { MAX_REFUSALS } else { MAX_NOTICES_ALIKE };
        let alike = self.alike.entry(wording(&notice)).or_default();
        alike.insert(number);
        self.recent.insert(number, notice);
        let oldest = match alike.len() > limit {
            true if is_refusal => self.oldest_of_commonest_refusal(),
            true => alike.first().copied(),
            false => self.recent.keys().nth(1).copied().filter(|_| self.recent.len() > MAX_NOTICES),
        };
        if let Some(oldest) = oldest {
            self.fold(oldest);
        }
    }

    fn oldest_of_commonest_refusal(&self) -> Option<u64> {
        let mut reasons = BTreeMap::<&str, (usize, Reverse<u64>)>::new();
        for number in self.alike.get(REFUSAL)? {
            reasons.entry(&self.recent.get(number)?.text).or_insert((0, Reverse(*number))).0 += 1;
        }
        reasons.into_values().max().map(|(_, oldest)| oldest.0)
    }

    fn remove(&mut self, number: u64) -> Option<Notice> {
        let notice = self.recent.remove(&number)?;
        let wording = wording(&notice);
        if self.alike.get_mut(&wording).is_some_and(|it| it.remove(&number) && it.is_empty()) {
            self.alike.remove(&wording);
        }
        Some(notice)
    }

    /// Has the notice of the overflow stand for one more.
    fn fold(&mut self, number: u64) {
        let Some(mut notice) = self.remove(number) else { return };
        let text = if notice.text.starts_with(REFUSAL) { REFUSALS_OVERFLOW } else { OVERFLOW };
        let earlier = self.alike.get(text).and_then(|it| it.first().copied());
        let shared = match earlier.and_then(|it| self.remove(it)) {
            Some(it) => shared_names(&it.path, &notice.path),
            None => notice.path.0.len().saturating_sub(1),
        };
        notice.path.0.truncate(shared);
        self.alike.entry(text.into()).or_default().insert(number);
        self.recent.insert(number, Notice { text: text.into(), ..notice });
    }
}

fn is_quiet(notice: &ledger::Notice) -> bool {
    matches!(notice.kind, ledger::NoticeKind::Superseded { .. })
}

/// A piece of work, or else a day, under an id that no machine has.
fn group_of(notice: &ledger::Notice) -> Option<(MachineId, OpId)> {
    match is_quiet(notice) {
        true => Some((MachineId(0), OpId { sequence: notice.time.0 / DAY_MS, ..OpId::NONE })),
        false => Some((notice.by.machine, notice.part?.work)),
    }
}

fn shared_names(one: &DrivePath, other: &DrivePath) -> usize {
    one.0.iter().zip(&other.0).take_while(|(a, b)| a == b).count()
}

fn refusal(now: Now, path: DrivePath, reason: &str) -> Notice {
    Notice { time: now.wall(), path, text: format!("{REFUSAL}{reason}") }
}

fn wording(notice: &Notice) -> String {
    match notice.text.starts_with(REFUSAL) {
        true => REFUSAL.into(),
        false => notice.text.replace(|it: char| it.is_ascii_digit(), ""),
    }
}

impl Drive {
    pub(crate) fn tell(&mut self, now: Now, path: DrivePath, text: impl Into<String>) {
        self.announce(Notice { time: now.wall(), path, text: text.into() });
    }

    /// With no popup.
    pub(crate) fn list_notice(&mut self, now: Now, path: DrivePath, text: impl Into<String>) {
        self.notices.add(Notice { time: now.wall(), path, text: text.into() });
    }

    pub(crate) fn announce(&mut self, notice: Notice) {
        self.tasks.push_back(Task::Notify(notice.clone()));
        self.notices.add(notice);
    }

    pub(crate) fn announce_hubs(&mut self, notice: ledger::Notice) {
        if self.notices.gather(&notice).is_none() {
            let (time, path, text) = (notice.time, notice.path.clone(), notice.kind.to_string());
            match is_quiet(&notice) {
                true => self.notices.add(Notice { time, path, text }),
                false => self.announce(Notice { time, path, text }),
            }
            self.notices.begin_gathering(notice);
        }
    }

    pub(crate) fn tell_refusal(&mut self, now: Now, path: DrivePath, reason: &str) {
        if now.steady < self.notices.next_refusal_popup {
            return self.list_refusal(now, path, reason);
        }
        self.notices.next_refusal_popup = now.steady + REFUSAL_POPUP_INTERVAL;
        self.announce(refusal(now, path, reason));
    }

    /// With no popup.
    pub(crate) fn list_refusal(&mut self, now: Now, path: DrivePath, reason: &str) {
        self.notices.add(refusal(now, path, reason));
    }

    pub(crate) fn unlist_refusal(&mut self, path: &DrivePath, reason: &str) {
        let Notices { recent, alike, .. } = &self.notices;
        let is_it = |it: &Notice| it.path == *path && it.text.strip_prefix(REFUSAL) == Some(reason);
        let refusals = alike.get(REFUSAL).into_iter().flatten().copied();
        for number in Vec::from_iter(refusals.filter(|it| recent.get(it).is_some_and(is_it))) {
            self.notices.remove(number);
        }
    }

    /// The mount has refused a change, as it could not tell which program asked.
    pub fn tell_of_unknown_program(&mut self, now: Now) {
        let reason = "this mount cannot see the program, so it could not check its saves; in a \
                      container, run the mount with `--pid=host`, or share the pod's process \
                      namespace";
        self.tell_refusal(now, DrivePath::default(), reason);
    }

    pub(crate) fn own_reservations(&self) -> impl Iterator<Item = &Reservation> {
        self.reservations.active.values().filter(|it| it.holder.machine == self.machine)
    }

    /// This is all that a workstation's clock decides about a reservation.
    pub(crate) fn warn_of_ending_reservations(&mut self, now: Now) {
        self.next_warning_check = None;
        let unwarned =
            self.own_reservations().filter(|it| !self.reservations.warned.contains(&it.id));
        for reservation in unwarned.cloned().collect::<Vec<_>>() {
            let margin = WARNING_BEFORE_END.min(reservation.until.since(reservation.granted) / 4);
            let wait = reservation.until.since(now.wall()).saturating_sub(margin);
            if wait.is_zero() {
                self.reservations.warned.insert(reservation.id);
                let text = format!(
                    "is reserved only until {}; extend that with `rushes reserve`, or saves that \
                     arrive later will become conflicts",
                    reservation.until
                );
                self.tell(now, reservation.path, text);
            } else {
                let time = now.steady + wait.min(WARNING_CHECK_INTERVAL);
                self.next_warning_check =
                    Some(self.next_warning_check.map_or(time, |it| it.min(time)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rushes_ledger::{Name, Time};

    use super::*;

    fn notice(path: &str, text: String) -> Notice {
        let path = DrivePath(path.split('/').map(|it| Name::new(it).unwrap()).collect());
        Notice { time: Time::ZERO, path, text }
    }

    #[test]
    fn t36_a_flood_of_refusals_leaves_those_for_other_reasons_and_says_that_it_was_cut() {
        let mut notices = Notices::default();
        notices.add(notice("q/f", format!("{REFUSAL}it is reserved")));
        for it in 0..3 * MAX_REFUSALS {
            notices.add(notice(&format!("p/{}/{it}", it % 2), format!("{REFUSAL}no access lists")));
        }
        assert_eq!(notices.recent.len(), MAX_REFUSALS + 1);
        let first = notices.recent.values().take(2).map(|it| format!("{} {}", it.path, it.text));
        let more = "/p has had more changes refused than can be listed";
        assert!(first.eq([format!("/q/f {REFUSAL}it is reserved"), more.into()]));
    }

    #[test]
    fn o18_a_flood_pushes_out_only_its_like_and_their_folder_is_still_named() {
        let mut notices = Notices::default();
        notices.add(notice("q/f", "has lost its history".into()));
        for it in 0..MAX_NOTICES_ALIKE + 50 {
            notices.add(notice(&format!("p/shot/{}/f", it % 7), format!("is version {it}")));
            notices.add(notice("p/f", format!("{REFUSAL}{it}")));
        }
        assert_eq!(notices.recent.len(), 3 + MAX_NOTICES_ALIKE + MAX_REFUSALS);
        let first = notices.recent.values().take(2).map(|it| format!("{} {}", it.path, it.text));
        assert!(first.eq(["/q/f has lost its history".into(), format!("/p/shot {OVERFLOW}")]));
    }
}
