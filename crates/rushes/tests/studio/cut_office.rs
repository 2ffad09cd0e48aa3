//! An office that has lost the hub goes on working together.

use std::fs;

use serde_json::json;

use crate::support::*;

#[test]
fn a_desk_plays_what_only_its_neighbour_had_read() {
    let spec = Spec { mount_arguments: Vec::new(), ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let [ann, bob, far] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    let frame = random_bytes(1, 20_000);
    far.shell("mkdir -p film/shots/sh010 film/shots/unread film/work other/plates");
    for file in ["film/shots/sh010/f.1", "film/shots/unread/f.1", "film/work/cut", "other/plates/f"]
    {
        far.write(file, &frame);
    }
    far.rushes(&["sync", ".", "--archived"]);
    [&ann, &bob].into_iter().for_each(Workstation::sync);
    ann.read("other/plates/f");
    ann.read("film/shots/sh010/f.1");
    bob.read("film/work/cut");
    bob.wait_for_status("folders_listed_ahead", 2);

    studio.cut(&["soho"]).unwrap();
    bob.wait_for_status("online", false);
    assert_eq!(bob.read("film/shots/sh010/f.1"), frame);
    for unlisted in ["film/shots/unread", "other/plates"] {
        assert_eq!(
            errno(fs::read_dir(bob.path(unlisted)).and_then(|mut it| it.next().transpose())),
            libc::EIO
        );
    }
}

#[test]
fn a_desk_that_was_off_learns_from_a_colleague_who_has_lost_access() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [ann, bob, eve] = ["soho-1", "soho-2", "soho-3"].map(|it| studio.workstation(it));
    ann.wait_for_status("colleagues", json!([bob.name, eve.name]));
    studio.stop(&[&ann.name]).unwrap();
    bob.wait_for_status("colleagues", json!([eve.name]));
    studio.administer(&["admin", "user", &eve.user, "--all-projects", "off"]).unwrap();
    bob.wait_for_status("colleagues", json!([]));

    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&ann.name]).unwrap();
    ann.wait_for_status("office_machines", 3);
    ann.wait_for_status("colleagues", json!([bob.name]));
}
