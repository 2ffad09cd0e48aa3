//! A lone replica whose clock was wrong.

use std::process::Command;

use super::*;
use crate::backup::{restore, save_recovery_key};

#[test]
fn log_time_comes_back_once_a_clock_that_was_ahead_is_corrected() {
    let (studio, a, b) = Studio::pair();
    commit(&a, "film/cut");
    // An override is logged at the time that its clock says.
    studio.stop(&["hub-1"]).unwrap();
    let script = r#"LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) exec "$@""#;
    let mut ahead = Command::new("bash");
    ahead.args(["-c", script, "-", RUSHES, "hub", "override", "--alone", "--others-are-gone"]);
    ahead.arg("--data").arg(studio.node("hub-1").unwrap().data);
    succeed(ahead.envs([("FAKETIME", "+30d"), ("DONT_FAKE_MONOTONIC", "1")]));
    start_and_wait(&studio, "hub-1");

    let reserve = |desk: &Workstation| {
        let mut command = rushes(&["reserve", "film/cut", "--for", "2s"]);
        command.current_dir(&desk.mount).output().unwrap().status.success()
    };
    a.sync();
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
