//! What joining leaves in a machine's data folder, which only its owner may enter.
//!
//! `enrolment` holds the keys. `roster` holds what the hub last said, without which an offline
//! start knows no store and no revocation. `revocations` holds all that any hub has told of.
//! `application` holds the key of a join that has had no answer. A crash leaves each one whole, old or new.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fmt};

use rushes_format::{ReceiptKey, Role, StudioSecret, codec};
use rushes_ledger::{InvitationId, Member};
use rushes_wire::{Authority, Credentials, Identity, MachineKey};
use serde::{Deserialize, Serialize};

use crate::occupant::identity_of_file;
use crate::{Revocation, Roster};

/// How often a running machine looks whether its network has given it another address.
pub const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A hub's old address is as good as its new one for finding which way it lies.
const ROUTE_NAME_AGE: Duration = Duration::from_secs(30);
const ENROLMENT_FILE: &str = "enrolment";
const ROSTER_FILE: &str = "roster";
const TOKEN_FILE: &str = "reserved";
const REVOCATIONS_FILE: &str = "revocations";
const APPLICATION_FILE: &str = "application";
const OWNER_ONLY: u32 = 0o700;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolment {
    /// The data folder.
    #[serde(skip)]
    pub folder: PathBuf,
    /// This machine's id, name, role, office and user, as they were when it joined.
    pub member: Member,
    pub credentials: Credentials,
    pub secrets: Secrets,
    /// Where the hub was when this machine joined. See [`Self::hub_addresses`].
    pub hubs: Vec<String>,
    pub listen: SocketAddr,
    /// `host:port`, if it was given. See [`Self::advertised_address`].
    pub advertise: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Secrets {
    /// Hubs and workstations only: with it, a copy of a file gives that file's key.
    pub studio: Option<StudioSecret>,
    /// Hubs and workstations only.
    pub gossip: Option<GossipKey>,
    /// Hubs and stores only.
    pub receipts: Option<ReceiptKey>,
    /// Hubs only.
    pub authority: Option<Authority>,
}

/// Authenticates gossip.
#[derive(Clone, Serialize, Deserialize)]
pub struct GossipKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

#[derive(Debug, thiserror::Error)]
pub enum EnrolmentError {
    #[error(
        "{0} belongs to no studio; run `rushes join TOKEN`, or name another folder with --data"
    )]
    NotEnrolled(PathBuf),
    #[error("{0} is already enrolled; name an empty folder with --data")]
    AlreadyEnrolled(PathBuf),
    #[error("{folder} belongs to a {found}, not a {wanted}; name another folder with --data")]
    WrongRole { folder: PathBuf, found: Role, wanted: Role },
    #[error("{path} is damaged: {cause}; join again into an empty folder")]
    Damaged { path: PathBuf, cause: String },
    #[error("cannot use {path}: {cause}")]
    Disk { path: PathBuf, cause: io::Error },
    #[error("this account has no home folder; name a data folder with --data")]
    NoHome,
    #[error("cannot tell this machine's address: {0}; give it with --advertise HOST:PORT")]
    NoAddress(String),
}

type Result<T> = std::result::Result<T, EnrolmentError>;

/// Where a node keeps its data unless told otherwise: `~/.local/share/rushes/ROLE`.
pub fn default_data_folder(role: Role) -> Result<PathBuf> {
    let shared = env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let shared = shared.or_else(|| Some(env::home_dir()?.join(".local/share")));
    Ok(shared.ok_or(EnrolmentError::NoHome)?.join("rushes").join(role.to_string()))
}

/// Different for each role, so that one machine can have all three.
pub fn default_port(role: Role) -> u16 {
    match role {
        Role::Hub => 7700,
        Role::Store => 7701,
        Role::Workstation => 7702,
    }
}

impl Enrolment {
    pub fn load(folder: &Path) -> Result<Self> {
        let path = folder.join(ENROLMENT_FILE);
        let bytes = fs::read(&path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => EnrolmentError::NotEnrolled(folder.into()),
            _ => EnrolmentError::Disk { path: path.clone(), cause },
        })?;
        let damaged = |cause| EnrolmentError::Damaged { path: path.clone(), cause };
        let stored: Self = codec::decode(&bytes).map_err(|cause| damaged(cause.to_string()))?;
        // Backups would be sealed under another key, and would replace the sound ones.
        if stored.secrets.authority.as_ref().is_some_and(|it| !it.is_sound()) {
            return Err(damaged("the studio's key does not match its certificate".into()));
        }
        // Earlier releases gave a store more, which its next save then leaves out.
        let secrets = stored.secrets.shared_with(stored.member.role);
        Ok(Self { folder: folder.into(), secrets, ..stored })
    }

    /// Loads `folder`, or the role's default folder, and checks that it is that role's.
    pub fn load_as(role: Role, folder: Option<&Path>) -> Result<Self> {
        let folder =
            folder.map_or_else(|| default_data_folder(role), |folder| Ok(folder.into()))?;
        let enrolment = Self::load(&folder)?;
        match enrolment.member.role {
            found if found == role => Ok(enrolment),
            found => Err(EnrolmentError::WrongRole { folder, found, wanted: role }),
        }
    }

    /// Makes a private folder for a new enrolment, and refuses one that has an enrolment.
    pub fn prepare_folder(folder: &Path) -> Result<()> {
        if folder.join(ENROLMENT_FILE).exists() {
            return Err(EnrolmentError::AlreadyEnrolled(folder.into()));
        }
        let prepare = || {
            DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(folder)?;
            fs::set_permissions(folder, Permissions::from_mode(OWNER_ONLY))?;
            File::open(folder.join(".."))?.sync_all()
        };
        prepare().map_err(|cause| EnrolmentError::Disk { path: folder.into(), cause })
    }

    pub fn save(&self) -> Result<()> {
        replace_file(&self.folder, ENROLMENT_FILE, &codec::encode(self))
    }

    /// Call this once in a process and share the result, so that a revocation or a renewal
    /// reaches every connection.
    pub fn identity(&self) -> Result<Identity> {
        let identity = Identity::new(&self.credentials).map_err(|cause| {
            let path = self.folder.join(ENROLMENT_FILE);
            EnrolmentError::Damaged { path, cause: cause.to_string() }
        })?;
        identity.revoke(self.last_roster().revoked);
        identity.revoke(self.revocations().into_iter().map(|it| it.machine));
        Ok(identity.with_source_ip(self.listen.ip()))
    }

    /// What the hub last said; empty if that was lost.
    pub fn last_roster(&self) -> Roster {
        let bytes = fs::read(self.folder.join(ROSTER_FILE)).unwrap_or_default();
        codec::decode(&bytes).unwrap_or_default()
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<()> {
        replace_file(&self.folder, ROSTER_FILE, &codec::encode(roster))
    }

    pub fn revocations(&self) -> Vec<Revocation> {
        let bytes = fs::read(self.folder.join(REVOCATIONS_FILE)).unwrap_or_default();
        codec::decode(&bytes).unwrap_or_default()
    }

    pub fn save_revocations(&self, all: &Vec<Revocation>) -> Result<()> {
        replace_file(&self.folder, REVOCATIONS_FILE, &codec::encode(all))
    }

    /// See [`rushes_ledger::Submission::token`]. Its file names itself, so a copy of this folder has none.
    pub fn token(&self) -> rushes_ledger::Time {
        let path = self.folder.join(TOKEN_FILE);
        let bytes = fs::read(&path).unwrap_or_default();
        if let Ok(of_release_1) = codec::decode(&bytes) {
            drop(self.save_token(of_release_1));
            return of_release_1;
        }
        let (token, owner): (_, String) = codec::decode(&bytes).unwrap_or_default();
        let is_own = path.metadata().is_ok_and(|it| identity_of_file(&it) == owner);
        if is_own { token } else { rushes_ledger::Time::ZERO }
    }

    pub fn save_token(&self, token: rushes_ledger::Time) -> Result<()> {
        replace_file_by(&self.folder, TOKEN_FILE, |file| {
            file.write_all(&codec::encode(&(token, identity_of_file(&file.metadata()?))))
        })
    }

    /// The replicas in `roster`, then any others that were known at joining.
    pub fn hub_addresses(&self, roster: &Roster) -> Vec<String> {
        let mut addresses: Vec<_> = roster.hubs.iter().map(|hub| hub.address.clone()).collect();
        let known = addresses.clone();
        addresses.extend(self.hubs.iter().filter(|address| !known.contains(address)).cloned());
        addresses
    }

    /// Where others should dial this machine, as `host:port`. With no route to the hub, as when a
    /// laptop starts offline, it is the address that the machine last told the hub. May wait for DNS.
    pub async fn advertised_address(&self) -> Result<String> {
        advertised_address(self.advertise.as_deref(), self.listen, &self.hubs)
            .await
            .or_else(|error| self.member.address.clone().ok_or(error))
    }
}

/// A join that fails may still take effect, so another with that invitation has the same key.
pub(crate) fn key_to_apply_with(
    folder: &Path,
    invitation: InvitationId,
    new: MachineKey,
) -> Result<MachineKey> {
    let earlier = fs::read(folder.join(APPLICATION_FILE)).unwrap_or_default();
    match codec::decode::<(InvitationId, MachineKey)>(&earlier) {
        Ok((id, key)) if id == invitation => Ok(key),
        _ => replace_file(folder, APPLICATION_FILE, &codec::encode(&(invitation, &new)))
            .map(|()| new),
    }
}

pub(crate) fn end_application(folder: &Path) -> Result<()> {
    let path = folder.join(APPLICATION_FILE);
    fs::remove_file(&path).map_err(|cause| EnrolmentError::Disk { path, cause })
}

fn replace_file(folder: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    replace_file_by(folder, name, |file| file.write_all(bytes))
}

fn replace_file_by(
    folder: &Path,
    name: &str,
    fill: impl FnOnce(&mut File) -> std::io::Result<()>,
) -> Result<()> {
    let path = folder.join(name);
    let replace = || {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        fill(file.as_file_mut())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(|cause| EnrolmentError::Disk { path: path.clone(), cause })
}

/// The address given; else the one listened on; else, for a wildcard, the one that faces the hub.
pub(crate) async fn advertised_address(
    given: Option<&str>,
    listen: SocketAddr,
    hubs: &[String],
) -> Result<String> {
    if let Some(given) = given {
        return Ok(given.into());
    }
    if !listen.ip().is_unspecified() {
        return Ok(listen.to_string());
    }
    // Connecting a UDP socket picks a route and sends nothing.
    let facing = |hub: SocketAddr| {
        let socket = UdpSocket::bind((listen.ip(), 0))?;
        socket.connect(hub)?;
        socket.local_addr()
    };
    let mut route = None;
    for hub in hubs {
        let addresses = rushes_wire::resolve(hub, ROUTE_NAME_AGE).await.unwrap_or_default();
        if let Some(local) = addresses.into_iter().find_map(|address| facing(address).ok()) {
            route = Some((hub, local));
            break;
        }
    }
    let (hub, local) = route
        .ok_or_else(|| EnrolmentError::NoAddress(format!("no route to {}", hubs.join(", "))))?;
    Ok(match hub.rsplit_once(':') {
        // Debian resolves a machine's own name to loopback. This machine is that hub's, and
        // others know it by the same name.
        Some((host, _)) if local.ip().is_loopback() => format!("{host}:{}", listen.port()),
        _ => SocketAddr::new(local.ip().to_canonical(), listen.port()).to_string(),
    })
}

impl Secrets {
    /// For a new studio.
    pub fn generate() -> rushes_wire::Result<Self> {
        Ok(Self {
            studio: Some(StudioSecret(rand::random())),
            gossip: Some(GossipKey(rand::random())),
            receipts: Some(ReceiptKey(rand::random())),
            authority: Some(Authority::generate()?),
        })
    }

    /// Only those that a machine in `role` needs.
    pub fn shared_with(&self, role: Role) -> Self {
        Self {
            receipts: self.receipts.clone().filter(|_| role != Role::Workstation),
            authority: self.authority.clone().filter(|_| role == Role::Hub),
            studio: self.studio.clone().filter(|_| role != Role::Store),
            gossip: self.gossip.clone().filter(|_| role != Role::Store),
        }
    }
}

impl fmt::Debug for GossipKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("GossipKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_on_a_hubs_machine_goes_by_that_hubs_name() {
        let everywhere = "0.0.0.0:7701".parse().unwrap();
        let address = advertised_address(None, everywhere, &["localhost:7700".into()]).await;
        assert_eq!(address.unwrap(), "localhost:7701");
    }
}
