//! Work that waits on the kernel must never hold up what the kernel is waiting for, and the kernel
//! must never be left holding something that has gone.

use std::fs::{self, File};
use std::process::{Child, Command};

use crate::support::*;

/// Starts a command, and returns once it is waiting inside the kernel in a function named so.
fn start_waiting(command: &mut Command, function: &str) -> Child {
    let child = command.spawn().unwrap();
    let path = format!("/proc/{}/wchan", child.id());
    wait_until(&format!("{command:?} waits"), || {
        fs::read_to_string(&path).unwrap().contains(function)
    });
    child
}

#[test]
fn opening_many_files_in_a_folder_that_is_held_does_not_hold_up_other_programs() {
    let (studio, a, b) = Studio::pair();
    let tracks = Vec::from_iter((0..200).map(|number| format!("mix/{number}.wav")));
    share(&b, &a, tracks.iter().map(String::as_str).chain(["docs/notes"]));
    tracks.iter().for_each(|track| assert!(a.path(track).exists()));
    // A lock file's creation holds its folder until the hub answers, and another waits behind it.
    studio.pause(&["hub-1"]).unwrap();
    let touch = |name, waits_in| start_waiting(Command::new("touch").arg(a.path(name)), waits_in);
    let mut programs = vec![touch("mix/mix.lock", "request_wait")];
    programs.push(Command::new("touch").arg(a.path("mix/notes")).spawn().unwrap());
    let open = |track: &String| File::options().write(true).open(a.path(track)).unwrap();
    let _files = Vec::from_iter(tracks.iter().map(open));
    studio.resume(&["hub-1"]).unwrap();
    programs.push(Command::new("cat").arg(a.path("docs/notes")).spawn().unwrap());
    for mut program in programs {
        assert!(wait_for("every call is answered", || program.try_wait().unwrap()).success());
    }
}

#[test]
fn a_folder_that_comes_back_is_usable_although_a_program_was_in_it_when_it_went() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/removed/f", "p/replaced/f"]);
    let _inside = ["p/removed", "p/replaced"].map(|it| File::open(a.path(it)).unwrap());
    a.shell("rm -r p/removed p/replaced/f; mkdir p/new; mv -T p/new p/replaced; rmdir p/replaced");
    a.sync();
    a.rushes(&["restore", "p/removed"]);
    b.write("p/replaced/f", "v2");
    converge(&b, &a);
    for folder in ["p/removed", "p/replaced"] {
        a.write(format!("{folder}/g"), "new");
        assert_eq!(names_in(a.path(folder)), ["f", "g"]);
    }
}
