//! Reading a colleague's saved work before it commits.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use serde_json::json;

use super::cut_office;
use crate::support::*;

pub fn at(desk: &Workstation, file: &str) -> String {
    format!(".rushes-office/{}/{file}", desk.name)
}

pub fn wait_to_read(reader: &Workstation, file: &str, bytes: &[u8]) {
    wait_until("it shows", || fs::read(reader.path(file)).is_ok_and(|it| it == bytes));
}

#[test]
fn a_save_is_read_at_the_next_desk_and_a_copy_of_it_outlasts_its_author() {
    let (studio, [ann, bob, cy]) = cut_office();
    let (take, new) = (random_bytes(1, 3 * MIB + 5), at(&ann, "p/new.mov"));
    ann.write("p/new.mov", &take);
    wait_to_read(&bob, &new, &take);
    assert_eq!(names_in(bob.path("p")), ["bin.avb"]);
    assert_eq!(names_in(bob.path(".rushes-office")), [&*ann.name, &*cy.name]);
    assert_eq!(names_in(bob.path(at(&ann, "p"))), ["bin.avb", "new.mov"]);
    assert_eq!(errno(fs::write(bob.path(&new), "bob")), libc::EACCES);
    assert_eq!(bob.status()["office_folder"], json!(bob.path(".rushes-office")));

    // Its start is on her disk, and its end in a stored block.
    File::options().write(true).open(ann.path("p/bin.avb")).unwrap().write_all_at(b"V", 0).unwrap();
    wait_to_read(&bob, &at(&ann, "p/bin.avb"), b"V1");
    assert_eq!(bob.text("p/bin.avb"), "v1");
    fs::copy(bob.path(&new), bob.path("p/copy.mov")).unwrap();

    // A reader keeps the save that it opened, or gets an error.
    let [first, second] = [2, 3].map(|seed| random_bytes(seed, 4 * MIB));
    ann.write("p/new.mov", &first);
    let is_first = |it: &File| it.metadata().unwrap().len() == 4 * MIB;
    let open = wait_for("it shows", || File::open(bob.path(&new)).ok().filter(is_first));
    let part_at = |offset: usize| {
        let mut part = vec![0; 4096];
        open.read_exact_at(&mut part, offset as u64).map(|()| part)
    };
    ann.write("p/new.mov", &second);
    wait_to_read(&bob, &new, &second);
    assert_eq!(part_at(3 << 20).unwrap(), first[3 << 20..][..4096]);
    studio.kill(&[&ann.name]).unwrap();
    assert_eq!(errno(part_at(1 << 20)), libc::EIO);
    studio.start(&[&ann.name]).unwrap();
    wait_to_read(&bob, &new, &second);
    assert_eq!(errno(part_at(1 << 20)), libc::EIO);

    studio.wipe(&[&ann.name]).unwrap();
    studio.heal(&["soho"]).unwrap();
    bob.wait_for_status("online", true);
    cy.wait_for_status("online", true);
    sync(&bob, &cy);
    assert!(cy.read("p/copy.mov") == take);
}

#[test]
fn a_save_is_read_while_the_bucket_is_away_and_until_the_reader_is_known_to_have_left() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [ann, bob, eve] = ["soho-1", "soho-2", "soho-3"].map(|it| studio.workstation(it));
    ann.write("p/f", "v1");
    ann.sync();
    [&ann, &bob, &eve].into_iter().for_each(super::wait_for_both_colleagues);
    studio.kill(&["store-1"]).unwrap();
    ann.write("p/f", "v2");
    wait_to_read(&eve, &at(&ann, "p/f"), b"v2");

    // Neither she nor Ann hears of it from the hub.
    studio.keep_apart(&eve.name, &["hub-1"]).unwrap();
    studio.stop(&[&ann.name]).unwrap();
    studio.start(&["store-1"]).unwrap();
    bob.wait_for_status("colleagues", json!([eve.name]));
    studio.administer(&["admin", "user", &eve.user, "--all-projects", "off"]).unwrap();
    bob.wait_for_status("colleagues", json!([]));
    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&ann.name]).unwrap();
    ann.wait_for_status("office_machines", 3);
    ann.wait_for_status("colleagues", json!([bob.name]));
    wait_to_read(&bob, &at(&ann, "p/f"), b"v2");
    wait_until("she is back", || eve.status()["colleagues"].to_string().contains(&ann.name));
    assert_eq!(errno(fs::read(eve.path(at(&ann, "p/f")))), libc::ENOENT);
}
