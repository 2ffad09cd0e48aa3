//! Hub replicas that die, or return with old or empty disks.

mod clocks;
mod disks;
mod load;
mod outdated;
mod recovering;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::support::*;

const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
pub const ALONE: [&str; 3] = ["override", "--alone", "--others-are-gone"];
const UNVOUCHED: &str = "only the bucket can show that it is up to date";
/// Longer than an election and a commit, so a hub that was going to resume would have.
const SEVERAL_ELECTIONS: Duration = Duration::from_secs(4);

pub fn studio_with_three_hubs() -> (Studio, Workstation, Workstation) {
    let studio = Studio::up(&Spec { hubs: 3, ..Studio::spec(&[("soho", 1), ("leith", 1)]) });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, a, b)
}

/// Commits a file whose content is its name.
#[track_caller]
pub fn commit(author: &Workstation, name: &str) {
    author.write(name, name);
    author.sync();
}

/// Whether a command that the hub may be away for succeeds.
fn tries(desk: &Workstation, arguments: &[&str]) -> bool {
    rushes(arguments).current_dir(&desk.mount).output().unwrap().status.success()
}

fn try_sync(desk: &Workstation) -> bool {
    tries(desk, &["sync", ".", "--timeout", "1s"])
}

/// Each file is there, with one version, and nothing conflicts.
#[track_caller]
pub fn assert_has(reader: &Workstation, names: &[impl AsRef<str>]) {
    reader.sync();
    for name in names.iter().map(AsRef::as_ref) {
        assert_eq!(reader.text(name), name);
        assert_eq!(reader.history(name).len(), 1, "{name}");
    }
    assert_eq!(reader.conflicts(), [] as [Value; 0]);
}

/// A `rushes hub` command on one replica's folder.
pub fn hub_command(studio: &Studio, hub: &str, arguments: &[&str]) -> std::process::Command {
    let mut command = rushes(&[&["hub"], arguments].concat());
    command.arg("--data").arg(studio.node(hub).unwrap().data);
    command
}

/// A replica that the lab does not run. It logs beside the others, so it goes with them at the latest.
struct Outsider(std::process::Child);

impl Outsider {
    fn run(studio: &Studio, command: &mut std::process::Command) -> Self {
        let log = std::fs::File::create(studio.logs().join("outsider.log")).unwrap();
        Self(command.stdout(std::process::Stdio::null()).stderr(log).spawn().unwrap())
    }
}

impl Drop for Outsider {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

/// Tells threads to end, even if the test has failed.
pub struct Stop<'a>(pub &'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `faults` while `author` commits one file after another, and returns the files' names.
pub fn while_saving(author: &Workstation, faults: impl FnOnce()) -> Vec<String> {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let saver = scope.spawn(|| {
            let mut names = Vec::new();
            while names.len() < 3 || !is_over.load(Ordering::Relaxed) {
                let name = format!("film/take-{}", names.len());
                author.write(&name, &name);
                names.push(name);
                std::thread::sleep(Duration::from_millis(50));
            }
            author.sync();
            names
        });
        let stop = Stop(&is_over);
        faults();
        drop(stop);
        saver.join().unwrap()
    })
}

#[track_caller]
fn wait_until_hub_waits_for(studio: &Studio, name: &str) {
    wait_until(&format!("the hub says that it waits for {name}"), || {
        studio.hub_status().is_ok_and(|status| {
            status["waiting_for"].as_str().is_some_and(|why| why.starts_with(name))
        })
    });
}

#[track_caller]
fn wait_for_voters(studio: &Studio, voters: &[&str]) {
    wait_until(&format!("the voters are {voters:?}"), || {
        studio.hub_status().is_ok_and(|status| {
            status["voters"] == json!(voters) && status["learners"] == json!([])
        })
    });
}

/// A restarted replica counts towards a majority only once it has been let back in.
#[track_caller]
pub fn start_and_wait(studio: &Studio, hub: &str) {
    start_until_logged(studio, hub, "serves clients");
}

/// With no store up, it gets as far as serving stores.
#[track_caller]
pub fn start_without_bucket(studio: &Studio, hub: &str) {
    start_until_logged(studio, hub, UNVOUCHED);
}

#[track_caller]
fn start_until_logged(studio: &Studio, hub: &str, words: &str) {
    let log = studio.node(hub).unwrap().log;
    let starts = || std::fs::read_to_string(&log).unwrap_or_default().matches(words).count();
    let before = starts();
    studio.start(&[hub]).unwrap();
    wait_until(&format!("{hub} logs {words:?}"), || starts() > before);
}

#[track_caller]
pub fn wait_until_turned_away(desk: &Workstation) {
    wait_until("it hears that the hub waits for the bucket", || {
        desk.status()["offline_reason"].to_string().contains(UNVOUCHED)
    });
}

#[test]
fn killing_each_replica_in_turn_loses_nothing() {
    let (studio, a, b) = studio_with_three_hubs();
    let saved = while_saving(&a, || {
        for hub in HUBS.map(String::from).into_iter().chain([studio.leader().unwrap()]) {
            studio.kill(&[&hub]).unwrap();
            b.sync();
            start_and_wait(&studio, &hub);
        }
    });
    assert_has(&b, &saved);
}

#[test]
fn a_frozen_leader_is_succeeded_and_follows_when_it_thaws() {
    let (studio, a, b) = studio_with_three_hubs();
    let saved = while_saving(&a, || {
        let frozen = studio.leader().unwrap();
        studio.pause(&[&frozen]).unwrap();
        commit(&b, "while-frozen");
        let successor = studio.leader().unwrap();
        studio.resume(&[&frozen]).unwrap();
        studio.kill(&[successor]).unwrap();
        commit(&b, "after-thawing");
    });
    assert_has(&b, &saved);
    assert_has(&a, &["while-frozen", "after-thawing"]);
}

#[test]
fn all_replicas_killed_at_once_resume_by_themselves() {
    let (studio, a, b) = studio_with_three_hubs();
    let saved = while_saving(&a, || {
        for round in ["first", "second"] {
            commit(&b, round);
            studio.kill(&HUBS).unwrap();
            studio.start(&HUBS).unwrap();
        }
    });
    assert_has(&b, &saved);
    assert_has(&a, &["first", "second"]);
}

/// Leaves a commit on hub-1 alone: hub-3 missed it, and hub-2's disk has forgotten it.
fn commit_and_forget(studio: &Studio, author: &Workstation, name: &str) {
    studio.stop(&["hub-2"]).unwrap();
    studio.back_up_disk("hub-2").unwrap();
    start_and_wait(studio, "hub-2");
    studio.kill(&["hub-3"]).unwrap();
    commit(author, name);
    studio.kill(&["hub-1"]).unwrap();
    studio.roll_back_disk("hub-2").unwrap();
    studio.start(&["hub-2", "hub-3"]).unwrap();
    wait_until_hub_waits_for(studio, "hub-1");
}

#[test]
fn an_old_disk_does_not_make_a_majority_that_lacks_a_commit() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&b, "before");
    commit_and_forget(&studio, &a, "film/cut");
    // Otherwise its author would put it back.
    studio.kill(&[&a.name]).unwrap();
    b.write("queued", "queued");
    std::thread::sleep(SEVERAL_ELECTIONS);
    assert_eq!(studio.hub_status().unwrap()["leader"], Value::Null);
    assert_eq!(b.status()["queued"], 1);

    studio.start(&["hub-1"]).unwrap();
    assert_has(&b, &["film/cut", "queued"]);
}

#[test]
fn voters_whose_disks_all_lack_a_commit_confirm_nothing_until_one_takes_it_from_the_bucket() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&a, "film/before");
    commit_and_forget(&studio, &a, "film/cut");
    studio.wipe(&[&a.name]).unwrap();
    assert!(
        fail(&mut hub_command(&studio, "hub-2", &["override", "--lost", "hub-7"]))
            .contains("hub-1, hub-3")
    );
    succeed(&mut hub_command(&studio, "hub-2", &["override", "--lost", "hub-1"]));

    b.write("later", "later");
    wait_until_hub_waits_for(&studio, "an administrator: the bucket has history");
    assert_eq!(b.status()["queued"], 1);
    studio.stop(&HUBS[1..]).unwrap();
    succeed(&mut hub_command(&studio, "hub-2", &ALONE));
    studio.start(&["hub-2"]).unwrap();
    assert_has(&b, &["film/before", "film/cut", "later"]);
}

#[test]
fn every_replica_is_wiped_and_replaced_while_serving() {
    let (studio, a, b) = studio_with_three_hubs();
    let saved = while_saving(&a, || {
        for hub in HUBS {
            studio.wipe(&[hub]).unwrap();
            start_and_wait(&studio, hub);
            wait_for_voters(&studio, &HUBS);
        }
    });
    assert_has(&b, &saved);
}

#[test]
fn a_replica_that_lost_only_its_raft_files_does_not_start_a_hub() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&a, "film/cut");
    studio.kill(&HUBS).unwrap();
    std::fs::remove_dir_all(studio.node("hub-1").unwrap().data.join("replica")).unwrap();
    studio.start(&["hub-1"]).unwrap();
    wait_until_hub_waits_for(&studio, "a leader");
    studio.start(&HUBS).unwrap();
    assert_has(&b, &["film/cut"]);
}

#[test]
fn a_replica_whose_disk_fills_stops_and_says_why() {
    let (studio, a, b) = studio_with_three_hubs();
    studio.stop(&["hub-2"]).unwrap();
    studio.limit_disk("hub-2", 16 * MIB).unwrap();
    start_and_wait(&studio, "hub-2");
    let full = studio.node("hub-2").unwrap();
    let filler = full.disk().join("filler");
    assert_eq!(errno(std::fs::write(&filler, vec![1; 16 * MIB as usize])), libc::ENOSPC);
    let saved = while_saving(&a, || wait_until("hub-2 has stopped", || !full.is_running()));
    let log = std::fs::read_to_string(&full.log).unwrap();
    assert!(log.contains("this hub replica has stopped") && log.contains("No space left"), "{log}");

    std::fs::remove_file(filler).unwrap();
    start_and_wait(&studio, "hub-2");
    studio.kill(&["hub-1"]).unwrap();
    commit(&a, "film/after");
    assert_has(&b, &saved);
}

#[test]
fn a_leader_that_is_cut_off_is_succeeded_and_follows_when_healed() {
    let (studio, a, b) = studio_with_three_hubs();
    let saved = while_saving(&a, || {
        let isolated = studio.leader().unwrap();
        studio.cut(&[&isolated]).unwrap();
        commit(&b, "while-cut");
        let successor = studio.leader().unwrap();
        studio.heal(&[&isolated]).unwrap();
        studio.kill(&[successor]).unwrap();
        commit(&b, "after-healing");
    });
    assert_has(&b, &saved);
    assert_has(&a, &["while-cut", "after-healing"]);
}

#[test]
fn a_hub_grows_from_one_replica_and_sheds_its_founder_while_serving() {
    let (studio, a, b) = Studio::pair();
    let saved = while_saving(&a, || {
        for _ in 0..3 {
            start_and_wait(&studio, &studio.add(Role::Hub, None).unwrap().name);
        }
        wait_for_voters(&studio, &["hub-1", "hub-2", "hub-3", "hub-4"]);
        let data = studio.node("hub-2").unwrap().data;
        succeed(rushes(&["admin", "revoke", "hub-1", "--data"]).arg(data));
        studio.wipe(&["hub-1"]).unwrap();
        wait_for_voters(&studio, &["hub-2", "hub-3", "hub-4"]);
        studio.kill(&[studio.leader().unwrap()]).unwrap();
    });
    assert_has(&b, &saved);
}

#[test]
fn the_last_replica_goes_on_alone_only_when_told_to() {
    let (studio, a, b) = studio_with_three_hubs();
    commit(&a, "film/cut");
    let survivor = studio.leader().unwrap();
    let alone = |confirmation: &[&str]| {
        hub_command(&studio, &survivor, &[&["override", "--alone"], confirmation].concat())
    };
    assert!(fail(&mut alone(&["--others-are-gone"])).contains("already running"));
    studio.kill(&HUBS).unwrap();
    assert!(fail(&mut alone(&[])).contains("--others-are-gone"));
    succeed(&mut alone(&["--others-are-gone"]));
    studio.start(&[&survivor]).unwrap();
    wait_for_voters(&studio, &[&survivor]);
    commit(&a, "film/grade");
    assert_has(&b, &["film/cut", "film/grade"]);
}

#[test]
fn h36_a_removal_just_after_another_replica_has_died_is_refused() {
    let (studio, a, _) = studio_with_three_hubs();
    let leader = studio.leader().unwrap();
    let others = Vec::from_iter(HUBS.into_iter().filter(|hub| *hub != leader));
    let mut revoke = rushes(&["admin", "revoke", others[1], "--data"]);
    revoke.arg(studio.node(&leader).unwrap().data);
    studio.kill(&[others[0]]).unwrap();
    let refusal = fail(&mut revoke);
    assert!(refusal.contains("too few voters"), "{refusal}");
    commit(&a, "film/cut");
}

#[test]
fn a_name_that_a_replica_shares_with_its_replacement_revokes_neither() {
    let (studio, a, _) = studio_with_three_hubs();
    let invite = ["invite", "--role", "hub", "--replace", "hub-3"];
    let token = studio.administer(&invite).unwrap();
    let mut join = rushes(&["join", token.trim(), "--name", "hub-3", "--listen", "127.0.0.1:1"]);
    succeed(join.arg("--data").arg(studio.scratch().join("never-run")));
    let data = studio.node("hub-1").unwrap().data;
    let revoke = |machine| {
        let mut command = rushes(&["admin", "revoke", machine, "--data"]);
        command.arg(&data);
        command
    };
    let refusal = fail(&mut revoke("hub-3"));
    let newcomer = refusal.lines().find(|line| line.contains("127.0.0.1:1,")).expect(&refusal);
    succeed(&mut revoke(newcomer.split_whitespace().next().unwrap()));

    // The replica that was to be replaced votes still, and has its name back.
    studio.administer(&invite).unwrap();
    studio.kill(&["hub-2"]).unwrap();
    commit(&a, "film/cut");
}

#[test]
fn h72_a_leader_that_receives_only_small_packets_hands_over() {
    let mut spec = Spec { hubs: 3, ..Studio::spec(&[("soho", 1)]) };
    spec.links.namespaces = true;
    let studio = Studio::up(&spec);
    let (desk, leader) = (studio.workstation("soho-1"), studio.leader().unwrap());
    commit(&desk, "film/cut");
    let rules = "add table inet hole; \
                 add chain inet hole input { type filter hook input priority 0; }; \
                 add rule inet hole input iif != lo meta length > 1400 drop";
    studio.inside(&leader, || Ok(succeed(std::process::Command::new("nft").arg(rules)))).unwrap();
    std::os::unix::fs::symlink("x".repeat(4000), desk.path("film/link")).unwrap();
    wait_until("it commits", || try_sync(&desk));
}
