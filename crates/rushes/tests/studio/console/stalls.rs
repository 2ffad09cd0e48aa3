//! A transfer that has stopped never looks finished or idle.

use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use super::Visit;
use crate::support::*;

/// Longer than a workstation goes on reporting a read that has ended.
const LONG_AFTER: Duration = Duration::from_secs(15);

/// With a reel that takes Soho's uplink twenty seconds.
fn visit_with_a_cold_reel() -> Visit {
    let mut spec = Visit::spec();
    spec.links.uplink = Some("20mbit".parse().unwrap());
    let visit = Visit::up(spec);
    visit.b.write("film/reel", random_bytes(1, 50_000_000));
    visit.b.rushes(&["sync", ".", "--archived"]);
    visit.a.sync();
    visit.sign_in_from("hub-1");
    visit
}

fn order_a_warm(visit: &Visit) {
    visit.open("/files", "film");
    visit.click("film");
    visit.click("Warm in soho");
    visit.wait_for_text("Stop warming in soho");
}

fn assert_a_read_stalls_with(frozen: &str) {
    let visit = visit_with_a_cold_reel();
    let mut reader = Command::new("cat");
    let mut reader = reader.arg(visit.a.path("film/reel")).stdout(Stdio::null()).spawn().unwrap();
    visit.open("/transfers", " s left");
    visit.studio.pause(&[frozen]).unwrap();
    sleep(LONG_AFTER);
    let text = visit.wait_for_text("Transfers");
    visit.screenshot(&format!("stalled-{frozen}"));
    let lines = "[...document.querySelectorAll('[data-key=soho] .down polyline')]";
    let ends = format!("Math.max(...{lines}.flatMap(line => [...line.points].map(it => it.x)))");
    let right_edge = visit.evaluate(&ends).unwrap().as_f64().unwrap();
    visit.studio.resume(&[frozen]).unwrap();
    reader.kill().and_then(|()| reader.wait()).unwrap();

    assert!(text.contains("/film/reel") && text.contains("Stalled"), "{text}");
    assert!(right_edge < 395.0, "the plot goes on to {right_edge}");
    wait_until("it is over", || !visit.wait_for_text("Transfers").contains("/film/reel"));
}

#[test]
fn a_read_from_a_frozen_store_is_stalled_and_its_plot_has_a_gap() {
    assert_a_read_stalls_with("store-1");
}

#[test]
fn a_read_on_a_frozen_workstation_is_stalled_and_its_plot_has_a_gap() {
    assert_a_read_stalls_with("soho-1");
}

#[test]
fn a_warm_that_was_ordered_with_no_store_is_stalled() {
    let visit = Visit::start();
    visit.b.write("film/reel", random_bytes(1, 5_000_000));
    visit.b.rushes(&["sync", ".", "--archived"]);
    visit.sign_in_from("hub-1");
    visit.studio.kill(&["soho-1"]).unwrap();
    // An order is a commit, which needs a store. Its office hears of it with none.
    order_a_warm(&visit);
    visit.studio.kill(&["store-1"]).unwrap();
    visit.studio.start(&["soho-1"]).unwrap();
    visit.open("/transfers", "Stalled");
    sleep(LONG_AFTER);
    visit.open("/warming", "Stalled");
    assert_eq!(visit.a.status()["pulling"][0]["stalled"], true);
}

#[test]
fn a_warm_whose_office_is_cut_off_is_stalled() {
    let visit = visit_with_a_cold_reel();
    order_a_warm(&visit);
    visit.open("/warming", "to go");
    visit.studio.cut(&["soho"]).unwrap();
    sleep(LONG_AFTER);
    visit.wait_for_text("Stalled");
}

#[test]
fn t90_a_warmed_cut_shows_as_not_met_until_its_media_is_there() {
    let visit = Visit::start();
    let cut = r#"{"OTIO_SCHEMA": "Timeline.1", "tracks": {"OTIO_SCHEMA": "Stack.1", "children": [
        {"OTIO_SCHEMA": "Clip.1", "media_reference":
            {"OTIO_SCHEMA": "ExternalReference.1", "target_url": "title.png"}}]}}"#;
    visit.b.write("film/cut.otio", cut);
    visit.b.sync();
    visit.sign_in_from("hub-1");
    visit.open("/files", "film");
    visit.click("film");
    visit.click("cut.otio");
    visit.click("Warm in soho");
    visit.wait_for_text("Stop warming in soho");
    visit.open("/warming", "Not met: rushes status on soho-1 says why");
    visit.b.write("film/title.png", "title");
    visit.b.sync();
    wait_until("it is met", || !visit.wait_for_text("cut.otio").contains("Not met"));
}
