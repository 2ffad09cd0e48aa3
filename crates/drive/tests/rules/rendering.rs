//! Renders replace each other, and placeholders yield to frames.

use crate::support::*;

const FRAME: &str = "p/shot.1001.exr";

fn renderer() -> Caller {
    Caller { program: "blender".into(), ..process() }
}

#[test]
fn c20_a_render_replaces_a_render_whatever_its_user_has_played() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair();
        let (anns, bobs) = (renderer(), renderer());
        a.save(&anns, FRAME, "1", style).unwrap();
        a.read(&process(), FRAME);
        sync(&mut a, &mut b);
        b.save(&bobs, FRAME, "2", style).unwrap();
        sync(&mut b, &mut a);
        a.save(&anns, FRAME, "3", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(hub.history(FRAME), ["1", "2", "3"], "{style:?}");
        // That style replaces a numbered file too.
        let expected = if style == Style::Blender { &[true, false][..] } else { &[false] };
        let mut told = b.quietness();
        told.sort_by_key(|is_quiet| !is_quiet);
        assert_eq!(told, expected, "{style:?}");
    }
}

#[test]
fn c20_anything_else_conflicts() {
    for case in ["painted", "moved there", "read first", "copied over", "no media"] {
        let (hub, mut a, mut b) = pair();
        let file = if case == "no media" { "p/shot.blend" } else { FRAME };
        let anns = if case == "copied over" { process() } else { renderer() };
        a.write(&renderer(), file, "1");
        if case == "read first" {
            a.read(&anns, file);
        }
        sync(&mut a, &mut b);
        if case == "moved there" {
            b.write(&renderer(), "p/other.exr", "2");
            b.rename(&process(), "p/other.exr", file).unwrap();
        } else {
            b.write(&if case == "painted" { process() } else { renderer() }, file, "2");
        }
        sync(&mut b, &mut a);
        a.write(&anns, file, "3");
        assert_eq!(hub.history(file), ["1", "2", "side:3"], "{case}");
    }
}

#[test]
fn c21_a_renderer_that_has_claimed_a_frame_joins_the_conflict_of_two_other_fills() {
    let (hub, mut a, mut b) = pair();
    let (mut c, cys) = (third(&hub), renderer());
    let claim = c.open_empty(&cys, FRAME).unwrap();
    c.close(&cys, &claim);
    sync(&mut c, &mut b);
    b.names("p");
    b.disconnect();
    b.write(&renderer(), FRAME, "bob");
    a.write(&renderer(), FRAME, "ann");
    b.connect();
    sync(&mut b, &mut c);
    assert!(c.open_empty(&renderer(), FRAME).is_err());
    c.write(&cys, FRAME, "cy");
    assert_eq!(hub.history(FRAME), ["", "ann", "side:bob", "side:cy"]);
}

#[test]
fn c10_a_renderer_that_has_only_looked_is_refused_by_a_conflict() {
    let (hub, mut a, mut b) = pair();
    let (mut c, cys) = (third(&hub), renderer());
    assert!(c.look(&cys, FRAME).is_err());
    b.names("p");
    b.disconnect();
    b.write(&renderer(), FRAME, "bob");
    a.write(&renderer(), FRAME, "ann");
    b.connect();
    sync(&mut b, &mut c);
    assert_eq!(c.open_empty(&cys, FRAME).err(), Some(Errno::Busy));
}

#[test]
fn c11_moving_a_placeholder_away_does_not_hide_the_deletion_before_it() {
    let (_hub, mut a, mut b) = pair();
    let painter = process();
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.read(&painter, FRAME);
    b.unlink(FRAME).unwrap();
    b.sync();
    let bobs = renderer();
    let claim = b.open_empty(&bobs, FRAME).unwrap();
    b.close(&bobs, &claim);
    sync(&mut b, &mut a);
    a.rename(&painter, FRAME, "p/shot.1001.exr1").unwrap();
    a.sync();
    a.write(&painter, FRAME, "ann");
    a.sync();
    assert!(a.was_told("deleted on another"));
}

#[test]
fn c2_replacing_a_placeholder_in_two_steps_keeps_the_base_of_the_frame_before_it() {
    let (_hub, mut a, mut b) = pair();
    let (painter, anns) = (process(), renderer());
    a.write(&painter, FRAME, "ann");
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.unlink(FRAME).unwrap();
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.close(&anns, &claim);
    a.save(&painter, FRAME, "again", Style::Tar).unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.peek(FRAME), b.sides("p")), ("bob".into(), vec!["again".into()]));
}

#[test]
fn c21_a_placeholder_yields_to_a_frame_that_came_between_the_look_and_the_open() {
    let (hub, mut a, mut b) = pair();
    let script = process();
    assert!(a.look(&script, FRAME).is_err());
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    let claim = a.open_empty(&script, FRAME).unwrap();
    a.close(&script, &claim);
    a.sync();
    assert_eq!((a.peek(FRAME), hub.conflicts().len()), ("bob".into(), 0));
}

#[test]
fn c21_placeholders_yield_to_a_frame_and_fills_that_race_conflict() {
    for both_fill in [false, true] {
        let (hub, mut a, mut b) = pair();
        let (anns, bobs) = (renderer(), renderer());
        for (station, renderer) in [(&mut a, &anns), (&mut b, &bobs)] {
            station.names("p");
            station.disconnect();
            let opened = station.open_empty(renderer, FRAME).unwrap();
            station.close(renderer, &opened);
        }
        a.connect();
        b.connect();
        sync(&mut a, &mut b);
        b.write(&bobs, FRAME, "bob");
        a.run();
        if both_fill {
            a.write(&anns, FRAME, "ann");
        }
        sync(&mut a, &mut b);
        assert_eq!(a.peek(FRAME), "bob");
        assert_eq!(a.sides("p"), if both_fill { vec!["ann"] } else { vec![] });
        assert_eq!(hub.conflicts().len(), usize::from(both_fill));
    }
}

#[test]
fn c21_a_renderers_empty_frame_is_a_placeholder_whatever_its_user_had_there() {
    let (hub, mut a, mut b) = pair();
    let anns = renderer();
    a.write(&process(), FRAME, "painted");
    a.rename(&process(), FRAME, "p/kept.exr").unwrap();
    sync(&mut a, &mut b);
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.close(&anns, &claim);
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.write(&anns, FRAME, "ann");
    a.sync();
    assert_eq!(hub.history(FRAME), ["", "bob", "side:ann"]);
}

#[test]
fn c21_a_claim_just_after_a_deletion_yields_to_a_render_that_came_between() {
    let (hub, mut a, mut b) = pair();
    let anns = renderer();
    a.write(&renderer(), FRAME, "1");
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "2");
    sync(&mut b, &mut a);
    a.disconnect();
    b.write(&renderer(), FRAME, "3");
    b.sync();
    a.unlink(FRAME).unwrap();
    a.connect();
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.close(&anns, &claim);
    a.sync();
    assert_eq!((a.peek(FRAME), hub.conflicts().len()), ("3".into(), 0));
}

#[test]
fn c21_a_claim_keeps_the_deletion_of_a_frame_that_its_user_had_not_read() {
    let (hub, mut a, mut b) = pair();
    let anns = renderer();
    a.write(&process(), FRAME, "ann");
    sync(&mut a, &mut b);
    b.write(&process(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.unlink(FRAME).unwrap();
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.close(&anns, &claim);
    sync(&mut a, &mut b);
    assert_eq!((b.peek(FRAME), hub.conflicts().len()), ("".into(), 0));
    a.write(&anns, FRAME, "render");
    sync(&mut a, &mut b);
    assert_eq!((b.peek(FRAME), b.sides("p")), ("bob".into(), vec!["render".into()]));
}

#[test]
fn c19_a_miss_outlasts_the_removal_that_its_claim_takes_back() {
    let (hub, mut a, mut b) = pair();
    let (anns, bobs) = (renderer(), process());
    b.write(&bobs, FRAME, "1");
    sync(&mut b, &mut a);
    a.unlink(FRAME).unwrap();
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.flush(&anns, &claim, false);
    b.write(&bobs, FRAME, "painted");
    sync(&mut b, &mut a);
    let frame = a.open_empty(&anns, FRAME).unwrap();
    a.release(&claim);
    a.put(&frame, "render");
    a.close(&anns, &frame);
    sync(&mut a, &mut b);
    assert_eq!((b.peek(FRAME), b.sides("p")), ("painted".into(), vec!["render".into()]));
    assert_eq!(hub.conflicts().len(), 1);
}

#[test]
fn c20_a_draft_that_an_editor_has_written_to_is_no_render_after_a_crash() {
    let (hub, mut a, mut b) = pair();
    b.write(&renderer(), FRAME, "1");
    sync(&mut b, &mut a);
    a.unlink(FRAME).unwrap();
    sync(&mut a, &mut b);
    let frame = a.open_empty(&renderer(), FRAME).unwrap();
    a.put(&frame, "half");
    let paint =
        a.open(&process(), FRAME, rushes_drive::OpenFlags { truncate: false, append: true });
    a.put(&paint.unwrap(), "half, painted");
    a.restart();
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "2");
    sync(&mut b, &mut a);
    assert_eq!((a.peek(FRAME), hub.conflicts().len()), ("half, painted".into(), 1));
}

#[test]
fn c21_a_claim_still_binds_its_renderer_when_another_writer_of_the_frame_is_killed() {
    let (_hub, mut a, mut b) = pair();
    let (anns, killed) = (renderer(), renderer());
    let claim = a.open_empty(&anns, FRAME).unwrap();
    let half = a.open_empty(&killed, FRAME).unwrap();
    a.close(&anns, &claim);
    a.put(&half, "half");
    a.kill(&killed, &half);
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.write(&anns, FRAME, "ann");
    sync(&mut a, &mut b);
    assert_eq!((b.peek(FRAME), b.sides("p")), ("bob".into(), vec!["ann".into()]));
}

#[test]
fn c21_a_claim_still_binds_its_renderer_when_another_program_fills_it_before_its_release() {
    for is_released in [true, false] {
        let (_hub, mut a, mut b) = pair();
        let (anns, painter) = (renderer(), process());
        let claim = a.open_empty(&anns, FRAME).unwrap();
        a.flush(&anns, &claim, false);
        if is_released {
            a.release(&claim);
        }
        let paint = a.open_empty(&painter, FRAME).unwrap();
        if !is_released {
            a.release(&claim);
        }
        a.put(&paint, "painted");
        a.close(&painter, &paint);
        sync(&mut a, &mut b);
        b.write(&renderer(), FRAME, "bob");
        sync(&mut b, &mut a);
        a.write(&anns, FRAME, "ann");
        sync(&mut a, &mut b);
        let expected = ("bob".into(), vec!["ann".into()]);
        assert_eq!((b.peek(FRAME), b.sides("p")), expected, "released: {is_released}");
    }
}

#[test]
fn o71_an_editor_that_shares_a_claim_still_contests_a_deletion() {
    for truncate in [true, false] {
        let (hub, mut a, mut b) = pair();
        let (anns, painter) = (renderer(), process());
        b.write(&renderer(), FRAME, "bob");
        sync(&mut b, &mut a);
        a.read(&painter, FRAME);
        a.disconnect();
        b.unlink(FRAME).unwrap();
        b.sync();
        a.unlink_as(&painter, FRAME).unwrap();
        let claim = a.open_empty(&anns, FRAME).unwrap();
        // The claim's snapshot is slow.
        let ticket = a.drive.flush(a.now(), claim.handle, flush_by(anns.process, false));
        let paint = a.open(&painter, FRAME, OpenFlags { truncate, append: false }).unwrap();
        a.snapshot(ticket);
        a.release(&claim);
        a.put(&paint, "painted");
        a.close(&painter, &paint);
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts().len(), b.peek(FRAME)), (1, "painted".into()), "{truncate}");
    }
}

#[test]
fn c20_frames_that_were_deleted_are_rendered_again_without_a_conflict() {
    let mut failed = Vec::new();
    let cases = Style::ALL.into_iter().flat_map(|style| (0..256).map(move |it| (style, it)));
    for (style, case) in cases {
        let [
            ann_deletes,
            ann_renders,
            is_same_process,
            was_played,
            waits,
            claims,
            whole_folder,
            was_rerendered,
        ] = std::array::from_fn(|bit| case >> bit & 1 == 1);
        let (hub, mut a, mut b) = pair();
        let (frame, first) = ("p/out/shot.1001.exr", renderer());
        a.mkdir("p/out").unwrap();
        a.save(&first, frame, "1", style).unwrap();
        sync(&mut a, &mut b);
        if was_played {
            a.read(&process(), frame);
            b.read(&process(), frame);
        }
        if was_rerendered {
            let mut c = third(&hub);
            c.write(&renderer(), frame, "2");
            sync(&mut c, &mut a);
            b.sync();
        }
        let deleter = if ann_deletes { &mut a } else { &mut b };
        deleter.unlink(frame).unwrap();
        if whole_folder {
            deleter.rmdir("p/out").unwrap();
            deleter.mkdir("p/out").unwrap();
        }
        if waits || ann_deletes != ann_renders {
            sync(&mut a, &mut b);
            b.sync();
        }
        let again = if is_same_process && ann_renders { first } else { renderer() };
        let station = if ann_renders { &mut a } else { &mut b };
        if claims {
            let claim = station.open_empty(&again, frame).unwrap();
            station.close(&again, &claim);
        }
        let saved = station.save(&again, frame, "again", style);
        sync(&mut a, &mut b);
        if saved.is_err() || !hub.conflicts().is_empty() || a.peek(frame) != "again" {
            failed.push(format!("{style:?} {case:08b}"));
        }
    }
    assert_eq!(failed, [""; 0]);
}

#[test]
fn o112_a_marker_waits_until_a_frame_that_was_set_aside_has_been_dealt_with() {
    let markers = [("p/out/DONE", ""), ("p/DONE", "2 frames"), ("p/out/finished", "")];
    for ((marker, text), is_late) in markers.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let ((hub, mut a, mut b), frame) = (pair(), "p/out/shot.1001.exr");
        ["p/out", "other"].into_iter().for_each(|it| _ = a.mkdir(it).unwrap());
        a.write(&renderer(), frame, "take 1");
        a.sync();
        a.stall_uploads_from = 10;
        a.write(&renderer(), frame, "take 2, which is damaged");
        let Content::Staged { snapshot, .. } = a.stat(frame).unwrap().saved.unwrap().content else {
            panic!("it is queued")
        };
        if !is_late {
            a.write(&process(), marker, text);
        }
        a.drive.handle_damaged(a.now(), Source::Snapshot(snapshot), "a byte is altered");
        if is_late {
            a.write(&process(), marker, text);
        }
        a.write(&process(), "other/DONE", "");
        a.restart();
        sync(&mut a, &mut b);
        assert!(b.stat(marker).is_err(), "{marker} vouches for the old frame");
        assert!(b.stat("other/DONE").is_ok());
        let why = a.drive.progress(hub.entry("p").id, u64::MAX).unwrap_err();
        assert!(why.contains("(damaged, "), "{why}");

        if is_late {
            let remains = a.names("p/out").into_iter().find(|it| it.contains("(damaged, "));
            a.unlink(&format!("p/out/{}", remains.unwrap())).unwrap();
        } else {
            a.write(&renderer(), frame, "take 2, once more");
            sync(&mut a, &mut b);
            assert!(b.stat(marker).is_err(), "{marker} has passed the new frame");
            a.stall_uploads_from = u64::MAX;
        }
        sync(&mut a, &mut b);
        assert_eq!(b.peek(marker), text);
    }
}

#[test]
fn o112_nor_does_it_go_when_the_frames_are_moved_or_the_new_save_conflicts() {
    for case in ["moved before", "moved after", "moved after, backwards", "conflicts"] {
        let ((hub, mut a, mut b), frame) = (pair(), "p/out/shot.1001.exr");
        ["p/out", "p/final"].into_iter().for_each(|it| _ = a.mkdir(it).unwrap());
        a.write(&shell(), frame, "take 1");
        a.sync();
        a.stall_uploads_from = 10;
        a.write(&shell(), frame, "take 2, which is damaged");
        let Content::Staged { snapshot, .. } = a.stat(frame).unwrap().saved.unwrap().content else {
            panic!("it is queued")
        };
        let move_all = |a: &mut Station| {
            let mut names = a.names("p/out");
            if case.ends_with("backwards") {
                names.reverse();
            }
            for name in names {
                a.rename(&shell(), &format!("p/out/{name}"), &format!("p/final/{name}")).unwrap();
            }
        };
        if case == "moved before" {
            move_all(&mut a);
        }
        a.drive.handle_damaged(a.now(), Source::Snapshot(snapshot), "a byte is altered");
        match case {
            "conflicts" => a.write(&shell(), frame, "take 2"),
            "moved before" => {}
            _ => move_all(&mut a),
        }
        let marker = if case == "conflicts" { "p/out/DONE" } else { "p/final/DONE" };
        a.write(&shell(), marker, "");
        sync(&mut a, &mut b);
        assert!(b.stat(marker).is_err(), "{case}: the marker vouches for the frame");
        if case == "conflicts" {
            assert_eq!(hub.conflicts(), ["/p/out/shot.1001.exr"]);
        } else {
            a.write(&process(), "p/final/shot.1001.exr", "take 2");
            sync(&mut a, &mut b);
            assert_eq!(b.stat(marker).is_ok(), hub.conflicts().is_empty(), "{case}");
        }
    }
}

#[test]
fn o112_nor_when_only_the_old_frame_is_moved_afterwards() {
    let ((_hub, mut a, mut b), frame) = (pair(), "p/out/shot.1001.exr");
    ["p/out", "p/final"].into_iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&renderer(), frame, "take 1");
    a.sync();
    a.stall_uploads_from = 10;
    a.write(&renderer(), frame, "take 2, which is damaged");
    set_aside(&mut a, frame);
    a.rename(&process(), frame, "p/final/shot.1001.exr").unwrap();
    a.write(&process(), "p/final/DONE", "");
    sync(&mut a, &mut b);
    assert!(b.stat("p/final/DONE").is_err(), "the marker vouches for the old frame");
}

pub fn set_aside(station: &mut Station, file: &str) {
    let Content::Staged { snapshot, .. } = station.stat(file).unwrap().saved.unwrap().content
    else {
        panic!("it is queued")
    };
    station.drive.handle_damaged(station.now(), Source::Snapshot(snapshot), "a byte is altered");
}

#[test]
fn o128_a_marker_goes_once_anyone_has_resolved_the_new_saves_conflict() {
    for is_own in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        a.stall_uploads_from = 10;
        a.write(&shell(), "p/f", "take 2, which is damaged");
        set_aside(&mut a, "p/f");
        a.write(&shell(), "p/f", "take 2");
        a.write(&shell(), "p/DONE", "");
        sync(&mut a, &mut b);
        a.restart();
        sync(&mut a, &mut b);
        assert!(b.stat("p/DONE").is_err());
        crate::unloaded::resolve(&hub, if is_own { &mut a } else { &mut b }, true);
        sync(&mut a, &mut b);
        assert_eq!(a.status().changes, [], "{is_own}");
        assert_eq!([b.peek("p/f"), b.peek("p/DONE")], ["take 2", ""]);
    }
}

#[test]
fn o112_a_marker_waits_neither_for_later_saves_nor_for_its_own_earlier_one() {
    let (_hub, mut a, mut b) = pair();
    a.disconnect();
    a.stall_uploads_from = 10;
    a.write(&process(), "p/DONE", "");
    a.write(&process(), "p/card.mhl", "a list, which is damaged");
    set_aside(&mut a, "p/card.mhl");
    a.write(&process(), "p/card.mhl", "a list");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/DONE"), b.peek("p/card.mhl")], ["", "a list"]);
}

#[test]
fn o112_a_marker_waits_in_the_project_to_which_the_folder_has_gone() {
    let (_hub, mut a, mut b) = pair();
    ["p/out", "q"].into_iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.stall_uploads_from = 10;
    a.write(&renderer(), "p/out/shot.1001.exr", "a frame, which is damaged");
    set_aside(&mut a, "p/out/shot.1001.exr");
    a.rename(&process(), "p/out", "q/out").unwrap();
    a.write(&process(), "q/DONE", "");
    sync(&mut a, &mut b);
    assert_eq!(b.names("q"), ["out"]);
}

#[test]
fn s13_a_listed_marker_waits_for_every_folder_below_and_a_manifest_for_the_one_above() {
    for (marker, text, waits) in [
        ("p/card/card.mhl", "list", true),
        ("p/DONE", "", true),
        ("p/card/ascmhl/0001.mhl", "list", true),
        ("p/card/root/ASCMHL/0001.mhl", "list", true),
        ("p/card/ascmhl/ascmhl_chain.xml", "chain", true),
        ("p/card/notes/0001.mhl", "list", false),
        ("p/card/notes/ascmhl/0001.mhl", "list", false),
        ("p/card/ascmhl/notes.txt", "text", false),
        ("p/card/empty", "", false),
    ] {
        let (_hub, mut a, mut b) = pair();
        for folder in
            ["", "/root", "/root/clip", "/root/ASCMHL", "/ascmhl", "/notes", "/notes/ascmhl"]
        {
            a.mkdir(&format!("p/card{folder}")).unwrap();
        }
        a.stall_uploads_from = 10;
        a.write(&process(), "p/card/root/clip/c1.mxf", "a long clip");
        a.write(&process(), marker, text);
        a.restart();
        sync(&mut a, &mut b);
        assert_eq!(b.stat(marker).is_err(), waits, "{marker}");
        a.stall_uploads_from = u64::MAX;
        sync(&mut a, &mut b);
        assert_eq!(b.peek(marker), text);
    }
}
