//! Interrupted is not offline: streams pause and go on, and the office pulls nothing twice for it.

mod late_and_offline;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use crate::crowd::{FILE, frames, publish, pulled_during, read_through, room, total_bytes};
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// One machine reads a movie, one maps it and one plays frames, all cold, while `fault` is done.
fn streams_go_on(fault: impl FnOnce(&Studio)) {
    let (studio, author, readers) = room(3);
    let (movie, shot) = ([(FILE.to_owned(), random_bytes(1, 96 * MIB))], frames(48, 2 * MIB));
    publish(&author, &movie, &readers);
    publish(&author, &shot, &readers);
    let content = &movie[0].1;
    thread::scope(|scope| {
        scope.spawn(|| {
            shot.iter().for_each(|(name, bytes)| assert!(readers[0].read(name) == *bytes))
        });
        scope.spawn(|| {
            let file = File::open(readers[1].path(FILE)).unwrap();
            assert!(Mapping::new(&file, content.len()).bytes() == content);
        });
        read_through(&readers[2..], content, PATIENCE, || fault(&studio));
    });
}

#[test]
fn r10_streams_go_on_when_the_store_restarts_and_freezes() {
    streams_go_on(|studio| {
        studio.crash_and_restart("store-1");
        sleep(SECOND / 2);
        studio.pause(&["store-1"]).unwrap();
        sleep(3 * SECOND);
        studio.resume(&["store-1"]).unwrap();
    });
}

#[test]
fn d85_a_stream_that_began_with_the_store_away_waits_when_the_uplink_goes_too() {
    let (studio, author, readers) = room(2);
    let (shot, desk) = (frames(81, 100 * KIB), &readers[0]);
    let (cached, cold) = shot.split_at(80);
    publish(&author, cached, &readers);
    cached.iter().for_each(|(name, _)| drop(desk.shell(&format!("cat {name} > /dev/null"))));
    publish(&author, cold, &readers);
    studio.stop(&["store-1"]).unwrap();
    sleep(3 * SECOND);
    thread::scope(|scope| {
        scope.spawn(|| {
            sleep(3 * SECOND);
            cut_for(&studio, &["soho"], 9 * SECOND);
            studio.start(&["store-1"]).unwrap();
        });
        for (name, bytes) in &shot {
            assert!(desk.read(name) == *bytes);
            sleep(SECOND / 10);
        }
    });
}

fn cut_for(studio: &Studio, names: &[&str], length: Duration) {
    studio.cut(names).unwrap();
    sleep(length);
    studio.heal(names).unwrap();
}

#[test]
fn r11_streams_go_on_when_the_uplink_is_cut() {
    streams_go_on(|studio| cut_for(studio, &["soho"], 5 * SECOND));
}

#[test]
fn r11_streams_go_on_when_their_own_cables_are_out() {
    streams_go_on(|studio| cut_for(studio, &["soho-1", "soho-2", "soho-3"], 10 * SECOND));
}

#[test]
fn r11_a_read_that_is_waiting_for_the_store_goes_on_waiting_when_the_uplink_is_cut() {
    let (studio, author, readers) = room(1);
    let movie = [(FILE.to_owned(), random_bytes(1, 8 * MIB))];
    publish(&author, &movie, &readers);
    studio.kill(&["store-1"]).unwrap();
    readers[0].wait_for_status("store_reachable", false);
    thread::scope(|scope| {
        scope.spawn(|| assert!(readers[0].read(FILE) == movie[0].1));
        sleep(3 * SECOND);
        cut_for(&studio, &["soho"], 4 * SECOND);
        studio.start(&["store-1"]).unwrap();
    });
}

#[test]
fn r11_only_the_process_that_was_playing_waits_for_the_next_frame() {
    let (studio, author, readers) = room(2);
    let (shot, reader) = (frames(60, MIB), &readers[0]);
    publish(&author, &shot, &readers);
    author.write("show/other", "cold");
    sync(&author, reader);
    reader.read(&shot[0].0);
    studio.cut(&["soho"]).unwrap();
    reader.wait_for_status("online", false);
    let (last, bytes) = shot.last().unwrap();
    let began = Instant::now();
    assert_eq!(errno(fs::read(reader.path("show/other"))), libc::EIO);
    assert_eq!(errno(studio.program().read(reader.path(last))), libc::EIO);
    assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
    thread::scope(|scope| {
        scope.spawn(|| assert!(reader.read(last) == *bytes));
        sleep(SECOND);
        studio.heal(&["soho"]).unwrap();
    });
}

#[test]
fn r11_with_the_hub_already_gone_a_next_frame_still_waits_in_a_cuts_first_two_seconds() {
    let (studio, author, readers) = room(1);
    let (shot, reader) = (frames(60, MIB), &readers[0]);
    publish(&author, &shot, &readers);
    reader.read(&shot[0].0);
    studio.kill(&["hub-1"]).unwrap();
    reader.wait_for_status("online", false);
    let began = Instant::now();
    reader.read(&shot[20].0);
    studio.cut(&[&reader.name]).unwrap();
    sleep(Duration::from_millis(1750).saturating_sub(began.elapsed()));
    let (last, bytes) = shot.last().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| match fs::read(reader.path(last)) {
            Ok(read) => assert!(read == *bytes),
            // A busy test machine may have opened it too late.
            Err(_) => assert!(began.elapsed() >= 2 * SECOND, "after {:?}", began.elapsed()),
        });
        sleep(2 * SECOND);
        studio.heal(&[&reader.name]).unwrap();
    });
}

#[test]
fn r10_with_no_store_a_read_waits_30_s_or_until_killed_and_later_ones_fail_at_once() {
    let (studio, a, b) = Studio::pair();
    b.write("p/clip", random_bytes(1, 64 * MIB));
    b.write("p/note", "cold");
    sync(&b, &a);
    let clip = File::open(a.path("p/clip")).unwrap();
    clip.read_exact_at(&mut [0; 100], 0).unwrap();
    studio.kill(&["store-1"]).unwrap();
    let began = Instant::now();

    // One waits in `open`, and one in `read`.
    for file in ["p/note", "p/clip"] {
        let mut cat = Command::new("cat").arg(a.path(file)).stdout(Stdio::null()).spawn().unwrap();
        sleep(SECOND);
        assert!(cat.try_wait().unwrap().is_none(), "it did not wait for {file}");
        let killed = Instant::now();
        succeed(Command::new("kill").arg(cat.id().to_string()));
        cat.wait().unwrap();
        assert!(killed.elapsed() < 2 * SECOND, "it lingered for {:?}", killed.elapsed());
    }

    assert_eq!(errno(fs::read(a.path("p/note"))), libc::EIO);
    assert!((29..33).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    let began = Instant::now();
    assert_eq!(errno(clip.read_exact_at(&mut [0; 100], 50 * MIB)), libc::EIO);
    assert!(began.elapsed() < SECOND, "{:?}", began.elapsed());
    studio.start(&["store-1"]).unwrap();
    wait_until("it can be read", || fs::read(a.path("p/note")).is_ok());
}

#[test]
fn r5_a_machine_that_has_just_started_asks_its_peers_before_it_gives_up() {
    let (studio, author, readers) = room(5);
    let files = frames(1, MIB);
    publish(&author, &files, &readers);
    files.iter().for_each(|(name, _)| _ = readers[0].read(name));
    let late = &readers[1];
    assert_eq!(names_in(late.path("show")).len(), files.len());
    studio.kill(&["store-1", "hub-1"]).unwrap();
    studio.stop(&[&late.name]).unwrap();
    // Its first read then comes before gossip's first answer, as it can by chance.
    let peers = ["soho-1", "soho-3", "soho-4", "soho-5"];
    studio.pause(&peers).unwrap();
    let (name, bytes) = &files[0];
    thread::scope(|scope| {
        scope.spawn(|| studio.start(&[&late.name]).unwrap());
        wait_until("it is mounted", || late.path(name).exists());
        scope.spawn(|| {
            sleep(SECOND / 20);
            studio.resume(&peers).unwrap();
        });
        assert!(late.read(name) == *bytes);
    });
}

/// A quarter of a room suffers `fault` in the middle of a cold movie.
fn the_office_pulls_once(fault: impl FnOnce(&Studio, &[&str])) {
    let (studio, author, readers) = room(8);
    let files = [(FILE.to_owned(), random_bytes(3, 256 * MIB))];
    publish(&author, &files, &readers);
    let pulled = pulled_during(&studio, || {
        read_through(&readers, &files[0].1, PATIENCE, || fault(&studio, &["soho-1", "soho-2"]));
    });
    let copies = pulled / total_bytes(&files);
    assert!(copies < 1.10, "pulled {copies} copies");
}

#[test]
fn r11_readers_that_lose_their_cable_cost_no_second_pull() {
    the_office_pulls_once(|studio, victims| cut_for(studio, victims, 2 * SECOND));
}

#[test]
fn r11_readers_that_are_starved_of_cpu_cost_no_second_pull() {
    the_office_pulls_once(|studio, victims| {
        for starved_ms in [600, 1500, 600] {
            studio.pause(victims).unwrap();
            sleep(Duration::from_millis(starved_ms));
            studio.resume(victims).unwrap();
            sleep(Duration::from_millis(200));
        }
    });
}

#[test]
fn r11_readers_behind_a_full_switch_cost_no_second_pull() {
    the_office_pulls_once(|studio, victims| {
        studio.limit_ports(victims, Some("20mbit".parse().unwrap())).unwrap();
        sleep(5 * SECOND);
        studio.limit_ports(victims, None).unwrap();
    });
}

#[test]
fn r10_a_store_that_restarts_costs_no_second_pull() {
    the_office_pulls_once(|studio, _| studio.crash_and_restart("store-1"));
}

#[test]
fn r5_with_the_uplink_cut_peers_that_answer_late_through_a_full_switch_are_waited_for() {
    let (studio, author, readers) = room(6);
    let takes = Vec::from_iter((0..12).map(|it| (format!("show/{it}/a"), random_bytes(it, 1000))));
    let movie = [(FILE.to_owned(), random_bytes(99, 96 * MIB))];
    publish(&author, &takes, &readers);
    publish(&author, &movie, &readers);
    readers[1].rushes(&["pin", "show"]);
    readers[1].rushes(&["warm", "show"]);
    let reader = &readers[0];
    takes.iter().for_each(|(name, _)| assert!(reader.path(name).exists()));

    // The movie fills the port's queue, so that every answer is about half a second late.
    studio.limit_ports(&[&reader.name], Some("20mbit".parse().unwrap())).unwrap();
    let mut cat = Command::new("cat").arg(reader.path(FILE)).stdout(Stdio::null()).spawn().unwrap();
    sleep(SECOND);
    studio.cut(&["soho"]).unwrap();
    for (name, bytes) in &takes {
        assert!(reader.read(name) == *bytes);
        sleep(SECOND / 4);
    }
    studio.limit_ports(&[&reader.name], None).unwrap();
    assert!(cat.wait().unwrap().success());
}
