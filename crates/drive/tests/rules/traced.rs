//! The courses that rare seeds of the simulator took.

use crate::guard::{PEEK, append, child_of, read_part};
use crate::support::*;

fn other_user() -> Caller {
    Caller { uid: 1001, ..process() }
}

fn told(station: &Station) -> Vec<String> {
    let notices = station.status().notices.into_iter();
    notices.filter(|it| it.text.contains("was replaced")).map(|it| it.path.to_string()).collect()
}

fn resolve(hub: &Hub, on: &mut Station, file: &str) {
    let entry = hub.entry(file);
    let seen = entry.sides.iter().map(|it| it.op).collect();
    on.request(Change::Resolve {
        file: entry.id,
        current: entry.made_by,
        seen,
        keep: Keep::Current,
    });
}

#[test]
fn calls_910013985_a_peek_at_a_file_that_passed_through_a_name_makes_no_later_peek_a_load() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    read_part(&mut b, &editor, "p/f", PEEK);
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    b.rename(&child_of(&editor, process()), "p/f", "p/g").unwrap();
    b.rename(&process(), "p/g", "p/f").unwrap();
    append(&mut b, &child_of(&editor, process()), "p/g", "bob");
    sync(&mut b, &mut a);
    a.write(&process(), "p/g", "ann");
    sync(&mut a, &mut b);
    read_part(&mut b, &process(), "p/g", PEEK);
    b.write(&shell(), "p/g", "stale");
    b.sync();
    assert_eq!(hub.history("p/g"), ["bob", "ann", "side:stale"]);
}

#[test]
fn crowded_910012541_a_name_to_which_its_file_could_not_return_is_no_fresh_start() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.disconnect();
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.rename(&process(), "p/g", "p/f").unwrap();
    let opened = a.open(&editor, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    a.put(&opened, "v1+ann");
    a.close(&editor, &opened);
    b.write(&process(), "p/f", "bob");
    b.disconnect();
    b.write(&process(), "p/g", "rival");
    a.connect();
    a.run();
    b.connect();
    sync(&mut b, &mut a);
    assert_eq!((hub.conflicts(), a.stat("p/f").is_ok()), (vec!["/p/g".into()], false));
    a.save(&editor, "p/f", "stale", Style::Rsync).unwrap();
    a.sync();
    assert_eq!((hub.conflicts().len(), a.peek("p/f")), (2, "bob".into()));
}

/// And 830073854. Their last step is the owner's own, so it needs no notice.
#[test]
fn u2_calls_830015054_a_user_is_told_only_of_the_copy_that_another_user_replaces() {
    let (_hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.rename(&editor, "p/f", "p/f.tmp").unwrap();
    a.write(&editor, "p/g", "v1");
    a.rename(&other_user(), "p/f.tmp", "p/f").unwrap();
    a.write(&other_user(), "p/f", "other");
    a.sync();
    a.write(&editor, "p/g", "own");
    a.sync();
    assert_eq!(told(&a), ["/p/f"]);
}

#[test]
fn u2_calls_830079559_work_that_is_replaced_at_a_temporary_name_is_told_and_its_backup_goes() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    b.rename(&editor, "p/f", "p/f~").unwrap();
    let opened = b.open_empty(&editor, "p/f").unwrap();
    b.put(&opened, "bob");
    b.rename(&process(), "p/f", "p/g.tmp").unwrap();
    b.close(&editor, &opened);
    sync(&mut b, &mut a);
    assert_eq!((told(&a).len(), a.peek("p/f~")), (1, "v1".into()));
    third(&hub).write(&process(), "p/f~", "cy");
    a.sync();
    assert_eq!((told(&a).len(), a.peek("p/f~")), (1, "cy".into()));
}

#[test]
fn u33_calls_820010944_work_that_a_resolve_drops_at_a_temporary_name_is_told() {
    let (hub, mut a, mut b) = pair_with_file();
    let (mut c, editor) = (third(&hub), process());
    b.write(&editor, "p/g.tmp", "bob");
    sync(&mut b, &mut c);
    c.write(&process(), "p/g.tmp", "cy");
    sync(&mut c, &mut b);
    b.rename(&editor, "p/f", "p/g.tmp").unwrap();
    sync(&mut b, &mut a);
    assert!(told(&a).is_empty());
    resolve(&hub, &mut b, "p/g.tmp");
    a.sync();
    assert_eq!(told(&a), ["/p/g.tmp"]);
}

#[test]
fn calls_77120023_renaming_a_file_is_not_writing_it_so_the_renamers_peek_is_no_base() {
    for writer in ["a colleague", "another program"] {
        let ((hub, mut a, mut b), viewer) = (pair_with_file(), process());
        a.write(&process(), "p/f", "ann");
        a.write(&process(), "p/new", "scrap");
        sync(&mut a, &mut b);
        b.write(&process(), "p/f", "bob");
        if writer == "a colleague" { &mut b } else { &mut a }.write(&process(), "p/g", "other");
        sync(&mut b, &mut a);
        read_part(&mut a, &viewer, "p/f", PEEK);
        a.rename(&viewer, "p/g", "p/new").unwrap();
        a.rename(&process(), "p/new", "p/f").unwrap();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "ann", "bob", "side:other"], "{writer}");
    }
}

#[test]
fn calls_730003207_a_file_that_was_saved_and_read_over_a_backup_is_no_backup() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.rename(&editor, "p/f", "p/f.tmp").unwrap();
    a.write(&editor, "p/f.tmp", "ann");
    a.read(&editor, "p/f.tmp");
    a.write(&editor, "p/f", "v2");
    sync(&mut a, &mut b);
    b.read(&process(), "p/f.tmp");
    b.write(&process(), "p/f.tmp", "bob");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f.tmp").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f.tmp"]);
}

/// And 810001803.
#[test]
fn crowded_730003316_a_queued_save_does_not_undo_a_resolve_that_rejected_the_one_before_it() {
    let ((hub, mut a, mut b), editor, other) = (pair_with_file(), process(), other_user());
    a.read(&other, "p/f");
    a.read(&editor, "p/f");
    a.write(&editor, "p/f", "first");
    a.sync();
    a.disconnect();
    a.write(&other, "p/f", "other");
    a.write(&editor, "p/f", "second");
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.connect();
    sync(&mut a, &mut b);
    resolve(&hub, &mut b, "p/f");
    a.put(&opened, "third");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "first".into()));
}

#[test]
fn editing_730004363_a_recovered_append_still_holds_the_work_that_it_was_added_to() {
    for appends in 1..=2 {
        let (hub, mut a, mut b) = pair_with_file();
        let (mut c, backup) = (third(&hub), hub.back_up());
        (0..appends).for_each(|_| append(&mut b, &process(), "p/f", "+bob"));
        crate::salvage::lose(&hub, &backup, [&mut a, &mut b, &mut c]);
        (0..2).for_each(|_| sync(&mut b, &mut c));
        a.sync();
        assert_eq!(told(&a), [""; 0]);
        let recovered = c.names("p").into_iter().find(|it| it.contains("recovered")).unwrap();
        c.unlink(&format!("p/{recovered}")).unwrap();
        sync(&mut c, &mut a);
        assert!(a.was_told("was deleted by someone who had not read it"), "{appends}");
    }
}

/// And 16 like it.
#[test]
fn crowded_820113344_a_lost_rename_does_not_hold_back_what_was_read_or_saved_after_it() {
    for (case, style) in ["saved", "read", "read what is back"]
        .into_iter()
        .flat_map(|case| Style::ALL.map(|it| (case, it)))
    {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        (case == "read what is back").then(|| a.write(&process(), "p/f", "v1"));
        a.sync();
        let backup = hub.back_up();
        a.write(&editor, "p/f", "lost");
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.sync();
        a.disconnect();
        hub.restore(backup);
        if case == "read what is back" {
            a.connect_without_asking();
        } else {
            a.write(&if case == "saved" { editor.clone() } else { process() }, "p/f", "new");
        }
        (case != "saved").then(|| a.read(&editor, "p/f"));
        a.connect();
        sync(&mut a, &mut b);
        a.save(&editor, "p/f", "last", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek("p/f")), (vec![], "last".into()), "{case} {style:?}");
    }
}

#[test]
fn crowded_820110771_a_save_over_ones_own_queued_one_does_not_go_on_a_version_from_before_that() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    append(&mut a, &process(), "p/f", "+ann");
    a.sync();
    a.disconnect();
    append(&mut a, &process(), "p/f", "+more");
    a.write(&process(), "p/f", "stale");
    b.disconnect();
    hub.restore(backup);
    a.divert_next_batch = true;
    a.connect();
    a.run();
    a.answer_only_first();
    resolve(&hub, &mut third(&hub), "p/f");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "v1".into()));
}

/// And 820052165, 820107531 and 820125497.
#[test]
fn calls_820057083_a_side_that_a_move_has_made_is_its_movers_work_though_they_had_read_it() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.write(&editor, "p/g", "ann");
    sync(&mut a, &mut b);
    a.disconnect();
    a.rename(&editor, "p/g", "p/f").unwrap();
    a.read(&process(), "p/f");
    a.rename(&process(), "p/f", "p/g").unwrap();
    b.write(&process(), "p/g", "bob");
    b.sync();
    a.connect();
    a.sync();
    let entry = hub.entry("p/g");
    let seen = Vec::from_iter(entry.sides.iter().map(|it| it.op));
    let keep = Keep::Side(*seen.last().unwrap());
    a.request(Change::Resolve { file: entry.id, current: entry.made_by, seen, keep });
    let mut c = third(&hub);
    assert_eq!(c.peek("p/g"), "ann");
    c.unlink("p/g").unwrap();
    sync(&mut c, &mut a);
    assert!(a.was_told("was deleted by someone who had not read it"));
}

#[test]
fn calls_820044288_an_outdated_draft_that_goes_along_with_a_save_by_renaming_has_no_base_there() {
    let (hub, mut a, mut b) = pair_with_file();
    let [editor, renamer, bobs] = [0; 3].map(|_| process());
    a.read(&renamer, "p/f");
    b.read(&bobs, "p/f");
    b.write(&process(), "p/f", "bob");
    b.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut b, &mut a);
    a.read(&editor, "p/g");
    let opened = a.open_empty(&editor, "p/g").unwrap();
    a.put(&opened, "ann");
    // That conflict shows the version that has left once more.
    b.write(&bobs, "p/f", "stale");
    append(&mut b, &process(), "p/g", "+more");
    b.sync();
    resolve(&hub, &mut b, "p/f");
    a.sync();
    a.rename(&renamer, "p/g", "p/f").unwrap();
    a.sync();
    resolve(&hub, &mut b, "p/f");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn calls_820050333_a_file_that_was_read_and_saved_by_renaming_is_no_backup_of_its_source() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.write(&editor, "p/g", "ann");
    a.rename(&editor, "p/g", "p/f").unwrap();
    a.write(&editor, "p/g", "next");
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn crowded_840006004_a_program_that_found_a_frame_missing_does_not_publish_over_it() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.unlink("p/f").unwrap();
    b.write(&process(), "p/f", "bob");
    b.run();
    a.run();
    a.look(&editor, "p/f").unwrap_err();
    a.write(&editor, "p/f@", "ann");
    a.open_empty(&process(), "p/f").unwrap();
    a.rename(&editor, "p/f", "p/f1").unwrap();
    a.rename(&editor, "p/f@", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(hub.conflicts().contains(&"/p/f".into()) && b.peek("p/f") == "bob");
}

#[test]
fn calls_840011342_emptying_anothers_new_file_does_not_take_over_its_base() {
    let ((hub, mut a, mut b), [viewer, bobs, cys]) = (pair_with_file(), [0; 3].map(|_| process()));
    let mut c = third(&hub);
    a.read(&process(), "p/f");
    c.read(&cys, "p/f");
    b.read(&bobs, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    read_part(&mut a, &viewer, "p/f", PEEK);
    c.unlink_as(&cys, "p/f").unwrap();
    sync(&mut c, &mut a);
    let entry = hub.entry("p/f");
    let (side, current) = (entry.sides[0].op, entry.made_by);
    a.request(Change::Resolve {
        file: entry.id,
        current,
        seen: vec![side],
        keep: Keep::Side(side),
    });
    c.sync();
    let opened = a.open_empty(&viewer, "p/f").unwrap();
    a.put(&opened, "first");
    // That conflict brings the deleted version back.
    b.sync();
    b.write(&bobs, "p/f", "outdated");
    b.sync();
    resolve(&hub, &mut b, "p/f");
    a.run();
    a.write(&process(), "p/f", "stale");
    a.close(&viewer, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn calls_850001377_whoever_reads_what_they_have_put_aside_is_a_reader_there() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.rename(&editor, "p/f", "p/f.tmp").unwrap();
    a.read(&editor, "p/f.tmp");
    a.write(&editor, "p/f", "v2");
    sync(&mut a, &mut b);
    append(&mut b, &process(), "p/f.tmp", "+bob");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f.tmp").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f.tmp"]);
}

#[test]
fn calls_870001433_a_fresh_start_at_a_name_is_none_for_an_open_file_that_has_left_it() {
    let (hub, mut a, mut b) = pair_with_file();
    a.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let script = shell();
    let opened = a.open(&script, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.sync();
    append(&mut a, &process(), "p/f", "+ann");
    a.sync();
    a.open_empty(&process(), "p/f").unwrap();
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "stale");
    a.close(&script, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/g")), (vec!["/p/g".into()], "bob+ann".into()));
}

#[test]
fn calls_1000000528_a_file_that_was_loaded_is_no_backup_though_its_name_recalls_another() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    ["p/f.a", "p/f.new"].iter().for_each(|it| b.write(&process(), it, "bob"));
    sync(&mut b, &mut a);
    ["p/f.a", "p/f.new"].iter().for_each(|it| _ = a.read(&editor, it));
    a.rename(&editor, "p/f.a", "p/f.new").unwrap();
    a.write(&editor, "p/f.a", "next");
    sync(&mut a, &mut b);
    b.read(&process(), "p/f.new");
    b.write(&process(), "p/f.new", "later");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f.new").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f.new"]);
}

#[test]
fn calls_1000020989_reading_its_own_rewrite_gives_a_program_no_version_that_its_user_missed() {
    let ((hub, mut a, mut b), first, editor) = (pair_with_file(), process(), process());
    a.read(&first, "p/f");
    let earlier = a.open_empty(&first, "p/f").unwrap();
    a.put(&earlier, "first");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = a.open(&editor, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "unsaved");
    a.close(&first, &earlier);
    a.judge(|it, now| {
        it.note_read(now, &editor, &it.reading_of_draft(opened.draft).unwrap(), BytesRead::ALL)
    });
    let again = a.open_empty(&editor, "p/f").unwrap();
    sync(&mut a, &mut b);
    resolve(&hub, &mut b, "p/f");
    a.put(&again, "stale");
    a.close(&editor, &again);
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
#[should_panic(expected = "they are only told")]
fn known_bug_o180_a_loaded_file_at_a_temporary_name_is_no_backup_either() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    ["p/g", "p/f.tmp"].iter().for_each(|it| b.write(&process(), it, "bob"));
    sync(&mut b, &mut a);
    ["p/g", "p/f.tmp"].iter().for_each(|it| _ = a.read(&editor, it));
    a.rename(&editor, "p/g", "p/f.tmp").unwrap();
    a.write(&editor, "p/g", "next");
    sync(&mut a, &mut b);
    b.read(&process(), "p/f.tmp");
    b.write(&process(), "p/f.tmp", "later");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f.tmp").unwrap();
    sync(&mut a, &mut b);
    assert!(hub.conflicts() == ["/p/f.tmp"] || b.was_told("deleted"));
    assert_eq!(hub.conflicts(), ["/p/f.tmp"], "they are only told");
}
