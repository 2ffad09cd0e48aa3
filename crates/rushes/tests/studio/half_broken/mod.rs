//! B5: links and disks that neither work nor fail.

mod disks;
mod links;
mod visitors;

use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::*;

/// The manual's 30 seconds, and a margin.
const BOUND: Duration = Duration::from_secs(45);

/// Runs scripts in a mount, all at once, and says which succeeded. None may hang.
#[track_caller]
fn outcomes<const N: usize>(desk: &Workstation, scripts: [&str; N]) -> [bool; N] {
    let running = scripts.map(|script| {
        let (ended, outcome) = mpsc::channel();
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&desk.mount);
        thread::spawn(move || ended.send(command.output().unwrap().status.success()));
        (script, outcome)
    });
    let began = Instant::now();
    running.map(|(script, it)| {
        it.recv_timeout(BOUND.saturating_sub(began.elapsed()))
            .unwrap_or_else(|_| panic!("{script} hangs"))
    })
}

/// Whether `desk` can commit a file, and take a lock.
#[track_caller]
fn can_work(desk: &Workstation) -> bool {
    let commit = format!("date +%N > show/cut && {RUSHES} sync . && flock -n show/cut true");
    outcomes(desk, [&commit]) == [true]
}

/// What `admin status` says on a node.
#[track_caller]
fn hub_status_on(studio: &Studio, name: &str) -> Value {
    let data = studio.node(name).unwrap().data;
    let said =
        studio.rushes(name, &["admin", "status", "--json", "--data", data.to_str().unwrap()]);
    serde_json::from_str(&said.unwrap()).unwrap()
}

#[track_caller]
fn wait_until_a_replica_is_said_to(studio: &Studio, asker: &str, words: &str) {
    wait_until(&format!("`admin status` says {words:?}"), || {
        hub_status_on(studio, asker)["replicas"].to_string().contains(words)
    });
}

#[track_caller]
fn wait_until_status_says(desk: &Workstation, words: &str) {
    wait_until(&format!("`status` says {words:?}"), || desk.rushes(&["status"]).contains(words));
}

/// The leader first.
fn replicas(studio: &Studio) -> [&'static str; 3] {
    let (leader, mut names) = (studio.leader().unwrap(), ["hub-1", "hub-2", "hub-3"]);
    names.sort_by_key(|name| *name != leader);
    names
}

#[test]
fn a_hangup_ends_no_node() {
    let (studio, a, b) = Studio::pair();
    let nodes = studio.state().unwrap().nodes;
    for node in &nodes {
        kill(Pid::from_raw(node.pid.unwrap() as i32), Signal::SIGHUP).unwrap();
    }
    a.write("show/reel.mov", random_bytes(1, MIB));
    sync(&a, &b);
    assert!(b.read("show/reel.mov") == random_bytes(1, MIB));
    assert!(nodes.iter().all(|node| node.is_running()));
}
