//! How a machine that the hub shuts out learns whether it was revoked, or only replaced or expired.
//!
//! It acts on that by forgetting keys, so it goes by the hub's own word, and never by a refusal.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::MachineId;
use rushes_ledger::Time;
use rushes_wire::{Connection, Priority, Protocol};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Enrolment;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// It needs no certificate, since the asker's is no longer accepted.
pub struct FateProtocol;

impl Protocol for FateProtocol {
    const NAME: &'static str = "rushes-fate/1";
    const MAX_HEAD_BYTES: usize = 1 << 10;
    const MAX_PAYLOAD_BYTES: usize = 0;
    type Request = MachineId;
    /// When an admin revoked it.
    type Response = Option<Time>;
}

/// `None` too if no replica answers.
pub async fn revoked_at(enrolment: &Enrolment) -> Option<Time> {
    let (machine, authority) = (enrolment.member.id, enrolment.credentials.authority.fingerprint());
    let ask = |address: String| {
        timeout(ANSWER_TIMEOUT, async move {
            let hub = Connection::<FateProtocol>::connect_as_applicant(&*address, authority)
                .await
                .ok()?;
            hub.ask(machine, Bytes::new(), Priority::Waiting).await.ok()?.head
        })
    };
    let addresses = enrolment.hub_addresses(&enrolment.last_roster());
    let mut answers = JoinSet::from_iter(addresses.into_iter().map(ask));
    loop {
        if let Ok(Ok(Some(time))) = answers.join_next().await? {
            return Some(time);
        }
    }
}
