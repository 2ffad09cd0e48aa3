//! Which machines share this one's switch, learnt from the queues that transfers build.
//!
//! An idle trunk cannot be told from no trunk, and does no harm. A full one delays everything that
//! crosses it. So when transfers turn slow, a few machines each time some echoes from everybody.
//! Those that keep answering promptly while others keep answering late are on the asker's side of
//! every full link, and it tells the office so.
//!
//! Pure. Call `handle_*` as things happen and at [`Nearness::next_timeout`], then drain `poll_*`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::datagram::MACHINES_PER_FINDING;
use crate::roster::split_mix;

/// A port is busy for a block at a time, and a full trunk all the time. Several rounds tell which.
const ROUNDS: usize = 4;
const ROUND_SPACING: Duration = Duration::from_millis(12);
/// After the last round, a survey waits up to this many spacings for most peers to be heard.
const MAX_WAITS: usize = 20;
const UNHEARD_DIVISOR: usize = 16;
/// Less than this is no queue: a third of a megabyte at 10 Gbit/s.
const MIN_QUEUE: Duration = Duration::from_micros(250);
/// An echo is late if it takes this fraction of the delay that the far machines show.
const LATE_DIVISOR: u32 = 5;
/// If less than this fraction of the office is late, it is their own ports that are full.
const FAR_SHARE_DIVISOR: usize = 7;
/// A reader prefers its own switch, so in a smaller group it would depend on one or two links. A real
/// switch with so few machines costs its trunk three copies at most.
const MIN_GROUP: usize = 4;
/// How many machines survey, when every machine of an office reports slow transfers once.
const SURVEYORS: f64 = 16.0;
/// Each survey heard of makes another less likely, until it has faded.
const SURVEYS_TO_HALVE_CHANCE: f64 = 4.0;
const SURVEY_HALF_LIFE: Duration = Duration::from_secs(2);
/// Time for a finding to drain the queues, before slow transfers mean that it was wrong.
const TRIAL_TIME: Duration = Duration::from_millis(300);
/// A survey lumps together the switches whose trunks happen not to be full. So a much larger group
/// replaces a smaller one only when that is this old, or this old if confirmed.
const FINER_GROUP_TIME: Duration = Duration::from_secs(1);
const CONFIRMED_GROUP_TIME: Duration = Duration::from_secs(10 * 60);
/// Busy ports and processors put other machines in each wrong finding, and the right one recurs. So
/// a group counts for more if that very one is among a machine's last few, up to a point.
const FINDINGS_REMEMBERED: usize = 12;
const MAX_REPEATS: usize = 3;

/// Names a group of machines with no narrow link between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Switch(u64);

pub type Switches = BTreeMap<MachineId, Switch>;

impl Switch {
    /// Letter case and surrounding spaces make no difference.
    pub fn named(name: &str) -> Self {
        let hash = blake3::hash(name.trim().to_lowercase().as_bytes());
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sounding {
    Probe {
        round: u8,
        sent_at: Duration,
    },
    /// `held` is how long the probe waited for this answer. Until it is stamped, when the probe came.
    Echo {
        round: u8,
        sent_at: Duration,
        held: Duration,
    },
    /// These are among the `count` machines on `switch`.
    Found {
        switch: Switch,
        count: usize,
        machines: Vec<MachineId>,
    },
}

impl Sounding {
    /// As it leaves at `time`.
    pub fn stamped(self, time: Duration) -> Self {
        match self {
            Self::Probe { round, .. } => Self::Probe { round, sent_at: time },
            Self::Echo { round, sent_at, held } => {
                Self::Echo { round, sent_at, held: time.saturating_sub(held) }
            }
            found => found,
        }
    }
}

#[derive(Clone, Copy)]
struct Group {
    switch: Switch,
    count: usize,
    found_at: Duration,
    /// Two surveys in a row found much the same machines, which busy ports and processors do not cause.
    is_confirmed: bool,
    /// How often exactly these machines had lately been found.
    repeats: usize,
}

/// What has been found of one machine.
struct Seat {
    standing: Group,
    /// The latest first.
    lately: VecDeque<Group>,
}

impl Group {
    fn replaces(&self, standing: &Self) -> bool {
        let is_much_larger = |this: &Self, that: &Self| 2 * this.count > 3 * that.count;
        let time = if standing.is_confirmed { CONFIRMED_GROUP_TIME } else { FINER_GROUP_TIME };
        let is_old = |time| self.found_at >= standing.found_at + time;
        if is_much_larger(self, standing) {
            self.is_confirmed && is_old(time)
        } else if is_much_larger(standing, self) {
            true
        } else if self.repeats != standing.repeats && !is_old(CONFIRMED_GROUP_TIME) {
            self.repeats > standing.repeats
        } else {
            self.is_confirmed || !standing.is_confirmed
        }
    }
}

fn is_most(part: usize, whole: usize) -> bool {
    5 * part >= 4 * whole
}

struct Survey {
    due: Duration,
    rounds: usize,
    round_trips: BTreeMap<MachineId, [Option<Duration>; ROUNDS]>,
}

pub(crate) struct Nearness {
    me: MachineId,
    rng: SmallRng,
    groups: BTreeMap<MachineId, Seat>,
    has_changed: bool,
    survey: Option<Survey>,
    findings: Option<Vec<MachineId>>,
    /// A fading count, and when it was last brought up to date.
    surveys_heard: (f64, Duration),
    outbox: VecDeque<(MachineId, Sounding)>,
}

impl Nearness {
    pub fn new(me: MachineId, seed: u64) -> Self {
        let (groups, has_changed, survey, findings, surveys_heard, outbox) = Default::default();
        Self {
            me,
            rng: SmallRng::seed_from_u64(seed),
            groups,
            has_changed,
            survey,
            findings,
            surveys_heard,
            outbox,
        }
    }

    /// Every machine's switch, if any has changed since this was last asked. Later findings take
    /// machines out of earlier groups, so a group's size is what is left of it.
    pub fn poll_switches(&mut self) -> Option<Switches> {
        std::mem::take(&mut self.has_changed).then_some(())?;
        let switches = self.groups.iter().map(|(machine, seat)| (*machine, seat.standing.switch));
        let mut sizes = BTreeMap::<Switch, usize>::new();
        switches.clone().for_each(|(_, switch)| *sizes.entry(switch).or_default() += 1);
        Some(switches.filter(|(_, switch)| sizes[switch] >= MIN_GROUP).collect())
    }

    pub fn keep_only(&mut self, is_member: impl Fn(MachineId) -> bool) {
        let count = self.groups.len();
        self.groups.retain(|machine, _| is_member(*machine));
        self.has_changed |= self.groups.len() < count;
    }

    pub fn next_timeout(&self) -> Option<Duration> {
        self.survey.as_ref().map(|survey| survey.due)
    }

    /// Each must be [`Sounding::stamped`] as it leaves.
    pub fn poll_transmit(&mut self) -> Option<(MachineId, Sounding)> {
        self.outbox.pop_front()
    }

    /// Sends one probe that is no part of a survey.
    pub fn probe(&mut self, peer: MachineId, round: u8) {
        self.outbox.push_back((peer, Sounding::Probe { round, sent_at: Duration::ZERO }));
    }

    /// After a survey, every peer that answered, the promptest first.
    pub fn poll_findings(&mut self) -> Option<Vec<MachineId>> {
        self.findings.take()
    }

    /// One survey serves a whole switch, so most machines leave it to another.
    pub fn handle_slow_transfers(&mut self, peers: Vec<MachineId>, now: Duration) {
        let damping = 1.0 + self.surveys_heard(now) / SURVEYS_TO_HALVE_CHANCE;
        let chance = SURVEYORS / damping / peers.len().max(1) as f64;
        let is_on_trial =
            self.groups.get(&self.me).is_some_and(|it| now < it.standing.found_at + TRIAL_TIME);
        if !is_on_trial && self.rng.random_bool(chance.min(1.0 / damping)) {
            self.begin_survey(peers, now);
        }
    }

    pub fn begin_survey(&mut self, peers: Vec<MachineId>, now: Duration) {
        if self.survey.is_none() {
            let round_trips = peers.into_iter().map(|peer| (peer, [None; ROUNDS])).collect();
            self.survey = Some(Survey { due: now, rounds: 0, round_trips });
            self.surveys_heard = (self.surveys_heard(now) + 1.0, now);
        }
    }

    /// `arrived_at` is on the clock that stamps probes.
    pub fn handle(
        &mut self,
        from: MachineId,
        sounding: Sounding,
        arrived_at: Duration,
        now: Duration,
    ) {
        match sounding {
            Sounding::Probe { round, sent_at } => {
                self.surveys_heard = (self.surveys_heard(now) + f64::from(round == 0), now);
                self.outbox.push_back((from, Sounding::Echo { round, sent_at, held: arrived_at }));
            }
            Sounding::Echo { round, sent_at, held } => {
                let trips = self.survey.as_mut().and_then(|it| it.round_trips.get_mut(&from));
                if let Some(trip) = trips.and_then(|trips| trips.get_mut(usize::from(round))) {
                    *trip = Some(arrived_at.saturating_sub(sent_at).saturating_sub(held));
                }
            }
            Sounding::Found { switch, count, machines } => {
                self.join(&machines, switch, count, now);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        let Some(mut survey) = self.survey.take_if(|survey| survey.due <= now) else { return };
        if survey.rounds < ROUNDS {
            let probe = Sounding::Probe { round: survey.rounds as u8, sent_at: Duration::ZERO };
            self.outbox.extend(survey.round_trips.keys().map(|peer| (*peer, probe.clone())));
        } else if survey.has_heard_most() || survey.rounds >= ROUNDS + MAX_WAITS {
            return self.conclude(&survey, now);
        }
        (survey.due, survey.rounds) = (now + ROUND_SPACING, survey.rounds + 1);
        self.survey = Some(survey);
    }

    fn conclude(&mut self, survey: &Survey, now: Duration) {
        let delays = survey.standing_delays();
        let micros = || delays.iter().map(|(delay, _)| delay.as_micros()).collect::<Vec<_>>();
        tracing::trace!(micros = ?micros(), "surveyed");
        if let Some(near) = near_side(&delays) {
            let near: Vec<_> = near.iter().map(|(_, peer)| *peer).chain([self.me]).collect();
            let switch = Switch(near.iter().fold(0, |sum, id| sum ^ split_mix(id.0)));
            let count = near.len();
            tracing::debug!(?switch, count, of = delays.len() + 1, "found a full trunk");
            for machines in near.chunks(MACHINES_PER_FINDING) {
                let found = Sounding::Found { switch, count, machines: machines.to_vec() };
                self.outbox.extend(survey.round_trips.keys().map(|peer| (*peer, found.clone())));
            }
            self.join(&near, switch, count, now);
        }
        self.findings = Some(delays.iter().map(|(_, peer)| *peer).collect());
    }

    /// `machines` may be only some of the `count`.
    fn join(&mut self, machines: &[MachineId], switch: Switch, count: usize, now: Duration) {
        let mut votes = BTreeMap::<Switch, usize>::new();
        for last in machines.iter().filter_map(|machine| self.groups.get(machine)?.lately.front()) {
            let is_alike = is_most(last.count.min(count), last.count.max(count));
            *votes.entry(last.switch).or_default() += usize::from(is_alike);
        }
        let is_confirmed = votes.values().any(|votes| is_most(*votes, machines.len()));
        let first = Group { switch, count, found_at: now, is_confirmed, repeats: 0 };
        for machine in machines {
            let new = Seat { standing: first, lately: VecDeque::new() };
            let Seat { standing, lately } = self.groups.entry(*machine).or_insert(new);
            let repeats = lately.iter().filter(|it| it.switch == switch).take(MAX_REPEATS).count();
            let found = Group { repeats, is_confirmed: is_confirmed || repeats > 0, ..first };
            lately.truncate(FINDINGS_REMEMBERED - 1);
            lately.push_front(found);
            if found.replaces(standing) {
                *standing = found;
            }
        }
        self.has_changed = true;
    }

    fn surveys_heard(&self, now: Duration) -> f64 {
        let (count, at) = self.surveys_heard;
        count * 0.5f64.powf(now.saturating_sub(at).div_duration_f64(SURVEY_HALF_LIFE))
    }
}

impl Survey {
    /// Nearly all, because a peer whose processor is busy may be near. One that is dead is waited for
    /// in vain, which costs only time.
    fn has_heard_most(&self) -> bool {
        let unheard = self.round_trips.values().filter(|trips| trips.iter().flatten().count() < 2);
        unheard.count() <= self.round_trips.len() / UNHEARD_DIVISOR
    }

    /// For each peer that answered, the delay that all but one of its echoes had at least; in order.
    /// It is counted from each round's best, because this machine's own port delays them all alike.
    fn standing_delays(&self) -> Vec<(Duration, MachineId)> {
        let best: [Option<Duration>; ROUNDS] = std::array::from_fn(|round| {
            self.round_trips.values().filter_map(|trips| trips[round]).min()
        });
        let standing = |(peer, trips): (&MachineId, &[Option<Duration>; ROUNDS])| {
            let mut delays: Vec<Duration> =
                trips.iter().zip(best).filter_map(|(trip, best)| Some((*trip)? - best?)).collect();
            delays.sort();
            Some((*delays.get(1).or(delays.first())?, *peer))
        };
        let mut delays: Vec<_> = self.round_trips.iter().filter_map(standing).collect();
        delays.sort();
        delays
    }
}

/// The peers on this side of every full trunk, if there is one.
fn near_side(delays: &[(Duration, MachineId)]) -> Option<&[(Duration, MachineId)]> {
    let far_count = (delays.len() / FAR_SHARE_DIVISOR).max(2);
    let (far_delay, _) = delays[delays.len().checked_sub(far_count)?];
    let limit = MIN_QUEUE.max(far_delay / LATE_DIVISOR);
    let near = &delays[..delays.partition_point(|(delay, _)| *delay < limit)];
    (far_delay >= 2 * MIN_QUEUE && near.len() + 1 >= MIN_GROUP).then_some(near)
}

#[cfg(test)]
mod tests;
