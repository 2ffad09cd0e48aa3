//! Hub replicas, a store and their clients in one process, over loopback.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use rushes_format::Role;
use rushes_hub::backup::{Founding, Newcomer, RecoveryKey, Source};
use rushes_hub::replica::View;
use rushes_hub::service::{Hub, found_studio};
use rushes_hub_api::join::{JoinError, Settings, join};
use rushes_hub_api::{Enrolment, Feed, FeedItem, HubClient, InvitationSecret, Token};
use rushes_ledger::*;
use rushes_store::{Backend, Bucket};
use rushes_wire::{Listener, Server};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(30);
const STORE: &str = "store";

pub struct Rig {
    folder: TempDir,
    pub enrolments: Vec<Enrolment>,
    pub hubs: Vec<Option<Hub>>,
    pub admin: HubClient,
    store: Option<Listener>,
}

/// Made from the process id, so that tests running side by side never share an address.
fn unused_address() -> SocketAddr {
    static NEXT: AtomicU8 = AtomicU8::new(0);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let port = 9000 + u16::from(NEXT.fetch_add(1, Ordering::Relaxed));
    (Ipv4Addr::new(127, 128 | high, middle, low), port).into()
}

impl Rig {
    pub async fn start(replicas: usize) -> Self {
        let (folder, listen) = (TempDir::new().unwrap(), unused_address());
        let first =
            found_studio(&folder.path().join("hub-1"), "hub-1", listen, &listen.to_string());
        let first = first.unwrap();
        let hub = Hub::start(first.clone()).await.unwrap();
        let admin = HubClient::for_command(&first).unwrap();
        admin.wait_for_hub(PATIENCE).await.unwrap();
        let mut rig =
            Self { folder, enrolments: vec![first], hubs: vec![Some(hub)], admin, store: None };
        rig.join(&rig.invite(Role::Store, |_| {}).await, STORE).await.unwrap();
        std::fs::create_dir(rig.bucket()).unwrap();
        rig.start_store().await;
        for number in 2..=replicas {
            let token = rig.invite(Role::Hub, |_| {}).await;
            let enrolment = rig.join(&token, &format!("hub-{number}")).await.unwrap();
            rig.hubs.push(Some(Hub::start(enrolment.clone()).await.unwrap()));
            rig.enrolments.push(enrolment);
        }
        let all_vote = async {
            while !rig.admin.status().await.is_ok_and(|status| status.voters.len() == replicas) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        patiently(all_vote).await;
        rig
    }

    pub fn bucket(&self) -> PathBuf {
        self.folder.path().join("bucket")
    }

    pub async fn start_store(&mut self) {
        let enrolment = Enrolment::load(&self.folder.path().join(STORE)).unwrap();
        let identity = enrolment.identity().unwrap();
        let bucket = Bucket::open(&Backend::Folder(self.bucket())).await.unwrap();
        let hub = HubClient::for_command(&enrolment).unwrap();
        hub.wait_for_hub(PATIENCE).await.unwrap();
        hub.manage(Action::ClaimBucket { id: bucket.id().into(), replace: false }).await.unwrap();
        bucket.claim().handle_record(None, 0);
        let standing = move |_| std::future::ready(hub.roster().borrow().standing.clone());
        let server = Server::bind(enrolment.listen, &identity).unwrap();
        let server = rushes_hub_api::standing::serve(server, standing);
        let key = enrolment.secrets.receipts.unwrap();
        self.store =
            Some(rushes_store::serve(server, bucket, key, Default::default(), None).start());
    }

    pub async fn stop_store(&mut self) {
        self.store.take().expect("a running store").stop().await;
    }

    /// Leaves one replica, made from nothing but the bucket and the recovery key.
    pub async fn destroy_and_restore(&mut self) {
        for hub in self.hubs.drain(..).flatten() {
            hub.shutdown().await;
        }
        let Enrolment { secrets, listen, .. } = self.enrolments[0].clone();
        self.enrolments.iter().for_each(|it| std::fs::remove_dir_all(&it.folder).unwrap());
        let folder = self.folder.path().join("restored");
        let newcomer = Newcomer::new(RecoveryKey(secrets), "restored").unwrap();
        let source = Source::Bucket(Backend::Folder(self.bucket()));
        let recovery = newcomer.connect(source, Box::new(|_, _| ())).await.unwrap();
        let founding = Founding::begin(&folder).unwrap();
        let plan = recovery.plan(&folder).await.unwrap();
        assert!(plan.loss.is_none(), "{:?}", plan.loss);
        newcomer.take_over(plan, founding, (listen, listen.to_string())).await.unwrap();
        (self.enrolments, self.hubs) = (vec![Enrolment::load(&folder).unwrap()], vec![None]);
        self.restart(0).await;
        self.admin = HubClient::for_command(&self.enrolments[0]).unwrap();
        self.admin.wait_for_hub(PATIENCE).await.unwrap();
    }

    pub fn view(&self) -> View {
        self.hubs[self.leader()].as_ref().unwrap().replica.local_view()
    }

    pub async fn invite(&self, role: Role, adjust: impl FnOnce(&mut Invitation)) -> Token {
        let secret = InvitationSecret::generate();
        let is_workstation = role == Role::Workstation;
        let mut invitation = Invitation {
            id: secret.id(),
            role,
            office: is_workstation.then(|| "soho".into()),
            user: None,
            all_projects: is_workstation,
            admin: false,
            uses_left: 1,
            expires: now() + PATIENCE,
            replace: None,
            ephemeral: None,
        };
        adjust(&mut invitation);
        self.admin.manage(Action::Invite(invitation)).await.unwrap();
        let first = &self.enrolments[0];
        let hubs = first.hub_addresses(&self.admin.roster().borrow());
        Token { role, authority: first.credentials.authority.fingerprint(), secret, hubs }
    }

    pub async fn join(&self, token: &Token, name: &str) -> Result<Enrolment, JoinError> {
        let folder = self.folder.path().join(name);
        join(
            token,
            Settings { folder, name: name.into(), listen: unused_address(), advertise: None },
        )
        .await
    }

    /// Its user has the same name.
    pub async fn workstation(&self, name: &str, all_projects: bool) -> (Enrolment, HubClient) {
        let token = self.invite(Role::Workstation, |new| new.all_projects = all_projects).await;
        let enrolment = self.join(&token, name).await.unwrap();
        let client = HubClient::for_node(&enrolment, &enrolment.identity().unwrap());
        client.wait_for_hub(PATIENCE).await.unwrap();
        (enrolment, client)
    }

    pub fn leader(&self) -> usize {
        let leads = |hub: &Option<Hub>| hub.as_ref().is_some_and(|hub| hub.replica.is_leader());
        self.hubs.iter().position(leads).expect("a leader")
    }

    /// The stopped replica's files stay locked until the last of its tasks has been dropped.
    pub async fn restart(&mut self, index: usize) {
        let restarting = async {
            while self.hubs[index].is_none() {
                tokio::time::sleep(Duration::from_millis(20)).await;
                self.hubs[index] = Hub::start(self.enrolments[index].clone()).await.ok();
            }
        };
        patiently(restarting).await;
    }

    pub async fn stop(&mut self, index: usize) {
        self.hubs[index].take().expect("a running replica").shutdown().await;
    }
}

fn now() -> Time {
    Time(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
}

pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("timed out")
}

pub async fn until(is_so: impl Fn() -> bool) {
    let waiting = async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    patiently(waiting).await
}

/// Skips the items that only say how far the feed has come.
pub async fn next_news(feed: &mut Feed) -> FeedItem {
    loop {
        match patiently(feed.next()).await {
            FeedItem::Changes { steps, .. } if steps.is_empty() => {}
            item => return item,
        }
    }
}

pub fn submission(change: impl FnOnce(FileId) -> Change) -> (FileId, Submission) {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    let sequence = NEXT.fetch_add(1, Ordering::Relaxed);
    let (id, file) = (OpId { incarnation: 1, sequence }, FileId::new(1, sequence));
    (file, Operation { id, reservation: None, made: Time::ZERO, change: change(file) }.into())
}

fn place(folder: FileId, name: &str) -> Place {
    Place { folder, name: Name::new(name).unwrap() }
}

pub fn creation(folder: FileId, name: &str, content: Content) -> Submission {
    let save =
        |file| Put::new(file, Base::Nothing, place(folder, name), content, Attributes::default());
    submission(|file| save(file).into()).1
}

/// Submits what must commit, and returns its position.
pub async fn commit(client: &HubClient, submissions: Vec<Submission>) -> Position {
    let answered = client.submit(submissions, Position::default()).await.unwrap();
    for outcome in &answered.value {
        let is_committed =
            matches!(outcome, Outcome::Decided { verdict: Verdict::Committed { .. }, .. });
        assert!(is_committed, "{outcome:?}");
    }
    answered.position
}

pub async fn make_project(client: &HubClient, name: &str) -> FileId {
    make_folder(client, FileId::ROOT, name).await
}

pub fn new_folder(parent: FileId, name: &str) -> (FileId, Submission) {
    let (place, attributes) = (place(parent, name), Attributes::default());
    submission(|folder| Change::MakeFolder { folder, place, attributes })
}

pub async fn make_folder(client: &HubClient, parent: FileId, name: &str) -> FileId {
    let (folder, making) = new_folder(parent, name);
    commit(client, vec![making]).await;
    folder
}
