//! Hub replicas and their clients in one process, over loopback.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use rushes_format::Role;
use rushes_hub::service::{Hub, found_studio};
use rushes_hub_api::join::{JoinError, Settings, join};
use rushes_hub_api::{Enrolment, Feed, FeedItem, HubClient, InvitationSecret, Token};
use rushes_ledger::*;
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Rig {
    folder: TempDir,
    pub enrolments: Vec<Enrolment>,
    pub hubs: Vec<Option<Hub>>,
    pub admin: HubClient,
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
        let mut rig = Self { folder, enrolments: vec![first], hubs: vec![Some(hub)], admin };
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

pub async fn make_folder(client: &HubClient, parent: FileId, name: &str) -> FileId {
    let (place, attributes) = (place(parent, name), Attributes::default());
    let (folder, making) = submission(|folder| Change::MakeFolder { folder, place, attributes });
    commit(client, vec![making]).await;
    folder
}
