//! Who is alive: SWIM, from foca, with no socket or clock of its own.
//!
//! Three things are added round it.
//! - **Roll calls.** Machines compare digests and swap whole member lists, which forms a large
//!   office in a few rounds and mends whatever gossip missed.
//! - **Accusations.** Whoever suspects a machine keeps telling it so, and convicts only after
//!   enough unanswered rounds. A round that the accuser itself ran late counts for little, and so
//!   does one in which it heard nobody, so an overloaded or unplugged machine does not blame its
//!   neighbours. Meanwhile the whole office hears of the suspicion, so that repair need not wait.
//!   While verdicts keep proving wrong, all wait longer: see [`caution`].
//! - **Rebirth.** A machine that learns it was given up for dead forgets its own verdicts, since
//!   it was the one cut off, and comes back under a new generation.
//!
//! Call `handle_*` as things happen and at [`Membership::next_timeout`], then drain `poll_*`.

mod caution;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::num::NonZero;
use std::time::Duration;

use foca::{Codec, Foca, NoCustomBroadcast, Notification, PostcardCodec, State, Timer};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rushes_format::MachineId;

use self::caution::Caution;
use crate::Member;
use crate::datagram::{Datagram, MAX_SWIM_BYTES, MEMBERS_PER_ROLL, Record};
use crate::roster::split_mix;

/// A silent machine is probed by somebody within five periods, 99 times in 100.
const PROBE_PERIOD: Duration = Duration::from_millis(300);

/// The pace of gossip and accusations, while there are any.
const ROUND: Duration = Duration::from_millis(100);

/// An accusation usually ends once its rounds have cost this much.
const PATIENCE: u32 = 15 * ON_TIME_COST;
const ON_TIME_COST: u32 = 5;
const LATE_COST: u32 = 1;
/// A machine of any office but the smallest hears a few datagrams in each probe period.
const DEAF_AFTER: Duration = Duration::from_millis(600);
/// Others hear of an accusation once the suspect has had two rounds to answer.
const PATIENCE_IN_PRIVATE: u32 = 2 * ON_TIME_COST;

/// A false suspicion is chased through the office by its refutation, about a round behind.
const ROUNDS_TO_BELIEVE: u32 = 3;
/// foca times a suspicion only on the machine whose probe failed. One that has lasted this long
/// has lost its accuser, or its refutation has missed this machine, which then asks for itself.
const ROUNDS_TO_TAKE_UP: u32 = 30;

/// Roll calls are frequent while they bring news, and double up to the slow pace when they do not.
const FASTEST_ROLL_CALL: Duration = Duration::from_millis(100);
const SLOWEST_ROLL_CALL: Duration = Duration::from_secs(3);

/// A machine that knows nobody tries this many of its contacts at each roll call.
const CONTACTS_WHEN_ALONE: usize = 16;

/// Long enough for every record of a dead machine as alive to have gone.
const FORGET_DEAD_AFTER: Duration = Duration::from_secs(10 * 60);

/// Generations start from the clock, in milliseconds. One that is further ahead than any wrong clock
/// is a false rumour. The limit moves with time, so that whatever was believed can be outbid.
const MAX_GENERATION_LEAD: u64 = 500 * 365 * 24 * 60 * 60 * 1000;

impl foca::Identity for Member {
    type Addr = MachineId;

    /// Rebirth does this instead: foca would gossip its stale verdicts as it renewed.
    fn renew(&self) -> Option<Self> {
        None
    }

    fn addr(&self) -> MachineId {
        self.id
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        let order = |m: &Self| (m.generation, m.disk, m.address, m.weight, m.is_slow, m.switch);
        order(self) > order(other)
    }
}

enum Alarm {
    Swim(Timer<Member>),
    Round,
    RollCall,
}

struct Accusation {
    suspect: Record,
    cost: u32,
}

/// All that foca and the additions ask for, waiting to be done.
#[derive(Default)]
struct Agenda {
    now: Duration,
    alarms: BTreeMap<(Duration, u64), Alarm>,
    alarms_set: u64,
    outbox: VecDeque<(SocketAddr, Datagram)>,
    accusations: BTreeMap<MachineId, Accusation>,
    caution: Caution,
    round_is_set: bool,
    members_changed: bool,
    given_up_for_dead: bool,
}

pub(crate) struct Membership {
    foca: Foca<Member, PostcardCodec, SmallRng, NoCustomBroadcast>,
    agenda: Agenda,
    rng: SmallRng,
    /// Machines that may be in the office: from the hub, or remembered.
    contacts: Vec<(MachineId, SocketAddr)>,
    roll_call_pause: Duration,
    heard_at: Duration,
    /// The highest generation to be believed at time zero.
    first_limit: u64,
    /// For how many rounds foca has had each of these as a suspect.
    suspected_rounds: BTreeMap<MachineId, u32>,
}

impl Membership {
    pub fn new(me: Member, seed: u64, now: Duration) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut agenda = Agenda { now, members_changed: true, ..Agenda::default() };
        agenda.set(Alarm::RollCall, Duration::ZERO);
        let foca = Foca::new(me, swim_config(), SmallRng::from_rng(&mut rng), PostcardCodec);
        let (contacts, suspected_rounds) = Default::default();
        Self {
            foca,
            agenda,
            rng,
            contacts,
            roll_call_pause: FASTEST_ROLL_CALL,
            heard_at: now,
            first_limit: me.generation.saturating_add(MAX_GENERATION_LEAD),
            suspected_rounds,
        }
    }

    pub fn me(&self) -> Member {
        *self.foca.identity()
    }

    pub fn next_timeout(&self) -> Duration {
        self.agenda.alarms.first_key_value().map_or(self.agenda.now, |((at, _), _)| *at)
    }

    pub fn poll_transmit(&mut self) -> Option<(SocketAddr, Datagram)> {
        self.agenda.outbox.pop_front()
    }

    /// Whether [`Self::members`] or [`Self::suspects`] may have changed since this was last asked.
    pub fn poll_changed(&mut self) -> bool {
        std::mem::take(&mut self.agenda.members_changed)
    }

    /// This machine and every other not yet convicted.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.foca.iter_members().map(|record| *record.id()).chain([self.me()])
    }

    pub fn suspects(&self) -> impl Iterator<Item = MachineId> {
        let is_believed =
            |id: &MachineId| self.suspected_rounds.get(id) >= Some(&ROUNDS_TO_BELIEVE);
        self.suspect_records().map(|record| record.id().id).filter(is_believed)
    }

    pub fn handle_contacts(&mut self, contacts: Vec<(MachineId, SocketAddr)>) {
        self.contacts = contacts;
        if self.foca.num_members() == 0 {
            self.call_roll();
        }
    }

    /// Another part of this machine had trouble reaching `id`.
    pub fn handle_suspicion(&mut self, id: MachineId, now: Duration) {
        self.agenda.now = now;
        if let Some(record) = self.record(id).filter(|record| record.state() != State::Down) {
            self.agenda.accuse(*record.id(), record.incarnation());
        }
        self.settle();
    }

    /// This machine has another address or speed.
    pub fn handle_change(&mut self, me: Member, now: Duration) {
        self.agenda.now = now;
        self.be_reborn_as(me);
        self.settle();
    }

    pub fn handle_leave(&mut self) {
        let _ = self.foca.leave_cluster(&mut self.agenda);
        // Nobody is left to repeat the news if these are lost, so say it more widely.
        for _ in 0..3 {
            let _ = self.foca.gossip(&mut self.agenda);
        }
    }

    pub fn handle_datagram(&mut self, datagram: Datagram, now: Duration) {
        let limit = self.first_limit.saturating_add(now.as_millis() as u64);
        if highest_generation(&datagram).is_none_or(|generation| generation > limit) {
            return tracing::debug!("ignoring gossip that cannot be true");
        }
        (self.agenda.now, self.heard_at) = (now, now);
        match datagram {
            Datagram::Swim(bytes) => {
                if let Err(error) = self.foca.handle_data(&bytes, &mut self.agenda) {
                    tracing::debug!(%error, "ignoring a gossip message");
                }
            }
            Datagram::RollCall { from, .. } | Datagram::Roll { from, .. }
                if from.id == self.me().id => {}
            Datagram::RollCall { from, digest } => {
                self.apply([Record::alive(from)], true);
                if digest != self.digest() {
                    let roll: Vec<Record> = self.foca.iter_membership_state().cloned().collect();
                    roll.chunks(MEMBERS_PER_ROLL).for_each(|part| self.send_roll(from, part));
                }
            }
            Datagram::Roll { from, member_count, records } => {
                self.take_roll(from, member_count, records)
            }
            Datagram::Sounding(..) => {}
        }
        self.settle();
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.agenda.now = now;
        while let Some(alarm) = self.agenda.alarms.first_entry().filter(|a| a.key().0 <= now) {
            let lateness = now - alarm.key().0;
            match alarm.remove() {
                Alarm::Swim(timer) => drop(self.foca.handle_timer(timer, &mut self.agenda)),
                Alarm::Round => self.run_round(lateness),
                Alarm::RollCall => {
                    self.call_roll();
                    let pause = self.roll_call_pause.mul_f64(self.rng.random_range(0.75..1.25));
                    self.agenda.set(Alarm::RollCall, pause);
                    self.roll_call_pause = SLOWEST_ROLL_CALL.min(self.roll_call_pause * 2);
                }
            }
        }
        self.settle();
    }

    fn run_round(&mut self, lateness: Duration) {
        self.agenda.round_is_set = false;
        let is_deaf = self.foca.num_members() > 1 && self.agenda.now - self.heard_at > DEAF_AFTER;
        let cost = if is_deaf || lateness > ROUND / 2 { LATE_COST } else { ON_TIME_COST };
        for (id, mut accusation) in std::mem::take(&mut self.agenda.accusations) {
            let (suspect, incarnation) =
                (*accusation.suspect.id(), accusation.suspect.incarnation());
            let is_open = |record: Record| {
                *record.id() == suspect
                    && record.incarnation() <= incarnation
                    && record.state() != State::Down
            };
            if !self.record(id).is_some_and(is_open) {
                continue;
            }
            accusation.cost += cost;
            if accusation.cost >= PATIENCE * self.agenda.caution.factor(self.agenda.now) {
                tracing::info!(machine = %id, "a machine has stopped answering");
                self.apply([Record::down(suspect)], true);
                continue;
            }
            if accusation.cost > PATIENCE_IN_PRIVATE {
                self.apply([accusation.suspect.clone()], true);
            }
            self.send_roll(suspect, std::slice::from_ref(&accusation.suspect));
            self.agenda.accusations.insert(id, accusation);
        }
        self.age_suspicions();
        if self.foca.updates_backlog() > 0 {
            let _ = self.foca.gossip(&mut self.agenda);
        }
    }

    /// foca notifies nobody when a suspicion begins or is refuted, so each round looks.
    fn age_suspicions(&mut self) {
        let mut before = std::mem::take(&mut self.suspected_rounds);
        for record in self.suspect_records().cloned().collect::<Vec<_>>() {
            let rounds = before.remove(&record.id().id).unwrap_or(0).saturating_add(1);
            self.suspected_rounds.insert(record.id().id, rounds);
            self.agenda.members_changed |= rounds == ROUNDS_TO_BELIEVE;
            if rounds >= ROUNDS_TO_TAKE_UP * self.agenda.caution.factor(self.agenda.now) {
                self.agenda.accuse(*record.id(), record.incarnation());
            }
        }
        self.agenda.members_changed |= !before.is_empty();
    }

    fn suspect_records(&self) -> impl Iterator<Item = &Record> {
        self.foca.iter_members().filter(|record| record.state() == State::Suspect)
    }

    /// Asks one member, to mend missed gossip, and one absent contact, to join a divided office.
    pub fn call_roll(&mut self) {
        let present: BTreeMap<_, _> = self.members().map(|m| (m.id, m.address)).collect();
        let absent = self.contacts.iter().filter(|(id, _)| !present.contains_key(id));
        let count = if present.len() == 1 { CONTACTS_WHEN_ALONE } else { 1 };
        let mut addresses = absent.map(|(_, address)| *address).sample(&mut self.rng, count);
        addresses.extend(self.foca.iter_members().choose(&mut self.rng).map(|m| m.id().address));
        let call = Datagram::RollCall { from: self.me(), digest: self.digest() };
        self.agenda.outbox.extend(addresses.into_iter().map(|address| (address, call.clone())));
    }

    fn take_roll(&mut self, from: Member, their_member_count: usize, records: Vec<Record>) {
        let members_before = self.foca.num_members();
        // When two machines each hold the other dead, the one that sees fewer others gives way.
        let sender_is_dead =
            self.record(from.id).is_some_and(|r| *r.id() == from && r.state() == State::Down);
        let sender_gives_way = sender_is_dead && their_member_count < members_before;
        for theirs in records.into_iter().chain([Record::alive(from)]) {
            let subject = *theirs.id();
            if subject.id == self.me().id {
                if !sender_gives_way {
                    self.hear_about_myself(theirs, from);
                }
                continue;
            }
            let mine =
                self.record(subject.id).filter(|mine| mine.id().generation >= subject.generation);
            match (theirs.state(), mine) {
                // Their verdict may date from a partition, so it is only a reason to check.
                (State::Down, Some(mine))
                    if *mine.id() == subject && mine.state() != State::Down =>
                {
                    self.agenda.accuse(subject, mine.incarnation());
                }
                (State::Down, _) => {}
                // If it is alive, it must hear our verdict before it can come back.
                (_, Some(mine)) if mine.state() == State::Down => self.send_roll(subject, &[mine]),
                _ => self.apply([Record::new(subject, theirs.incarnation(), State::Alive)], false),
            }
        }
        if self.foca.num_members() > members_before {
            self.roll_call_pause = FASTEST_ROLL_CALL;
        }
    }

    fn hear_about_myself(&mut self, record: Record, from: Member) {
        use foca::Identity;
        if record.id().win_addr_conflict(&self.me()) {
            // The office remembers a later generation: this disk or this clock has gone back.
            self.be_reborn(record.id().generation);
        } else if *record.id() == self.me() && record.state() != State::Alive {
            self.apply([record], true);
            // Any message of foca's carries the raised incarnation that ends an accusation.
            let _ = self.foca.announce(from, &mut self.agenda);
        }
    }

    fn be_reborn(&mut self, after_generation: u64) {
        tracing::info!("the office had given this machine up for dead; rejoining");
        self.be_reborn_as(Member { generation: after_generation, ..self.me() });
    }

    fn be_reborn_as(&mut self, me: Member) {
        let me = Member { generation: me.generation.saturating_add(1), ..me };
        let alive = |r: &Record| Record::new(*r.id(), r.incarnation(), State::Alive);
        let members: Vec<Record> = self.foca.iter_members().map(alive).collect();
        let (contacts, outbox) =
            (std::mem::take(&mut self.contacts), std::mem::take(&mut self.agenda.outbox));
        let (first_limit, caution) = (self.first_limit, std::mem::take(&mut self.agenda.caution));
        *self = Self { contacts, first_limit, ..Self::new(me, self.rng.random(), self.agenda.now) };
        (self.agenda.outbox, self.agenda.caution) = (outbox, caution);
        self.apply(members, false);
        let _ = self.foca.gossip(&mut self.agenda);
    }

    fn settle(&mut self) {
        if self.agenda.given_up_for_dead {
            self.be_reborn(self.me().generation);
        }
        let has_gossip = self.foca.updates_backlog() > 0 && self.foca.num_members() > 0;
        let has_doubts = !self.agenda.accusations.is_empty() || !self.suspected_rounds.is_empty();
        if (has_gossip || has_doubts) && !self.agenda.round_is_set {
            self.agenda.round_is_set = true;
            self.agenda.set(Alarm::Round, ROUND);
        }
    }

    fn apply(&mut self, records: impl IntoIterator<Item = Record>, is_news: bool) {
        // It fails only if a record cannot be encoded, and these are plain data.
        let _ = self.foca.apply_many(records.into_iter(), is_news, &mut self.agenda);
    }

    fn send_roll(&mut self, to: Member, records: &[Record]) {
        let roll = Datagram::Roll {
            from: self.me(),
            member_count: self.foca.num_members(),
            records: records.to_vec(),
        };
        self.agenda.outbox.push_back((to.address, roll));
    }

    fn record(&self, id: MachineId) -> Option<Record> {
        self.foca.iter_membership_state().find(|record| record.id().id == id).cloned()
    }

    fn digest(&self) -> u64 {
        self.members().fold(0, |sum, m| sum ^ split_mix(split_mix(m.id.0) ^ m.generation))
    }
}

impl Agenda {
    fn set(&mut self, alarm: Alarm, after: Duration) {
        self.alarms_set += 1;
        self.alarms.insert((self.now + after, self.alarms_set), alarm);
    }

    fn accuse(&mut self, member: Member, incarnation: u16) {
        let suspect = Record::new(member, incarnation, State::Suspect);
        self.accusations.entry(member.id).or_insert(Accusation { suspect, cost: 0 });
    }
}

impl foca::Runtime<Member> for Agenda {
    fn notify(&mut self, notification: Notification<'_, Member>) {
        self.members_changed = true;
        match notification {
            Notification::Defunct => self.given_up_for_dead = true,
            Notification::MemberDown(member) => self.caution.handle_verdict(member.id, self.now),
            Notification::Rename(old, new) => self.caution.handle_renewal(old, new, self.now),
            _ => {}
        }
    }

    fn send_to(&mut self, to: Member, bytes: &[u8]) {
        self.outbox.push_back((to.address, Datagram::Swim(bytes.to_vec())));
    }

    fn submit_after(&mut self, timer: Timer<Member>, after: Duration) {
        match timer {
            Timer::ChangeSuspectToDown { member_id, incarnation, .. } => {
                self.accuse(member_id, incarnation)
            }
            timer => self.set(Alarm::Swim(timer), after),
        }
    }
}

/// `None` if the datagram is malformed.
fn highest_generation(datagram: &Datagram) -> Option<u64> {
    let highest = |from: &Member, records: &[Record]| {
        records.iter().fold(from.generation, |highest, it| highest.max(it.id().generation))
    };
    match datagram {
        Datagram::RollCall { from, .. } => Some(from.generation),
        Datagram::Roll { from, records, .. } => Some(highest(from, records)),
        Datagram::Sounding(..) => Some(0),
        // A header, and then perhaps a count of two bytes and that many records.
        Datagram::Swim(bytes) => {
            let mut rest = &bytes[..];
            let header: foca::Header<Member> = PostcardCodec.decode_header(&mut rest).ok()?;
            let (mut rest, mut records) = (rest.get(2..).unwrap_or_default(), Vec::new());
            while !rest.is_empty() {
                records.push(PostcardCodec.decode_member(&mut rest).ok()?);
            }
            Some(highest(&header.src, &records))
        }
    }
}

fn swim_config() -> foca::Config {
    foca::Config {
        probe_period: PROBE_PERIOD,
        probe_rtt: PROBE_PERIOD / 2,
        num_indirect_probes: NonZero::new(3).expect("it is not zero"),
        max_transmissions: NonZero::new(10).expect("it is not zero"),
        // Unused: accusations take the place of this timer.
        suspect_to_down_after: Duration::MAX,
        remove_down_after: Some(FORGET_DEAD_AFTER),
        max_packet_size: NonZero::new(MAX_SWIM_BYTES).expect("it is not zero"),
        notify_down_members: true,
        periodic_announce: None,
        periodic_announce_to_down_members: None,
        periodic_gossip: None,
    }
}

#[cfg(test)]
mod tests;
