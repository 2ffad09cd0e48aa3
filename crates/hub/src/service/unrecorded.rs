//! What is answered on Raft's word alone, because it cannot wait for a bucket that is away: leases,
//! revocations, and whatever brings a store back. The answer's position is one that is shown.

use rushes_format::Role;
use rushes_hub_api::HubError;
use rushes_ledger::{
    self as ledger, Action, Actor, Answer, Change, Command, Hold, Keeping, Outcome, Position,
    Query, Refusal, Reply, SnapshotStep, Submission, Update, Verdict,
};

use super::Service;
use crate::replica::{Kind, Unavailable, View};
use crate::witness::NO_STORE;

/// How long a command's answer waits for the bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    Always,
    UnlessAway,
    Never,
}

impl Wait {
    pub fn for_action(sender: Role, action: &Action) -> Self {
        match action {
            // Blocks are deleted on the strength of these, so no restore may lose one.
            Action::Keep(_) => Self::Always,
            // It may not serve until it has the answer, and says it again to a hub that lacks it.
            _ if sender == Role::Store => Self::Never,
            Action::Revoke(_) | Action::SetAddress(_) => Self::UnlessAway,
            Action::Invite(invitation) | Action::InviteFrom { invitation, .. } => {
                Self::to_enrol(invitation.role)
            }
            _ => Self::Always,
        }
    }

    pub fn to_enrol(role: Role) -> Self {
        if role == Role::Store { Self::UnlessAway } else { Self::Always }
    }
}

impl Service {
    pub(super) async fn commit(
        &self,
        command: Command,
        wait: Wait,
    ) -> Result<(Position, Reply), HubError> {
        if let Some(room) = self.replica.rationing().shortage()
            && takes_much_room(&command)
        {
            return Err(Unavailable::Unrecorded(room).into());
        }
        let (position, reply) = self.decide(command, wait).await?;
        Ok((position.min(self.replica.local_view().position()), reply))
    }

    /// With the entry's own position.
    async fn decide(&self, command: Command, wait: Wait) -> Result<(Position, Reply), HubError> {
        let replica = &self.replica;
        let (position, reply) = match wait {
            Wait::Always => replica.propose(command).await?,
            _ if replica.takes_unrecorded() || self.may_overfill(&command) => {
                replica.decide(command).await?
            }
            _ => replica.propose(command).await?,
        };
        if wait == Wait::UnlessAway {
            tokio::select! {
                shown = replica.shown(position.index) => shown?,
                () = replica.stalled() => {}
            }
        }
        match reply {
            Reply::Refused(refusal) => Err(refusal.into()),
            reply => Ok((position, reply)),
        }
    }

    /// Only stores and administrators can end an outage.
    fn may_overfill(&self, command: &Command) -> bool {
        let view = self.replica.applied_view();
        match command {
            Command::Manage { actor, .. } | Command::ManageOnce { actor, .. } => {
                ledger::member(&view, actor.machine).is_some_and(|it| it.role == Role::Store)
                    || ledger::rights(&view, actor).is_ok_and(|it| it.admin)
            }
            other => matches!(other, Command::Join { .. }),
        }
    }

    pub(super) async fn judge(
        &self,
        actor: Actor,
        submissions: Vec<Submission>,
    ) -> Result<(Position, Vec<Outcome>), HubError> {
        if !ledger::has_bucket(&self.replica.applied_view()) {
            return Err(Unavailable::Unrecorded(NO_STORE.into()).into());
        }
        let hold_if_lock = |it: &Submission| {
            matches!(it.operation.change, Change::Lock { .. })
                .then_some(Outcome::Held(Hold::Behind(it.operation.id)))
        };
        let rationing = self.replica.rationing();
        let is_afforded = |it: &Submission| rationing.affords(&it.operation.change);
        let _turn =
            match submissions.iter().any(|it| is_afforded(it) && !it.operation.change.is_lease()) {
                true => rationing.turn().await,
                false => None,
            };
        let (grants, gives_back) = (self.replica.grants_locks(), self.replica.gives_locks_back());
        let must_wait = |it: &Submission| {
            let is_claim = matches!(&it.operation.change, Change::Put(put) if put.kind == ledger::SaveKind::Exclusive);
            is_claim && !it.reclaims_lock && !grants && gives_back
        };
        let hold = |it: &Submission| match is_afforded(it) {
            // A lock file may have been lost too. Its call waits, as this hold has it sent again at once.
            true if must_wait(it) => Some(Outcome::Held(Hold::Late)),
            true => hold_if_lock(it).filter(|_| !(grants || it.reclaims_lock && gives_back)),
            false => Some(Outcome::Held(Hold::BucketFull)),
        };
        let holds = Vec::from_iter(submissions.iter().map(hold));
        let others = submissions.into_iter().zip(&holds).filter(|(_, hold)| hold.is_none());
        let (if_unanswered, others): (Vec<_>, _) =
            others.map(|(it, _)| (hold_if_lock(&it), it)).unzip();
        // What stands in a holder's way may be a lease or a version from the past, so it must ask again.
        let if_refused = if grants { Vec::new() } else { if_unanswered.clone() };
        let (position, mut judged) = self.judge_all(actor, others, if_unanswered).await?;
        for (outcome, hold) in judged.iter_mut().zip(if_refused) {
            if let (Outcome::Decided { verdict: Verdict::Refused(_), .. }, Some(hold)) =
                (&outcome, hold)
            {
                *outcome = hold;
            }
        }
        let mut judged = judged.into_iter();
        Ok((position, holds.into_iter().filter_map(|it| it.or_else(|| judged.next())).collect()))
    }

    /// `holds` has the outcome for each request for a lock, in case it cannot be answered.
    async fn judge_all(
        &self,
        actor: Actor,
        submissions: Vec<Submission>,
        holds: Vec<Option<Outcome>>,
    ) -> Result<(Position, Vec<Outcome>), HubError> {
        if submissions.is_empty() {
            return Ok((self.replica.view()?.position(), Vec::new()));
        }
        let command = Command::Submit { actor: actor.clone(), submissions };
        let is_of_leases = Kind::of(std::slice::from_ref(&command)) <= Kind::Lease;
        let wait = if is_of_leases { Wait::Never } else { Wait::Always };
        match self.decide(command, wait).await? {
            (position, Reply::Outcomes(outcomes)) if is_of_leases => {
                self.as_shown(&actor, position, outcomes, holds).await
            }
            (position, Reply::Outcomes(outcomes)) => Ok((position, outcomes)),
            (_, other) => unreachable!("submissions were answered with {other:?}"),
        }
    }

    /// The outcomes of leases were judged at `decided`, and tell how their files stood then. A lock on
    /// a file whose last change is not shown yet waits for that, as its holder must see it.
    async fn as_shown(
        &self,
        actor: &Actor,
        decided: Position,
        mut outcomes: Vec<Outcome>,
        mut holds: Vec<Option<Outcome>>,
    ) -> Result<(Position, Vec<Outcome>), HubError> {
        holds.resize(outcomes.len(), None);
        loop {
            let view = self.replica.local_view();
            let (shown, is_stalled) = (view.position(), self.replica.stall().is_some());
            if shown.index >= decided.index {
                return Ok((decided, outcomes));
            }
            let mut must_wait = false;
            for (outcome, hold) in outcomes.iter_mut().zip(&holds) {
                let Outcome::Decided { verdict, updates, .. } = outcome else { continue };
                match (hold, verdict) {
                    _ if updates.iter().all(|it| is_true_in(&view, actor, it)) => {}
                    (None, _) | (_, Verdict::Refused(Refusal::Locked(_))) => updates.clear(),
                    (Some(hold), _) if is_stalled => *outcome = hold.clone(),
                    (Some(_), _) => must_wait = true,
                }
            }
            if !must_wait {
                return Ok((shown, outcomes));
            }
            drop(view);
            tokio::select! {
                more = self.replica.shown(shown.index + 1) => more?,
                () = self.replica.stalled() => {}
            }
        }
    }
}

fn takes_much_room(command: &Command) -> bool {
    let Command::Manage { action: Action::Keep(keeping), .. } = command else { return false };
    matches!(
        keeping,
        Keeping::Snapshot(_, SnapshotStep::Take { .. } | SnapshotStep::Fill { .. })
            | Keeping::HoldBlocks { .. }
            | Keeping::Forget(_)
            | Keeping::TakeCensus
            | Keeping::TakeStock(_, ledger::StockStep::Lacking(_))
    )
}

fn is_true_in(view: &View, asker: &Actor, update: &Update) -> bool {
    let live = match ledger::query(view, asker, &Query::File(update.file())) {
        Ok(Answer::File(found)) => found.deleted.is_none().then_some(found.entry),
        _ => None,
    };
    match update {
        Update::Present(entry) => live.as_ref() == Some(entry),
        Update::Absent { folder, file } => {
            live.is_none_or(|it| (it.parent, it.id) != (*folder, *file))
        }
    }
}
