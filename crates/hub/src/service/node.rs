//! A hub replica as a whole: its data folder, and its replica and service on one port.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use rushes_format::MachineId;
use rushes_hub_api::{Enrolment, HubClient, Report, Secrets};
use rushes_ledger::{self as ledger, Applicant, Command, MemoryTables, Reply, Time};
use rushes_wire::{Authority, Credentials, Identity, Listener, MachineKey, Server};
use tokio_util::task::AbortOnDropHandle;

use super::Service;
use super::credentials::peer_of;
use super::founding::{self, Founding};
use crate::backup::{Backups, RecoveryKey};
use crate::replica::{Options, Replica, Seat};
use crate::witness::Witness;

/// A running replica.
pub struct Hub {
    pub replica: Replica,
    pub identity: Identity,
    /// Attached to the leader, wherever that is, with every right.
    pub client: HubClient,
    listener: Listener,
    _clocks: AbortOnDropHandle<()>,
    _backups: AbortOnDropHandle<()>,
    _witness: AbortOnDropHandle<()>,
    _service: AbortOnDropHandle<()>,
    _reporting: AbortOnDropHandle<()>,
}

/// Makes a new studio's keys, and the data folder of its first replica.
pub fn found_studio(
    folder: &Path,
    name: &str,
    listen: SocketAddr,
    address: &str,
) -> Result<Enrolment> {
    let (secrets, key) = (Secrets::generate()?, MachineKey::generate()?);
    let genesis = vec![Command::Found(Applicant {
        id: MachineId(rand::random()),
        name: name.into(),
        address: Some(address.into()),
        public_key: key.public()?.0.to_vec().into(),
    })];
    // A rehearsal lets the ledger refuse a bad name or address before anything is written.
    let rehearsal = ledger::apply(&mut MemoryTables::new(), 1, Time::ZERO, &genesis);
    let member = match rehearsal.replies.into_iter().next() {
        Some(Reply::Joined(member)) => member,
        Some(Reply::Refused(refusal)) => return Err(refusal.into()),
        other => unreachable!("founding was answered with {other:?}"),
    };
    let enrolment = Enrolment {
        folder: folder.into(),
        credentials: certify_self(&secrets, &member, key)?,
        member,
        secrets,
        hubs: vec![address.into()],
        listen,
        advertise: Some(address.into()),
    };
    let founding = Founding::begin(folder)?;
    Replica::initialise(
        &founding.replica_folder(),
        enrolment.member.id,
        seat_of(&enrolment)?,
        genesis,
    )?;
    founding.finish(&enrolment)?;
    Ok(enrolment)
}

pub(crate) fn certify_self(
    secrets: &Secrets,
    member: &ledger::Member,
    key: MachineKey,
) -> Result<Credentials> {
    let authority = secrets.authority.as_ref().context("this enrolment is not a hub's")?;
    let expires = SystemTime::now() + Authority::CERTIFICATE_LIFE;
    let certificate = authority.sign(&peer_of(member), &key.public()?, expires)?;
    Ok(Credentials { authority: authority.certificate().clone(), certificate, key })
}

pub fn replica_folder(data_folder: &Path) -> PathBuf {
    data_folder.join("replica")
}

pub fn seat_of(enrolment: &Enrolment) -> Result<Seat> {
    let member = &enrolment.member;
    let address = member.address.clone().context("this enrolment has no address")?;
    Ok(Seat { name: member.name.clone(), address, replaces: member.replaces })
}

impl Hub {
    /// Returns once the port is open. The replica serves clients when the others allow it.
    pub async fn start(mut enrolment: Enrolment) -> Result<Self> {
        founding::remove_mark(&enrolment.folder)?;
        // After a year in storage no replica could reach another to ask for a renewal.
        if enrolment.credentials.certificate.expires()? < SystemTime::now() {
            let key = enrolment.credentials.key.clone();
            enrolment.credentials = certify_self(&enrolment.secrets, &enrolment.member, key)?;
            enrolment.save()?;
        }
        let identity = enrolment.identity()?;
        let server = Server::bind(enrolment.listen, &identity)?;
        crate::backup::catch_up_if_alone(&enrolment).await;
        let authority =
            enrolment.secrets.authority.as_ref().context("this enrolment is not a hub's")?;
        let replica = Replica::open(Options {
            standing_key: authority.derive_key("rushes hub standing 1"),
            dir: replica_folder(&enrolment.folder),
            identity: identity.clone(),
            seat: seat_of(&enrolment)?,
            hubs: enrolment.hub_addresses(&enrolment.last_roster()),
        })
        .await?;

        let backups = Backups::new(replica.clone(), identity.clone(), enrolment.secrets.clone());
        let service =
            Service::new(replica.clone(), backups.clone(), &identity, &enrolment.secrets)?;
        let key = RecoveryKey(enrolment.secrets.clone());
        let witness = Witness::new(replica.clone(), backups.clone(), identity.clone(), &key)?;
        let server = backups.add_to(server);
        let server = replica.add_to(service.add_to(server));
        let client = HubClient::for_node(&enrolment, &identity);
        let reporter = client.clone();
        let reporting = async move { reporter.keep_reporting(Report::default).await };
        let watched = service.clone();
        let clocks = async move { watched.directory.keep_log_time_right(&watched.replica).await };
        Ok(Self {
            _clocks: AbortOnDropHandle::new(tokio::spawn(clocks)),
            _reporting: AbortOnDropHandle::new(tokio::spawn(reporting)),
            _service: AbortOnDropHandle::new(tokio::spawn(service.run(identity.clone()))),
            _backups: AbortOnDropHandle::new(tokio::spawn(backups.run())),
            _witness: AbortOnDropHandle::new(tokio::spawn(witness.run())),
            listener: server.start(),
            client,
            replica,
            identity,
        })
    }

    /// Hands over the lead first, so that nobody waits for an election.
    pub async fn shutdown(self) {
        self.replica.shutdown().await;
        self.listener.stop().await;
    }
}
