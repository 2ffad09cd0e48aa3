//! Warmed footage on the desks that did not ask for it.

use std::fs;

use crate::support::*;

#[test]
fn r12_warmed_footage_plays_offline_on_a_desk_that_never_listed_it() {
    let studio = Studio::with_offices(&[("soho", 3), ("leith", 1)]);
    let [asker, desk, late, author] =
        ["soho-1", "soho-2", "soho-3", "leith-1"].map(|name| studio.workstation(name));
    let plate = |seed| random_bytes(seed, 2 * MIB);
    author.write("show/plates/a/1001.exr", plate(1));
    author.write("show/edit/cut", "not warmed");
    author.sync();
    studio.kill(&[&late.name]).unwrap();
    asker.rushes(&["warm", "show/plates"]);

    // The order covers later shots, and machines that were off when it was given.
    studio.start(&[&late.name]).unwrap();
    author.write("show/plates/a/1002.exr", plate(2));
    author.write("show/plates/b/1001.exr", plate(3));
    author.sync();
    asker.rushes(&["warm", "show/plates"]);
    assert_eq!(desk.status()["pins"], json!([]));
    assert_eq!(desk.status()["warming"], json!([]));

    studio.cut(&["soho"]).unwrap();
    studio.crash_and_restart(&late.name);
    for desk in [&desk, &late] {
        desk.wait_for_status("online", false);
        desk.wait_for_status("office_machines", 3);
        for (seed, path) in (1..).zip(["a/1001.exr", "a/1002.exr", "b/1001.exr"]) {
            assert!(desk.read(format!("show/plates/{path}")) == plate(seed));
        }
        assert_eq!(errno(fs::read_dir(desk.path("show/edit"))), libc::EIO);
    }
}
