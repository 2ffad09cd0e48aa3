//! Calls to colleagues. One that is silent for a second is passed over, and sooner from then on, but never unasked.
//! One whose mount is restarting is waited for, as its locks and saves outlast that.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_office::Roster;
use rushes_wire::{Connection, Error, Expect, Identity, Priority};
use tokio::time::sleep;

use super::greeting;
use super::protocol::{ColleaguesProtocol, Request, Response};
use crate::Parts;

/// A second in all. A pause of this process's own uses up only one tick.
const SILENCE_TICK: Duration = Duration::from_millis(100);
const SILENCE_TICKS: u32 = 10;
/// For one that was silent last time, or while the whole network is.
const SHORT_SILENCE_TICKS: u32 = 3;
/// For this long after a pause of this process's own, what it believes of the network may be from before.
const WAKING_TIME: Duration = Duration::from_secs(5);
/// Five seconds in all. Gossip gives a machine up sooner than that, unless it is back.
const RESTART_TICK: Duration = Duration::from_millis(20);
const RESTART_TICKS: u32 = 250;
/// What is left of those when gossip gives a machine up.
pub(super) const GRACE: Duration = Duration::from_secs(4);
/// By then gossip has told of a machine that has called.
const CALLER_MEMORY: Duration = Duration::from_secs(10);
/// Online, colleagues seldom have anything more to say.
const MAX_IDLE_ONLINE: Duration = Duration::from_secs(10);

pub(super) struct Links {
    pub identity: Identity,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with its last use.
    open: HashMap<MachineId, (Connection<ColleaguesProtocol>, Instant)>,
    /// Where each is reached, and when it last called.
    callers: HashMap<MachineId, (SocketAddr, Instant)>,
    /// Where each was, and when gossip gave it up. One that stops says so, and is never a suspect.
    given_up: HashMap<MachineId, (SocketAddr, Instant)>,
    silent: BTreeSet<MachineId>,
    /// They have shown that the hub may lack their locks or saves.
    adrift: BTreeSet<MachineId>,
    /// Those that the mount's last process had in reach, and when this one began.
    former: Option<(BTreeSet<MachineId>, Instant)>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unanswered {
    Silent,
    /// It runs a release that knows no colleagues.
    TooOld,
    /// No process is there, or gossip has not said where it is.
    Down,
    Starting,
    /// It does not take this desk for a colleague.
    Estranged,
    /// One of the two has turned the other's certificate away.
    Untrusted,
}

impl State {
    /// Those that may be restarting along with this desk, as at an upgrade. Nothing else would show them,
    /// or say that they are adrift.
    fn restarting(&self) -> impl Iterator<Item = &MachineId> {
        let is_recent = |it: &&(_, Instant)| it.1.elapsed() < RESTART_TICK * RESTART_TICKS;
        self.former.iter().filter(is_recent).flat_map(|it| &it.0)
    }

    fn note_roster(&mut self, before: &Roster, now: &Roster) -> bool {
        let gone = before.suspects().iter().filter_map(|id| before.member(*id));
        self.given_up.extend(gone.map(|it| (it.id, (it.address, Instant::now()))));
        self.given_up.retain(|id, (_, at)| now.member(*id).is_none() && at.elapsed() < GRACE);
        !self.given_up.is_empty()
    }
}

impl Links {
    pub fn new(identity: Identity) -> Self {
        Self { identity, state: Mutex::default() }
    }

    pub fn note_drift(&self, colleague: MachineId, is_adrift: bool) {
        let adrift = &mut self.state.lock().adrift;
        _ = if is_adrift { adrift.insert(colleague) } else { adrift.remove(&colleague) };
    }

    /// Call it with each new roster, and the one before. Returns whether any desk is in its [`GRACE`].
    pub fn note_roster(&self, before: &Roster, now: &Roster) -> bool {
        self.state.lock().note_roster(before, now)
    }

    /// Its address, if it may only be restarting.
    fn in_grace(&self, id: MachineId) -> Option<SocketAddr> {
        let (address, at) = *self.state.lock().given_up.get(&id)?;
        (at.elapsed() < GRACE).then_some(address)
    }

    fn caller(&self, id: MachineId) -> Option<SocketAddr> {
        let (address, at) = *self.state.lock().callers.get(&id)?;
        (at.elapsed() < CALLER_MEMORY).then_some(address)
    }

    /// It has restarted or come back, so nothing that was known of the way to it holds.
    pub fn forget(&self, colleague: MachineId) {
        let mut state = self.state.lock();
        state.open.remove(&colleague);
        state.silent.remove(&colleague);
    }

    async fn exchange(
        &self,
        to: (MachineId, SocketAddr),
        request: (SocketAddr, Request),
    ) -> Result<Option<Response>, Error> {
        let ask = async |connection: Connection<ColleaguesProtocol>| {
            let reply = connection.ask(request.clone(), Bytes::new(), Priority::Waiting).await?;
            self.state.lock().open.insert(to.0, (connection, Instant::now()));
            Ok(reply.head)
        };
        let open = self.state.lock().open.get(&to.0).map(|it| it.0.clone());
        if let Some(connection) = open
            && let answered @ Ok(_) = ask(connection).await
        {
            return answered;
        }
        ask(Connection::connect(to.1, &self.identity, Expect::Machine(to.0)).await?).await
    }
}

pub(super) fn in_reach(parts: &Parts) -> BTreeSet<MachineId> {
    let list = parts.colleagues.list();
    list.desks.keys().copied().filter(|id| address_of(parts, *id).is_some()).collect()
}

pub(super) fn await_former_colleagues(parts: &Parts) {
    let mut former = parts.local.peek(|drive| drive.former_colleagues());
    former.remove(&parts.member.id);
    parts.colleagues.links.state.lock().former = Some((former, Instant::now()));
}

/// It is reckoned under the drive's lock, so that no earlier reckoning can follow it.
pub(super) fn tell_reach(parts: &Parts) {
    parts.local.with_drive(|drive, _| {
        let roster = parts.swarm.office().roster();
        let state = parts.colleagues.links.state.lock();
        let callers = state.callers.iter().filter(|(_, (_, at))| at.elapsed() < CALLER_MEMORY);
        let heard =
            callers.map(|it| it.0).chain(state.given_up.keys()).chain(state.restarting()).copied();
        let all = roster.members().iter().map(|it| it.id).chain(heard).chain([parts.member.id]);
        drive.set_colleagues_in_reach(all.collect());
    });
}

pub(super) fn address_of(parts: &Parts, id: MachineId) -> Option<SocketAddr> {
    let links = &parts.colleagues.links;
    let gossiped = || parts.swarm.office().roster().member(id).map(|it| it.address);
    (id != parts.member.id).then(|| links.caller(id).or_else(gossiped))?
}

pub(super) fn note_call(parts: &Parts, caller: MachineId, address: SocketAddr) {
    let mut state = parts.colleagues.links.state.lock();
    state.callers.insert(caller, (address, Instant::now()));
    state.silent.remove(&caller);
}

pub(super) async fn call(
    parts: &Arc<Parts>,
    colleague: MachineId,
    request: Request,
) -> Result<Response, Unanswered> {
    let links = &parts.colleagues.links;
    let answer = loop {
        let (began, stall) = (Instant::now(), parts.swarm.last_stall());
        let has_woken = !stall.is_empty() && stall.end.elapsed() < WAKING_TIME;
        // An unplugged machine's roster is slow to empty.
        let is_unplugged = parts.swarm.silence().is_some() && links.caller(colleague).is_none();
        let is_doubtful = is_unplugged || links.state.lock().silent.contains(&colleague);
        let ticks = if is_doubtful && !has_woken { SHORT_SILENCE_TICKS } else { SILENCE_TICKS };
        match call_anyway(parts, colleague, request.clone(), ticks).await {
            // It may have been sent before the network went, with this machine asleep since.
            Err(Unanswered::Silent) if !has_woken && parts.swarm.last_stall().end > began => {}
            answer => break answer,
        }
    };
    if matches!(answer, Err(Unanswered::Silent)) && links.state.lock().silent.insert(colleague) {
        parts.spawn(greet_until_heard(parts.clone(), colleague));
    }
    answer
}

/// For a machine that is not known to be in reach. `None` if another is there, or none.
pub(super) async fn call_at(
    parts: &Parts,
    to: (MachineId, SocketAddr),
    request: Request,
) -> Option<Option<Response>> {
    let (links, roster) = (&parts.colleagues.links, parts.swarm.office().roster());
    let own = roster.member(parts.member.id)?.address;
    // After a cut, TCP's own retries are too far apart.
    links.state.lock().open.remove(&to.0);
    links.exchange(to, (own, request)).await.ok()
}

async fn call_anyway(
    parts: &Parts,
    colleague: MachineId,
    request: Request,
    ticks: u32,
) -> Result<Response, Unanswered> {
    let attempt = || call_once(parts, colleague, request.clone(), ticks);
    outlast_restart(attempt, || is_awaited(parts, colleague)).await
}

async fn outlast_restart<T, F: Future<Output = Result<T, Unanswered>>>(
    mut attempt: impl FnMut() -> F,
    is_awaited: impl Fn() -> bool,
) -> Result<T, Unanswered> {
    for _ in 0..RESTART_TICKS {
        match attempt().await {
            Err(Unanswered::Starting) => {}
            Err(Unanswered::Down) if is_awaited() => {}
            answer => return answer,
        }
        sleep(RESTART_TICK).await;
    }
    Err(Unanswered::Silent)
}

/// Whether one that is down may answer in a moment. A mount that is stopped leaves the roster at once.
fn is_awaited(parts: &Parts, colleague: MachineId) -> bool {
    let links = &parts.colleagues.links;
    if links.state.lock().restarting().any(|it| *it == colleague) {
        return true;
    } else if parts.swarm.office().roster().member(colleague).is_none() {
        return links.in_grace(colleague).is_some() && may_object(parts, colleague);
    }
    may_object(parts, colleague) && parts.swarm.silence().is_none()
}

/// The hub knows the locks of any other.
pub(super) fn may_object(parts: &Parts, colleague: MachineId) -> bool {
    !parts.hub.is_online() || parts.colleagues.links.state.lock().adrift.contains(&colleague)
}

async fn call_once(
    parts: &Parts,
    colleague: MachineId,
    request: Request,
    ticks: u32,
) -> Result<Response, Unanswered> {
    let links = &parts.colleagues.links;
    let own = parts.swarm.office().roster().member(parts.member.id).map(|it| it.address);
    let (own, theirs) = own
        .zip(address_of(parts, colleague).or_else(|| links.in_grace(colleague)))
        .ok_or(Unanswered::Down)?;
    let silence = async {
        for _ in 0..ticks {
            sleep(SILENCE_TICK).await;
        }
    };
    tokio::select! {
        biased;
        answer = links.exchange((colleague, theirs), (own, request)) => match answer {
            Err(Error::NotOffered) => Err(Unanswered::TooOld),
            Err(Error::Unreachable { .. } | Error::Lost(_)) => Err(Unanswered::Down),
            Err(Error::Untrusted(_) | Error::Refused(_)) => Err(Unanswered::Untrusted),
            Ok(Some(Response::Starting)) => Err(Unanswered::Starting),
            answer => answer.ok().flatten().ok_or(Unanswered::Estranged),
        },
        () = silence => {
            // After a cut, TCP's own retries are too far apart.
            links.state.lock().open.remove(&colleague);
            Err(Unanswered::Silent)
        }
    }
}

/// It may have missed a greeting, or a question that would have stood for one.
async fn greet_until_heard(parts: Arc<Parts>, colleague: MachineId) {
    let answer = loop {
        match call_anyway(&parts, colleague, greeting::request(&parts), SILENCE_TICKS).await {
            Err(Unanswered::Silent) => {}
            answer => break answer,
        }
    };
    parts.colleagues.links.state.lock().silent.remove(&colleague);
    greeting::take_answer(&parts, colleague, answer);
}

pub(super) async fn close_idle(parts: Arc<Parts>) {
    loop {
        sleep(MAX_IDLE_ONLINE).await;
        let (is_online, mut state) = (parts.hub.is_online(), parts.colleagues.links.state.lock());
        let is_idle = |used: &Instant| is_online && used.elapsed() > MAX_IDLE_ONLINE;
        state.open.retain(|_, (connection, used)| !connection.is_closed() && !is_idle(used));
        state.callers.retain(|_, (_, at)| at.elapsed() < CALLER_MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::Unanswered::*;
    use super::*;

    #[test]
    fn z75_a_desk_that_gossip_has_given_up_is_remembered_and_one_that_has_stopped_is_not() {
        let member = |id| rushes_office::Member {
            id: MachineId(id),
            address: ([127, 0, 0, 1], 1).into(),
            weight: 1,
            disk: rushes_format::DiskId(1),
            generation: 1,
            is_slow: false,
            switch: None,
        };
        let before = Roster::new([1, 2, 3].map(member).into());
        let before = before.with_suspects([1, 2].map(MachineId).into());
        let mut state = State::default();
        state.note_roster(&before, &Roster::new(vec![member(1)]));
        assert!(state.given_up.keys().eq([&MachineId(2)]));
    }

    #[tokio::test(start_paused = true)]
    async fn w121_a_colleague_that_is_restarting_is_asked_again_until_it_answers() {
        let mut answers = [Err(Down), Err(Down), Err(Starting), Ok("held")].into_iter();
        assert_eq!(outlast_restart(|| ready(answers.next().unwrap()), || true).await, Ok("held"));
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_has_left_is_passed_over_at_once_and_one_that_never_starts_in_the_end() {
        let began = tokio::time::Instant::now();
        assert_eq!(outlast_restart(|| ready(Err::<(), _>(Down)), || false).await, Err(Down));
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!(outlast_restart(|| ready(Err::<(), _>(Starting)), || false).await, Err(Silent));
    }
}
