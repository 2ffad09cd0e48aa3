//! What a workstation shows around a restore of the hub.

use super::*;

#[test]
fn h51_a_long_listing_ends_though_it_has_a_file_that_went_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, folder) = (hub.back_up(), hub.entry("p").id);
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    b.slow_listing = Some(folder);
    lose(&hub, &backup, [&mut b]);
    b.sync();
    for _ in 0..4 {
        b.drive.handle_page(b.now(), folder, hub.position(), vec![hub.entry("p/f")], false);
        b.sync();
        b.drive.handle_page(b.now(), folder, hub.position(), Vec::new(), true);
        b.sync();
    }
    assert_eq!(b.peek("p/f"), "v1");
}

#[test]
fn a_lost_file_of_an_unfinished_listing_goes() {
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
    lose(&hub, &backup, [&mut b]);
    b.sync();
    assert_eq!(b.names("p"), [""; 0]);
}

#[test]
fn v10_a_placeholder_stays_in_sight_as_it_gives_way_around_a_restore() {
    const FRAME: &str = "p/shot/f.exr";
    let orders = ["AaBb", "ABab", "ABba", "BAab", "BAba", "BbAa"];
    let cases = (0..=4).flat_map(|made| orders.map(|order| (made, order)));
    for ((made, order), away) in cases.flat_map(|it| [0, 1, 2].map(|away| (it, away))) {
        let (hub, a, b) = pair();
        let (mut stations, mut folder) = ([a, b], None);
        let look = |ann: &mut Station, folder: Option<NodeId>| {
            let Some(folder) = folder else { return };
            let name = Name::new("f.exr").unwrap();
            let by_node = ann.call(|drive, now| drive.lookup(now, folder, &name));
            let errors = [by_node.err(), ann.stat(FRAME).err()];
            assert!(!errors.contains(&Some(Errno::NotFound)), "{order} {made} {away}");
        };
        for (count, step) in order.chars().chain(['.']).enumerate() {
            if count == made {
                stations.iter_mut().for_each(Station::disconnect);
                hub.restore(hub.back_up());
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

#[test]
fn known_bug_h12_a_lost_versions_number_is_used_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    edit(&mut a, "p/f", "ann");
    a.sync();
    let lost = hub.entry("p/f").version;
    lose(&hub, &backup, [&mut b]);
    edit(&mut b, "p/f", "bob");
    b.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob"]);
    assert_eq!(hub.entry("p/f").version, lost);
}

#[test]
fn known_bug_u18_a_workstation_that_was_away_is_not_told_of_lost_history() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    edit(&mut a, "p/f", "v2");
    a.sync();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!([a, b].map(|it| it.was_told("has gone back in time")), [true, false]);
}

#[test]
fn u20_a_refill_conflicts_with_the_file_whose_deletion_was_lost() {
    let ((hub, mut a, mut b), program) = (pair_with_file(), process());
    let backup = hub.back_up();
    a.read(&program, "p/f");
    a.unlink_as(&program, "p/f").unwrap();
    settle(&mut a, &mut b);
    assert!(b.names("p").is_empty());
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(b.peek("p/f"), "v1");
    a.write(&program, "p/f", "new");
    a.sync();
    assert_eq!(hub.conflicts().len(), 1);
}
