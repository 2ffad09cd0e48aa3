//! Trading an invitation for an enrolment. The applicant's private key never leaves it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use rushes_format::Role;
use rushes_ledger::{Member, Refusal, is_same_label};
use rushes_wire::{
    Certificate, Connection, Credentials, Expect, Fingerprint, MachineKey, Priority, Protocol,
    PublicKey,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::enrolment::{advertised_address, end_application, key_to_apply_with};
use crate::protocol::{HubProtocol, Request, Response, unpack};
use crate::{Enrolment, EnrolmentError, HubError, InvitationSecret, Roster, Secrets, Token};

/// Long enough for an election, or for a replica to start.
const MAX_JOIN_TIME: Duration = Duration::from_secs(20);
/// How long one replica has to answer.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The only protocol that a machine without a certificate may use.
pub struct JoinProtocol;

impl Protocol for JoinProtocol {
    const NAME: &'static str = "rushes-join/1";
    /// An admission carries the list of revoked machines.
    const MAX_HEAD_BYTES: usize = 256 << 10;
    const MAX_PAYLOAD_BYTES: usize = 0;
    type Request = Application;
    type Response = Result<Box<Admission>, HubError>;
}

/// Safe to repeat: the hub knows a repeat by its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Application {
    pub secret: InvitationSecret,
    pub name: String,
    pub address: String,
    pub key: PublicKey,
    /// Public keys are no secret, so without this anyone could pass as another's repeat.
    #[serde(with = "serde_bytes")]
    signature: Vec<u8>,
    /// Whose work the data folder holds already. An invitation for anyone else is `Forbidden`.
    #[serde(default)]
    pub user: Option<String>,
}

impl Application {
    pub fn new(
        secret: InvitationSecret,
        name: String,
        address: String,
        key: &MachineKey,
    ) -> rushes_wire::Result<Self> {
        let signature = key.sign(&Self::statement(secret))?;
        Ok(Self { secret, name, address, key: key.public()?, signature, user: None })
    }

    pub fn is_signed_by_its_key(&self) -> bool {
        self.key.has_signed(&Self::statement(self.secret), &self.signature)
    }

    pub fn may_be_for(&self, user: &str) -> bool {
        self.user.as_ref().is_none_or(|own| is_same_label(own, user))
    }

    /// The hub looks before it spends the invitation, but an earlier release's does not.
    fn accept(&self, admission: Box<Admission>) -> Result<Box<Admission>, HubError> {
        match admission.member.user.as_ref().is_none_or(|it| self.may_be_for(it)) {
            true => Ok(admission),
            false => Err(Refusal::Forbidden.into()),
        }
    }

    fn statement(secret: InvitationSecret) -> Vec<u8> {
        [b"rushes application 1".as_slice(), &secret.0].concat()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub member: Member,
    pub authority: Certificate,
    pub certificate: Certificate,
    pub secrets: Secrets,
    pub roster: Roster,
}

/// What the joining machine chooses for itself.
#[derive(Clone)]
pub struct Settings {
    pub folder: PathBuf,
    pub name: String,
    pub listen: SocketAddr,
    pub advertise: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("{0}. Joining needs the hub and a store; run the same command again once both are up")]
    Unanswered(HubError),
    #[error("{folder} is {user}'s data folder, and that invitation is not for them")]
    OtherUser { folder: PathBuf, user: String },
    #[error(transparent)]
    Hub(#[from] HubError),
    #[error(transparent)]
    Enrolment(#[from] EnrolmentError),
    #[error(transparent)]
    Key(#[from] rushes_wire::Error),
}

/// Enrols this machine and saves the result in its data folder.
pub async fn join(token: &Token, settings: Settings) -> Result<Enrolment, JoinError> {
    join_for(None, token, settings).await
}

/// `author` is the user whose saves the folder has, if an earlier release has given it to another.
pub async fn join_for(
    author: Option<String>,
    token: &Token,
    settings: Settings,
) -> Result<Enrolment, JoinError> {
    let last = Enrolment::load_as(token.role, Some(&settings.folder)).ok();
    let (folder, user) =
        (settings.folder.clone(), author.or_else(|| last.as_ref()?.member.user.clone()));
    match (enrol(token, settings, last, user.clone()).await, user) {
        (Err(JoinError::Hub(HubError::Refused(Refusal::Forbidden))), Some(user)) => {
            Err(JoinError::OtherUser { folder, user })
        }
        (result, _) => result,
    }
}

async fn enrol(
    token: &Token,
    settings: Settings,
    last: Option<Enrolment>,
    user: Option<String>,
) -> Result<Enrolment, JoinError> {
    let Settings { folder, name, listen, advertise } = settings;
    match last {
        Some(enrolment) => match rejoin(token, enrolment).await {
            // It has expired, or was replaced or revoked. It keeps its folder, under a new id.
            Err(JoinError::Hub(HubError::ShutOut(_))) => {}
            settled => return settled,
        },
        None => Enrolment::prepare_folder(&folder)?,
    }
    let key = key_to_apply_with(&folder, token.secret.id(), MachineKey::generate()?)?;
    let address = advertised_address(advertise.as_deref(), listen, &token.hubs).await?;
    let application = Application { user, ..Application::new(token.secret, name, address, &key)? };

    let Admission { member, authority, certificate, secrets, roster } =
        match apply_to_leader(token, &application).await.and_then(|it| application.accept(it)) {
            Ok(admission) => *admission,
            Err(refusal @ HubError::Refused(_)) => {
                end_application(&folder)?;
                return Err(refusal.into());
            }
            Err(error) if error.is_transient() => return Err(JoinError::Unanswered(error)),
            Err(error) => return Err(error.into()),
        };
    let credentials = Credentials { authority, certificate, key };
    let hubs = token.hubs.clone();
    let mut enrolment = Enrolment { folder, member, credentials, secrets, hubs, listen, advertise };
    enrolment.hubs = enrolment.hub_addresses(&roster);
    enrolment.save_roster(&roster)?;
    enrolment.save()?;
    end_application(&enrolment.folder)?;
    Ok(enrolment)
}

/// Only for a machine that a restored hub has forgotten, or whose hub has moved. It keeps its id, its
/// name and its key, and so all that it has to send again.
async fn rejoin(token: &Token, mut enrolment: Enrolment) -> Result<Enrolment, JoinError> {
    let (identity, name) = (enrolment.identity()?, enrolment.member.name.clone());
    let address = enrolment.advertised_address().await?;
    let application = Application::new(token.secret, name, address, &enrolment.credentials.key)?;
    let application = Application { user: enrolment.member.user.clone(), ..application };
    let request = Request::Rejoin(Box::new(application.clone()));
    let known = enrolment.hub_addresses(&enrolment.last_roster());
    let unknown = token.hubs.iter().filter(|it| !known.contains(it));
    enrolment.hubs.splice(..0, unknown.cloned());
    for address in &token.hubs {
        let exchange = async {
            let hub =
                Connection::<HubProtocol>::connect(&**address, &identity, Expect::Role(Role::Hub));
            unpack(hub.await?.ask(request.clone(), Bytes::new(), Priority::Waiting).await?)
        };
        match timeout(ATTEMPT_TIMEOUT, exchange).await {
            Ok(Ok(Response::Admission(admission))) => {
                let Admission { member, certificate, roster, .. } =
                    *application.accept(admission)?;
                (enrolment.member, enrolment.credentials.certificate) = (member, certificate);
                enrolment.save_roster(&roster)?;
                enrolment.save()?;
                return Ok(enrolment);
            }
            Ok(Err(refusal @ HubError::Refused(_))) => return Err(refusal.into()),
            // This studio's hub knows it, and was out of its reach.
            Ok(Err(HubError::Failed(_))) if !known.contains(address) => {
                enrolment.save()?;
                return Ok(enrolment);
            }
            // A replica's files belong to its id.
            Ok(Err(error @ HubError::ShutOut(_))) if token.role != Role::Hub => {
                return Err(error.into());
            }
            _ => {}
        }
    }
    // A container runs the same commands at each start, and its folder may have saves to deliver.
    let is_same_studio = token.authority == enrolment.credentials.authority.fingerprint();
    if enrolment.member.ephemeral.is_some() && is_same_studio {
        return Ok(enrolment);
    }
    Err(EnrolmentError::AlreadyEnrolled(enrolment.folder).into())
}

async fn apply_to_leader(
    token: &Token,
    application: &Application,
) -> Result<Box<Admission>, HubError> {
    let deadline = Instant::now() + MAX_JOIN_TIME;
    loop {
        let mut failure = HubError::NotLeader(None);
        for address in &token.hubs {
            let mut result = apply(address, token.authority, application).await;
            if let Err(HubError::NotLeader(Some(leader))) = &result {
                result = apply(&leader.clone(), token.authority, application).await;
            }
            match result {
                Err(error) if error.is_transient() => failure = error,
                settled => return settled,
            }
        }
        if Instant::now() > deadline {
            return Err(failure);
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn apply(
    address: &str,
    authority: Fingerprint,
    application: &Application,
) -> Result<Box<Admission>, HubError> {
    let exchange = async {
        let hub = Connection::<JoinProtocol>::connect_as_applicant(address, authority).await?;
        hub.ask(application.clone(), Bytes::new(), Priority::Waiting).await?.head
    };
    let silent = |_| HubError::Offline(format!("{address} does not answer"));
    timeout(ATTEMPT_TIMEOUT, exchange).await.map_err(silent)?
}
