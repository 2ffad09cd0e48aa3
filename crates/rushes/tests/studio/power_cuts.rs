//! What was acknowledged is on disk, and not merely in the kernel's memory.

use std::fs;

use rushes_lab::load::Sequence;

use crate::copies::{play, save};
use crate::support::*;

fn with_own_disks(spec: &Spec, names: &[&str]) -> Studio {
    Studio::up_after(spec, |lab| {
        names.iter().for_each(|name| give_own_disk(lab, name));
        Ok(())
    })
}

/// Each save has a cut of its own, since a later one's sync could cover for it.
#[test]
fn s2_a_save_survives_a_power_cut_straight_after_close_or_fsync() {
    let studio = with_own_disks(&Studio::spec(&[("soho", 1), ("leith", 1)]), &["soho-1"]);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    // A small save is kept in the journal, a larger one beside it, and the largest is also synced
    // in the background as it is written. No style stands for `fsync`.
    let styles = SaveStyle::ALL.map(Some).into_iter().chain([None]);
    let cases: Vec<_> = (1..)
        .zip(styles.flat_map(|style| [10, MIB, 3 * MIB].map(|size| (style, size))))
        .map(|(seed, (style, size))| {
            (style, format!("p/{style:?}-{size}"), random_bytes(seed, size))
        })
        .collect();
    share(&a, &b, cases.iter().map(|(_, file, _)| file));
    studio.go_offline(&a);

    let mut editor = studio.program();
    for (style, file, content) in &cases {
        match style {
            Some(style) => editor.save(a.path(file), content, *style).unwrap(),
            None => {
                let open = editor.open(a.path(file), libc::O_WRONLY | libc::O_TRUNC).unwrap();
                editor.write(open, content).unwrap();
                editor.sync(open).unwrap();
            }
        }
        cut_power(&studio, &[&a.name]);
        studio.start(&[&a.name]).unwrap();
        assert!(fs::read(a.path(file)).is_ok_and(|found| found == *content), "{file} was lost");
    }
    studio.go_online(&a);
    sync(&a, &b);
    for (_, file, content) in &cases {
        assert!(b.read(file) == *content && b.history(file).len() == 2, "{file}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w67_so_does_one_that_an_unlock_makes() {
    let studio = with_own_disks(&Studio::spec(&[("soho", 1)]), &["soho-1"]);
    let a = studio.workstation("soho-1");
    a.write("p/f", "old");
    a.sync();
    studio.go_offline(&a);
    for content in ["one", "two", "six"] {
        let mut program = studio.program();
        let file = program.open(a.path("p/f"), libc::O_RDWR).unwrap();
        program.try_lock(file).unwrap();
        program.write(file, content).unwrap();
        program.unlock(file).unwrap();
        cut_power(&studio, &[&a.name]);
        studio.start(&[&a.name]).unwrap();
        assert_eq!(a.text("p/f"), content);
    }
}

/// Nothing comes between a call and its cut, since anything might sync the journal.
#[test]
fn s4_a_power_cut_after_any_call_of_a_save_changes_nothing_that_others_read() {
    let studio = with_own_disks(&Studio::spec(&[("soho", 1), ("leith", 1)]), &["soho-1"]);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    for style in SaveStyle::ALL {
        // A name that its program has emptied and not yet refilled stays empty, as on a local disk.
        let after_each_call = match style {
            SaveStyle::InPlace | SaveStyle::Truncate => "v1 v1 v2",
            SaveStyle::RenameOver => "v1 v1 v1 v2",
            SaveStyle::RenameAwayAndCreate => "gone v1 v1 v2 v2",
            SaveStyle::RenameAwayAndOnto => "v1 v1 v1 gone v2",
            SaveStyle::UnlinkAndCreate => "gone v1 v1 v2",
        };
        for (calls, expected) in (1..).zip(after_each_call.split(' ')) {
            let file = format!("p/{style:?}-{calls}/f.txt");
            share(&a, &b, [&file]);
            let mut save = SlowSave::new(studio.program(), &a.path(&file), "v2", style);
            (0..calls).for_each(|_| save.step().unwrap());
            cut_power(&studio, &[&a.name]);
            studio.start(&[&a.name]).unwrap();
            sync(&a, &b);
            let read = |on: &Workstation| match on.path(&file).try_exists().unwrap() {
                true => on.text(&file),
                false => "gone".into(),
            };
            assert_eq!([read(&a), read(&b)], [expected; 2], "{file}");
        }
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn a_commit_survives_a_power_cut_at_the_hub_and_the_store_without_its_author() {
    let servers = ["hub-1", "store-1"];
    let studio = with_own_disks(&Studio::spec(&[("soho", 1), ("leith", 1)]), &servers);
    let shot = Sequence::of_frames(1, 6 * MIB, 2 * MIB);
    save(&studio.workstation("soho-1"), shot);
    cut_power(&studio, &servers);
    studio.wipe(&["soho-1"]).unwrap();
    studio.start(&servers).unwrap();
    let reader = studio.workstation("leith-1");
    reader.wait_for_status("store_reachable", true);
    reader.sync();
    play(&reader, shot);
}

#[test]
fn r8_a_save_that_only_its_office_holds_survives_a_power_cut_there_without_its_author() {
    let holders = ["soho-2", "soho-3", "soho-4"];
    let studio = with_own_disks(&Studio::spec(&[("soho", 4)]), &holders);
    studio.keep_offices_from("store-1").unwrap();
    let render = Sequence::movie(1, 16 * MIB);
    save(&studio.workstation("soho-1"), render);
    studio.wipe(&["soho-1"]).unwrap();
    cut_power(&studio, &holders);
    studio.start(&["soho-2"]).unwrap();
    let survivor = studio.workstation("soho-2");
    survivor.sync();
    play(&survivor, render);
}

#[test]
fn z5_a_release_survives_a_power_cut() {
    let studio = with_own_disks(&Studio::spec(&[("soho", 1)]), &["soho-1"]);
    let a = studio.workstation("soho-1");
    a.write("p/f", "v1");
    a.sync();
    a.rushes(&["reserve", "p", "--for", "1h"]);
    a.rushes(&["release", "p"]);
    cut_power(&studio, &[&a.name]);
    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&a.name]).unwrap();
    assert_eq!(a.status()["reservations"], serde_json::json!([]));
}
