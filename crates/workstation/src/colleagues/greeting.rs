//! When a desk speaks to its colleagues unasked.
//!
//! Offline, it greets each that it meets anew, as either may have missed a change of rights. The one
//! with the earlier list then asks for the other's. A desk that is adrift with a lock or an unsent
//! save greets them all, so that they ask it before they take a lock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use rushes_format::MachineId;
use rushes_hub_api::colleagues::Issue;
use tokio::time::sleep;

use super::links::{self, Unanswered};
use super::list;
use super::protocol::{Request, Response};
use crate::Parts;

pub(super) async fn run(parts: Arc<Parts>) {
    let colleagues = &parts.colleagues;
    let mut rosters = parts.swarm.office().watch();
    let (mut lists, mut states) = (colleagues.list.subscribe(), colleagues.is_online.subscribe());
    let (mut met, mut ungreeted) = (BTreeMap::new(), BTreeSet::new());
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
        let present = others.filter(|it| list.desks.contains_key(&it.id));
        let present = BTreeMap::from_iter(present.map(|it| (it.id, (own, it.generation))));
        let anew =
            Vec::from_iter(present.keys().copied().filter(|id| met.get(id) != present.get(id)));
        met = present;
        anew.iter().for_each(|id| colleagues.links.forget(*id));
        let is_presuming = colleagues.links.presumed().is_some();
        let in_reach = links::to_ask(&parts);
        let must_greet = parts.local.with_drive(|drive, _| {
            drive.set_colleagues_in_reach(in_reach);
            anew.iter().for_each(|id| drive.handle_greeting(*id));
            drive.must_greet()
        });
        ungreeted.extend(&anew);
        if has_lost_hub && must_greet {
            ungreeted.extend(met.keys());
        }
        if must_greet || is_online == Some(false) {
            std::mem::take(&mut ungreeted).into_iter().for_each(|it| greet(&parts, it));
        } else if is_online == Some(true) {
            ungreeted.clear();
        }
        tokio::select! {
            changed = rosters.changed() => if changed.is_err() { return },
            _ = lists.changed() => {}
            () = sleep(links::MEETING_TIME), if is_presuming => {}
            _ = states.changed() => states.mark_changed(),
        }
    }
}

fn greet(parts: &Arc<Parts>, colleague: MachineId) {
    let own = parts.clone();
    parts.spawn(async move {
        take_answer(&own, colleague, links::call(&own, colleague, request(&own)).await);
    });
}

pub(super) fn request(parts: &Parts) -> Request {
    Request::Greeting(parts.colleagues.list().issue)
}

pub(super) fn take_answer(
    parts: &Arc<Parts>,
    colleague: MachineId,
    answer: Result<Response, Unanswered>,
) {
    if let Ok(Response::Greeting(theirs)) = answer {
        compare_lists(parts, colleague, theirs);
    }
}

pub(super) fn compare_lists(parts: &Arc<Parts>, colleague: MachineId, theirs: Issue) {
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
