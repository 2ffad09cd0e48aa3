//! Who is in this office now, who is near, and which of them should hold each block.
//!
//! The office decides this by itself, by gossip, so it works with the hub gone or the uplink full.
//! A wrong answer here may cost time or traffic, nothing else. This crate knows no block's content
//! and no other protocol. A crash loses nothing that the next roll call does not bring back.

mod datagram;
mod distance;
mod gossip;
mod host;
mod membership;
mod nearness;
mod remembered;
mod roster;

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;

use rushes_format::{DiskId, MachineId};
use tokio::sync::{mpsc, oneshot, watch};

pub use distance::network_of;
pub use host::{SIMULATED_PREFIX, guest, host_disks, is_guest, is_simulated, is_virtual};
pub use nearness::{Switch, Switches};
pub use roster::{MAX_MEMBERS, Member, RANKED_COUNT, Roster, SLOT_COUNT, Slot, weight_for_cache};

pub struct OfficeConfig {
    pub id: MachineId,
    /// The office's name. Machines of other offices are not heard, even on the same network.
    pub office: String,
    /// The UDP address to bind: the same as the peer server's TCP one.
    pub listen: SocketAddr,
    /// Where other machines reach both, until [`Office::set_address`].
    pub advertise: SocketAddr,
    pub weight: u32,
    pub switch: Option<Switch>,
    /// See [`Member::disk`].
    pub disk: DiskId,
    pub gossip_key: [u8; 32],
    /// A file of the peers last seen, so that a restart with no hub finds them again.
    pub peers_file: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot gossip with the office on UDP {listen}: {source}; choose another --listen address")]
pub struct StartError {
    listen: SocketAddr,
    source: io::Error,
}

/// What the hub last said about this office's machines.
#[derive(Clone, Default, PartialEq)]
struct Enrolled {
    addresses: Vec<(MachineId, SocketAddr)>,
    revoked: BTreeSet<MachineId>,
}

enum Command {
    Suspect(MachineId),
    CallRoll,
    Move(SocketAddr),
    SetSlow(bool),
    SetKey(Option<[u8; 32]>),
    RotateKey([u8; 32]),
    SlowTransfers,
    Survey(oneshot::Sender<Vec<MachineId>>),
    Leave,
}

/// Suspicions beyond this are dropped; probing finds the same machines a little later.
const MAX_QUEUED_COMMANDS: usize = 256;

/// Cheap to clone. When the last clone is dropped, the machine falls silent as if it had crashed.
#[derive(Clone)]
pub struct Office {
    id: MachineId,
    roster: watch::Receiver<Arc<Roster>>,
    switches: watch::Receiver<Arc<Switches>>,
    enrolled: watch::Sender<Enrolled>,
    commands: mpsc::Sender<Command>,
    remembered_others: bool,
    absentees: watch::Receiver<Vec<(MachineId, SocketAddr)>>,
    strangers: watch::Sender<BTreeSet<SocketAddr>>,
}

impl Office {
    /// Starts gossiping, on a thread of its own so that a busy runtime does not look dead.
    pub fn start(config: OfficeConfig) -> Result<Self, StartError> {
        let listen = config.listen;
        UdpSocket::bind(listen)
            .and_then(|socket| gossip::spawn(config, socket))
            .map_err(|source| StartError { listen, source })
    }

    pub fn id(&self) -> MachineId {
        self.id
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.clone()
    }

    /// Gives the hub's word: where this office's machines were last reached, and who is revoked.
    pub fn set_enrolled(
        &self,
        addresses: Vec<(MachineId, SocketAddr)>,
        revoked: BTreeSet<MachineId>,
    ) {
        let enrolled = Enrolled { addresses, revoked };
        self.enrolled.send_if_modified(|old| std::mem::replace(old, enrolled) != *old);
    }

    /// Says where other machines reach this one now. If that is news, it rejoins from there.
    pub async fn set_address(&self, address: SocketAddr) {
        if self.roster().member(self.id).is_some_and(|me| me.address != address) {
            let _ = self.commands.send(Command::Move(address)).await;
        }
    }

    /// Says whether this machine's port is far slower than the others'. If that is news, it rejoins.
    pub async fn set_slow(&self, is_slow: bool) {
        let _ = self.commands.send(Command::SetSlow(is_slow)).await;
    }

    /// Gossips under another key from now on. With none it neither speaks nor listens.
    pub async fn set_key(&self, key: Option<[u8; 32]>) {
        let _ = self.commands.send(Command::SetKey(key)).await;
    }

    /// As [`Self::set_key`], but for a few seconds it also gossips with members who have yet to change.
    /// Only [`Self::set_enrolled`] keeps the revoked out meanwhile.
    pub async fn rotate_key(&self, key: [u8; 32]) {
        let _ = self.commands.send(Command::RotateKey(key)).await;
    }

    /// A few of the addresses that have gossiped under another key since the last call.
    pub fn take_strangers(&self) -> BTreeSet<SocketAddr> {
        self.strangers.send_replace(BTreeSet::new())
    }

    /// Which machines have been found to be near each other. Empty until a trunk has filled.
    pub fn learnt_switches(&self) -> Arc<Switches> {
        self.switches.borrow().clone()
    }

    /// Transfers are taking far longer than they can, so a trunk may be full.
    pub fn report_slow_transfers(&self) {
        let _ = self.commands.try_send(Command::SlowTransfers);
    }

    /// The peers that answer now, those behind the shortest queues first. Takes a tenth of a second.
    pub async fn promptest_peers(&self) -> Vec<MachineId> {
        let (report, findings) = oneshot::channel();
        let _ = self.commands.send(Command::Survey(report)).await;
        findings.await.unwrap_or_default()
    }

    /// Reports a reset connection or a silence. The machine is checked at once. Only if it does not
    /// answer does it become one of the roster's suspects, and then leave the roster.
    pub fn suspect(&self, id: MachineId) {
        let _ = self.commands.try_send(Command::Suspect(id));
    }

    /// Whether the hub or an earlier run has named another machine of this office, present or not.
    pub fn knows_of_others(&self) -> bool {
        self.remembered_others
            || self.enrolled.borrow().addresses.iter().any(|(id, _)| *id != self.id)
    }

    /// The machines that may be in the office and that gossip does not show, each with its last address.
    /// One leaves this only after it has joined the roster.
    pub fn absentees(&self) -> Vec<(MachineId, SocketAddr)> {
        self.absentees.borrow().clone()
    }

    /// Asks at once who is here, for a machine that has been away.
    pub fn call_roll(&self) {
        let _ = self.commands.try_send(Command::CallRoll);
    }

    /// Tells the office that this machine is going, and stops gossiping.
    pub async fn leave(&self) {
        let _ = self.commands.send(Command::Leave).await;
        self.commands.closed().await;
    }
}
