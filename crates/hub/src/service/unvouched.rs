//! What a replica answers before the bucket has vouched for it: only what it takes to bring a store
//! and its bucket back.

use rushes_format::Role;
use rushes_hub_api::HubError;
use rushes_hub_api::join::Application;
use rushes_hub_api::protocol::Request;
use rushes_ledger::Action;

use super::Service;

impl Service {
    pub(super) fn require_vouched_for(
        &self,
        asker: Role,
        request: &Request,
    ) -> Result<(), HubError> {
        match request {
            // An attachment may bring word of a later hub. Its pulses are held back.
            Request::Status | Request::Attach { .. } => Ok(()),
            _ if asker == Role::Store => Ok(()),
            // An old disk may take a workstation for an administrator's that no longer is.
            _ if asker == Role::Hub && is_to_replace_a_store(request) => Ok(()),
            _ => Ok(self.replica.require_vouched()?),
        }
    }

    pub(super) fn require_vouched_to_admit(&self, it: &Application) -> Result<(), HubError> {
        match rushes_ledger::invitation(&self.replica.applied_view(), it.secret.id()) {
            Some(invitation) if invitation.role == Role::Store => Ok(()),
            _ => Ok(self.replica.require_vouched()?),
        }
    }

    pub(super) fn require_vouched_to_pulse(&self, asker: Role) -> Result<(), HubError> {
        if asker == Role::Workstation { Ok(self.replica.require_vouched()?) } else { Ok(()) }
    }
}

fn is_to_replace_a_store(request: &Request) -> bool {
    match request {
        Request::Manage { action: Action::Invite(invitation), user: None, .. } => {
            invitation.role == Role::Store
        }
        other => matches!(
            other,
            Request::CatchUp
                | Request::LeaseView(_)
                | Request::Settle
                | Request::Ticket { .. }
                | Request::Report(_)
        ),
    }
}
