//! `rushes sync PATH` waits for all that colleagues need to find this content at that path.

use super::outlasting_the_store;
use crate::support::*;

#[test]
fn t39_sync_waits_for_the_rename_of_a_folder_above_its_path() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/wip/010/cut", "p/wip/020/render", "p/other/cut"]);
    studio.stop(&["store-1"]).unwrap();
    a.shell("echo more >> p/wip/020/render; mv p/wip p/final");
    a.rushes(&["sync", "p/other", "--timeout", "60s"]);
    assert!(outlasting_the_store(&studio, &a, &["sync", "p/final/010"]));
    b.sync();
    assert_eq!(b.text("p/final/010/cut"), "v1");
}

#[test]
fn t41_sync_archived_waits_for_a_side_that_was_kept_as_a_file() {
    let studio = Studio::with_offices(&[("soho", 5)]);
    let [a, b] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    share(&a, &b, ["p/cut", "p/other"]);
    b.write("p/cut", "by b");
    sync(&b, &a);
    a.wait_for_status("office_machines", 5);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/cut", random_bytes(1, 9 * MIB));
    a.rushes(&["resolve", "p/cut", "--keep", "both"]);
    a.shell("mkdir p/kept; mv p/cut\\ * p/kept/side");
    a.rushes(&["sync", "--archived", "p/other", "--timeout", "60s"]);
    for path in ["p/kept/side", "p/kept"] {
        a.rushes_fails(&["sync", "--archived", path, "--timeout", "2s"]);
    }
    studio.mend_link("store-1").unwrap();
    a.rushes(&["sync", "--archived", "p/kept", "--timeout", "60s"]);
}
