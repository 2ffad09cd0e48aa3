//! Replicas in one process, over real sockets and files.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use rushes_format::{MachineId, Role};
use rushes_ledger::{
    Action, Applicant, Attributes, Change, FileId, Invitation, InvitationId, Name, OpId, Operation,
    Place, Tables, Time,
};
use rushes_wire::testing::TestStudio;
use rushes_wire::{Listener, Server};
use tempfile::TempDir;

use super::state::StateMachine;
use super::types::Types;
use super::*;

const PATIENCE: Duration = Duration::from_secs(30);
/// Small enough that a test's commits push a replica that is down out of the log.
const KEPT_LOG_BYTES: u64 = 16 << 10;

struct Files;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for Files {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
        let dir = tempfile::tempdir().unwrap();
        let (log, state) = recovery::open_files(dir.path(), MachineId(1)).unwrap();
        Ok((dir, log, StateMachine(Arc::new(state))))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn storage_passes_openrafts_suite() {
    Suite::test_all(Files).await.unwrap();
}

struct Node {
    id: MachineId,
    seat: Seat,
    dir: TempDir,
    running: Option<(Replica, Listener)>,
}

struct Hub {
    studio: TestStudio,
    /// Its own loopback address, so that no other test takes a port while a replica is down.
    host: String,
    nodes: Vec<Node>,
    folders: u64,
}

async fn eventually<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "timed out waiting for {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn applicant(node: &Node) -> Applicant {
    let public_key = node.id.0.to_be_bytes().to_vec().into();
    Applicant {
        id: node.id,
        name: node.seat.name.clone(),
        address: Some(node.seat.address.clone()),
        public_key,
    }
}

fn copy_files(from: &Path, to: &Path) {
    for path in [files::log, files::state] {
        std::fs::copy(path(from), path(to)).unwrap();
    }
}

fn rows(view: &View) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    view.scan(b"", b"\xffi", &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        std::ops::ControlFlow::Continue(())
    });
    rows
}

impl Hub {
    async fn of(voters: usize) -> Self {
        let [a, b, c] = rand::random::<[u8; 3]>().map(|byte| byte % 250 + 1);
        let host = format!("127.{a}.{b}.{c}");
        let mut hub = Self { studio: TestStudio::new(), host, nodes: Vec::new(), folders: 0 };
        let first = hub.new_node(None);
        let genesis = vec![Command::Found(applicant(first))];
        Replica::initialise(first.dir.path(), first.id, first.seat.clone(), genesis).unwrap();
        hub.start(0).await;
        for _ in 1..voters {
            hub.join(None).await;
        }
        hub.wait_for_voters(&(0..voters).collect::<Vec<_>>()).await;
        hub
    }

    fn new_node(&mut self, replaces: Option<MachineId>) -> &Node {
        let number = self.nodes.len() as u64 + 1;
        let address = format!("{}:{}", self.host, 7000 + number);
        let seat = Seat { name: format!("hub-{number}"), address, replaces };
        let dir = tempfile::tempdir().unwrap();
        self.nodes.push(Node { id: MachineId(number), seat, dir, running: None });
        self.nodes.last().unwrap()
    }

    async fn join(&mut self, replaces: Option<usize>) -> usize {
        let applicant = applicant(self.new_node(replaces.map(|node| self.nodes[node].id)));
        let invitation = Invitation {
            id: InvitationId(rand::random()),
            role: Role::Hub,
            office: None,
            user: None,
            all_projects: false,
            admin: false,
            uses_left: 1,
            expires: Time(clock::wall_clock_ms()) + PATIENCE * 10,
            replace: None,
        };
        let join = Command::Join { invitation: invitation.id, applicant };
        self.commit(|actor| Command::Manage {
            actor: actor.into(),
            action: Action::Invite(invitation.clone()),
        })
        .await;
        self.commit(|_| join.clone()).await;
        self.start(self.nodes.len() - 1).await;
        self.nodes.len() - 1
    }

    async fn start(&mut self, node: usize) {
        let hubs = self.nodes.iter().map(|node| node.seat.address.clone()).collect::<Vec<_>>();
        let node = &mut self.nodes[node];
        let identity = self.studio.identity(node.id, Role::Hub, "");
        // The last task of a stopped replica may still hold its files.
        let replica = eventually("the files to close", async || {
            let (dir, seat) = (node.dir.path().to_owned(), node.seat.clone());
            let options = Options { dir, identity: identity.clone(), seat, hubs: hubs.clone() };
            Replica::open_keeping(options, KEPT_LOG_BYTES).await.ok()
        })
        .await;
        let address: SocketAddr = node.seat.address.parse().unwrap();
        let server = replica.add_to(Server::bind(address, &identity).unwrap());
        node.running = Some((replica, server.start()));
    }

    /// Stops without flushing the state or handing over.
    async fn kill(&mut self, node: usize) {
        let (replica, listener) = self.nodes[node].running.take().unwrap();
        listener.stop().await;
        replica.halt().await;
        let shared = Arc::downgrade(&replica.shared);
        drop(replica);
        eventually("the replica's tasks to end", async || {
            (shared.strong_count() == 0).then_some(())
        })
        .await;
    }

    fn replica(&self, node: usize) -> &Replica {
        &self.nodes[node].running.as_ref().unwrap().0
    }

    async fn leader(&self) -> usize {
        let leads = |node: &Node| {
            node.running.as_ref().is_some_and(|(it, _)| it.is_leader() && it.view().is_ok())
        };
        eventually("a leader", async || self.nodes.iter().position(leads)).await
    }

    async fn commit(&self, command: impl Fn(MachineId) -> Command) -> Position {
        eventually("a commit", async || {
            let leader = self.leader().await;
            let (position, reply) =
                self.replica(leader).propose(command(self.nodes[leader].id)).await.ok()?;
            assert!(!matches!(reply, Reply::Refused(_)), "{reply:?}");
            Some(position)
        })
        .await
    }

    /// Commits folders, one entry each, and returns the last position.
    async fn work(&mut self, folders: u64) -> Position {
        let mut last = Position::default();
        for _ in 0..folders {
            self.folders += 1;
            let sequence = self.folders;
            last = self.commit(|actor| make_folder(actor, sequence)).await;
        }
        last
    }

    async fn wait_for_voters(&self, nodes: &[usize]) {
        let wanted: Vec<_> = nodes.iter().map(|&node| self.nodes[node].seat.name.clone()).collect();
        for &node in nodes {
            eventually("the voters", async || {
                let (replica, status) = (self.replica(node), self.replica(node).status());
                let is_settled =
                    replica.local_view().progress.membership.get_joint_config().len() == 1;
                (status.voters == wanted && status.learners.is_empty() && is_settled).then_some(())
            })
            .await;
        }
    }

    /// Every running replica serves, has `position`, and holds the same rows.
    async fn assert_all_have(&self, position: Position) {
        let running: Vec<_> =
            self.nodes.iter().filter_map(|node| Some(&node.running.as_ref()?.0)).collect();
        let views = eventually("the replicas to reach one position", async || {
            let views =
                futures::future::try_join_all(running.iter().map(|it| it.catch_up())).await.ok()?;
            views.iter().all(|view| view.position() == views[0].position()).then_some(views)
        })
        .await;
        for view in &views {
            assert_eq!(view.includes(position), History::Included);
            assert!(rows(view) == rows(&views[0]), "two replicas differ at {:?}", view.position());
        }
    }

    async fn assert_waits_for(&self, node: usize, name: &str) {
        let says_so =
            || self.replica(node).status().waiting_for.is_some_and(|why| why.starts_with(name));
        eventually("the replica to say why it waits", async || says_so().then_some(())).await;
        // Longer than any election.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(says_so() && self.replica(node).view().is_err());
        assert!(self.replica(node).shared.raft.get().is_none());
    }
}

fn make_folder(actor: MachineId, sequence: u64) -> Command {
    let place = Place {
        folder: FileId::ROOT,
        name: Name::new(format!("project-{sequence}").as_bytes()).unwrap(),
    };
    let change = Change::MakeFolder {
        folder: FileId::new(1, sequence),
        place,
        attributes: Attributes::default(),
    };
    let operation = Operation { id: OpId { incarnation: 1, sequence }, reservation: None, change };
    Command::Submit { actor: actor.into(), submissions: vec![operation.into()] }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_proposals_share_entries_and_get_their_own_replies() {
    let hub = Hub::of(3).await;
    let leader = hub.leader().await;
    let (replica, actor) = (hub.replica(leader), hub.nodes[leader].id);
    let refused = |_| Command::Join {
        invitation: InvitationId([0; 32]),
        applicant: applicant(&hub.nodes[0]),
    };
    let commands = (1..=2000).map(|n| if n % 7 == 0 { refused(n) } else { make_folder(actor, n) });
    let decided = futures::future::try_join_all(commands.map(|command| replica.propose(command)))
        .await
        .unwrap();
    for (n, (_, reply)) in (1..).zip(&decided) {
        assert_eq!(matches!(reply, Reply::Outcomes(_)), n % 7 != 0, "{n}: {reply:?}");
    }
    let positions: BTreeSet<_> = decided.iter().map(|(position, _)| *position).collect();
    assert!(positions.len() < 1000, "{} entries", positions.len());
    hub.assert_all_have(*positions.last().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_leader_in_turn_dies_and_returns() {
    let mut hub = Hub::of(3).await;
    for _ in 0..3 {
        let before = hub.work(20).await;
        let leader = hub.leader().await;
        hub.kill(leader).await;
        let after = hub.work(20).await;
        hub.start(leader).await;
        hub.assert_all_have(before).await;
        hub.assert_all_have(after).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_for_the_only_replica_that_has_the_commit() {
    let mut hub = Hub::of(3).await;
    let old_disk = tempfile::tempdir().unwrap();
    hub.kill(1).await;
    copy_files(hub.nodes[1].dir.path(), old_disk.path());
    hub.start(1).await;
    hub.replica(1).started().await;
    hub.kill(2).await;
    let committed = hub.work(5).await;
    hub.kill(0).await;
    hub.kill(1).await;
    copy_files(old_disk.path(), hub.nodes[1].dir.path());

    hub.start(1).await;
    hub.start(2).await;
    hub.assert_waits_for(1, "hub-1").await;
    hub.start(0).await;
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_on_one_replica_ends_the_wait_on_all() {
    let mut hub = Hub::of(3).await;
    let committed = hub.work(5).await;
    for node in 0..3 {
        hub.kill(node).await;
    }
    hub.start(0).await;
    hub.start(1).await;
    hub.assert_waits_for(0, "hub-3").await;
    let identity = hub.studio.identity(hub.nodes[0].id, Role::Hub, "");
    let declare = |names: &[&str]| {
        let names = names.iter().map(|&name| name.into()).collect();
        Replica::declare_lost(&identity, &hub.nodes[0].seat.address, names)
    };
    let refusal = async |names| declare(names).await.unwrap_err().to_string();
    assert!(refusal(&["hub-9"]).await.contains("hub-2, hub-3"));
    assert!(refusal(&["hub-2", "hub-3"]).await.contains("no majority"));
    declare(&["HUB-3"]).await.unwrap();
    hub.assert_all_have(committed).await;
    assert!(refusal(&["hub-3"]).await.contains("not waiting"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_behind_the_purged_log_gets_a_snapshot() {
    let mut hub = Hub::of(3).await;
    let away_since = hub.work(1).await;
    hub.kill(2).await;
    let committed = hub.work(400).await;
    // The hold that the joins left on the log.
    for node in 0..2 {
        let shared = &hub.replica(node).shared;
        *shared.log_held_until.lock() = None;
        eventually("a purge", async || {
            shared.log.header().purged.filter(|last| last.index > away_since.index + 10)
        })
        .await;
    }
    hub.start(2).await;
    hub.assert_all_have(committed).await;
    for node in 0..3 {
        hub.kill(node).await;
    }
    for node in 0..3 {
        hub.start(node).await;
    }
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_leader_is_replaced_and_revoked() {
    for voters in [1, 3] {
        let mut hub = Hub::of(voters).await;
        let (committed, old) = (hub.work(5).await, hub.leader().await);
        let new = hub.join(Some(old)).await;
        hub.wait_for_voters(&(0..=new).filter(|&node| node != old).collect::<Vec<_>>()).await;
        let revoked = async || {
            rushes_ledger::member(&hub.replica(new).local_view(), hub.nodes[old].id)?.revoked
        };
        eventually("the revocation", revoked).await;
        hub.kill(old).await;
        hub.assert_all_have(committed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_never_costs_the_hub_its_majority() {
    let mut hub = Hub::of(3).await;
    let remove = async |hub: &Hub, node: usize| {
        eventually("a leader to decide", async || {
            let removed = hub.replica(hub.leader().await).remove(hub.nodes[node].id).await;
            (!matches!(removed, Err(RemoveError::Unavailable(_)))).then_some(removed)
        })
        .await
    };
    hub.kill(2).await;
    eventually("hub-3 to be missed", async || {
        (!hub.replica(hub.leader().await).shared.is_up(3)).then_some(())
    })
    .await;
    assert!(matches!(remove(&hub, 1).await, Err(RemoveError::NoMajorityLeft(_))));
    remove(&hub, 2).await.unwrap();
    let leader = hub.leader().await;
    remove(&hub, leader).await.unwrap();
    hub.kill(leader).await;
    assert!(matches!(remove(&hub, 1 - leader).await, Err(RemoveError::LastVoter(_))));
    hub.work(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_hub_knows_which_positions_it_lost() {
    let mut hub = Hub::of(3).await;
    let backed_up = hub.work(5).await;
    let mut export = hub.replica(hub.leader().await).export().await.unwrap();
    let mut chunks = Vec::new();
    while let Some(chunk) = export.chunks.recv().await {
        chunks.push(chunk);
    }
    let lost = hub.work(5).await;
    hub.kill(0).await;

    hub.nodes[0].dir = tempfile::tempdir().unwrap();
    hub.nodes[0].id = MachineId(99);
    let node = &hub.nodes[0];
    assert!(Replica::restore(node.dir.path(), applicant(node), std::iter::empty()).is_err());
    Replica::restore(node.dir.path(), applicant(node), chunks.into_iter()).unwrap();
    // The old replicas still run, and call it as one of theirs.
    hub.start(0).await;
    hub.replica(0).started().await;
    assert!(hub.replica(0).reach(lost).await.unwrap().is_none());
    hub.kill(1).await;
    hub.kill(2).await;
    assert!(hub.work(20).await.index > lost.index);
    assert!(hub.replica(0).reach(lost).await.unwrap().is_none());
    assert!(hub.replica(0).reach(backed_up).await.unwrap().is_some());
    assert_eq!(hub.replica(0).status().voters, ["hub-1"]);
}
