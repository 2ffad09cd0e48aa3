//! A mount inspects whoever replaces a file, or refuses them.

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::python;
use crate::support::*;
use crate::writers::assert_story;

const WITHOUT_INSPECTION: &str = "setpriv --bounding-set -sys_ptrace --inh-caps -sys_ptrace";
const EXIT_FROM_A_SECOND_THREAD: &str =
    "threading.Thread(target=os._exit, args=[0]).start(); signal.pause()";

/// A workstation with `p/f`, whose mount can inspect only programs that are run [`WITHOUT_INSPECTION`]
/// too. The folder holds the program that the studio runs.
pub fn blind() -> (Studio, Workstation, TempDir) {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("rushes");
    let script = format!("#!/bin/sh\nexec {WITHOUT_INSPECTION} '{RUSHES}' \"$@\"\n");
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let studio = Studio::up(&Spec { binary: Some(program), ..Studio::spec(&[("soho", 1)]) });
    let a = studio.workstation("soho-1");
    a.write("p/f", "old");
    (studio, a, folder)
}

/// Two workstations with `p/f` and `p/L`, that serve every user.
fn shared() -> (Studio, Workstation, Workstation) {
    let mut spec = Studio::spec(&[("soho", 2)]);
    spec.mount_arguments.push("--allow-other".into());
    let studio = Studio::up(&spec);
    let [a, b] = ["soho-1", "soho-2"].map(|it| studio.workstation(it));
    share(&a, &b, ["p/f", "p/L"]);
    (studio, a, b)
}

/// Python in `p`, where `replace` leaves `f` open.
fn start_as_another_user(a: &Workstation, program: &str) -> Child {
    let head = "import ctypes, fcntl, os, resource, signal, threading, time
os.setuid(1); resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def replace(text): os.write(os.open('f', os.O_WRONLY | os.O_TRUNC), text)";
    let mut python = Command::new("python3");
    python.args(["-c", &format!("{head}\n{program}")]).current_dir(a.path("p"));
    python.stdout(Stdio::piped()).spawn().unwrap()
}

/// Runs each program, and waits for it only once the mount has judged it.
fn assert_outcomes(cases: &[(String, &str)]) {
    let ((_studio, a, _b), mut expected) = (shared(), vec!["v1"]);
    for (program, outcome) in cases {
        let mut child = start_as_another_user(&a, program);
        expected.push(outcome);
        wait_until("it has been judged", || a.history("p/f").len() == expected.len());
        child.wait().unwrap();
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn a_mount_that_may_not_inspect_other_users_refuses_to_serve_them() {
    let (studio, a, folder) = blind();
    let mut mount = Command::new(folder.path().join("rushes"));
    mount.args(["mount", "--allow-other", "--data"]).arg(studio.node(&a.name).unwrap().data);
    let complaint = fail(mount.arg(studio.scratch()));
    assert!(complaint.contains("--allow-other needs root"), "{complaint}");
}

#[test]
fn w4_w33_a_hidden_program_may_not_empty_a_file() {
    let (_studio, a, _program) = blind();
    for call in [
        "os.open(path, os.O_WRONLY | os.O_TRUNC)",
        "os.open(path, os.O_RDONLY | os.O_TRUNC)",
        "reader = open(path); open(path, 'w')",
        "os.ftruncate(os.open(path, os.O_RDWR), 0)",
        "os.truncate(path, 0)",
    ] {
        assert!(python(&a, call).contains("Operation not permitted"), "{call}");
    }
    assert_told(&a, "may not inspect the program");
    assert_story(&a, "p/f", &["old"]);
}

#[test]
fn a_hidden_program_may_save_in_every_other_way() {
    let (_studio, a, _program) = blind();
    a.shell(
        "cd p; printf + >> f; printf O 1<> f; printf one > new; mv new f; rm f; printf two > f
         : > empty; printf filled > empty; echo 1 > .DS_Store; echo 2 > .DS_Store",
    );
    assert_story(&a, "p/f", &["old", "old+", "Old+", "one", "two"]);
}

#[test]
fn w13_a_kill_is_noticed_though_the_writer_hides_after_emptying_the_file() {
    let ((_studio, a, _program), mut expected) = (blind(), vec!["old"]);
    for (end, outcome) in [
        ("os.kill(os.getpid(), 9)", "unfinished:12"),
        ("os.kill(os.getpid(), 15)", "unfinished:12"),
        ("threading.Timer(0.2, os.abort).start(); libc.pthread_exit(None)", "unfinished:12"),
        ("pass", "12"),
    ] {
        let program = format!(
            "import ctypes, os, threading; libc = ctypes.CDLL(None); libc.prctl({}, 0)
os.write(1, b'1'); os.close(os.dup(1)); os.write(1, b'2'); {end}",
            libc::PR_SET_DUMPABLE
        );
        let hiding = "sh -c 'exec python3 -c \"$0\" > p/f'";
        a.shell(&format!("{WITHOUT_INSPECTION} {hiding} \"{program}\" || true"));
        expected.push(outcome);
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn w41_another_users_exit_from_a_second_thread_is_told_from_a_kill() {
    let broken_pipe = "signal.signal(13, signal.SIG_DFL)
threading.Thread(target=signal.raise_signal, args=[13]).start(); signal.pause()";
    assert_outcomes(&[
        (format!("replace(b'whole'); {EXIT_FROM_A_SECOND_THREAD}"), "whole"),
        (format!("replace(b'twice'); os.dup(3); {EXIT_FROM_A_SECOND_THREAD}"), "twice"),
        ("replace(b'half'); os.abort()".into(), "unfinished:half"),
        (format!("replace(b'half'); {broken_pipe}"), "unfinished:half"),
    ]);
}

#[test]
fn w65_and_a_kill_from_an_exit_once_the_main_thread_has_left() {
    let program = |end| {
        format!(
            "def work():
    while 'zombie' not in open('/proc/self/status').read(): time.sleep(0.01)
    replace(b'new'); {end}; signal.pause()
threading.Thread(target=work).start(); ctypes.CDLL(None).pthread_exit(None)"
        )
    };
    assert_outcomes(&[
        (program("os.kill(os.getpid(), 9)"), "unfinished:new"),
        (program("os.kill(os.getpid(), 15)"), "unfinished:new"),
        (program("os.abort()"), "unfinished:new"),
        (program("os._exit(0)"), "new"),
    ]);
}

#[test]
fn w75_and_the_lock_of_such_a_program_passes_on_after_its_replacement() {
    let (_studio, a, b) = shared();
    let lock = "fcntl.lockf(os.open('L', os.O_RDWR), fcntl.LOCK_EX); print(flush=True)";
    let program = format!("{lock}; replace(b'whole'); {EXIT_FROM_A_SECOND_THREAD}");
    let mut child = start_as_another_user(&a, &program);
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    assert_eq!(b.shell("flock p/L cat p/f"), "whole");
    child.wait().unwrap();
}
