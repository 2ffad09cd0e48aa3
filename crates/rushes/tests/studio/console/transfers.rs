//! Watching the main job, over a shaped uplink.

use std::thread;
use std::time::{Duration, Instant};

use super::Visit;
use crate::support::*;

const UPLINK_BYTES_PER_S: u64 = 100_000_000 / 8;
const FRAME_BYTES: u64 = 2_000_000;
const FRAMES: u64 = 75;

fn frame(number: u64) -> String {
    format!("film/plates/sh010.{}.exr", 1001 + number)
}

fn visit_with_a_slow_uplink(soho_machines: usize) -> Visit {
    let mut spec = Studio::spec(&[("soho", soho_machines), ("leith", 1)]);
    spec.links.uplink = Some("100mbit".parse().unwrap());
    Visit::up(spec)
}

fn write_frames(author: &Workstation) {
    (0..FRAMES).for_each(|number| author.write(frame(number), random_bytes(number, FRAME_BYTES)));
}

/// Waits until `workstation` says that its office's uplink is full one way, at its true rate.
#[track_caller]
fn expect_full(workstation: &Workstation, way: &str) {
    let is_near = |rate: &Value| {
        rate.as_u64().is_some_and(|it| it.abs_diff(UPLINK_BYTES_PER_S) < UPLINK_BYTES_PER_S / 5)
    };
    wait_until("the uplink is full", || {
        let flow = workstation.status()["uplink"][way].take();
        is_near(&flow["bytes_per_s"]) && is_near(&flow["capacity_bytes_per_s"])
    });
}

#[test]
fn a_member_watches_a_crowd_pull_a_sequence_and_an_outsider_sees_only_a_full_uplink() {
    let visit = visit_with_a_slow_uplink(4);
    let Visit { studio, a, b, .. } = &visit;
    let [second, member, outsider] = [2, 3, 4].map(|n| studio.workstation(&format!("soho-{n}")));
    visit.sign_in_from("hub-1");
    write_frames(b);
    expect_full(b, "up");
    visit.wait_for_text("% of 1");
    b.rushes(&["sync", ".", "--archived"]);
    for user in [&member.user, &outsider.user] {
        studio.administer(&["admin", "user", user, "--all-projects", "off"]).unwrap();
    }
    studio.administer(&["admin", "grant", &member.user, "film", "viewer"]).unwrap();
    visit.sign_in_from(&member.name);
    visit.open("/transfers", "Nothing in your projects");
    [a, &second].iter().for_each(|reader| reader.sync());

    let play = |reader: &Workstation| {
        (0..FRAMES).for_each(|number| drop(reader.read(frame(number))));
        Instant::now()
    };
    thread::scope(|scope| {
        let players = [a, &second].map(|reader| scope.spawn(|| play(reader)));
        visit.wait_for_text("/film/plates/sh010.#.exr");
        visit.wait_for_text("Read on 2 machines");
        let pull = wait_for("a third has arrived", || {
            let pull = member.status()["pulling"][0].take();
            (pull["done_bytes"].as_u64() > Some(FRAMES * FRAME_BYTES / 3)).then_some(pull)
        });
        let promised = Instant::now() + Duration::from_secs(pull["seconds_left"].as_u64().unwrap());
        assert_eq!(pull["total_bytes"], FRAMES * FRAME_BYTES);
        let text = member.rushes(&["status"]);
        assert!(
            text.contains("sh010.#.exr, read on 2 machines") && text.contains("% full"),
            "{text}"
        );
        assert_eq!(outsider.status()["pulling"], json!([]));
        expect_full(&outsider, "down");
        visit.screenshot("transfers");
        visit.sign_in_from(&outsider.name);
        visit.open("/transfers", "% of 1");
        assert!(!visit.wait_for_text("").contains("film"));

        let ended = players.map(|player| player.join().unwrap())[0];
        let error = ended.max(promised) - ended.min(promised);
        eprintln!("{text}{pull} was wrong by {error:?}");
        assert!(error < Duration::from_secs(4), "the time left was wrong by {error:?}");
    });
    wait_until("nothing is being pulled", || member.status()["pulling"] == json!([]));
}

#[test]
fn what_is_left_to_warm_falls_and_counts_once_however_many_machines_carry_it_out() {
    let visit = visit_with_a_slow_uplink(3);
    write_frames(&visit.b);
    visit.b.rushes(&["sync", ".", "--archived"]);
    visit.sign_in_from("hub-1");
    visit.open("/files", "film");
    visit.click("film");
    visit.click("Warm in soho");
    visit.wait_for_text("Stop warming in soho");
    visit.open("/warming", "to go");

    let mut megabytes_left = Vec::new();
    wait_until("it is warm", || {
        let text = visit.wait_for_text("Under way");
        let left = text.split_once(" MB to go").and_then(|(it, _)| it.split_whitespace().last());
        megabytes_left.extend(left.map(|left| left.parse::<f64>().unwrap()));
        !text.contains("to go")
    });
    megabytes_left.dedup();
    assert!(megabytes_left.len() > 5 && megabytes_left[0] < 151.0, "{megabytes_left:?}");
    assert!(megabytes_left.is_sorted_by(|a, b| a + 1.0 > *b), "{megabytes_left:?}");
}

#[test]
fn unarchived_files_are_listed_by_name() {
    let visit = visit_with_a_slow_uplink(4);
    visit.sign_in_from("hub-1");
    visit.open("/unarchived", "Everything is archived");
    visit.a.write("film/render.mov", random_bytes(1, 100_000_000));
    visit.wait_for_text("/film/render.mov");
    visit.wait_for_text("Everything is archived");
}

#[test]
fn a_timelines_page_warms_the_frames_that_it_uses() {
    use rushes_lab::load::cut::{Format, Shot, timeline};
    let visit = Visit::start();
    (1001..1009)
        .for_each(|it| visit.b.write(format!("film/plate.{it}.dpx"), random_bytes(it, MIB)));
    visit.b.write("film/cut.otio", timeline(&[Shot { format: Format::Dpx, frames: 2..5 }], "", 8));
    visit.b.sync();
    visit.sign_in_from("hub-1");
    visit.open("/files", "film");
    ["film", "cut.otio", "Warm in soho"].into_iter().for_each(|it| visit.click(it));
    wait_until("it is warm", || visit.a.status()["warming"][0]["state"] == "ready, 3.0 MiB");
}
