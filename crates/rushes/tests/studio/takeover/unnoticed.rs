//! What a restart or a crash could change with no program hearing of it.

use std::io::Read;
use std::process::Child;
use std::time::{Duration, Instant};

use super::*;

/// It has printed a line to its standard error, and waits for one.
fn paused(desk: &Workstation, program: &str, script: &str) -> Child {
    let mut command = Command::new(program);
    command.args(["-c", script]).current_dir(&desk.mount).stdin(Stdio::piped());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    child
}

fn go_on(mut child: Child) -> std::process::Output {
    writeln!(child.stdin.as_mut().unwrap()).unwrap();
    child.wait_with_output().unwrap()
}

#[test]
fn w118_z161_what_a_shell_has_written_is_a_conflict_only_if_its_script_takes_it_for_saved() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/own", "p/both", "p/half", "p/log", "p/job.lock", "p/all", "p/rows"]);
    let half =
        "import os; os.write(1, b'half'); os.write(2, b'\\n'); input(); os.write(1, b'rest')";
    // That `cd` prints a line, and closes nothing.
    let shells = [
        "{ echo new; cd none; read; } > p/own".into(),
        "{ /bin/echo -n a; echo b; cd none; read; } > p/both".into(),
        format!("{{ python3 -c \"{half}\"; }} > p/half"),
        "exec > p/log; echo begun; cd none; read; echo ended".into(),
        "exec 9> p/job.lock; echo $$ >&9; cd none; read".into(),
        "exec >> p/all; echo begun; cd none; read; echo ended".into(),
        "{ echo row; cd none; read; sleep 0; } > p/rows".into(),
    ];
    let shells = shells.map(|it: String| paused(&a, "bash", &it));
    crash(&studio, &a);
    assert_eq!(
        shells.map(|it| go_on(it).status.success()),
        [true, true, false, false, true, false, false]
    );
    for (file, side) in [("p/own", "side:new\n"), ("p/both", "side:ab\n")] {
        wait_until("it is a conflict", || story(&a, file).last().unwrap() == side);
    }
    sync(&a, &b);
    assert_eq!(b.json(&["conflicts", "p"]).as_array().unwrap().len(), 2);
    assert!(["p/own", "p/both", "p/half", "p/log"].iter().all(|it| b.text(it) == "v1"));
}

#[test]
fn z104_an_unlock_fails_if_a_crash_has_lost_what_was_written_under_it() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/written", "p/synced"]);
    let mut holder = studio.program();
    let opens = [("written", 0), ("synced", 0), ("job", libc::O_CREAT | libc::O_TRUNC)];
    let files = opens.map(|(name, flags)| {
        let file = holder.open(a.path(format!("p/{name}")), libc::O_RDWR | flags).unwrap();
        holder.try_lock(file).map(|()| file).unwrap()
    });
    files[..2].iter().for_each(|it| holder.write(*it, "v2").unwrap());
    holder.sync(files[1]).unwrap();
    crash(&studio, &a);
    let answers = files.map(|it| holder.unlock(it).map_err(|it| it.raw_os_error()));
    assert_eq!(answers, [Err(Some(libc::EIO)), Ok(()), Ok(())]);
    b.shell("flock -w 15 p/written true");

    // Z162: the program opens it again, and goes on.
    let again = holder.open(a.path("p/written"), libc::O_RDWR).unwrap();
    wait_until("it has the lock", || holder.try_lock(again).is_ok());
    holder.write(again, "v3").unwrap();
    holder.unlock(again).unwrap();
}

#[test]
fn k11_sqlite_does_not_take_a_crash_for_damage() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    let script = "import sqlite3, sys
db = sqlite3.connect('shots.db', isolation_level=None)
db.executescript('pragma cache_size=2; create table t(x); insert into t values (randomblob(500000)); begin')
db.execute('select rowid from t').fetchall(); print(file=sys.stderr); input()
try: db.execute('select hex(x) from t').fetchall()
except sqlite3.Error as error: print(error)";
    let connection = paused(&a, "python3", script);
    crash(&studio, &a);
    assert_eq!(String::from_utf8(go_on(connection).stdout).unwrap(), "disk I/O error\n");
}

#[test]
fn k12_z20_watches_follow_a_file_past_a_restart_and_a_writer_past_a_rename() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/cube", "p/take"]);
    assert_eq!(a.text("p/cube"), "v1");
    let of_file = Watcher::inotifywait(&a.mount, &["p/cube"]);
    restart(&studio, &a);
    b.write("p/cube", "theirs");
    of_file.until("CLOSE_WRITE");

    let of_folder = Watcher::inotifywait(&a.mount, &["p"]);
    let mut recorder = studio.program();
    let take = recorder.open(a.path("p/take"), libc::O_WRONLY | libc::O_APPEND).unwrap();
    recorder.write(take, "more").unwrap();
    a.shell("mv p/take p/done");
    recorder.close(take).unwrap();
    of_folder.until("CLOSE_WRITE,CLOSE p/done");
}

#[test]
fn y26_a_refused_restart_ends_no_recording_for_its_followers() {
    let (studio, a, b) = Studio::pair();
    a.shell("mkdir -p p/live");
    a.rushes(&["live", "p/live"]);
    let (mut recorder, is_over) = (studio.program(), AtomicBool::new(false));
    let feed = recorder.open(a.path("p/live/feed.mxf"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    // It goes back to fill in each frame's length, so its last bytes must not be shown.
    let record = || {
        let (mut whole, mut slowest) = (Vec::new(), Duration::ZERO);
        while !is_over.load(Ordering::Relaxed) {
            let mut frame = random_bytes(whole.len() as u64, 20 * KIB);
            let began = Instant::now();
            recorder.write(feed, &frame).unwrap();
            std::thread::sleep(Duration::from_millis(40));
            recorder.write_at(feed, whole.len() as u64, "a length").unwrap();
            slowest = slowest.max(began.elapsed());
            frame[..8].copy_from_slice(b"a length");
            whole.extend(frame);
        }
        recorder.close(feed).map(|()| (whole, slowest)).unwrap()
    };
    let (mut follower, refusal, (whole, slowest)) = std::thread::scope(|scope| {
        let recording = scope.spawn(record);
        let follower = wait_for("it shows", || File::open(b.path("p/live/feed.mxf")).ok());
        let refusal = a.rushes_fails(&["restart"]);
        is_over.store(true, Ordering::Relaxed);
        (follower, refusal, recording.join().unwrap())
    });
    assert!(refusal.contains("a recording"));
    // A recorder that goes back late ends its followers' file by itself.
    if slowest > Duration::from_millis(400) {
        return;
    }
    let mut seen = Vec::new();
    wait_until("the follower has every byte", || {
        follower.read_to_end(&mut seen).unwrap();
        seen == whole
    });
}
