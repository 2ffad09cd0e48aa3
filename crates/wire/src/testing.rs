//! A throwaway studio for tests: `TestStudio::new().workstation("soho")` is an identity.

use std::sync::atomic::{AtomicU64, Ordering};

use rushes_format::{MachineId, Role};

use crate::{Authority, Identity, Peer};

pub struct TestStudio {
    authority: Authority,
    next_id: AtomicU64,
}

impl TestStudio {
    pub fn new() -> Self {
        let authority = Authority::generate().expect("a fresh authority");
        Self { authority, next_id: AtomicU64::new(1) }
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    pub fn hub(&self) -> Identity {
        self.next(Role::Hub, "")
    }

    pub fn store(&self) -> Identity {
        self.next(Role::Store, "")
    }

    pub fn workstation(&self, office: &str) -> Identity {
        self.next(Role::Workstation, office)
    }

    /// An identity with a chosen id. The other methods count up from 1.
    pub fn identity(&self, id: MachineId, role: Role, office: &str) -> Identity {
        let peer = Peer { id, role, name: format!("{role}-{}", id.0), office: office.into() };
        let credentials = self.authority.issue(&peer).expect("a fresh certificate");
        Identity::new(&credentials).expect("a usable certificate")
    }

    fn next(&self, role: Role, office: &str) -> Identity {
        self.identity(MachineId(self.next_id.fetch_add(1, Ordering::Relaxed)), role, office)
    }
}

impl Default for TestStudio {
    fn default() -> Self {
        Self::new()
    }
}
