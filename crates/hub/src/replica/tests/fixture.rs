//! A hub of replicas in one process, over real sockets and files.

use std::net::SocketAddr;
use std::path::Path;

use rushes_format::{MachineId, Role};
use rushes_ledger::{
    Action, Applicant, Attributes, Change, FileId, Invitation, InvitationId, Name, OpId, Operation,
    Place, Tables, Time,
};
use rushes_wire::testing::TestStudio;
use rushes_wire::{Listener, Message, Server};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::replica::protocol::Call;
use crate::replica::*;

const PATIENCE: Duration = Duration::from_secs(30);
/// Small enough that a test's commits push a replica that is down out of the log.
const KEPT_LOG_BYTES: u64 = 16 << 10;

type Filter = Box<dyn Fn(&Request) -> bool + Send>;

pub struct Node {
    pub id: MachineId,
    pub seat: Seat,
    /// Behind the relay that is at the seat's address.
    listen: SocketAddr,
    pub dir: TempDir,
    running: Option<(Replica, Listener)>,
    /// Calls for which this is true are lost on their way here.
    pub loses: Arc<Mutex<Option<Filter>>>,
}

pub struct Hub {
    pub studio: TestStudio,
    /// Its own loopback address, so that no other test takes a port while a replica is down.
    host: String,
    round_trip: Duration,
    pub nodes: Vec<Node>,
    folders: u64,
}

pub async fn eventually<T>(what: &str, probe: impl AsyncFnMut() -> Option<T>) -> T {
    within_patience(probe).await.unwrap_or_else(|| panic!("timed out waiting for {what}"))
}

async fn within_patience<T>(mut probe: impl AsyncFnMut() -> Option<T>) -> Option<T> {
    let started = Instant::now();
    loop {
        let found = probe().await;
        if found.is_some() || started.elapsed() >= PATIENCE {
            return found;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Passes connections on, with `delay` in each direction.
async fn relay(listener: std::net::TcpListener, to: SocketAddr, delay: Duration) {
    async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
        let (sent, mut in_flight) = mpsc::unbounded_channel();
        let reading = async move {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                drop(sent.send((Instant::now() + delay, buffer[..length].to_vec())));
            }
        };
        let writing = async move {
            while let Some((due, bytes)) = in_flight.recv().await {
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                drop(to.write_all(&bytes).await);
            }
        };
        tokio::join!(reading, writing);
    }
    listener.set_nonblocking(true).unwrap();
    let listener = TcpListener::from_std(listener).unwrap();
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = TcpStream::connect(to).await else { continue };
        let [(from_caller, to_caller), (from_callee, to_callee)] = [caller, callee].map(|stream| {
            drop(stream.set_nodelay(true));
            stream.into_split()
        });
        tokio::spawn(carry(from_caller, to_callee, delay));
        tokio::spawn(carry(from_callee, to_caller, delay));
    }
}

pub fn applicant(node: &Node) -> Applicant {
    let public_key = node.id.0.to_be_bytes().to_vec().into();
    Applicant {
        id: node.id,
        name: node.seat.name.clone(),
        address: Some(node.seat.address.clone()),
        public_key,
    }
}

pub fn copy_files(from: &Path, to: &Path) {
    std::fs::copy(files::log(from), files::log(to)).unwrap();
    copy_state(from, to);
}

pub fn copy_state(from: &Path, to: &Path) {
    crate::replica::state::folders::copy(&files::state(from), &files::state(to)).unwrap();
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
    pub async fn of(voters: usize) -> Self {
        Self::with_round_trip(voters, Duration::ZERO).await
    }

    pub async fn with_round_trip(voters: usize, round_trip: Duration) -> Self {
        let [a, b, c] = rand::random::<[u8; 3]>().map(|byte| byte % 250 + 1);
        let host = format!("127.{a}.{b}.{c}");
        let mut hub =
            Self { studio: TestStudio::new(), host, round_trip, nodes: Vec::new(), folders: 0 };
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
        let listen = format!("{}:{}", self.host, 8000 + number).parse().unwrap();
        tokio::spawn(relay(
            std::net::TcpListener::bind(&address).unwrap(),
            listen,
            self.round_trip / 2,
        ));
        let seat = Seat { name: format!("hub-{number}"), address, replaces };
        let dir = tempfile::tempdir().unwrap();
        let (id, loses) = (MachineId(number), Arc::default());
        self.nodes.push(Node { id, seat, listen, dir, running: None, loses });
        self.nodes.last().unwrap()
    }

    pub async fn join(&mut self, replaces: Option<usize>) -> usize {
        let node = self.enrol(replaces).await;
        self.start(node).await;
        node
    }

    pub async fn enrol(&mut self, replaces: Option<usize>) -> usize {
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
            ephemeral: None,
        };
        let join = Command::Join { invitation: invitation.id, applicant };
        self.commit(|actor| Command::Manage {
            actor: actor.into(),
            action: Action::Invite(invitation.clone()),
        })
        .await;
        self.commit(|_| join.clone()).await;
        self.nodes.len() - 1
    }

    pub async fn start(&mut self, node: usize) {
        let hubs = self.nodes.iter().map(|node| node.seat.address.clone()).collect::<Vec<_>>();
        let node = &mut self.nodes[node];
        let identity = self.studio.identity(node.id, Role::Hub, "");
        let (dir, seat) = (node.dir.path().to_owned(), node.seat.clone());
        let options =
            Options { dir, identity: identity.clone(), seat, hubs, standing_key: [1; 32] };
        let replica = Replica::open_keeping(options, KEPT_LOG_BYTES).await.unwrap();
        let server = replica.add_to(Server::bind(node.listen, &identity).unwrap());
        let (shared, loses) = (replica.shared.clone(), node.loses.clone());
        let answer = move |peer, message: Message<Call>, responder| {
            let is_lost = loses.lock().as_ref().is_some_and(|loses| loses(&message.head.request));
            let handled =
                (!is_lost).then(|| handler::handle(shared.clone(), peer, message, responder));
            futures::future::OptionFuture::from(handled).map(drop)
        };
        let server = server.serve_on(replica.runtime.handle().clone(), answer);
        node.running = Some((replica, server.start()));
    }

    /// Stops without flushing the state or handing over.
    pub async fn kill(&mut self, node: usize) {
        let (replica, listener) = self.nodes[node].running.take().unwrap();
        listener.stop().await;
        replica.halt().await;
        let shared = Arc::downgrade(&replica.shared);
        drop(replica);
        eventually("the replica's tasks to end", async || {
            (shared.strong_count() == 0).then_some(())
        })
        .await;
        // A killed process writes nothing more, but a database here writes as it closes, which
        // would tear a disk that is being copied or put back.
        let dir = self.nodes[node].dir.path();
        eventually("the files to close", async || {
            let open = std::fs::read_dir("/proc/self/fd").unwrap();
            let mut paths = open.filter_map(|fd| fd.ok()?.path().read_link().ok());
            (!paths.any(|path| path.starts_with(dir))).then_some(())
        })
        .await;
    }

    pub fn replica(&self, node: usize) -> &Replica {
        &self.nodes[node].running.as_ref().unwrap().0
    }

    pub async fn leader(&self) -> usize {
        let leads = |node: &Node| {
            node.running.as_ref().is_some_and(|(it, _)| it.is_leader() && it.view().is_ok())
        };
        let found = within_patience(async || self.nodes.iter().position(leads)).await;
        found.unwrap_or_else(|| panic!("nobody leads:\n{}", self.describe()))
    }

    fn describe(&self) -> String {
        let running = self.nodes.iter().filter_map(|node| Some(&node.running.as_ref()?.0.shared));
        String::from_iter(running.map(|it| {
            let raft = it.with_metrics(ToString::to_string);
            format!("{}: {:?}, {:?}, {raft:?}\n", it.seat.name, it.waiting_for(), it.floor.lock())
        }))
    }

    pub async fn commit(&self, command: impl Fn(MachineId) -> Command) -> Position {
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
    pub async fn work(&mut self, folders: u64) -> Position {
        let mut last = Position::default();
        for _ in 0..folders {
            self.folders += 1;
            let sequence = self.folders;
            last = self.commit(|actor| make_folder(actor, sequence)).await;
        }
        last
    }

    pub async fn wait_for_voters(&self, nodes: &[usize]) {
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
    pub async fn assert_all_have(&self, position: Position) {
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

    pub async fn assert_waits_for(&self, node: usize, name: &str) {
        let says_so =
            || self.replica(node).status().waiting_for.is_some_and(|why| why.starts_with(name));
        eventually("the replica to say why it waits", async || says_so().then_some(())).await;
        // Longer than any election.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(says_so() && self.replica(node).view().is_err());
        assert!(self.replica(node).shared.raft.get().is_none());
    }
}

pub fn make_folder(actor: MachineId, sequence: u64) -> Command {
    let place = Place {
        folder: FileId::ROOT,
        name: Name::new(format!("project-{sequence}").as_bytes()).unwrap(),
    };
    let change = Change::MakeFolder {
        folder: FileId::new(1, sequence),
        place,
        attributes: Attributes::default(),
    };
    submit(actor, sequence, change)
}

pub fn submit(actor: MachineId, sequence: u64, change: Change) -> Command {
    let operation = Operation {
        id: OpId { incarnation: 1, sequence },
        reservation: None,
        made: rushes_ledger::Time::ZERO,
        change,
    };
    Command::Submit { actor: actor.into(), submissions: vec![operation.into()] }
}
