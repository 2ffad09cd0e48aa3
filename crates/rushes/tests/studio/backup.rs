//! Backing the hub up and restoring it.

mod destroyed;
mod gone_back;
mod guarded;
mod late;
pub mod later_log;
mod restorable;
mod returning;
pub mod roll_call;
mod true_end;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

pub use later_log::{confirms_an_invitation, start_before_the_store};

use crate::hub_faults::{assert_has, commit, hub_command, studio_with_three_hubs};
use crate::support::*;

pub fn save_recovery_key(studio: &Studio, hub: &str) -> PathBuf {
    let path = studio.scratch().join("recovery-key");
    fs::write(&path, succeed(&mut hub_command(studio, hub, &["recovery-key"]))).unwrap();
    path
}

/// Restores into hub-1's place.
pub fn restore(studio: &Studio, key_file: &Path, more: &[&str]) -> Command {
    let [hub, store] =
        ["hub-1", "store-1"].map(|name| studio.node(name).unwrap().address.to_string());
    let mut command =
        hub_command(studio, "hub-1", &["restore", "--store", &store, "--listen", &hub]);
    command.arg("--key-file").arg(key_file).args(more);
    command
}

fn backup_objects(studio: &Studio) -> Vec<PathBuf> {
    let folder = studio.node("store-1").unwrap().bucket().join("v1/objects");
    objects_in(&folder)
}

/// Those of the log's first chapter, in order.
fn segments(studio: &Studio) -> Vec<PathBuf> {
    let folder = studio.node("store-1").unwrap().bucket().join("v1/log/00000000");
    objects_in(&folder)
}

/// Without those that are still being written.
fn objects_in(folder: &Path) -> Vec<PathBuf> {
    names_in(folder).iter().filter(|it| !it.contains('#')).map(|name| folder.join(name)).collect()
}

#[test]
fn after_losing_every_replica_the_log_has_what_the_backup_missed() {
    let (studio, a, b) = studio_with_three_hubs();
    let key_file = save_recovery_key(&studio, "hub-2");
    for name in ["film/kept", "film/edited", "film/old-name", "film/deleted"] {
        commit(&a, name);
    }
    succeed(&mut hub_command(&studio, "hub-3", &["backup"]));
    a.write("film/edited", "second");
    a.shell("mv film/old-name film/new-name; rm film/deleted");
    commit(&a, "film/new/frame");
    b.sync();
    commit(&b, "film/from-b");
    studio.wipe(&["hub-1", "hub-2", "hub-3"]).unwrap();
    a.write("film/queued", "film/queued");

    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    a.sync();
    b.sync();
    let newcomer = studio.add(Role::Workstation, Some("soho")).unwrap();
    studio.start(&[&newcomer.name]).unwrap();
    for reader in [&a, &b, &studio.workstation(&newcomer.name)] {
        assert_has(reader, &["film/kept", "film/new/frame", "film/from-b", "film/queued"]);
        assert_eq!(
            names_in(reader.path("film")),
            ["edited", "from-b", "kept", "new", "new-name", "queued"]
        );
        assert_eq!(reader.text("film/edited"), "second");
        assert_eq!(reader.history("film/edited").len(), 2);
    }
}

/// The feed says nothing of a folder that is not watched, so it stays at a position that the
/// restored hub knows.
#[test]
fn a_commit_outlasts_the_hub_though_the_feed_never_heard_of_it() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "film/kept");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    let backed_up = studio.hub_status().unwrap()["position"].take();
    studio.kill(&["store-1"]).unwrap();
    a.write("film/late", "film/late");
    studio.crash_and_restart(&a.name);
    a.wait_for_status("online", true);
    assert_eq!(studio.hub_status().unwrap()["position"], backed_up);
    studio.start(&["store-1"]).unwrap();
    wait_until("it has committed", || b.path("film/late").exists());
    studio.wipe(&["hub-1"]).unwrap();

    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    a.sync();
    assert_has(&b, &["film/kept", "film/late"]);
}

#[test]
fn backups_are_on_by_default_and_hide_names_from_the_store() {
    let (studio, a, _) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    commit(&a, "unannounced-sequel/ending");
    let late = studio.add(Role::Workstation, Some("leith")).unwrap();
    studio.start(&[&late.name]).unwrap();
    wait_until("the hub has backed itself up", || {
        studio.hub_status().unwrap()["last_backup"].is_string()
    });
    studio.wipe(&["hub-1", &a.name]).unwrap();
    for object in [backup_objects(&studio), segments(&studio)].concat() {
        assert!(!String::from_utf8_lossy(&fs::read(object).unwrap()).contains("unannounced"));
    }

    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    assert_has(&studio.workstation(&late.name), &["unannounced-sequel/ending"]);
}

#[test]
fn failing_backups_show_in_the_status_until_one_succeeds() {
    let studio = Studio::with_offices(&[]);
    let status = || studio.hub_status().unwrap();
    wait_until("the hub has backed itself up", || status()["last_backup"].is_string());
    studio.kill(&["store-1"]).unwrap();
    let last = status()["last_backup"].take();
    fail(&mut hub_command(&studio, "hub-1", &["backup"]));
    let shown = studio.administer(&["admin", "status"]).unwrap();
    assert!(shown.contains("Backup: FAILING: cannot reach a store"), "{shown}");
    assert!(shown.contains(last.as_str().unwrap()), "{shown}");

    studio.start(&["store-1"]).unwrap();
    wait_until("a backup has succeeded", || status()["backup_failure"].is_null());
    assert!(status()["last_backup"].as_str() > last.as_str());
}

#[test]
fn a_wrong_key_or_a_damaged_backup_is_refused_and_an_earlier_one_loses_nothing() {
    let (studio, a, b) = Studio::pair();
    let key_file = save_recovery_key(&studio, "hub-1");
    later_log::back_up(&studio);
    commit(&a, "film/cut");
    let number = later_log::back_up(&studio);
    assert!(fail(&mut restore(&studio, &key_file, &[])).contains("already enrolled"));
    studio.wipe(&["hub-1", &a.name]).unwrap();

    let cut_short = studio.scratch().join("cut-short");
    fs::write(&cut_short, &fs::read(&key_file).unwrap()[..200]).unwrap();
    assert!(fail(&mut restore(&studio, &cut_short, &[])).contains("not a whole recovery key"));

    // A backup that was cut short may have been written since.
    let manifests = backup_objects(&studio).into_iter().filter(|path| {
        path.to_string_lossy().ends_with("-manifest") && fs::metadata(path).unwrap().len() > 0
    });
    let newest = manifests.max_by_key(|path| fs::metadata(path).unwrap().modified().unwrap());
    let newest = newest.unwrap().to_string_lossy().replace("hub-shelf-", "hub-");
    let newest = newest.replace("-manifest", "-000000");
    let mut bytes = fs::read(&newest).unwrap();
    bytes[40] ^= 1;
    fs::write(&newest, bytes).unwrap();
    assert!(fail(&mut restore(&studio, &key_file, &["--backup", &number])).contains("is damaged"));

    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    assert_has(&b, &["film/cut"]);
}
