//! Work in a folder that the hub has lost, and that its workstation no longer shows either.

use super::*;

#[test]
fn h15_a_lost_save_in_a_folder_that_was_since_deleted_makes_that_folder_and_no_project() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    ["p/d", "p/d/e"].iter().for_each(|folder| _ = a.mkdir(folder).unwrap());
    sync(&mut a, &mut b);
    b.write(&process(), "p/d/e/notes", "bob");
    sync(&mut b, &mut a);
    a.unlink("p/d/e/notes").unwrap();
    ["p/d/e", "p/d"].iter().for_each(|folder| a.rmdir(folder).unwrap());
    sync(&mut a, &mut b);
    b.restart();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut b, &mut a);
    assert_eq!(files(&hub), ["/p/d/e/notes (recovered, bob): bob"]);
    assert_eq!(b.names(""), ["p"]);
}

#[test]
fn h87_a_lost_folder_whose_place_is_forgotten_is_made_again_in_its_project() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    b.mkdir("p/d").unwrap();
    sync(&mut b, &mut a);
    a.stall_uploads_from = 0;
    a.write(&process(), "p/d/work", "ann");
    a.sync();
    a.unlink("p/d/work").unwrap();
    a.rmdir("p/d").unwrap();
    a.sync();
    b.rmdir("p/d").unwrap();
    sync(&mut b, &mut a);
    lose(&hub, &backup, [&mut a, &mut b]);
    a.stall_uploads_from = u64::MAX;
    settle(&mut a, &mut b);
    let paths = Vec::from_iter(hub.everything().into_keys());
    assert!(paths.iter().any(|it| it.ends_with("/work")), "{paths:?}");
    assert!(paths.iter().all(|it| it.starts_with("/p")), "{paths:?}");
}

#[test]
fn h76_a_save_in_a_lost_folder_that_its_workstation_has_deleted_is_sent() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, writer) = (hub.back_up(), process());
    a.mkdir("p/d").unwrap();
    a.sync();
    a.names("p/d");
    // The deletion is decided before the folder is listed again.
    a.slow_listing = Some(hub.entry("p/d").id);
    a.disconnect();
    let opened = a.open_empty(&writer, "p/new").unwrap();
    a.put(&opened, "half");
    a.rename(&process(), "p/new", "p/d/f").unwrap();
    a.unlink("p/d/f").unwrap();
    a.rmdir("p/d").unwrap();
    lose(&hub, &backup, [&mut a, &mut b]);
    (0..3).for_each(|_| a.sync());
    a.slow_listing = None;
    a.put(&opened, "whole");
    a.close(&writer, &opened);
    settle(&mut a, &mut b);
}

#[test]
fn v9_a_folder_that_has_merged_leaves_no_listing_behind() {
    let (hub, mut a, mut b) = pair();
    let (mut c, backup) = (third(&hub), hub.back_up());
    b.mkdir("p/d").unwrap();
    b.write(&process(), "p/d/lost", "bob");
    sync(&mut b, &mut a);
    a.names("p/d");
    let old = hub.entry("p/d").id;
    let has_listing = |station: &Station| {
        station.disk.rows.keys().any(|key| key[0] == b'f' && key.ends_with(&old.0))
    };
    assert!(has_listing(&a));
    a.disconnect();
    a.write(&process(), "p/d/notes", "ann");
    // Ann's workstation makes the folder again, and Cy has been quicker.
    lose(&hub, &backup, [&mut c]);
    c.mkdir("p/d").unwrap();
    c.sync();
    a.connect();
    a.is_lagging = true;
    (0..4).for_each(|_| a.sync());
    assert_eq!(hub.history("p/d/notes"), ["ann"]);
    assert!(hub.entry("p/d").id != old && !has_listing(&a));
}

#[test]
fn o182_a_lost_folder_is_made_again_in_what_its_parent_has_merged_with() {
    let (hub, mut a, mut b) = pair();
    let first_backup = hub.back_up();
    ["p/d", "p/d/e"].iter().for_each(|folder| _ = a.mkdir(folder).unwrap());
    a.write(&process(), "p/d/lost", "ann");
    a.sync();
    a.stall_uploads_from = 4;
    a.write(&process(), "p/d/e/work", "slow upload");
    a.disconnect();
    lose(&hub, &first_backup, [&mut b]);
    b.mkdir("p/d").unwrap();
    b.sync();
    let second_backup = hub.back_up();
    // The recovered save has its folder made again, which merges with Bob's.
    a.connect();
    (0..4).for_each(|_| a.sync());
    // The hub then forgets that merge too.
    lose(&hub, &second_backup, [&mut a, &mut b]);
    a.stall_uploads_from = u64::MAX;
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/d/e/work"), ["slow upload"]);
}

#[test]
fn a31_a_lost_save_stays_in_its_project_though_its_folders_move_is_undone() {
    for moved_to in ["closed/d", "d"] {
        let (hub, mut a, mut b) = pair();
        ["closed", "p/d"].iter().for_each(|folder| _ = a.mkdir(folder).unwrap());
        sync(&mut a, &mut b);
        let backup = hub.back_up();
        a.write(&process(), "p/d/public", "before");
        a.sync();
        a.rename(&process(), "p/d", moved_to).unwrap();
        a.mkdir(&format!("{moved_to}/e")).unwrap();
        a.sync();
        a.write(&process(), &format!("{moved_to}/e/script"), "secret");
        sync(&mut a, &mut b);
        lose(&hub, &backup, [&mut a, &mut b]);
        (0..6).for_each(|_| a.sync());
        let secret = format!("/{moved_to}/e/script (recovered, ann): secret");
        assert_eq!(files(&hub), [&secret, "/p/d/public (recovered, ann): before"]);
    }
}

#[test]
fn u19_an_editors_lost_folders_are_made_again_inside_each_other_and_nothing_is_held() {
    use rushes_ledger::{Access, Action};
    let (hub, mut a, mut b) = pair();
    hub.manage(Action::SetUser { user: "ann".into(), admin: None, all_projects: Some(false) });
    let (project, access) = (hub.entry("p").id, Some(Access::Editor));
    hub.manage(Action::Grant { user: "ann".into(), project, access });
    let backup = hub.back_up();
    let shots = Vec::from_iter((0..8).map(|it| format!("p/day/reel/{it}")));
    let folders = [&["p/day".into(), "p/day/reel".into()], &shots[..]].concat();
    a.sync();
    folders.iter().for_each(|it| _ = a.mkdir(it).unwrap());
    shots.iter().for_each(|it| a.write(&process(), &format!("{it}/cut"), "ann"));
    a.sync();
    shots.iter().for_each(|it| a.unlink(&format!("{it}/cut")).unwrap());
    folders.iter().rev().for_each(|it| a.rmdir(it).unwrap());
    a.sync();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    let expected = shots.iter().map(|it| format!("/{it}/cut (recovered, ann): ann"));
    assert_eq!(files(&hub), Vec::from_iter(expected));
}
