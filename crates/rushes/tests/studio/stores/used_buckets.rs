//! Buckets that a hub has used, and that are not the studio's.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::support::*;

fn store(data: &Path, folder: &Path) -> Command {
    let mut store = rushes(&["store", "run", "--folder"]);
    fs::create_dir_all(folder).unwrap();
    store.arg(folder).arg("--data").arg(data);
    store
}

/// The option that its refusal names. One that serves is ended, and names none.
fn advice(store: &mut Command) -> [String; 2] {
    let complaint = fail(Command::new("timeout").args(["30", RUSHES]).args(store.get_args()));
    let (_, advice) = complaint.split_once("--new-bucket ").expect(&complaint);
    ["--new-bucket", advice.split(' ').next().unwrap()].map(String::from)
}

#[test]
fn h143_an_option_that_was_left_behind_brings_no_bucket_back() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    studio.stop(&["store-1"]).unwrap();
    let (node, a) = (studio.node("store-1").unwrap(), studio.workstation("soho-1"));
    let over = |folder: &str| store(&node.data, &studio.scratch().join(folder));
    let move_to = |folder: &str, file: &str| {
        let option = advice(&mut over(folder));
        let mut running = studio.spawn_on(&node, over(folder).args(&option), file).unwrap();
        a.write(format!("film/{file}"), file);
        a.sync();
        running.kill().and_then(|()| running.wait()).unwrap();
        option
    };
    let leftover = move_to("second", "one");
    move_to("third", "two");
    assert_ne!(advice(over("second").args(&leftover)), leftover);
    move_to("second", "three");
}

#[test]
fn h143_a_new_studio_refuses_another_studios_bucket() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("film/cut", "one");
    a.sync();
    studio.stop(&["soho-1", "store-1", "hub-1"]).unwrap();
    let [hub, old] = ["hub-1", "store-1"].map(|it| studio.node(it).unwrap());
    let [hubs, stores] = ["new-hub", "new-store"].map(|it| studio.scratch().join(it));
    succeed(rushes(&["init", "--listen", &hub.address.to_string(), "--data"]).arg(&hubs));
    let mut run = rushes(&["hub", "run", "--data"]);
    let mut running = studio.spawn_on(&hub, run.arg(&hubs), "new-hub").unwrap();
    let mut token = String::new();
    wait_until("it invites", || {
        let told = rushes(&["invite", "--role", "store", "--data"]).arg(&hubs).output().unwrap();
        token = String::from_utf8(told.stdout).unwrap();
        told.status.success()
    });
    let listen = old.address.to_string();
    succeed(
        rushes(&["join", token.trim(), "--name", "new", "--listen", &listen, "--data"])
            .arg(&stores),
    );
    advice(&mut store(&stores, &old.bucket()));
    running.kill().and_then(|()| running.wait()).unwrap();
}
