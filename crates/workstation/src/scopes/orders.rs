//! The office's warm orders, and which of them this machine carries out.
//!
//! The machine that gave an order carries it out. While that one is off, others whose users can see
//! it stand in. Two doing the same work cost no uplink traffic.
//! Every desk keeps the listings of every order that its user can see, even before it is due.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{FileId, Query, WarmOrder};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Owner, follow_only};
use crate::{Parts, ask};

const ORDERS_ASKED_AT_ONCE: usize = 16;

/// A machine that has just started has not met its office, and would take on every order.
const MIN_STAND_IN_UPTIME: Duration = Duration::from_secs(10);

/// Also catches up with a clock that was set, or a machine that slept.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Orders {
    by_scope: Mutex<BTreeMap<FileId, WarmOrder>>,
    /// Those whose machines were off at the last check, and that then fell to this one.
    inherited: Mutex<BTreeSet<FileId>>,
    changed: Notify,
}

pub(crate) async fn load(parts: &Arc<Parts>) -> Result<(), HubError> {
    let all: Vec<WarmOrder> = ask::pages(parts, |from| Query::WarmOrders { from }).await?;
    let ours = all.into_iter().filter(|order| Some(&order.office) == parts.member.office.as_ref());
    *parts.scopes.orders.by_scope.lock() = ours.map(|order| (order.scope, order)).collect();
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
        follow_due(parts);
        orders.changed.notify_one();
    }
}

pub(super) async fn run(parts: Arc<Parts>) {
    loop {
        // Asking can be slow, and must not hold up this machine's own orders.
        follow_due(&parts);
        *parts.scopes.orders.inherited.lock() = find_inherited(&parts).await;
        let next_check = follow_due(&parts).unwrap_or(Duration::MAX);
        let _ = timeout(next_check, parts.scopes.orders.changed.notified()).await;
    }
}

fn duty(scope: FileId) -> BlockId {
    BlockId::of(&scope.0)
}

async fn find_inherited(parts: &Parts) -> BTreeSet<FileId> {
    if parts.local.now().steady < MIN_STAND_IN_UPTIME {
        return BTreeSet::new();
    }
    let roster = parts.swarm.office().roster();
    let is_orphan = |order: &&WarmOrder| roster.member(order.ordered_by.machine).is_none();
    let orphans: Vec<_> =
        parts.scopes.orders.by_scope.lock().values().filter(is_orphan).map(|it| it.scope).collect();
    let ask = |scope| async move { parts.swarm.must_do(duty(scope)).await.then_some(scope) };
    let answers = stream::iter(orphans).map(ask).buffer_unordered(ORDERS_ASKED_AT_ONCE);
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
    parts.swarm.set_known_duties(orders.keys().copied().map(duty).collect());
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
