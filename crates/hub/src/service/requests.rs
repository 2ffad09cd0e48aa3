//! Requests that get one answer, and the pulse.

use std::sync::Arc;
use std::time::Instant;

use futures::future::{OptionFuture, join};
use rushes_format::{BlockId, MachineId, Receipt, Role};
use rushes_hub_api::activity::OfficeActivity;
use rushes_hub_api::protocol::{HubProtocol, PULSE_INTERVAL, Pulse, Reply, Request, Response};
use rushes_hub_api::{HubError, HubStatus, Occupant};
use rushes_ledger::{
    self as ledger, Action, Actor, Answer, Change, Command, DrivePath, FileId, Position, Query,
    Refusal, Submission,
};
use rushes_wire::{Peer, Priority, Responder};

use super::activity::Standing;
use super::{Service, finish, send};
use crate::replica::{RemoveError, View};

/// Of one office.
const MAX_PULLS_SHOWN: usize = 50;

impl Service {
    pub(super) async fn handle(
        &self,
        peer: &Peer,
        request: Request,
        mut responder: Responder<HubProtocol>,
    ) {
        let may_be_large =
            matches!(request, Request::Query { .. } | Request::Machines | Request::Activity { .. });
        if may_be_large && responder.take_turn().await.is_err() {
            return;
        }
        let actor = |user| Actor { machine: peer.id, user };
        let reply = match request {
            Request::Submit { user: Some(_), .. }
            | Request::Query { user: Some(_), .. }
            | Request::Manage { user: Some(_), .. }
            | Request::SignIn { user: Some(_), .. }
            | Request::Activity { user: Some(_) }
                if peer.role != Role::Hub =>
            {
                Err(Refusal::Forbidden.into())
            }
            Request::Attach { standing, milestone, occupant } => {
                let pulses = || self.pulse(peer, &responder);
                let heard = async {
                    self.replica.hear(standing).await?;
                    self.replica.check_milestone(milestone).await
                };
                let reason = match (heard.await, occupant) {
                    (Ok(()), Some(occupant)) => {
                        self.while_occupant(peer.id, occupant, &responder, pulses()).await
                    }
                    (Ok(()), None) => pulses().await,
                    (Err(outdated), _) => outdated.into(),
                };
                return finish(responder, &Err(reason), Priority::Waiting);
            }
            Request::Report(report) => return self.directory.record_report(peer, *report),
            Request::Submit { submissions, at_least, user, occupant } => {
                let submitting = self.submit(actor(user), occupant, submissions, at_least);
                let reply = timed("submit", submitting).await;
                // The console has no queue to send it from again.
                if let (Role::Hub, Ok(Response::Outcomes { position, .. })) = (peer.role, &reply) {
                    self.backups.record(*position).await;
                }
                reply
            }
            Request::Query { query, at_least, user } => {
                timed("query", self.query(actor(user), query, at_least)).await
            }
            Request::Manage { action, user } => self.manage(actor(user), action).await,
            Request::Archived(roots) => self.archived(roots).await,
            Request::CatchUp => self.catch_up().await,
            Request::Machines => self.machines(actor(None)).await,
            Request::Status => Ok(Response::Status(self.status())),
            Request::Renew => self.renew(peer.id).await.map(Response::Certificate),
            Request::Revocations(lost) => self.revocations(lost).await.map(Response::Revocations),
            Request::Rejoin(application) => {
                self.readmit(peer.id, *application).await.map(Response::Admission)
            }
            Request::SignIn { user, term } => {
                self.sign_in_code(peer, user, term).await.map(Response::SignInCode)
            }
            Request::Redeem(code) => self.redeem(peer, code).map(Response::Pass),
            Request::Activity { user } => self.activity(actor(user)).await.map(Response::Activity),
            Request::Follow { .. } | Request::Steer { .. } => unreachable!("feeds take these"),
        };
        // Behind pulses, so that a long answer is not mistaken for silence.
        finish(responder, &reply, Priority::Streaming);
    }

    /// Returns why it stopped.
    async fn pulse(&self, peer: &Peer, responder: &Responder<HubProtocol>) -> HubError {
        if peer.role == Role::Workstation && self.has_forgotten(peer.id).await == Ok(true) {
            return HubError::Forgotten;
        }
        let _present = self.directory.attach(peer.id);
        let mut beacon = self.directory.beacon();
        let mut roster_sent = None;
        loop {
            let (leader, roster) = {
                let beacon = beacon.borrow_and_update();
                (beacon.leader.clone(), beacon.roster_for(peer))
            };
            let is_new = !roster_sent.as_ref().is_some_and(|sent| Arc::ptr_eq(sent, &roster));
            let pulse = match leader {
                Ok(leader) => Pulse {
                    leader,
                    milestone: self.replica.milestone(),
                    roster: is_new.then(|| (*roster).clone()),
                },
                Err(reason) => return reason,
            };
            roster_sent = Some(roster);
            if let Err(reason) =
                send(responder, &Ok(Response::Pulse(pulse)), Priority::Waiting).await
            {
                return reason;
            }
            drop(tokio::time::timeout(PULSE_INTERVAL, beacon.changed()).await);
        }
    }

    async fn submit(
        &self,
        actor: Actor,
        occupant: Option<Occupant>,
        mut submissions: Vec<Submission>,
        seen: Position,
    ) -> Reply {
        // Judging against a history that the sender does not know would make false conflicts.
        let epoch = ledger::bucket_record(&self.view_including(seen).await?).epoch;
        self.require_occupant(actor.machine, occupant).await?;
        let mut deeds = Vec::new();
        for submission in &mut submissions {
            self.drop_false_receipt(submission, epoch);
            self.seals.discount_false_claims(actor.machine, submission);
            deeds.push(ledger::Deed { machine: actor.machine, op: submission.operation.id });
        }
        metrics::counter!("rushes_hub_submissions_total").increment(submissions.len() as u64);
        let command = Command::Submit { actor, submissions };
        self.replica.check_claims(&command).await?;
        match self.propose(command).await? {
            (position, ledger::Reply::Outcomes(mut outcomes)) => {
                for (deed, outcome) in deeds.into_iter().zip(&mut outcomes) {
                    self.seals.seal_outcome(deed, outcome);
                }
                // A grant is soon built on, so machines get the milestone that proves it at once.
                let is_grant = |it: &ledger::Outcome| {
                    matches!(
                        it,
                        ledger::Outcome::Decided { verdict: ledger::Verdict::Reserved(_), .. }
                    )
                };
                if outcomes.iter().any(is_grant) {
                    self.directory.ring();
                    // Its holder may be away when the hub is restored, and must still be alone in it.
                    self.backups.record(position).await;
                }
                Ok(Response::Outcomes { position, outcomes })
            }
            (_, other) => unreachable!("submissions were answered with {other:?}"),
        }
    }

    /// The ledger has no key, and believes any store receipt that reaches it.
    fn drop_false_receipt(&self, submission: &mut Submission, epoch: u64) {
        let content = match &submission.operation.change {
            Change::Put(put) => put.content.blocks(),
            _ => None,
        };
        submission.receipt.take_if(|receipt| {
            matches!(receipt, Receipt::Store { .. })
                && !content.is_some_and(|file| self.is_current(receipt, file.root, epoch))
        });
    }

    /// A store that is cut off may not know that the studio has given its bucket up.
    fn is_current(&self, receipt: &Receipt, root: BlockId, current: u64) -> bool {
        matches!(receipt, Receipt::Store { epoch, .. } if *epoch == current)
            && self.receipts.confirms(root, receipt)
    }

    async fn query(&self, asker: Actor, query: Query, at_least: Position) -> Reply {
        let view = self.view_including(at_least).await?;
        let mut answer = self.read(&view, move |view| ledger::query(view, &asker, &query)).await?;
        if let Ok(Answer::Reservations(page)) = &mut answer {
            page.items.iter_mut().for_each(|it| self.seals.seal_reservation(it));
        }
        Ok(Response::Answer { position: view.position(), answer })
    }

    async fn manage(&self, actor: Actor, action: Action) -> Reply {
        if let Action::Revoke(machine) = action {
            self.unseat(&actor, machine).await?;
        }
        use Action::{BreakReservation, ConfirmUser, Grant, Revoke, SetUser, Unwarm, Warm};
        let may_take_away =
            matches!(action, Revoke(_) | SetUser { .. } | Grant { .. } | BreakReservation(_));
        let must_last =
            may_take_away || matches!(action, ConfirmUser(_) | Warm { .. } | Unwarm { .. });
        let (position, _) = self.propose(Command::Manage { actor, action }).await?;
        join(
            OptionFuture::from(may_take_away.then(|| self.backups.record_withdrawal())),
            OptionFuture::from(must_last.then(|| self.backups.record(position))),
        )
        .await;
        Ok(Response::Position(position))
    }

    /// A hub replica leaves the voters first: once revoked, it could not help to vote itself out.
    async fn unseat(&self, actor: &Actor, machine: MachineId) -> Result<(), HubError> {
        let view = self.replica.catch_up().await?;
        require_admin(&view, actor)?;
        if ledger::member(&view, machine).is_none_or(|member| member.role != Role::Hub) {
            return Ok(());
        }
        self.replica.remove(machine).await.map_err(|error| match error {
            RemoveError::Unavailable(reason) => reason.into(),
            other => HubError::Failed(other.to_string()),
        })
    }

    pub(super) async fn archived(&self, roots: Vec<(BlockId, Receipt)>) -> Reply {
        let epoch = ledger::bucket_record(&self.replica.view()?).epoch;
        if !roots.iter().all(|(root, receipt)| self.is_current(receipt, *root, epoch)) {
            return Err(Refusal::Invalid("a receipt is not the store's".into()).into());
        }
        let roots = roots.into_iter().map(|(root, _)| root).collect();
        Ok(Response::Position(self.propose(Command::Archived { roots }).await?.0))
    }

    async fn catch_up(&self) -> Reply {
        Ok(Response::Position(self.replica.catch_up().await?.position()))
    }

    async fn machines(&self, asker: Actor) -> Reply {
        require_admin(&self.replica.view()?, &asker)?;
        self.directory.machines().map(Response::Machines)
    }

    /// For what only the leader has in memory. A client asks again once it has found the leader.
    pub(super) fn require_lead(&self) -> Result<(), HubError> {
        self.replica.is_leader().then_some(()).ok_or(HubError::NotLeader(None))
    }

    async fn activity(&self, asker: Actor) -> Result<Vec<OfficeActivity>, HubError> {
        self.require_lead()?;
        let (view, offices) = (self.replica.view()?, self.directory.activity());
        let rights = ledger::rights(&view, &asker)?;
        self.read(&view, move |view| {
            let path_of = |scope| match ledger::query(view, &asker, &Query::File(scope)) {
                _ if scope == FileId::ROOT => rights.access(scope).map(|_| DrivePath::default()),
                Ok(Answer::File(found)) => Some(found.path),
                _ => None,
            };
            let show = |(office, pulls): (OfficeActivity, Vec<Standing>)| {
                let seen = pulls.into_iter().filter_map(|pull| pull.seen_through(path_of));
                OfficeActivity { pulls: seen.take(MAX_PULLS_SHOWN).collect(), ..office }
            };
            offices.into_iter().map(show).collect()
        })
        .await
    }

    fn status(&self) -> HubStatus {
        let status = self.replica.status();
        HubStatus {
            replica: status.name,
            leader: status.leader,
            voters: status.voters,
            learners: status.learners,
            waiting_for: status.waiting_for,
            position: status.index,
            term: status.term,
            backup: self.backups.status(),
            awaits_bucket: ledger::awaits_registers(&self.replica.local_view()),
            is_learner: status.is_learner,
        }
    }

    pub(super) async fn propose(
        &self,
        command: Command,
    ) -> Result<(Position, ledger::Reply), HubError> {
        match self.replica.propose(command).await? {
            (_, ledger::Reply::Refused(refusal)) => Err(refusal.into()),
            accepted => Ok(accepted),
        }
    }

    async fn view_including(&self, seen: Position) -> Result<View, HubError> {
        self.replica.reach(seen).await?.ok_or(HubError::HistoryLost)
    }
}

fn require_admin(view: &View, actor: &Actor) -> Result<(), Refusal> {
    ledger::rights(view, actor)?.admin.then_some(()).ok_or(Refusal::Forbidden)
}

async fn timed(kind: &'static str, answering: impl Future<Output = Reply>) -> Reply {
    let started = Instant::now();
    let reply = answering.await;
    metrics::histogram!("rushes_hub_request_seconds", "kind" => kind).record(started.elapsed());
    reply
}
