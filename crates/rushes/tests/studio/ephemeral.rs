//! Nodes that are thrown away. `scripts/checks/farm.py` runs five hundred, in containers.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use crate::support::*;

/// A desk, and a node that has joined with an ephemeral token.
fn desk_and_node() -> (Studio, Workstation, Workstation) {
    desk_and_node_for("5s")
}

fn desk_and_node_for(silence: &str) -> (Studio, Workstation, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1), ("farm", 1)]);
    let (desk, node) = (studio.workstation("soho-1"), studio.workstation("farm-1"));
    let address = listed(&studio, &node).unwrap()["address"].as_str().unwrap().to_owned();
    studio.stop(&[&node.name]).unwrap();
    studio.administer(&["admin", "revoke", &node.name]).unwrap();
    fs::remove_dir_all(&node.data).unwrap();

    let invite =
        format!("invite --office farm --ephemeral --expire-after {silence} --all-projects --json");
    let invitation = studio.administer(&Vec::from_iter(invite.split(' '))).unwrap();
    let invitation: Value = serde_json::from_str(&invitation).unwrap();
    let token = invitation["token"].as_str().unwrap();
    // A container that is started again runs the same commands.
    for _ in 0..2 {
        let mut join = rushes(&["join", token, "--name", &node.name, "--listen", &address]);
        succeed(join.arg("--data").arg(&node.data));
    }
    studio.start(&[&node.name]).unwrap();
    (studio, desk, node)
}

fn listed(studio: &Studio, node: &Workstation) -> Option<Value> {
    let all = studio.administer(&["admin", "machines", "--json"]).unwrap();
    let all: Vec<Value> = serde_json::from_str(&all).unwrap();
    all.into_iter().find(|it| it["name"] == node.name)
}

/// Every kind of request that confirms a change, every style of save, and every mode of SQLite.
#[test]
fn y1_w120_no_change_succeeds_while_the_hub_is_paused_and_each_outlives_the_disk() {
    let (studio, desk, node) = desk_and_node_for("5m");
    let program = |at: &Workstation, word: &str| {
        let mut command = Command::new("python3");
        command.args(["-c", include_str!("support/every_change.py"), word]);
        command.current_dir(at.path("p"));
        command
    };
    share_by_style(&desk, &node, "p");
    studio.administer(&["admin", "project", "p", "--links", "copy"]).unwrap();
    let names = succeed(&mut program(&desk, "prepare"));
    sync(&desk, &node);
    // No call may wait for the hub only to look at something.
    node.shell("find p -type f -exec cat {} +");

    let (say, said) = mpsc::channel();
    let mut tasks = Vec::from_iter(names.lines().map(|name| {
        let mut task = program(&node, name);
        let mut task = task.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(task.stdout.take().unwrap()).lines();
        assert_eq!(lines.next().expect(name).unwrap(), "ready");
        let (say, name) = (say.clone(), name.to_owned());
        std::thread::spawn(move || say.send((name, lines.next().is_some())));
        task
    }));
    let editors = Vec::from_iter(by_style("p").map(|it| (it, studio.program())));
    let count = tasks.len() + editors.len();

    studio.pause(&["hub-1"]).unwrap();
    tasks.iter_mut().for_each(|it| writeln!(it.stdin.as_mut().unwrap()).unwrap());
    for ((style, file), mut editor) in editors {
        let (say, path) = (say.clone(), node.path(&file));
        std::thread::spawn(move || say.send((file, editor.save(path, "v2", style).is_ok())));
    }
    std::thread::sleep(Duration::from_millis(1500));
    let early = Vec::from_iter(said.try_iter());
    studio.resume(&["hub-1"]).unwrap();
    assert_eq!(early, [], "these did not wait");

    said.iter().take(count).for_each(|(name, has_succeeded)| assert!(has_succeeded, "{name}"));
    studio.kill(&[&node.name]).unwrap();
    tasks.into_iter().for_each(|mut it| _ = it.wait());
    desk.sync();
    assert_eq!(succeed(&mut program(&desk, "check")), "", "these went with the disk");
    by_style("p").for_each(|(_, file)| assert_eq!(desk.text(&file), "v2", "{file}"));
}

fn start_script(node: &Workstation, script: &str) -> std::process::Child {
    Command::new("bash").args(["-c", script]).current_dir(node.path("p")).spawn().unwrap()
}

/// An exit and `dup2` would take EIO for success, and a shell hears only of its opens.
#[test]
fn y1_a_close_whose_error_nobody_would_hear_waits_out_any_outage() {
    let (studio, desk, node) = desk_and_node_for("5m");
    share(&desk, &node, ["p/log", "p/cold"]);
    node.shell("ls p");
    studio.go_offline(&node);
    let start = |script: &str| start_script(&node, script);
    let python = |name: &str, end: &str| {
        let open = format!("f = os.open('{name}', os.O_WRONLY | os.O_CREAT | os.O_APPEND)");
        start(&format!("exec python3 -c \"import os; {open}; os.write(f, b'+'); {end}\""))
    };
    let mut tasks = [("exit", "os._exit(0)"), ("log", "os._exit(0)"), ("dup", "os.dup2(2, f)")]
        .map(|(name, end)| python(name, end));
    let mut killed = python("killed", "os.dup2(2, f)");
    let failing = [
        python("heard", "os.close(f)"),
        python("failed", "os._exit(1)"),
        start("printf new > new && sync new"),
        start("printf + >> cold && sync cold"),
    ];
    failing.into_iter().for_each(|mut it| assert!(!it.wait().unwrap().success()));
    assert!(!start("printf late > late").wait().unwrap().success());
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(tasks.each_mut().map(|it| it.try_wait().unwrap()), [None; 3]);
    killed.kill().unwrap();
    killed.wait().unwrap();

    studio.go_online(&node);
    tasks.iter_mut().for_each(|it| assert!(it.wait().unwrap().success()));
    studio.kill(&[&node.name]).unwrap();
    desk.sync();
    assert_eq!(["exit", "log", "dup"].map(|it| desk.text(format!("p/{it}"))), ["+", "v1+", "+"]);
}

#[test]
#[should_panic(expected = "it has succeeded")]
fn known_bug_y1_a_script_whose_own_output_was_not_committed_fails() {
    let (studio, desk, node) = desk_and_node_for("5m");
    share(&desk, &node, ["p/log"]);
    node.shell("ls p");
    studio.go_offline(&node);
    assert!(!start_script(&node, "printf x > new").wait().unwrap().success(), "it has succeeded");
}

#[test]
fn z163_an_exit_that_waits_for_the_hub_goes_on_waiting_through_a_crash() {
    let (studio, desk, node) = desk_and_node_for("5m");
    share(&desk, &node, ["p/log"]);
    node.shell("ls p");
    studio.kill(&["store-1"]).unwrap();
    let mut task = start_script(&node, "exec > new; printf frame");
    wait_until("it has saved", || node.status()["queued"] != 0);
    studio.crash(&[&node.name]).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(task.try_wait().unwrap(), None, "the exit has ended");
    studio.start(&["store-1"]).unwrap();
    assert!(task.wait().unwrap().success());
    studio.kill(&[&node.name]).unwrap();
    desk.sync();
    assert_eq!(desk.text("p/new"), "frame");
}

#[test]
fn z100_an_unlock_that_waits_for_the_hub_goes_on_waiting_through_a_restart() {
    let (studio, desk, node) = desk_and_node_for("5m");
    share(&desk, &node, ["p/f"]);
    assert_eq!(node.text("p/f"), "v1");
    let steps =
        "import fcntl, os, sys; f = os.open('p/f', os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX)
os.read(f, 9); os.pwrite(f, b'v2', 0); print(flush=True); input()
fcntl.flock(f, fcntl.LOCK_UN); open(sys.argv[1], 'w'); input()";
    let unlocked = studio.scratch().join("unlocked");
    let mut task = Command::new("python3");
    task.args(["-c", steps]).arg(&unlocked).current_dir(&node.mount);
    let mut task = task.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(task.stdout.take().unwrap()).lines().next();
    studio.kill(&["store-1"]).unwrap();
    writeln!(task.stdin.as_mut().unwrap()).unwrap();
    wait_until("it has saved", || node.status()["queued"] != 0);
    node.rushes(&["restart"]);
    std::thread::sleep(Duration::from_secs(1));
    assert!(!unlocked.exists(), "the unlock has returned");
    studio.start(&["store-1"]).unwrap();
    wait_until("the unlock succeeds", || unlocked.exists());
    studio.kill(&[&node.name]).unwrap();
    task.wait().unwrap();
    desk.sync();
    assert_eq!(desk.text("p/f"), "v2");
}

#[test]
fn all_that_a_node_has_closed_outlives_its_disk() {
    let (studio, desk, node) = desk_and_node();
    share(&desk, &node, ["p/log"]);
    node.shell("printf + >> p/log && cp p/log p/copy && printf half > p/frame.tmp");
    studio.kill(&[&node.name]).unwrap();
    desk.sync();
    assert_eq!(["p/log", "p/copy", "p/frame.tmp"].map(|it| desk.text(it)), ["v1+", "v1+", "half"]);
}

#[test]
fn w120_so_does_what_it_has_stored_through_a_mapping_after_the_close() {
    let (studio, desk, node) = desk_and_node();
    share(&desk, &node, ["p/cache"]);
    // A program of its own, as a child that this process was starting would share the mapping.
    // It stores little and unmaps at once, so that Linux has no cause to write back any sooner.
    let store = "import ctypes, os
libc, file = ctypes.CDLL(None), os.open('p/cache', os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
os.read(file, 2), os.ftruncate(file, 8192)
mapped = libc.mmap(None, ctypes.c_size_t(8192), 3, 1, file, ctypes.c_long(0))
os.close(file)
unmap, whole = libc.munmap, (ctypes.c_void_p(mapped), ctypes.c_size_t(8192))
ctypes.memset(mapped, 7, 8192), unmap(*whole)";
    succeed(Command::new("python3").args(["-c", store]).current_dir(&node.mount));
    studio.kill(&[&node.name]).unwrap();
    desk.sync();
    assert!(desk.read("p/cache") == vec![7; 8192]);
}

#[test]
fn w119_so_does_a_link_where_links_are_copies() {
    let (studio, desk, node) = desk_and_node();
    share(&desk, &node, ["p/plate"]);
    studio.administer(&["admin", "project", "p", "--links", "copy"]).unwrap();
    node.sync();
    fs::hard_link(node.path("p/plate"), node.path("p/link")).unwrap();
    studio.kill(&[&node.name]).unwrap();
    desk.sync();
    assert_eq!(desk.text("p/link"), "v1");
}

#[test]
fn a_silent_node_expires_delivers_when_it_is_back_and_leaves_when_it_stops() {
    let (studio, desk, node) = desk_and_node();
    share(&desk, &node, ["p/log", "p/old"]);
    node.shell("printf new > p/frame");
    studio.go_offline(&node);
    let mut saving = Command::new("sh");
    let mut saving = saving.args(["-c", "printf late > p/late"]).current_dir(&node.mount).spawn();
    let saving = saving.as_mut().unwrap();
    node.wait_for_status("queued", 1);
    studio.kill(&[&node.name]).unwrap();
    saving.wait().unwrap();
    wait_until("the node has expired", || listed(&studio, &node).is_none());

    studio.heal(&[&node.name]).unwrap();
    studio.start(&[&node.name]).unwrap();
    node.sync();
    fs::remove_file(node.path("p/old")).unwrap();
    studio.stop(&[&node.name]).unwrap();
    assert_eq!(listed(&studio, &node), None);
    assert!(studio.administer(&["admin", "audit"]).unwrap().contains("leave"));
    desk.sync();
    assert_eq!(names_in(desk.path("p")), ["frame", "late", "log"]);
    assert_eq!(desk.text("p/late"), "late");
}
