//! G4: what a purge reaches, and whether its report is true.

use std::process::Command;
use std::sync::mpsc;

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

const PURGE: [&str; 5] = ["admin", "purge", "film", "--now", "--yes"];

fn with_deleted_film(adjust: impl FnOnce(Spec) -> Spec) -> Years {
    let it = Years::up(adjust);
    it.save(PLATE, 1);
    it.b.sync();
    assert!(it.b.read(PLATE) == footage(1));
    it.a.shell("rm -r film");
    it.a.sync();
    it
}

#[test]
fn e29_a_purge_outlasts_a_throttled_listing() {
    let s3 = S3::start().unwrap();
    let it = with_deleted_film(|spec| spec.over_s3(s3.proxy.address));
    let (tell, told) = mpsc::channel();
    let mut tell = Some(tell);
    s3.proxy.set(move |request| {
        let is_listing = request.contains("list-type") && request.contains("ended");
        let Some(tell) = tell.take_if(|_| is_listing) else { return AT_ONCE };
        tell.send(()).unwrap();
        Treatment::refusal(503, "SlowDown")
    });
    it.studio.administer(&PURGE).unwrap();
    told.try_recv().unwrap();
}

#[test]
fn e30_a_purge_whose_delete_got_404_fails_and_the_next_deletes_its_blocks() {
    let s3 = S3::start().unwrap();
    let it = with_deleted_film(|spec| spec.over_s3(s3.proxy.address));
    let (mut is_doomed, mut refusal) = (false, Some(Treatment::refusal(404, "NotFound")));
    s3.proxy.set(move |request| {
        is_doomed |= request.starts_with("PUT") && request.contains("/doomed/");
        refusal.take_if(|_| is_doomed && request.contains("?delete")).unwrap_or(AT_ONCE)
    });
    assert!(format!("{:#}", it.studio.administer(&PURGE).unwrap_err()).contains("not delete"));
    assert!(it.admin(&PURGE[1..])["round"]["deleted_bytes"].as_u64() >= Some(6 * MIB));
}

#[test]
fn limit_u7_a_purge_leaves_workstations_caches_and_the_hubs_log_and_its_report_says_so() {
    let it = with_deleted_film(|spec| spec);
    let said = it.studio.administer(&PURGE).unwrap();
    let (_, unreached) = said.split_once("A purge does not reach:").unwrap();
    assert!(unreached.contains("workstations' caches") && unreached.contains("the hub's log"));
    it.b.sync();
    let cache = it.studio.node("leith-1").unwrap().data.join("cache");
    let used = succeed(Command::new("du").arg("-sm").arg(cache));
    assert!(used.split_whitespace().next().unwrap().parse::<u64>().unwrap() >= 6);
}

#[test]
fn e32_a_purge_does_not_keep_a_recorder_waiting_for_its_checkpoints() {
    use std::io::Write;
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir live film");
    it.a.rushes(&["live", "live"]);
    it.a.sync();
    let (mut recorder, mut length) =
        (std::fs::File::create(it.a.path("live/match.ts")).unwrap(), 0);
    for mib in [40, 1, 2, 3] {
        recorder.write_all(&random_bytes(mib + 9, mib * MIB)).unwrap();
        length += mib * MIB;
        let has_grown = || it.b.path("live/match.ts").metadata().is_ok_and(|it| it.len() == length);
        wait_until("the checkpoint shows", has_grown);
    }
    std::fs::remove_dir(it.a.path("film")).unwrap();
    wait_until("it is deleted", || !it.b.path("film").exists());
    it.admin(&PURGE[1..]);
    drop(recorder);
    it.a.rushes(&["sync", ".", "--archived"]);
    it.admin(&["verify"]);
}

#[test]
fn e26_a_purge_finds_its_lines_in_the_audit_whatever_has_been_renamed() {
    let it = Years::up(|spec| spec);
    for file in ["untitled/reel/SECRET.mov", "job/KEPT.mov", "job/SECRET-moved.mov"] {
        [1, 2].into_iter().for_each(|seed| it.save(file, seed));
        it.a.rushes(&["restore", file, "--version", "1"]);
        it.a.rushes(&["reserve", file, "--for", "1h"]);
        it.a.rushes(&["release", file]);
    }
    it.a.shell("mv untitled film; mv job/SECRET-moved.mov film; mv job job-1; mkdir job");
    it.a.rushes(&["snapshot", "film", "--name", "SECRET twist"]);
    it.a.sync();
    it.a.shell("rm -r film job");
    it.a.sync();
    let count = |word| it.admin(&["audit"]).to_string().matches(word).count();
    let kept = count("KEPT");
    ["job", "film"].into_iter().for_each(|name| _ = it.admin(&["purge", name, "--now", "--yes"]));
    assert_eq!((count("SECRET"), count("KEPT")), (0, kept));
}

#[test]
fn e35_what_a_stopped_store_was_writing_goes_in_a_week_or_with_a_purge() {
    use std::time::{Duration, SystemTime};
    let it = with_deleted_film(|spec| spec);
    let top = it.studio.node("store-1").unwrap().bucket().join("v1");
    std::fs::create_dir_all(top.join("blocks/00")).unwrap();
    let (now, hours) = (SystemTime::now(), Duration::from_hours);
    let left = [
        (format!("blocks/00/{:064x}#71", 1), now - hours(200)),
        (format!("blocks/00/{:064x}#72", 2), now - hours(1)),
        ("objects/backup#73".into(), now - hours(1)),
        (format!("blocks/00/{:064x}#74", 3), now + hours(1)),
        ("notes#draft".into(), now - hours(200)),
    ];
    for (name, time) in &left {
        std::fs::File::create(top.join(name)).unwrap().set_modified(*time).unwrap();
    }
    let present = || left.each_ref().map(|(name, _)| top.join(name).exists());
    it.admin(&["purge", "film"]);
    it.admin(&["collect"]);
    assert_eq!(present(), [false, true, true, true, true]);
    it.admin(&PURGE[1..]);
    assert_eq!(present(), [false, false, false, true, true]);
}

#[test]
fn e50_backups_that_cannot_be_destroyed_are_named_by_the_report_and_the_status() {
    let s3 = S3::start().unwrap();
    let it = with_deleted_film(|spec| spec.over_s3(s3.proxy.address));
    it.studio.administer(&["hub", "backup"]).unwrap();
    s3.proxy.set(|request| match request.contains("/objects/") && !request.starts_with("GET") {
        true => Treatment::refusal(403, "AccessDenied"),
        false => AT_ONCE,
    });
    let not_erased = || it.admin(&PURGE[1..])["not_erased"].to_string();
    let still_in = || it.admin(&["status"])["purged_names_still_in"].to_string();
    assert!(not_erased().contains("older backups"));
    wait_until("the status says why", || still_in().contains("FAILED to destroy"));
    assert!(not_erased().contains("FAILED to destroy"));
    s3.proxy.set(|_| AT_ONCE);
    wait_until("all is erased", || still_in() == "[]");
    assert_eq!(not_erased(), "[]");
}

#[test]
fn e50_the_report_names_a_stopped_replica_and_another_projects_snapshot() {
    let it = Years::up(|spec| Spec { hubs: 3, ..spec });
    it.save("ad/spot.mov", 1);
    it.a.rushes(&["snapshot", "ad", "--name", "lock"]);
    for step in ["mkdir film; mv ad/spot.mov film", "rm -r film"] {
        it.a.shell(step);
        it.a.sync();
    }
    it.studio.stop(&["hub-3"]).unwrap();
    let said = it.studio.administer(&PURGE).unwrap();
    let stopped = format!("the replica at {}", it.studio.node("hub-3").unwrap().address);
    assert!(said.contains("the snapshot \"lock\" of /ad") && said.contains(&stopped), "{said}");
}
