//! A replica that pulses and decides nothing, as a leader does whose only follower cannot write.
//!
//! A workstation would send to it for ever, with programs waiting for their locks. So it lets go, and
//! is offline until some replica has decided something for it.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_ledger::{Change, OpId, Operation, Position, Time};
use rushes_wire::Priority;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::link::HubConnection;
use crate::protocol::{Reply, Request, unpack};
use crate::{HubError, Occupant};

/// Far longer than an election.
const MAX_UNDECIDED_TIME: Duration = Duration::from_secs(20);
/// Each trial may be left in the log of a leader that cannot commit it.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Doubt {
    /// When the first of an unbroken run of undecided batches was sent.
    undecided_since: Mutex<Option<Instant>>,
    pub raised: Notify,
}

impl Doubt {
    pub fn handle_reply(&self, sent: Instant, is_of_leases: bool, reply: &Reply) {
        let mut since = self.undecided_since.lock();
        match reply {
            // Changes wait for the bucket, while locks are still the hub's to give.
            Err(HubError::Unrecorded(_)) if !is_of_leases => {}
            Err(HubError::Unrecorded(_) | HubError::Unavailable(_) | HubError::NotLeader(_)) => {
                if since.get_or_insert(sent).elapsed() >= MAX_UNDECIDED_TIME {
                    *since = None;
                    self.raised.notify_one();
                }
            }
            _ => *since = None,
        }
    }
}

pub(super) fn cause() -> HubError {
    HubError::Unavailable("it answers, but decides nothing; see `rushes admin status`".into())
}

/// Has the hub renew no locks, which needs a majority's disks and no bucket.
pub(super) async fn try_deciding(
    connection: &HubConnection,
    occupant: Option<Occupant>,
) -> Result<(), HubError> {
    let change = Change::RenewLocks { files: Vec::new() };
    let renewal = Operation { id: OpId::NONE, reservation: None, made: Time::ZERO, change };
    let (submissions, at_least) = (vec![renewal.into()], Position::default());
    let request = Request::Submit { submissions, at_least, user: None, occupant };
    let reply = timeout(TRIAL_TIMEOUT, connection.ask(request, Bytes::new(), Priority::Waiting));
    match unpack(reply.await.map_err(|_| cause())??) {
        Err(error) if error.is_transient() => Err(cause()),
        _ => Ok(()),
    }
}
