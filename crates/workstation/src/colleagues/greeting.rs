//! When a desk speaks to its colleagues unasked.
//!
//! Offline, it greets each that it meets anew, as either may have missed a change of rights. The one
//! with the earlier list then asks for the other's. A desk that is adrift with a lock or an unsent
//! save greets them all, so that they ask it before they take a lock. So does one whose own rights have
//! changed, for those that cannot hear that from the hub. Machines that are not on its list are greeted too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use rushes_format::MachineId;
use rushes_hub_api::colleagues::Issue;
use tokio::time::sleep;

use super::links::{self, Unanswered};
use super::protocol::{Greeting, Request, Response};
use super::{cards, list};
use crate::Parts;

pub(super) async fn run(parts: Arc<Parts>) {
    let colleagues = &parts.colleagues;
    let mut rosters = parts.swarm.office().watch();
    let (mut lists, mut states) = (colleagues.list.subscribe(), colleagues.is_online.subscribe());
    let (mut met, mut ungreeted) = (BTreeMap::new(), BTreeSet::new());
    let mut rights = colleagues.list().desks.get(&parts.member.id).cloned();
    let mut last_roster = rosters.borrow().clone();
    loop {
        let (roster, list) =
            (rosters.borrow_and_update().clone(), lists.borrow_and_update().clone());
        let (has_link_changed, is_online) = {
            let state = states.borrow_and_update();
            (state.has_changed(), *state)
        };
        let has_lost_hub = has_link_changed && is_online == Some(false);
        // If this machine's own generation has risen, the others had given it up for dead.
        let own = roster.member(parts.member.id).map(|it| it.generation);
        let others = roster.members().iter().filter(|it| it.id != parts.member.id);
        let present = BTreeMap::from_iter(others.map(|it| (it.id, (own, it.generation))));
        let anew =
            Vec::from_iter(present.keys().copied().filter(|id| met.get(id) != present.get(id)));
        met = present;
        anew.iter().for_each(|id| colleagues.links.forget(*id));
        cards::review(&parts, &anew);
        let now_has = list.desks.get(&parts.member.id).cloned();
        let has_other_rights =
            std::mem::replace(&mut rights, now_has).is_some_and(|it| Some(it) != rights);
        let has_grace = colleagues.links.note_roster(&last_roster, &roster);
        last_roster = roster.clone();
        links::tell_reach(&parts);
        let must_greet = parts.local.with_drive(|drive, _| {
            let doubted = met.keys().filter(|id| has_other_rights || anew.contains(id));
            doubted.for_each(|id| drive.handle_greeting(*id));
            drive.must_greet()
        });
        ungreeted.extend(&anew);
        if has_other_rights || (has_lost_hub && must_greet) {
            ungreeted.extend(met.keys());
        }
        if has_other_rights || must_greet || is_online == Some(false) {
            std::mem::take(&mut ungreeted).into_iter().for_each(|it| greet(&parts, it));
        } else if is_online == Some(true) {
            ungreeted.clear();
        }
        tokio::select! {
            changed = rosters.changed() => if changed.is_err() { return },
            _ = lists.changed() => {}
            () = sleep(links::GRACE), if has_grace => {}
            _ = states.changed() => states.mark_changed(),
        }
    }
}

fn greet(parts: &Arc<Parts>, colleague: MachineId) {
    let own = parts.clone();
    parts.spawn(async move { exchange(&own, colleague).await });
}

pub(super) async fn exchange(parts: &Arc<Parts>, colleague: MachineId) {
    take_answer(parts, colleague, links::call(parts, colleague, request(parts)).await);
}

pub(super) fn own(parts: &Parts) -> Greeting {
    let list = parts.colleagues.list();
    Greeting { issue: list.issue, card: list.card.clone() }
}

pub(super) fn request(parts: &Parts) -> Request {
    Request::Greeting(own(parts))
}

pub(super) fn take_answer(
    parts: &Arc<Parts>,
    colleague: MachineId,
    answer: Result<Response, Unanswered>,
) {
    match answer {
        Ok(Response::Greeting(theirs)) => take(parts, colleague, theirs),
        _ => cards::take(parts, colleague, None),
    }
}

pub(super) fn take(parts: &Arc<Parts>, colleague: MachineId, theirs: Greeting) {
    cards::take(parts, colleague, theirs.card);
    if parts.colleagues.list().desks.contains_key(&colleague) {
        compare_lists(parts, colleague, theirs.issue);
    }
}

fn compare_lists(parts: &Arc<Parts>, colleague: MachineId, theirs: Issue) {
    if theirs.may_know_more_than(parts.colleagues.list().issue) && !parts.hub.is_online() {
        let own = parts.clone();
        let fetching = async move {
            if let Ok(Response::List(later)) = links::call(&own, colleague, Request::List).await {
                list::strike_by(&own, colleague, &later);
            }
        };
        parts.spawn(fetching.boxed());
    }
}
