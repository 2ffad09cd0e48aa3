//! G4: destroying a finished show.

mod full;
mod moved;
mod orders;
mod reach;
mod verifying;

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use serde_json::json;

use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

impl Years {
    /// Runs rounds, which have workstations report, until no purge is pending.
    #[track_caller]
    pub fn finish_purges(&self) {
        wait_until("no purge is pending", || {
            self.admin(&["collect"]);
            self.admin(&["status"])["pending_purges"] == json!([])
        });
    }

    /// It is refused until the hub has noticed that the machine has gone.
    #[track_caller]
    pub fn let_go(&self, arguments: &[&str]) {
        let command = [&["admin", "let-go"], arguments].concat();
        wait_until("it is let go", || self.studio.administer(&command).is_ok());
    }
}

#[test]
fn g4_a_purge_leaves_only_what_another_project_shares_and_holds_a_late_save() {
    let offices = Spec::new(&[("soho", 1), ("leith", 1), ("away", 1)]).offices;
    let it = Years::up(|spec| Spec {
        offices,
        links: Links { namespaces: true, ..Links::default() },
        ..spec
    });
    for (path, seed) in [(PLATE, 1), (PLATE, 2), ("film/a/b/secret.mov", 3), ("ad/same.mov", 2)] {
        it.save(path, seed);
    }
    it.a.rushes(&["snapshot", "film", "--name", "delivered"]);
    let laptop = it.studio.workstation("away-1");
    laptop.sync();
    assert_eq!(names_in(laptop.path("film/a/b")), ["secret.mov"]);
    it.studio.go_offline(&laptop);
    laptop.write("film/a/b/notes.txt", "late");
    let purge =
        |flags: &[&str]| it.studio.administer(&[&["admin", "purge", "film"], flags].concat());
    assert!(format!("{:#}", purge(&[]).unwrap_err()).contains("delete it first"));
    it.a.shell("rm -r film");
    it.a.sync();
    assert!(format!("{:#}", purge(&["--now"]).unwrap_err()).contains("delivered"));
    assert!(it.admin(&["purge", "film"])["due"].is_string());
    it.calendar.pass(6).unwrap();
    it.admin(&["collect"]);
    assert_eq!(it.bucket_mib(), 18);

    wait_until("it is missed", || {
        it.admin(&["purge", "film"])["absent_workstations"] == json!(["away-1"])
    });
    let objects = it.studio.node("store-1").unwrap().bucket().join("v1/objects");
    let state_has_it = || {
        let mut grep = Command::new("grep");
        grep.args(["-rq", "--exclude=log.redb", "secret"]);
        grep.arg(it.studio.node("hub-1").unwrap().data.join("replica")).status().unwrap().code()
            != Some(1)
    };
    let backups = || {
        let all = names_in(&objects).into_iter().filter_map(|it| fs::read(objects.join(it)).ok());
        BTreeSet::from_iter(all.filter(|bytes| !bytes.is_empty()))
    };
    it.studio.administer(&["hub", "backup"]).unwrap();
    let old_backups = backups();
    assert!(state_has_it());
    let report = it.admin(&["purge", "film", "--now", "--yes"]);
    assert!(report["erased"].is_string() && report["round"]["shared_blocks"] != 0, "{report}");
    assert!(report["purged"].is_null() && report["pending"]["unheard"] == json!(["away-1"]));
    assert_eq!(it.bucket_mib(), 18);
    assert_eq!(it.b.json(&["trash"]), json!([]));
    assert_eq!(it.b.json(&["snapshots"]), json!([]));
    it.b.rushes_fails(&["restore", "film"]);
    assert!(it.b.read("ad/same.mov") == footage(2));

    wait_until("no backup or old table has it", || {
        !state_has_it() && backups().is_disjoint(&old_backups)
    });

    it.studio.crash_and_restart("hub-1");
    it.studio.go_online(&laptop);
    wait_until("its save is held", || laptop.status()["changes"].to_string().contains("purged"));
    assert_eq!(laptop.text("film/a/b/notes.txt"), "late");
    it.finish_purges();
    assert_eq!(it.bucket_mib(), 6);
    it.save(PLATE, 1);
    it.admin(&["verify"]);
    assert_eq!(names_in(it.a.path("film")), ["plate.mov"]);
}
