//! The office's warm orders, and which of them this machine carries out.
//!
//! The machine that gave an order carries it out. While that one is off, the few that rank first
//! for the order do, if their users can see it. Two doing the same work cost no uplink traffic.
//! Every desk keeps the listings of every order that its user can see, even before it is due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{FileId, Query, WarmOrder};
use rushes_office::Slot;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Owner, follow_only};
use crate::{Parts, ask};

const STAND_INS: usize = 3;

/// A machine that has just started has not met its office, and would take on every order.
const MIN_STAND_IN_UPTIME: Duration = Duration::from_secs(10);

/// Also catches up with a clock that was set, or a machine that slept.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Orders {
    by_scope: Mutex<BTreeMap<FileId, WarmOrder>>,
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
        let next_check = follow_due(&parts).unwrap_or(Duration::MAX);
        let _ = timeout(next_check, parts.scopes.orders.changed.notified()).await;
    }
}

/// Returns when to look again, unless there are no orders.
fn follow_due(parts: &Arc<Parts>) -> Option<Duration> {
    let (now, me, roster) = (parts.local.now(), parts.member.id, parts.swarm.office().roster());
    let is_mine = |order: &WarmOrder| match order.ordered_by.machine {
        author if author == me => true,
        author if roster.member(author).is_some() || now.steady < MIN_STAND_IN_UPTIME => false,
        _ => roster
            .rank(Slot::of(BlockId::of(&order.scope.0)), me)
            .is_some_and(|rank| rank < STAND_INS),
    };
    let wait = |order: &WarmOrder| order.at.map_or(Duration::ZERO, |at| at.since(now.wall()));

    // Held throughout, so that an older list of orders cannot be followed after a newer one.
    let orders = parts.scopes.orders.by_scope.lock();
    let due = orders.values().filter(|order| wait(order).is_zero() && is_mine(order));
    let due = due.map(|order| (Owner::Warm(order.scope), order.scope, order.path.clone()));
    follow_only(parts, |owner| matches!(owner, Owner::Warm(_)), due.collect());
    let is_desk = !parts.mount.as_os_str().is_empty();
    let listed = orders.values().filter(|_| is_desk);
    let listed =
        listed.map(|order| (Owner::Listings(order.scope), order.scope, order.path.clone()));
    follow_only(parts, |owner| matches!(owner, Owner::Listings(_)), listed.collect());
    let waits = orders.values().map(wait);
    waits
        .map(|wait| if wait.is_zero() { MAX_CHECK_INTERVAL } else { wait.min(MAX_CHECK_INTERVAL) })
        .min()
}
