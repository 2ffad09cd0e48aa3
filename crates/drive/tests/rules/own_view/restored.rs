//! Once all is back after the hub has lost history, every workstation shows what the hub has.

use std::time::Duration;

use rushes_ledger::{News, Update};

use crate::support::*;

fn come_back(station: &mut Station) {
    station.connect();
    (0..3).for_each(|_| station.sync());
}

/// Bob has seen Ann's `p/g`, which the hub has lost. Both are cut off.
fn lost_file() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/g", "v1");
    sync(&mut a, &mut b);
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    hub.restore(backup);
    (hub, a, b)
}

#[test]
fn a_folder_whose_lost_deletion_is_refused_the_second_time_is_shown() {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    c.names("p/d");
    c.disconnect();
    c.write(&process(), "p/d/new", "cy");
    let backup = hub.back_up();
    a.rmdir("p/d").unwrap();
    sync(&mut a, &mut b);
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    hub.restore(backup);
    [&mut c, &mut b, &mut a].into_iter().for_each(come_back);
    b.sync();
    assert_eq!([a.names("p"), b.names("p")], [["d", "f"]; 2]);
    assert_eq!(b.peek("p/d/new"), "cy");
}

#[test]
fn a_lost_file_that_came_back_and_went_is_not_shown_after_a_restart() {
    let (hub, mut a, mut b) = lost_file();
    come_back(&mut b);
    b.restart();
    for _ in 0..12 {
        hub.pass(Duration::from_secs(60));
        b.run();
    }
    come_back(&mut a);
    a.unlink("p/g").unwrap();
    a.sync();
    assert_eq!(b.names("p"), ["f"]);
}

#[test]
fn a_deletion_that_was_not_believed_outlasts_an_older_listing() {
    let (hub, mut a, mut b) = lost_file();
    let folder = hub.entry("p").id;
    b.slow_listing = Some(folder);
    come_back(&mut b);
    come_back(&mut a);
    let (listed_at, entries) = (hub.position(), vec![hub.entry("p/f"), hub.entry("p/g")]);
    a.unlink("p/g").unwrap();
    a.sync();
    let gone = Update::Absent { folder, file: entries[1].id };
    b.drive.handle_news(b.now(), hub.position(), [News::File(gone)]);
    b.sync();
    b.slow_listing = None;
    b.drive.handle_page(b.now(), folder, listed_at, entries, true);
    b.sync();
    assert_eq!(b.names("p"), ["f"]);
}

#[test]
fn a_lost_file_of_an_unfinished_listing_is_not_taken_for_deleted() {
    let (hub, mut a, mut b) = pair();
    let (backup, folder) = (hub.back_up(), hub.entry("p").id);
    a.write(&process(), "p/g", "v1");
    a.sync();
    b.slow_listing = Some(folder);
    let node = b.stat("p").unwrap().node;
    assert!(matches!(b.drive.list(b.now(), node, None, 9), Err(Stop::Need(_))));
    b.run();
    b.drive.handle_page(b.now(), folder, hub.position(), vec![hub.entry("p/g")], false);
    b.slow_listing = None;
    for _ in 0..2 {
        [&mut a, &mut b].into_iter().for_each(Station::disconnect);
        hub.restore(backup.clone());
        come_back(&mut b);
        assert_eq!(b.names("p"), [""; 0]);
    }
    come_back(&mut a);
    b.sync();
    assert_eq!(b.names("p"), ["g"]);
}

#[test]
fn a_marker_whose_answer_was_lost_waits_for_the_lost_work_beside_it() {
    let (hub, mut a, _b) = pair();
    let backup = hub.back_up();
    a.write(&process(), "p/f.exr", "a long render");
    a.lose_next_reply = true;
    a.write(&process(), "p/render.done", "ok");
    assert!(hub.find("p/render.done").is_some());
    a.disconnect();
    hub.restore(backup);
    a.stall_uploads_from = 10;
    come_back(&mut a);
    assert!(hub.find("p/render.done").is_none(), "the marker came first");
    a.stall_uploads_from = u64::MAX;
    (0..3).for_each(|_| a.sync());
    assert_eq!([hub.history("p/f.exr"), hub.history("p/render.done")], [["a long render"], ["ok"]]);
}

#[test]
fn v9_a_folder_that_has_merged_leaves_no_listing_behind() {
    let (hub, mut a, mut b) = pair();
    let mut c = third(&hub);
    let backup = hub.back_up();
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
    hub.restore(backup);
    // Bob never returns, so Ann's workstation makes the folder again, and Cy has been quicker.
    [&mut a, &mut c].into_iter().for_each(come_back);
    a.is_lagging = true;
    c.mkdir("p/d").unwrap();
    c.sync();
    hub.pass(Duration::from_secs(20 * 60));
    (0..4).for_each(|_| a.sync());
    assert_eq!(hub.history("p/d/notes"), ["ann"]);
    assert!(hub.entry("p/d").id != old && !has_listing(&a));
}

/// Ann claims a frame and Bob fills it, each in a folder that they make. The hub is backed up after
/// `kept` of those steps, and loses history after `made`.
#[test]
fn v10_a_placeholder_stays_in_sight_as_it_gives_way_around_a_restore() {
    const FRAME: &str = "p/shot/f.exr";
    let orders = ["AaBb", "ABab", "ABba", "BAab", "BAba", "BbAa"];
    let spans = (0..=4).flat_map(|made| (0..made).map(move |kept| (kept, made)));
    let cases = spans.flat_map(|span| orders.map(|order| (span, order)));
    for (((kept, made), order), away) in cases.flat_map(|it| [0, 1, 2].map(|away| (it, away))) {
        let (hub, a, b) = pair();
        let (mut stations, mut backup, mut folder) = ([a, b], None, None);
        let look = |ann: &mut Station, folder: Option<NodeId>| {
            let Some(folder) = folder else { return };
            let name = Name::new("f.exr").unwrap();
            let by_node = ann.call(|drive, now| drive.lookup(now, folder, &name));
            let errors = [by_node.err(), ann.stat(FRAME).err()];
            assert!(!errors.contains(&Some(Errno::NotFound)), "{order} {kept} {made} {away}");
        };
        for (count, step) in order.chars().chain(['.']).enumerate() {
            if count == kept {
                backup = Some(hub.back_up());
            } else if count == made {
                stations.iter_mut().for_each(Station::disconnect);
                hub.restore(backup.take().unwrap());
                for at in [0, 1].into_iter().filter(|it| *it != away) {
                    stations[at].connect();
                    look(&mut stations[0], folder);
                }
            }
            let [a, b] = &mut stations;
            let renderer = Caller { program: "blender".into(), ..process() };
            match step {
                'A' => _ = a.mkdir("p/shot"),
                'B' => _ = b.mkdir("p/shot"),
                'a' if a.stat(FRAME).err() == Some(Errno::NotFound) => {
                    if let Ok(claim) = a.open_empty(&renderer, FRAME) {
                        a.close(&renderer, &claim);
                        folder = Some(a.stat("p/shot").unwrap().node);
                    }
                }
                'b' => _ = b.save(&renderer, FRAME, "frame", Style::Truncate),
                _ => {}
            }
            look(a, folder);
            if step.is_lowercase() {
                stations[usize::from(step == 'b')].run();
            }
            look(&mut stations[0], folder);
        }
        for at in [1, 0, 1, 0] {
            stations[at].connect();
            look(&mut stations[0], folder);
            stations[at].sync();
            look(&mut stations[0], folder);
        }
    }
}
