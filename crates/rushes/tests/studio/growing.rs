//! R14: colleagues follow a new file in a live folder while it is being written.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rushes_lab::load::save::close;

use crate::collecting::Years;
use crate::support::*;

const FEED: &str = "film/ingest/today/feed.mxf";

fn make_live(recorder: &Workstation) {
    fs::create_dir_all(recorder.path(folder_of(FEED))).unwrap();
    recorder.rushes(&["live", "film/ingest"]);
}

fn live_pair() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    make_live(&a);
    (studio, a, b)
}

/// A recording, and a colleague's one handle of it.
struct Feed {
    writer: File,
    follower: File,
    written: Vec<u8>,
    seen: Vec<u8>,
}

impl Feed {
    fn start(recorder: &Workstation, colleague: &Workstation) -> Self {
        let (mut writer, written) =
            (File::create(recorder.path(FEED)).unwrap(), random_bytes(0, 5000));
        writer.write_all(&written).unwrap();
        let follower = wait_for("it shows", || File::open(colleague.path(FEED)).ok());
        Self { writer, follower, written, seen: Vec::new() }
    }

    fn add(&mut self, bytes: u64) {
        let more = random_bytes(self.written.len() as u64, bytes);
        self.writer.write_all(&more).unwrap();
        self.written.extend(more);
    }

    fn close(&mut self) {
        close(std::mem::replace(&mut self.writer, File::open("/dev/null").unwrap())).unwrap();
    }

    #[track_caller]
    fn catch_up(&mut self) {
        wait_until("the follower has every byte", || {
            self.follower.read_to_end(&mut self.seen).unwrap();
            assert!(self.written.starts_with(&self.seen));
            self.seen.len() == self.written.len()
        });
        assert_eq!(self.follower.metadata().unwrap().len(), self.seen.len() as u64);
    }
}

/// It is killed when dropped.
struct Running(Child);

impl Running {
    fn start(on: &Workstation, line: &str) -> Self {
        let mut command = Command::new("bash");
        command.arg("-c").arg(format!("exec {line}")).current_dir(&on.mount);
        Self(command.stdin(Stdio::piped()).spawn().unwrap())
    }

    fn follow(on: &Workstation, file: &str, line: &str) -> Self {
        wait_until("it shows", || on.path(file).exists());
        let follower = Self::start(on, line);
        wait_until("the follower has opened it", || {
            let mut all = fs::read_dir(format!("/proc/{}/fd", follower.0.id())).unwrap().flatten();
            all.any(|it| {
                fs::read_link(it.path()).is_ok_and(|to| to.to_string_lossy().contains(file))
            })
        });
        follower
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn frame_sums(path: &Path) -> Vec<String> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let frames = text.lines().filter(|it| !it.starts_with('#'));
    frames.filter_map(|it| Some(it.split(',').nth(5)?.into())).collect()
}

/// A demuxer may hold its `last_frames` back until it gives up waiting for more.
fn assert_followed_through_failures(name: &str, format: &str, following: &str, last_frames: usize) {
    const FRAMES: usize = 90;
    const FRAME_BYTES: u64 = 320 * 240 * 3 / 2;
    let studio = Studio::up(&Spec { hubs: 3, ..Studio::spec(&[("soho", 3), ("leith", 1)]) });
    let [a, beside, far] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    make_live(&a);
    let file = format!("{}/{name}", folder_of(FEED));
    let raw = "-f rawvideo -pix_fmt yuv420p -s 320x240 -r 25 -i -";
    let mut recorder =
        Running::start(&a, &format!("ffmpeg -v error {raw} -threads 1 -q:v 2 {format} {file}"));
    let mut camera = recorder.0.stdin.take().unwrap();
    let mut shoot =
        |take| camera.write_all(&random_bytes(take, FRAME_BYTES * FRAMES as u64 / 3)).unwrap();

    shoot(0);
    let sums = "-c copy -flush_packets 1 -f framemd5";
    let followers = [&beside, &far].map(|on| {
        let [bytes, frames] =
            ["bytes", "frames"].map(|it| studio.scratch().join(format!("{}.{it}", on.name)));
        let lines = [
            format!("tail -s 0.1 -c +1 -f {file} > {bytes:?}"),
            format!("ffmpeg -v error -follow 1 {following} -i {file} {sums} {frames:?}"),
        ];
        (lines.map(|line| Running::follow(on, &file, &line)), bytes, frames)
    });
    let written = a.path(&file).metadata().unwrap().len();
    studio.kill(&["soho-3", &studio.leader().unwrap()]).unwrap();
    shoot(1);
    wait_until("it grows again", || followers[1].1.metadata().unwrap().len() > written);
    shoot(2);
    drop(camera);
    assert!(recorder.0.wait().unwrap().success());

    sync(&a, &far);
    let (whole, expected) = (far.read(&file), studio.scratch().join("expected"));
    far.shell(&format!("ffmpeg -v error -i {file} {sums} {expected:?}"));
    let expected = frame_sums(&expected);
    assert_eq!(expected.len(), FRAMES);
    for (_running, bytes, frames) in followers {
        wait_until("tail has it all", || bytes.metadata().unwrap().len() == whole.len() as u64);
        wait_until("ffmpeg has every frame", || {
            frame_sums(&frames).starts_with(&expected[..FRAMES - last_frames])
        });
        far.shell(&format!("ffmpeg -v error -i {bytes:?} {sums} {bytes:?}.sums"));
        assert_eq!(frame_sums(&bytes.with_added_extension("sums")), expected);
    }
    assert_eq!(far.history(&file).len(), 1);
    assert_eq!(a.json(&["notices"]), json!([]));
}

#[test]
fn r14_mxf_is_followed_while_a_peer_and_the_leader_die() {
    assert_followed_through_failures("a.mxf", "-c:v mpeg2video", "", 0);
}

#[test]
fn r14_a_transport_stream_is_followed_while_a_peer_and_the_leader_die() {
    assert_followed_through_failures("a.ts", "-c:v mpeg2video", "", 2);
}

#[test]
fn r14_fragmented_mp4_is_followed_while_a_peer_and_the_leader_die() {
    let format = "-c:v mpeg4 -movflags frag_keyframe+empty_moov";
    assert_followed_through_failures("a.mp4", format, "-seekable 0", 0);
}

#[test]
fn a_follower_gets_the_last_frame_and_never_the_finished_header() {
    let (studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    studio.go_offline(&b);
    feed.add(3 * MIB);
    feed.writer.write_all_at(b"finished", 0).unwrap();
    feed.close();
    a.sync();
    studio.go_online(&b);
    feed.catch_up();
    b.sync();
    assert!(b.read(FEED) == [b"finished", &feed.written[8..]].concat());
    assert_eq!(b.history(FEED).len(), 1);
}

#[test]
fn t63_a_recording_whose_header_is_kept_up_to_date_is_counted_once() {
    let (_studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    for turn in 1..=3 {
        feed.writer.write_all_at(&[turn; 8], 0).unwrap();
        feed.add(MIB);
        wait_until("it shows", || {
            fs::read(b.path(FEED)).is_ok_and(|it| it.starts_with(&[turn; 8]))
        });
    }
    feed.close();
    a.sync();
    assert_eq!(a.history(FEED).len(), 1);
    assert_eq!(a.json(&["usage", "film"])["history_bytes"], 0);
}

#[test]
fn what_was_shown_outlives_the_recorder() {
    let (studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    feed.add(3 * MIB);
    feed.catch_up();
    let append = || File::options().append(true).open(b.path(FEED));
    assert_eq!(errno(append()), libc::EBUSY);
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read(FEED) == feed.written);
    studio.start(&[&a.name]).unwrap();
    sync(&a, &b);
    assert!(b.read(FEED) == feed.written);
    append().unwrap();
}

#[test]
fn a_recorder_that_syncs_and_is_cut_off_still_makes_one_version() {
    let (studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    studio.go_offline(&a);
    for _ in 0..3 {
        feed.add(MIB);
        assert!(a.shell(&format!("wc -c < {FEED}")).trim() == feed.written.len().to_string());
        feed.writer.sync_all().unwrap();
    }
    studio.go_online(&a);
    feed.catch_up();
    feed.close();
    sync(&a, &b);
    assert_eq!(b.history(FEED).len(), 1);
    File::options().append(true).open(b.path(FEED)).unwrap();
}

#[test]
fn the_page_cache_shows_no_zeros_where_the_file_once_ended() {
    let (studio, a, b) = live_pair();
    let (mut feed, copy) = (Feed::start(&a, &b), studio.scratch().join("copy"));
    let (source, target) = (File::open(b.path(FEED)).unwrap(), File::create(&copy).unwrap());
    for _ in 0..3 {
        feed.add(1000);
        feed.catch_up();
        while source.metadata().unwrap().len() > target.metadata().unwrap().len() {
            std::io::copy(&mut &source, &mut &target).unwrap();
        }
        assert!(fs::read(&copy).unwrap() == feed.written);
    }
}

#[test]
fn the_page_cache_has_as_much_as_fstat_has_just_said() {
    let (studio, a, b) = live_pair();
    let (mut feed, copy) = (Feed::start(&a, &b), studio.scratch().join("copy"));
    let (source, target) = (File::open(b.path(FEED)).unwrap(), File::create(&copy).unwrap());
    for _ in 0..3 {
        feed.add(10_000);
        feed.writer.sync_all().unwrap();
        sync(&a, &b);
        assert_eq!(source.metadata().unwrap().len(), feed.written.len() as u64);
        // A mapping would get SIGBUS where this stops.
        while rustix::fs::sendfile(&target, &source, None, MIB as usize).unwrap() > 0 {}
        assert!(fs::read(&copy).unwrap() == feed.written);
    }
}

#[test]
fn a_recording_is_followed_through_renames_by_either_side() {
    let (_studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    assert_eq!(errno(fs::rename(b.path(FEED), b.path("film/two.mxf"))), libc::EBUSY);
    assert_eq!(errno(fs::remove_file(b.path(FEED))), libc::EBUSY);
    for (by, from, to) in [(&a, FEED, "film/ingest/one.mxf"), (&b, "film/ingest", "film/match")] {
        b.sync();
        by.shell(&format!("mv {from} {to}"));
        feed.add(MIB);
        feed.catch_up();
    }
    feed.close();
    converge(&a, &b);
    assert!(a.read("film/match/one.mxf") == feed.written);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn y3_one_that_is_deleted_all_the_same_comes_back_and_goes_on_to_its_end() {
    let (_studio, a, b) = live_pair();
    a.sync();
    let before = jiff::Timestamp::now().to_string();
    let mut feed = Feed::start(&a, &b);
    b.rushes(&["restore", "film/ingest/today", "--at", &before]);
    assert!(!b.path(FEED).exists());
    feed.add(MIB);
    wait_until("it is back", || b.path(FEED).exists());
    feed.add(MIB);
    feed.close();
    converge(&a, &b);
    assert!(b.read(FEED) == feed.written, "a fragment is the file");
    assert_told(&b, "still being recorded");
}

#[test]
fn only_new_files_under_their_own_names_in_live_folders_show_early() {
    let (_studio, a, b) = live_pair();
    share(&a, &b, ["film/ingest/old.mxf", "film/once/notes"]);
    a.rushes(&["live", "film/once"]);
    a.rushes(&["live", "film/once", "--off"]);
    assert!(a.rushes_fails(&["live", "film/ingest/today", "--off"]).contains("as part of"));
    assert!(a.rushes_fails(&["live", "film/once/notes"]).contains("is a file"));
    assert!(a.rushes_fails(&["live", "."]).contains("whole drive"));
    let hidden = ["film/a.mxf", "film/once/a.mxf", "film/ingest/a.mxf.part", "film/ingest/a.db"];
    let _open = Vec::from_iter(hidden.iter().chain(&["film/ingest/old.mxf"]).map(|path| {
        let mut file = File::create(a.path(path)).unwrap();
        file.write_all(if path.ends_with("db") { b"SQLite format 3\0" } else { b"half" }).unwrap();
        file
    }));
    let mut feed = Feed::start(&a, &b);
    feed.add(10);
    feed.catch_up();
    assert_eq!(hidden.map(|it| b.path(it).exists()), [false; 4]);
    assert_eq!(b.text("film/ingest/old.mxf"), "v1");
}

#[test]
fn a_recording_may_be_larger_than_its_disk() {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 80 * MIB));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    make_live(&a);
    let mut feed = Feed::start(&a, &b);
    for _ in 0..4 {
        feed.add(40 * MIB);
        feed.catch_up();
    }
    feed.close();
    a.rushes(&["sync", ".", "--archived"]);
    assert_eq!(b.history(FEED).len(), 1);
}

#[test]
fn the_collector_spares_a_recording_and_what_was_copied_or_frozen_of_it() {
    let it = Years::up(|spec| spec);
    make_live(&it.a);
    it.retain_a_week();
    let cold = it.studio.add(Role::Workstation, Some("leith")).unwrap();
    it.studio.start(&[&cold.name]).unwrap();
    it.studio.kill(&[&cold.name]).unwrap();
    let mut feed = Feed::start(&it.a, &it.b);
    feed.add(2 * MIB);
    feed.catch_up();
    it.b.sync();
    it.b.shell(&format!("cp {FEED} film/copy.mxf"));
    let snapshot = it.b.json(&["snapshot", "film/ingest", "--name", "half"]);
    let half = feed.written.clone();
    for _ in 0..2 {
        feed.add(MIB);
        feed.catch_up();
    }
    it.pass(20, &[]);
    feed.add(MIB);
    feed.close();
    feed.catch_up();
    it.admin(&["collect"]);
    it.admin(&["verify"]);
    it.studio.kill(&[&it.b.name]).unwrap();
    it.studio.start(&[&cold.name]).unwrap();
    let cold = it.studio.workstation(&cold.name);
    let frozen = Path::new(snapshot["folder"].as_str().unwrap()).strip_prefix(&it.b.mount).unwrap();
    assert!(cold.read(FEED) == feed.written);
    assert!(
        [cold.read("film/copy.mxf"), cold.read(frozen.join("today/feed.mxf"))] == [&half[..]; 2]
    );
}

#[test]
fn a_watch_folder_hears_of_a_close_only_when_the_recording_ends() {
    let (studio, a, b) = live_pair();
    let (log, folder) = (studio.scratch().join("events"), folder_of(FEED));
    let heard = |event| fs::read_to_string(&log).unwrap_or_default().matches(event).count();
    share(&a, &b, [format!("{folder}/notes")]);
    let _watcher = Running::start(&b, &format!("inotifywait -m {folder} &> {log:?}"));
    wait_until("it is watching", || heard("established") == 1);
    let mut feed = Feed::start(&a, &b);
    feed.add(MIB);
    feed.writer.sync_all().unwrap();
    feed.catch_up();
    wait_until("it has grown", || heard("MODIFY feed") > 0);
    assert_eq!([heard("CREATE feed"), heard("CLOSE_WRITE,CLOSE feed")], [1, 0]);
    feed.close();
    wait_until("it is closed", || heard("CLOSE_WRITE,CLOSE feed") == 1);
}

#[test]
fn a_follower_never_moves_on_to_another_content_that_is_restored() {
    let (studio, a, b) = live_pair();
    a.write(FEED, random_bytes(7, MIB));
    a.sync();
    a.shell(&format!(": > {FEED}"));
    sync(&a, &b);
    let mut writer = File::options().append(true).open(a.path(FEED)).unwrap();
    writer.write_all(b"first").unwrap();
    wait_until("it shows", || b.text(FEED) == "first");
    let follower = File::open(b.path(FEED)).unwrap();
    studio.kill(&[&a.name]).unwrap();
    b.rushes(&["restore", FEED, "--version", "1"]);
    b.sync();
    assert_eq!(std::io::read_to_string(follower).unwrap(), "first");
    File::options().append(true).open(b.path(FEED)).unwrap();
}

/// An absent colleague runs `line`, which may make `made` of a checkpoint. The recording goes on, the
/// collector runs, and the recorder's cache is lost.
fn assert_nothing_rests_on_a_checkpoint(line: &str) {
    let it = Years::up(|spec| spec);
    make_live(&it.a);
    it.retain_a_week();
    share(&it.a, &it.b, ["film/old"]);
    let mut writer = File::create(it.a.path(FEED)).unwrap();
    writer.write_all(&random_bytes(1, 24 * MIB)).and_then(|()| writer.sync_all()).unwrap();
    sync(&it.a, &it.b);
    it.b.shell(&format!("head -c 1 {FEED} | wc -c; ls -R film"));
    let shown = &it.b.history(FEED)[0]["file"];
    it.studio.go_offline(&it.b);
    it.b.shell(&format!("feed={FEED} shown={shown}; {line} || rm -f film/made"));
    writer.write_all(&random_bytes(2, MIB)).and_then(|()| close(writer)).unwrap();
    it.a.rushes(&["sync", ".", "--archived"]);
    it.pass(20, &[]);
    it.studio.kill(&[&it.a.name]).unwrap();
    it.studio.go_online(&it.b);
    it.b.rushes(&["sync", ".", "--archived", "--timeout", "60s"]);
    it.b.shell("find film -type f -exec md5sum {} +");
    it.admin(&["verify"]);
}

#[test]
fn a_copy_from_history_does_not_rest_on_a_checkpoint() {
    assert_nothing_rests_on_a_checkpoint(r#"cp "$shown" film/made"#);
}

#[test]
fn a_rename_over_another_file_does_not_rest_on_a_checkpoint() {
    assert_nothing_rests_on_a_checkpoint("mv $feed film/old");
}

#[test]
fn a_backup_does_not_rest_on_a_checkpoint() {
    assert_nothing_rests_on_a_checkpoint("mv $feed $feed.bak && echo new > $feed");
}

#[test]
fn w97_a_recording_that_is_renamed_over_a_file_replaces_it_only_when_it_is_whole() {
    for crashes in [false, true] {
        let (studio, a, b) = live_pair();
        let name = format!("film/ingest/{crashes}.mxf");
        a.write(&name, "old");
        sync(&a, &b);
        let mut feed = Feed::start(&a, &b);
        feed.add(5000);
        fs::rename(a.path(FEED), a.path(&name)).unwrap();
        feed.add(5000);
        sync(&a, &b);
        assert_eq!(b.read(&name).len(), 3);
        if crashes {
            studio.crash_and_restart(&a.name)
        } else {
            feed.close()
        }
        sync(&a, &b);
        let saved = b.history(&name).into_iter().filter(|it| it["kind"] == "saved");
        let sizes = Vec::from_iter(saved.map(|it| it["size"].as_u64().unwrap()));
        assert_eq!(sizes, if crashes { &[3][..] } else { &[3, 15_000] });
    }
}

#[test]
fn w98_the_name_that_a_recording_left_while_it_grew_takes_the_next() {
    let (_studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    a.shell(&format!("mv {FEED} film/ingest/today/first.mxf"));
    a.sync();
    feed.add(5000);
    feed.close();
    a.sync();
    a.shell(&format!("printf second > {FEED}"));
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(b.text(FEED), "second");
    assert!(b.read("film/ingest/today/first.mxf") == feed.written);
}

#[test]
fn w101_the_saves_of_a_recordings_other_writers_are_all_in_its_history() {
    let (_studio, a, b) = live_pair();
    let maker = File::options().append(true).create(true).open(a.path(FEED)).unwrap();
    for text in ["AAAA", "BBBB", "CCCC"] {
        a.shell(&format!("printf {text} | dd of={FEED} conv=notrunc,fsync status=none"));
        a.sync();
    }
    close(maker).unwrap();
    sync(&a, &b);
    assert_eq!(story(&b, FEED), ["AAAA", "BBBB", "CCCC"]);
}

#[test]
fn w99_a_follower_goes_on_when_its_recording_is_moved_or_rotated() {
    let rotation = format!("film/ingest/today/first.mxf; printf next > {FEED}");
    for rest in ["season/week/day/match.mxf", &rotation] {
        let (_studio, a, b) = live_pair();
        fs::create_dir_all(a.path("season/week/day")).unwrap();
        let mut feed = Feed::start(&a, &b);
        feed.catch_up();
        a.shell(&format!("mv {FEED} {rest}"));
        for _ in 0..2 {
            feed.add(5000);
            feed.catch_up();
        }
        feed.add(5000);
        feed.close();
        feed.catch_up();
    }
}

#[test]
fn w110_a_recording_that_is_sized_first_and_synced_is_followed_as_far_as_it_is_written() {
    let (_studio, a, b) = live_pair();
    let mut feed = Feed::start(&a, &b);
    feed.writer.set_len(MIB).unwrap();
    for bytes in [1000, 300_000, 0, 200_000] {
        feed.add(bytes);
        feed.writer.sync_all().unwrap();
        feed.catch_up();
    }
    feed.close();
    feed.written.resize(MIB as usize, 0);
    feed.catch_up();
    sync(&a, &b);
    assert!(a.read(FEED) == feed.written && b.read(FEED) == feed.written);
}

#[test]
fn w110_once_it_is_synced_it_can_be_renamed_over_another() {
    let (_studio, a, b) = live_pair();
    let take = format!("{FEED}.take");
    share(&a, &b, [&take]);
    let mut feed = Feed::start(&a, &b);
    feed.writer.set_len(MIB).unwrap();
    feed.add(1000);
    feed.writer.sync_all().unwrap();
    std::fs::rename(a.path(FEED), a.path(&take)).unwrap();
    sync(&a, &b);
    assert_eq!(b.path(&take).metadata().unwrap().len(), feed.written.len() as u64);
}

#[test]
fn limit_w110_a_gap_before_the_last_synced_byte_is_followed_as_zeros_as_on_a_local_disk() {
    let (studio, a, b) = live_pair();
    let local = studio.scratch().join("feed");
    let mut writer = std::fs::File::create(&local).unwrap();
    let (mut follower, mut seen) = (std::fs::File::open(&local).unwrap(), Vec::new());
    writer.write_all_at(b"index", 5).unwrap();
    writer.sync_all().unwrap();
    std::io::Read::read_to_end(&mut follower, &mut seen).unwrap();
    writer.write_all(b"frame").unwrap();
    std::io::Read::read_to_end(&mut follower, &mut seen).unwrap();
    assert_eq!([std::fs::read(&local).unwrap(), seen], [b"frameindex", b"\0\0\0\0\0index"]);

    let mut feed = Feed::start(&a, &b);
    let gap = feed.written.len();
    feed.writer.write_all_at(b"index", gap as u64 + 5).unwrap();
    feed.writer.sync_all().unwrap();
    feed.written.extend(b"\0\0\0\0\0index");
    feed.catch_up();
    feed.writer.write_all(b"frame").unwrap();
    feed.close();
    sync(&a, &b);
    assert_eq!(b.read(FEED)[gap..], *b"frameindex");
    assert_eq!(feed.seen[gap..], *b"\0\0\0\0\0index");
}
