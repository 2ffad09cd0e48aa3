//! Choosing a replica, and deciding when the hub is out of reach.
//!
//! One task owns this. It is attached to one replica, which pulses and names the leader. When that
//! replica falls silent, the task dials the others without letting go of it, and moves only to a
//! better one. So a lone slow or dead replica costs a short wait and no error.
//!
//! A whole studio does this at once, and its handshakes can starve the hub that it is looking
//! for. So replicas are dialled one at a time at first, and an open connection is asked again
//! instead of being made again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use rushes_format::Role;
use rushes_ledger::Time;
use rushes_wire::{Call, Connection, Expect, Identity, Priority};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::doubt::{self, Doubt};
use super::requesting::Tokens;
use crate::protocol::{HubProtocol, Leader, Pulse, Request, Response, unpack};
use crate::{Enrolment, HubError, Milestone, Occupant, Reception, Roster, Standing, standing};

/// Two missed pulses and a half.
const SUSPECT_AFTER: Duration = Duration::from_millis(1000);
/// How long other replicas get to answer after that. The two add up to under two seconds.
const SILENT_GRACE: Duration = Duration::from_millis(900);
/// A timer that is this late shows that the process was not running.
const MIN_STALL: Duration = Duration::from_millis(200);
/// How long replicas get to answer at the start, or after a connection has ended.
const DIAL_GRACE: Duration = Duration::from_millis(1900);
/// Short, because a fresh attempt beats waiting for the kernel to back off and resend.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// An open connection needs no handshake, and may have died with this machine's last address.
const SPARE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the first replica of a search has to itself.
const HEAD_START: Duration = Duration::from_millis(300);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(200);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A revoked machine would otherwise fill the hub's log with refusals.
const REFUSED_REDIAL_DELAY: Duration = Duration::from_secs(30);
/// Each costs a write of the roster.
const MILESTONE_SAVE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) type HubConnection = Connection<HubProtocol>;

#[derive(Clone)]
pub(super) enum Link {
    Starting,
    Attached(HubConnection),
    /// The connection ended, and another replica may yet answer.
    Moving,
    /// Why, and since when.
    Down(HubError, Instant),
}

impl Link {
    pub fn is_attached_to(&self, connection: &HubConnection) -> bool {
        matches!(self, Self::Attached(current) if current.is_same(connection))
    }
}

struct Attachment {
    address: String,
    pulses: Call<HubProtocol>,
    leader: Leader,
}

impl Attachment {
    fn suspect_at(&self) -> Instant {
        let connection = self.pulses.connection();
        Instant::from_std(connection.last_progress()) + SUSPECT_AFTER + connection.leeway()
    }

    /// Pulses go on arriving over a path that takes no requests.
    fn is_silent(&self) -> bool {
        Instant::now() >= self.suspect_at() || self.pulses.connection().is_stuck()
    }
}

struct Dialled {
    address: String,
    /// The attachment and its first pulse, which may be the replica's reason for not serving.
    outcome: Result<(Call<HubProtocol>, Result<Pulse, HubError>), HubError>,
}

pub(super) struct LinkKeeper {
    enrolment: Enrolment,
    identity: Identity,
    occupant: Option<Occupant>,
    tokens: Option<Arc<Tokens>>,
    reception: Reception,
    link: watch::Sender<Link>,
    roster: watch::Sender<Arc<Roster>>,
    milestone: Option<Milestone>,
    milestone_saved_at: Option<Instant>,
    current: Option<Attachment>,
    dials: JoinSet<Dialled>,
    dialling: HashSet<String>,
    /// Not dialled yet in this search; the next is last.
    untried: Vec<String>,
    /// To replicas that are up and not in use, until the leader is found.
    spares: HashMap<String, HubConnection>,
    redial_at: Instant,
    redial_delay: Duration,
    /// Set while no replica is being heard. It counts from when this process noticed, or last woke
    /// from a pause, which must not be mistaken for an outage.
    give_up_at: Option<Instant>,
    /// The most telling failure since a replica was last heard.
    failure: Option<HubError>,
    pub doubt: Arc<Doubt>,
    /// The log time in the last pulse that had one, and when that came.
    pub clock: watch::Sender<Option<(Time, Instant)>>,
    /// Until the next attachment, a pulse is not enough.
    is_in_doubt: bool,
}

impl LinkKeeper {
    pub fn new(
        enrolment: &Enrolment,
        identity: &Identity,
        occupant: Option<Occupant>,
        tokens: Option<Arc<Tokens>>,
    ) -> (Self, watch::Receiver<Link>, watch::Receiver<Arc<Roster>>) {
        let (link, links) = watch::channel(Link::Starting);
        let (roster, rosters) = watch::channel(Arc::new(enrolment.last_roster()));
        let milestone = roster.borrow().milestone;
        let keeper = Self {
            milestone,
            milestone_saved_at: None,
            enrolment: enrolment.clone(),
            identity: identity.clone(),
            occupant,
            tokens,
            reception: Reception::NoneYet,
            link,
            roster,
            current: None,
            dials: JoinSet::new(),
            dialling: HashSet::new(),
            untried: Vec::new(),
            spares: HashMap::new(),
            redial_at: Instant::now(),
            redial_delay: MIN_REDIAL_DELAY,
            give_up_at: None,
            failure: None,
            doubt: Arc::default(),
            clock: Default::default(),
            is_in_doubt: false,
        };
        (keeper, links, rosters)
    }

    pub async fn run(mut self) {
        loop {
            let wake_at = self.review();
            let pulse = async { Some(next_pulse(&mut self.current.as_mut()?.pulses).await) };
            tokio::select! {
                biased;
                Some(pulse) = pulse => self.handle_pulse(pulse),
                Some(Ok(dialled)) = self.dials.join_next() => self.handle_dialled(dialled),
                () = self.doubt.raised.notified(), if self.occupant.is_some() => {
                    self.is_in_doubt = true;
                    self.handle_pulse(Err(doubt::cause()));
                }
                () = sleep_until(wake_at) => {}
            }
            // Answers may be waiting that this process has had no chance to read.
            if wake_at.elapsed() > MIN_STALL {
                self.give_up_at = self.give_up_at.map(|at| at.max(Instant::now() + SILENT_GRACE));
            }
        }
    }

    /// Publishes the link's state, starts any dials that are due, and says when to look again.
    fn review(&mut self) -> Instant {
        let now = Instant::now();
        if let Some(current) = self.current.as_ref().filter(|current| !current.is_silent()) {
            self.announce_attachment(current);
            (self.give_up_at, self.failure) = (None, None);
            if current.leader == Leader::Here {
                self.spares.clear();
            }
            return current.suspect_at();
        }

        let give_up_at = self.give_up_at.unwrap_or_else(|| self.begin_search(now));
        if now >= self.redial_at {
            self.dial_all(now);
        } else if self.dials.is_empty()
            && let Some(address) = self.untried.pop()
        {
            self.dial(address);
        }
        // A replica that is up and not ready may be a moment from an election's end.
        let is_hopeless = self.current.is_none()
            && self.dials.is_empty()
            && !matches!(self.failure, Some(HubError::Unavailable(_)));
        if now >= give_up_at || is_hopeless {
            self.announce_outage();
        }
        if now < give_up_at { give_up_at.min(self.redial_at) } else { self.redial_at }
    }

    /// Returns when to give up.
    fn begin_search(&mut self, now: Instant) -> Instant {
        self.untried = self.enrolment.hub_addresses(&self.roster.borrow());
        self.untried.shuffle(&mut rand::rng());
        if let Some(silent) = &self.current {
            self.untried.sort_by_key(|address| *address != silent.address);
        }
        (self.redial_at, self.redial_delay) = (now + HEAD_START, MIN_REDIAL_DELAY);
        let grace = if self.current.is_some() { SILENT_GRACE } else { DIAL_GRACE };
        *self.give_up_at.insert(now + grace)
    }

    fn announce_attachment(&self, current: &Attachment) {
        let connection = current.pulses.connection();
        if !self.link.borrow().is_attached_to(connection) {
            tracing::debug!(replica = connection.peer().name, "attached to the hub");
            self.link.send_replace(Link::Attached(connection.clone()));
        }
    }

    fn announce_outage(&self) {
        let reason = match &self.failure {
            Some(failure) => failure.clone(),
            None => HubError::Offline("no replica answers; check the network".into()),
        };
        self.link.send_if_modified(|link| {
            let kind = |it: &HubError| (it.is_shut_out(), crate::release::may_be_another(it));
            let is_news = !matches!(link, Link::Down(known, _) if kind(known) == kind(&reason));
            let since = if let Link::Down(_, since) = link { *since } else { Instant::now() };
            *link = Link::Down(reason, since);
            is_news
        });
    }

    fn dial_all(&mut self, now: Instant) {
        self.untried.clear();
        let addresses = self.enrolment.hub_addresses(&self.roster.borrow());
        addresses.into_iter().for_each(|address| self.dial(address));
        // Jitter keeps a whole studio from dialling in step.
        self.redial_at = now + self.redial_delay.mul_f64(rand::random_range(0.5..1.0));
        self.redial_delay = (self.redial_delay * 2).min(MAX_REDIAL_DELAY);
    }

    fn dial(&mut self, address: String) {
        let is_in_use = (self.current.as_ref())
            .is_some_and(|current| current.address == address && !current.is_silent());
        if is_in_use || !self.dialling.insert(address.clone()) {
            return;
        }
        let (identity, known) = (self.identity.clone(), self.roster.borrow().standing.clone());
        let tokens = self.tokens.clone();
        let token = move || tokens.as_ref().map_or(Time::ZERO, |it| it.latest());
        let shown = token();
        let known = (known, self.milestone, shown);
        let spare = self.spares.remove(&address).filter(|spare| !spare.is_closed());
        let occupant = self.occupant.map(|occupant| (occupant, self.reception));
        let is_in_doubt = self.is_in_doubt;
        self.dials.spawn(async move {
            let patience = if spare.is_some() { SPARE_TIMEOUT } else { DIAL_TIMEOUT };
            let outcome =
                timeout(patience, attach(&address, spare, &identity, known, occupant)).await;
            let silent = |_| Err(HubError::Offline(format!("{address} does not answer")));
            let mut outcome = outcome.unwrap_or_else(silent);
            if let Ok((_, pulse @ Err(HubError::HeldElsewhere))) = &mut outcome
                && token() != shown
            {
                *pulse = Err(HubError::Unavailable("a reservation overtook this call".into()));
            }
            if is_in_doubt
                && let Ok((pulses, pulse @ Ok(_))) = &mut outcome
                && let Err(cause) =
                    doubt::try_deciding(pulses.connection(), occupant.map(|it| it.0)).await
            {
                *pulse = Err(cause);
            }
            Dialled { outcome, address }
        });
    }

    fn handle_pulse(&mut self, pulse: Result<Pulse, HubError>) {
        let pulse = match pulse {
            Ok(pulse) => pulse,
            Err(failure) => {
                if let Some(Attachment { address, pulses, .. }) = self.current.take() {
                    self.spares.insert(address, pulses.connection().clone());
                }
                self.note(failure);
                if matches!(*self.link.borrow(), Link::Attached(_)) {
                    self.link.send_replace(Link::Moving);
                }
                return;
            }
        };
        self.reception = Reception::Served;
        if let Some(roster) = pulse.roster {
            self.identity.revoke(roster.revoked.iter().copied());
            let mut roster = roster.unabridged(&self.roster.borrow());
            // A replica that lags has an earlier one.
            roster.standing =
                Standing::later(self.roster.borrow().standing.clone(), roster.standing);
            roster.milestone = self.roster.borrow().milestone;
            if **self.roster.borrow() != roster {
                self.roster.send_replace(Arc::new(roster));
            }
        }
        self.note_milestone(pulse.milestone);
        if let Some(time) = pulse.time {
            self.clock.send_replace(Some((time, Instant::now())));
        }
        if let Leader::At(address) = &pulse.leader {
            self.dial(address.clone());
        }
        if let Some(current) = &mut self.current {
            current.leader = pulse.leader;
        }
    }

    fn note_milestone(&mut self, milestone: Option<Milestone>) {
        self.milestone = milestone.or(self.milestone);
        if self.roster.borrow().milestone != self.milestone
            && self.milestone_saved_at.is_none_or(|at| at.elapsed() >= MILESTONE_SAVE_INTERVAL)
        {
            self.milestone_saved_at = Some(Instant::now());
            self.roster.send_modify(|roster| Arc::make_mut(roster).milestone = self.milestone);
        }
    }

    fn handle_dialled(&mut self, Dialled { address, outcome }: Dialled) {
        self.dialling.remove(&address);
        let (pulses, pulse) = match outcome {
            Ok((pulses, Ok(pulse))) => (pulses, pulse),
            Ok((pulses, Err(failure))) => {
                self.spares.insert(address, pulses.connection().clone());
                return self.note(failure);
            }
            Err(failure) => return self.note(failure),
        };
        let rank = |leader: &Leader| match leader {
            Leader::Here => 2,
            Leader::At(_) => 1,
            Leader::Unknown => 0,
        };
        let is_better = (self.current.as_ref()).is_none_or(|current| {
            current.is_silent() || rank(&pulse.leader) > rank(&current.leader)
        });
        if is_better {
            self.is_in_doubt = false;
            self.current = Some(Attachment { address, pulses, leader: Leader::Unknown });
            self.handle_pulse(Ok(pulse));
        } else {
            self.spares.insert(address, pulses.connection().clone());
        }
    }

    /// A refusal says more than a replica's reason for waiting, and that more than a dead port.
    fn note(&mut self, failure: HubError) {
        if failure == HubError::Copied {
            self.reception = Reception::TurnedAway;
        }
        if failure.is_shut_out() && self.current.is_none() {
            self.redial_at = Instant::now() + REFUSED_REDIAL_DELAY;
        }
        let weight =
            |failure: &HubError| (failure.is_shut_out(), !matches!(failure, HubError::Offline(_)));
        if self.failure.as_ref().is_none_or(|earlier| weight(&failure) >= weight(earlier)) {
            self.failure = Some(failure);
        }
    }
}

async fn attach(
    address: &str,
    spare: Option<HubConnection>,
    identity: &Identity,
    (known, milestone, token): (Option<Standing>, Option<Milestone>, Time),
    occupant: Option<(Occupant, Reception)>,
) -> Result<(Call<HubProtocol>, Result<Pulse, HubError>), HubError> {
    let connection = match spare {
        Some(connection) => connection,
        None => match HubConnection::connect(address, identity, Expect::Role(Role::Hub)).await {
            // A revoked replica may not know it, and be serving those who do not know either.
            Err(revoked @ rushes_wire::Error::Untrusted(_)) => {
                standing::exchange(address, Role::Hub, identity, known, standing::EXCHANGE_TIMEOUT)
                    .await;
                return Err(revoked.into());
            }
            connected => connected?,
        },
    };
    let request = Request::Attach { standing: known, milestone, occupant, token };
    let mut pulses = connection.call(request, Bytes::new(), Priority::Waiting);
    let pulse = next_pulse(&mut pulses).await;
    Ok((pulses, pulse))
}

async fn next_pulse(pulses: &mut Call<HubProtocol>) -> Result<Pulse, HubError> {
    match unpack(pulses.next().await?)? {
        Response::Pulse(pulse) => Ok(pulse),
        _ => Err(HubError::wrong_reply()),
    }
}
