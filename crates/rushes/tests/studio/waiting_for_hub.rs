//! `--wait-for-hub`: the next task, or the other gateway, finds what this machine has closed.

use std::fs;

use crate::support::*;

fn pair(level: &str) -> (Studio, Workstation, Workstation) {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.mount_arguments.push(format!("--wait-for-hub={level}"));
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&a, &b, ["p/scene"]);
    (studio, a, b)
}

#[test]
fn a_task_finds_what_the_last_one_left_on_another_node() {
    let (_studio, a, b) = pair("all");
    for turn in 0..10 {
        let (here, there) = if turn % 2 == 0 { (&a, &b) } else { (&b, &a) };
        let at = |name: &str| format!("p/{turn}/{name}");
        fs::create_dir(here.path(at(""))).unwrap();
        assert!(there.path(at("")).is_dir());
        let frame = random_bytes(turn, 2 * MIB);
        fs::write(here.path(at("f.1.exr")), &frame).unwrap();
        assert!(there.read(at("f.1.exr")) == frame);
        for (first, last) in [("f.2.exr.part", "f.2.exr"), ("unchecked.exr", "f.3.exr")] {
            fs::write(here.path(at(first)), first).unwrap();
            fs::rename(here.path(at(first)), here.path(at(last))).unwrap();
            assert_eq!(names_in(there.path(at(""))).last().unwrap(), last);
        }
        here.shell(&format!("ln -s f.3.exr {}", at("latest")));
        assert_eq!(there.text(at("latest")), "unchecked.exr");
        here.write("p/scene", here.text("p/scene") + "+");
        assert_eq!(there.text("p/scene").len() as u64, 3 + turn);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn a_save_outlives_a_gateway_that_is_destroyed_as_its_close_returns() {
    let (studio, a, b) = pair("saves");
    let movie = random_bytes(1, 20 * MIB);
    a.write("p/cut.mov", &movie);
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read("p/cut.mov") == movie);
}

#[test]
fn every_style_of_saving_still_makes_one_version() {
    let (studio, a, b) = pair("all");
    share_by_style(&a, &b, "p");
    let mut editor = studio.program();
    for (style, file) in by_style("p") {
        editor.save(a.path(&file), "v2", style).unwrap();
        assert_eq!(b.text(&file), "v2");
        assert_eq!(story(&b, &file), ["v1", "v2"]);
    }
}

#[test]
fn a_close_sits_out_a_short_outage() {
    let (studio, a, b) = pair("saves");
    studio.go_offline(&a);
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| a.shell("printf v2 > p/scene"));
        a.wait_for_status("queued", 1);
        assert!(!saving.is_finished());
        studio.go_online(&a);
    });
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert_eq!(b.text("p/scene"), "v2");
}
