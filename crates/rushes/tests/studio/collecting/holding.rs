//! G6: whatever a workstation can open or has copied, it holds.

use serde_json::json;

use super::{PLATE, Years, footage};
use crate::backup::{restore, save_recovery_key};
use crate::salvage::recovered;
use crate::support::*;

fn with_a_laptop() -> Years {
    Years::up(|spec| Spec { links: Links { namespaces: true, ..Links::default() }, ..spec })
}

fn stop_with_no_cache(it: &Years, name: &str) {
    it.studio.stop(&[name]).unwrap();
    std::fs::remove_dir_all(it.studio.node(name).unwrap().data.join("cache")).unwrap();
}

#[test]
fn e2_a_listing_that_a_move_has_cut_off_is_refreshed_before_its_versions_are_let_go() {
    let it = with_a_laptop();
    it.save("film/sc1/take.mov", 1);
    it.save("film/done/other.mov", 3);
    it.retain_a_week();
    it.b.sync();
    assert_eq!(names_in(it.b.path("film/sc1")), ["take.mov"]);
    it.a.shell("mv film/sc1 film/done");
    sync(&it.a, &it.b);
    it.studio.stop(&["leith-1"]).and_then(|()| it.studio.start(&["leith-1"])).unwrap();
    it.a.write("film/done/sc1/take.mov", "shorter");
    it.a.sync();
    it.pass(10, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.bucket_mib(), 6);
    assert_eq!(names_in(it.b.path("film/done")), ["other.mov", "sc1"]);
    it.studio.go_offline(&it.b);
    assert_eq!(it.b.path("film/done/sc1/take.mov").metadata().unwrap().len(), 7);
}

#[test]
fn e5_the_trash_offers_no_file_that_has_expired() {
    let it = Years::up(|spec| spec);
    [PLATE, "ad/same.mov"].into_iter().for_each(|path| it.save(path, 1));
    it.retain_a_week();
    it.a.shell("rm film/plate.mov");
    it.a.sync();
    it.pass(8, &[]);
    it.admin(&["collect"]);
    assert_eq!(it.b.json(&["trash", PLATE]), json!([]));
}

#[test]
fn e14_a_lost_historys_blocks_wait_for_the_laptop_that_can_bring_them_back() {
    let it = Years::up(|spec| spec);
    it.save("film/first.mov", 1);
    it.retain_a_week();
    let key_file = save_recovery_key(&it.studio, "hub-1");
    let backup = it.studio.administer(&["hub", "backup"]).unwrap();
    it.b.sync();
    it.b.write(PLATE, footage(2));
    it.b.rushes(&["sync", ".", "--archived"]);
    stop_with_no_cache(&it, "leith-1");
    it.studio.wipe(&["hub-1"]).unwrap();
    let number = backup.split_whitespace().nth(2).unwrap();
    succeed(&mut restore(&it.studio, &key_file, &["--backup", number]));
    it.studio.start(&["hub-1"]).unwrap();
    it.a.sync();
    it.calendar.pass(10).unwrap();
    assert_eq!(it.admin(&["collect"])["deleted_objects"], 0);
    it.studio.start(&["leith-1"]).unwrap();
    let back = wait_for("it is recovered", || recovered(&it.a, PLATE).pop());
    assert!(it.a.read(back) == footage(2));
}
