//! Looks for the machines that gossip does not show, since it takes seconds to find one that is back.
//!
//! A desk *knocks* at their last addresses before it takes a lock. That cannot find one that has joined or
//! moved while this desk was away. So a desk whose locks the hub may lack keeps knocking at its neighbours',
//! and one that has just arrived waits for that, and for gossip.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rushes_format::MachineId;
use rushes_office::network_of;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::protocol::Response;
use super::{cards, greeting, links};
use crate::Parts;

/// A machine's kernel answers a knock, however busy its programs are.
const KNOCK_PATIENCE: Duration = Duration::from_millis(50);
/// As for any colleague's answer.
const GREETING_PATIENCE: Duration = Duration::from_secs(1);
/// A frozen machine's greeting stays open, so that it is answered as soon as that runs again.
const GREETING_LIFE: Duration = Duration::from_secs(30);
/// A neighbour knocks several times in this.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_millis(200);
const KNOCKS_PER_ROUND: usize = 16;
/// Among more, whoever arrives is likely to know one, so each knocks less often.
const FEW_MACHINES: usize = 4;
/// A shorter stall is only a busy processor.
const MIN_SLEEP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Seeking {
    /// When a machine that was not in reach last answered. It may know of others.
    found_at: Mutex<Option<Instant>>,
    /// Those under way, each with when it began.
    greetings: watch::Sender<HashMap<MachineId, Instant>>,
    /// The last search stands until then. It is locked during one.
    stands_until: tokio::sync::Mutex<Option<Instant>>,
}

/// When it returns, the drive knows of every machine that is in reach.
pub(super) async fn search(parts: &Arc<Parts>) {
    let (colleagues, asked_at) = (&parts.colleagues, Instant::now());
    let mut stands_until = colleagues.seeking.stands_until.lock().await;
    if stands_until.is_none_or(|it| it <= asked_at) {
        let began = Instant::now();
        knock_at_all(parts, absentees(parts)).await;
        // So a program that locks without a pause spends half its time here at most.
        *stands_until = Some(Instant::now() + began.elapsed().min(KNOCK_PATIENCE));
    }
    drop(stands_until);
    await_greetings(&colleagues.seeking).await;
    // The hub names every machine, so there is no other to wait for.
    let mut states = colleagues.is_online.subscribe();
    tokio::select! {
        biased;
        _ = states.wait_for(|it| *it == Some(true)) => {}
        () = await_arrival(parts) => {}
    }
    let roster = parts.swarm.office().roster();
    let others = roster.members().iter().map(|it| it.id).filter(|id| *id != parts.member.id);
    cards::meet(parts, others);
    links::tell_reach(parts);
}

/// The hub's newest word may have yet to reach gossip.
fn absentees(parts: &Parts) -> HashMap<MachineId, SocketAddr> {
    let (office, named) = (parts.swarm.office(), parts.hub.roster().borrow().clone());
    let (mut absentees, roster) = (HashMap::from_iter(office.absentees()), office.roster());
    let named = named.peers.iter().filter(|it| roster.member(it.id).is_none());
    if parts.hub.is_online() {
        absentees.extend(named.filter_map(|it| Some((it.id, it.address.parse().ok()?))));
    }
    absentees
}

async fn await_arrival(parts: &Parts) {
    let (seeking, stall) = (&parts.colleagues.seeking, parts.swarm.last_stall());
    let woke_at = (stall.end - stall.start >= MIN_SLEEP).then_some(stall.end.into());
    let ready_at = parts.colleagues.ready_at.get().copied().unwrap_or_else(Instant::now);
    let found_at = *seeking.found_at.lock();
    let until = woke_at.into_iter().chain(found_at).fold(ready_at, Instant::max) + ARRIVAL_TIME;
    if Instant::now() < until {
        sleep_until(until).await;
    }
}

async fn await_greetings(seeking: &Seeking) {
    let mut greetings = seeking.greetings.subscribe();
    let open = Vec::from_iter(greetings.borrow().iter().map(|(id, began)| (*id, *began)));
    for (id, began) in open.into_iter().filter(|it| it.1.elapsed() < GREETING_PATIENCE) {
        let ended = greetings.wait_for(|it| !it.contains_key(&id));
        timeout_at(began + GREETING_PATIENCE, ended).await.ok();
    }
}

/// For those that may not know where this desk is, or that have the hub and so do not search.
pub(super) async fn call_on_neighbours(parts: Arc<Parts>) {
    let mut states = parts.colleagues.is_online.subscribe();
    while states.wait_for(|it| *it != Some(true)).await.is_ok() {
        let (office, roster) = (parts.swarm.office(), parts.swarm.office().roster());
        // Knocking anywhere else would cost a travelling laptop's uplink.
        let own = roster.member(parts.member.id).map(|it| network_of(it.address.ip()));
        let near = office.absentees().into_iter().filter(|it| Some(network_of(it.1.ip())) == own);
        let some = near.choose_multiple(&mut rand::rng(), KNOCKS_PER_ROUND);
        if !some.is_empty() && parts.local.with_drive(|drive, _| drive.must_greet()) {
            knock_at_all(&parts, some).await;
        }
        sleep(ROUND_GAP * roster.members().len().div_ceil(FEW_MACHINES).max(1) as u32).await;
    }
}

async fn knock_at_all(
    parts: &Arc<Parts>,
    machines: impl IntoIterator<Item = (MachineId, SocketAddr)>,
) {
    let (greetings, identity) =
        (&parts.colleagues.seeking.greetings, &parts.colleagues.links.identity);
    let knock = async |(id, address): (MachineId, SocketAddr)| {
        let is_greeted = greetings.borrow().contains_key(&id);
        if !is_greeted
            && timeout(KNOCK_PATIENCE, rushes_wire::knock(address, identity)).await == Ok(true)
            && greetings.send_if_modified(|it| it.insert(id, Instant::now()).is_none())
        {
            parts.spawn(greet(parts.clone(), id, address));
        }
    };
    join_all(machines.into_iter().map(knock)).await;
}

async fn greet(parts: Arc<Parts>, id: MachineId, address: SocketAddr) {
    let seeking = &parts.colleagues.seeking;
    let answer = links::call_at(&parts, (id, address), greeting::request(&parts));
    if let Ok(Some(answer)) = timeout(GREETING_LIFE, answer).await {
        if links::address_of(&parts, id).is_none() {
            *seeking.found_at.lock() = Some(Instant::now());
            parts.swarm.office().call_roll();
        }
        links::note_call(&parts, id, address);
        match answer {
            Some(Response::Greeting(theirs)) => greeting::take(&parts, id, theirs),
            _ => cards::meet(&parts, [id]),
        }
        parts.local.with_drive(|drive, _| drive.handle_greeting(id));
    }
    seeking.greetings.send_modify(|it| _ = it.remove(&id));
}
