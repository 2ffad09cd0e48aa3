//! The bucket as the hub's witness: rival hubs, and a studio whose bucket is away.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::process::Command;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rushes_hub::service::Hub;
use rushes_hub_api::Enrolment;
use rushes_lab::studio::s3::{S3, free_address};
use rushes_ledger::limits::LOCK_LEASE;
use rushes_ledger::{self as ledger, Action};

use crate::backup::confirms_an_invitation;
use crate::support::*;

/// Each round runs two copies of the last winner's disk, which nothing but the bucket tells apart.
fn only_one_of_two_leaders_confirms(spec: &Spec) {
    let studio = Studio::up(spec);
    studio.administer(&["invite", "--role", "hub"]).unwrap();
    studio.stop(&["hub-1"]).unwrap();
    let mut disk = studio.node("hub-1").unwrap().data;
    for round in 0..5 {
        let folders = [0, 1].map(|twin| studio.scratch().join(format!("hub-{round}-{twin}")));
        let start = async |twin: usize| {
            succeed(Command::new("cp").arg("-a").args([&disk, &folders[twin]]));
            let enrolment = Enrolment::load(&folders[twin]).unwrap();
            let hub = Hub::start(Enrolment { listen: free_address().unwrap(), ..enrolment });
            let hub = hub.await.unwrap();
            hub.replica.started().await;
            assert!(hub.replica.is_leader() && hub.replica.view().is_ok());
            hub
        };
        let confirms = async |hub: Hub, user: &str| {
            let user = format!("{user}-{round}");
            let action = Action::SetUser { user, admin: None, all_projects: None };
            let command = ledger::Command::Manage { actor: hub.identity.id().into(), action };
            let answer = hub.replica.propose(command).await;
            assert_eq!(answer.is_ok(), hub.replica.view().is_ok(), "a loser serves nobody");
            hub.shutdown().await;
            answer.is_ok()
        };
        let (first, second) = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (first, second) = (start(0).await, start(1).await);
            tokio::join!(confirms(first, "ana"), confirms(second, "ben"))
        });
        assert_ne!(first, second, "round {round}");
        disk = folders[usize::from(second)].clone();
    }
}

#[test]
fn b2_only_one_of_two_leaders_confirms_over_a_folder() {
    only_one_of_two_leaders_confirms(&Studio::spec(&[]));
}

#[test]
fn b2_only_one_of_two_leaders_confirms_over_s3() {
    let s3 = S3::start().unwrap();
    only_one_of_two_leaders_confirms(&Studio::spec(&[]).over_s3(s3.proxy.address));
}

#[test]
fn with_every_store_away_saves_queue_and_locks_hold_and_what_needs_a_commit_gives_up() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["locks/held", "locks/passed", "film/cut", "bin/a", "unseen/plate"]);
    let cut = b.read("film/cut");
    let open = |workstation: &Workstation, file| File::open(workstation.path(file)).unwrap();
    let held = open(&a, "locks/held");
    held.lock().unwrap();
    studio.pause(&["store-1"]).unwrap();
    let began = Instant::now();
    std::thread::scope(|scope| {
        let reserving = scope
            .spawn(|| (b.rushes_fails(&["reserve", "unseen", "--for", "1h"]), began.elapsed()));
        let claiming = scope.spawn(|| File::create_new(b.path("film/cut.lock")).map(drop));
        let racing = [&a, &b].map(|it| scope.spawn(|| File::create_new(it.path("bin/x.lock"))));
        // More than a workstation has in flight, so that a renewal would have to queue.
        for number in 0.. {
            fs::create_dir(a.path(format!("film/shot-{number}"))).unwrap();
            assert!(open(&b, "locks/held").try_lock().is_err(), "after {:?}", began.elapsed());
            assert!(!claiming.is_finished() || began.elapsed() >= Duration::from_secs(30));
            if began.elapsed() > LOCK_LEASE * 3 / 2 {
                break;
            }
            std::thread::sleep(Duration::from_millis(300));
        }
        let (refusal, waited) = reserving.join().unwrap();
        assert!(refusal.contains("rushes status") && waited.as_secs() >= 30, "{refusal}");
        assert!(refusal.contains("the outcome is unknown"), "{refusal}");
        claiming.join().unwrap().unwrap();
        let lost = racing.into_iter().filter_map(|it| it.join().unwrap().err());
        assert_eq!(Vec::from_iter(lost.map(|it| it.kind())), [ErrorKind::AlreadyExists]);
    });
    for workstation in [&a, &b] {
        open(workstation, "locks/passed").lock().unwrap();
        assert!(workstation.rushes(&["status"]).contains("waiting for a store"));
    }
    assert!(studio.administer(&["admin", "status"]).unwrap().contains("WAITING for a store"));
    assert_eq!(names_in(b.path("film")), ["cut", "cut.lock"]);
    assert_eq!(b.read("film/cut"), cut);

    studio.resume(&["store-1"]).unwrap();
    converge(&a, &b);
    assert!(b.path("film/shot-0").exists() && a.path("film/cut.lock").exists());
    assert!(open(&b, "locks/held").try_lock().is_err());
    b.rushes(&["reserve", "locks", "--for", "1h"]);
}

#[test]
fn a_hub_that_dies_just_after_a_commit_lists_and_locks_once_a_store_is_back_and_not_before() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["locks/held"]);
    a.write("unseen/reel/plate", "v1");
    sync(&a, &b);
    // Its confirmation is the hub's last act, so that it has no time to note what the bucket has.
    studio.allow_death("hub-1", Signal::SIGKILL);
    let hub = Pid::from_raw(studio.node("hub-1").unwrap().pid.unwrap() as i32);
    let _claim = File::create_new(b.path("locks/last.lock")).unwrap();
    kill(hub, Signal::SIGKILL).unwrap();
    studio.kill(&["hub-1", "store-1"]).unwrap();
    [&a, &b].iter().for_each(|it| it.wait_for_status("online", false));

    studio.start(&["hub-1"]).unwrap();
    [&a, &b].into_iter().for_each(crate::hub_faults::wait_until_turned_away);
    assert!(fs::read_dir(b.path("unseen/reel")).is_err());
    studio.start(&["store-1"]).unwrap();
    [&a, &b].iter().for_each(|it| it.wait_for_status("online", true));
    assert_eq!(names_in(b.path("unseen/reel")), ["plate"]);
    let held = File::open(a.path("locks/held")).unwrap();
    held.lock().unwrap();
    assert!(File::open(b.path("locks/held")).unwrap().try_lock().is_err());
}

#[test]
fn a_replica_that_is_revoked_with_the_bucket_away_is_not_waited_for_after_a_restart() {
    let studio = Studio::up(&Spec { hubs: 3, ..Studio::spec(&[]) });
    studio.kill(&["store-1", "hub-3"]).unwrap();
    studio.leader().unwrap();
    crate::shut_out::revoke_unrecorded(&studio, "hub-3");
    assert!(!confirms_an_invitation(&studio));
    studio.kill(&["hub-1", "hub-2"]).unwrap();
    studio.start(&["hub-1", "hub-2", "store-1"]).unwrap();
    wait_until("it commits", || confirms_an_invitation(&studio));
}
