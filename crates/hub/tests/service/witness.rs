//! The bucket as the hub's witness.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_format::{MachineId, Role};
use rushes_hub::backup::RecoveryKey;
use rushes_hub::witness::SegmentKey;
use rushes_hub_api::{Answered, FeedItem, HubClient, HubError};
use rushes_ledger::*;
use tokio::time::{sleep, timeout};

use crate::rig::*;

const START: Position = Position { index: 0, hash: 0 };
/// In which a hub that was going to answer would have.
const A_WHILE: Duration = Duration::from_millis(700);

fn segments(rig: &Rig) -> Vec<PathBuf> {
    let chapter = fs::read_dir(rig.bucket().join("v1/log/00000000")).unwrap();
    let mut segments = Vec::from_iter(chapter.map(|it| it.unwrap().path()));
    segments.sort();
    segments
}

fn manifests(rig: &Rig) -> std::collections::BTreeSet<Vec<u8>> {
    let objects = fs::read_dir(rig.bucket().join("v1/objects")).unwrap().flatten();
    let manifests = objects.filter(|it| it.file_name().to_string_lossy().ends_with("manifest"));
    std::collections::BTreeSet::from_iter(manifests.flat_map(|it| fs::read(it.path())))
}

async fn names(client: &HubClient, folder: FileId) -> Vec<String> {
    let entries = client.query_pages::<Entry>(usize::MAX, |from| Query::List { folder, from });
    entries.await.unwrap().iter().map(|it| it.name.to_string()).collect()
}

async fn ask(client: &HubClient, change: Change) -> Result<Answered<Outcome>, HubError> {
    let Answered { position, mut value } =
        client.submit(vec![submission(|_| change).1], START).await?;
    Ok(Answered { position, value: value.remove(0) })
}

async fn verdict(client: &HubClient, change: Change) -> Option<Verdict> {
    match ask(client, change).await.unwrap().value {
        Outcome::Decided { verdict, .. } => Some(verdict),
        Outcome::Held(_) => None,
    }
}

fn lock(file: FileId) -> Change {
    Change::Lock { file, mode: LockMode::Exclusive, base: None }
}

/// Leaves `change` in Raft's log, and not in the bucket's.
async fn strand(rig: &mut Rig, machine: MachineId, change: Submission) -> Position {
    rig.stop_store().await;
    let command = Command::Submit { actor: machine.into(), submissions: vec![change] };
    rig.hubs[rig.leader()].as_ref().unwrap().replica.decide(command).await.unwrap().0
}

#[derive(Default)]
struct Confirmed {
    positions: Vec<Position>,
    files: Vec<String>,
    reservations: Vec<ReservationId>,
    revoked: Vec<MachineId>,
}

async fn destroy_and_restore(seed: u64) {
    let (mut random, mut rig) = (StdRng::seed_from_u64(seed), Rig::start(3).await);
    let (ana, admin) = (rig.workstation("ana", true).await.1, rig.admin.clone());
    let project = make_project(&ana, "film").await;
    let token = rig.invite(Role::Workstation, |it| it.uses_left = 20).await;
    let laptops = Vec::from_iter((0..20).map(|number| format!("laptop-{number}")));
    let laptops = join_all(laptops.iter().map(|name| rig.join(&token, name))).await;

    let confirmed = Mutex::new(Confirmed::default());
    let save = async |writer| {
        for name in (0..).map(|number| format!("{writer}-{number}")) {
            let saved = ana.submit(vec![creation(project, &name, Content::Empty)], START).await;
            confirmed.lock().files.extend(saved.map(|_| name));
        }
    };
    let reserve = async {
        for number in 0.. {
            let (scope, making) = new_folder(project, &format!("shot-{number}"));
            let (_, reserving) = submission(|_| Change::Reserve { scope, term: 100 * PATIENCE });
            if let Ok(answered) = ana.submit(vec![making, reserving], START).await
                && let Outcome::Decided { verdict: Verdict::Reserved(it), .. } = &answered.value[1]
            {
                confirmed.lock().reservations.push(it.id);
            }
        }
    };
    let revoke = async {
        for laptop in laptops.into_iter().map(|it| it.unwrap().member.id) {
            if admin.revoke(laptop).await.is_ok()
                && admin.status().await.is_ok_and(|it| !it.has_unrecorded_revocation)
            {
                confirmed.lock().revoked.push(laptop);
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let watch = async {
        let mut feed = ana.follow(START);
        feed.watcher().watch(project);
        loop {
            if let FeedItem::Changes { position, .. } = feed.next().await {
                confirmed.lock().positions.push(position);
            }
        }
    };
    let disaster = async {
        let has_begun = |it: &Confirmed| !it.reservations.is_empty() && !it.revoked.is_empty();
        while !has_begun(&confirmed.lock()) {
            sleep(Duration::from_millis(5)).await;
        }
        if random.random() {
            rig.stop(rig.leader()).await;
        }
        sleep(Duration::from_millis(random.random_range(0..600))).await;
        // The bucket gets nothing more, and whatever the hub still answers counts.
        rig.stop_store().await;
        sleep(A_WHILE).await;
    };
    tokio::select! {
        _ = async { tokio::join!(join_all((0..4).map(&save)), reserve, revoke, watch) } => {}
        () = patiently(disaster) => {}
    }
    rig.destroy_and_restore().await;

    let (view, confirmed) = (rig.view(), confirmed.into_inner());
    rig.start_store().await;
    until(|| rig.hubs[0].as_ref().unwrap().replica.doubt().is_none()).await;
    assert!(!confirmed.files.is_empty() && !confirmed.positions.is_empty());
    assert!(confirmed.positions.iter().all(|it| knows(&view, *it)), "seed {seed}");
    assert!(confirmed.revoked.iter().all(|it| member(&view, *it).unwrap().revoked.is_some()));
    let names = std::collections::BTreeSet::from_iter(names(&rig.admin, project).await);
    assert!(confirmed.files.iter().all(|it| names.contains(it)), "seed {seed}");
    let active = rig.admin.query_pages(usize::MAX, |from| Query::Reservations { from }).await;
    let active = Vec::from_iter(active.unwrap().iter().map(|it: &Reservation| it.id));
    assert!(confirmed.reservations.iter().all(|it| active.contains(it)), "seed {seed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn b2_all_that_was_confirmed_outlives_every_replica() {
    for seed in 0..4 {
        destroy_and_restore(seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_shows_nowhere_until_the_bucket_has_it_through_elections_and_restarts() {
    let mut rig = Rig::start(3).await;
    let (enrolment, ana) = rig.workstation("ana", true).await;
    let project = make_project(&ana, "film").await;
    let seen = commit(&ana, vec![creation(project, "cut", Content::Empty)]).await;
    let mut feed = ana.follow(seen);
    feed.watcher().watch(project);
    let grade = creation(project, "grade", Content::Empty);
    strand(&mut rig, enrolment.member.id, grade.clone()).await;
    let refusal = ana.submit(vec![grade.clone()], seen).await.unwrap_err();
    assert!(matches!(&refusal, HubError::Unrecorded(it) if it.contains("a store")), "{refusal}");

    for replica in 0..3 {
        patiently(rig.stop(replica)).await;
        rig.restart(replica).await;
        patiently(rig.hubs[replica].as_ref().unwrap().replica.started()).await;
        ana.wait_for_hub(PATIENCE).await.unwrap();
        ana.query(Query::Totals, seen).await.unwrap();
        assert_eq!(names(&ana, project).await, ["cut"]);
    }
    let mut next_change = async || {
        while !matches!(next_news(&mut feed).await, FeedItem::Changes { .. }) {}
    };
    assert!(timeout(A_WHILE, next_change()).await.is_err());

    rig.start_store().await;
    next_change().await;
    commit(&ana, vec![grade]).await;
    assert_eq!(names(&ana, project).await, ["cut", "grade"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_change_hands_with_the_bucket_away_and_show_nothing_that_it_lacks() {
    let mut rig = Rig::start(1).await;
    let (enrolment, ana) = rig.workstation("ana", true).await;
    let (_, ben) = rig.workstation("ben", true).await;
    let (quiet, busy) = (make_project(&ana, "quiet").await, make_project(&ana, "busy").await);
    let seen = ana.catch_up().await.unwrap();
    let mut feed = ben.follow(seen);
    patiently(feed.next()).await;
    let patch = AttributePatch { mode: Some(0o700), ..Default::default() };
    let (_, change) = submission(|_| Change::SetFolderAttributes { folder: busy, patch });
    strand(&mut rig, enrolment.member.id, change).await;

    assert_eq!(ask(&ana, lock(quiet)).await.unwrap().position, seen);
    let renewal = Change::RenewLocks { files: vec![quiet] };
    assert_eq!(verdict(&ana, renewal).await, Some(Verdict::Renewed { lost: Vec::new() }));
    assert!(matches!(verdict(&ben, lock(quiet)).await, Some(Verdict::Refused(Refusal::Locked(_)))));
    verdict(&ana, Change::Unlock { file: quiet }).await.unwrap();
    let FeedItem::Changes { steps, position } = next_news(&mut feed).await else { panic!() };
    assert_eq!((position, &steps[0].news[..]), (seen, &[News::Unlocked(quiet)][..]));
    assert_eq!(verdict(&ben, lock(quiet)).await, Some(Verdict::Done));
    assert_eq!(verdict(&ben, lock(busy)).await, None, "its holder could not see its last change");

    rig.destroy_and_restore().await;
    assert!(knows(&rig.view(), seen));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_saw_more_than_the_hub_knows_to_be_recorded_still_renews() {
    let mut rig = Rig::start(1).await;
    let (enrolment, ana) = rig.workstation("ana", true).await;
    let project = make_project(&ana, "film").await;
    verdict(&ana, lock(project)).await.unwrap();
    // As if a leader had answered it, and died with the store before it told anyone.
    let seen = strand(&mut rig, enrolment.member.id, new_folder(project, "shot").1).await;
    let (_, renewal) = submission(|_| Change::RenewLocks { files: vec![project] });
    let answered = timeout(limits::LOCK_LEASE / 2, ana.submit(vec![renewal], seen)).await;
    let outcomes = answered.unwrap().unwrap().value;
    let [Outcome::Decided { verdict, .. }] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert_eq!(*verdict, Verdict::Renewed { lost: Vec::new() });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_hub_renews_old_locks_and_grants_no_new_one_for_a_lease() {
    let mut rig = Rig::start(1).await;
    let (_, ana) = rig.workstation("ana", true).await;
    let (held, free) = (make_project(&ana, "held").await, make_project(&ana, "free").await);
    let written = segments(&rig).len();
    verdict(&ana, lock(held)).await.unwrap();
    until(|| rig.view().bookmark().segment > written as u64).await;
    let began = std::time::Instant::now();
    rig.destroy_and_restore().await;
    ana.wait_for_hub(PATIENCE).await.unwrap();
    let renewal = Change::RenewLocks { files: vec![held] };
    assert_eq!(verdict(&ana, renewal).await, Some(Verdict::Renewed { lost: Vec::new() }));
    patiently(async {
        while verdict(&ana, lock(free)).await.is_none() {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    assert!(began.elapsed() >= limits::LOCK_LEASE);
}

#[tokio::test(flavor = "multi_thread")]
async fn w56_z148_a_restored_hub_gives_locks_and_lock_files_to_their_holders_first() {
    let mut rig = Rig::start(1).await;
    let (_, ana) = rig.workstation("ana", true).await;
    let film = make_project(&ana, "film").await;
    rig.destroy_and_restore().await;
    let began = std::time::Instant::now();
    ana.wait_for_hub(PATIENCE).await.unwrap();
    for reclaims_lock in [false, true] {
        let mut claim = creation(film, "bin.lck", Content::Empty);
        let Change::Put(put) = &mut claim.operation.change else { unreachable!() };
        put.kind = SaveKind::Exclusive;
        for sent in [submission(|_| lock(film)).1, claim] {
            let outcomes =
                ana.submit(vec![Submission { reclaims_lock, ..sent }], START).await.unwrap().value;
            let is_granted = matches!(
                outcomes[0],
                Outcome::Decided { verdict: Verdict::Done | Verdict::Committed { .. }, .. }
            );
            assert_eq!(is_granted, reclaims_lock, "{outcomes:?}, after {:?}", began.elapsed());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_takes_effect_with_the_bucket_away_and_is_called_unrecorded() {
    let mut rig = Rig::start(3).await;
    let (laptop, thief) = rig.workstation("laptop", true).await;
    rig.stop_store().await;
    rig.admin.revoke(laptop.member.id).await.unwrap();
    until(|| thief.offline_reason().is_some_and(|it| it.is_shut_out())).await;
    assert!(rig.admin.status().await.unwrap().has_unrecorded_revocation);
    rig.start_store().await;
    make_project(&rig.admin, "film").await;
    let status = rig.admin.status().await.unwrap();
    assert_eq!((status.has_unrecorded_revocation, status.commits_wait_for), (false, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_called_lost_only_on_the_buckets_word() {
    let mut rig = Rig::start(1).await;
    make_project(&rig.admin, "film").await;
    let unknown = Position { index: 1000, hash: 1 };
    rig.stop_store().await;
    let answer = rig.admin.query(Query::Totals, unknown).await;
    assert!(matches!(answer, Err(HubError::Unrecorded(_))), "{answer:?}");
    rig.start_store().await;
    assert_eq!(rig.admin.query(Query::Totals, unknown).await.unwrap_err(), HubError::HistoryLost);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hub_that_only_renews_a_lease_writes_no_segment() {
    let rig = Rig::start(3).await;
    let project = make_project(&rig.admin, "film").await;
    let before = segments(&rig);
    for _ in 0..30 {
        verdict(&rig.admin, Change::RenewLocks { files: vec![project] }).await.unwrap();
        rig.admin.catch_up().await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(segments(&rig), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hub_backs_up_past_a_lost_tail_and_past_a_rotten_segment() {
    let mut rig = Rig::start(1).await;
    let projects = ["a", "b", "c", "d", "e", "f"];
    for name in projects {
        make_project(&rig.admin, name).await;
        if name == "c" {
            segments(&rig).iter().rev().take(2).for_each(|it| fs::remove_file(it).unwrap());
        }
    }
    let before = manifests(&rig);
    fs::write(segments(&rig).iter().nth_back(1).unwrap(), "rot").unwrap();
    until(|| manifests(&rig).difference(&before).any(|it| !it.is_empty())).await;
    rig.destroy_and_restore().await;
    assert_eq!(names(&rig.admin, FileId::ROOT).await, projects);
}

#[tokio::test(flavor = "multi_thread")]
async fn h118_the_hub_backs_up_past_a_segment_that_a_late_shorter_one_has_replaced() {
    let mut rig = Rig::start(1).await;
    let hub = rig.enrolments[0].clone();
    // With two, the hub makes no more by itself.
    for _ in 0..2 {
        rushes_hub::backup::back_up_now(&hub).await.unwrap();
    }
    let projects = ["a", "b", "c"];
    for name in projects {
        make_project(&rig.admin, name).await;
    }
    let key = SegmentKey::new(&RecoveryKey(hub.secrets)).unwrap();
    let (before, log) = (manifests(&rig), segments(&rig));
    let (number, path) = (log.len() as u64 - 1, &log[log.len() - 2]);
    let mut late = key.open(number, &fs::read(path).unwrap()).unwrap();
    late.after = late.before;
    fs::write(path, key.seal(&late).unwrap()).unwrap();
    until(|| manifests(&rig).difference(&before).any(|it| !it.is_empty())).await;
    rig.destroy_and_restore().await;
    assert_eq!(names(&rig.admin, FileId::ROOT).await, projects);
}
