//! A lone replica whose disk has gone back may know none of today's stores. Until the bucket has
//! vouched for its disk, it reads the log's end through any store that calls, before turning it away.

use rushes_format::Role;
use rushes_hub_api::HubError;
use rushes_hub_api::protocol::Request;
use rushes_ledger::{self as ledger, Action};
use rushes_wire::Peer;

use super::Service;

impl Service {
    pub(super) fn is_to_be_heard_out(&self, peer: &Peer) -> bool {
        peer.role == Role::Store
            && self.replica.has_unchecked_disk()
            && ledger::member(&self.replica.applied_view(), peer.id).is_none()
            && !self.heard_out.lock().contains(&peer.id)
    }

    /// Fails for as long as the store is to wait.
    pub(super) async fn hear_out_if_unknown(
        &self,
        peer: &Peer,
        request: &Request,
    ) -> Result<(), HubError> {
        let needs_member = matches!(request, Request::Manage { .. } | Request::Query { .. });
        if !(needs_member && self.is_to_be_heard_out(peer)) {
            return Ok(());
        }
        if let Request::Manage { action: Action::SetAddress(address), .. } = request {
            let looking = async {
                match self.backups.last_segment_at(address).await? {
                    Some(last) if !self.replica.has_applied(&last).await? => {
                        self.replica.restart_if_alone(Some(address)).await
                    }
                    _ => Ok(_ = self.heard_out.lock().insert(peer.id)),
                }
            };
            if let Err(error) = looking.await {
                tracing::warn!("{} is not enrolled here, and gives no log: {error:#}", peer.name);
            }
        }
        Err(HubError::Unavailable(
            "it does not know this store, and its disk may have gone back".into(),
        ))
    }
}
