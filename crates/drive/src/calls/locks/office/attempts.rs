//! Whom a desk must ask before it takes a lock, and when it has heard enough.
//!
//! There is no keeper, since a new one would know nothing. An attempt asks every colleague that may
//! hold a lock unknown to the hub. Of two that are asking, the higher id gives way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{FileId, OpId, Place, Spot};

use crate::state::tracked::Tracked;
use crate::{LockAnswer, LockObjection, Need};

/// By then the one that went first has the lock, or has been refused.
const GIVING_WAY: Duration = Duration::from_millis(50);
/// The runtime answers for a silent colleague sooner.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// An attempt whose program has not come back for this long is over: it may have been killed.
const MAX_ABSENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub(super) struct Wanted {
    pub spot: Spot,
    /// `None` if the lock is the name itself.
    pub file: Option<FileId>,
    /// The operation that had asked the hub for that name, and is still queued.
    pub making: Option<OpId>,
    /// As in [`crate::LockQuestion`].
    pub may_share: bool,
}

#[derive(Default)]
pub(super) struct Attempts {
    pub in_reach: Tracked<MachineId, ()>,
    /// Those of them that may be adrift, each with the number from which its answers can say otherwise.
    unsure: BTreeMap<MachineId, u64>,
    /// Their refusals do not count.
    ignored: BTreeSet<MachineId>,
    all: BTreeMap<u64, Attempt>,
    /// Attempts, questions and doubts are numbered in one order.
    last_number: u64,
}

struct Attempt {
    lock: Wanted,
    stage: Stage,
    ends_at: Duration,
}

enum Stage {
    /// Each colleague that has been asked, with its question's number until it has answered.
    Asking(BTreeMap<MachineId, Option<u64>>),
    GivingWay {
        until: Duration,
    },
    Refused(MachineId, LockObjection),
}

pub(super) enum Progress {
    /// The attempt is over, so take the lock or ask the hub before anything else happens.
    Clear,
    /// With the questions to send, and their numbers.
    Waiting(Need, Vec<(MachineId, u64)>),
    Refused(MachineId, LockObjection),
}

impl Wanted {
    pub fn name(place: &Place) -> Self {
        Self { spot: place.spot(), file: None, making: None, may_share: false }
    }

    fn is(&self, other: &Self) -> bool {
        match (self.file, other.file) {
            (Some(one), Some(another)) => one == another || self.spot == other.spot,
            (one, another) => one == another && self.spot == other.spot,
        }
    }
}

impl Attempts {
    pub fn has_nobody_to_ask(&self) -> bool {
        self.unsure.is_empty() && self.all.is_empty()
    }

    pub fn set_in_reach(&mut self, now_in_reach: BTreeSet<MachineId>) {
        let before = BTreeSet::from_iter(self.in_reach.keys().copied());
        for gone in before.difference(&now_in_reach) {
            self.in_reach.remove(gone);
            self.unsure.remove(gone);
        }
        now_in_reach.difference(&before).for_each(|it| self.doubt(*it));
    }

    /// It may be adrift, whatever answer of its is on the way.
    pub fn doubt(&mut self, colleague: MachineId) {
        self.last_number += 1;
        if !self.in_reach.contains_key(&colleague) {
            self.in_reach.insert(colleague, ());
        }
        self.unsure.insert(colleague, self.last_number);
    }

    /// As [`Self::doubt`], and the attempts under way ask it again.
    pub fn handle_greeting(&mut self, colleague: MachineId) {
        self.doubt(colleague);
        for attempt in self.all.values_mut() {
            if let Stage::Asking(asked) = &mut attempt.stage {
                asked.remove(&colleague);
            }
        }
    }

    /// What was asked with the hub in mind is asked again.
    pub fn handle_offline(&mut self) {
        self.all.clear();
        self.in_reach.clone().into_keys().for_each(|it| self.doubt(it));
    }

    /// The hub decides again for the names that it had been asked for.
    pub fn handle_online(&mut self) {
        self.ignored.clear();
        self.all.retain(|_, it| it.lock.making.is_none());
    }

    pub fn ignore(&mut self, colleague: MachineId) {
        self.ignored.insert(colleague);
    }

    pub fn advance(
        &mut self,
        now: Duration,
        lock: Wanted,
        may_contest: impl Fn(MachineId) -> bool,
    ) -> Progress {
        let number = self.find(now, &lock).unwrap_or(self.last_number + 1);
        let stage = self.all.remove(&number).map(|it| it.stage);
        self.last_number = self.last_number.max(number);
        let mut questions = Vec::new();
        let (stage, until) = match stage {
            Some(Stage::Refused(by, objection)) => return Progress::Refused(by, objection),
            Some(Stage::GivingWay { until }) if now < until => (Stage::GivingWay { until }, until),
            stage => {
                let mut asked =
                    if let Some(Stage::Asking(it)) = stage { it } else { BTreeMap::new() };
                for colleague in self.unsure.keys().copied().filter(|it| may_contest(*it)) {
                    asked.entry(colleague).or_insert_with(|| {
                        self.last_number += 1;
                        questions.push((colleague, self.last_number));
                        Some(self.last_number)
                    });
                }
                if asked.values().all(Option::is_none) {
                    return Progress::Clear;
                }
                (Stage::Asking(asked), now + MAX_WAIT)
            }
        };
        self.all.insert(number, Attempt { lock, stage, ends_at: now + MAX_ABSENCE });
        Progress::Waiting(Need::Colleagues { attempt: number, until }, questions)
    }

    /// Whether the call that waits for it until then is worth making again.
    pub fn has_news(&self, attempt: u64, waits_until: Duration) -> bool {
        match self.all.get(&attempt).map(|it| &it.stage) {
            Some(Stage::Asking(asked)) => asked.values().all(Option::is_none),
            Some(Stage::GivingWay { until }) => *until != waits_until,
            Some(Stage::Refused(..)) | None => true,
        }
    }

    /// The name that a question is about, if its attempt still waits for the answer.
    pub fn subject_of(&self, (colleague, number): (MachineId, u64)) -> Option<Spot> {
        let is_its = |it: &&Attempt| matches!(&it.stage, Stage::Asking(asked) if asked.get(&colleague) == Some(&Some(number)));
        self.all.values().find(is_its).map(|it| it.lock.spot.clone())
    }

    /// `None` if the colleague is silent, which passes it over.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        (colleague, number): (MachineId, u64),
        answer: Option<LockAnswer>,
    ) {
        let is_current = self.unsure.get(&colleague).is_some_and(|since| *since < number);
        if answer == Some(LockAnswer::NotAdrift) && is_current {
            self.unsure.remove(&colleague);
            self.ignored.remove(&colleague);
        }
        for attempt in self.all.values_mut() {
            let Stage::Asking(asked) = &mut attempt.stage else { continue };
            if asked.get_mut(&colleague).and_then(|it| it.take_if(|it| *it == number)).is_none() {
                continue;
            }
            match answer {
                Some(LockAnswer::GiveWay) => {
                    attempt.stage = Stage::GivingWay { until: now + GIVING_WAY }
                }
                Some(LockAnswer::Refused(objection)) if !self.ignored.contains(&colleague) => {
                    attempt.stage = Stage::Refused(colleague, objection)
                }
                _ => {}
            }
            return;
        }
    }

    /// A colleague wants the lock too. Returns whether it must give way. If it `goes_first`, this desk does,
    /// even if it has had all its answers.
    pub fn contest(&mut self, now: Duration, lock: &Wanted, goes_first: bool) -> bool {
        self.end_abandoned(now);
        let rivals = self.all.values_mut().filter(|it| it.lock.is(lock));
        let mut asking = rivals.filter(|it| matches!(it.stage, Stage::Asking(_))).peekable();
        let must_give_way = !goes_first && asking.peek().is_some();
        if goes_first {
            asking.for_each(|it| it.stage = Stage::GivingWay { until: now + GIVING_WAY });
        }
        must_give_way
    }

    /// The operation for which an attempt at that name is under way.
    pub fn unconfirmed(&mut self, now: Duration, lock: &Wanted) -> Option<OpId> {
        self.find(now, lock).and_then(|it| self.all[&it].lock.making)
    }

    pub fn end(&mut self, lock: &Wanted) {
        self.all.retain(|_, it| !it.lock.is(lock));
    }

    fn find(&mut self, now: Duration, lock: &Wanted) -> Option<u64> {
        self.end_abandoned(now);
        self.all.iter().find(|(_, it)| it.lock.is(lock)).map(|(number, _)| *number)
    }

    fn end_abandoned(&mut self, now: Duration) {
        self.all.retain(|_, it| now < it.ends_at);
    }
}
