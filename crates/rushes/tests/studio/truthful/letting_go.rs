//! `unpin` and `unwarm` end what is at their path now, and succeed only if nothing of it is left.

use crate::support::*;

#[test]
fn t31_unwarm_ends_the_orders_under_its_path_and_names_one_above() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shots/010/frame", "p/plates/frame"]);
    a.rushes(&["warm", "p/shots"]);
    assert!(a.rushes_fails(&["unwarm", "p/shots/010"]).contains("as part of /p/shots"));
    a.rushes(&["warm", "p/plates"]);
    a.shell("rm -r p/plates; mkdir p/plates");
    a.rushes(&["unwarm", "p/plates"]);
    assert_eq!(a.status()["warming"].as_array().unwrap().len(), 1);
    a.rushes(&["unwarm", "p"]);
    assert_eq!(a.status()["warming"], json!([]));
}

#[test]
fn t31_a_pin_that_was_renamed_offline_can_be_ended_at_its_new_name() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shots/010/frame"]);
    a.rushes(&["pin", "p/shots/010"]);
    studio.go_offline(&a);
    a.shell("mv p/shots p/final");
    a.rushes(&["unpin", "p/final"]);
    assert_eq!(a.status()["pins"], json!([]));
}
