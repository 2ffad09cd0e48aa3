//! A workstation that has run out of disk or of descriptors.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::support::*;

fn with_a_small_disk(bytes: u64) -> (Studio, Workstation, Workstation) {
    pair_after(|lab| lab.limit_disk("soho-1", bytes).unwrap())
}

fn pair_after(give_disk: impl FnOnce(&Lab)) -> (Studio, Workstation, Workstation) {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio = Studio::up_after(&spec, |lab| {
        give_disk(lab);
        Ok(())
    });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, a, b)
}

/// Another program, which fills a workstation's small disk and takes whatever is freed on it.
struct Hog {
    file: PathBuf,
    stop: Sender<()>,
    thread: JoinHandle<()>,
}

impl Hog {
    fn start(workstation: &Workstation) -> Self {
        let file = workstation.data.with_file_name("hog");
        let mut open = File::create(&file).unwrap();
        let mut fill = move || while open.write_all(&[1; 4096]).is_ok() {};
        fill();
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
                fill();
            }
        });
        Self { file, stop, thread }
    }

    fn end(self) {
        drop(self.stop);
        self.thread.join().unwrap();
        fs::remove_file(self.file).unwrap();
    }
}

/// A hung mount outlasts SIGKILL, so the calls are made where the test need not wait for them.
#[track_caller]
fn without_hanging(workstation: &Workstation, calls: impl FnOnce(Workstation) + Send + 'static) {
    let workstation = workstation.clone();
    let calls = thread::spawn(move || calls(workstation));
    wait_until("the calls have returned", || calls.is_finished());
    calls.join().unwrap();
}

/// Saves until one is refused, and returns how many were not.
fn save_until_refused(workstation: &Workstation, bytes: u64) -> u64 {
    let save = |number: u64| {
        let mut file = File::create(workstation.path(format!("p/{number}")))?;
        file.write_all(&random_bytes(number, bytes))?;
        file.sync_all().expect("a save that was written can be finished");
        Ok(())
    };
    let (saved, refusal) = (0..).map(|it| (it, save(it))).find(|(_, it)| it.is_err()).unwrap();
    assert_eq!(errno(refusal), libc::ENOSPC);
    saved
}

#[test]
fn s14_with_another_program_keeping_the_disk_full_reads_go_on_and_the_queue_drains() {
    // ext4 and tmpfs differ in when they allocate blocks, and in what a failure leaves behind.
    rides_out_a_hog(with_a_small_disk(64 * MIB));
    rides_out_a_hog(pair_after(|lab| give_own_disk(lab, "soho-1")));
}

fn rides_out_a_hog((studio, a, b): (Studio, Workstation, Workstation)) {
    let plate = random_bytes(1, 3 * MIB);
    b.write("p/plates/cold", &plate);
    b.write("p/news/first", "");
    sync(&b, &a);
    names_in(a.path("p/news"));
    studio.go_offline(&a);
    let hog = Hog::start(&a);
    without_hanging(&a, |a| assert!(save_until_refused(&a, 50 * KIB) > 0));
    let saved = names_in(a.path("p")).iter().filter_map(|it| it.parse::<u64>().ok()).max().unwrap();
    assert!(a.status()["notices"].to_string().contains("full disk"));

    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    (0..3000).for_each(|number| b.write(format!("p/news/{number}"), ""));
    b.sync();
    without_hanging(&a, move |a| {
        a.sync();
        assert_eq!(names_in(a.path("p/news")).len(), 3001);
        assert!(a.read("p/plates/cold") == plate);
    });
    b.sync();
    assert!((0..saved).all(|it| b.read(format!("p/{it}")) == random_bytes(it, 50 * KIB)));

    hog.end();
    wait_until("saves work again", || fs::write(a.path("p/later"), [1; 1 << 20]).is_ok());
}

#[test]
fn s14_more_news_than_a_full_disk_can_record_takes_it_offline_until_there_is_room() {
    let (studio, a, b) = with_a_small_disk(64 * MIB);
    b.write("p/seen", "one");
    sync(&b, &a);
    assert_eq!(a.text("p/seen"), "one");
    let hog = Hog::start(&a);
    // Attributes make each file's entry large: together they pass the headroom twice over.
    b.shell("v=$(printf %030000d 0); touch p/{1..800}; setfattr -n user.note -v $v p/{1..800}");
    b.sync();
    a.wait_for_status("online", false);
    let goes_on = |a: Workstation| {
        assert_eq!(a.text("p/seen"), "one");
        assert!(names_in(a.path("p")).len() > 100);
        assert_eq!(errno(fs::create_dir(a.path("p/new"))), libc::ENOSPC);
    };
    without_hanging(&a, goes_on);
    studio.crash_and_restart(&a.name);
    without_hanging(&a, goes_on);

    hog.end();
    a.wait_for_status("online", true);
    a.sync();
    wait_until("it shows every file", || names_in(a.path("p")).len() == 801);
}

#[test]
fn s14_a_queue_of_tiny_saves_that_fills_its_disk_restarts_drains_and_gives_the_space_back() {
    let (studio, a, b) = with_a_small_disk(80 * MIB);
    a.write("p/first", "");
    a.sync();
    studio.go_offline(&a);
    without_hanging(&a, |a| assert!(save_until_refused(&a, 5000) > 5000));
    let names = names_in(a.path("p"));

    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    sync(&a, &b);
    assert!(names_in(b.path("p")) == names);
    assert!(b.read("p/4999") == random_bytes(4999, 5000));
    let render = random_bytes(1, 24 * MIB);
    wait_until("the space is back", || fs::write(a.path("p/later"), &render).is_ok());
}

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
