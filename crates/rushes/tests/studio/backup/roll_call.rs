//! Reservations after a loss of history.

use super::*;

#[track_caller]
pub fn wait_until_all_have_reported(studio: &Studio) {
    wait_until("every workstation has reported", || {
        studio.hub_status().is_ok_and(|it| it["reservations_wait_for"] == json!([]))
    });
}

#[test]
fn h41_no_reservation_is_granted_until_all_have_reported_or_an_admin_overrules() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [a, b, gone] = ["soho-1", "soho-2", "soho-3"].map(|name| studio.workstation(name));
    commit(&a, "film/cut");
    b.sync();
    let key_file = save_recovery_key(&studio, "hub-1");
    let written = succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    a.rushes(&["reserve", "film", "--for", "1h"]);
    studio.kill(&[&a.name, &gone.name]).unwrap();
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &["--backup", written.split(' ').nth(2).unwrap()]));
    studio.start(&["hub-1"]).unwrap();
    let wait_for = |names: &[&str]| {
        wait_until(&format!("reservations wait for {names:?}"), || {
            let Ok(status) = studio.hub_status() else { return false };
            let awaited = status["reservations_wait_for"].as_array().unwrap();
            awaited.len() == names.len() && names.iter().all(|it| awaited.contains(&json!(it)))
        });
        let refusal = b.rushes_fails(&["reserve", "film", "--for", "1h"]);
        assert!(names.iter().all(|it| refusal.contains(it)), "{refusal}");
    };
    wait_for(&[&a.name, &gone.name]);

    studio.start(&[&a.name]).unwrap();
    wait_for(&[&gone.name]);
    assert!(!a.rushes(&["reservations"]).contains("film"));
    assert!(studio.administer(&["admin", "allow-reservations"]).unwrap().contains(&gone.name));
    b.rushes(&["reserve", "film", "--for", "1h"]);
}
