//! The artists' commands.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};

use crate::support::*;

const MIB: u64 = 1 << 20;

fn opened(item: &Value) -> String {
    fs::read_to_string(item["file"].as_str().unwrap()).unwrap()
}

fn data_of(studio: &Studio, name: &str) -> PathBuf {
    studio.node(name).unwrap().data
}

/// Leaves each file with A's "theirs" as its current version, and B's "mine" as a side.
fn conflict(studio: &Studio, a: &Workstation, b: &Workstation, files: &[&str]) {
    files.iter().for_each(|file| a.write(file, "base"));
    a.sync();
    b.sync();
    files.iter().for_each(|file| assert_eq!(b.text(file), "base"));
    studio.go_offline(b);
    for file in files {
        a.write(file, "theirs");
        b.write(file, "mine");
    }
    a.sync();
    studio.go_online(b);
    b.sync();
    a.sync();
}

#[test]
fn status_says_when_it_is_safe_to_shut_down_and_sync_says_what_it_waits_for() {
    let (studio, a, _) = Studio::pair();
    a.write("show/f", "one");
    a.rushes(&["sync", ".", "--archived"]);
    let status = a.status();
    for (field, expected) in [
        ("online", json!(true)),
        ("queued", json!(0)),
        ("held", json!(0)),
        ("unarchived", json!(0)),
        ("conflicts", json!(0)),
        ("safe_to_shut_down", json!(true)),
    ] {
        assert_eq!(status[field], expected, "{field}");
    }

    studio.go_offline(&a);
    a.write("show/f", "two");
    a.wait_for_status("queued", 1);
    let status = a.rushes(&["status", "show/f"]);
    assert!(status.contains("Offline") && status.contains("Do not shut down yet"), "{status}");
    let complaint = a.rushes_fails(&["sync", "show", "--timeout", "1s"]);
    assert!(complaint.contains("1 queued") && complaint.contains("out of reach"), "{complaint}");
    assert!(a.rushes_fails(&["history", "show/f"]).contains("out of reach"));

    studio.go_online(&a);
    a.sync();
    assert!(a.rushes(&["status"]).contains("It is safe to shut down"));
}

#[test]
fn resolve_keeps_the_current_version_mine_both_a_side_or_a_merge() {
    let (studio, a, b) = Studio::pair();
    let files = [
        "p/current",
        "p/mine",
        "p/both.txt",
        "p/side",
        "p/beside",
        "p/merged",
        "p/all/x",
        "p/all/y",
    ];
    conflict(&studio, &a, &b, &files);
    assert_eq!(a.status()["conflicts"], 8);
    let listed = a.json(&["conflicts", "p/side"]);
    let side = &listed[0]["sides"][0];
    assert_eq!(listed[0]["path"], a.path("p/side").to_str().unwrap());
    assert_eq!((opened(side), &side["workstation"]), ("mine".into(), &json!("leith-1")));

    let beside =
        names_in(a.path("p")).into_iter().find(|name| name.starts_with("beside (")).unwrap();
    let merge = studio.scratch().join("merge");
    fs::write(&merge, "merged").unwrap();
    assert!(a.rushes_fails(&["resolve", "p/side", "--keep", "yours"]).contains("is not a file"));
    a.rushes(&["resolve", "p/current", "--keep", "Current"]);
    a.rushes(&["resolve", "p/both.txt", "--keep", "both"]);
    a.rushes(&["resolve", "p/side", "--keep", side["file"].as_str().unwrap()]);
    a.rushes(&["resolve", "p/beside", "--keep", &format!("p/{beside}")]);
    a.rushes(&["resolve", "p/merged", "--keep", merge.to_str().unwrap()]);
    b.rushes(&["resolve", "p/mine", "--keep", "mine"]);
    a.rushes(&["resolve", "p/all", "--keep", "mine"]);
    b.sync();

    assert!(b.conflicts().is_empty());
    let expected = ["theirs", "mine", "theirs", "mine", "mine", "merged", "theirs", "theirs"];
    assert_eq!(files.map(|file| b.text(file)), expected);
    assert_eq!(b.text("p/both (user-leith-1).txt"), "mine");
    assert!(b.rushes_fails(&["resolve", "p", "--keep", "mine"]).contains("no open conflict"));
}

#[test]
fn history_opens_every_version_and_restore_brings_back_a_version_a_time_or_the_trash() {
    let (_studio, a, b) = Studio::pair();
    for text in ["one", "two", "three"] {
        a.write("p/cut/f", text);
        a.sync();
    }
    b.sync();
    let history = b.history("p/cut/f");
    assert_eq!(history.iter().map(opened).collect::<Vec<_>>(), ["one", "two", "three"]);
    assert_eq!((&history[2]["version"], &history[2]["size"]), (&json!(3), &json!(5)));
    assert_eq!(
        (&history[0]["user"], &history[0]["workstation"]),
        (&json!("user-soho-1"), &json!("soho-1"))
    );

    b.rushes(&["restore", "p/cut/f", "--version", "1"]);
    assert_eq!(b.text("p/cut/f"), "one");
    assert!(b.rushes_fails(&["restore", "p/cut/f", "--version", "99"]).contains("p/cut/f"));
    for path in ["p/cut/f", "p/cut", "."] {
        assert!(b.rushes_fails(&["restore", path, "--at", "2001-01-01"]).contains("did not exist"));
    }

    b.write("p/cut/later", "later");
    b.rushes(&["restore", "p/cut", "--at", history[1]["time"].as_str().unwrap()]);
    assert_eq!((names_in(b.path("p/cut")), b.text("p/cut/f")), (vec!["f".into()], "two".into()));
    assert_eq!(opened(&b.json(&["trash", "p"])[0]), "later");

    b.shell("rm -r p/cut");
    b.rushes(&["restore", "p/cut"]);
    a.sync();
    assert_eq!(a.text("p/cut/f"), "two");
}

#[test]
fn a_pin_follows_new_versions_and_renames_and_outlasts_a_full_cache_and_a_restart() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.cache_bytes = 32 * MIB;
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    a.write("p/plates/old/f", random_bytes(1, 3 * MIB));
    a.write("p/huge", random_bytes(2, 80 * MIB));
    a.sync();
    assert_eq!(b.json(&["pin", "p/plates"]), json!({"files": 1, "bytes": 3 * MIB}));
    assert!(b.rushes_fails(&["pin", "p/huge"]).contains("larger than this machine's cache"));
    assert!(b.rushes_fails(&["unpin", "p/plates/old"]).contains("pinned as part of"));

    a.shell("mv p/plates p/final");
    a.write("p/final/new/g", random_bytes(3, 2 * MIB));
    a.sync();
    b.sync();
    let pinned = json!([{"path": b.path("p/final"), "ready": true, "state": "ready, 5.0 MiB"}]);
    b.wait_for_status("pins", pinned);
    assert!(b.read("p/huge") == random_bytes(2, 80 * MIB));

    studio.go_offline(&b);
    studio.crash_and_restart("leith-1");
    assert!(b.read("p/final/old/f") == random_bytes(1, 3 * MIB));
    assert!(b.read("p/final/new/g") == random_bytes(3, 2 * MIB));
    b.rushes(&["unpin", "p/final"]);
    assert_eq!(b.status()["pins"], json!([]));
}

/// Counts what the office's caches hold without asking for blocks, as `copies` would.
fn cached_bytes(studio: &Studio, names: &[&str]) -> u64 {
    names
        .iter()
        .map(|name| studio.workstation(name).status()["cache_bytes"].as_u64().unwrap())
        .sum()
}

#[test]
fn warm_makes_three_copies_waits_for_its_time_and_goes_on_without_the_machine_that_asked() {
    let studio = Studio::with_offices(&[("soho", 4), ("leith", 1)]);
    let (asker, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("p/now/f", random_bytes(1, 4 * MIB));
    author.write("p/later/f", random_bytes(2, 4 * MIB));
    author.write("p/tomorrow/f", random_bytes(3, 4 * MIB));
    author.sync();
    let copies = |on: &Workstation, path| on.json(&["copies", path]);
    asker.sync();
    assert_eq!(copies(&asker, "p/now")["min_copies"], 0);

    asker.rushes(&["warm", "p/tomorrow", "--at", "in 24h"]);
    asker.rushes(&["warm", "p/now"]);
    let warmed = copies(&asker, "p/now");
    assert!(warmed["min_copies"].as_u64() >= Some(3) && warmed["archived"] == true, "{warmed}");
    assert_eq!(warmed["blocks"], block_lengths(&random_bytes(1, 4 * MIB)).len());

    asker.rushes(&["warm", "p/later", "--at", "3s"]);
    studio.stop(&["soho-1"]).unwrap();
    author.write("p/now/new", random_bytes(4, 4 * MIB));
    author.sync();
    let other = studio.workstation("soho-2");
    other.sync();
    for path in ["p/later", "p/now/new"] {
        wait_until("the others have warmed it", || copies(&other, path)["min_copies"] == 3);
    }
    assert_eq!(copies(&other, "p/tomorrow")["min_copies"], 0);
}

#[test]
fn an_office_warms_new_versions_only_where_it_has_been_reading() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.auto_warm = true;
    let studio = Studio::up(&spec);
    let (reader, author) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("p/read/v1", "first");
    author.write("p/listed/v1", "first");
    author.sync();
    reader.sync();
    assert_eq!(
        (reader.text("p/read/v1"), names_in(reader.path("p/listed")).len()),
        ("first".into(), 1)
    );

    author.write("p/listed/v2", random_bytes(1, 16 * MIB));
    author.sync();
    author.write("p/read/v2", random_bytes(2, 4 * MIB));
    wait_until("the new version is in the office", || {
        cached_bytes(&studio, &["soho-1"]) >= 4 * MIB
    });
    studio.go_offline(&reader);
    assert!(reader.read("p/read/v2") == random_bytes(2, 4 * MIB));
    assert!(cached_bytes(&studio, &["soho-1"]) < 5 * MIB);
}

#[test]
fn a_reservation_is_listed_pinned_and_explained_until_it_is_released() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/cut/f", "one");
    let reserved = a.json(&["reserve", "p/cut", "--for", "8H"]);
    assert_eq!(reserved["not_ready_offline"], Value::Null);
    assert_eq!(a.status()["pins"][0]["ready"], true);
    assert_eq!(b.json(&["reservations", "p"])[0]["until"], reserved["until"]);
    assert_eq!(b.json(&["reservations", "p/cut/f"]).as_array().unwrap().len(), 1);

    assert!(b.rushes_fails(&["reserve", "p", "--for", "1h"]).contains("user-soho-1"));
    assert!(b.rushes_fails(&["release", "p/cut"]).contains("has not reserved"));
    assert!(a.rushes_fails(&["release", "p/cut/f"]).contains("as part of /p/cut"));
    assert_eq!(errno(fs::write(b.path("p/cut/f"), "two")), libc::EBUSY);
    assert!(b.rushes(&["status"]).contains("is reserved by user-soho-1"));

    a.rushes(&["release", "p/cut"]);
    assert_eq!((b.json(&["reservations"]), &a.status()["pins"]), (json!([]), &json!([])));
}

#[test]
fn a_conflict_and_a_reservation_that_is_ending_reach_the_desktop() {
    let desktop = tempfile::tempdir().unwrap();
    let (program, shown) = (desktop.path().join("notify-send"), desktop.path().join("shown"));
    let script = format!(
        "printf '#!/bin/sh\\necho \"$@\" >> {}' > {program:?}; chmod +x {program:?}",
        shown.display()
    );
    succeed(Command::new("sh").args(["-c", &script]));
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let path = format!("{}:{}", desktop.path().display(), std::env::var("PATH").unwrap());
    spec.environment.push(("PATH".into(), path));
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let wait_until_shown = |text: &str| {
        wait_until(text, || fs::read_to_string(&shown).is_ok_and(|shown| shown.contains(text)))
    };

    conflict(&studio, &a, &b, &["p/<cut>"]);
    wait_until_shown("/p/&lt;cut&gt; has a conflict");
    a.write("p/reel/f", "one");
    a.rushes(&["reserve", "p/reel", "--for", "5s"]);
    wait_until_shown("/p/reel is reserved only until");
}

#[test]
fn a_render_moves_while_it_is_written_and_leaves_nothing_staged() {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 1)]);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let mut render = random_bytes(1, 24 * MIB);
    let file = fs::File::create(a.path("render.mov")).unwrap();
    file.write_all_at(&render, 0).unwrap();
    wait_until("its blocks are sealed", || cached_bytes(&studio, &["soho-1"]) >= 23 * MIB);
    assert_eq!(a.status()["safe_to_shut_down"], false);

    render[MIB as usize..][..6].copy_from_slice(b"header");
    file.write_all_at(b"header", MIB).unwrap();
    drop(file);
    a.sync();
    b.sync();
    assert!(b.read("render.mov") == render);
    assert!(cached_bytes(&studio, &["soho-1"]) < 26 * MIB);
    let staging = data_of(&studio, "soho-1").join("staging");
    wait_until("its staged bytes are gone", || names_in(&staging).is_empty());
}

#[test]
fn s8_small_saves_that_fill_the_disk_fail_at_write_and_give_the_space_back_once_sent() {
    let spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 32 * MIB));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    a.write("p/first", "one");
    studio.go_offline(&a);
    let save = |number: u64| {
        let file = fs::File::create(a.path(format!("p/{number}")))?;
        file.write_all_at(&random_bytes(number, 100_000), 0)?;
        file.sync_all().expect("a save that was written can be finished");
        std::io::Result::Ok(())
    };
    let (saved, error) = (0..).find_map(|number| Some((number, save(number).err()?))).unwrap();
    assert!(saved > 100 && error.raw_os_error() == Some(libc::ENOSPC), "{saved}: {error}");

    studio.crash_and_restart("soho-1");
    studio.go_online(&a);
    a.sync();
    b.sync();
    assert!(
        (0..saved).all(|number| b.read(format!("p/{number}")) == random_bytes(number, 100_000))
    );
    let queue = data_of(&studio, "soho-1").join("queue.db");
    let headroom = 12 * MIB;
    wait_until("the queue has shrunk", || fs::metadata(&queue).unwrap().len() < headroom + 2 * MIB);
    wait_until("saves work again", || save(saved).is_ok());
}

#[test]
fn n3_hostile_names_stay_text_in_every_report() {
    let (studio, a, b) = Studio::pair();
    let file = "p/-x\x1b]0;owned\x07\n\u{9b}2J\u{202e}<script>";
    conflict(&studio, &a, &b, &[file]);
    a.write(format!("{file}.old"), "old");
    a.sync();
    fs::remove_file(a.path(format!("{file}.old"))).unwrap();
    let mut reports =
        vec![b.rushes_fails(&["unpin", file]), b.rushes(&["status"]), a.rushes(&["trash"])];
    reports.extend(
        [&["conflicts"][..], &["conflicts", "--json"], &["history", file]]
            .map(|command| b.rushes(command)),
    );
    reports.push(b.rushes(&["resolve", file, "--keep", "mine"]));
    reports.push(b.rushes(&["reserve", file, "--for", "1h"]));
    reports.push(b.rushes(&["reservations"]));
    for report in reports {
        assert!(
            report.contains("<script>") && !report.contains(['\x1b', '\x07', '\u{9b}', '\u{202e}']),
            "{report:?}"
        );
    }
    assert_eq!(b.json(&["reservations"])[0]["path"], b.path(file).to_str().unwrap());
}

#[test]
fn a_revoked_machines_queued_saves_can_be_exported() {
    let (studio, a, _) = Studio::pair();
    let mut clip = random_bytes(1, 3 * MIB);
    a.write("p/clip", &clip);
    a.sync();
    studio.go_offline(&a);
    studio.administer(&["admin", "revoke", "soho-1"]).unwrap();
    a.shell("printf edit 1<> p/clip");
    a.shell("mkdir p/new; echo one > p/new/cut; echo two > p/new/cut; ln -s /etc p/link");
    studio.heal(&["soho-1"]).unwrap();
    wait_until("it knows", || a.status()["offline_reason"].to_string().contains("revoked"));
    clip[..4].copy_from_slice(b"edit");

    let folder = studio.scratch().join("rescued");
    let mut export = rushes(&["export-queue", folder.to_str().unwrap(), "--data"]);
    export.arg(data_of(&studio, "soho-1"));
    assert!(fail(&mut export).contains("another Rushes process"));
    studio.kill(&["soho-1"]).unwrap();
    succeed(&mut export);
    assert!(fs::read(folder.join("p/clip")).unwrap() == clip);
    assert_eq!(fs::read_to_string(folder.join("p/new/cut")).unwrap(), "two\n");
    assert_eq!(names_in(folder.join("p/new")).len(), 2);
    assert_eq!(fs::read_link(folder.join("p/link")).unwrap(), PathBuf::from("/etc"));
    assert!(fail(&mut export).contains("not empty"));
}

#[test]
fn a_data_folder_is_private_and_has_one_process_and_doctor_names_what_is_wrong() {
    let (studio, a, _) = Studio::pair();
    let data = data_of(&studio, "soho-1");
    let with_data = |arguments: &[&str]| {
        let mut command = rushes(arguments);
        command.arg("--data").arg(&data);
        command
    };
    for path in [data.clone(), data.join("control"), data.join("staging")] {
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o077, 0, "{path:?}");
    }
    assert!(fail(&mut with_data(&["peer"])).contains("another Rushes process"));
    assert!(fail(&mut with_data(&["peer", "--cache", "200"])).contains("give a unit"));
    assert!(fail(rushes(&["status"]).arg(studio.scratch())).contains("not in a Rushes drive"));

    let problems = || {
        let output = with_data(&["doctor", "--json"]).output().unwrap();
        assert!(!String::from_utf8_lossy(&output.stderr).contains("INFO"));
        let findings: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        let problems = findings.into_iter().filter(|finding| finding["result"] == "problem");
        // The test's own folder may be on a tmpfs, which the doctor rightly dislikes.
        problems
            .map(|finding| finding["check"].clone())
            .filter(|check| check != "data folder")
            .collect::<Vec<_>>()
    };
    assert_eq!(problems(), [""; 0]);
    fs::write(data.join("settings.toml"), "cahce = '2GiB'").unwrap();
    studio.kill(&["store-1", "soho-1"]).unwrap();
    assert_eq!(problems(), ["settings", "store"]);
    assert!(fail(&mut with_data(&["peer"])).contains("unknown field `cahce`"));
    assert!(fail(rushes(&["status"]).arg(a.path(""))).contains("run `rushes mount"));
}

#[test]
fn completions_and_manual_pages_cover_every_kind_of_command() {
    let script = succeed(&mut rushes(&["completions", "bash"]));
    assert!(script.contains("--archived") && script.contains("invite"));
    let folder = tempfile::tempdir().unwrap();
    succeed(rushes(&["manual"]).arg(folder.path()));
    let pages = names_in(folder.path());
    for page in ["rushes.1", "rushes-resolve.1", "rushes-hub-run.1"] {
        assert!(pages.contains(&page.into()), "{pages:?}");
    }
}

#[test]
fn t54_a_relative_path_is_refused_once_a_colleague_has_moved_the_current_folder() {
    for remade in ["true", "mkdir -p p/cut/edit; echo new > p/cut/edit/f"] {
        let (_studio, a, b) = Studio::pair();
        a.shell("mkdir -p p/archive p/cut/edit; echo old > p/cut/edit/f");
        [&a, &b].iter().for_each(|desk| desk.sync());
        let mut shell = Command::new("bash");
        shell.args(["-c", r#"read; "$0" history f 2>&1"#]).arg(rushes(&[]).get_program());
        let piped = std::process::Stdio::piped;
        shell.current_dir(a.path("p/cut/edit")).stdin(piped()).stdout(piped());
        let shell = shell.spawn().unwrap();
        b.shell(&format!("mv p/cut p/archive/cut; {remade}"));
        [&b, &a].iter().for_each(|desk| desk.sync());
        let said = String::from_utf8(shell.wait_with_output().unwrap().stdout).unwrap();
        assert!(said.contains("the current folder is no longer"), "{said}");
        succeed(rushes(&["history", "f"]).current_dir(a.path("p/archive/cut/edit")));
    }
}

#[test]
fn t54_a_current_folder_that_has_only_merged_with_a_colleagues_is_taken() {
    let (studio, a, b) = Studio::pair();
    a.write("p/f", "");
    [&a, &b].iter().for_each(|desk| desk.sync());
    names_in(b.path("p"));
    studio.go_offline(&b);
    [&a, &b].iter().for_each(|desk| drop(desk.shell("mkdir -p p/m/n")));
    a.sync();
    let mut shell = Command::new("bash");
    shell.args(["-c", r#"read; "$0" sync"#]).arg(rushes(&[]).get_program());
    shell.current_dir(b.path("p/m/n")).stdin(std::process::Stdio::piped());
    let mut shell = shell.spawn().unwrap();
    studio.go_online(&b);
    b.sync();
    assert!(shell.wait().unwrap().success());
}

#[test]
fn t55_a_folder_that_was_never_sent_is_restored_with_its_empty_files_and_backups() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/other"]);
    studio.go_offline(&a);
    a.shell(
        "mkdir p/d; cd p/d; touch DONE empty; echo 1 > h; mv h h.bak; echo 2 > h; cd ..; rm -r d",
    );
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["other"]);
    a.rushes(&["restore", "p/d"]);
    sync(&a, &b);
    assert_eq!(names_in(b.path("p/d")), ["DONE", "empty", "h", "h.bak"]);
    assert_eq!(b.text("p/d/h.bak"), "1\n");
}
