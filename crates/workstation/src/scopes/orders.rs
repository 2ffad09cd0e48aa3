//! The office's warm orders, and which of them this machine carries out.
//!
//! The machine that gave an order carries it out. While that one is off, has no hub or cannot see it, others
//! that can stand in. Two doing the same work cost no uplink traffic.
//! Every desk keeps the listings of every order that its user can see, even before it is due.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{FileId, Query, Relinks, WarmOrder};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Owner, follow_only, relinks};
use crate::{Parts, ask};

const ORDERS_ASKED_AT_ONCE: usize = 16;

/// A machine that has just started has not met its office, and would take on every order.
const MIN_STAND_IN_UPTIME: Duration = Duration::from_secs(10);

/// A machine may hear of its own order, or find the hub again, this much later than others do.
const GIVERS_GRACE: Duration = Duration::from_secs(5);

/// Also catches up with a clock that was set, or a machine that slept.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Orders {
    by_scope: Mutex<BTreeMap<FileId, WarmOrder>>,
    /// Those that their machines could not carry out at the last check, and that then fell to this one.
    inherited: Mutex<BTreeSet<FileId>>,
    changed: Notify,
}

impl Orders {
    pub fn relinks(&self, scope: FileId) -> Option<Arc<Relinks>> {
        self.by_scope.lock().get(&scope)?.relinks.clone().map(Arc::from)
    }
}

pub(crate) async fn load(parts: &Arc<Parts>) -> Result<(), HubError> {
    let all: Vec<WarmOrder> = ask::pages(parts, |from| Query::WarmOrders { from }).await?;
    let ours = all.into_iter().filter(|order| Some(&order.office) == parts.member.office.as_ref());
    *parts.scopes.orders.by_scope.lock() = ours.map(|order| (order.scope, order)).collect();
    relinks::review_cuts(parts, |it| !it.is_pinning());
    parts.scopes.orders.changed.notify_one();
    Ok(())
}

pub(super) fn change(parts: &Arc<Parts>, office: &str, scope: FileId, order: Option<WarmOrder>) {
    if parts.member.office.as_deref() == Some(office) {
        let orders = &parts.scopes.orders;
        match order {
            Some(order) => orders.by_scope.lock().insert(scope, order),
            None => orders.by_scope.lock().remove(&scope),
        };
        relinks::review_cuts(parts, |it| {
            [Owner::Warm(scope), Owner::Listings(scope)].contains(&it)
        });
        follow_due(parts);
        orders.changed.notify_one();
    }
}

pub(super) async fn run(parts: Arc<Parts>) {
    let mut disowned = BTreeMap::new();
    loop {
        // Asking can be slow, and must not hold up this machine's own orders.
        follow_due(&parts);
        if parts.hub.offline_reason().is_none() {
            *parts.scopes.orders.inherited.lock() = find_inherited(&parts, &mut disowned).await;
        }
        let next_check = follow_due(&parts).unwrap_or(Duration::MAX);
        let _ = timeout(next_check, parts.scopes.orders.changed.notified()).await;
    }
}

pub(super) fn duty(scope: FileId) -> BlockId {
    BlockId::of(&scope.0)
}

/// `disowned` has the orders whose machines are on and do not own to them, and since when.
async fn find_inherited(
    parts: &Parts,
    disowned: &mut BTreeMap<FileId, Duration>,
) -> BTreeSet<FileId> {
    let (now, roster) = (parts.local.now().steady, parts.swarm.office().roster());
    if now < MIN_STAND_IN_UPTIME {
        return BTreeSet::new();
    }
    let givers: &BTreeMap<_, _> = &parts
        .scopes
        .orders
        .by_scope
        .lock()
        .values()
        .map(|it| (it.scope, it.ordered_by.machine))
        .collect();
    let others = givers.keys().copied().filter(|it| givers[it] != parts.member.id);
    let (on, mut orphans): (Vec<_>, Vec<_>) =
        others.partition(|it| roster.member(givers[it]).is_some());
    let unknown =
        those(on, |it| async move { !parts.swarm.knows(givers[&it], duty(it)).await }).await;
    *disowned = unknown.into_iter().map(|it| (it, *disowned.get(&it).unwrap_or(&now))).collect();
    orphans.extend(disowned.iter().filter(|it| *it.1 + GIVERS_GRACE <= now).map(|it| *it.0));
    those(orphans, |it| parts.swarm.must_do(duty(it))).await
}

async fn those<F: Future<Output = bool>>(
    scopes: Vec<FileId>,
    test: impl Fn(FileId) -> F,
) -> BTreeSet<FileId> {
    let ask = |scope| test(scope).map(move |passes| passes.then_some(scope));
    let answers = stream::iter(scopes).map(ask).buffer_unordered(ORDERS_ASKED_AT_ONCE);
    answers.filter_map(std::future::ready).collect().await
}

/// Returns when to look again, unless there are no orders.
fn follow_due(parts: &Arc<Parts>) -> Option<Duration> {
    let (now, me) = (parts.local.now(), parts.member.id);
    let is_mine = |order: &WarmOrder| {
        order.ordered_by.machine == me
            || parts.scopes.orders.inherited.lock().contains(&order.scope)
    };
    let wait = |order: &WarmOrder| order.at.map_or(Duration::ZERO, |at| at.since(now.wall()));

    // Held throughout, so that an older list of orders cannot be followed after a newer one.
    let orders = parts.scopes.orders.by_scope.lock();
    // With no hub it hears of no new versions.
    let can_follow = parts.hub.offline_reason().is_none();
    // A desk further down the line may see media that this one cannot.
    let suffices = |order: &&WarmOrder| {
        let mut lacks_media = false;
        for owner in [Owner::Listings(order.scope), Owner::Warm(order.scope)] {
            parts.scopes.edit(owner, |followed| lacks_media |= followed.lacks_media);
        }
        can_follow && (order.ordered_by.machine == me || !lacks_media)
    };
    parts
        .swarm
        .set_known_duties(orders.values().filter(suffices).map(|it| duty(it.scope)).collect());
    let due = orders.values().filter(|order| wait(order).is_zero() && is_mine(order));
    let due =
        due.map(|order| (Owner::Warm(order.scope), order.scope, order.path.clone(), order.cut));
    follow_only(parts, |owner| matches!(owner, Owner::Warm(_)), due.collect());
    let is_desk = !parts.mount.as_os_str().is_empty();
    let listed = orders.values().filter(|_| is_desk);
    let listed = listed
        .map(|order| (Owner::Listings(order.scope), order.scope, order.path.clone(), order.cut));
    follow_only(parts, |owner| matches!(owner, Owner::Listings(_)), listed.collect());
    let waits = orders.values().map(wait);
    waits
        .map(|wait| if wait.is_zero() { MAX_CHECK_INTERVAL } else { wait.min(MAX_CHECK_INTERVAL) })
        .min()
}
