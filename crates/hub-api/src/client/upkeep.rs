//! A running node's chores: its address, its certificate, its copy of the roster and of the revocations.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, SystemTime};

use rushes_format::{MachineId, Role};
use rushes_ledger::Action;
use rushes_wire::{Authority, Identity, Priority};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::HubClient;
use crate::protocol::{Request, Response};
use crate::{ADDRESS_CHECK_INTERVAL, Contact, Enrolment, HubError, Revocation, Roster};

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(6 * 60 * 60);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A revoked machine may be let in until the hub has been told.
const REVOCATION_RETRY_DELAY: Duration = Duration::from_millis(200);
/// An office's first addresses change with every arrival, and need not be saved each time.
const MIN_PEERS_SAVE_INTERVAL: Duration = Duration::from_secs(10);

type Outcome = Result<(), Box<dyn Error + Send + Sync>>;

pub(super) async fn run(hub: HubClient, enrolment: Enrolment, identity: Identity) {
    tokio::join!(
        log_outages(&hub),
        save_rosters(&hub, &enrolment),
        keep_revocations(&hub, &enrolment),
        keep_current(&hub, enrolment.clone(), &identity)
    );
}

async fn log_outages(hub: &HubClient) {
    loop {
        hub.offline().await;
        if let Some(reason) = hub.offline_reason() {
            tracing::warn!("{reason}");
        }
        hub.online().await;
        tracing::info!("the hub is in reach");
    }
}

async fn save_rosters(hub: &HubClient, enrolment: &Enrolment) {
    let mut rosters = hub.roster();
    let mut saved = enrolment.last_roster();
    while rosters.wait_for(|roster| **roster != saved).await.is_ok() {
        let roster = Roster::clone(&rosters.borrow());
        saved = roster.clone();
        let enrolment = enrolment.clone();
        if let Ok(Err(error)) = spawn_blocking(move || enrolment.save_roster(&roster)).await {
            tracing::warn!(%error, "cannot save the roster");
        }
        let urgent = rosters.wait_for(|roster| differ_beyond_peers(roster, &saved));
        drop(tokio::time::timeout(MIN_PEERS_SAVE_INTERVAL, urgent).await);
    }
}

fn differ_beyond_peers(a: &Roster, b: &Roster) -> bool {
    (&a.hubs, &a.stores, &a.revoked, &a.standing) != (&b.hubs, &b.stores, &b.revoked, &b.standing)
}

/// Keeps every revocation for good, and gives a restored hub those that it has lost.
async fn keep_revocations(hub: &HubClient, enrolment: &Enrolment) {
    let by_machine = |all: Vec<Revocation>| all.into_iter().map(|it| (it.machine, it));
    let mut known = BTreeMap::from_iter(by_machine(enrolment.revocations()));
    let (mut rosters, mut agreed) = (hub.roster(), Vec::from_iter(known.keys().copied()));
    loop {
        let changed = rosters.wait_for(|roster| roster.revoked != agreed).await;
        let Ok(listed) = changed.map(|roster| roster.revoked.clone()) else { return };
        hub.online().await;
        let Ok(proofs) = exchange_revocations(hub, &known, &listed).await else {
            sleep(REVOCATION_RETRY_DELAY).await;
            continue;
        };
        known.extend(by_machine(proofs));
        let (enrolment, all) = (enrolment.clone(), known.values().cloned().collect());
        if let Ok(Err(error)) = spawn_blocking(move || enrolment.save_revocations(&all)).await {
            tracing::warn!(%error, "cannot save the revocations");
        }
        agreed = listed;
    }
}

/// Tells the hub of those that it has not listed, and returns the proofs that this machine lacks.
async fn exchange_revocations(
    hub: &HubClient,
    known: &BTreeMap<MachineId, Revocation>,
    listed: &[MachineId],
) -> Result<Vec<Revocation>, HubError> {
    let is_lost = |it: &&Revocation| listed.binary_search(&it.machine).is_err();
    let lost = Vec::from_iter(known.values().filter(is_lost).cloned());
    if !lost.is_empty() {
        hub.request(Request::Revocations(lost), Priority::Waiting).await?;
    }
    let wanted = listed.iter().copied().filter(|it| !known.contains_key(it)).collect();
    match hub.request(Request::Proofs(wanted), Priority::Waiting).await? {
        Response::Revocations(proofs) => Ok(proofs),
        _ => Err(HubError::wrong_reply()),
    }
}

async fn keep_current(hub: &HubClient, mut enrolment: Enrolment, identity: &Identity) {
    let mut renewal_check = Instant::now();
    loop {
        hub.online().await;
        let stores = hub.roster().borrow().stores.clone();
        let chores = async {
            announce_address(hub, &mut enrolment).await?;
            if renewal_check <= Instant::now() {
                renew_if_due(hub, &mut enrolment, identity).await?;
                renewal_check = Instant::now() + RENEWAL_CHECK_INTERVAL;
            }
            Outcome::Ok(())
        };
        let delay = match chores.await {
            Ok(()) => ADDRESS_CHECK_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "cannot bring this machine's enrolment up to date");
                RETRY_DELAY
            }
        };
        let mut rosters = hub.roster();
        drop(tokio::time::timeout(delay, rosters.wait_for(|it| it.stores != stores)).await);
    }
}

/// A hub replica's address is part of the Raft membership, so it is never changed this way.
async fn announce_address(hub: &HubClient, enrolment: &mut Enrolment) -> Outcome {
    let address = enrolment.advertised_address().await?;
    // A hub that has gone back may have an earlier one, or none.
    let is_own = |it: &Contact| it.id == enrolment.member.id && it.address == address;
    let is_known = enrolment.member.address.as_ref() == Some(&address)
        && (enrolment.member.role != Role::Store
            || hub.roster().borrow().stores.iter().any(is_own));
    if enrolment.member.role == Role::Hub || is_known {
        return Ok(());
    }
    hub.manage(Action::SetAddress(address.clone())).await?;
    let mut moved = enrolment.clone();
    moved.member.address = Some(address);
    replace(enrolment, moved).await
}

/// Renewing early means that a machine can be switched off for most of a year.
async fn renew_if_due(hub: &HubClient, enrolment: &mut Enrolment, identity: &Identity) -> Outcome {
    let due = enrolment.credentials.certificate.expires()? - Authority::CERTIFICATE_LIFE * 11 / 12;
    if SystemTime::now() < due {
        return Ok(());
    }
    let Response::Certificate(certificate) = hub.request(Request::Renew, Priority::Repair).await?
    else {
        return Err(HubError::wrong_reply().into());
    };
    let mut renewed = enrolment.clone();
    renewed.credentials.certificate = certificate;
    identity.renew(&renewed.credentials)?;
    tracing::info!("renewed this machine's certificate");
    replace(enrolment, renewed).await
}

/// `rushes admin readdress` may have stored other addresses, which are for the next start.
async fn replace(enrolment: &mut Enrolment, new: Enrolment) -> Outcome {
    let save = move || {
        let Enrolment { listen, advertise, .. } =
            Enrolment::load(&new.folder).unwrap_or_else(|_| new.clone());
        Enrolment { listen, advertise, ..new.clone() }.save().map(|()| new)
    };
    *enrolment = spawn_blocking(save).await??;
    Ok(())
}
