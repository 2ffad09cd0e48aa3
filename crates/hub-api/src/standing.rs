//! Which hub is the studio's, in a form that any machine can carry and none but a hub can forge.
//!
//! Replicas that were given up, or a disk from before the others joined, can make a majority of
//! their own. So every machine keeps the latest standing that it has seen, and shows it to each
//! replica that it meets. A replica that is shown a later one than its own stops confirming.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::{Role, codec};
use rushes_wire::{Connection, Expect, Identity, Priority, Protocol, Server};
use serde::{Deserialize, Serialize};

use crate::Contact;

pub const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Drawn by `init`, by a restore and by `override --alone`.
    pub generation: u64,
    /// Orders the generations. It is zero for the first, and for any begun by 87b3e4c or earlier.
    pub rank: u64,
    /// The term and index of the committed log entry that names the voters.
    pub membership: (u64, u64),
    pub voters: Vec<Contact>,
    #[serde(with = "serde_bytes")]
    pub seal: [u8; 32],
}

impl Standing {
    /// `key` is one that only hubs have.
    pub fn sealed(self, key: &[u8; 32]) -> Self {
        Self { seal: self.hash(key).into(), ..self }
    }

    pub fn is_sealed_with(&self, key: &[u8; 32]) -> bool {
        self.hash(key) == self.seal
    }

    fn hash(&self, key: &[u8; 32]) -> blake3::Hash {
        let voters: Vec<_> = self.voters.iter().map(|it| (it.id.0, &it.address)).collect();
        blake3::keyed_hash(
            key,
            &codec::encode(&(self.generation, self.rank, self.membership, voters)),
        )
    }

    /// `new` if neither is later.
    pub fn later(old: Option<Self>, new: Option<Self>) -> Option<Self> {
        old.into_iter().chain(new).max_by_key(|it| (it.rank, it.membership))
    }
}

/// Apart from the other protocols, because those who most need to hear have been revoked.
struct StandingProtocol;

impl Protocol for StandingProtocol {
    const NAME: &'static str = "rushes-standing/1";
    const MAX_PAYLOAD_BYTES: usize = 0;
    const MAX_HEAD_BYTES: usize = 16 << 10;
    const ADMITS_FORMER_HUBS: bool = true;

    type Request = Option<Standing>;
    type Response = Option<Standing>;
}

/// Shows `own` to the hub replica or the store at `address`, and returns what that has, if it answers.
pub async fn exchange(
    address: &str,
    role: Role,
    identity: &Identity,
    own: Option<Standing>,
    patience: Duration,
) -> Option<Standing> {
    let asking = async {
        let other = Connection::<StandingProtocol>::connect(address, identity, Expect::Role(role));
        other.await?.ask(own, Bytes::new(), Priority::Waiting).await
    };
    tokio::time::timeout(patience, asking).await.ok()?.ok()?.head
}

/// `answer` is given each caller's standing, and returns this machine's.
pub fn serve<F: Future<Output = Option<Standing>> + Send + 'static>(
    server: Server,
    answer: impl Fn(Option<Standing>) -> F + Send + Sync + 'static,
) -> Server {
    server.serve::<StandingProtocol, _>(move |_, message, responder| {
        let own = answer(message.head);
        async move { responder.finish(own.await, Bytes::new(), Priority::Waiting) }
    })
}
