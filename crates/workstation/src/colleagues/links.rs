//! Calls to colleagues. One that has been silent for a second is passed over until it is heard again.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_wire::{Connection, Error, Expect, Identity, Priority};
use tokio::time::sleep;

use super::greeting;
use super::protocol::{ColleaguesProtocol, Request, Response};
use crate::Parts;

/// A second in all. A pause of this process's own uses up only one tick.
const SILENCE_TICK: Duration = Duration::from_millis(100);
const SILENCE_TICKS: u32 = 10;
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
    silent: BTreeSet<MachineId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unanswered {
    Silent,
    /// It runs a release that knows no colleagues.
    TooOld,
    /// It is not running, or does not take this desk for a colleague.
    Absent,
}

impl Links {
    pub fn new(identity: Identity) -> Self {
        Self { identity, state: Mutex::default() }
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
    // An unplugged machine's roster is slow to empty.
    let is_unplugged = parts.swarm.silence().is_some() && links.caller(colleague).is_none();
    let answer = match is_unplugged || links.state.lock().silent.contains(&colleague) {
        true => Err(Unanswered::Silent),
        false => call_anyway(parts, colleague, request).await,
    };
    if matches!(answer, Err(Unanswered::Silent)) && links.state.lock().silent.insert(colleague) {
        parts.spawn(greet_until_heard(parts.clone(), colleague));
    }
    answer
}

async fn call_anyway(
    parts: &Parts,
    colleague: MachineId,
    request: Request,
) -> Result<Response, Unanswered> {
    let links = &parts.colleagues.links;
    let own = parts.swarm.office().roster().member(parts.member.id).map(|it| it.address);
    let (own, theirs) = own.zip(address_of(parts, colleague)).ok_or(Unanswered::Absent)?;
    let silence = async {
        for _ in 0..SILENCE_TICKS {
            sleep(SILENCE_TICK).await;
        }
    };
    tokio::select! {
        biased;
        answer = links.exchange((colleague, theirs), (own, request)) => match answer {
            Err(Error::NotOffered) => Err(Unanswered::TooOld),
            answer => answer.ok().flatten().ok_or(Unanswered::Absent),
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
        match call_anyway(&parts, colleague, greeting::request(&parts)).await {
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
