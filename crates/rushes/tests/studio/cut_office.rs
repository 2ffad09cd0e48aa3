//! An office that has lost the hub goes on working together.

use std::fs;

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
