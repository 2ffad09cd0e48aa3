//! B4: the hub and its bucket go back. Each missing save returns beside its file, or is named as
//! lost, and none replaces anything.

mod folders;
mod locks;
mod markers;
mod naming;
mod unanswered;
mod views;

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_format::codec::encode;
use rushes_ledger::{AttributePatch, DrivePath, Submission, Time};

use crate::support::*;

pub fn lose<const N: usize>(hub: &Hub, backup: &Backup, mut all: [&mut Station; N]) {
    all.iter_mut().for_each(|it| it.disconnect());
    hub.restore(backup.clone());
    all.into_iter().for_each(Station::connect);
}

/// Long enough to make a few folders, one inside the other.
fn settle(a: &mut Station, b: &mut Station) {
    (0..4).for_each(|_| sync(a, b));
    assert_eq!((a.status().changes, b.status().changes), (vec![], vec![]));
}

/// Every file on the hub with its history. A recovered one's name loses its random part.
fn files(hub: &Hub) -> Vec<String> {
    let mut found = Vec::new();
    for (path, all) in hub.everything() {
        if all.iter().any(|(it, _)| it.deleted.is_none() && !it.entry.is_folder()) {
            let plain = path.split_inclusive(')').map(|it| match it.ends_with(')') {
                true => format!("{})", &it[..it.len() - " 123456)".len()]),
                false => it.into(),
            });
            found.push(format!("{}: {}", String::from_iter(plain), hub.history(&path).join(" ")));
        }
    }
    found.sort();
    found
}

fn notices(station: &Station) -> Vec<String> {
    station.status().notices.iter().map(|it| format!("{} {}", it.path, it.text)).collect()
}

fn edit(station: &mut Station, path: &str, content: &str) {
    let editor = process();
    station.run();
    station.read(&editor, path);
    station.write(&editor, path, content);
}

fn collide(a: &mut Station, b: &mut Station, path: &str) {
    b.names("p");
    b.disconnect();
    [&mut *a, &mut *b]
        .into_iter()
        .zip(["ann", "bob"])
        .for_each(|(it, text)| it.write(&process(), path, text));
    b.connect();
    sync(b, a);
}

#[test]
fn b4_lost_saves_become_versions_of_a_file_beside_theirs_and_every_view_goes_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let (mut c, backup) = (third(&hub), hub.back_up());
    edit(&mut a, "p/f", "v2");
    edit(&mut b, "p/f", "v3");
    edit(&mut a, "p/f", "v4");
    a.symlink("p/link.txt", "f").unwrap();
    sync(&mut a, &mut c);
    assert_eq!(c.peek("p/f"), "v4");
    lose(&hub, &backup, [&mut a, &mut b, &mut c]);
    settle(&mut a, &mut b);
    let expected = [
        "/p/f (recovered, ann): v2 v4",
        "/p/f (recovered, bob): v3",
        "/p/f: v1",
        "/p/link (recovered, ann).txt: f",
    ];
    assert_eq!(files(&hub), expected);
    for station in [&mut a, &mut b, &mut c] {
        station.sync();
        assert_eq!((station.peek("p/f"), station.names("p").len()), ("v1".into(), 4));
        assert!(station.was_told("has gone back in time"));
    }
    assert!(notices(&b).iter().any(|it| it.starts_with("/p/f (recovered, bob ")));
}

#[test]
fn b2_a_restore_that_loses_nothing_changes_nothing_and_tells_nobody() {
    let (hub, mut a, mut b) = pair_with_file();
    lose(&hub, &hub.back_up(), [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!((files(&hub), notices(&a), notices(&b)), (vec!["/p/f: v1".into()], vec![], vec![]));
}

#[test]
fn b4_a_folder_that_nobody_uses_goes_back_too_and_stays_so_offline() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    edit(&mut a, "p/f", "v2");
    b.sync();
    b.restart();
    lose(&hub, &backup, [&mut b]);
    b.sync();
    b.disconnect();
    assert_eq!(b.peek("p/f"), "v1");
}

#[test]
fn b4_renames_deletions_and_reservations_are_listed_and_not_repeated() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/old", "old");
    let backup = hub.back_up();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.unlink("p/old").unwrap();
    let reserve = Change::Reserve { scope: hub.entry("p").id, term: Duration::from_secs(3600) };
    let Verdict::Reserved(lost) = a.request(reserve.clone()) else { panic!("it is free") };
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f: v1", "/p/old: old"]);
    assert_eq!((a.names("p"), a.drive.reservations().count()), (b.names("p"), 0));
    for undone in
        ["/p/g had its rename from /p/f", "/p/old had its deletion", "/p had its reservation"]
    {
        assert!(notices(&a).iter().any(|it| it.starts_with(undone)), "{:?}", notices(&a));
    }
    assert!(matches!(b.request(reserve), Verdict::Reserved(new) if new.id > lost.id));
}

#[test]
fn h12_a_save_is_a_conflict_if_its_reservation_was_lost_or_was_granted_since_and_has_ended() {
    const TERM: Duration = Duration::from_secs(600);
    for is_lost in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, editor) = (hub.back_up(), process());
        let reserve = Change::Reserve { scope: hub.entry("p").id, term: TERM };
        a.request(reserve.clone());
        let early = is_lost.then(|| a.open_empty(&editor, "p/f").unwrap());
        lose(&hub, &backup, [&mut a, &mut b]);
        settle(&mut a, &mut b);
        assert!(matches!(a.request(reserve), Verdict::Reserved(_)));
        let opened = early.unwrap_or_else(|| a.open_empty(&editor, "p/f").unwrap());
        a.put(&opened, "late");
        if !is_lost {
            hub.pass(TERM);
        }
        a.run();
        a.close(&editor, &opened);
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "side:late"], "{is_lost}");
    }
}

#[test]
fn h66_a_recovered_save_keeps_its_mode_and_changes_no_other_files() {
    let mode = |mode| AttributePatch { mode: Some(mode), ..Default::default() };
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.set("p/f", mode(0o700)).unwrap();
    edit(&mut a, "p/f", "v2");
    a.disconnect();
    lose(&hub, &backup, [&mut b]);
    b.set("p/f", mode(0o600)).unwrap();
    b.sync();
    a.connect();
    settle(&mut a, &mut b);
    let modes = b.names("p").into_iter().map(|it| hub.entry(&format!("p/{it}")).attributes.mode);
    assert_eq!(Vec::from_iter(modes), [0o600, 0o700]);
}

#[test]
fn h4_lost_restores_and_resolves_are_listed() {
    let (hub, mut a, mut b) = pair_with_file();
    collide(&mut a, &mut b, "p/g");
    edit(&mut a, "p/f", "ruined");
    sync(&mut a, &mut b);
    let (backup, f, g) = (hub.back_up(), hub.entry("p/f"), hub.entry("p/g"));
    a.request(Change::Restore { file: f.id, version: 1, base: Some(f.made_by) });
    let (seen, keep) = (vec![g.sides[0].op], Keep::Side(g.sides[0].op));
    b.request(Change::Resolve { file: g.id, current: g.made_by, seen, keep });
    b.restart();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f: v1 ruined", "/p/g: ann side:bob"]);
    for (station, undone) in
        [(a, "/p/f had its restore undone"), (b, "/p/g had its resolve undone")]
    {
        assert!(notices(&station).iter().any(|it| it.starts_with(undone)), "{undone}");
    }
}

#[test]
fn o33_work_that_is_replaced_unread_after_a_loss_is_told_of_though_the_hubs_clock_is_slow() {
    for lag in [0, 24 * 3600].map(Duration::from_secs) {
        let (hub, mut a, mut b) = pair();
        a.write(&process(), "p/f", "ann");
        let backup = hub.back_up();
        hub.pass(lag);
        collide(&mut a, &mut b, "p/lost");
        hub.0.borrow_mut().elapsed -= lag;
        hub.restore(backup);
        [&mut a, &mut b].into_iter().for_each(Station::restart);
        settle(&mut a, &mut b);
        b.write(&process(), "p/f", "bob");
        settle(&mut b, &mut a);
        assert_eq!(hub.history("p/f"), ["ann", "bob"]);
        assert!(a.was_told("was replaced"), "{lag:?}");
    }
}

#[test]
fn b4_lost_folders_are_made_once_and_no_crash_loses_or_repeats_a_save() {
    for crash_after in 0..12 {
        let (hub, mut a, mut b) = pair();
        let backup = hub.back_up();
        ["p/d", "p/d/e"].iter().for_each(|it| drop(a.mkdir(it)));
        ["v1", "v2"].iter().for_each(|it| a.write(&process(), "p/d/e/f", it));
        sync(&mut a, &mut b);
        b.write(&process(), "p/d/e/g", "bob");
        let before = a.disk.clone();
        lose(&hub, &backup, [&mut a]);
        for _ in 0..crash_after / 2 {
            a.lose_next_reply = crash_after % 2 == 1;
            a.sync();
        }
        if crash_after == 0 {
            a.disk = before;
            a.start();
        }
        a.restart();
        a.sync();
        b.connect();
        b.restart();
        settle(&mut a, &mut b);
        let expected = ["/p/d/e/f (recovered, ann): v1 v2", "/p/d/e/g (recovered, bob): bob"];
        assert_eq!(files(&hub), expected, "{crash_after}");
        assert_eq!((a.names("p/d/e"), b.names("p")), (b.names("p/d/e"), vec!["d".into()]));
    }
}

#[test]
fn b4_a_crash_before_the_hub_has_said_what_it_lacks_leaves_the_question_open() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    edit(&mut a, "p/f", "v2");
    hub.restore(backup);
    a.drive.handle_history_lost(a.now());
    assert_eq!(a.drive.progress(FileId::ROOT, 0), Ok(false));
    a.restart();
    assert_eq!(a.drive.progress(FileId::ROOT, 0), Ok(false));
    b.connect();
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f (recovered, ann): v2", "/p/f: v1"]);
}

#[test]
fn b4_a_second_loss_loses_nothing_whether_or_not_the_first_had_been_made_good() {
    for is_sent in [false, true] {
        let (hub, mut a, mut b) = pair();
        let earlier = hub.back_up();
        a.write(&process(), "p/f", "v1");
        let later = hub.back_up();
        edit(&mut a, "p/f", "v2");
        lose(&hub, &later, [&mut a, &mut b]);
        if is_sent {
            a.sync();
        }
        lose(&hub, &earlier, [&mut a, &mut b]);
        settle(&mut a, &mut b);
        let again = if is_sent { " (recovered, ann)" } else { "" };
        let mut expected =
            ["/p/f (recovered, ann): v1".into(), format!("/p/f (recovered, ann){again}: v2")];
        expected.sort();
        assert_eq!(files(&hub), expected);
    }
}

#[test]
fn h83_a_save_whose_blocks_are_gone_is_named_and_holds_nothing_up() {
    for gone in [&["v2"][..], &["v3"], &["v4"], &["v2", "v3"], &["v3", "v4"]] {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, all) = (hub.back_up(), ["v2", "v3", "v4"]);
        all.iter().for_each(|it| edit(&mut a, "p/f", it));
        let roots = gone.iter().map(|it| hub.seal(it).root).collect();
        hub.0.borrow_mut().lost_blocks = roots;
        lose(&hub, &backup, [&mut a, &mut b]);
        a.write(&process(), "p/cut", "new");
        settle(&mut a, &mut b);
        let rest = Vec::from_iter(all.into_iter().filter(|it| !gone.contains(it))).join(" ");
        let recovered = format!("/p/f (recovered, ann): {rest}");
        assert_eq!(files(&hub), ["/p/cut: new", &recovered, "/p/f: v1"]);
        assert!(notices(&a).iter().any(|it| it.starts_with("/p/f has lost its save")));
        assert_eq!((a.names("p"), a.drive.saves_kept_here()), (b.names("p"), vec![]));
    }
}

#[test]
fn b4_a_queued_save_on_a_lost_version_is_a_conflict_and_one_in_a_lost_folder_makes_it() {
    for is_restarted in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        edit(&mut b, "p/f", "v2");
        ["p/d", "p/d/e"].iter().for_each(|it| drop(b.mkdir(it)));
        sync(&mut b, &mut a);
        a.names("p/d/e");
        a.disconnect();
        edit(&mut a, "p/f", "v3");
        a.write(&process(), "p/d/e/g", "new");
        a.stall_uploads_from = 0;
        lose(&hub, &backup, [&mut a, &mut b]);
        a.sync();
        a.stall_uploads_from = u64::MAX;
        if is_restarted {
            a.restart();
        }
        settle(&mut a, &mut b);
        assert_eq!(files(&hub), ["/p/d/e/g: new", "/p/f (recovered, bob): v2", "/p/f: v1 side:v3"]);
    }
}

#[test]
fn b4_a_new_file_does_not_replace_one_whose_rename_from_that_name_was_lost() {
    for (is_own_rename, is_open) in [(true, false), (true, true), (false, false), (false, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, editor) = (hub.back_up(), process());
        a.read(&editor, "p/f");
        if is_own_rename { &mut a } else { &mut b }.rename(&editor, "p/f", "p/g").unwrap();
        sync(&mut b, &mut a);
        a.disconnect();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "other");
        if !is_open {
            a.close(&editor, &opened);
        }
        lose(&hub, &backup, [&mut a, &mut b]);
        a.sync();
        if is_open {
            a.close(&editor, &opened);
        }
        settle(&mut a, &mut b);
        assert_eq!(files(&hub), ["/p/f: v1 side:other"], "{is_own_rename} {is_open}");
    }
}

#[test]
fn b4_nor_does_one_that_is_made_offline_after_the_loss_was_heard_of() {
    for is_restarted in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (backup, editor) = (hub.back_up(), process());
        a.read(&editor, "p/f");
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.sync();
        a.disconnect();
        lose(&hub, &backup, [&mut b]);
        a.drive.handle_history_lost(a.now());
        if is_restarted {
            a.restart();
        }
        a.write(&editor, "p/f", "other");
        a.connect();
        settle(&mut a, &mut b);
        assert_eq!(files(&hub), ["/p/f: v1 side:other"]);
    }
}

#[test]
fn b4_saves_whose_blocks_appear_later_return_once_and_follow_no_later_save() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    ["v2", "v3", "never", "v2", "last"].iter().for_each(|it| edit(&mut a, "p/f", it));
    let [v2, v3, never] = ["v2", "v3", "never"].map(|it| hub.seal(it).root);
    hub.0.borrow_mut().lost_blocks = [v2, v3, never].into();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    hub.0.borrow_mut().lost_blocks = [never].into();
    for expected in [4, 1] {
        a.restart();
        let sought = a.drive.poll_blockless_saves(a.now());
        assert_eq!(sought.len(), expected);
        let found = sought.iter().filter(|(_, file)| file.root != never).map(|(id, _)| *id);
        a.drive.handle_blocks_found(a.now(), &found.collect());
        settle(&mut a, &mut b);
        let all = ["/p/f (recovered, ann): last", "/p/f (recovered, ann): v2 v3 v2", "/p/f: v1"];
        assert_eq!(files(&hub), all);
    }
    hub.pass(Duration::from_secs(31 * 24 * 3600));
    assert_eq!(a.drive.poll_blockless_saves(a.now()), []);
}

#[test]
fn b4_a_save_returns_beside_its_file_though_its_folders_rename_was_lost() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/f", "v1");
    let backup = hub.back_up();
    a.rename(&process(), "p/d", "p/e").unwrap();
    edit(&mut a, "p/e/f", "v2");
    a.write(&process(), "p/e/slow.tmp", "slow");
    a.sync();
    a.rename(&process(), "p/e/slow.tmp", "p/e/slow.exr").unwrap();
    a.sync();
    lose(&hub, &backup, [&mut a, &mut b]);
    settle(&mut a, &mut b);
    let expected =
        ["/p/d/f (recovered, ann): v2", "/p/d/f: v1", "/p/d/slow (recovered, ann).exr: slow"];
    assert_eq!(files(&hub)[..3], expected);
}

#[test]
fn u19_a_months_saves_return_however_many_and_the_loss_of_earlier_ones_is_told() {
    const OLD: usize = 200;
    const SAVES: usize = OLD + 10_600;
    let (hub, mut a, _b) = pair();
    let (backup, job) = (hub.back_up(), process());
    for (numbers, days) in [(0..OLD, 31), (OLD..SAVES, 29)] {
        a.disconnect();
        numbers.for_each(|it| a.write(&job, &format!("p/{it}"), "frame"));
        a.connect();
        a.sync();
        hub.pass(Duration::from_hours(24 * days));
    }
    lose(&hub, &backup, [&mut a]);
    a.sync();
    let number = |name: &String| name.split_once(" (recovered").unwrap().0.parse().unwrap();
    let back = BTreeSet::<usize>::from_iter(a.names("p").iter().map(number));
    assert!(back.iter().copied().eq(OLD..SAVES), "{} from {:?}", back.len(), back.first());
    assert!(a.was_told("cannot be named or recovered") && a.status().queued == 0);
    assert!(a.was_told("has 10600 files for the saves that the hub had lost, from /p/200 "));
}

#[test]
fn u19_a_recovered_file_is_renamed_over_its_original_unless_a_colleague_has_saved_since() {
    for has_colleague_saved in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        ["v2", "v3"].into_iter().for_each(|it| edit(&mut a, "p/f", it));
        a.sync();
        lose(&hub, &backup, [&mut a, &mut b]);
        settle(&mut a, &mut b);
        if has_colleague_saved {
            edit(&mut b, "p/f", "bob");
            sync(&mut b, &mut a);
        }
        let recovered = a.names("p").into_iter().find(|it| it.contains("recovered")).unwrap();
        a.rename(&process(), &format!("p/{recovered}"), "p/f").unwrap();
        sync(&mut a, &mut b);
        let expected = if has_colleague_saved { ("bob".into(), 1) } else { ("v3".into(), 0) };
        assert_eq!((b.peek("p/f"), hub.conflicts().len()), expected);
    }
}

#[test]
fn h16_old_notices_are_not_announced_again_and_new_ones_are() {
    let (hub, mut a, mut b) = pair();
    let conflicts = |it: &Station| notices(it).iter().filter(|it| it.contains("conflict")).count();
    collide(&mut a, &mut b, "p/first");
    let backup = hub.back_up();
    collide(&mut a, &mut b, "p/lost");
    lose(&hub, &backup, [&mut a, &mut b]);
    assert_eq!(conflicts(&a), 2);
    collide(&mut a, &mut b, "p/new");
    assert_eq!(conflicts(&a), 3);
}

/// Rows as queue format 4 had them, less the fields that the conversion passes over.
fn format_4_rows(sent: Vec<Submission>, folder: FileId) -> Vec<(Vec<u8>, Vec<u8>)> {
    #[derive(serde::Serialize)]
    struct Commit {
        submission: Submission,
        path: DrivePath,
        folders: [FileId; 2],
    }
    #[derive(Default, serde::Serialize)]
    struct Span {
        unsent: std::ops::Range<u64>,
        last_notice: Time,
        last_lost_notice: Time,
    }
    let span = Span { unsent: 0..sent.len() as u64, ..Span::default() };
    let key = |tag: u8, rest: Vec<u8>| [vec![tag], rest].concat();
    let commits = sent.into_iter().zip(0u64..).map(|(submission, number)| {
        let commit = Commit { submission, path: path("p/f"), folders: [FileId::ROOT, folder] };
        (key(b'K', encode(&((), number))), encode(&commit))
    });
    let rest = [(key(b'k', encode(&())), encode(&span)), (key(b'u', encode(&folder)), encode(&()))];
    commits.chain(rest).collect()
}

#[test]
fn a_queue_that_was_still_resending_at_the_upgrade_recovers_the_rest() {
    let (hub, mut a, mut b) = pair_with_file();
    let disk = a.disk.clone();
    a.disconnect();
    ["v2", "v3", "v4"].iter().for_each(|it| edit(&mut a, "p/f", it));
    a.divert_next_batch = true;
    a.connect();
    a.run();
    let sent = a.diverted.clone();
    a.answer_only_first();
    a.disk = disk;
    a.disk.rows.extend(format_4_rows(sent, hub.entry("p").id));
    a.start();
    settle(&mut a, &mut b);
    assert_eq!(files(&hub), ["/p/f (recovered, ann): v3 v4", "/p/f: v1 v2"]);
    assert!(!a.disk.rows.keys().any(|key| b"Kku".contains(&key[0])));
}

#[test]
fn u20_a_refill_does_not_replace_the_file_that_a_loss_has_brought_back() {
    let ways = [Some("p/g"), Some("p/f.bak"), None];
    for (style, to) in Style::ALL.into_iter().flat_map(|style| ways.map(|to| (style, to))) {
        for (reloads, is_script) in [(false, false), (false, true), (true, false), (true, true)] {
            let ((hub, mut a, mut b), mover) = (pair_with_file(), process());
            let (backup, by) = (hub.back_up(), if is_script { shell() } else { mover.clone() });
            a.read(&mover, "p/f");
            match to {
                Some(to) => a.rename(&mover, "p/f", to).unwrap(),
                None => a.unlink_as(&mover, "p/f").unwrap(),
            }
            a.sync();
            lose(&hub, &backup, [&mut a, &mut b]);
            settle(&mut a, &mut b);
            reloads.then(|| a.read(&by, "p/f"));
            a.save(&by, "p/f", "new", style).unwrap();
            a.sync();
            assert_eq!(hub.conflicts().is_empty(), reloads, "{style:?} {to:?} {is_script}");
        }
    }
}
