//! A folder changes project only with the hub's verdict.

use std::fs;

use crate::support::*;

#[test]
fn a42_a_folder_moves_to_another_project_only_when_the_hub_has_said_so() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["open/shots/cut", "open/sound/mix", "closed/memo"]);
    a.shell("ls -R");
    let rename = |name| fs::rename(a.path("open").join(name), a.path("closed").join(name));
    studio.go_offline(&a);
    assert_eq!(errno(rename("shots")), libc::EIO);
    assert_eq!(names_in(a.path("closed")), ["memo"]);
    studio.go_online(&a);
    rename("shots").unwrap();
    b.sync();
    assert_eq!(names_in(b.path("closed")), ["memo", "shots"]);

    // It fails as unknown, or is never sent if the workstation has already noticed the outage.
    studio.pause(&["hub-1"]).unwrap();
    assert_eq!(errno(rename("sound")), libc::EIO);
    for _ in 0..2 {
        assert!(fs::write(a.path("closed/sound/secret"), "x").is_err());
        studio.crash_and_restart(&a.name);
    }
    studio.resume(&["hub-1"]).unwrap();
    a.wait_for_status("online", true);
    sync(&a, &b);
    let found = b.shell("find * -name mix -o -name secret");
    assert!(found.ends_with("/sound/mix\n") && found.lines().count() == 1, "{found}");
    a.write(found.trim().replace("mix", "new"), "x");
}
