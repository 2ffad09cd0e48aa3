//! Who is enrolled, who is attached here, and the rosters made from that.
//!
//! Rosters are built once for each office and shared, so a pulse costs the same in any studio.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rushes_format::{MachineId, Role};
use rushes_hub_api::activity::{MAX_UNMET_ORDERS, OfficeActivity, UnmetOrder};
use rushes_hub_api::colleagues::Amendment;
use rushes_hub_api::gossip::Chain;
use rushes_hub_api::protocol::Leader;
use rushes_hub_api::release::Releases;
use rushes_hub_api::{
    Contact, HubError, MAX_SILENCE, MachineStatus, REPORT_INTERVAL, Report, Roster,
    Standing as HubStanding,
};
use rushes_ledger::{self as ledger, Event, Member, News};
use rushes_wire::{Identity, Peer};
use tokio::sync::{Notify, watch};

use super::activity::{Activity, Standing};
use super::colleagues::ByOffice;
use crate::replica::{Replica, Unavailable, View};

/// Enough that some are still running when a machine starts with the hub out of reach.
const FIRST_PEERS: usize = 16;
/// Of those that one machine names, and of the bytes in its version.
const MAX_RELEASES: usize = 32;
/// Bounds how late clients hear of a new leader.
const BEACON_INTERVAL: Duration = Duration::from_millis(25);
/// How long a new leader gives machines to find it and report, before it calls any of them silent.
const ROLL_CALL_TIME: Duration = Duration::from_millis(1500);
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Directory {
    identity: Identity,
    state: Mutex<State>,
    beacon: watch::Sender<Beacon>,
    /// A machine has joined or left, or a user has gained or lost a right.
    pub rights_changed: Notify,
}

#[derive(Default)]
struct State {
    members: BTreeMap<MachineId, Member>,
    /// When each ephemeral member was last heard of.
    heard: HashMap<MachineId, Instant>,
    colleagues: ByOffice,
    attached: HashMap<MachineId, Attendance>,
    reports: HashMap<MachineId, (Instant, Report)>,
    releases: HashMap<MachineId, Releases>,
    activity: Activity,
    leading_since: Option<Instant>,
    standing: Option<HubStanding>,
    receipt_epoch: u64,
    rosters_are_stale: bool,
    gossip_keys: Chain,
}

struct Attendance {
    since: Instant,
    connections: usize,
}

/// What pulses say.
pub(super) struct Beacon {
    /// An error while this replica must not serve.
    pub leader: Result<Leader, HubError>,
    /// For a machine outside any office.
    common: Arc<Roster>,
    offices: HashMap<String, Arc<Roster>>,
}

impl Beacon {
    /// An office's has the gossip key, which a revoked machine must not get in its last pulse.
    pub fn roster_for(&self, peer: &Peer) -> Arc<Roster> {
        let is_for =
            |it: &&Arc<Roster>| peer.role == Role::Workstation && !it.revoked.contains(&peer.id);
        self.offices.get(&peer.office).filter(is_for).unwrap_or(&self.common).clone()
    }
}

/// Counts a machine as attached until it is dropped.
pub(super) struct Presence<'a> {
    directory: &'a Directory,
    machine: MachineId,
}

impl Directory {
    pub fn new(identity: Identity, gossip_seed: [u8; 32]) -> Self {
        let beacon = Beacon {
            leader: Err(HubError::Unavailable("it is starting".into())),
            common: Arc::default(),
            offices: HashMap::new(),
        };
        let state = Mutex::new(State { gossip_keys: Chain::new(gossip_seed), ..State::default() });
        Self { identity, state, beacon: watch::Sender::new(beacon), rights_changed: Notify::new() }
    }

    pub fn beacon(&self) -> watch::Receiver<Beacon> {
        self.beacon.subscribe()
    }

    pub fn reload(&self, view: &View) {
        let ephemeral = Vec::from_iter(self.state.lock().heard.keys().copied());
        let departed = ephemeral.into_iter().filter_map(|id| ledger::member(view, id));
        let departed = departed.filter(|it| it.departed.is_some());
        departed.chain(ledger::members(view)).for_each(|member| self.record_member(&member));
    }

    pub fn apply(&self, events: &[Event]) {
        for event in events {
            match &event.news {
                News::Member(member) => self.record_member(member),
                News::Rights(_) => self.rights_changed.notify_one(),
                _ => {}
            }
        }
    }

    pub fn set_colleagues(&self, colleagues: ByOffice) {
        let mut state = self.state.lock();
        (state.colleagues, state.rosters_are_stale) = (colleagues, true);
    }

    pub fn colleagues_of(&self, asker: &Peer, known: Option<u64>) -> Result<Amendment, HubError> {
        let office = self.state.lock().colleagues.get(&asker.office).cloned();
        office
            .and_then(|it| it.amendment_for(asker.id, known))
            .ok_or(ledger::Refusal::NotFound.into())
    }

    pub fn revoked_among(&self, machines: BTreeSet<MachineId>) -> Vec<MachineId> {
        let state = self.state.lock();
        let is_revoked =
            |id: &MachineId| state.members.get(id).is_some_and(|it| it.revoked.is_some());
        machines.into_iter().filter(is_revoked).collect()
    }

    fn record_member(&self, member: &Member) {
        let mut state = self.state.lock();
        if member.revoked.is_some() {
            self.identity.revoke([member.id]);
            state.reports.remove(&member.id);
            state.releases.remove(&member.id);
        }
        if member.departed.is_some() {
            state.members.remove(&member.id);
            state.heard.remove(&member.id);
            state.reports.remove(&member.id);
            state.releases.remove(&member.id);
            state.activity.forget(member.id);
        } else {
            state.members.insert(member.id, member.clone());
            state.heard.extend(member.ephemeral.map(|_| (member.id, Instant::now())));
        }
        state.rosters_are_stale = true;
        self.rights_changed.notify_one();
    }

    pub fn attach(&self, machine: MachineId) -> Presence<'_> {
        let mut state = self.state.lock();
        let arrival = Attendance { since: Instant::now(), connections: 0 };
        state.attached.entry(machine).or_insert(arrival).connections += 1;
        state.rosters_are_stale = true;
        Presence { directory: self, machine }
    }

    pub fn record_releases(&self, from: &Peer, mut releases: Releases) {
        releases.runs.truncate(releases.runs.floor_char_boundary(MAX_RELEASES));
        releases.installed.truncate(MAX_RELEASES);
        self.state.lock().releases.insert(from.id, releases);
    }

    pub fn record_report(&self, from: &Peer, mut report: Report) {
        report.releases.take().into_iter().for_each(|it| self.record_releases(from, it));
        let (jobs, uplinks) = (take(&mut report.jobs), take(&mut report.uplinks));
        report.unmet_orders.truncate(MAX_UNMET_ORDERS);
        let (now, mut state) = (Instant::now(), self.state.lock());
        if state.has_later_report(now, from.id, &report) {
            return;
        }
        let State { activity, reports, heard, .. } = &mut *state;
        heard.entry(from.id).and_modify(|at| *at = now);
        match from.role {
            Role::Workstation => activity.handle_workstation(
                now,
                from.id,
                &from.office,
                report.served_bytes_total,
                jobs,
            ),
            Role::Store => activity.handle_store(now, from.id, uplinks),
            Role::Hub => {}
        }
        reports.insert(from.id, (now, report));
    }

    /// The ephemeral members that this replica has not heard for their time, while it has led.
    pub fn silent(&self, now: Instant) -> Vec<MachineId> {
        let State { heard, members, leading_since, .. } = &*self.state.lock();
        let Some(led) = *leading_since else { return Vec::new() };
        let is_silent = |it: &&Member| {
            let silence = now.saturating_duration_since(led.max(heard[&it.id]));
            it.revoked.is_none() && it.ephemeral.is_some_and(|most| silence > most)
        };
        heard.keys().filter_map(|id| members.get(id)).filter(is_silent).map(|it| it.id).collect()
    }

    /// `None` for a member. For one that has departed, whether it has reported since.
    pub fn is_back(&self, machine: MachineId) -> Option<bool> {
        let state = self.state.lock();
        (!state.members.contains_key(&machine)).then(|| state.reports.contains_key(&machine))
    }

    pub fn followed(&self, machine: MachineId) -> Option<ledger::Position> {
        self.state.lock().reports.get(&machine)?.1.followed
    }

    pub async fn keep_log_time_right(&self, replica: &Replica) {
        loop {
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
            let clocks = self.state.lock().clocks();
            replica.second_time(&clocks);
            replica.correct_time(&Vec::from_iter(clocks.iter().map(|it| it.1))).await;
        }
    }

    /// Each office with no pulls, and beside it all its pulls, whoever may see them.
    pub fn activity(&self) -> Vec<(OfficeActivity, Vec<Standing>)> {
        let State { activity, members, reports, .. } = &*self.state.lock();
        let now = Instant::now();
        let is_desk = |it: &&Member| it.role == Role::Workstation;
        let current = members.values().filter(is_desk).filter(|member| member.revoked.is_none());
        let offices: BTreeSet<_> = current.filter_map(|member| member.office.as_ref()).collect();
        let answering =
            reports.iter().filter(|(_, (received, _))| received.elapsed() <= MAX_SILENCE);
        let heard: Vec<_> = answering
            .filter_map(|(id, (_, report))| Some((members.get(id).filter(is_desk)?, report)))
            .collect();
        let describe = |office: &String| {
            let here = || heard.iter().filter(|it| it.0.office.as_ref() == Some(office));
            let reports = || here().map(|it| it.1);
            let unmet = here().flat_map(|(member, report)| {
                let of = |&scope| UnmetOrder { scope, machine: member.name.clone() };
                report.unmet_orders.iter().map(of)
            });
            let rates = OfficeActivity {
                office: office.clone(),
                is_heard: reports().next().is_some(),
                uplink: activity.uplink(now, office),
                served_bytes_per_s: activity.served_bytes_per_s(now, office),
                pulls: Vec::new(),
                unmet_orders: unmet.collect(),
                working_set: reports().filter_map(|it| it.working_set).reduce(|a, b| a.join(b)),
            };
            (rates, activity.pulls(now, office))
        };
        offices.into_iter().map(describe).collect()
    }

    /// Those that are not revoked. Only the leader hears their reports.
    pub fn machines(&self) -> Result<Vec<MachineStatus>, HubError> {
        let state = self.state.lock();
        if state.leading_since.ok_or(HubError::NotLeader(None))?.elapsed() < ROLL_CALL_TIME {
            return Err(HubError::Unavailable("it has only just chosen a leader".into()));
        }
        let describe = |member: &Member| {
            let report = state.reports.get(&member.id);
            MachineStatus {
                member: member.clone(),
                releases: state.releases.get(&member.id).cloned(),
                online: state.attached.contains_key(&member.id)
                    && report.is_some_and(|(received, _)| received.elapsed() <= MAX_SILENCE),
                report: report.map(|(_, report)| report.clone()),
                report_age_ms: report
                    .map_or(0, |(received, _)| received.elapsed().as_millis() as u64),
            }
        };
        Ok(state.members.values().filter(|member| member.revoked.is_none()).map(describe).collect())
    }

    pub async fn keep_beacon_lit(&self, replica: &Replica) {
        loop {
            let (status, standing) = (replica.status(), replica.standing());
            let receipt_epoch = ledger::bucket_record(&replica.local_view()).epoch;
            let leader = match status.waiting_for {
                Some(what) => Err(Unavailable::Waiting(what).into()),
                None if replica.is_leader() => Ok(Leader::Here),
                None => Ok(status.leader_address.map_or(Leader::Unknown, Leader::At)),
            };
            self.beacon.send_if_modified(|beacon| {
                let common = beacon.common.clone();
                let mut state = self.state.lock();
                state.rosters_are_stale |=
                    state.standing != standing || state.receipt_epoch != receipt_epoch;
                (state.standing, state.receipt_epoch) = (standing, receipt_epoch);
                state.refresh_rosters(beacon);
                let since = state.leading_since.unwrap_or_else(Instant::now);
                state.leading_since = (leader == Ok(Leader::Here)).then_some(since);
                // An office's first addresses can wait for the next pulse; the rest wakes everyone.
                let is_urgent = beacon.leader != leader || !Arc::ptr_eq(&beacon.common, &common);
                beacon.leader = leader;
                is_urgent
            });
            tokio::time::sleep(BEACON_INTERVAL).await;
        }
    }
}

impl State {
    /// When a cut ends, a dead connection can still deliver what was reported before it. A clock that
    /// has been set back looks the same, so this holds only for a moment.
    fn has_later_report(&self, now: Instant, machine: MachineId, report: &Report) -> bool {
        self.reports.get(&machine).is_some_and(|(received, last)| {
            now.saturating_duration_since(*received) < REPORT_INTERVAL * 3 / 2
                && report.clock.zip(last.clock).is_some_and(|(new, last)| new < last)
        })
    }

    /// What the stores and workstations that have reported lately take the time to be. The first
    /// to report may share a replica's computer, so none counts until workstations have had their say.
    fn clocks(&self) -> Vec<(Role, ledger::Time)> {
        let State { reports, members, leading_since, .. } = self;
        let recent = reports.iter().filter(|(_, (at, _))| at.elapsed() <= MAX_SILENCE);
        let heard: Vec<_> = recent
            .filter_map(|(id, (at, report))| {
                Some((members.get(id)?.role, report.clock? + at.elapsed()))
            })
            .filter(|(role, _)| *role != Role::Hub)
            .collect();
        let is_workstation = |it: &Member| it.role == Role::Workstation && it.revoked.is_none();
        let have_spoken = leading_since.is_some_and(|since| since.elapsed() >= ROLL_CALL_TIME)
            && (heard.iter().any(|(role, _)| *role == Role::Workstation)
                || !members.values().any(is_workstation));
        heard.into_iter().filter(|_| have_spoken).collect()
    }

    fn refresh_rosters(&mut self, beacon: &mut Beacon) {
        if !take(&mut self.rosters_are_stale) {
            return;
        }
        metrics::gauge!("rushes_hub_attached_machines").set(self.attached.len() as f64);
        let (revoked, current): (Vec<&Member>, Vec<&Member>) =
            self.members.values().partition(|member| member.revoked.is_some());
        let in_role = |role| current.iter().copied().filter(move |member| member.role == role);
        // A machine uses the first that serves: its office's own, then the studio's, then other offices'.
        let stores_for = |office: Option<&str>| {
            let rank = |it: &&Member| (it.office.as_deref() != office, it.office.is_some());
            in_role(Role::Store).sorted_by_key(rank).filter_map(contact).collect()
        };
        let common = Roster {
            hubs: in_role(Role::Hub).filter_map(contact).collect(),
            stores: stores_for(None),
            peers: Vec::new(),
            standing: self.standing.clone(),
            milestone: None,
            revoked: revoked.iter().map(|member| member.id).collect(),
            is_abridged: false,
            gossip: None,
            receipt_epoch: self.receipt_epoch,
            colleagues: None,
        };
        let number = revoked.iter().filter(|member| member.role == Role::Workstation).count();
        let gossip = Some(self.gossip_keys.epoch(number));

        let mut offices = BTreeMap::<&str, Vec<&Member>>::new();
        for member in in_role(Role::Workstation) {
            offices.entry(member.office.as_deref().unwrap_or_default()).or_default().push(member);
        }
        beacon.offices.retain(|office, _| offices.contains_key(&**office));
        for (office, mut members) in offices {
            // Those attached longest are likeliest to stay, which also keeps the roster steady.
            members.sort_by_cached_key(|member| {
                let since = self.attached.get(&member.id).map(|attendance| attendance.since);
                (since.is_none(), since)
            });
            let peers = members.into_iter().filter_map(contact).take(FIRST_PEERS).collect();
            let slot = beacon.offices.entry(office.into()).or_default();
            let colleagues = self.colleagues.get(office).and_then(|it| it.digest());
            let stores = stores_for(Some(office));
            let roster = Roster { peers, stores, gossip, colleagues, ..common.clone() };
            replace_if_different(slot, roster);
        }
        replace_if_different(&mut beacon.common, common);
    }
}

/// Pulses tell a new roster from the last by its pointer.
fn replace_if_different(slot: &mut Arc<Roster>, roster: Roster) {
    if **slot != roster {
        *slot = Arc::new(roster);
    }
}

fn contact(member: &Member) -> Option<Contact> {
    Some(Contact { id: member.id, address: member.address.clone()? })
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        let mut state = self.directory.state.lock();
        let attendance = state.attached.get_mut(&self.machine).expect("counted in `attach`");
        attendance.connections -= 1;
        if attendance.connections == 0 {
            state.attached.remove(&self.machine);
            state.rosters_are_stale = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_report_does_not_replace_a_newer_one_but_a_clock_can_be_set_back() {
        let (mut state, now, id) = (State::default(), Instant::now(), MachineId(1));
        let at = |ms| Report { clock: Some(ledger::Time(ms)), ..Report::default() };
        state.reports.insert(id, (now, at(9000)));
        assert!(state.has_later_report(now + REPORT_INTERVAL, id, &at(1000)));
        assert!(!state.has_later_report(now + REPORT_INTERVAL, id, &at(10_000)));
        assert!(!state.has_later_report(now + 2 * REPORT_INTERVAL, id, &at(1000)));
    }

    #[test]
    fn l7_no_clock_is_a_witness_until_workstations_have_had_their_say() {
        let mut state = State::default();
        for (id, role) in [(MachineId(1), Role::Store), (MachineId(2), Role::Workstation)] {
            let member = Member {
                id,
                name: role.to_string(),
                role,
                office: None,
                user: None,
                address: None,
                public_key: Default::default(),
                joined: ledger::Time::ZERO,
                revoked: None,
                replaces: None,
                ephemeral: None,
                departed: None,
            };
            state.members.insert(id, member);
        }
        let report = (Instant::now(), Report { clock: Some(ledger::Time(1)), ..Report::default() });
        state.leading_since = Some(Instant::now() - ROLL_CALL_TIME);
        state.reports.insert(MachineId(1), report.clone());
        assert_eq!(state.clocks(), []);
        state.reports.insert(MachineId(2), report);
        assert_eq!(state.clocks().len(), 2);
        state.leading_since = Some(Instant::now());
        assert_eq!(state.clocks(), []);
    }
}
