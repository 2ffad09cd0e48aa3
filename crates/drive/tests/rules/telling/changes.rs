//! What `rushes changes` prints.

use std::collections::BTreeSet;

use rand::prelude::*;
use rushes_drive::What;

use crate::support::*;

fn watch(station: &mut Station, top: &str) {
    station.drive.watch_tree(path(top));
    station.sync();
}

fn lines(station: &Station, top: &str) -> Vec<String> {
    let changes = station.lines.iter().filter(|it| it.is_for(&path(top))).map(|it| &it.change);
    let text = |it: &rushes_drive::CommittedChange| match it.source() {
        Some(from) => format!("{from} to {}", it.at),
        None => format!("{:?} {}", it.what, it.at),
    };
    changes.map(text).collect()
}

#[test]
fn f13_every_commit_of_a_batch_is_told_in_its_turn_also_to_its_author() {
    let (_hub, mut a, mut b) = pair_with_file();
    [&mut a, &mut b].into_iter().for_each(|it| watch(it, "p"));
    let editor = process();
    a.read(&editor, "p/f");
    ["2", "3", "4"].iter().for_each(|it| a.write(&editor, "p/f", it));
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.drive.end_waits();
    sync(&mut a, &mut b);
    for station in [&a, &b] {
        assert_eq!(lines(station, "p"), ["Saved /p/f", "Saved /p/f", "Saved /p/f", "/p/f to /p/g"]);
    }
}

#[test]
fn f13_a_folder_that_is_moved_in_is_told_whole_to_those_who_did_not_know_it() {
    let (_hub, mut a, mut b) = pair();
    ["p/in", "p/job", "p/job/exr"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/job/exr/1", "frame");
    sync(&mut a, &mut b);
    ["p/in", "p/job"].iter().for_each(|it| watch(&mut a, it));
    watch(&mut a, "p");
    watch(&mut b, "p/in");
    a.rename(&process(), "p/job", "p/in/job").unwrap();
    sync(&mut a, &mut b);
    let all = ["/p/job to /p/in/job", "Created /p/in/job/exr", "Created /p/in/job/exr/1"];
    assert_eq!([lines(&a, "p/in"), lines(&b, "p/in")], [all; 2]);
    assert_eq!(lines(&a, "p"), all[..1]);
}

#[test]
fn limit_f13_f14_what_precedes_a_new_folders_first_listing_is_told_as_a_sum() {
    let (_hub, mut a, mut b) = pair_with_file();
    watch(&mut b, "p");
    a.mkdir("p/done").unwrap();
    a.rename(&process(), "p/f", "p/done/f").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(lines(&b, "p"), ["Created /p/done", "Deleted /p/f", "Created /p/done/f"]);
}

fn tree(station: &mut Station, top: &str) -> BTreeSet<String> {
    let paths = station.list(top).unwrap_or_default().into_iter().map(|it| format!("{top}/{it}"));
    paths.flat_map(|it| tree(station, &it).into_iter().chain([it])).collect()
}

fn change_at_random(station: &mut Station, random: &mut StdRng, step: usize) {
    let mut all = Vec::from_iter(tree(station, "/p"));
    let folders = Vec::from_iter(all.iter().filter(|it| station.list(it).is_ok()).cloned());
    let new = format!("{}/{}", folders.choose(random).unwrap(), random.random_range('a'..'e'));
    all.retain(|it| !["/p/in", "/p/out"].contains(&&**it));
    let old = all.choose(random).unwrap_or(&new);
    match random.random_range(0..8) {
        0 | 1 => _ = station.mkdir(&new),
        2 | 3 => {
            let writer = process();
            if let Ok(opened) = station.open_empty(&writer, &new) {
                station.put(&opened, &step.to_string());
                station.close(&writer, &opened);
            }
        }
        4 => _ = station.unlink(old).or_else(|_| station.rmdir(old)),
        _ => _ = station.rename(&process(), old, &new),
    }
}

#[test]
fn f14_replaying_the_lines_gives_the_hubs_tree() {
    for seed in 0..150 {
        let ((hub, mut a, mut b), random) = (pair(), &mut StdRng::seed_from_u64(seed));
        ["p/in", "p/out"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
        sync(&mut a, &mut b);
        watch(&mut b, "p/in");
        for step in 0..40 {
            let station = if random.random() { &mut a } else { &mut b };
            change_at_random(station, random, step);
            if random.random_ratio(1, 4) {
                station.is_lagging = random.random_ratio(1, 3);
                station.sync();
            }
        }
        (a.is_lagging, b.is_lagging) = (false, false);
        sync(&mut a, &mut b);
        b.sync();
        let mut told = BTreeSet::from(["/p/in".to_owned()]);
        for change in b.lines.iter().map(|it| &it.change) {
            let (at, from) = (change.at.to_string(), change.source().map(ToString::to_string));
            let is_inside = |it: &str| it.starts_with("/p/in/");
            let old = from.as_ref().or((change.what != What::Created).then_some(&at));
            let is_sound = old.is_none_or(|it| !is_inside(it) || told.contains(it))
                && (!is_inside(&at) || told.contains(at.rsplit_once('/').unwrap().0));
            assert!(is_sound, "seed {seed}: {at} in {:#?}", lines(&b, "p/in"));
            let left = from.as_ref().unwrap_or(&at);
            let leaves = from.is_some() || change.what == What::Deleted;
            let is_under =
                |it: &String| leaves && format!("{it}/").starts_with(&format!("{left}/"));
            let gone = Vec::from_iter(told.extract_if(.., is_under));
            if change.what != What::Deleted && is_inside(&at) {
                told.extend(gone.iter().map(|it| it.replacen(left, &at, 1)).chain([at.clone()]));
            }
        }
        told.remove("/p/in");
        let mut real = tree(&mut third(&hub), "/p/in");
        real.retain(|it| hub.find(it).is_some());
        assert_eq!(told, real, "seed {seed}: {:#?}", lines(&b, "p/in"));
    }
}
