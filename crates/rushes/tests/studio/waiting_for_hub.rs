//! `--wait-for-hub`: the next task, or the other gateway, finds what this machine has closed.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use rushes_lab::Spec;
use rustix::fs::{AtFlags, statat};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

fn pair(level: &str) -> (Studio, Workstation, Workstation) {
    pair_with_replicas(level, 1)
}

fn pair_with_replicas(level: &str, hubs: usize) -> (Studio, Workstation, Workstation) {
    let mut spec = Spec { hubs, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    spec.mount_arguments.push(format!("--wait-for-hub={level}"));
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&a, &b, ["p/scene"]);
    (studio, a, b)
}

#[test]
fn a_task_finds_what_the_last_one_left_on_another_node() {
    let (_studio, a, b) = pair("all");
    for turn in 0..10 {
        let (here, there) = if turn % 2 == 0 { (&a, &b) } else { (&b, &a) };
        let at = |name: &str| format!("p/{turn}/{name}");
        fs::create_dir(here.path(at(""))).unwrap();
        assert!(there.path(at("")).is_dir());
        let frame = random_bytes(turn, 2 * MIB);
        fs::write(here.path(at("f.1.exr")), &frame).unwrap();
        assert!(there.read(at("f.1.exr")) == frame);
        for (first, last) in [("f.2.exr.part", "f.2.exr"), ("unchecked.exr", "f.3.exr")] {
            fs::write(here.path(at(first)), first).unwrap();
            fs::rename(here.path(at(first)), here.path(at(last))).unwrap();
            assert_eq!(names_in(there.path(at(""))).last().unwrap(), last);
        }
        here.shell(&format!("ln -s f.3.exr {}", at("latest")));
        assert_eq!(there.text(at("latest")), "unchecked.exr");
        here.write("p/scene", here.text("p/scene") + "+");
        assert_eq!(there.text("p/scene").len() as u64, 3 + turn);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn z105_so_does_one_that_keeps_its_folder_open_or_works_in_it() {
    let (studio, a, b) = pair("all");
    let steps = "import os; folder = os.open('.', os.O_RDONLY)
while True:
    print(len(os.listdir(folder)) if input() else oct(os.stat('.').st_mode)[-3:], flush=True)";
    let mut task = std::process::Command::new("python3");
    let piped = std::process::Stdio::piped;
    task.args(["-c", steps]).current_dir(a.path("p")).stdin(piped()).stdout(piped());
    let mut task = task.spawn().unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(task.stdout.take().unwrap()));
    for (turn, (change, question, answer)) in [
        ("true", "list", "1"),
        ("true", "", "755"),
        ("chmod 750 p", "", "750"),
        ("echo > p/frame", "list", "2"),
    ]
    .into_iter()
    .enumerate()
    {
        (turn > 1).then(|| studio.pause(&[&a.name]).unwrap());
        b.shell(change);
        writeln!(task.stdin.as_mut().unwrap(), "{question}").unwrap();
        (turn > 1).then(|| studio.resume(&[&a.name]).unwrap());
        assert_eq!(lines.next().unwrap().unwrap(), answer);
    }
    task.kill().unwrap();
    task.wait().unwrap();
}

#[test]
fn a_save_outlives_a_gateway_that_is_destroyed_as_its_close_returns() {
    let (studio, a, b) = pair("saves");
    let movie = random_bytes(1, 20 * MIB);
    a.write("p/cut.mov", &movie);
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read("p/cut.mov") == movie);
}

#[test]
fn every_style_of_saving_still_makes_one_version() {
    let (studio, a, b) = pair("all");
    share_by_style(&a, &b, "p");
    let mut editor = studio.program();
    for (style, file) in by_style("p") {
        editor.save(a.path(&file), "v2", style).unwrap();
        assert_eq!(b.text(&file), "v2");
        assert_eq!(story(&b, &file), ["v1", "v2"]);
    }
}

#[test]
fn a_close_sits_out_a_short_outage() {
    let (studio, a, b) = pair("saves");
    studio.go_offline(&a);
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| a.shell("printf v2 > p/scene"));
        a.wait_for_status("queued", 1);
        assert!(!saving.is_finished());
        studio.go_online(&a);
    });
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert_eq!(b.text("p/scene"), "v2");
}

/// While `mv` waits for an upload in `p/out`, a colleague changes that folder and then another.
fn assert_a_waiting_move_leaves_no_name_stale(level: &str, to: &str) {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.mount_arguments.extend([format!("--wait-for-hub={level}"), "--upload-limit=1mbit".into()]);
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    share(&b, &a, ["p/out/first", "q/wip/shot"]);
    assert_eq!(a.shell("cat p/out/first q/wip/shot"), "v1v1");
    // Its upload ends before the kernel would ask about a name of its own accord.
    a.write("p/out/reel.tmp", random_bytes(1, 5 * MIB));
    let mut mover = Command::new("mv");
    let mut mover =
        mover.args(["-n", "reel.tmp", to]).current_dir(a.path("p/out")).spawn().unwrap();
    wait_until("the rename waits", || a.status().to_string().contains(to));
    b.shell("chmod 600 p/out/first; printf 2 > p/out/first");
    b.sync();
    b.shell("mv q/wip q/approved");
    b.sync();
    wait_until("the news arrives", || !a.path("q/wip").exists());
    assert_eq!(mover.try_wait().unwrap(), None, "the old name lasted as long as the rename");
    mover.kill().and_then(|()| mover.wait()).unwrap();
}

#[test]
fn f1_a_waiting_rename_leaves_no_name_stale() {
    assert_a_waiting_move_leaves_no_name_stale("saves", "reel.mov");
}

#[test]
fn f1_nor_does_a_rename_that_claims_a_lock() {
    assert_a_waiting_move_leaves_no_name_stale("off", "reel.lock");
}

#[test]
fn f2_k2_a_long_outage_fails_a_save_and_the_next_is_waited_out_afresh() {
    let (studio, a, b) = pair("saves");
    studio.go_offline(&a);
    let mut first = fs::File::create(a.path("p/first")).unwrap();
    first.write_all(b"fails when patience ends").unwrap();
    assert_eq!(errno(first.sync_all()), libc::EIO);
    assert_eq!(errno(fs::rename(a.path("p/first"), a.path("p/second"))), libc::EIO);
    drop(first);
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!([&a, &b].map(|it| it.text("p/second")), ["fails when patience ends"; 2]);
    assert!(!a.path("p/first").exists());
    assert_waits(&studio, &a, "printf v2 > p/scene");
}

/// Runs `script` during an outage, and checks that it ends only once nothing is queued.
fn assert_waits(studio: &Studio, node: &Workstation, script: &str) {
    studio.go_offline(node);
    std::thread::scope(|scope| {
        let queued = scope.spawn(|| (node.shell(script), node.status()["queued"].clone()).1);
        node.wait_for_status("queued", 1);
        std::thread::sleep(Duration::from_millis(500));
        assert!(!queued.is_finished(), "`{script}` did not wait");
        studio.go_online(node);
        assert_eq!(queued.join().unwrap(), 0, "{script}");
    });
}

#[test]
fn f3_k2_opens_fail_when_the_hub_is_there_but_cannot_answer() {
    assert_opens_end_with_no_store(3, |studio, a| {
        studio.kill(&[studio.leader().unwrap()]).unwrap();
        studio.leader().unwrap();
        a.wait_for_status("online", true);
        let began = std::time::Instant::now();
        assert_cannot_read(a);
        assert!(began.elapsed() > Duration::from_secs(25), "the hub answered");
        assert_eq!(a.status()["online"], true);
    });
}

#[test]
fn f3_and_when_it_has_restarted_and_answers_nobody() {
    assert_opens_end_with_no_store(1, |studio, a| {
        studio.crash_and_restart("hub-1");
        a.wait_for_status("online", false);
    });
}

fn assert_cannot_read(node: &Workstation) {
    let said = fail(Command::new("timeout").args(["50", "cat"]).arg(node.path("p/scene")));
    assert!(said.contains("Input/output error"), "{said}");
}

fn assert_opens_end_with_no_store(hubs: usize, fault: impl FnOnce(&Studio, &Workstation)) {
    let (studio, a, b) = pair_with_replicas("all", hubs);
    studio.kill(&["store-1"]).unwrap();
    let mut maker = Command::new("mkdir").arg(b.path("p/pending")).spawn().unwrap();
    b.wait_for_status("queued", 1);
    assert!(!maker.wait().unwrap().success());
    assert_eq!(a.text("p/scene"), "v1");
    fault(&studio, &a);
    assert_cannot_read(&a);
    studio.start(&["store-1"]).unwrap();
    b.sync();
    b.write("p/probe", random_bytes(1, MIB));
    wait_until("it has found the store again", || fs::read(a.path("p/probe")).is_ok());
    b.write("p/scene", "v2");
    assert_eq!(a.text("p/scene"), "v2");
}

/// Whether its folder can be listed within `seconds`, while `script` sits out an outage.
fn is_listed_beside(script: &str, seconds: u32) -> bool {
    let (studio, a, _) = pair("saves");
    studio.go_offline(&a);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| a.shell(script));
        wait_until("it has begun", || {
            ["queued", "open_files"].iter().any(|it| a.status()[it] != 0)
        });
        std::thread::sleep(Duration::from_millis(500));
        let listed = a.shell(&format!("timeout -s KILL {seconds} ls p || true"));
        assert!(!waiting.is_finished());
        studio.go_online(&a);
        listed.contains("scene")
    })
}

#[test]
fn f4_a_save_by_rename_sits_out_an_outage_without_holding_its_folder() {
    assert!(is_listed_beside("printf v2 > p/scene.tmp; mv p/scene.tmp p/scene", 15));
}

#[test]
fn known_bug_f4_any_other_waiting_rename_holds_up_listings_of_its_folder() {
    assert!(!is_listed_beside("mv p/scene p/final", 2));
}

#[test]
fn f5_markers_placeholders_and_attributes_wait() {
    let (studio, a, _) = pair("saves");
    a.shell("mkdir p/shot");
    for script in [
        "touch p/DONE",
        ": > p/f.1.exr",
        "setfattr -n user.state -v final p/scene",
        "setfattr -x user.state p/scene",
        "chmod 700 p/shot",
    ] {
        assert_waits(&studio, &a, script);
    }
}

#[test]
fn f6_a_save_that_is_held_fails_and_stays_queued() {
    let (_studio, a, b) = pair("saves");
    let mut frame = fs::File::create(a.path("p/f.1.exr")).unwrap();
    b.rushes(&["reserve", "p", "--for", "1h"]);
    frame.write_all(b"frame").unwrap();
    assert_eq!(errno(frame.sync_all()), libc::EIO);
    drop(frame);
    b.rushes(&["release", "p"]);
    wait_until("it is sent", || fs::read(b.path("p/f.1.exr")).is_ok_and(|it| it == b"frame"));
}

#[test]
fn z74_so_does_a_logged_commit_however_often_it_is_tried() {
    let (_studio, a, b) = pair("saves");
    let reserve = format!("{RUSHES} reserve {} --for 1h >&2", b.path("p").display());
    let said = a.shell(&format!(
        "python3 - <<'END'
import os, sqlite3
db = sqlite3.connect('p/db', isolation_level=None)
db.executescript('pragma journal_mode=wal; pragma synchronous=normal; create table t (it)')
assert os.system('{reserve}') == 0
for _ in range(3):
    try: db.execute('insert into t values (7)'); print('committed')
    except sqlite3.Error: print('failed')
END"
    ));
    assert_eq!(said, "failed\n".repeat(3));
}

#[test]
fn f7_w85_no_path_leads_through_a_name_that_has_been_replaced() {
    let (studio, a, b) = pair("all");
    b.shell("cd p; mkdir 1 2; printf one > 1/f; printf second > 2/f; ln -s 1 latest");
    assert_eq!(a.shell("cat p/scene p/latest/f"), "v1one");
    studio.go_offline(&a);
    b.shell("cd p; mv scene approved; printf new > scene; ln -sfn 2 latest");
    std::thread::scope(|scope| {
        let text = scope.spawn(|| a.text("p/scene"));
        let size = scope.spawn(|| fs::metadata(a.path("p/latest/f")).unwrap().len());
        std::thread::sleep(Duration::from_millis(500));
        studio.go_online(&a);
        assert_eq!((text.join().unwrap(), size.join().unwrap()), ("new".into(), 6));
    });
}

#[test]
fn f8_a_node_that_reaches_only_a_slow_follower_misses_no_frame() {
    let mut spec = Spec { hubs: 3, ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    spec.links.namespaces = true;
    spec.mount_arguments.push("--wait-for-hub=all".into());
    let studio = Studio::up(&spec);
    let [a, busy, b] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    a.shell("mkdir p busy");
    let leader = studio.leader().unwrap();
    let mut hubs = ["hub-1", "hub-2", "hub-3"].map(|it| studio.node(it).unwrap());
    hubs.sort_by_key(|it| it.name == leader);
    let rules = format!(
        "table ip parted {{ chain in {{ type filter hook input priority 0; \
         ip saddr {{ {}, {} }} drop; }}; }}",
        hubs[1].address.ip(),
        hubs[2].address.ip()
    );
    studio.inside(&b.name, || Ok(succeed(Command::new("nft").arg(rules)))).unwrap();
    studio.crash_and_restart(&b.name);
    b.wait_for_status("online", true);
    let slow = Pid::from_raw(hubs[0].pid.unwrap() as i32).unwrap();
    let frames = std::thread::spawn(move || {
        // From within the folder, so that the hub is asked only once for each.
        let folder = fs::File::open(b.path("p")).unwrap();
        let frames = (0..300).map(|it| format!("f.{it}.exr"));
        let written = frames.inspect(|it| a.write(format!("p/{it}"), "frame"));
        Vec::from_iter(written.filter(|it| statat(&folder, it, AtFlags::empty()).is_err()))
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..).take_while(|_| !frames.is_finished()) {
                fs::create_dir(busy.path(format!("busy/{number}"))).unwrap();
            }
        });
        while !frames.is_finished() {
            for (signal, micros) in [(Signal::STOP, 10_000), (Signal::CONT, 500)] {
                kill_process(slow, signal).unwrap();
                std::thread::sleep(Duration::from_micros(micros));
            }
        }
    });
    assert_eq!(frames.join().unwrap(), [""; 0]);
}

#[test]
fn f36_a_synchronous_write_outlives_a_node_that_is_destroyed_as_it_returns() {
    use std::os::unix::fs::OpenOptionsExt;
    let ((studio, a, b), frame) = (pair("saves"), random_bytes(1, MIB / 2));
    let opened =
        fs::File::options().write(true).custom_flags(libc::O_DSYNC).open(a.path("p/scene"));
    opened.as_ref().unwrap().write_all(&frame).unwrap();
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read("p/scene") == frame);
}

#[test]
fn a_worker_that_never_rests_sees_whatever_has_been_confirmed() {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    let mut spec = Spec { hubs: 3, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    // Far enough for a lease to outlast a commit.
    spec.links.rtt = Some(Duration::from_millis(80));
    spec.mount_arguments.push("--wait-for-hub=all".into());
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    fs::create_dir(a.path("0")).unwrap();
    let (confirmed, seen) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let stands_by = || {
        std::thread::sleep(Duration::from_millis(500));
    };
    let confirm = |task: usize| {
        fs::create_dir(a.path(task.to_string())).unwrap();
        confirmed.store(task, SeqCst);
        stands_by();
    };
    let cut_off = |task, meanwhile: &dyn Fn()| {
        studio.cut(&[&b.name]).unwrap();
        meanwhile();
        confirm(task);
        studio.heal(&[&b.name]).unwrap();
    };
    let faults: [&dyn Fn(); 3] = [
        &|| cut_off(1, &|| ()),
        &|| {
            studio.pause(&[&b.name]).unwrap();
            confirm(2);
            studio.resume(&[&b.name]).unwrap();
        },
        &|| {
            let leader = studio.leader().unwrap();
            cut_off(3, &|| studio.stop(&[&leader]).unwrap())
        },
    ];
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            while seen.load(SeqCst) < 3 {
                let task = confirmed.load(SeqCst);
                assert!(b.path(task.to_string()).is_dir(), "it has missed {task}");
                seen.store(task, SeqCst);
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        for (task, fault) in (1..).zip(faults) {
            stands_by();
            fault();
            wait_until("it has looked", || seen.load(SeqCst) == task || worker.is_finished());
        }
    });
}
