//! What a replica answers before the bucket has vouched for it: only what it takes to bring a store
//! and its bucket back, or to set up a new studio.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rushes_format::Role;
use rushes_hub_api::HubError;
use rushes_hub_api::join::{ATTEMPT_TIMEOUT, Application};
use rushes_hub_api::protocol::Request;
use rushes_ledger::{self as ledger, Action, InvitationId};

use super::Service;
use crate::replica::{Doubt, Unavailable};

const FRESH_INVITATION: &str = "the bucket. An invitation from before it started may have been \
    used, so make a new one with `rushes invite --role store`";

#[derive(Default)]
pub(super) struct InDoubt {
    /// The stores' invitations that were made here meanwhile. Any earlier one may be from an old disk.
    invited: Mutex<BTreeMap<InvitationId, Doubt>>,
    /// The one that began with no bucket on record.
    founding: Mutex<Option<Doubt>>,
}

impl Service {
    pub(super) fn require_vouched_for(
        &self,
        asker: Role,
        request: &Request,
    ) -> Result<(), HubError> {
        let is_founding = self.is_founding();
        match request {
            // An attachment may bring word of a later hub. Its pulses are held back.
            Request::Status | Request::Attach { .. } => Ok(()),
            _ if asker == Role::Store => Ok(()),
            // An old disk may take a workstation for an administrator's that no longer is.
            _ if asker != Role::Hub => Ok(self.replica.require_vouched()?),
            Request::Manage { action: Action::Invite(invitation), user: None, .. }
                if invitation.role == Role::Store =>
            {
                if let Some(doubt) = self.replica.doubt() {
                    let mut invited = self.in_doubt.invited.lock();
                    invited.retain(|_, it| *it == doubt);
                    invited.insert(invitation.id, doubt);
                }
                Ok(())
            }
            _ if goes_with_an_invitation(request) || is_founding => Ok(()),
            _ => Ok(self.replica.require_vouched()?),
        }
    }

    pub(super) fn require_vouched_to_admit(&self, it: &Application) -> Result<(), HubError> {
        let Some(doubt) = self.replica.doubt().filter(|_| !self.is_founding()) else {
            return Ok(());
        };
        match ledger::invitation(&self.replica.applied_view(), it.secret.id()) {
            Some(it) if self.in_doubt.invited.lock().get(&it.id) == Some(&doubt) => Ok(()),
            Some(it) if it.role == Role::Store => {
                Err(Unavailable::Waiting(FRESH_INVITATION.into()).into())
            }
            _ => Ok(self.replica.require_vouched()?),
        }
    }

    /// A workstation that is mounted as soon as it has joined would otherwise start offline, if the
    /// first store is starting just now. The applicant must still be waiting afterwards.
    pub(super) async fn await_first_store(&self, it: &Application) {
        let invitation = ledger::invitation(&self.replica.applied_view(), it.secret.id());
        if invitation.is_some_and(|it| it.role == Role::Workstation)
            && self.is_founding()
            && !self.replica.store_addresses().is_empty()
        {
            drop(tokio::time::timeout(ATTEMPT_TIMEOUT / 2, self.replica.vouched()).await);
        }
    }

    /// Until its first bucket has vouched for it, a studio has no file to show.
    fn is_founding(&self) -> bool {
        let (doubt, mut founding) = (self.replica.doubt(), self.in_doubt.founding.lock());
        if !ledger::has_bucket(&self.replica.applied_view()) {
            *founding = doubt;
        }
        doubt.is_some() && doubt == *founding
    }

    pub(super) fn require_vouched_to_pulse(&self, asker: Role) -> Result<(), HubError> {
        if asker == Role::Workstation { Ok(self.replica.require_vouched()?) } else { Ok(()) }
    }
}

fn goes_with_an_invitation(request: &Request) -> bool {
    matches!(
        request,
        Request::CatchUp
            | Request::LeaseView(_)
            | Request::Settle
            | Request::Ticket { .. }
            | Request::Report(_)
    )
}
