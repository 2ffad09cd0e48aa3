//! Learning from other machines that this generation once got further, as when a lone replica's
//! disk has gone back.

use rushes_format::MachineId;
use rushes_hub_api::Milestone;
use rushes_ledger::{Action, Command, Time};

use super::{Replica, Unavailable};

impl Replica {
    pub fn milestone(&self) -> Option<Milestone> {
        let (view, generation) = (self.local_view(), self.shared.log.header().generation?);
        let time = rushes_ledger::time(&view);
        Some(Milestone::new(&self.shared.standing_key, generation, view.position(), time))
    }

    /// Begins a recovery if this generation once got that far, and no longer has it.
    pub async fn check_milestone(&self, theirs: Option<Milestone>) -> Result<(), Unavailable> {
        let shared = &self.shared;
        if let Some((theirs, generation)) = theirs.zip(shared.log.header().generation)
            && theirs.is_of(&shared.standing_key, generation)
            && !rushes_ledger::knows(&self.applied_view(), theirs.position)
            && self.reach(theirs.position).await?.is_none()
        {
            self.note_loss(theirs.time).await?;
        }
        Ok(())
    }

    async fn note_loss(&self, reached: Time) -> Result<(), Unavailable> {
        tracing::warn!("the hub had got as far as {reached}, and has lost that");
        let (actor, action) = (MachineId(self.shared.id).into(), Action::NoteLoss(reached));
        self.propose(Command::Manage { actor, action }).await?;
        Ok(())
    }
}
