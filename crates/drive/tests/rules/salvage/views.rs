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
fn limit_h12_a_lost_versions_number_is_used_again_and_no_base_goes_by_it() {
    // The restored hub is the same whether or not Ann had saved.
    let [numbered, unaware] = [true, false].map(|has_saved| {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, program) = (hub.back_up(), process());
        b.disconnect();
        if has_saved {
            a.read(&program, "p/f");
            a.write(&program, "p/f", "ann");
            a.sync();
        }
        let lost = hub.entry("p/f").version;
        a.disconnect();
        lose(&hub, &backup, [&mut b]);
        edit(&mut b, "p/f", "bob");
        b.sync();
        assert_eq!(hub.history("p/f"), ["v1", "bob"]);
        let number = hub.entry("p/f").version;
        if has_saved {
            assert_eq!(number, lost);
            // No base goes by a number, so Ann's next save does not pass for an edit of Bob's.
            a.connect();
            settle(&mut a, &mut b);
            a.write(&program, "p/f", "ann again");
            settle(&mut a, &mut b);
            assert_eq!((&*b.peek("p/f"), hub.conflicts().len()), ("bob", 1));
        }
        number
    });
    assert_eq!(numbered, unaware);
}

#[test]
fn limit_h12_a_lost_warm_order_looks_like_one_that_was_withdrawn_unheard_so_it_is_not_renewed() {
    use rushes_ledger::{Action, Answer, Query};
    let [kept, withdrawn] = [false, true].map(|is_withdrawn| {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, scope, office) = (hub.back_up(), hub.entry("p").id, Some("soho".to_owned()));
        let orders = || {
            let question = Query::WarmOrders { from: Default::default() };
            let answer = hub.query(rushes_format::MachineId(100), question);
            let Ok(Answer::WarmOrders(all)) = answer else { panic!("{answer:?}") };
            all.items.len()
        };
        hub.manage(Action::Warm {
            office: office.clone(),
            scope,
            at: None,
            cut: None,
            relinks: None,
        });
        settle(&mut a, &mut b);
        assert_eq!(orders(), 1);
        [&mut a, &mut b].into_iter().for_each(|it| it.disconnect());
        if is_withdrawn {
            hub.manage(Action::Unwarm { office, scope });
        }
        let survivors = [&a, &b].map(|it| it.drive.position().index);
        lose(&hub, &backup, [&mut a, &mut b]);
        settle(&mut a, &mut b);
        assert_eq!(orders(), 0);
        assert!([&a, &b].iter().all(|it| it.was_told("has gone back in time")));
        survivors
    });
    assert_eq!(kept, withdrawn);
}

#[test]
fn u18_a_workstation_that_was_away_is_told_of_lost_history_and_each_only_once() {
    for change in ["none", "save", "rename"] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        b.disconnect();
        match change {
            "save" => edit(&mut a, "p/f", "v2"),
            "rename" => a.rename(&process(), "p/f", "p/g").unwrap(),
            _ => a.disconnect(),
        }
        a.sync();
        a.disconnect();
        hub.restore(backup);
        // Its first report goes with the link.
        a.connect();
        a.disconnect();
        a.restart();
        a.connect();
        a.sync();
        b.connect();
        settle(&mut a, &mut b);
        let count =
            |it| notices(it).iter().filter(|it| it.contains("has gone back in time")).count();
        assert_eq!([&a, &b].map(count), [usize::from(change != "none"); 2], "{change}");
    }
}

#[test]
fn u20_nothing_is_replaced_unloaded_at_either_name_of_a_lost_rename_over_a_file() {
    let cases = ["p/g", "p/f.bak"].into_iter().flat_map(|to| [(to, "p/f"), (to, to)]);
    for ((to, refilled), style) in cases.flat_map(|it| Style::ALL.map(|style| (it, style))) {
        for (reloads, is_script) in [(false, false), (false, true), (true, false)] {
            let ((hub, mut a, mut b), mover) = (pair_with_file(), process());
            b.write(&process(), to, "other");
            settle(&mut b, &mut a);
            let (backup, by) = (hub.back_up(), if is_script { shell() } else { mover.clone() });
            [to, "p/f"].iter().for_each(|it| _ = a.read(&mover, it));
            a.rename(&mover, "p/f", to).unwrap();
            settle(&mut a, &mut b);
            lose(&hub, &backup, [&mut a, &mut b]);
            settle(&mut a, &mut b);
            let back = b.peek(refilled);
            reloads.then(|| a.read(&by, refilled));
            a.save(&by, refilled, "new", style).unwrap();
            settle(&mut a, &mut b);
            let case = format!("{to} {refilled} {style:?} {reloads} {is_script}");
            assert_eq!(b.peek(refilled), if reloads { "new" } else { &back }, "{case}");
            assert_eq!(hub.conflicts().is_empty(), reloads, "{case}");
        }
    }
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
