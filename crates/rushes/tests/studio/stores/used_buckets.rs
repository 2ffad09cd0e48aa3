//! Buckets that a hub has used, and that are not the studio's.

use std::fs;
use std::path::Path;
use std::process::Command;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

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

#[test]
fn h143_a_bucket_with_blocks_and_no_log_is_no_new_one() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    studio.stop(&["store-1"]).unwrap();
    let (data, early) = (studio.node("store-1").unwrap().data, studio.scratch().join("early"));
    let leftover = advice(&mut store(&data, &early));
    // As a release that kept no log would have left it.
    fs::create_dir_all(early.join("v1/blocks/ab")).unwrap();
    fs::write(early.join("v1/blocks/ab").join("ab".repeat(32)), "a block").unwrap();
    assert_ne!(advice(store(&data, &early).args(&leftover)), leftover);
}

#[test]
fn u8_a_new_studio_refuses_a_bucket_that_cannot_fence_a_hub_until_that_is_accepted() {
    let s3 = S3::start().unwrap();
    s3.proxy.set_by_headers(|head| {
        match head.starts_with("PUT") && head.contains("\nif-none-match:") {
            true => Treatment::refusal(501, "NotImplemented"),
            false => AT_ONCE,
        }
    });
    let spec = Spec { stores: 0, ..Studio::spec(&[("soho", 1)]) }.over_s3(s3.proxy.address);
    let (studio, plain) =
        (Studio::up(&spec), Vec::from_iter(spec.store_arguments.iter().map(String::as_str)));
    let name = studio.add(Role::Store, None).unwrap().name;
    let refusal = format!("{:#}", studio.start(&[&name]).unwrap_err());
    assert!(refusal.contains("--accept-no-fencing"), "{refusal}");

    // Once the studio is on it, a store needs no such word.
    for (number, arguments) in
        [[&plain[..], &["--accept-no-fencing"]].concat(), plain].iter().enumerate()
    {
        studio.stop(&[&name]).unwrap();
        studio.set_arguments(&name, arguments).unwrap();
        studio.start(&[&name]).unwrap();
        let a = studio.workstation("soho-1");
        a.wait_for_status("online", true);
        a.write(format!("film/{number}"), "cut");
        a.sync();
    }
}
