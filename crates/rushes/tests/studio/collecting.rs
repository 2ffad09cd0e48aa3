//! G1 to G3 and G5: retention, holds and the collector, on a folder and on MinIO.

pub mod holding;
mod mix;
mod window;

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;

use rushes_lab::studio::calendar::Calendar;
use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};
use serde_json::Value;

use crate::support::*;

pub const PLATE: &str = "film/plate.mov";

/// A studio whose hub's days pass on command. A is in one office, and B in another.
pub struct Years {
    pub studio: Studio,
    pub a: Workstation,
    pub b: Workstation,
    pub calendar: Calendar,
}

pub fn footage(seed: u64) -> Vec<u8> {
    random_bytes(seed, 6 * MIB)
}

impl Years {
    pub fn up(adjust: impl FnOnce(Spec) -> Spec) -> Self {
        Self::up_after(adjust, |_| Ok(()))
    }

    pub fn up_after(
        adjust: impl FnOnce(Spec) -> Spec,
        prepare: impl FnOnce(&rushes_lab::Lab) -> anyhow::Result<()>,
    ) -> Self {
        let mut spec = adjust(Studio::spec(&[("soho", 1), ("leith", 1)]));
        let calendar = Calendar::for_hubs_of(&mut spec).unwrap();
        let studio = Studio::up_after(&spec, prepare);
        Self { a: studio.workstation("soho-1"), b: studio.workstation("leith-1"), studio, calendar }
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = rushes(&["admin"]);
        command.args(arguments).arg("--data").arg(self.studio.node("hub-1").unwrap().data);
        command
    }

    #[track_caller]
    pub fn admin(&self, arguments: &[&str]) -> Value {
        let (hub, mut command) = (self.studio.node("hub-1").unwrap(), self.command(arguments));
        let printed = self.studio.run_on(&hub, command.arg("--json"), 2 * PATIENCE).unwrap();
        serde_json::from_str(&printed).unwrap()
    }

    pub fn retain_a_week(&self) -> Value {
        self.admin(&["retain", "film", "--versions", "7d", "--trash", "1 week"])
    }

    pub fn save(&self, path: &str, seed: u64) {
        self.a.write(path, footage(seed));
        self.a.rushes(&["sync", ".", "--archived"]);
    }

    /// Until every workstation that can has moved its hold on, which leaves only `holders`.
    #[track_caller]
    pub fn pass(&self, days: u32, holders: &[&str]) {
        self.calendar.pass(days).unwrap();
        self.admin(&["collect"]);
        wait_until("the holds have moved on", || {
            let preview = self.admin(&["collect", "--dry-run"]);
            preview["held"].as_object().unwrap().keys().eq(holders)
        });
    }

    pub fn bucket_mib(&self) -> u64 {
        let bucket = self.studio.node("store-1").unwrap().bucket();
        let mut find = Command::new("find");
        find.arg(bucket).args([
            "-type",
            "f",
            "-regex",
            r".*/v1/\(blocks\|spare\)/.*",
            "-printf",
            "%s\n",
        ]);
        succeed(&mut find).lines().map(|it| it.parse::<u64>().unwrap()).sum::<u64>() / MIB
    }
}

#[test]
fn g1_nothing_goes_until_a_week_after_a_retention_is_set_and_then_only_what_is_past_it() {
    let it = Years::up(|spec| spec);
    for (path, seed) in
        [(PLATE, 1), (PLATE, 2), (PLATE, 3), ("film/gone.mov", 4), ("ad/same.mov", 2)]
    {
        it.save(path, seed);
    }
    it.a.shell("rm film/gone.mov ad/same.mov");
    it.a.sync();
    it.pass(30, &[]);
    assert_eq!(
        (it.admin(&["collect"])["deleted_objects"].as_u64(), it.bucket_mib()),
        (Some(0), 24)
    );
    assert!(fail(&mut it.command(&["retain", "film", "--versions", "1h"])).contains("a week"));

    assert!(it.retain_a_week()["starts"].is_string());
    it.pass(6, &[]);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 0);
    it.pass(2, &[]);
    assert_eq!(it.admin(&["collect"])["indexes_read"], 0, "it remembers what it has read");
    assert_eq!(it.bucket_mib(), 12);
    let kinds = Vec::from_iter(it.b.history(PLATE).iter().map(|it| it["kind"].clone()));
    assert_eq!(kinds, ["expired", "expired", "saved"]);
    assert!(it.b.rushes_fails(&["restore", PLATE, "--version", "1"]).contains("expired"));
    assert_eq!(it.b.json(&["trash", "film"]), serde_json::json!([]));
    it.b.rushes(&["restore", "ad/same.mov", "--version", "1"]);
    assert!(it.b.read(PLATE) == footage(3) && it.b.read("ad/same.mov") == footage(2));

    it.save(PLATE, 1);
    it.admin(&["collect"]);
    it.admin(&["verify"]);
    it.b.sync();
    assert!(it.b.read(PLATE) == footage(1));
}

#[test]
fn g2_bytes_that_are_saved_again_outlast_a_killed_collectors_late_delete() {
    let s3 = S3::start().unwrap();
    let it = Years::up(|spec| spec.over_s3(s3.proxy.address));
    it.save(PLATE, 1);
    it.save(PLATE, 2);
    it.retain_a_week();
    it.pass(10, &[]);

    let ((has_set_out, set_out), (release, released)) = (mpsc::channel(), mpsc::channel());
    let (mut is_doomed, mut released) = (false, Some(released));
    s3.proxy.set(move |request| {
        is_doomed |= request.starts_with("PUT") && request.contains("/doomed/");
        let is_delete = request.starts_with("DELETE") || request.contains("?delete");
        let Some(released) = released.take_if(|_| is_doomed && is_delete) else { return AT_ONCE };
        has_set_out.send(request.to_owned()).unwrap();
        Treatment::Await(released)
    });
    let mut asking = it.command(&["collect"]).stdout(Stdio::null()).spawn().unwrap();
    let late = set_out.recv_timeout(PATIENCE).unwrap();
    it.studio.crash_and_restart("store-1");
    assert!(asking.wait().unwrap().success());
    it.admin(&["collect"]);

    it.save("film/again.mov", 1);
    s3.proxy.take_answered();
    release.send(()).unwrap();
    wait_until("the DELETE lands", || s3.proxy.take_answered().iter().any(|it| it.request == late));
    it.studio.kill(&["soho-1"]).unwrap();
    it.admin(&["verify"]);
    it.b.sync();
    assert!(it.b.read("film/again.mov") == footage(1));
}

#[test]
fn g2_lan_first_saves_of_expired_bytes_commit_whole_while_rounds_run_in_two_stores() {
    let offices = Spec::new(&[("soho", 4), ("leith", 1)]).offices;
    let it = Years::up(|spec| Spec { offices, stores: 2, ..spec });
    let renders = [1, 2].map(|seed| random_bytes(seed, 40 * MIB));
    it.save(PLATE, 0);
    it.retain_a_week();
    for render in renders.iter().cycle().take(5) {
        it.pass(8, &[]);
        let mut round = it.command(&["collect"]).stdout(Stdio::null()).spawn().unwrap();
        it.a.write(PLATE, render);
        it.a.rushes(&["sync", ".", "--archived"]);
        assert!(round.wait().unwrap().success());
        it.admin(&["verify"]);
    }
    // Version 4 has the content of the last save. If its author renews while sending that, the
    // version outlasts the round, and is then either held by that author or due.
    let left = it.admin(&["collect", "--dry-run"]);
    let is_spared = left["held"]["soho-1"]["versions"] == 1 || left["expiring"]["versions"] == 1;
    let assert_oldest_kept = |version: u64| {
        // The hub may have forgotten the first rows by now.
        let history = it.b.history(PLATE);
        let oldest_kept = history.iter().find(|it| it["kind"] != "expired").unwrap();
        assert_eq!(oldest_kept["version"], version, "{left}: {history:?}");
    };
    if is_spared {
        assert_oldest_kept(4);
        // Until it restarts, it holds the versions that it has just shown.
        it.studio.stop(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
        it.pass(0, &[]);
        it.admin(&["collect"]);
    }
    assert_oldest_kept(5);
    it.b.sync();
    assert!(it.b.read(PLATE) == renders[0]);
}

#[test]
fn g3_a_laptop_that_was_away_for_months_still_has_what_its_edit_inherits() {
    let it =
        Years::up(|spec| Spec { links: Links { namespaces: true, ..Links::default() }, ..spec });
    it.save(PLATE, 1);
    it.retain_a_week();
    it.b.sync();
    let plate = File::options().read(true).write(true).open(it.b.path(PLATE)).unwrap();
    it.studio.go_offline(&it.b);
    plate.write_all_at(&[7; 4096], 0).unwrap();
    drop(plate);
    it.studio.stop(&["leith-1"]).unwrap();

    it.pass(3, &[]);
    it.pass(3, &[]);
    it.save(PLATE, 2);
    it.save(PLATE, 3);
    it.pass(60, &["leith-1"]);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 1, "it never saw the second");
    it.studio.heal(&["leith-1"]).unwrap();
    it.studio.start(&["leith-1"]).unwrap();
    it.b.sync();
    it.pass(1, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.a.history(PLATE)[0]["kind"], "expired");
    it.admin(&["verify"]);
    let side = fs::read(it.a.conflicts()[0]["sides"][0]["file"].as_str().unwrap()).unwrap();
    assert!(side[..4096] == [7; 4096] && side[4096..] == footage(1)[4096..]);
}

#[test]
fn an_open_file_and_a_folder_that_was_last_listed_long_ago_are_held_only_as_long_as_need_be() {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    it.save("film/old/take.mov", 2);
    it.retain_a_week();
    it.b.sync();
    assert_eq!(names_in(it.b.path("film/old")), ["take.mov"]);
    it.studio.crash_and_restart("leith-1");
    let mut open = File::open(it.b.path(PLATE)).unwrap();
    it.save(PLATE, 3);
    it.save("film/old/take.mov", 3);
    it.pass(30, &["leith-1"]);
    let expiring = || it.admin(&["collect", "--dry-run"])["expiring"]["versions"] == 1;
    wait_until("only the open one is held", expiring);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 1);
    let mut bytes = Vec::new();
    open.read_to_end(&mut bytes).unwrap();
    assert!(bytes == footage(1));
    drop(open);
    wait_until("it has gone too", || it.admin(&["collect"])["expired_versions"] == 1);
    assert_eq!(it.bucket_mib(), 6);
}

#[test]
fn a_tree_that_cannot_be_read_stops_all_deleting_until_an_admin_abandons_it() {
    let it = Years::up(|spec| spec);
    it.save("ad/lost.mov", 9);
    it.a.shell("rm ad/lost.mov");
    it.a.sync();
    it.studio.kill(&["soho-1"]).unwrap();
    fs::remove_dir_all(it.studio.node("store-1").unwrap().bucket().join("v1/blocks")).unwrap();
    for seed in [1, 2] {
        it.b.write(PLATE, footage(seed));
        it.b.rushes(&["sync", ".", "--archived"]);
    }
    it.retain_a_week();
    it.studio.kill(&["leith-1"]).unwrap();
    for name in ["soho-1", "leith-1"] {
        wait_until("it is given up", || {
            it.command(&["let-go", name]).output().unwrap().status.success()
        });
    }
    it.calendar.pass(10).unwrap();
    assert!(fail(&mut it.command(&["collect"])).contains("/ad/lost.mov version 1"));
    assert_eq!(it.bucket_mib(), 12);
    it.admin(&["collect", "--abandon-unreadable"]);
    assert_eq!(it.bucket_mib(), 6);
}

#[test]
fn g5_a_full_bucket_is_collected_and_the_save_that_was_waiting_commits() {
    let it = Years::up_after(|spec| spec, |lab| lab.limit_disk("store-1", 40 * MIB));
    (1..=4).for_each(|seed| it.save(PLATE, seed));
    it.retain_a_week();
    let reel = random_bytes(5, 20 * MIB);
    it.b.write("ad/reel.mov", &reel);
    let log = it.studio.node("store-1").unwrap().log;
    wait_until("the bucket is full", || fs::read_to_string(&log).unwrap().contains("No space"));
    let filler = it.studio.node("store-1").unwrap().disk().join("filler");
    assert!(fs::write(filler, &reel).is_err());
    it.pass(10, &[]);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 3);
    sync(&it.b, &it.a);
    assert!(it.a.read("ad/reel.mov") == reel);
}

#[test]
fn a_disk_from_before_what_the_hub_has_forgotten_repeats_nothing_and_raises_no_alarm() {
    let it =
        Years::up(|spec| Spec { links: Links { namespaces: true, ..Links::default() }, ..spec });
    (1..=3).for_each(|seed| it.save(PLATE, seed));
    it.retain_a_week();
    it.studio.go_offline(&it.a);
    it.a.write("film/note.txt", "once");
    it.studio.stop(&["soho-1"]).unwrap();
    it.studio.back_up_disk("soho-1").unwrap();
    it.studio.heal(&["soho-1"]).and_then(|()| it.studio.start(&["soho-1"])).unwrap();
    it.a.sync();
    it.a.shell("rm film/note.txt");
    it.a.rushes(&["sync", ".", "--archived"]);
    (0..5).for_each(|_| it.pass(8, &[]));
    wait_until("it has forgotten", || {
        it.b.history(PLATE).len() == 2 && !it.admin(&["audit"]).to_string().contains("note.txt")
    });

    it.studio.crash_and_restart("hub-1");
    it.studio.roll_back_disk("soho-1").and_then(|()| it.studio.start(&["soho-1"])).unwrap();
    sync(&it.a, &it.b);
    assert!([&it.a, &it.b].iter().all(|desk| names_in(desk.path("film")) == ["plate.mov"]));
    assert!(!it.a.status().to_string().contains("gone back"));
    it.admin(&["verify"]);
}

#[test]
fn e48_a_daily_term_outlasts_a_term_for_versions_that_was_as_long() {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    let daily_days = |flag, term| {
        it.admin(&["retain", "film", flag, term])["daily_seconds"].as_u64().map(|it| it / 86_400)
    };
    assert_eq!(["60d", "30d"].map(|term| daily_days("--versions", term)), [Some(60), Some(30)]);
    for (daily, days) in [("90d", Some(90)), ("forever", None)] {
        for versions in ["90d", "120d", "forever"] {
            assert_eq!(daily_days("--daily", daily), days);
            daily_days("--versions", versions);
            assert_eq!(daily_days("--versions", "30d"), days, "{daily} after {versions}");
        }
    }
    assert_eq!(daily_days("--daily", "7d"), Some(30));
}
