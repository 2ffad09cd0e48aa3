//! Who this machine is, and whom it no longer trusts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::RwLock;
use rushes_format::{MachineId, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::tls::Tls;
use crate::{Certificate, Error, MachineKey, Result, certificates};

/// Every connection waits for its peer's revocation, and one wakes only those of its part.
const REVOKED_PARTS: usize = 64;

/// A machine, as its certificate describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub id: MachineId,
    pub role: Role,
    pub name: String,
    /// Empty for a machine that belongs to no office.
    pub office: String,
}

/// What a machine keeps on disk to prove who it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    pub authority: Certificate,
    pub certificate: Certificate,
    pub key: MachineKey,
}

/// Cheap to clone. Clones share one certificate and one set of revoked machines.
#[derive(Clone)]
pub struct Identity {
    shared: Arc<Shared>,
    source_ip: Option<IpAddr>,
}

struct Shared {
    peer: Peer,
    authority: Certificate,
    tls: RwLock<Arc<Tls>>,
    revoked: [watch::Sender<BTreeSet<MachineId>>; REVOKED_PARTS],
}

impl Identity {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let shared = Shared {
            peer: certificates::subject(&credentials.certificate.0)?,
            authority: credentials.authority.clone(),
            tls: RwLock::new(Arc::new(Tls::new(credentials)?)),
            revoked: std::array::from_fn(|_| watch::Sender::default()),
        };
        Ok(Self { shared: Arc::new(shared), source_ip: None })
    }

    /// Makes outgoing connections leave from `ip`, unless it is a wildcard.
    pub fn with_source_ip(mut self, ip: IpAddr) -> Self {
        self.source_ip = (!ip.is_unspecified()).then_some(ip);
        self
    }

    pub fn peer(&self) -> &Peer {
        &self.shared.peer
    }

    pub fn id(&self) -> MachineId {
        self.shared.peer.id
    }

    /// Whether this studio's hub has signed `message`.
    pub fn is_vouched_for(&self, message: &[u8], signature: &[u8]) -> bool {
        self.shared.authority.key().is_ok_and(|it| it.has_signed(message, signature))
    }

    /// Uses a renewed certificate for new connections. Open ones carry on.
    pub fn renew(&self, credentials: &Credentials) -> Result<()> {
        if certificates::subject(&credentials.certificate.0)? != self.shared.peer {
            return Err(Error::certificate("the renewed certificate names another machine"));
        }
        let renewed = Tls::new(credentials)?;
        // One that has expired already would shut this machine out, and it could not ask again.
        if renewed.expires < self.tls().expires {
            return Err(Error::certificate("the renewal ends sooner; check the hub's clocks"));
        }
        *self.shared.tls.write() = Arc::new(renewed);
        Ok(())
    }

    /// Refuses these machines from now on, and ends their open connections. Ids are never reused,
    /// so the set only grows, and an outdated list cannot let a machine back in.
    pub fn revoke(&self, machines: impl IntoIterator<Item = MachineId>) {
        for machine in machines {
            self.revoked_near(machine).send_if_modified(|revoked| revoked.insert(machine));
        }
    }

    pub fn is_revoked(&self, machine: MachineId) -> bool {
        self.revoked_near(machine).borrow().contains(&machine)
    }

    /// Returns once `machine` is revoked.
    pub async fn revocation_of(&self, machine: MachineId) {
        let mut revoked = self.revoked_near(machine).subscribe();
        drop(revoked.wait_for(|revoked| revoked.contains(&machine)).await);
    }

    fn revoked_near(&self, machine: MachineId) -> &watch::Sender<BTreeSet<MachineId>> {
        &self.shared.revoked[machine.0 as usize % REVOKED_PARTS]
    }

    pub(crate) fn tls(&self) -> Arc<Tls> {
        self.shared.tls.read().clone()
    }

    pub(crate) fn source_ip(&self) -> Option<IpAddr> {
        self.source_ip
    }
}

impl Peer {
    pub(crate) fn revocation_notice(&self) -> String {
        format!(
            "{} has been revoked from this studio; ask an administrator for a new invitation, and \
             `rushes join` in the same data folder",
            self.name
        )
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.shared.peer.fmt(f)
    }
}
