//! While a reservation is active nobody else commits in its scope, and it ends when it said.

use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use crate::hub_faults::{commit, start_and_wait};
use crate::support::*;

fn reserve(workstation: &Workstation, scope: &str, term: &str) -> Value {
    workstation.json(&["reserve", scope, "--for", term])
}

fn end_of(reservation: &Value) -> SystemTime {
    reservation["until"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap().into()
}

fn reservations(workstation: &Workstation) -> Vec<Value> {
    serde_json::from_value(workstation.json(&["reservations"])).unwrap()
}

#[test]
fn l1_no_two_granted_scopes_overlap_even_across_a_failover() {
    const SCOPES: [&str; 4] = ["", "/photos", "/photos/day1", "/photos/day1/f"];
    const ROUNDS: usize = 8;
    let studio = Studio::up(&Spec { hubs: 3, ..Studio::spec(&[("soho", 8)]) });
    let room: Vec<_> = (1..=8).map(|n| studio.workstation(&format!("soho-{n}"))).collect();
    (0..ROUNDS).for_each(|round| room[0].write(format!("p{round}/photos/day1/f"), "v1"));
    room.iter().for_each(Workstation::sync);
    for round in 0..ROUNDS {
        let leader = studio.leader().unwrap();
        let ask = |(index, workstation): (usize, &Workstation)| {
            let scope = format!("p{round}{}", SCOPES[(index + round) % SCOPES.len()]);
            let mut command = rushes(&["reserve", &scope, "--for", "1h"]);
            command.current_dir(&workstation.mount).stdout(std::process::Stdio::null());
            command.stderr(std::process::Stdio::null()).spawn().unwrap()
        };
        let asks: Vec<_> = room.iter().enumerate().map(ask).collect();
        let fails_over = round % 4 == 1;
        if fails_over {
            thread::sleep(Duration::from_millis(5 * round as u64));
            studio.kill(&[&leader]).unwrap();
        }
        let granted = asks.into_iter().zip(&room).filter_map(|(mut ask, workstation)| {
            ask.wait().unwrap().success().then_some(workstation.name.as_str())
        });
        let granted: Vec<_> = granted.collect();
        if fails_over {
            studio.start(&[&leader]).unwrap();
            room.iter().for_each(|workstation| workstation.wait_for_status("online", true));
        }
        // Every two of the scopes overlap. An asker whose answer was lost may hold the one grant.
        room[0].sync();
        let held = room[0].json(&["reservations", &format!("p{round}")]);
        let holders: Vec<_> =
            held.as_array().unwrap().iter().map(|it| &it["workstation"]).collect();
        assert!(
            holders.len() <= 1 && granted.iter().all(|name| holders == [name]),
            "{granted:?} {held}"
        );
        assert!(fails_over || granted.len() == 1, "round {round}: {granted:?}");
    }
}

#[test]
fn l1_a_refusal_names_the_holder_and_a_similar_name_is_no_overlap() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/photos/f", "p/photos-old/f"]);
    let granted = reserve(&a, "p/photos", "1h");
    let complaint = b.rushes_fails(&["reserve", "p/photos/f", "--for", "1h"]);
    let minute = &granted["until"].as_str().unwrap()[..16];
    assert!(complaint.contains(&a.user) && complaint.contains(minute), "{complaint}");
    reserve(&b, "p/photos-old", "1h");
}

#[test]
fn l2_l4_others_are_refused_in_a_scope_above_it_and_across_its_edge() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/up/scope/f", "p/up/scope/d/f", "p/outside", "p/bobs/f"]);
    reserve(&a, "p/up/scope", "1h");
    reserve(&b, "p/bobs", "1h");
    converge(&a, &b);
    for style in SaveStyle::ALL {
        for file in ["p/up/scope/f", "p/up/scope/d/new"] {
            assert_eq!(errno(style.save(&b.path(file), b"bob")), libc::EBUSY, "{style:?} {file}");
        }
    }
    assert_eq!(errno(fs::create_dir(b.path("p/up/scope/e"))), libc::EBUSY);
    assert_eq!(errno(fs::remove_dir_all(b.path("p/up"))), libc::EBUSY);
    for (workstation, from, to) in [
        (&b, "p/up", "p/down"),
        (&b, "p/up/scope", "p/scope"),
        (&b, "p/outside", "p/up/scope/in"),
        (&b, "p/up/scope/f", "p/out"),
        (&a, "p/up/scope", "p/bobs/scope"),
    ] {
        assert_eq!(errno(fs::rename(workstation.path(from), workstation.path(to))), libc::EBUSY);
    }
    assert_told(&b, &format!("reserved by {}", a.user));
    b.write("p/up/beside", "bob");
    a.rushes(&["release", "p/up/scope"]);
    b.sync();
    b.write("p/up/scope/f", "bob");
    sync(&b, &a);
    assert_eq!(story(&a, "p/up/scope/f"), ["v1", "bob"]);
}

#[test]
fn l2_a_file_that_is_reserved_alone_refuses_every_style_of_save() {
    let (_studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    by_style("p").for_each(|(_, file)| _ = reserve(&a, &file, "1h"));
    b.sync();
    for (style, file) in by_style("p") {
        assert_eq!(errno(style.save(&b.path(&file), b"bob")), libc::EBUSY, "{style:?}");
        assert_eq!(b.text(file), "v1");
    }
    sync(&b, &a);
    by_style("p").for_each(|(_, file)| assert_eq!(story(&a, &file), ["v1"]));
}

#[test]
fn l4_moves_made_offline_into_and_out_of_a_scope_are_refused_on_return() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/scope/inside", "p/free/outside"]);
    studio.go_offline(&b);
    b.shell("mv p/scope/inside p/free/; mv p/free/outside p/scope/");
    reserve(&a, "p/scope", "1h");
    studio.go_online(&b);
    converge(&b, &a);
    for workstation in [&a, &b] {
        assert_eq!(workstation.shell("find p -type f | sort"), "p/free/outside\np/scope/inside\n");
    }
}

#[test]
fn l4_a_move_made_offline_above_a_scope_is_refused_on_return() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/up/scope/f"]);
    studio.go_offline(&b);
    fs::rename(b.path("p/up"), b.path("p/down")).unwrap();
    reserve(&a, "p/up/scope", "1h");
    studio.go_online(&b);
    converge(&b, &a);
    assert_eq!([names_in(a.path("p")), names_in(b.path("p"))], [["up"], ["up"]]);
    assert_told(&b, "was not moved");
}

#[test]
fn l3_an_offline_save_is_held_and_then_judged_by_its_base() {
    let (studio, a, b) = Studio::pair();
    let files = || by_style("p/both").chain(by_style("p/bob-only"));
    share(&a, &b, files().map(|(_, file)| file).chain(["free/f".into()]));
    studio.go_offline(&b);
    files().for_each(|(style, file)| style.save(&b.path(file), b"bob").unwrap());
    b.write("free/f", "bob");
    reserve(&a, "p", "1h");
    studio.go_online(&b);
    assert!(b.rushes_fails(&["sync", "."]).contains("held"));
    b.rushes(&["sync", "free"]);
    let status = b.status();
    assert!(status["held"].as_u64() >= Some(12) && status["held"] == status["queued"], "{status}");
    assert_eq!(status["safe_to_shut_down"], false);

    by_style("p/both").for_each(|(style, file)| style.save(&a.path(file), b"ann").unwrap());
    a.sync();
    assert_eq!(a.text("free/f"), "bob");
    by_style("p/both").for_each(|(_, file)| assert_eq!(story(&a, &file), ["v1", "ann"]));
    studio.crash_and_restart(&b.name);
    files().for_each(|(_, file)| assert_eq!(b.text(file), "bob"));
    a.rushes(&["release", "p"]);
    converge(&b, &a);
    by_style("p/both").for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "ann", &["bob"]));
    by_style("p/bob-only").for_each(|(_, file)| assert_eq!(story(&a, &file), ["v1", "bob"]));
}

#[test]
fn l5_a_save_that_arrives_after_its_reservation_has_expired_is_a_conflict() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    reserve(&a, "p", "5s");
    studio.go_offline(&a);
    by_style("p").for_each(|(style, file)| style.save(&a.path(file), b"late").unwrap());
    wait_until("the reservation has ended", || reservations(&b).is_empty());
    assert_told(&a, "reserved only until");
    studio.go_online(&a);
    converge(&a, &b);
    by_style("p").for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "v1", &["late"]));
}

#[test]
fn l5_after_a_break_only_files_that_were_already_open_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/open/f", "p/later/f"]);
    reserve(&a, "p", "1h");
    let mut editor = studio.program();
    let handle = editor.open(a.path("p/open/f"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    studio.administer(&["admin", "break", "p"]).unwrap();
    assert_told(&a, "no longer reserved");
    editor.write(handle, "late").unwrap();
    editor.close(handle).unwrap();
    a.write("p/later/f", "v2");
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/open/f", "v1", &["late"]);
    assert_eq!(story(&b, "p/later/f"), ["v1", "v2"]);
}

#[test]
fn l5_a_save_in_any_style_that_spans_a_break_conflicts_and_a_later_one_does_not() {
    let (studio, a, b) = Studio::pair();
    let projects = ["p/open", "p/queued", "p/later"];
    projects.iter().for_each(|project| share_by_style(&a, &b, project));
    reserve(&a, "p", "1h");
    let save_all = |project| {
        by_style(project).for_each(|(style, file)| style.save(&a.path(file), b"ann").unwrap());
    };
    let begin = |(style, file)| SlowSave::begun(studio.program(), &a.path(file), "ann", style);
    let open: Vec<_> = by_style("p/open").map(begin).collect();
    studio.go_offline(&a);
    save_all("p/queued");
    studio.administer(&["admin", "break", "p"]).unwrap();
    studio.go_online(&a);
    assert_told(&a, "no longer reserved");
    open.into_iter().for_each(|save| save.finish().unwrap());
    save_all("p/later");
    converge(&a, &b);
    for (_, file) in by_style("p/open").chain(by_style("p/queued")) {
        assert_conflict(&[&a, &b], &file, "v1", &["ann"]);
    }
    by_style("p/later").for_each(|(_, file)| assert_eq!(story(&b, &file), ["v1", "ann"]));
}

#[test]
fn l6_a_reserved_scope_can_be_read_and_edited_offline_and_release_drains_it() {
    let (studio, a, b) = Studio::pair();
    let footage = random_bytes(6, 5 * MIB);
    b.write("p/deep/er/clip.mov", &footage);
    by_style("p").for_each(|(_, file)| b.write(file, "v1"));
    sync(&b, &a);
    reserve(&a, "p", "1h");
    studio.go_offline(&a);
    // The render is then still on its way when `release` is typed.
    studio.set_arguments(&a.name, &["--upload-limit=100mbit"]).unwrap();
    studio.crash_and_restart(&a.name);
    assert!(a.read("p/deep/er/clip.mov") == footage);
    for (style, file) in by_style("p") {
        assert_eq!(a.text(&file), "v1");
        style.save(&a.path(file), b"ann").unwrap();
    }
    a.write("p/render.mov", random_bytes(7, 40 * MIB));
    studio.go_online(&a);
    a.rushes(&["release", "p"]);
    b.sync();
    assert!(reservations(&b).is_empty() && b.read("p/render.mov") == random_bytes(7, 40 * MIB));
    by_style("p").for_each(|(_, file)| assert_eq!(story(&b, &file), ["v1", "ann"]));
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn l7_wrong_clocks_sleep_and_new_leaders_neither_shorten_nor_restart_a_term() {
    const TERM: Duration = Duration::from_secs(25);
    const LATENESS_ALLOWED: Duration = Duration::from_secs(10);
    // Each node's wall clock is shifted by libfaketime, by what its file in this folder says.
    let clocks = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (wrapper, folder) = (clocks.path().join("rushes"), clocks.path().display());
    let script = format!(
        r#"#!/bin/bash
        for node in hub-1 hub-2 soho-1; do
          if [[ -f {folder}/$node && "$*" =~ ^(hub\ run|mount).*/$node(\ |/|$) ]]; then
            export LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1)
            export FAKETIME=$(< {folder}/$node) DONT_FAKE_MONOTONIC=1
          fi
        done
        exec {RUSHES} "$@""#
    );
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let spec = Spec { hubs: 3, binary: Some(wrapper), ..Studio::spec(&[("soho", 2)]) };
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    for (node, shift) in [("hub-1", "+1d"), ("hub-2", "-1d"), ("soho-1", "+2d")] {
        fs::write(clocks.path().join(node), shift).unwrap();
        studio.kill(&[node]).unwrap();
        match node.starts_with("hub") {
            true => start_and_wait(&studio, node),
            false => studio.start(&[node]).unwrap(),
        }
    }
    // Just after a restart the replicas may still name the last leader, but only a real one syncs.
    let leader = || {
        b.sync();
        studio.leader().unwrap()
    };
    // The clock that is a day ahead does most harm in the leader. With the third replica a commit
    // behind, only hub-1 can win the election. A busy machine may hold another, so look again.
    wait_until("hub-1 leads", || {
        let former = leader();
        if former == "hub-1" {
            return true;
        }
        let third = if former == "hub-2" { "hub-3" } else { "hub-2" };
        studio.cut(&[third]).unwrap();
        commit(&b, "ahead");
        studio.kill(&[&former]).unwrap();
        studio.heal(&[third]).unwrap();
        commit(&b, "elected");
        start_and_wait(&studio, &former);
        leader() == "hub-1"
    });
    a.wait_for_status("online", true);
    share(&a, &b, ["p/f"]);
    let stamped = fs::metadata(b.path("p/f")).unwrap().modified().unwrap();
    assert!(stamped > SystemTime::now() + Duration::from_secs(86_400), "A's clock is not wrong");

    let asked = SystemTime::now();
    let end = end_of(&reserve(&a, "p", "25s"));
    assert!(end > asked + TERM - Duration::from_secs(2) && end < SystemTime::now() + TERM);
    a.write("p/f", "ann");
    a.sync();
    studio.pause(&[&a.name]).unwrap();
    for _ in 0..2 {
        studio.crash_and_restart(&leader());
        studio.wait_for_voters().unwrap();
    }
    b.wait_for_status("online", true);
    wait_until("the reservation has ended", || {
        let active = reservations(&b);
        active.iter().for_each(|reservation| assert_eq!(end_of(reservation), end));
        active.is_empty()
    });
    assert!((end..end + LATENESS_ALLOWED).contains(&SystemTime::now()));
    studio.resume(&[&a.name]).unwrap();
    assert_eq!(story(&b, "p/f"), ["v1", "ann"]);
}

#[test]
fn a_folder_that_its_holder_deletes_and_makes_again_stays_reserved_and_pinned() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut/f"]);
    reserve(&a, "p/cut", "1h");
    a.shell("rm -r p/cut");
    sync(&a, &b);
    assert_eq!(errno(fs::create_dir(b.path("p/cut"))), libc::EBUSY);
    a.write("p/cut/g", "again");
    sync(&a, &b);
    assert_eq!(errno(fs::write(b.path("p/cut/g"), "bob")), libc::EBUSY);
    assert!(reserve(&a, "p/cut", "1h")["not_ready_offline"].is_null());
    a.shell("rm -r p/cut");
    a.sync();
    studio.administer(&["admin", "break", "p/cut"]).unwrap();
    b.sync();
    b.write("p/cut/g", "bob");
}

#[test]
fn a_scope_stays_reserved_when_its_holder_deletes_and_remakes_the_folder_above() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/reel/cut/f", "p/copy/cut/f"]);
    reserve(&a, "p/reel/cut", "1h");
    a.shell("rm -r p/reel");
    sync(&a, &b);
    assert_eq!(errno(fs::rename(b.path("p/copy"), b.path("p/reel"))), libc::EBUSY);
    a.shell("cp -r p/copy p/reel");
    sync(&a, &b);
    assert_eq!(errno(fs::write(b.path("p/reel/cut/f"), "bob")), libc::EBUSY);
    b.write("p/reel/beside", "bob");
}

#[test]
fn known_bug_w111_an_open_log_is_stale_at_its_lock_once_a_colleague_has_appended_and_reserved() {
    let (_studio, a, b) = Studio::pair();
    let lock = |file: &str, reserves: bool| {
        share(&b, &a, [file]);
        let log = fs::File::options().append(true).open(a.path(file)).unwrap();
        b.shell(&format!("echo new >> {file}"));
        b.sync();
        reserves.then(|| b.rushes(&["reserve", folder_of(file), "--for", "1h"]));
        sync(&b, &a);
        log.lock()
    };
    lock("free/log", false).unwrap();
    assert_eq!(errno(lock("reserved/log", true)), libc::ESTALE);
}
