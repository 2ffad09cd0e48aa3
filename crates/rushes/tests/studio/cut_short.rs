//! Which deaths and refused writes cut a save short, and which do not.

mod closes;
pub mod inspection;

use std::fs::{self, File};

use libc::{O_APPEND, O_RDWR, O_TRUNC, O_WRONLY};

use crate::support::*;
use crate::writers::{alone_with_file, assert_story};

/// Runs Python with `path` as the file's, and waits for whatever it starts.
fn python(a: &Workstation, program: &str) -> String {
    let head = "import multiprocessing, os, signal, subprocess, sys; path = 'p/f'";
    a.shell(&format!("(python3 - <<'END' || true\n{head}\n{program}\nEND\n) 2>&1 | cat"))
}

#[test]
fn w2_the_death_of_a_program_with_nothing_unsaved_alters_nothing() {
    let (studio, a) = alone_with_file();
    let (mut idle, mut synced, mut writer) = (studio.program(), studio.program(), studio.program());
    idle.open(a.path("p/f"), O_RDWR).unwrap();
    let earlier = synced.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    synced.write(earlier, "synced").unwrap();
    synced.sync(earlier).unwrap();
    let file = writer.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    writer.write(file, "new").unwrap();
    idle.kill().unwrap();
    synced.kill().unwrap();
    writer.sync(file).unwrap();
    assert_story(&a, "p/f", &["old", "synced", "new"]);
}

#[test]
fn w2_stopping_a_helper_does_not_spoil_what_its_opener_finishes() {
    let (_studio, a) = alone_with_file();
    a.shell(
        "mkfifo -m 600 $(dirname $PWD)/ready; export READY=$(dirname $PWD)/ready
         bash -c '(printf job; echo > $READY; exec sleep 60) & read < $READY; printf +; kill $!; wait; true' > p/f",
    );
    assert_story(&a, "p/f", &["old", "job+"]);
    python(
        &a,
        "with open(path, 'w') as report:
    ready, tell = os.pipe()
    if not (worker := os.fork()):
        os.write(report.fileno(), b'worker'); os.write(tell, b'.'); signal.pause()
    os.read(ready, 1); os.kill(worker, signal.SIGTERM); os.wait()",
    );
    assert_story(&a, "p/f", &["old", "job+", "worker"]);
    // The script writes nothing itself.
    a.shell(
        "export READY=$(dirname $PWD)/ready
         bash -c 'sh -c \"printf job; echo > $READY; exec sleep 60\" & read < $READY; env printf 2; kill $!; wait; true' > p/f",
    );
    assert_story(&a, "p/f", &["old", "job+", "worker", "job2"]);
}

#[test]
fn w2_a_job_that_outlives_its_launcher_is_saved_or_its_fsync_fails() {
    let (_studio, a) = alone_with_file();
    let launch = |first: &str| {
        format!(
            "output = open(path, 'wb', buffering=0); {first}
job = 'import os, sys; sys.stdin.read(); os.write(1, b\"job\"); os.fsync(1)'
launcher = subprocess.Popen([sys.executable, '-c', job], stdin=subprocess.PIPE, stdout=output)
os.kill(os.getpid(), signal.SIGKILL)"
        )
    };
    assert!(!python(&a, &launch("pass")).contains("Error"));
    assert_story(&a, "p/f", &["old", "job"]);
    // What the launcher would have gone on to write is missing.
    assert!(python(&a, &launch("output.write(b'head ')")).contains("Input/output error"));
    assert_story(&a, "p/f", &["old", "job", "unfinished:head job"]);
}

#[test]
fn w3_a_file_is_no_longer_being_replaced_once_it_has_been_saved() {
    let (studio, a) = alone_with_file();
    let mut service = studio.program();
    let log = service.open(a.path("p/f"), O_WRONLY | O_APPEND).unwrap();
    a.shell("truncate -s 0 p/f");
    service.write(log, "line").unwrap();
    service.kill().unwrap();
    assert_story(&a, "p/f", &["old", "", "line"]);

    let mut database = studio.program();
    let file = database.open(a.path("p/f"), O_RDWR | O_TRUNC).unwrap();
    database.write(file, "head").unwrap();
    database.sync(file).unwrap();
    database.write(file, " row").unwrap();
    database.kill().unwrap();
    assert_story(&a, "p/f", &["old", "", "line", "head", "head row"]);
}

#[test]
fn w4_a_killed_script_leaves_the_last_save() {
    let (_studio, a) = alone_with_file();
    a.shell("bash -c 'printf head; echo working >&2; printf +; kill -9 $$' > p/f || true");
    assert_story(&a, "p/f", &["old", "unfinished:head+"]);
    a.shell("{ for i in $(seq 70); do env printf .; done; sh -c 'printf half; kill -9 $$' || true; } > p/f");
    let unfinished = format!("unfinished:{}half", ".".repeat(70));
    assert_story(&a, "p/f", &["old", "unfinished:head+", &unfinished]);
}

#[test]
fn closing_one_of_a_programs_two_opens_is_a_save() {
    let (studio, a) = alone_with_file();
    let mut program = studio.program();
    let [file, _other] = [(); 2].map(|()| program.open(a.path("p/f"), O_RDWR).unwrap());
    program.write_at(file, 0, "new").unwrap();
    program.close(file).unwrap();
    studio.crash_and_restart(&a.name);
    assert_story(&a, "p/f", &["old", "new"]);
}

#[test]
fn a_program_that_runs_another_in_its_place_has_closed_its_file() {
    let (_studio, a) = alone_with_file();
    // Asking `/proc` about it could wait for the `execve`, which is waiting for the answer.
    python(
        &a,
        "file = open(path, 'w+b', buffering=0); file.write(b'new'); os.execvp('true', ['true'])",
    );
    assert_story(&a, "p/f", &["old", "new"]);
}

#[test]
fn w7_a_program_that_is_killed_while_it_fills_a_mapping_leaves_the_last_save() {
    let (_studio, a) = alone_with_file();
    python(
        &a,
        "import ctypes
mmap = ctypes.CDLL(None).mmap
mmap.restype = ctypes.c_void_p
file = os.open(path, os.O_RDWR | os.O_TRUNC); os.ftruncate(file, 4)
address = mmap(None, ctypes.c_size_t(4), 3, 1, file, ctypes.c_long(0)); os.close(file)
ctypes.memset(address, ord('h'), 2); os.kill(os.getpid(), signal.SIGKILL)",
    );
    assert_story(&a, "p/f", &["old", "unfinished:hh\0\0"]);
}

/// A workstation with a small disk, and a way to fill that until the filler is dropped.
fn with_small_disk() -> (Studio, Workstation, impl Fn() -> tempfile::NamedTempFile) {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 96 * MIB));
    let a = studio.workstation("soho-1");
    let data = a.data.clone();
    let fill = move || {
        let filler = tempfile::NamedTempFile::new_in(&data).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut filler.as_file()).unwrap_err();
        filler
    };
    (studio, a, fill)
}

#[test]
fn w5_a_replacement_with_a_refused_write_is_unfinished_unless_a_later_write_covers_it() {
    let (studio, a, fill) = with_small_disk();
    let (mut program, chunk) = (studio.program(), random_bytes(1, MIB));
    for (name, retries) in [("p/given up", false), ("p/retried", true)] {
        a.write(name, "old");
        a.sync();
        let file = program.open(a.path(name), O_WRONLY | O_TRUNC).unwrap();
        program.write(file, &chunk).unwrap();
        // Online, the draft would free what the store has, and no write be refused.
        studio.go_offline(&a);
        let filler = fill();
        let refused = (1..).find(|it| program.write_at(file, it * MIB, &chunk).is_err()).unwrap();
        drop(filler);
        studio.go_online(&a);
        match retries {
            true => wait_until("there is room", || {
                program.write_at(file, refused * MIB, &chunk).is_ok()
            }),
            false => assert_eq!(errno(program.sync(file)), libc::EIO),
        }
        program.close(file).unwrap();
        a.sync();
        let expected = if retries { chunk.repeat(refused as usize + 1) } else { b"old".into() };
        assert!(a.read(name) == expected, "{name}");
        assert_eq!(a.history(name)[1]["kind"], if retries { "saved" } else { "unfinished" });
    }
    assert_told(&a, "was left unfinished");
}

#[test]
fn w20_stores_that_a_full_disk_refused_are_not_read_as_the_version() {
    const LENGTH: usize = 900_000;
    let (studio, a, fill) = with_small_disk();
    a.write("p/f", vec![b'a'; LENGTH]);
    a.sync();
    let file = File::options().read(true).write(true).open(a.path("p/f")).unwrap();
    let mut mapping = Mapping::writable(&file, LENGTH);
    assert!(mapping.bytes().iter().all(|it| *it == b'a'));
    let filler = fill();
    wait_until("a store is refused", || {
        mapping.store(100_000, &vec![b'b'; LENGTH - 100_000]);
        file.sync_all().is_err()
    });
    drop(filler);
    wait_until("there is room", || {
        mapping.store(0, b"c");
        file.sync_all().is_ok()
    });
    drop((mapping, file));
    let b = studio.workstation("leith-1");
    sync(&a, &b);
    assert!(a.read("p/f") == fs::read(b.path("p/f")).unwrap());
}

#[test]
fn w2_sigterm_cuts_a_shells_command_short_unless_that_is_a_background_job() {
    let (_studio, a) = alone_with_file();
    a.shell("{ printf head; env --default-signal sh -c 'printf half; kill $$' || true; } > p/f");
    assert_story(&a, "p/f", &["old", "unfinished:headhalf"]);
    a.shell(r#"env --default-signal bash -c "{ printf head; sh -c 'printf job; kill \$\$' & wait; } > p/f""#);
    assert_story(&a, "p/f", &["old", "unfinished:headhalf", "headjob"]);
}

#[test]
fn w2_sigterm_cuts_short_a_subshell_and_a_command_of_a_script_that_is_itself_in_the_background() {
    let (_studio, a) = alone_with_file();
    // As such a script does.
    a.shell("trap '' INT QUIT; { printf head; sh -c 'printf half; kill $$' || true; } > p/f");
    assert_story(&a, "p/f", &["old", "unfinished:headhalf"]);
    a.shell("{ printf sub; (printf shell; kill $BASHPID) || true; } > p/f");
    assert_story(&a, "p/f", &["old", "unfinished:headhalf", "unfinished:subshell"]);
}

#[test]
fn a_script_in_the_background_can_stop_its_job_as_it_ends() {
    let (_studio, a) = alone_with_file();
    a.shell(
        "export READY=$(dirname $PWD)/ready; mkfifo $READY; trap '' INT QUIT
         bash -c 'printf head; (printf job; echo > $READY; exec sleep 60) & read < $READY; kill $!' > p/f",
    );
    assert_story(&a, "p/f", &["old", "headjob"]);
}

#[test]
fn w2_a_bash_script_in_the_background_can_stop_a_job_that_it_went_on_from_and_wait_for_it() {
    let (_studio, a) = alone_with_file();
    let mut expected = vec!["old"];
    a.shell("mkfifo ../go ../ready");
    for (before, meanwhile, outcome) in [
        ("read < ../go", "sh -c 'echo > ../go; read line < ../ready'", "head+command"),
        ("until [[ $(< /proc/$$/stat) == *') S '* ]]; do :; done", "read < ../ready", "head+read"),
    ] {
        let job = format!("({before}; printf {}; echo > ../ready; exec sleep 60)", &outcome[4..]);
        a.shell(&format!(
            "trap '' INT QUIT; {{ printf head; {job} & {meanwhile}; kill $!; wait; }} > p/f"
        ));
        expected.push(outcome);
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn w2_a_script_in_the_background_has_no_job_in_a_pipeline_a_substitution_or_a_suspended_wait() {
    let (_studio, a) = alone_with_file();
    let mut expected = vec!["old".to_owned()];
    let stopped = "sh -c 'until grep -q \"^State:.S\" /proc/$PPID/status; do :; done
        printf half >&3; kill $$'";
    // As zsh waits for a command.
    let suspender = "python3 -c 'import ctypes, os, signal, sys
signal.signal(signal.SIGCHLD, lambda *_: os._exit(0))
os.spawnvp(os.P_NOWAIT, \"sh\", sys.argv[1:]); ctypes.CDLL(None).sigsuspend(bytes(128))'";
    for (number, command) in [
        format!("{stopped} | cat"),
        format!("said=$({stopped})"),
        format!("sleep 0 & {stopped} < /dev/null"),
        format!("{suspender} {stopped}"),
    ]
    .iter()
    .enumerate()
    {
        a.shell(&format!("trap '' INT QUIT; {{ printf {number}; {command} || true; }} > p/f 3>&1"));
        expected.push(format!("unfinished:{number}half"));
        assert_story(&a, "p/f", &Vec::from_iter(expected.iter().map(String::as_str)));
    }
}
