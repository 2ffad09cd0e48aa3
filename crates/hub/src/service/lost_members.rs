//! Joins and revocations that the hub has lost with its history, and that machines bring back.

use rushes_format::{MachineId, Role};
use rushes_hub_api::join::{Admission, Application};
use rushes_hub_api::{HubError, Revocation};
use rushes_ledger::{self as ledger, Action, Command};

use super::Service;
use super::unrecorded::Wait;

impl Service {
    /// Revokes those of `lost` that are still members, and returns those that are known to hold.
    pub(super) async fn revocations(
        &self,
        lost: Vec<Revocation>,
    ) -> Result<Vec<Revocation>, HubError> {
        self.replica.view()?;
        for revocation in lost.iter().filter(|it| it.is_genuine(&self.revocations)) {
            // A replica that has begun a new generation is the hub, whatever the old one thought.
            let member = ledger::member(&self.replica.applied_view(), revocation.machine);
            if let Some(member) = member.filter(|it| it.revoked.is_none() && it.role != Role::Hub) {
                tracing::warn!(
                    name = member.name,
                    "revoking a machine again, as the hub had lost that"
                );
                let (actor, action) = (self.id.into(), Action::Revoke(member.id));
                self.commit(Command::Manage { actor, action }, Wait::UnlessAway).await?;
            }
        }
        Ok(self.proofs(lost.into_iter().map(|it| it.machine)))
    }

    /// Every machine asks at each revocation, so this must not grow with the studio.
    pub(super) fn proofs(&self, machines: impl IntoIterator<Item = MachineId>) -> Vec<Revocation> {
        let revoked = self.directory.revoked_among(machines.into_iter().collect());
        revoked.into_iter().map(|machine| Revocation::new(&self.revocations, machine)).collect()
    }

    /// It has this studio's certificate, so it did join.
    pub(super) async fn has_forgotten(&self, machine: MachineId) -> Result<bool, HubError> {
        Ok(ledger::member(&self.replica.applied_view(), machine).is_none()
            && ledger::member(&self.replica.catch_up_applied().await?, machine).is_none())
    }

    /// Its rights were lost too, and it may have been revoked since, so it needs a new invitation.
    pub(super) async fn readmit(
        &self,
        machine: MachineId,
        application: Application,
    ) -> Result<Box<Admission>, HubError> {
        match self.has_forgotten(machine).await? {
            true => self.admit(machine, application).await,
            false => Err(HubError::Failed("this machine is enrolled already".into())),
        }
    }
}
