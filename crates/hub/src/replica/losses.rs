//! Learning from other machines that this generation once got further, as when a lone replica's
//! disk has gone back.

use std::sync::atomic::Ordering::Relaxed;

use rushes_format::MachineId;
use rushes_hub_api::Milestone;
use rushes_ledger::{Action, Command, Time, last_unknown_claim, loss_noted_at};

use super::{Replica, Unavailable, View};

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
            && self.reach(theirs.position).await?.is_none()
        {
            self.note_loss(theirs.time).await?;
        }
        Ok(())
    }

    /// Likewise for a machine that has saved no late enough milestone, by the sealed verdicts and
    /// grants that it brings back. It fails if that begins a recovery, so they are sent again.
    pub async fn check_claims(&self, command: &Command) -> Result<(), Unavailable> {
        let Command::Submit { actor, submissions } = command else { return Ok(()) };
        let unnoted = |view: View| {
            let claims = submissions.iter().map(|it| last_unknown_claim(&view, actor.machine, it));
            // A generation is ranked by when it began, and knows that it lacks earlier history.
            let noted = || loss_noted_at(&view).max(Time(self.shared.log.header().rank));
            claims.max().flatten().filter(|time| *time > noted())
        };
        if self.shared.has_noted_loss.load(Relaxed) || unnoted(self.local_view()).is_none() {
            return Ok(());
        }
        // The loss is dated by log time, and may have gone on past this claim.
        self.shared.wait_for_witnesses(std::slice::from_ref(command)).await;
        let Some(reached) = unnoted(self.catch_up().await?) else { return Ok(()) };
        self.note_loss(reached).await?;
        Err(Unavailable::Waiting("its recovery to begin".into()))
    }

    async fn note_loss(&self, reached: Time) -> Result<(), Unavailable> {
        tracing::warn!("the hub had got as far as {reached}, and has lost that");
        let is_news = reached > loss_noted_at(&self.local_view());
        let (actor, action) = (MachineId(self.shared.id).into(), Action::NoteLoss(reached));
        self.propose(Command::Manage { actor, action }).await?;
        self.shared.has_noted_loss.fetch_or(is_news, Relaxed);
        Ok(())
    }
}
