//! How the process ends.

use std::process::Command;

use crate::support::*;

/// Its exit status, and whether the dynamic linker says that it ran any destructors.
fn ending_of(command: &mut Command) -> (Option<i32>, bool) {
    let output = command.env("LD_DEBUG", "libs").output().unwrap();
    (output.status.code(), String::from_utf8_lossy(&output.stderr).contains("calling fini"))
}

/// AWS-LC's makes any other thread abort at its next handshake.
#[test]
fn no_destructor_of_a_c_library_runs_however_the_process_ends() {
    assert_eq!(ending_of(&mut Command::new("true")), (Some(0), true), "the control");
    let empty = tempfile::tempdir().unwrap();
    let mut failure = rushes(&["hub", "run", "--data"]);
    assert_eq!(ending_of(failure.arg(empty.path())), (Some(1), false));
    assert_eq!(ending_of(&mut rushes(&["completions", "bash"])), (Some(0), false));
    // This one leaves by `process::exit`.
    assert_eq!(ending_of(&mut rushes(&["--no-such-flag"])), (Some(2), false));
}

#[test]
fn a_hub_refuses_its_consoles_flags_before_it_looks_at_its_data() {
    let empty = tempfile::tempdir().unwrap();
    let mut hub = rushes(&["hub", "run", "--console", "0.0.0.0:0", "--data"]);
    assert!(fail(hub.arg(empty.path())).contains("--console-certificate"));
}
