//! Gossiping under the newest key, from the hub or, while that is away, from a neighbour.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rushes_hub_api::Enrolment;
use rushes_hub_api::gossip::{self, Epoch, Keyring};
use rushes_wire::Identity;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Parts;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A copy that the hub has turned away keeps quiet, or the office would take it for the machine that
/// it was copied from.
pub(crate) async fn follow(
    parts: Arc<Parts>,
    enrolment: Enrolment,
    identity: Identity,
    keyring: watch::Sender<Option<Keyring>>,
) {
    let Some(first) = enrolment.secrets.gossip else { return };
    let (mut rosters, mut in_use) = (parts.hub.roster(), None);
    for turn in 0.. {
        let roster = rosters.borrow_and_update().clone();
        let is_from_hub = parts.hub.is_online();
        if is_from_hub {
            keyring.send_replace(Keyring::of(&roster));
        }
        let epoch = keyring.borrow().as_ref().map(|it| it.epoch);
        let is_copy = parts.hub.offline_reason().is_some_and(|it| it.is_for_a_copy());
        let key = (!is_copy).then(|| Epoch::key(epoch.as_ref(), &first));
        if in_use.replace(key) != Some(key) {
            match key {
                Some(key) if is_from_hub => parts.swarm.office().rotate_key(key).await,
                _ => parts.swarm.office().set_key(key).await,
            }
        }
        let asking = async {
            sleep(CHECK_INTERVAL).await;
            let addresses = whom_to_ask(&parts, turn);
            join_all(addresses.iter().map(|address| gossip::ask(address, &identity))).await
        };
        tokio::select! {
            Ok(()) = rosters.changed() => {}
            offers = asking => for theirs in offers.into_iter().flatten() {
                if theirs.replaces(keyring.borrow().as_ref()) {
                    keyring.send_replace(Some(theirs));
                }
            },
        }
    }
}

/// A neighbour who is not heard, or not understood, may have a later key.
fn whom_to_ask(parts: &Parts, turn: usize) -> Vec<String> {
    if parts.hub.offline_reason().is_none_or(|it| it.is_shut_out()) {
        return Vec::new();
    }
    let (office, roster) = (parts.swarm.office(), parts.hub.roster().borrow().clone());
    let present = office.roster();
    let absent = Vec::from_iter(roster.peers.iter().filter(|it| present.member(it.id).is_none()));
    let next = absent.get(turn % absent.len().max(1)).map(|it| it.address.clone());
    office.take_strangers().iter().map(ToString::to_string).chain(next).collect()
}
