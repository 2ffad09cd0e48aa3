//! Requests that get one answer, and the pulse.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rushes_format::{BlockId, MachineId, Receipt, Role};
use rushes_hub_api::activity::OfficeActivity;
use rushes_hub_api::protocol::{HubProtocol, PULSE_INTERVAL, Pulse, Reply, Request, Response};
use rushes_hub_api::{HubError, HubStatus, Occupant};
use rushes_ledger::limits::TICKET_TERM;
use rushes_ledger::{
    self as ledger, Action, Actor, Answer, Change, Command, DrivePath, FileId, Position, Query,
    Refusal, Submission, Ticket,
};
use rushes_wire::{Peer, Priority, Responder};

use super::activity::Standing;
use super::unrecorded::Wait;
use super::{Service, finish, send};
use crate::replica::Errand;
use crate::replica::{RemoveError, View};

/// Of one office.
const MAX_PULLS_SHOWN: usize = 50;
/// A span that is closed goes on for a day.
const SPAN_CHECK_INTERVAL: Duration = Duration::from_secs(60);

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
        let admitted = self.require_vouched_for(peer.role, &request);
        if let Err(reason) = admitted.and(self.hear_out_if_unknown(peer, &request).await) {
            return finish(responder, &Err(reason), Priority::Waiting);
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
            Request::Attach { standing, milestone, occupant, token } => {
                let pulses = || self.pulse(peer, &responder);
                let heard = async {
                    self.replica.hear(standing).await?;
                    self.require_vouched_to_pulse(peer.role)?;
                    // Judging it would wait for the bucket.
                    let milestone = milestone.filter(|_| !self.is_to_be_heard_out(peer));
                    Ok(self.replica.check_milestone(milestone).await?)
                };
                let reason = match (heard.await, occupant) {
                    (Ok(()), Some(occupant)) => {
                        self.while_occupant(peer.id, occupant, token, &responder, pulses()).await
                    }
                    (Ok(()), None) => pulses().await,
                    (Err(outdated), _) => outdated,
                };
                return finish(responder, &Err(reason), Priority::Waiting);
            }
            Request::Report(report) => return self.directory.record_report(peer, *report),
            Request::Submit { submissions, at_least, user, occupant } => {
                let submitting = self.submit(actor(user), occupant, submissions, at_least);
                timed("submit", submitting).await
            }
            Request::Query { query, at_least, user } => {
                timed("query", self.query(actor(user), query, at_least)).await
            }
            Request::Manage { action, user, ticket } => {
                self.manage(peer.role, actor(user), action, ticket).await
            }
            Request::Ticket { id } => self.ticket(id).await,
            Request::Archived(roots) => self.archived(roots).await,
            Request::CatchUp => self.catch_up(peer.role, Errand::None).await,
            Request::LeaseView(term) => {
                self.catch_up(peer.role, Errand::Lease(peer.id, term)).await
            }
            Request::Settle => self.catch_up(peer.role, Errand::Settle(peer.id)).await,
            Request::Machines => self.machines(actor(None)).await,
            Request::Status => Ok(Response::Status(self.status())),
            Request::Renew => self.renew(peer.id).await.map(Response::Certificate),
            Request::Revocations(lost) => self.revocations(lost).await.map(Response::Revocations),
            Request::Proofs(machines) => Ok(Response::Revocations(self.proofs(machines))),
            Request::Rejoin(application) => {
                self.readmit(peer.id, *application).await.map(Response::Admission)
            }
            Request::SignIn { user, term } => {
                self.sign_in_code(peer, user, term).await.map(Response::SignInCode)
            }
            Request::Redeem(code) => self.redeem(peer, code).map(Response::Pass),
            Request::Activity { user } => self.activity(actor(user)).await.map(Response::Activity),
            Request::Colleagues(known) => {
                self.directory.colleagues_of(peer, known).map(Response::Colleagues)
            }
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
        let (mut roster_sent, mut span_checked) = (None, None::<Instant>);
        loop {
            if let Err(reason) = self.require_vouched_to_pulse(peer.role) {
                return reason;
            }
            // A workstation can leave, or be frozen until it expires, with its connection open.
            let is_due = |at: Instant| {
                self.directory.is_back(peer.id).unwrap_or(at.elapsed() > SPAN_CHECK_INTERVAL)
            };
            if span_checked.is_none_or(is_due) {
                if let Err(reason) = self.open_span(peer.id).await {
                    return reason;
                }
                span_checked = Some(Instant::now());
            }
            let (leader, roster) = {
                let beacon = beacon.borrow_and_update();
                (beacon.leader.clone(), beacon.roster_for(peer))
            };
            let news = match roster_sent.replace(roster.clone()) {
                Some(sent) => (!Arc::ptr_eq(&sent, &roster)).then(|| roster.abridged(&sent)),
                None => Some((*roster).clone()),
            };
            let pulse = match leader {
                Ok(leader) => Pulse {
                    leader,
                    milestone: self.replica.milestone(),
                    roster: news,
                    time: self.replica.leaders_time(),
                },
                Err(reason) => return reason,
            };
            if let Err(reason) =
                send(responder, &Ok(Response::Pulse(pulse)), Priority::Waiting).await
            {
                return reason;
            }
            drop(tokio::time::timeout(PULSE_INTERVAL, beacon.changed()).await);
        }
    }

    /// A workstation must be shown nothing that it does not hold.
    async fn open_span(&self, machine: MachineId) -> Result<(), HubError> {
        let is_closed = {
            let view = self.replica.applied_view();
            ledger::span(&view, machine).is_some_and(|span| !span.is_open())
                && ledger::rights(&view, &machine.into()).is_ok()
        };
        if is_closed {
            let action = Action::Keep(ledger::Keeping::Return);
            self.commit(Command::Manage { actor: machine.into(), action }, Wait::Never).await?;
        }
        Ok(())
    }

    async fn submit(
        &self,
        actor: Actor,
        occupant: Option<Occupant>,
        mut submissions: Vec<Submission>,
        seen: Position,
    ) -> Reply {
        // Judging against a history that the sender does not know would make false conflicts.
        // A lease must not lapse while a new leader learns how much of that the bucket has.
        let is_of_leases = submissions.iter().all(|it| it.operation.change.is_lease());
        if !(is_of_leases && ledger::knows(&self.replica.applied_view(), seen)) {
            self.view_including(seen).await?;
        }
        self.require_occupant(actor.machine, occupant).await?;
        for submission in &mut submissions {
            self.drop_false_receipt(submission);
        }
        metrics::counter!("rushes_hub_submissions_total").increment(submissions.len() as u64);
        let (position, outcomes) = self.judge(actor, submissions).await?;
        Ok(Response::Outcomes { position, outcomes })
    }

    /// The ledger has no key, and believes any store receipt that reaches it.
    fn drop_false_receipt(&self, submission: &mut Submission) {
        let content = match &submission.operation.change {
            Change::Put(put) => put.content.blocks(),
            _ => None,
        };
        submission.receipt.take_if(|receipt| {
            !matches!(receipt, Receipt::Office { .. })
                && !content.is_some_and(|file| self.receipts.confirms(file.root, receipt))
        });
    }

    async fn query(&self, asker: Actor, query: Query, at_least: Position) -> Reply {
        let shown = self.view_including(at_least).await?;
        let (position, view) = match query {
            Query::Lock(_) | Query::WantedLock(_) | Query::Bucket | Query::Invitations { .. } => {
                (shown.position(), self.replica.applied_view())
            }
            _ => (shown.position(), shown),
        };
        let answer = self.read(&view, move |view| ledger::query(view, &asker, &query)).await?;
        Ok(Response::Answer { position, answer })
    }

    async fn ticket(&self, id: u64) -> Reply {
        let view = self.replica.catch_up_applied().await?;
        let until = self.replica.leaders_time().ok_or(HubError::NotLeader(None))? + TICKET_TERM;
        Ok(Response::Ticket(Ticket { id, after_index: view.position().index, until }))
    }

    async fn manage(
        &self,
        sender: Role,
        actor: Actor,
        action: Action,
        ticket: Option<Ticket>,
    ) -> Reply {
        if let Action::Revoke(machine) = action {
            self.unseat(&actor, machine).await?;
        }
        let wait = Wait::for_action(sender, &action);
        let command = match (action.subject(actor.machine), ticket) {
            (None, _) => Command::Manage { actor, action },
            (Some(_), Some(ticket)) => Command::ManageOnce { actor, action, ticket },
            (Some(_), None) => return Err(Refusal::Late.into()),
        };
        Ok(Response::Position(self.commit(command, wait).await?.0))
    }

    /// A hub replica leaves the voters first: once revoked, it could not help to vote itself out.
    async fn unseat(&self, actor: &Actor, machine: MachineId) -> Result<(), HubError> {
        let view = self.replica.catch_up_applied().await?;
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
        let epoch = ledger::bucket_record(&self.replica.applied_view()).epoch;
        let is_current = |(root, receipt): &(BlockId, Receipt)| {
            matches!(receipt, Receipt::Store { .. })
                && receipt.epoch() == epoch
                && self.receipts.confirms(*root, receipt)
        };
        if !roots.iter().all(is_current) {
            return Err(Refusal::Invalid("a receipt is not the store's".into()).into());
        }
        let roots = roots.into_iter().map(|(root, _)| root).collect();
        Ok(Response::Position(
            self.commit(Command::Archived { roots, epoch }, Wait::Always).await?.0,
        ))
    }

    async fn catch_up(&self, asker: Role, errand: Errand) -> Reply {
        // It asks only for the bucket's record, and may not serve until it has that.
        if asker == Role::Store {
            self.replica.catch_up_applied().await?;
            return Ok(Response::Position(self.replica.local_view().position()));
        }
        Ok(Response::Position(self.replica.catch_up_on(errand).await?.position()))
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
            let show = |(mut office, pulls): (OfficeActivity, Vec<Standing>)| {
                office.unmet_orders.retain(|it| path_of(it.scope).is_some());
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
            commits_wait_for: self.replica.stall().or_else(|| self.replica.rationing().shortage()),
            has_unrecorded_revocation: self.replica.has_unrecorded_revocation(),
            is_learner: status.is_learner,
            has_purged_rows: self.replica.local_view().has_purged_rows(),
            has_slow_disk: self.replica.has_slow_disk(),
            unreported: ledger::unreported(&self.replica.local_view()),
            is_unvouched: self.replica.doubt().is_some(),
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
