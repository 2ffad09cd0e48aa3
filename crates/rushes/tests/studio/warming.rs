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

#[test]
#[should_panic(expected = "nobody carries out some orders")]
fn known_bug_d39_an_order_goes_on_without_its_machine_though_few_may_see_the_project() {
    // Each ranks the machines anew. That the desk is always among the first three, or never, has a
    // chance of one in a billion.
    const ORDERS: usize = 40;
    let studio = Studio::with_offices(&[("soho", 6)]);
    let [asker, desk] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    for outsider in ["soho-3", "soho-4", "soho-5", "soho-6"].map(|name| studio.workstation(name)) {
        studio.administer(&["admin", "user", &outsider.user, "--all-projects", "off"]).unwrap();
    }
    let shots = Vec::from_iter((0..ORDERS).map(|shot| format!("show/{shot}")));
    shots.iter().for_each(|shot| asker.write(format!("{shot}/1001.exr"), shot));
    asker.sync();
    desk.wait_for_status("office_machines", 6);
    std::thread::scope(|scope| {
        for shot in &shots {
            scope.spawn(|| asker.rushes(&["warm", shot]));
        }
    });
    desk.sync();

    studio.kill(&[&asker.name]).unwrap();
    let taken = || desk.status()["warming"].as_array().unwrap().len();
    wait_until("the desk stands in", || taken() > 0);
    assert_eq!(taken(), ORDERS, "nobody carries out some orders");
}
