//! An import that fails leaves the drive's rules as they were, and one that succeeds is faithful.

use super::outside;
use crate::support::*;

#[test]
fn an_overwrite_that_is_refused_leaves_its_users_old_copy_outdated() {
    let (studio, a, b) = Studio::pair();
    let source = outside(&studio, "nas/cut", "nas").replace("/cut", "");
    b.write("p/cut", "v1");
    sync(&b, &a);
    a.shell(&format!("cp p/cut {source}.copy"));
    b.write("p/cut", "a day of editing");
    b.rushes(&["reserve", "p/cut", "--for", "1h"]);
    sync(&b, &a);
    a.rushes_fails(&["import", &source, "p", "--overwrite"]);
    b.rushes(&["release", "p/cut"]);
    a.sync();
    a.shell(&format!("cp {source}.copy p/cut"));
    sync(&a, &b);
    assert_conflict(&[&b], "p/cut", "a day of editing", &["v1"]);
}

#[test]
fn a_file_dated_past_the_drives_last_time_is_imported_once() {
    let (studio, a, _b) = Studio::pair();
    let source = outside(&studio, "nas/cut", "nas").replace("/cut", "");
    a.shell(&format!("touch -d 2400-01-01 {source}/cut"));
    assert_eq!(a.json(&["import", &source, "p"])["imported"], 1);
    assert_eq!(a.json(&["import", &source, "p"])["already_there"], 1);
}
