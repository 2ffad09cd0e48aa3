//! A render farm: machines render over each other's frames, and claim frames with empty files.

use std::fs::{self, File};

use crate::support::*;
use crate::unseen::{assert_told_of, pair_with_empty_folders};

fn frames() -> impl Iterator<Item = (SaveStyle, String)> {
    by_style("p").map(|(style, file)| (style, file.replace("f.txt", "f.0001.exr")))
}

/// One process saves every frame, each in its own style, and the other workstation hears of it.
fn save_frames(program: &mut Program, on: &Workstation, other: &Workstation, content: &str) {
    frames().for_each(|(style, file)| program.save(on.path(file), content, style).unwrap());
    converge(on, other);
}

#[test]
fn c20_ffmpeg_renders_in_turn_on_two_machines_and_each_is_told_once() {
    const FRAMES: usize = 20;
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/out/notes"]);
    let render = |on: &Workstation, colour: &str, folder: &str| {
        on.shell(&format!(
            "ffmpeg -v error -y -f lavfi -i color={colour}:s=64x64 -frames:v {FRAMES} {folder}/f.%04d.png"
        ))
    };
    render(&a, "red", "p/out");
    sync(&a, &b);
    a.shell("cat p/out/*.png > /dev/null");
    render(&b, "green", "p/out");
    converge(&b, &a);
    render(&a, "blue", "p/out");
    converge(&a, &b);

    assert_no_conflicts(&[&a, &b]);
    render(&a, "blue", studio.scratch().to_str().unwrap());
    for name in (1..=FRAMES).map(|frame| format!("f.{frame:04}.png")) {
        assert!(b.read(format!("p/out/{name}")) == fs::read(studio.scratch().join(name)).unwrap());
    }
    assert_eq!(b.history("p/out/f.0001.png").len(), 3);
    [&a, &b].iter().for_each(|it| assert_told_of(it, ["p/out"]));
}

#[test]
fn c20_renderers_that_stay_open_take_turns_in_every_style() {
    let (studio, a, b) = pair_with_empty_folders();
    let (mut anns, mut bobs) = (studio.program_named("blender"), studio.program_named("oiiotool"));
    save_frames(&mut anns, &a, &b, "1");
    save_frames(&mut bobs, &b, &a, "2");
    save_frames(&mut anns, &a, &b, "3");
    save_frames(&mut bobs, &b, &a, "4");
    assert_no_conflicts(&[&a, &b]);
    frames().for_each(|(_, file)| assert_eq!(story(&a, &file), ["1", "2", "3", "4"], "{file}"));
}

/// Ann renders, `bob` replaces each frame, and Ann's renderer renders again.
fn assert_rerender_conflicts(bob: impl Fn(&Studio, &Workstation, &str), has_read: bool) {
    let (studio, a, b) = pair_with_empty_folders();
    let mut renderer = studio.program_named("ffmpeg");
    save_frames(&mut renderer, &a, &b, "first");
    frames().filter(|_| has_read).for_each(|(_, file)| drop(renderer.read(a.path(file)).unwrap()));
    frames().for_each(|(_, file)| bob(&studio, &b, &file));
    converge(&b, &a);
    for (style, file) in frames() {
        let mut save = |style| renderer.save(a.path(&file), "again", style);
        if has_read { save_outdated(style, save) } else { save(style).unwrap() }
    }
    converge(&a, &b);
    frames().for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "bob", &["again"]));
}

fn render(studio: &Studio, on: &Workstation, file: &str) {
    studio.program_named("ffmpeg").save(on.path(file), "bob", SaveStyle::Truncate).unwrap();
}

#[test]
fn c20_a_render_conflicts_with_a_painted_frame() {
    assert_rerender_conflicts(|_, b, file| b.write(file, "bob"), false);
}

#[test]
fn c20_a_render_conflicts_with_a_render_that_was_moved_there() {
    let render_and_move = |studio: &Studio, b: &Workstation, file: &str| {
        let take = file.replace("f.0001", "take.0001");
        render(studio, b, &take);
        b.shell(&format!("rm {file}; {RUSHES} sync .; mv {take} {file}"));
    };
    assert_rerender_conflicts(render_and_move, false);
}

#[test]
fn c20_a_renderer_that_read_the_frame_conflicts_like_any_program() {
    assert_rerender_conflicts(render, true);
}

#[test]
fn c20_renders_that_race_conflict() {
    let (studio, a, b) = pair_with_empty_folders();
    let mut renderer = studio.program_named("ffmpeg");
    save_frames(&mut renderer, &a, &b, "first");
    studio.go_offline(&a);
    frames().for_each(|(_, file)| render(&studio, &b, &file));
    b.sync();
    frames().for_each(|(style, file)| renderer.save(a.path(file), "again", style).unwrap());
    studio.go_online(&a);
    converge(&a, &b);
    frames().for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "bob", &["again"]));
}

/// Both machines claim every frame without hearing of each other, and Ann's work arrives first.
fn claim_apart(
    work: impl Fn(&Workstation, &Workstation, SaveStyle, &str),
) -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = pair_with_empty_folders();
    studio.go_offline(&b);
    for (style, file) in frames() {
        [&a, &b].iter().for_each(|it| drop(File::create_new(it.path(&file)).unwrap()));
        a.sync();
        work(&a, &b, style, &file);
    }
    a.sync();
    studio.go_online(&b);
    converge(&b, &a);
    (studio, a, b)
}

#[track_caller]
fn assert_filled(a: &Workstation, b: &Workstation) {
    assert_no_conflicts(&[a, b]);
    frames()
        .for_each(|(_, file)| assert_eq!([a.text(&file), b.text(&file)], ["frame"; 2], "{file}"));
}

#[test]
fn c21_a_placeholder_that_arrives_after_the_frame_is_only_history() {
    let (_studio, a, b) =
        claim_apart(|a, _, style, file| style.save(&a.path(file), b"frame").unwrap());
    assert_filled(&a, &b);
    let (_, file) = frames().next().unwrap();
    assert!(a.history(&file).iter().any(|item| item["workstation"] == json!(b.name)));
}

#[test]
fn c21_a_frame_replaces_another_machines_placeholder() {
    let (_studio, a, b) =
        claim_apart(|_, b, style, file| style.save(&b.path(file), b"frame").unwrap());
    assert_filled(&a, &b);
}

#[test]
fn c21_two_placeholders_freeze_nothing() {
    let (_studio, a, b) = claim_apart(|_, _, _, _| ());
    frames().for_each(|(style, file)| style.save(&b.path(file), b"frame").unwrap());
    converge(&b, &a);
    assert_filled(&a, &b);
}

#[test]
fn c21_taking_a_placeholder_back_leaves_the_other_machines_frame() {
    let (studio, a, b) = pair_with_empty_folders();
    frames().for_each(|(_, file)| b.write(file, ""));
    sync(&b, &a);
    studio.go_offline(&b);
    for (style, file) in frames() {
        style.save(&a.path(&file), b"frame").unwrap();
        fs::remove_file(b.path(file)).unwrap();
    }
    a.sync();
    studio.go_online(&b);
    converge(&b, &a);
    assert_filled(&a, &b);
}

#[test]
fn c21_fills_that_race_conflict() {
    let (_studio, a, b) = claim_apart(|a, b, style, file| {
        style.save(&a.path(file), b"ann").unwrap();
        style.save(&b.path(file), b"bob").unwrap();
    });
    frames().for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "ann", &["bob"]));
}

#[test]
fn c21_emptying_a_file_is_an_edit() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, frames().map(|(_, file)| file));
    studio.go_offline(&b);
    frames().for_each(|(style, file)| style.save(&a.path(file), b"").unwrap());
    frames().for_each(|(_, file)| b.write(file, "bob"));
    a.sync();
    studio.go_online(&b);
    converge(&b, &a);
    frames().for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "", &["bob"]));
}

#[test]
fn c21_creating_a_file_empty_first_does_not_excuse_an_outdated_save() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let mut editor = studio.program();
    editor.read(a.path("p/f")).unwrap();
    b.write("p/f", "bob");
    converge(&b, &a);
    // Its own unlink would be a conflict at once.
    editor.run(&["rm", a.path("p/f").to_str().unwrap()]).unwrap();
    a.sync();
    editor.save(a.path("p/f"), "", SaveStyle::Truncate).unwrap();
    editor.save(a.path("p/f"), "ann", SaveStyle::Truncate).unwrap();
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
}

#[test]
fn c21_blender_on_two_machines_with_placeholders_leaves_no_frame_empty() {
    const FRAMES: usize = 30;
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/notes"]);
    let render = format!(
        "blender -b --factory-startup -t 2 --python-exit-code 1 --python-expr \"import bpy, os
scene = bpy.context.scene; render = scene.render; render.engine = 'CYCLES'
scene.cycles.samples = 1; scene.cycles.use_denoising = False; scene.frame_end = {FRAMES}
render.resolution_x = render.resolution_y = 32; render.filepath = os.path.abspath('p/f.####')
render.use_placeholder = True; render.use_overwrite = False
bpy.ops.render.render(animation=True)\""
    );
    std::thread::scope(|scope| [&a, &b].map(|it| scope.spawn(|| it.shell(&render))).map(drop));
    converge(&a, &b);
    for frame in (1..=FRAMES).map(|frame| format!("p/f.{frame:04}.png")) {
        assert!([&a, &b].iter().all(|it| it.read(&frame).starts_with(b"\x89PNG")), "{frame}");
    }
    // Both may have rendered a frame, but a placeholder is never a side.
    assert_eq!(b.shell("find p -type f -empty"), "");
}
