//! A machine's link to the hub. It keeps nothing that matters: callers own their retries.

mod doubt;
mod feed;
mod link;
mod managing;
mod paged;
mod requesting;
mod searching;
mod undeleting;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, MachineId, Receipt, Role};
use rushes_ledger::{
    Action, Answer, Cursor, FileId, Located, Outcome, Position, Query, Refusal, Submission, Totals,
    UsageReport,
};
use rushes_wire::{Identity, Priority};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::doubt::Doubt;
pub use self::feed::{Feed, FeedItem, Watcher};
use self::link::{HubConnection, Link, LinkKeeper};
pub use self::paged::Paged;
use self::requesting::Tokens;
pub use self::undeleting::Undeleting;
use crate::activity::OfficeActivity;
use crate::colleagues::{Amendment, Issue};
use crate::protocol::{Reply, Request, Response, unpack};
use crate::{
    Enrolment, EnrolmentError, HubError, MachineStatus, Occupant, Pass, REPORT_INTERVAL, Report,
    Roster, SignInCode,
};

/// How long a request waits for an election while replicas can be reached.
const MAX_LEADERLESS_TIME: Duration = Duration::from_secs(5);
const LEADERLESS_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A replica that pulses and does not answer for this long, with nothing on its way, is stuck.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Cheap to clone. It stays attached to the leader, or to any serving replica while there is
/// none. It notices silence within two seconds, and from then on every request fails at once.
#[derive(Clone)]
pub struct HubClient {
    link: watch::Receiver<Link>,
    roster: watch::Receiver<Arc<Roster>>,
    doubt: Arc<Doubt>,
    clock: watch::Receiver<Option<(rushes_ledger::Time, Instant)>>,
    machine: MachineId,
    occupant: Option<Occupant>,
    tokens: Option<Arc<Tokens>>,
    user: Option<String>,
    /// Ends the background tasks with the last clone.
    _running: Arc<DropGuard>,
}

/// What the hub said, and the log position at which it holds.
#[derive(Clone, Debug)]
pub struct Answered<T> {
    pub position: Position,
    pub value: T,
}

impl HubClient {
    /// For a running node. It also keeps the node's address current at the hub, its certificate
    /// renewed and its roster on disk. Returns at once; call it inside a Tokio runtime.
    pub fn for_node(enrolment: &Enrolment, identity: &Identity) -> Self {
        let stop = CancellationToken::new();
        let is_workstation = enrolment.member.role == Role::Workstation;
        let occupant = is_workstation.then(|| Occupant::of(&enrolment.folder));
        let client = Self::start(enrolment, identity, occupant, &stop);
        // The tasks' own clone must not keep them running.
        let unowned = Arc::new(CancellationToken::new().drop_guard());
        let inner = Self { _running: unowned, ..client.clone() };
        let upkeep = upkeep::run(inner, enrolment.clone(), identity.clone());
        tokio::spawn(stop.run_until_cancelled_owned(upkeep));
        client
    }

    /// For a command, which may share the folder with a running node and so writes nothing to it.
    pub fn for_command(enrolment: &Enrolment) -> Result<Self, EnrolmentError> {
        Ok(Self::start(enrolment, &enrolment.identity()?, None, &CancellationToken::new()))
    }

    /// For the same process, but run by the present runtime, so it works while the first one's is busy.
    pub fn with_own_connection(&self, enrolment: &Enrolment, identity: &Identity) -> Self {
        let own = Self::start(enrolment, identity, None, &CancellationToken::new());
        Self { occupant: self.occupant, ..own }
    }

    fn start(
        enrolment: &Enrolment,
        identity: &Identity,
        occupant: Option<Occupant>,
        stop: &CancellationToken,
    ) -> Self {
        let tokens = occupant.map(|_| Tokens::load(enrolment));
        let (keeper, link, roster) = LinkKeeper::new(enrolment, identity, occupant, tokens.clone());
        let (doubt, clock) = (keeper.doubt.clone(), keeper.clock.subscribe());
        tokio::spawn(stop.clone().run_until_cancelled_owned(keeper.run()));
        Self {
            machine: enrolment.member.id,
            occupant,
            tokens,
            link,
            roster,
            doubt,
            clock,
            user: None,
            _running: Arc::new(stop.clone().drop_guard()),
        }
    }

    /// A client with `user`'s rights and name. The hub allows this only to hubs.
    pub fn acting_as(&self, user: &str) -> Self {
        Self { user: Some(user.into()), ..self.clone() }
    }

    /// True too during a brief change of replica, but not before the first contact.
    pub fn is_online(&self) -> bool {
        matches!(*self.link.borrow(), Link::Attached(_) | Link::Moving)
    }

    /// Why the hub is out of reach, such as that this machine was revoked.
    pub fn offline_reason(&self) -> Option<HubError> {
        match &*self.link.borrow() {
            Link::Down(reason, _) => Some(reason.clone()),
            _ => None,
        }
    }

    /// When the hub was found to be out of reach, if it still is.
    pub fn offline_since(&self) -> Option<std::time::Instant> {
        match &*self.link.borrow() {
            Link::Down(_, since) => Some(since.into_std()),
            _ => None,
        }
    }

    /// Returns once a replica is attached.
    pub async fn online(&self) {
        self.link_becomes(|link| matches!(link, Link::Attached(_))).await;
    }

    /// Waits up to `patience` for a replica, which may only just have been started. A machine that
    /// is shut out hears so at once.
    pub async fn wait_for_hub(&self, patience: Duration) -> Result<(), HubError> {
        let mut link = self.link.clone();
        let is_settled = |link: &Link| match link {
            Link::Down(reason, _) => reason.is_shut_out(),
            other => matches!(other, Link::Attached(_)),
        };
        drop(timeout(patience, link.wait_for(is_settled)).await);
        self.connection().await.map(drop)
    }

    /// Returns once the hub is out of reach.
    pub async fn offline(&self) {
        self.offline_because(|_| true).await;
    }

    pub async fn offline_because(&self, is_awaited: impl Fn(&HubError) -> bool) {
        self.link_becomes(|link| matches!(link, Link::Down(reason, _) if is_awaited(reason))).await;
    }

    /// Starts as what was last saved, so it is useful offline. Its revocations are applied to
    /// the identity.
    pub fn roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.clone()
    }

    /// One outcome for each submission. Keep a batch under 4 MiB encoded.
    pub async fn submit(
        &self,
        mut submissions: Vec<Submission>,
        at_least: Position,
    ) -> Result<Answered<Vec<Outcome>>, HubError> {
        self.prepare_requests(&mut submissions).await?;
        let (count, sent) = (submissions.len(), Instant::now());
        let is_of_leases = submissions.iter().all(|it| it.operation.change.is_lease());
        let (user, occupant) = (self.user.clone(), self.occupant);
        let request = Request::Submit { submissions, at_least, user, occupant };
        let reply = self.request(request, Priority::Save).await;
        self.doubt.handle_reply(sent, is_of_leases, &reply);
        match reply? {
            Response::Outcomes { position, outcomes } if outcomes.len() == count => {
                Ok(Answered { position, value: outcomes })
            }
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// Answers at or after `at_least`.
    pub async fn query(
        &self,
        query: Query,
        at_least: Position,
    ) -> Result<Answered<Answer>, HubError> {
        let Answered { position, value } = self.query_or_refusal(query, at_least).await?;
        Ok(Answered { position, value: value? })
    }

    /// Like [`Self::query`], for a caller that needs the position of a refusal too.
    pub async fn query_or_refusal(
        &self,
        query: Query,
        at_least: Position,
    ) -> Result<Answered<Result<Answer, Refusal>>, HubError> {
        let request = Request::Query { query, at_least, user: self.user.clone() };
        match self.request(request, Priority::Waiting).await? {
            Response::Answer { position, answer } => Ok(Answered { position, value: answer }),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// Gathers the pages of a query, stopping at the first that takes it to `limit` items. Later
    /// pages may hold at later positions.
    pub async fn query_pages<T: Paged>(
        &self,
        limit: usize,
        query: impl Fn(Cursor) -> Query,
    ) -> Result<Vec<T>, HubError> {
        self.query_pages_after(Position::default(), limit, query).await
    }

    async fn query_pages_after<T: Paged>(
        &self,
        mut at_least: Position,
        limit: usize,
        query: impl Fn(Cursor) -> Query,
    ) -> Result<Vec<T>, HubError> {
        let (mut items, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(from) = next.filter(|_| items.len() < limit) {
            let answered = self.query(query(from), at_least).await?;
            let page = T::page(answered.value).ok_or_else(HubError::wrong_reply)?;
            items.extend(page.items);
            (next, at_least) = (page.next, answered.position);
        }
        Ok(items)
    }

    /// In the trash or not.
    pub async fn locate(&self, file: FileId) -> Result<Located, HubError> {
        match self.query(Query::File(file), Position::default()).await?.value {
            Answer::File(located) => Ok(*located),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// A grant can outlast its project, if that was moved into another and purged with it.
    pub async fn locate_granted(&self, project: FileId) -> Result<Option<Located>, HubError> {
        match self.locate(project).await {
            Err(HubError::Refused(rushes_ledger::Refusal::NotFound)) => Ok(None),
            found => found.map(Some),
        }
    }

    pub async fn totals(&self) -> Result<Totals, HubError> {
        match self.query(Query::Totals, Position::default()).await?.value {
            Answer::Totals(totals) => Ok(totals),
            _ => Err(HubError::wrong_reply()),
        }
    }

    pub async fn usage(&self, of: FileId, at_least: Position) -> Result<UsageReport, HubError> {
        match self.query(Query::Usage(of), at_least).await?.value {
            Answer::Usage(report) => Ok(report),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// Of the deleted folders that have had this path. Their files are in the trash of the one that has it now.
    pub async fn usage_of_former(
        &self,
        path: &rushes_ledger::DrivePath,
    ) -> Result<Vec<UsageReport>, HubError> {
        let occupants = self.query_pages(usize::MAX, |_| Query::Occupants(path.clone())).await;
        let all: Vec<rushes_ledger::Located> = match occupants {
            Err(HubError::Refused(_)) => Vec::new(),
            all => all?,
        };
        let mut reports = Vec::new();
        for former in all.iter().filter(|it| it.deleted.is_some() && it.entry.is_folder()) {
            reports.push(self.usage(former.entry.id, Position::default()).await?);
        }
        Ok(reports)
    }

    /// A machine that revokes itself is shut out before the answer comes, which is answer enough.
    pub async fn revoke(&self, machine: MachineId) -> Result<(), HubError> {
        match self.manage(Action::Revoke(machine)).await {
            Err(HubError::ShutOut(_) | HubError::Refused(Refusal::NotEnrolled))
                if machine == self.machine =>
            {
                Ok(())
            }
            other => other.map(drop),
        }
    }

    /// A position that includes every commit made before this call.
    pub async fn catch_up(&self) -> Result<Position, HubError> {
        self.request_position(Request::CatchUp).await
    }

    /// As [`Self::catch_up`]. Until `term` after this call began, that position also includes every
    /// commit that another machine has [settled](Self::settle).
    pub async fn lease_view(&self, term: Duration) -> Result<Position, HubError> {
        self.request_position(Request::LeaseView(term)).await
    }

    /// As [`Self::catch_up`], once no other machine has a lease on a view that lacks those commits.
    pub async fn settle(&self) -> Result<Position, HubError> {
        self.request_position(Request::Settle).await
    }

    /// Tells the hub that these roots are in the store, each with the store's receipt.
    pub async fn archived(&self, roots: Vec<(BlockId, Receipt)>) -> Result<Position, HubError> {
        self.request_position(Request::Archived(roots)).await
    }

    /// For studio admins.
    pub async fn machines(&self) -> Result<Vec<MachineStatus>, HubError> {
        match self.request(Request::Machines, Priority::ReadAhead).await? {
            Response::Machines(machines) => Ok(machines),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// For workstations.
    pub async fn colleagues(&self, known: Issue) -> Result<Amendment, HubError> {
        match self.request(Request::Colleagues(known.digest), Priority::Waiting).await? {
            Response::Colleagues(amendment) => Ok(amendment),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// What the attached replica says of the hub.
    pub async fn status(&self) -> Result<crate::HubStatus, HubError> {
        match self.request(Request::Status, Priority::Waiting).await? {
            Response::Status(status) => Ok(status),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// A code that signs one browser in to the console with this client's rights.
    pub async fn sign_in_code(&self, term: Duration) -> Result<String, HubError> {
        match self
            .request(Request::SignIn { user: self.user.clone(), term }, Priority::Waiting)
            .await?
        {
            Response::SignInCode(code) => Ok(code),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// For hubs. `None` if the code has expired or been used, or another leader made it.
    pub async fn redeem(&self, code: SignInCode) -> Result<Option<Pass>, HubError> {
        match self.request(Request::Redeem(code), Priority::Waiting).await? {
            Response::Pass(pass) => Ok(pass),
            _ => Err(HubError::wrong_reply()),
        }
    }

    pub async fn activity(&self) -> Result<Vec<OfficeActivity>, HubError> {
        let request = Request::Activity { user: self.user.clone() };
        match self.request(request, Priority::Waiting).await? {
            Response::Activity(offices) => Ok(offices),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// Every running node does this, and the hub takes one that stops for silent. Never returns.
    pub async fn keep_reporting(&self, mut describe: impl FnMut() -> Report) {
        loop {
            self.report(describe());
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    /// For a node that is stopping: the hub goes on showing this one. Returns once it has arrived.
    pub async fn report_last(&self, report: Report) -> Result<(), HubError> {
        self.report(report);
        // A report has no answer, but this follows it on the connection.
        self.status().await.map(drop)
    }

    /// Dropped if the hub is out of reach; the next one says the same.
    fn report(&self, report: Report) {
        let clock = std::time::UNIX_EPOCH.elapsed().ok();
        let clock = clock.map(|since| rushes_ledger::Time::ZERO + since);
        let report = Report { clock, releases: Some(crate::release::Releases::here()), ..report };
        if let Link::Attached(connection) = &*self.link.borrow() {
            // Ahead of commits, so that a busy machine is not taken for a silent one.
            let _ =
                connection.notify(Request::Report(report.into()), Bytes::new(), Priority::Waiting);
        }
    }

    /// Follows changes after `after`: the latest position on this machine's disk, or the default.
    pub fn follow(&self, after: Position) -> Feed {
        Feed::start(self.clone(), after)
    }

    async fn request_position(&self, request: Request) -> Result<Position, HubError> {
        match self.request(request, Priority::Waiting).await? {
            Response::Position(position) => Ok(position),
            _ => Err(HubError::wrong_reply()),
        }
    }

    /// Sends `request` again after a failover. The hub knows a repeat by its ids or its ticket.
    async fn request(&self, request: Request, priority: Priority) -> Reply {
        let deadline = Instant::now() + MAX_LEADERLESS_TIME;
        let attempts = async {
            loop {
                let connection = self.connection().await?;
                let reply = tokio::select! {
                    biased;
                    reply = connection.ask(request.clone(), Bytes::new(), priority) => reply,
                    () = self.detached_from(&connection) => continue,
                };
                match reply.map_err(HubError::from).and_then(unpack) {
                    // The hub has done the waiting.
                    Err(error @ HubError::Unrecorded(_)) => return Err(error),
                    Err(error) if error.is_transient() && Instant::now() < deadline => {
                        let _ =
                            timeout(LEADERLESS_RETRY_DELAY, self.detached_from(&connection)).await;
                    }
                    reply => return reply,
                }
            }
        };
        tokio::select! {
            biased;
            reply = attempts => reply,
            () = self.standstill() => Err(HubError::Unavailable(format!("no answer in {REQUEST_TIMEOUT:?}"))),
        }
    }

    /// A request or its answer may be, or be behind, a long message on a slow link.
    async fn standstill(&self) {
        let mut moved_at = Instant::now();
        while moved_at.elapsed() < REQUEST_TIMEOUT {
            tokio::time::sleep(PROGRESS_CHECK_INTERVAL).await;
            if matches!(&*self.link.borrow(), Link::Attached(it) if it.is_carrying()) {
                moved_at = Instant::now();
            }
        }
    }

    /// Waits only while the link is undecided, which the link keeper bounds.
    async fn connection(&self) -> Result<HubConnection, HubError> {
        let mut link = self.link.clone();
        let decided =
            link.wait_for(|link| matches!(link, Link::Attached(_) | Link::Down(..))).await;
        match decided.as_deref() {
            Ok(Link::Attached(connection)) => Ok(connection.clone()),
            Ok(Link::Down(reason, _)) => Err(reason.clone()),
            _ => Err(HubError::Offline("this process is stopping".into())),
        }
    }

    async fn detached_from(&self, connection: &HubConnection) {
        self.link_becomes(|link| !link.is_attached_to(connection)).await;
    }

    /// Never returns once the link keeper has stopped, so that a caller's loop cannot spin.
    async fn link_becomes(&self, wanted: impl FnMut(&Link) -> bool) {
        if self.link.clone().wait_for(wanted).await.is_err() {
            std::future::pending().await
        }
    }
}
