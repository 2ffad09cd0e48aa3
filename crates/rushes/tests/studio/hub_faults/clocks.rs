//! A lone replica whose clock was wrong.

use std::process::Command;

use super::*;
use crate::backup::{restore, save_recovery_key};

const WITH_FAKE_TIME: &str = r#"LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) exec "$@""#;

#[test]
fn log_time_comes_back_once_a_clock_that_was_ahead_is_corrected() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    // An override is logged at the time that its clock says.
    studio.stop(&["hub-1"]).unwrap();
    let mut ahead = Command::new("bash");
    ahead.args([
        "-c",
        WITH_FAKE_TIME,
        "-",
        RUSHES,
        "hub",
        "override",
        "--alone",
        "--others-are-gone",
    ]);
    ahead.arg("--data").arg(studio.node("hub-1").unwrap().data);
    succeed(ahead.envs([("FAKETIME", "+30d"), ("DONT_FAKE_MONOTONIC", "1")]));
    start_and_wait(&studio, "hub-1");

    let reserve = |desk: &Workstation| {
        let mut command = rushes(&["reserve", "film/cut", "--for", "2s"]);
        command.current_dir(&desk.mount).output().unwrap().status.success()
    };
    a.sync();
    crate::backup::roll_call::wait_until_all_have_reported(&studio);
    assert!(reserve(&a));
    wait_until("that reservation has ended", || reserve(&b));
    studio.start(&[studio.add(Role::Workstation, Some("soho")).unwrap().name]).unwrap();

    // That override was ranked by the wrong clock, and a restore must outrank it all the same.
    let key_file = save_recovery_key(&studio, "hub-1");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    assert_has(&b, &["film/cut"]);
}

#[test]
fn h22_a_lone_replica_whose_clock_jumps_ahead_ends_no_reservation_early() {
    keeps_terms_though_the_clock_jumps("+30d");
}

#[test]
fn h22_a_lone_replica_whose_clock_jumps_back_ends_no_reservation_late() {
    keeps_terms_though_the_clock_jumps("-30m");
}

fn keeps_terms_though_the_clock_jumps(by: &str) {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    let offset = studio.scratch().join("offset");
    let set_clock = |ahead: &str| {
        std::fs::write(offset.with_extension("new"), ahead).unwrap();
        std::fs::rename(offset.with_extension("new"), &offset).unwrap();
    };
    let on_hub = |arguments: &[&str]| {
        let mut run = Command::new("bash");
        run.args(["-c", WITH_FAKE_TIME, "-", RUSHES, "hub"]).args(arguments).arg("--data");
        run.arg(studio.node("hub-1").unwrap().data).env("FAKETIME_TIMESTAMP_FILE", &offset);
        run.envs([("FAKETIME_NO_CACHE", "1"), ("DONT_FAKE_MONOTONIC", "1")]);
        run
    };
    let run_hub = || Outsider::run(&studio, &mut on_hub(&["run"]));
    let assert_reserved = |file| {
        wait_until("it is online", || try_sync(&a) && try_sync(&b));
        commit(&a, file);
        assert!(b.rushes_fails(&["reserve", "film", "--for", "1h"]).contains("is reserved by"));
    };
    studio.stop(&["hub-1"]).unwrap();
    set_clock("+0");
    let hub = run_hub();
    wait_until("it is online", || try_sync(&a));
    a.rushes(&["reserve", "film", "--for", "1d"]);
    set_clock(by);
    assert_reserved("film/after-a-jump");
    drop(hub);
    let hub = run_hub();
    assert_reserved("film/after-a-restart");
    drop(hub);
    succeed(&mut on_hub(&["override", "--alone", "--others-are-gone"]));
    let _hub = run_hub();
    assert_reserved("film/after-an-override");

    // Time still passes.
    commit(&a, "trailer/cut");
    // The lab does not run this hub, so it cannot ask it.
    wait_until("every workstation has reported", || {
        let mut status = rushes(&["admin", "status", "--json", "--data"]);
        let status = status.arg(studio.node("hub-1").unwrap().data).output().unwrap().stdout;
        serde_json::from_slice::<Value>(&status)
            .is_ok_and(|it| it["reservations_wait_for"] == json!([]))
    });
    a.rushes(&["reserve", "trailer", "--for", "2s"]);
    b.sync();
    wait_until("that one has ended", || tries(&b, &["reserve", "trailer", "--for", "1h"]));
}

#[test]
fn h22_a_reservation_that_ran_out_while_the_lone_replica_was_off_has_ended() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    commit(&b, "trailer/cut");
    b.rushes(&["reserve", "trailer", "--for", "1d"]);
    a.rushes(&["reserve", "film", "--for", "5s"]);
    studio.kill(&["hub-1"]).unwrap();
    std::thread::sleep(Duration::from_secs(5));
    start_and_wait(&studio, "hub-1");
    wait_until("it is online", || try_sync(&b));
    b.rushes(&["reserve", "film", "--for", "1h"]);
}

#[test]
fn an_invitation_expires_while_log_time_waits_for_a_workstation() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    commit(&a, "film/cut");
    a.rushes(&["reserve", "film", "--for", "1d"]);
    let token = studio.administer(&["invite", "--role", "store", "--for", "5s"]).unwrap();
    studio.kill(&["hub-1", &a.name]).unwrap();
    std::thread::sleep(Duration::from_secs(5));
    start_and_wait(&studio, "hub-1");
    let mut join = rushes(&["join", token.trim(), "--listen", "127.0.0.1:1", "--data"]);
    assert!(fail(join.arg(studio.scratch().join("late"))).contains("expired"));
}
