//! The key of the offices' gossip, which changes whenever a workstation is revoked.
//!
//! The keys are one chain of hashes, given out from its far end. So nobody can work out the next,
//! and a machine that cannot reach the hub can check one that a neighbour gives it.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use rushes_format::{MachineId, Role};
use rushes_wire::{Connection, Expect, Identity, Priority, Protocol, Server};
use serde::{Deserialize, Serialize};

use crate::{GossipKey, Roster};

/// Further revocations leave the key as it is.
const CHAIN_LENGTH: usize = 1 << 18;
const LINKS_AHEAD: usize = 512;
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// How many workstations have been revoked.
    pub number: usize,
    #[serde(with = "serde_bytes")]
    link: [u8; 32],
}

/// Gives epochs out. Working one out from the seed takes 25 ms, so it keeps a link a little way ahead.
#[derive(Default)]
pub struct Chain {
    seed: [u8; 32],
    ahead: Option<Epoch>,
}

impl Chain {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, ahead: None }
    }

    pub fn epoch(&mut self, number: usize) -> Epoch {
        let place = number.min(CHAIN_LENGTH - 1);
        self.ahead.take_if(|it| it.number < place);
        let further = (place + LINKS_AHEAD).min(CHAIN_LENGTH - 1);
        let ahead = self.ahead.get_or_insert_with(|| Epoch::new(self.seed, further));
        Epoch { number, link: ahead.link_at(place) }
    }
}

impl Epoch {
    /// `seed` is one that only hubs have.
    pub fn new(seed: [u8; 32], number: usize) -> Self {
        Self {
            number,
            link: Self { number: CHAIN_LENGTH, link: seed }.link_at(number.min(CHAIN_LENGTH - 1)),
        }
    }

    pub fn follows(&self, earlier: &Self) -> bool {
        (earlier.number + 1..CHAIN_LENGTH).contains(&self.number)
            && self.link_at(earlier.number) == earlier.link
    }

    /// Until the first revocation it is the one that machines are given as they join.
    pub fn key(epoch: Option<&Self>, first: &GossipKey) -> [u8; 32] {
        epoch.filter(|it| it.number > 0).map_or(first.0, |it| it.link)
    }

    fn link_at(&self, earlier: usize) -> [u8; 32] {
        (earlier..self.number).fold(self.link, |link, _| blake3::hash(&link).into())
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Epoch({})", self.number)
    }
}

/// An epoch, and who must not be given it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keyring {
    pub epoch: Epoch,
    revoked: Vec<MachineId>,
}

impl Keyring {
    pub fn of(roster: &Roster) -> Option<Self> {
        Some(Self { epoch: roster.gossip?, revoked: roster.revoked.clone() })
    }

    /// A machine that has not met the hub since its upgrade has nothing to check it against.
    pub fn replaces(&self, own: Option<&Self>) -> bool {
        own.map_or((1..CHAIN_LENGTH).contains(&self.epoch.number), |own| {
            self.epoch.follows(&own.epoch)
        })
    }
}

struct EpochProtocol;

impl Protocol for EpochProtocol {
    const NAME: &'static str = "rushes-gossip-key/1";
    const MAX_PAYLOAD_BYTES: usize = 0;
    const CALLERS: &'static [Role] = &[Role::Workstation];

    type Request = ();
    type Response = Option<Keyring>;
}

/// A neighbour's, if it answers. It may be false: see [`Keyring::replaces`].
pub async fn ask(address: &str, identity: &Identity) -> Option<Keyring> {
    let asking = async {
        let expect = Expect::Role(Role::Workstation);
        let neighbour = Connection::<EpochProtocol>::connect(address, identity, expect).await?;
        neighbour.ask((), Bytes::new(), Priority::Waiting).await
    };
    tokio::time::timeout(ASK_TIMEOUT, asking).await.ok()?.ok()?.head
}

pub fn serve(
    server: Server,
    identity: Identity,
    own: impl Fn() -> Option<Keyring> + Send + Sync + 'static,
) -> Server {
    server.serve_at_once::<EpochProtocol>(move |caller, _, responder| {
        let own =
            own().filter(|it| !it.revoked.contains(&caller.id) && !identity.is_revoked(caller.id));
        responder.finish(own, Bytes::new(), Priority::Waiting)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_gives_the_epochs_of_its_seed() {
        let mut chain = Chain::new([7; 32]);
        for number in [0, 1, LINKS_AHEAD, LINKS_AHEAD + 1, 3, CHAIN_LENGTH + 1] {
            let number = CHAIN_LENGTH - 4 * LINKS_AHEAD + number;
            assert_eq!(chain.epoch(number), Epoch::new([7; 32], number));
        }
    }

    #[test]
    fn only_a_later_link_of_the_same_chain_follows() {
        let [old, new] = [1, 3].map(|number| Epoch::new([7; 32], number));
        assert!(new.follows(&old) && !old.follows(&new) && !old.follows(&old));
        assert!(!Epoch::new([8; 32], 3).follows(&old));
        assert!(!Epoch { number: 2, ..old }.follows(&old));
        assert!(!Epoch { number: usize::MAX, ..new }.follows(&old));
    }
}
