//! A workstation that has run out of disk or of descriptors.

mod window;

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

fn give_btrfs(lab: &Lab) {
    let disk = lab.node("soho-1").unwrap().disk().to_owned();
    let image = disk.with_extension("btrfs");
    fs::create_dir_all(&disk).unwrap();
    File::create_new(&image).unwrap().set_len(200 * MIB).unwrap();
    succeed(Command::new("mkfs.btrfs").arg("-q").arg(&image));
    succeed(Command::new("mount").args(["-o", "loop"]).args([image, disk]));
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
fn the_cache_leaves_inodes_for_saves_and_status_says_when_another_program_has_taken_them() {
    const INODE_COUNT: u64 = 300;
    let (_studio, a, b) = pair_after(|lab| {
        lab.limit_disk("soho-1", 256 * MIB).unwrap();
        let options = format!("remount,nr_inodes={INODE_COUNT}");
        succeed(
            Command::new("mount").args(["-o", &options]).arg(lab.node("soho-1").unwrap().disk()),
        );
    });
    (0..INODE_COUNT).for_each(|it| b.write(format!("p/{it}"), random_bytes(it, 30 * KIB)));
    sync(&b, &a);
    (0..INODE_COUNT).for_each(|it| _ = a.read(format!("p/{it}")));
    let save = || fs::write(a.path("p/edit"), random_bytes(1, MIB));
    save().expect("the cache has left no inode");
    a.sync();

    let (hog, mut count) = (a.data.with_file_name("hog"), 0);
    fs::create_dir(&hog).unwrap();
    wait_until("status says that the disk is full", || {
        while File::create(hog.join(count.to_string())).is_ok() {
            count += 1;
        }
        a.status()["notices"].to_string().contains("full disk")
    });
    let files = succeed(Command::new("find").arg(a.data.join("cache/blocks")).args(["-type", "f"]));
    assert!(files.lines().count() <= 8, "the cache keeps more than its first slabs: {files}");
    fs::remove_dir_all(hog).unwrap();
    wait_until("saves work again", || save().is_ok());
}

#[test]
fn a_file_that_is_streamed_to_a_nearly_full_disk_leaves_the_rest_to_others() {
    let (studio, a, _) = pair_after(|lab| give_own_disk(lab, "soho-1"));
    a.write("p/first", "one");
    a.sync();
    studio.go_offline(&a);
    let spare = a.data.with_file_name("spare");
    fs::write(&spare, random_bytes(1, 4 * MIB)).unwrap();
    let mut hog = File::create(a.data.with_file_name("hog")).unwrap();
    while hog.write_all(&[1; 4096]).is_ok() {}
    fs::remove_file(&spare).unwrap();
    nix::unistd::syncfs(&hog).unwrap();
    a.write("p/frame", random_bytes(2, MIB));
    fs::write(spare, random_bytes(3, MIB)).expect("a save of one MiB has taken four");
}

/// Opens many small files, whose bytes together pass the journal's room, and writes what it may.
fn write_many(workstation: &Workstation, round: u64) -> Vec<(u64, File)> {
    let write = |number| {
        let path = workstation.path(format!("p/{number}"));
        let mut file = File::options().append(true).create(true).open(path)?;
        let bytes = if round == 0 { 200 * KIB } else { 1 };
        file.write_all(&random_bytes(number, bytes)).map(|()| (number, file))
    };
    let refused = |error: &std::io::Error| assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
    (0..150).filter_map(|number| write(number).inspect_err(refused).ok()).collect()
}

/// All at once. Returns their numbers.
fn close_all(files: Vec<(u64, File)>) -> Vec<u64> {
    let close = |(number, file)| thread::spawn(move || nix::unistd::close(file).map(|()| number));
    let closing = Vec::from_iter(files.into_iter().map(close));
    let closed = Vec::from_iter(closing.into_iter().map(|it| it.join().unwrap()));
    assert!(closed.iter().all(Result::is_ok), "a file that was written cannot be closed");
    closed.into_iter().flatten().collect()
}

#[test]
fn s8_many_small_files_that_are_open_on_a_full_disk_can_all_be_closed() {
    for (fills_first, are_queued) in [(false, false), (true, false), (true, true)] {
        let (studio, a, b) = with_a_small_disk(128 * MIB);
        a.write("p/first", "one");
        a.sync();
        studio.go_offline(&a);
        // The cache gives way on a full disk, so offline only a queued save is sure to be readable.
        a.write("p/queued", "two");
        if are_queued {
            (0..150).for_each(|it| a.write(format!("p/{it}"), random_bytes(it, 200 * KIB)));
        }
        let early_hog = fills_first.then(|| Hog::start(&a));
        let open = write_many(&a, are_queued.into());
        let hog = early_hog.unwrap_or_else(|| Hog::start(&a));
        let closed = close_all(open);
        assert_eq!(a.text("p/queued"), "two");

        studio.crash_and_restart(&a.name);
        studio.go_online(&a);
        sync(&a, &b);
        for number in closed {
            let appended = random_bytes(number, are_queued.into());
            assert!(
                b.read(format!("p/{number}"))
                    == [random_bytes(number, 200 * KIB), appended].concat()
            );
        }
        hog.end();
    }
}

#[test]
fn s14_on_btrfs_a_full_disk_stops_neither_closes_nor_reads_nor_a_restart() {
    let (studio, a, b) = pair_after(give_btrfs);
    b.write("p/plate", "cold");
    sync(&b, &a);
    names_in(a.path("p"));
    studio.go_offline(&a);
    let hog = Hog::start(&a);
    // This is slow, since a full btrfs looks for space before each write.
    let saved = save_until_refused(&a, 50 * KIB);
    assert!(saved > 0);

    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(a.text("p/plate"), "cold");
    assert!((0..saved).all(|it| b.read(format!("p/{it}")) == random_bytes(it, 50 * KIB)));
    hog.end();
}

#[test]
#[should_panic(expected = "a file that was written cannot be closed")]
#[allow(non_snake_case)]
fn known_bug_D41_a_file_can_be_closed_on_a_full_disk_of_which_there_is_a_snapshot() {
    let (studio, a, _) = pair_after(give_btrfs);
    a.write("p/first", "one");
    a.sync();
    let mut program = studio.program();
    let file = program.open(a.path("p/open"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    program.write(file, random_bytes(1, 200 * KIB)).unwrap();
    let (hog, disk) = (Hog::start(&a), a.data.parent().unwrap());
    succeed(Command::new("btrfs").args(["subvolume", "snapshot"]).arg(disk).arg(disk.join("then")));
    let closed = program.close(file);
    hog.end();
    drop((program, studio));
    assert!(closed.is_ok(), "a file that was written cannot be closed");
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
