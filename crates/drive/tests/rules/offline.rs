use crate::support::*;

#[test]
fn r3_what_has_been_shown_is_on_disk_and_older_news_is_ignored() {
    let (hub, mut a, mut b) = pair_with_file();
    let (old_position, old) = (hub.position(), hub.entry("p/f"));
    a.write(&process(), "p/f", "v2");
    b.run();
    b.disconnect();
    b.restart();
    assert_eq!(b.peek("p/f"), "v2");

    let now = b.now();
    b.drive.handle_online(now, false);
    let news = rushes_ledger::News::File(rushes_ledger::Update::Present(Box::new(old.clone())));
    b.drive.handle_news(now, old_position, [news]);
    b.drive.handle_page(now, old.parent, old_position, vec![old], true);
    b.disconnect();
    assert_eq!(b.peek("p/f"), "v2");
}

#[test]
fn r3_a_lagging_feed_does_not_undo_what_a_reply_showed() {
    let (_hub, mut a, _b) = pair_with_file();
    a.is_lagging = true;
    a.write(&process(), "p/f", "v2");
    a.write(&process(), "p/f", "v3");
    a.write(&process(), "p/gone", "x");
    a.unlink("p/gone").unwrap();
    a.sync();
    a.invalidations.clear();
    a.is_lagging = false;
    a.run();
    assert_eq!(a.invalidations, []);
    assert_eq!((a.names("p"), a.peek("p/f")), (vec!["f".into()], "v3".into()));
}

#[test]
fn r4_offline_an_unvisited_folder_is_an_error_and_the_rest_works() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.mkdir("p/unvisited").unwrap();
    sync(&mut a, &mut b);
    b.disconnect();
    b.restart();
    assert_eq!(b.list("p/unvisited"), Err(Errno::Offline));
    assert_eq!(b.rmdir("p/unvisited"), Err(Errno::Offline));
    b.mkdir("p/new").unwrap();
    b.write(&process(), "p/new/f", "x");
    b.restart();
    assert_eq!((b.names("p/new"), b.peek("p/f")), (vec!["f".into()], "v1".into()));
}

#[test]
fn after_an_absence_changes_are_found_and_the_kernel_is_told() {
    let (_hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    a.unlink("p/f").unwrap();
    a.write(&process(), "p/g", "new");
    a.sync();
    b.connect();
    b.run();
    let folder = b.stat("p").unwrap().node;
    for name in ["f", "g"] {
        assert!(
            b.invalidations
                .contains(&Invalidation::Name { folder, name: Name::new(name).unwrap() })
        );
    }
    assert_eq!(b.names("p"), ["g"]);
}

#[test]
fn a_loss_is_noticed_though_the_log_has_grown_past_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.0.borrow().log.clone();
    b.mkdir("p/bobs").unwrap();
    sync(&mut b, &mut a);
    a.write(&process(), "p/f", "v2");
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.write(&process(), "p/bobs/new", "ann");
    sync(&mut a, &mut b);
    hub.0.borrow_mut().log = backup;
    (0..100).for_each(|_| hub.pass(std::time::Duration::ZERO));
    a.restart();
    a.sync();
    a.sync();
    assert!(a.was_told("lost part of its history"));
    b.connect();
    sync(&mut b, &mut a);
    let (names, inner) = (b.names("p"), b.names("p/bobs"));
    assert_eq!((a.names("p"), hub.history("p/f")), (names.clone(), vec!["v1".into()]));
    assert_eq!((names.len(), inner.len()), (3, 1));
    assert_eq!(b.peek(&format!("p/{}", names[2])), "v2");
    assert_eq!(b.peek(&format!("p/bobs/{}", inner[0])), "ann");
}

#[test]
fn a_listing_that_fails_half_way_does_not_hide_a_commit() {
    let (hub, mut a, mut b) = pair_with_file();
    a.divert_next_batch = true;
    a.write(&process(), "p/new", "work");
    let (id, submissions) = (a.diverted[0].operation.id, a.diverted.clone());
    let actor = rushes_format::MachineId(1).into();
    let reply = hub.run(rushes_ledger::Command::Submit { actor, submissions });
    let rushes_ledger::Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
    let (committed_at, folder, now) = (hub.position(), hub.entry("p").id, a.now());
    b.write(&process(), "p/f", "v2");
    a.connect();
    a.drive.handle_page(now, folder, hub.position(), vec![hub.entry("p/f")], false);
    a.drive.handle_outcomes(now, committed_at, [(id, outcomes[0].clone())]);
    a.drive.handle_listing_failed(now, folder, None);
    a.disconnect();
    assert_eq!(a.peek("p/new"), "work");
}

#[test]
fn removing_an_old_disks_temporary_file_spares_the_file_that_it_became() {
    let (hub, mut a, mut b) = pair_with_file();
    let (editor, colleague) = (process(), process());
    let opened = a.open_empty(&editor, "p/new.tmp").unwrap();
    a.put(&opened, "v1");
    a.record();
    let old_disk = a.disk.clone();
    a.close(&editor, &opened);
    a.rename(&editor, "p/new.tmp", "p/new").unwrap();
    sync(&mut a, &mut b);
    b.read(&colleague, "p/new");
    b.write(&colleague, "p/new", "v2");
    b.sync();

    a.disk = old_disk;
    a.start();
    a.connect();
    assert_eq!(a.peek("p/new.tmp"), "v1");
    a.unlink("p/new.tmp").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/new"), "v2");
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn a_folder_that_was_used_unchecked_is_checked_when_the_same_feed_resumes() {
    let (_hub, mut a, mut b) = pair_with_file();
    b.restart();
    a.write(&process(), "p/new", "v1");
    b.drive.handle_offline(b.now());
    assert_eq!(b.stat("p/new"), Err(Errno::NotFound));
    b.drive.handle_online(b.now(), true);
    b.run();
    let is_of_it = |it: &Invalidation| matches!(it, Invalidation::Name { name, .. } if name.as_bytes() == b"new");
    assert!(b.invalidations.iter().any(is_of_it));
}

#[test]
fn the_kernel_forgets_what_a_folder_showed_while_its_listing_had_failed() {
    let (hub, mut a, mut b) = pair_with_file();
    let (folder, node) = (hub.entry("p").id, b.stat("p").unwrap().node);
    b.restart();
    b.slow_listing = Some(folder);
    a.write(&process(), "p/new", "v1");
    let name = Name::new("new").unwrap();
    assert!(matches!(b.drive.lookup(b.now(), node, &name), Err(Stop::Need(_))));
    b.run();
    b.drive.handle_listing_failed(b.now(), folder, None);
    assert_eq!(b.stat("p/new"), Err(Errno::NotFound));
    b.invalidations.clear();
    hub.pass(b.drive.next_timer().unwrap() - b.now().steady);
    b.run();
    assert_eq!(b.invalidations, [Invalidation::Folder(node)]);
}
