//! Closes that are not the end of a replacement.

use std::fs::File;

use super::python;
use crate::support::*;
use crate::writers::{alone_with_file, assert_story, heir};

const DIE: &str = "os.kill(os.getpid(), signal.SIGKILL)";
const MANY: &str = "many = [os.dup(0) for _ in range(600)]";

/// Python that sends whatever is a save by now.
fn send() -> String {
    format!("subprocess.run(['{RUSHES}', 'sync', '.'], check=True, capture_output=True)")
}

#[test]
fn w4_closing_a_duplicate_among_very_many_descriptors_is_no_save() {
    let (_studio, a) = alone_with_file();
    let half = "file = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(file, b'half')";
    python(&a, &format!("{MANY}; {half}; os.close(os.dup(file)); {}; {DIE}", send()));
    assert_story(&a, "p/f", &["old", "unfinished:half"]);
}

#[test]
fn w4_closing_a_duplicate_is_no_save_though_an_ancestor_has_the_file_open() {
    let (_studio, a) = alone_with_file();
    let _held = File::options().write(true).open(a.path("p/f")).unwrap();
    a.shell(&format!("bash -c 'printf half; {RUSHES} sync . >&2; echo >&2; {RUSHES} sync . >&2; kill -9 $$' > p/f || true"));
    assert_story(&a, "p/f", &["old", "unfinished:half"]);
}

#[test]
fn w4_a_close_that_may_have_been_the_last_is_a_save_until_its_process_goes_on() {
    let (_studio, a) = alone_with_file();
    let mut expected = vec!["old"];
    for (steps, outcome) in [
        ("os.close(os.dup(file))", "unfinished:half"),
        ("os.close(os.dup(file)); os.write(file, b'+')", "unfinished:half+"),
        ("os.close(file)", "half"),
    ] {
        // At one offset, the two opens look alike.
        let opens =
            "other, file = os.open(path, os.O_WRONLY), os.open(path, os.O_WRONLY | os.O_TRUNC)";
        python(
            &a,
            &format!("{opens}; os.write(file, b'half'); os.lseek(other, 4, 0); {steps}; {DIE}"),
        );
        a.wait_for_status("open_files", 0);
        expected.push(outcome);
        assert_story(&a, "p/f", &expected);
    }
    assert_no_conflicts(&[&a]);
}

#[test]
fn w7_a_mapped_file_is_never_saved_as_zeros_however_it_was_sized_or_opened() {
    let (_studio, a) = alone_with_file();
    let mut expected = vec!["old"];
    for (before, sizing, after, outcome) in [
        ("pass", "os.pwrite(file, bytes(1), 2)", "pass", "hhh"),
        ("pass", "os.pwrite(file, bytes(1), 2)", DIE, "unfinished:hhh"),
        (MANY, "os.ftruncate(file, 3)", "pass", "hhh"),
        ("other = os.open(path, os.O_RDWR)", "os.ftruncate(file, 3)", "pass", "hhh"),
    ] {
        let said = python(
            &a,
            &format!(
                "import ctypes; {before}
mmap = ctypes.CDLL(None).mmap
mmap.restype = ctypes.c_void_p
file = os.open(path, os.O_RDWR | os.O_TRUNC); {sizing}
address = mmap(None, ctypes.c_size_t(3), 3, 1, file, ctypes.c_long(0)); os.close(file); {}
ctypes.memset(address, ord('h'), 3); {after}",
                send()
            ),
        );
        assert!(!said.contains("Error"), "{said}");
        a.wait_for_status("open_files", 0);
        expected.push(outcome);
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn w7_a_fork_that_is_killed_while_it_fills_its_parents_mapping_leaves_the_last_save() {
    let (_studio, a) = alone_with_file();
    python(
        &a,
        &format!(
            "import ctypes, time
mmap = ctypes.CDLL(None).mmap
mmap.restype = ctypes.c_void_p
file = os.open(path, os.O_RDWR | os.O_TRUNC); os.ftruncate(file, 4)
address = mmap(None, ctypes.c_size_t(4), 3, 1, file, ctypes.c_long(0)); os.close(file)
parent = os.getpid()
if os.fork(): os._exit(0)
while os.path.exists(f'/proc/{{parent}}'): time.sleep(0.01)
ctypes.memset(address, ord('h'), 2); {DIE}"
        ),
    );
    assert_story(&a, "p/f", &["old", "unfinished:hh\0\0"]);
}

#[test]
fn w8_w35_a_sync_before_a_jobs_first_write_sends_no_empty_version_and_says_so() {
    let (_studio, a) = alone_with_file();
    for (script, expected) in [("printf job", &["old", "job"][..]), ("true", &["old", "job", ""])] {
        let mut job = heir(&File::create(a.path("p/f")).unwrap(), script);
        let complaint = a.rushes_fails(&["sync", "p"]);
        assert!(complaint.contains("p/f is empty on this workstation only"), "{complaint}");
        a.write("p/other", script);
        a.rushes(&["sync", "p/other"]);
        job.wait().unwrap();
        a.wait_for_status("open_files", 0);
        assert_story(&a, "p/f", expected);
    }
}

#[test]
fn w5_a_replacement_whose_size_is_refused_leaves_the_last_save() {
    let (_studio, a) = alone_with_file();
    let file = File::create(a.path("p/f")).unwrap();
    assert_eq!(errno(file.set_len(1 << 44)), libc::EFBIG);
    drop(file);
    a.wait_for_status("open_files", 0);
    assert_story(&a, "p/f", &["old"]);
}

#[test]
fn w4_closing_a_duplicate_is_no_save_beside_an_open_that_looks_alike_or_has_been_given_away() {
    let (_studio, a) = alone_with_file();
    let (other, file) = ("os.open(path, os.O_WRONLY)", "os.open(path, os.O_WRONLY | os.O_TRUNC)");
    let fork = "r, w = os.pipe()\nif not os.fork(): os.close(w); os.read(r, 1); os._exit(0)";
    let heir = "if os.fork(): os.wait(); os._exit(0)";
    let mut expected = vec!["old"];
    for (before, after) in [
        ("pass", "os.lseek(other, 4, 0)"),
        (fork, "os.close(other)"),
        (heir, "os.lseek(other, 4, 0)"),
        (heir, "os.close(other)"),
    ] {
        let half = format!("file = {file}; os.write(file, b'half'); {after}");
        let end = format!("os.close(os.dup(file)); {}; {DIE}", send());
        python(&a, &format!("other = {other}\n{before}\n{half}; {end}"));
        a.wait_for_status("open_files", 0);
        expected.push("unfinished:half");
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn w33_an_emptying_beside_another_open_is_saved_before_its_close_returns() {
    let (studio, a) = alone_with_file();
    let _other = File::options().write(true).open(a.path("p/f")).unwrap();
    // The job keeps the kernel's release from coming before the crash.
    let mut job = heir(&File::create(a.path("p/f")).unwrap(), "true");
    studio.crash_and_restart(&a.name);
    job.wait().unwrap();
    assert_story(&a, "p/f", &["old", ""]);
}

#[test]
#[should_panic(expected = "its output is unfinished")]
fn known_bug_w2_a_bash_script_in_the_background_has_a_job_that_it_waited_for_from_the_start() {
    let (_studio, a) = alone_with_file();
    a.shell("trap '' INT QUIT; { printf head; sh -c 'printf job; kill $$' & wait; } > p/f");
    a.sync();
    assert_eq!(a.text("p/f"), "headjob", "its output is unfinished");
}

#[test]
fn w39_a_reopening_that_cannot_join_its_replacement_is_refused() {
    let ((_studio, a), mut expected) = (alone_with_file(), vec!["old"]);
    for reopening in ["printf + 1<> /dev/stdout", "printf + 3>> p/f >> /dev/stdout"] {
        let said = a.shell(&format!("{{ printf head; {reopening} || true; }} 2>&1 > p/f"));
        assert!(said.contains("Device or resource busy"), "{reopening}: {said}");
        a.wait_for_status("open_files", 0);
        expected.push("head");
        assert_story(&a, "p/f", &expected);
    }
    assert_told(&a, "its program is replacing it");
    // As a Go program does with an output of that name.
    a.shell("python3 -c \"open('/dev/stdout', 'w+').write('new')\" > p/f");
    a.wait_for_status("open_files", 0);
    assert_eq!(a.text("p/f"), "new");
}
