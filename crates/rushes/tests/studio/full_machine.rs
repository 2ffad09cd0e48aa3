//! A workstation that has run out of disk or of descriptors.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use crate::support::*;

#[test]
fn s14_running_out_of_descriptors_refuses_writes_and_ends_nothing() {
    let (studio, a, b) = Studio::pair();
    a.write("p/first", "one");
    a.sync();
    let pid = studio.node(&a.name).unwrap().pid.unwrap().to_string();
    succeed(Command::new("prlimit").args(["--nofile=256", "--pid", &pid]));

    // Each is too large to be held in memory, so it needs a descriptor for as long as it is open.
    let (frame, mut open, mut refused) = (random_bytes(1, 300 * KIB), Vec::new(), 0);
    for number in 0..300 {
        let mut file = File::create(a.path(format!("p/frame.{number}"))).unwrap();
        match file.write_all(&frame) {
            Ok(()) => open.push((number, file)),
            refusal => {
                assert_eq!(errno(refusal), libc::EMFILE);
                refused += 1;
            }
        }
    }
    assert!(refused > 0 && open.len() > 100, "{refused} were refused");
    // Enough to take the journal through both of its logs.
    let note = random_bytes(2, 100 * KIB);
    (0..80).for_each(|number| a.write(format!("p/note.{number}"), &note));
    assert_eq!(a.status()["online"], true);
    assert_eq!(a.text("p/first"), "one");

    open.iter().for_each(|(_, file)| file.sync_all().unwrap());
    let saved: Vec<_> = open.into_iter().map(|(number, _closed)| number).collect();
    sync(&a, &b);
    assert!(saved.iter().all(|number| b.read(format!("p/frame.{number}")) == frame));
    assert!(b.read("p/note.79") == note);
    fs::write(a.path("p/later"), &frame).unwrap();
}
