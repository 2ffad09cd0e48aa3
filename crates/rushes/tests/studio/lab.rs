//! The lab itself: its commands as outside scripts use them, and a short run of each tool.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::support::*;

/// A lab made by `rushes lab up`, as a script sees it.
struct ScriptedLab(tempfile::TempDir);

impl ScriptedLab {
    fn up(flags: &[&str]) -> ScriptedLab {
        let lab = ScriptedLab(tempfile::tempdir().unwrap());
        succeed(&mut lab.command("up", flags));
        lab
    }

    fn command(&self, verb: &str, arguments: &[&str]) -> Command {
        let mut command = rushes(&["lab", verb, "--dir"]);
        command.arg(self.0.path()).args(arguments);
        command
    }

    fn json(&self) -> Value {
        serde_json::from_slice(&fs::read(self.0.path().join("lab.json")).unwrap()).unwrap()
    }

    fn field(&self, node: &str, field: &str) -> Value {
        let nodes = self.json()["nodes"].as_array().unwrap().clone();
        nodes.iter().find(|found| found["name"] == node).unwrap()[field].clone()
    }

    fn path(&self, node: &str, name: &str) -> String {
        format!("{}/{name}", self.field(node, "mount").as_str().unwrap())
    }
}

impl Drop for ScriptedLab {
    fn drop(&mut self) {
        let _ = self.command("down", &[]).status();
    }
}

fn is_alive(pid: &Value) -> bool {
    fs::read_link(format!("/proc/{pid}/exe")).is_ok()
}

#[test]
fn faults_keep_lab_json_current_and_a_wiped_node_comes_back() {
    let lab = ScriptedLab::up(&["--offices", "soho=2", "--hubs", "1", "--cache", "64MiB"]);
    assert_eq!(lab.field("soho-1", "netns"), Value::Null);
    assert_eq!(lab.field("soho-1", "role"), "workstation");
    fs::write(lab.path("soho-1", "note"), "kept").unwrap();
    succeed(&mut rushes(&["sync", &lab.path("soho-1", "")]));

    for fault in ["kill", "stop", "wipe"] {
        for node in ["soho-1", "store-1"] {
            let old = lab.field(node, "pid");
            succeed(&mut lab.command(fault, &[node]));
            assert!(!is_alive(&old) && lab.field(node, "pid").is_null(), "{fault} {node}");
            let data = lab.field(node, "data");
            assert_eq!(Path::new(data.as_str().unwrap()).exists(), fault != "wipe");
            succeed(&mut lab.command("start", &[node]));
            assert!(is_alive(&lab.field(node, "pid")));
        }
        let read = || fs::read(lab.path("soho-1", "note")).ok();
        assert_eq!(wait_for("the note is readable", read), b"kept");
    }

    let complaint = fail(&mut lab.command("kill", &["soho-2", "soho-9"]));
    assert!(complaint.contains("soho-9") && is_alive(&lab.field("soho-2", "pid")), "{complaint}");
    assert!(fail(&mut lab.command("up", &[])).contains("already up"));
}

#[test]
fn down_leaves_nothing_and_spares_a_stranger_with_a_recorded_pid() {
    let lab = ScriptedLab::up(&["--offices=soho=2", "--hubs=1", "--uplink=1gbit", "--rtt=2ms"]);
    let before = lab.json();
    succeed(&mut lab.command("pause", &["soho-1"]));
    succeed(&mut lab.command("kill", &["soho-2"]));

    // As after a crash of `up`: one pid was never recorded, and another has been reused.
    let mut stranger = Command::new("sleep").arg("600").spawn().unwrap();
    let mut stale = lab.json();
    stale["nodes"][0]["pid"] = Value::Null;
    stale["nodes"][1]["pid"] = stranger.id().into();
    fs::write(lab.0.path().join("lab.json"), stale.to_string()).unwrap();
    succeed(&mut lab.command("kill", &["store-1"]));
    succeed(&mut lab.command("down", &[]));
    let spared = stranger.try_wait().unwrap().is_none();
    stranger.kill().unwrap();
    stranger.wait().unwrap();
    assert!(spared);

    assert!(!before["nodes"].as_array().unwrap().iter().any(|node| is_alive(&node["pid"])));
    let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap();
    let prefix = before["nodes"][0]["netns"].as_str().unwrap().trim_end_matches("hub-1");
    assert!(!mounts.contains(lab.0.path().to_str().unwrap()) && !mounts.contains(prefix));
    succeed(&mut lab.command("down", &[]));
}

fn connect(studio: &Studio, from: &str, to: &str) -> io::Result<()> {
    let (from, to) = (studio.node(from).unwrap(), studio.node(to).unwrap());
    let attempt = || {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.bind(&std::net::SocketAddrV4::new(*from.address.ip(), 0).into())?;
        Ok(socket.connect_timeout(&to.address.into(), Duration::from_secs(1)))
    };
    studio.inside(&from.name, attempt).unwrap()
}

fn cuts_are_silent_and_spare_the_lan(links: Links) {
    let studio = Studio::up(&Spec { links, ..Studio::spec(&[("soho", 2), ("leith", 1)]) });
    let is_dropped = |from, to| match connect(&studio, from, to) {
        Ok(()) => false,
        Err(error) if error.kind() == io::ErrorKind::TimedOut => true,
        Err(error) => panic!("the cut between {from} and {to} is not silent: {error}"),
    };
    studio.cut(&["soho"]).unwrap();
    assert!(is_dropped("soho-1", "store-1") && is_dropped("leith-1", "soho-1"));
    assert!(!is_dropped("soho-1", "soho-2") && !is_dropped("leith-1", "store-1"));
    studio.cut(&["soho-2"]).unwrap();
    studio.heal(&["soho"]).unwrap();
    assert!(is_dropped("soho-1", "soho-2") && is_dropped("soho-2", "store-1"));
    assert!(!is_dropped("soho-1", "store-1"));
    studio.heal(&["soho-2"]).unwrap();
    assert!(!is_dropped("soho-2", "store-1"));
}

#[test]
fn cuts_work_on_loopback() {
    cuts_are_silent_and_spare_the_lan(Links::default());
}

#[test]
fn cuts_work_in_namespaces() {
    cuts_are_silent_and_spare_the_lan(Links { namespaces: true, ..Links::default() });
}

/// Only lower bounds on time, which a busy machine cannot break.
#[test]
fn uplinks_are_shaped_delayed_and_counted_both_ways() {
    let rtt = Duration::from_millis(40);
    let links = Links { uplink: Some(Rate::mbit(80)), rtt: Some(rtt), ..Links::default() };
    let studio = Studio::up(&Spec { links, ..Studio::spec(&[("soho", 1)]) });
    for (from, to) in [("store-1", "soho-1"), ("soho-1", "store-1")] {
        let ip = *studio.node(to).unwrap().address.ip();
        let listener = studio.inside(to, || Ok(TcpListener::bind((ip, 0))?)).unwrap();
        let (before, began) = (studio.traffic("soho").unwrap(), Instant::now());
        let mut sender =
            studio.inside(from, || Ok(TcpStream::connect(listener.local_addr()?)?)).unwrap();
        assert!(began.elapsed() >= rtt);
        std::thread::spawn(move || io::Write::write_all(&mut sender, &vec![0; 10_000_000]));
        assert_eq!(
            io::copy(&mut listener.accept().unwrap().0, &mut io::sink()).unwrap(),
            10_000_000
        );
        assert!(began.elapsed() >= Duration::from_secs(1));
        let moved = studio.traffic("soho").unwrap() - before;
        let counted = if to == "soho-1" { moved.rx_bytes } else { moved.tx_bytes };
        assert!((10_000_000..12_000_000).contains(&counted), "{moved:?}");
    }
}

#[test]
fn bad_settings_are_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    for (flag, named) in [
        ("--offices=soho", "soho=16"),
        ("--offices=../x=1", "letters"),
        ("--offices=hub=1", "hub-1"),
        ("--offices=soho=99999999", "at most"),
        ("--hubs=0", "--hubs"),
        ("--uplink=fast", "1gbit"),
    ] {
        let complaint = fail(rushes(&["lab", "up", flag, "--dir"]).arg(dir.path()));
        assert!(complaint.contains(named), "{flag}: {complaint}");
    }
    assert!(names_in(dir.path()).is_empty());
    succeed(rushes(&["lab", "down", "--dir"]).arg(dir.path()));
}

#[test]
fn the_demo_reads_everything_through_a_lost_machine() {
    let shown = succeed(&mut rushes(&["lab", "demo", "--readers=3", "--size=64MiB", "--exit"]));
    assert!(shown.contains("Killed soho-4") && shown.contains("192.0 MiB"), "{shown}");
}

#[test]
fn the_crowd_benchmark_checks_every_byte_and_counts_one_pull() {
    let report = bench(&["crowd", "--readers=4", "--size=64MiB", "--case=frames+staggered"]);
    let case = &report["frames+staggered"];
    assert_eq!(case["bytes_checked"], 4 * 64 * MIB);
    assert!((0.98..1.25).contains(&case["uplink_over_one_copy"].as_f64().unwrap()), "{report}");
}

#[test]
fn the_crowd_benchmark_strikes_its_outages_and_nobody_fails() {
    let cases = "--case=frames+throttle,file+store-lost";
    // Several times what is read ahead, or the store can have it all before the bucket throttles.
    let report = bench(&["crowd", "--readers=4", "--size=160MiB", "--uplink=200mbit", cases]);
    let throttled = &report["frames+throttle"];
    assert!(throttled["refused_reads"].as_u64() > Some(0), "{report}");
    assert!(throttled["outage_seconds"].as_f64() >= Some(2.0), "{report}");
    assert_eq!(throttled["bytes_checked"], 4 * 160 * MIB);
    assert_eq!(report["file+store-lost"]["bytes_checked"], 4 * 160 * MIB);
}

#[test]
fn a_mixed_room_reads_only_right_bytes_while_machines_fail() {
    let room = ["--people=6", "--idle=3", "--lose=3", "--length=0.1", "--switches=2"];
    let report = bench(&[&["morning", "--case=mixed"], &room[..]].concat());
    let figure = |name: &str| report["mixed"][name].as_f64().unwrap();
    assert_eq!(figure("machines_lost"), 3.0);
    assert!(figure("people") >= 3.0 && figure("busiest_trunk_bytes") > 0.0, "{report}");
    assert!(figure("bytes_checked") >= figure("distinct_bytes"), "{report}");
    assert!(figure("uplink_over_distinct_bytes") >= 1.0, "the room was not cold: {report}");
}

#[test]
fn the_desk_benchmark_takes_every_pass_over_the_port() {
    let cases = "--case=direct,mapping:3";
    let report = bench(&["desk", "--frames=4", "--frame-size=9MB", "--cache=64MiB", cases]);
    for case in ["direct on 4 cores", "mapping:3 on 4 cores"] {
        assert!(report[case]["port_over_size"].as_f64() >= Some(1.0), "{report}");
    }
}

#[test]
fn the_cache_benchmark_finds_every_block_that_it_lists() {
    let report = bench(&["cache", "--blocks=5000", "--time=100ms"]);
    assert!(report["listed_seconds"].as_f64() > Some(0.0), "{report}");
}

fn bench(arguments: &[&str]) -> Value {
    serde_json::from_str(&succeed(rushes(&["lab", "bench"]).args(arguments).arg("--json"))).unwrap()
}

#[test]
fn a_watcher_hears_once_of_each_frame_that_a_farm_commits() {
    let report = bench(&["names", "--case=watch", "--names=20000", "--saves=1"]);
    assert_eq!(report["watch"]["frames"], 1000, "{report}");
}

#[test]
fn queues_that_are_replayed_together_end_as_the_oracle_says_even_if_the_leader_is_killed() {
    let report = bench(&["reconnect", "--workstations=8"]);
    for run in [&report["undisturbed"], &report["leader_killed"]] {
        assert_eq!(run["outcomes_that_differ_from_the_oracle"], 0, "{report}");
        assert!(run["saves"] == 200 && run["conflicted_files"].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn a_render_is_read_in_its_office_and_begun_in_another_before_it_has_gone_up_once() {
    let report = bench(&["handoff", "--size=32MiB", "--machines=5", "--uplink=40mbit"]);
    let figure = |name: &str| report["lan_first"][name].as_f64().unwrap();
    for sooner in ["colleague_has_read_it_seconds", "other_office_first_byte_seconds"] {
        assert!(figure(sooner) < figure("archived_seconds"), "{report}");
    }
    assert_eq!(report["lan_first"]["author_may_shut_down"], true);
    assert!(figure("uplink_out_over_size") < 1.25, "{report}");
}

#[test]
fn the_bucket_benchmark_finds_nothing_read_back() {
    let report = bench(&["bucket", "--size=24MiB", "--huge=2GiB", "--rounds=1"]);
    assert_eq!(report["save_read_back_bytes"], 0, "{report}");
    assert!(report["read_share_of_link"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn a_short_chaos_run_keeps_every_promise() {
    let report: Value =
        serde_json::from_str(&succeed(&mut rushes(&["lab", "chaos", "--for=45s", "--json"])))
            .unwrap();
    for busy in ["save", "read", "streams_played_out", "version_side", "faults_kill"] {
        assert!(report[busy].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn a_hung_folder_holds_calls_up_and_lets_them_go_however_the_hang_ends() {
    use std::io::Read;
    use std::process::Stdio;

    for is_killed in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("block");
        fs::write(&file, "whole").unwrap();
        let mut hang = rushes(&["lab", "hang"]);
        let hang = hang.arg(folder.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = hang.spawn().unwrap();
        holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let (ended, end) = std::sync::mpsc::channel();
        std::thread::spawn(move || ended.send(fs::read_to_string(file).ok()));
        let early = end.recv_timeout(Duration::from_millis(300));
        if is_killed {
            holder.kill().unwrap();
        }
        // This closes its input, as its parent's death would.
        holder.wait().unwrap();
        let read = end.recv_timeout(PATIENCE);
        if is_killed {
            succeed(Command::new("umount").arg("-l").arg(folder.path()));
        }
        assert!(early.is_err(), "it did not hang");
        assert_eq!(read, Ok((!is_killed).then(|| "whole".to_owned())));
    }
}

#[test]
fn a_hang_ends_although_a_new_mount_namespace_has_copied_it() {
    use std::io::Read;
    use std::process::Stdio;

    let studio = Studio::with_offices(&[("soho", 1)]);
    let folder = studio.dir().join("hung");
    fs::create_dir(&folder).unwrap();
    let start_bystander = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--mount", "sh", "-c", "echo; exec sleep 60"]).stdout(Stdio::piped());
        let mut bystander = unshare.spawn().unwrap();
        bystander.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        bystander
    };
    let mut bystander = studio.hang_folder(&folder, start_bystander).unwrap();
    let ended = bystander.try_wait().unwrap();
    bystander.kill().unwrap();
    bystander.wait().unwrap();
    assert_eq!(ended, None, "the hang lasted as long as the namespace");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}
