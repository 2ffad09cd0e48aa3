//! What the overview says under faults.

use std::time::{Duration, Instant};

use rushes_lab::studio::s3::{Minio, free_address};

use super::Visit;
use crate::support::*;

const PROMPTLY: Duration = Duration::from_secs(5);

impl Visit {
    #[track_caller]
    fn expect_promptly(&self, expected: &[&str]) -> String {
        let since = Instant::now();
        expected.iter().for_each(|text| drop(self.wait_for_text(text)));
        eprintln!("{expected:?} showed after {:?}", since.elapsed());
        assert!(since.elapsed() < PROMPTLY, "{expected:?} took {:?}", since.elapsed());
        self.wait_for_text("")
    }

    /// Three replicas, and the browser at one that does not lead.
    fn with_three_hubs() -> (Self, String, String) {
        let mut visit = Self::up(Spec { hubs: 3, ..Self::spec() });
        let leader = visit.studio.leader().unwrap();
        let mut followers = ["hub-1", "hub-2", "hub-3"].into_iter().filter(|hub| *hub != leader);
        visit.find_console_of(followers.next().unwrap());
        let other = followers.next().unwrap().into();
        visit.sign_in_from("hub-1");
        visit.wait_for_text("Healthy");
        (visit, leader, other)
    }
}

#[test]
fn frozen_nodes_and_a_cut_office_show_within_five_seconds() {
    let (visit, _, follower) = Visit::with_three_hubs();
    let frozen = ["store-1", &follower, "soho-1"];
    visit.studio.pause(&frozen).unwrap();
    let silent_hub = format!("{follower} does not answer");
    visit.expect_promptly(&["No store", "2 of 3 replicas", &silent_hub, "No machine in soho"]);
    visit.screenshot("frozen");
    visit.studio.resume(&frozen).unwrap();
    visit.wait_for_text("Healthy");

    visit.studio.cut(&["leith"]).unwrap();
    let text = visit.expect_promptly(&["Degraded", "No machine in leith answers"]);
    assert!(text.contains("Oldest unsent save\nUnknown"), "{text}");
}

#[test]
fn a_failing_bucket_shows_within_five_seconds_though_nobody_is_using_it() {
    let folder = tempfile::tempdir().unwrap();
    let address = free_address().unwrap();
    let minio = Minio::start(folder.path(), address).unwrap();
    let visit = Visit::up(Visit::spec().over_s3(address));
    visit.sign_in_from("hub-1");
    visit.wait_for_text("Healthy");
    drop(minio);
    visit.expect_promptly(&["No store", "store-1 cannot use its bucket"]);
    visit.screenshot("bucket");
    let _minio = Minio::start(folder.path(), address).unwrap();
    visit.wait_for_text("Healthy");
}

#[test]
fn a_dead_workstations_unsent_save_outlasts_the_leader_and_is_never_taken_for_none() {
    let (mut visit, leader, _) = Visit::with_three_hubs();
    visit.studio.kill(&["store-1"]).unwrap();
    visit.a.write("film/unsent", "x");
    visit.wait_for_text("on soho-1");
    visit.studio.kill(&["soho-1", &leader]).unwrap();
    let text = visit.wait_for_text(&format!("{leader} does not answer"));
    assert!(text.contains("2 of 3 replicas") && !text.contains("No machine in leith"), "{text}");
    visit.wait_for_text("on soho-1, which is offline");

    visit.studio.start(&[&leader]).unwrap();
    visit.find_console_of(&leader);
    visit.sign_in_from("hub-1");
    visit.wait_for_text("Oldest unsent save\nUnknown");
}

#[test]
fn with_no_majority_the_page_says_so_and_sign_out_still_ends_the_session() {
    let (visit, leader, follower) = Visit::with_three_hubs();
    visit.studio.pause(&[leader, follower]).unwrap();
    let since = Instant::now();
    let text = visit.wait_for_text("The hub does not answer");
    assert!(since.elapsed() < PROMPTLY && !text.contains("Healthy"), "{:?}", since.elapsed());
    visit.screenshot("no-majority");
    visit.click("Sign out");
    visit.wait_for_text("paste its code");
    assert_eq!(visit.status_of("/", None, true), 401);
}

#[test]
fn a_frozen_console_does_not_go_on_saying_healthy() {
    let visit = Visit::start();
    visit.sign_in_from("hub-1");
    visit.wait_for_text("Healthy");
    visit.studio.pause(&["hub-1"]).unwrap();
    assert!(!visit.expect_promptly(&["This console does not answer"]).contains("Healthy"));
    visit.studio.resume(&["hub-1"]).unwrap();
    visit.wait_for_text("Healthy");
}
