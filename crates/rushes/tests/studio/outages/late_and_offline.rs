//! R4, R5 and R11 at their edges: a peer that is late is not gone, and offline nobody is held up.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::*;

#[test]
fn r5_with_the_uplink_cut_a_peer_that_runs_only_in_snatches_is_waited_for() {
    let (studio, author, readers) = room(2);
    let take = |number| (format!("show/{number}/take"), random_bytes(number, MIB));
    let (takes, reader) = (Vec::from_iter((0..9).map(take)), &readers[0]);
    publish(&author, &takes, &readers);
    reader.shell("ls -R show");
    studio.stop(&["soho-1"]).unwrap();
    readers[1].rushes(&["pin", "show"]);
    // A restart forgets the wish for more copies, which would bring the takes to the reader.
    studio.cut(&["soho"]).unwrap();
    studio.crash_and_restart("soho-2");
    studio.start(&["soho-1"]).unwrap();
    reader.wait_for_status("office_machines", 2);
    reader.read(&takes[0].0);
    let is_over = AtomicBool::new(false);
    let reads = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                studio.pause(&["soho-2"]).unwrap();
                sleep(SECOND * 6 / 10);
                studio.resume(&["soho-2"]).unwrap();
                sleep(SECOND / 10);
            }
        });
        let read = |(name, bytes): &(String, Vec<u8>)| {
            // The next read begins in the next stall.
            sleep(SECOND / 3);
            fs::read(reader.path(name)).is_ok_and(|read| read == *bytes)
        };
        let reads = Vec::from_iter(takes[1..].iter().map(read));
        is_over.store(true, Relaxed);
        reads
    });
    assert_eq!(reads, [true; 8]);
}

#[test]
fn r4_offline_a_program_does_not_wait_behind_a_player_that_does() {
    let (studio, author, readers) = room(1);
    let (movie, reader) = ([(FILE.to_owned(), random_bytes(1, 900 * KIB))], &readers[0]);
    publish(&author, &movie, &readers);
    // The header comes with the root, and nothing else is fetched for it.
    let (file, mut piece) = (File::open(reader.path(FILE)).unwrap(), [0; 100]);
    nix::fcntl::posix_fadvise(&file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_RANDOM)
        .unwrap();
    file.read_exact_at(&mut piece, 0).unwrap();
    studio.pause(&["store-1"]).unwrap();
    thread::scope(|scope| {
        let player = scope.spawn(|| file.read_exact_at(&mut [0; 100], 500 * KIB));
        reader.wait_for_status("store_reachable", false);
        sleep(2 * SECOND);
        studio.cut(&[&reader.name]).unwrap();
        reader.wait_for_status("online", false);
        let (mut other, began) = (studio.program(), Instant::now());
        let opened = other.open(reader.path(FILE), libc::O_RDONLY);
        assert_eq!(errno(opened.and_then(|it| other.read_at(it, 500 * KIB, 100))), libc::EIO);
        assert!(began.elapsed() < 10 * SECOND && !player.is_finished());
        studio.resume(&["store-1"]).and_then(|()| studio.heal(&[&reader.name])).unwrap();
        player.join().unwrap().unwrap();
    });
}

#[test]
fn r11_offline_a_player_stops_between_frames_and_not_inside_one() {
    let (studio, author, readers) = room(1);
    let (shot, reader) = (frames(60, 2 * MIB), &readers[0]);
    publish(&author, &shot, &readers);
    let last = reader.path(&shot[59].0);
    let mut scanner = studio.program();
    let header = scanner.open(&last, libc::O_RDONLY).unwrap();
    scanner.read_at(header, 0, 100).unwrap();
    reader.read(&shot[0].0);
    thread::scope(|scope| {
        let cutting = scope.spawn(|| studio.cut(&[&reader.name]).unwrap());
        while !cutting.is_finished() {
            reader.read(&shot[0].0);
            sleep(SECOND / 10);
        }
    });
    reader.wait_for_status("online", false);
    wait_until("the frame whose header alone is here does not open", || File::open(&last).is_err());
    assert!(reader.read(&shot[0].0) == shot[0].1);
    studio.program().open(&last, libc::O_RDONLY).expect("any other program can read the header");
}

#[test]
fn r11_a_player_that_was_waiting_to_open_its_first_frame_waits_out_the_outage() {
    let (studio, author, readers) = room(2);
    let (shot, reader) = (frames(60, MIB), &readers[0]);
    publish(&author, &shot, &readers);
    reader.rushes(&["pin", &shot[0].0]);
    reader.rushes(&["unpin", &shot[0].0]);
    // After a start, a folder is checked with the hub at its first use.
    studio.crash_and_restart(&reader.name);
    reader.wait_for_status("office_machines", 2);
    reader.wait_for_status("online", true);
    studio.pause(&["hub-1"]).unwrap();
    let mut player = Command::new("cat")
        .args([0, 59].map(|it| reader.path(&shot[it].0)))
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let waits_in = format!("/proc/{}/wchan", player.id());
    wait_until("it waits", || fs::read_to_string(&waits_in).unwrap().contains("request_wait"));
    studio.kill(&["store-1"]).unwrap();
    reader.wait_for_status("online", false);
    sleep(2 * SECOND);
    studio.resume(&["hub-1"]).and_then(|()| studio.start(&["store-1"])).unwrap();
    assert!(player.wait().unwrap().success(), "it did not wait");
}

/// Whether a program that has the file open waits, offline, for what a player is waiting for.
fn is_held_up_by(play: impl FnOnce(&File) + Send) -> bool {
    let (studio, author, readers) = room(1);
    let (movie, reader) = ([(FILE.to_owned(), random_bytes(1, 900 * KIB))], &readers[0]);
    publish(&author, &movie, &readers);
    // A process reads it through the page cache only once it or an ancestor has loaded it. This
    // loads it, and fetches nothing.
    fs::copy(reader.path(FILE), reader.path(format!("{FILE}-copy"))).unwrap();
    reader.sync();
    let mut other = studio.program();
    let held = other.open(reader.path(FILE), libc::O_RDONLY).unwrap();
    let file = File::open(reader.path(FILE)).unwrap();
    nix::fcntl::posix_fadvise(&file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_RANDOM)
        .unwrap();
    file.read_exact_at(&mut [0; 100], 0).unwrap();
    studio.pause(&["store-1"]).unwrap();
    thread::scope(|scope| {
        let player = scope.spawn(|| play(&file));
        reader.wait_for_status("store_reachable", false);
        sleep(2 * SECOND);
        studio.cut(&[&reader.name]).unwrap();
        reader.wait_for_status("online", false);
        let (ended, end) = std::sync::mpsc::channel();
        scope.spawn(move || ended.send(other.read_at(held, 500 * KIB, 100)));
        let read = end.recv_timeout(4 * SECOND);
        assert!(!player.is_finished());
        studio.resume(&["store-1"]).and_then(|()| studio.heal(&[&reader.name])).unwrap();
        read.map(|read| assert_eq!(errno(read), libc::EIO)).is_err()
    })
}

#[test]
fn r4_offline_a_file_that_was_open_already_fails_at_once_behind_a_player() {
    let play = |file: &File| file.read_exact_at(&mut [0; 100], 500 * KIB).unwrap();
    assert!(!is_held_up_by(play), "it waits behind the player");
}

#[test]
#[should_panic(expected = "it waits behind the player")]
#[allow(non_snake_case)]
fn known_bug_D20_offline_a_file_that_was_open_already_fails_at_once_behind_a_player_that_maps_it() {
    let play = |file: &File| {
        let script = "import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ)[500 << 10]";
        let mut python = std::process::Command::new("python3");
        assert!(
            python
                .args(["-c", script])
                .stdin(file.try_clone().unwrap())
                .status()
                .unwrap()
                .success()
        );
    };
    assert!(!is_held_up_by(play), "it waits behind the player");
}
