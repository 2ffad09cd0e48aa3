//! The disks of a studio that a released binary ran, and that was killed in the middle of its work.
//! `make`, beside this, says what was done in it.

/// Makes a module of tests for each release, in which each of these functions gets its archive.
macro_rules! for_each_release {
    ({ $($release:ident: $archive:literal),+ $(,)? } $tests:tt) => {
        $(mod $release { for_each_release!($archive $tests); })+
    };
    ($archive:literal [$($test:ident),+ $(,)?]) => {
        $(#[test]
        fn $test() {
            super::$test($archive);
        })+
    };
}

mod keeping;
mod saves;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use nix::sched::{CloneFlags, unshare};

use crate::hub_faults::hub_command;
use crate::support::*;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/studio/released");
const HUB_AND_STORE: [&str; 4] = ["hub-1", "hub-2", "hub-3", "store-1"];
const SOHO: [&str; 4] = ["soho-1", "soho-2", "soho-3", "soho-4"];
const PLATE: &str = "film/plates/plate";

// One for each edition of the hub's rules. The first has version 1 of the queue and the log.
for_each_release!({
    of_0_1_0: "0.1.0.tar.xz",
    of_55cb1c2: "55cb1c2.tar.xz",
    of_8cbe9d0: "8cbe9d0.tar.xz",
    of_87b3e4c: "87b3e4c.tar.xz",
    of_01544c6b: "01544c6b.tar.xz",
    of_e083d0a1: "e083d0a1.tar.xz",
    of_990f25c7: "990f25c7.tar.xz",
    of_85c44137: "85c44137.tar.xz",
} [
    a_released_hub_and_store_open_whole_and_take_the_released_queues,
    a_released_workstation_opens_whole_with_no_network,
    a_released_office_archives_the_render_of_an_author_who_never_returns,
    a_released_backup_restores_with_its_recovery_key,
]);
for_each_release!({
    staged_by_8cbe9d0: "8cbe9d0.tar.xz",
    staged_by_87b3e4c: "87b3e4c.tar.xz",
    staged_by_01544c6b: "01544c6b.tar.xz",
    staged_by_e083d0a1: "e083d0a1.tar.xz",
    staged_by_990f25c7: "990f25c7.tar.xz",
    staged_by_85c44137: "85c44137.tar.xz",
} [an_author_archives_its_render_in_the_released_cuts_when_every_block_is_lost]);
for_each_release!({
    logged_by_e083d0a1: "e083d0a1.tar.xz",
    logged_by_990f25c7: "990f25c7.tar.xz",
    logged_by_85c44137: "85c44137.tar.xz",
} [a_released_part_sent_upload_and_unrecorded_change_reach_the_bucket]);

/// Whether its hub knows where each data folder ran. Unpacked anywhere else, one that holds a
/// reservation is then kept out until that is broken.
fn has_homes(archive: &str) -> bool {
    ["01544c6b", "e083d0a1", "990f25c7", "85c44137"]
        .iter()
        .any(|release| archive.starts_with(release))
}

fn released_studio(archive: &str) -> Studio {
    studio_from(archive, &Spec { hubs: 3, ..Studio::spec(&[("soho", 4), ("leith", 2)]) })
}

/// A stopped studio with the archive's disks.
fn studio_from(archive: &str, spec: &Spec) -> Studio {
    // Addresses are part of what is stored, so each test needs a loopback network of its own.
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    succeed(Command::new("ip").args(["link", "set", "lo", "up"]));
    let studio = Studio::up(spec);
    studio.wipe(&studio.state().unwrap().nodes).unwrap();
    fs::remove_dir_all(studio.node("store-1").unwrap().bucket()).unwrap();

    let read_plan = || -> Value {
        serde_json::from_slice(&fs::read(studio.dir().join("lab.json")).unwrap()).unwrap()
    };
    let mut plan = read_plan();
    succeed(
        Command::new("tar").args(["-xf", &format!("{FOLDER}/{archive}")]).current_dir(studio.dir()),
    );
    let released = read_plan();
    for (index, node) in plan["nodes"].as_array_mut().unwrap().iter_mut().enumerate() {
        node["address"] = released["nodes"][index]["address"].clone();
    }
    fs::write(studio.dir().join("lab.json"), plan.to_string()).unwrap();
    // A folder that a numbered release has run is converted only when that is asked for.
    for node in studio.state().unwrap().nodes.iter().filter(|it| it.data.join("release").exists()) {
        let release = rushes_release::number().to_string();
        succeed(rushes(&["use-release", &release, "--data"]).arg(&node.data));
    }
    studio
}

/// It has never been used, so it shows what the hub and the store hold.
fn newcomer(studio: &Studio, name: &str) -> Workstation {
    studio.start(&[name]).unwrap();
    let newcomer = studio.workstation(name);
    newcomer.sync();
    newcomer
}

/// Replaces the replicas with one that has the backup, and starts it and the store.
fn restore_hub(studio: &Studio, replicas: &[&str]) {
    studio.wipe(replicas).unwrap();
    studio.start(&["store-1"]).unwrap();
    let [hub, store] =
        ["hub-1", "store-1"].map(|name| studio.node(name).unwrap().address.to_string());
    let mut restore =
        hub_command(studio, "hub-1", &["restore", "--store", &store, "--listen", &hub]);
    succeed(restore.arg("--key-file").arg(studio.dir().join("recovery-key")));
    studio.start(&["hub-1"]).unwrap();
}

fn lines(word: &str, length: usize) -> Vec<u8> {
    format!("{word}\n").bytes().cycle().take(length).collect()
}

#[track_caller]
fn assert_has_the_backed_up_history(on: &Workstation) {
    assert_eq!(story(on, "film/cut"), ["one", "two", "three"]);
    assert_eq!(story(on, "film/scene"), ["v1", "v2", "side:stale"]);
    assert_conflict(&[on], "film/scene", "v2", &["stale"]);
    assert!(on.read("film/link") == lines("plates", 3_000_000));
    assert_eq!(fs::metadata(on.path(PLATE)).unwrap().mode() & 0o777, 0o751);
    assert_eq!(on.shell(&format!("getfattr --only-values -n user.camera {PLATE}")), "alexa");
    assert!(on.path("film/Schnitt für Köln").is_dir());
    assert_eq!(on.json(&["reservations"])[0]["workstation"], "leith-1");
    assert_eq!(errno(fs::write(on.path("film/grade/look"), "intruding")), libc::EBUSY);
    on.rushes(&["restore", "film/trashed"]);
    assert_eq!(on.text("film/trashed"), "trashed");
}

#[track_caller]
fn assert_has_the_offline_work(on: &Workstation) {
    let names = ["notes", "new-name", "rewritten", "draft", "last"];
    let texts = names.map(|name| on.text(format!("film/{name}")));
    assert_eq!(texts, ["v3", "v1", "v1", "unsent", "last"]);
    assert!(on.read("film/staged") == lines("staged", 2_500_000));
    assert!(on.read("film/logged") == lines("logged", 1_500_000));
    let mut patched = lines("plates", 3_000_000);
    patched[2_000_000..][..5].copy_from_slice(b"patch");
    assert!(on.read(PLATE) == patched);
    assert!(!on.path("film/old-name").exists() && !on.path("film/doomed").exists());
}

fn a_released_hub_and_store_open_whole_and_take_the_released_queues(archive: &str) {
    let studio = released_studio(archive);
    studio.start(&HUB_AND_STORE).unwrap();
    studio.wait_for_voters().unwrap();
    let reader = newcomer(&studio, "leith-2");
    assert_has_the_backed_up_history(&reader);
    assert!(reader.path("film/only-in-the-log").is_dir());
    // The hub's time is still that of the archive, decades ahead.
    let token = studio.administer(&["invite", "--office", "soho", "--for", "36500d"]).unwrap();
    succeed(rushes(&["join", &token, "--name", "late", "--data"]).arg(studio.scratch()));

    studio.start(&[&SOHO[..], &["leith-1"]].concat()).unwrap();
    for author in &SOHO[..2] {
        studio.workstation(author).rushes(&["sync", "--archived", "--timeout", "1m"]);
    }
    let (laptop, mut reserved) = (studio.workstation("leith-1"), "reserved");
    if has_homes(archive) {
        wait_until("it is kept out", || {
            laptop.status()["offline_reason"].to_string().contains("moved")
        });
        studio.administer(&["admin", "break", "/film/grade"]).unwrap();
        reserved = "side:reserved";
    }
    sync(&laptop, &reader);
    assert_eq!(story(&reader, "film/grade/look"), ["v1", reserved]);
    assert!(reader.read("film/render") == lines("render", 12_000_000));
    assert_has_the_offline_work(&reader);
    assert_eq!(story(&reader, "film/notes"), ["v1", "v2", "v3"]);
    assert_eq!(story(&reader, "film/disputed"), ["v1", "v2", "side:offline"]);
    assert_eq!(story(&reader, "film/rewritten"), ["v1", "unfinished:half"]);
    let files = reader.shell(r"find film -type f ! -name '*(conflict*' -printf '%s\n'");
    let bytes: u64 = files.lines().map(|it| it.parse::<u64>().unwrap()).sum();
    assert_eq!(reader.json(&["usage", "film"])["current_bytes"], bytes);
    assert_eq!(reader.json(&["find", "--name", "CUT"]), json!([reader.path("film/cut")]));
}

fn a_released_workstation_opens_whole_with_no_network(archive: &str) {
    let studio = released_studio(archive);
    let laptop = studio.workstation("leith-1");
    let exported = studio.scratch().join("exported");
    succeed(rushes(&["export-queue", "--data"]).args([&laptop.data, &exported]));
    assert!(fs::read(exported.join("film/staged")).unwrap() == lines("staged", 2_500_000));

    studio.start(&[&laptop.name]).unwrap();
    assert_has_the_offline_work(&laptop);
    assert_eq!(laptop.text("film/grade/look"), "reserved");
    assert_eq!([laptop.text("film/cut"), laptop.text("film/disputed")], ["three", "offline"]);
    assert_eq!(laptop.json(&["reservations"])[0]["mine"], true);
    assert!(laptop.status()["pins"].to_string().contains("leith-1/film\""));
}

fn a_released_office_archives_the_render_of_an_author_who_never_returns(archive: &str) {
    let studio = released_studio(archive);
    studio.start(&[&HUB_AND_STORE[..], &SOHO[1..]].concat()).unwrap();
    let reader = newcomer(&studio, "leith-2");
    wait_until("the render is archived", || {
        reader.json(&["copies", "film/render"])["archived"] == true
    });
    assert!(reader.read("film/render") == lines("render", 12_000_000));
}

fn an_author_archives_its_render_in_the_released_cuts_when_every_block_is_lost(archive: &str) {
    let studio = released_studio(archive);
    let author = studio.workstation("soho-1");
    fs::remove_dir_all(author.data.join("cache/blocks")).unwrap();
    studio.start(&[&HUB_AND_STORE[..], &SOHO[..1]].concat()).unwrap();
    // It first gives the holders a minute.
    author.rushes(&["sync", "--archived", "--timeout", "100s"]);
    studio.wipe(&SOHO).unwrap();
    assert!(newcomer(&studio, "leith-2").read("film/render") == lines("render", 12_000_000));
}

fn a_released_part_sent_upload_and_unrecorded_change_reach_the_bucket(archive: &str) {
    let studio = released_studio(archive);
    // The folder's author stays away, so only the replicas' logs have it.
    studio.start(&[&HUB_AND_STORE[..], &["soho-2"]].concat()).unwrap();
    studio.workstation("soho-2").rushes(&["sync", "--archived", "--timeout", "1m"]);
    studio.wipe(&SOHO).unwrap();
    studio.stop(&["store-1"]).unwrap();
    restore_hub(&studio, &HUB_AND_STORE[..3]);

    let reader = newcomer(&studio, "leith-2");
    assert!(reader.path("film/unrecorded").is_dir());
    let parts = (1..=6).flat_map(|part| lines(&format!("part {part}"), 1_000_000));
    assert!(reader.read("film/part-sent").into_iter().eq(parts));
    assert_eq!(reader.history("film/part-sent").len(), 1);
}

fn a_released_backup_restores_with_its_recovery_key(archive: &str) {
    let studio = released_studio(archive);
    restore_hub(&studio, &HUB_AND_STORE[..3]);
    assert_has_the_backed_up_history(&newcomer(&studio, "leith-2"));
}

#[test]
fn h81_a_released_log_carries_its_backup_on_though_the_register_cannot_be_read() {
    let studio = released_studio("01544c6b.tar.xz");
    let objects = studio.node("store-1").unwrap().bucket().join("v1/objects");
    // The backup that remains is from before any work.
    for name in
        names_in(&objects).iter().filter(|it| it.contains("recent") || it.contains("register"))
    {
        fs::write(objects.join(name), "unreadable").unwrap();
    }
    restore_hub(&studio, &HUB_AND_STORE[..3]);
    let reader = newcomer(&studio, "leith-2");
    assert_eq!(story(&reader, "film/cut"), ["one", "two", "three"]);
    assert_eq!(reader.json(&["reservations"])[0]["workstation"], "leith-1");
}

#[test]
fn a_released_replica_is_overridden_with_all_of_its_log_and_can_then_be_restored() {
    let studio = released_studio("01544c6b.tar.xz");
    studio.start(&["store-1"]).unwrap();
    succeed(&mut hub_command(&studio, "hub-1", &crate::hub_faults::ALONE));
    studio.stop(&["store-1"]).unwrap();
    restore_hub(&studio, &HUB_AND_STORE[..3]);
    let reader = newcomer(&studio, "leith-2");
    assert_has_the_backed_up_history(&reader);
    assert!(reader.path("film/only-in-the-log").is_dir());
}

#[test]
fn h129_an_export_leaves_an_earlier_releases_queue_as_it_is() {
    let studio = released_studio("01544c6b.tar.xz");
    let (data, exported) = (studio.workstation("leith-1").data, studio.scratch().join("exported"));
    let before = fs::read(data.join("queue.db")).unwrap();
    succeed(rushes(&["export-queue", "--data"]).args([&data, &exported]));
    assert!(fs::read(data.join("queue.db")).unwrap() == before);
    assert_eq!(names_in(&exported), ["film"]);
}
