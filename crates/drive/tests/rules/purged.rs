//! Changes that are held in a purged project go once their author has given them up.

use std::time::Duration;

use crate::support::*;

/// Bob has deleted his held save `p/new/f`, and the hub has answered another change since.
fn with_an_emptied_folder() -> (Hub, Station) {
    let (hub, mut ann, mut bob) = pair();
    let project = hub.entry("p").id;
    assert!(bob.names("p").is_empty());
    bob.disconnect();
    bob.mkdir("p/new").unwrap();
    bob.write(&process(), "p/new/f", "late");
    ann.rmdir("p").unwrap();
    ann.sync();
    hub.purge(project);
    bob.connect();
    bob.sync();
    assert_eq!(bob.peek("p/new/f"), "late");
    bob.unlink("p/new/f").unwrap();
    bob.mkdir("q").unwrap();
    bob.run();
    assert!(hub.find("q").is_some());
    (hub, bob)
}

#[test]
fn e34_an_emptied_folder_is_still_there_for_its_rmdir() {
    let (hub, mut bob) = with_an_emptied_folder();
    assert_eq!(bob.rmdir("p/new"), Ok(()));
    assert_eq!(bob.rmdir("p"), Ok(()));
    hub.pass(Duration::from_secs(5));
    bob.run();
    assert_eq!(bob.status().queued, 0);
}

#[test]
fn e34_an_emptied_folder_goes_by_itself_later() {
    let (hub, mut bob) = with_an_emptied_folder();
    for _folder in ["p/new", "p"] {
        hub.pass(Duration::from_secs(5));
        bob.run();
    }
    assert_eq!(bob.status().queued, 0);
}
