//! Inviting, joining and revoking machines.

mod ending;

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use crate::support::*;

fn invite(studio: &Studio, flags: &[&str]) -> String {
    studio.administer(&[&["invite", "--office", "soho"], flags].concat()).unwrap().trim().to_owned()
}

fn join(studio: &Studio, token: &str, name: &str) -> Command {
    let mut command = rushes(&["join", token, "--name", name, "--data"]);
    command.arg(studio.scratch().join(name));
    command
}

fn admin_report(studio: &Studio, task: &str) -> Vec<Value> {
    serde_json::from_str(&studio.administer(&["admin", task, "--json"]).unwrap()).unwrap()
}

#[test]
fn the_set_up_guide_followed_to_the_letter_gives_a_working_studio() {
    let (sources, scratch) = (Path::new(env!("CARGO_MANIFEST_DIR")), tempfile::tempdir().unwrap());
    let programs = Path::new(RUSHES).parent().unwrap().display();
    let transcript = succeed(
        Command::new("timeout")
            .args([
                "--signal=KILL",
                "180",
                "unshare",
                "--pid",
                "--kill-child",
                "--mount-proc",
                "--net",
            ])
            .arg(sources.join("tests/studio/setup_guide.sh"))
            .args([&sources.join("../../docs/setup.md"), scratch.path()])
            .env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap())),
    );
    for expected in ["Voters: hub-1, hub-2, hub-3", "Checked 2 versions", "/sign-in?code="] {
        assert!(transcript.contains(expected), "no {expected:?} in\n{transcript}");
    }
}

#[test]
fn joining_needs_only_a_token_however_it_was_pasted() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let token = invite(&studio, &["--user", "ana"]).to_uppercase();
    let pasted = format!("\u{feff}{}\r\n{}\r\n", &token[..72], &token[72..]);
    let home = studio.scratch();
    let as_ana = |arguments: &[&str]| {
        let mut command = rushes(arguments);
        command.env("HOME", &home).env_remove("XDG_DATA_HOME").env_remove("RUSHES_DATA");
        command
    };
    assert!(succeed(&mut as_ana(&["join", &pasted])).contains("of ana in soho"));

    let folder = home.join(".local/share/rushes/workstation");
    let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(folder.join("enrolment")), mode(folder)), (0o600, 0o700));
    assert!(succeed(&mut as_ana(&["admin", "status"])).contains("Leader: hub-1"));
    assert!(fail(&mut as_ana(&["join", &invite(&studio, &[])])).contains("already enrolled"));
}

#[test]
fn an_invitation_ends_when_used_up_expired_or_withdrawn() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let twice = invite(&studio, &["--uses", "2"]);
    succeed(&mut join(&studio, &twice, "first"));
    succeed(&mut join(&studio, &twice, "second"));
    let withdrawn = invite(&studio, &[]);
    studio.administer(&["admin", "uninvite", &withdrawn]).unwrap();
    let brief = invite(&studio, &["--for", "3s"]);
    std::thread::sleep(Duration::from_secs(3));

    for token in [twice, withdrawn, brief] {
        let complaint = fail(&mut join(&studio, &token, "late"));
        assert!(complaint.contains("ask for a new one"), "{complaint}");
    }
    assert_eq!(admin_report(&studio, "invitations"), Vec::<Value>::new());
}

#[test]
fn mistakes_in_setting_up_are_named() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let token = invite(&studio, &[]);
    let with_data = |arguments: &[&str], folder: &str| {
        let mut command = rushes(arguments);
        command.arg("--data").arg(studio.node(folder).map_or(studio.scratch(), |node| node.data));
        command
    };
    for (mut command, cause) in [
        (join(&studio, &token[..token.len() - 9], "a"), "cut short"),
        (join(&studio, "hello", "a"), "should start with"),
        (join(&studio, &token, "soho-1"), "soho-1"),
        (with_data(&["join", &token, "--advertise", "0.0.0.0"], "empty"), "cannot be dialled"),
        (with_data(&["hub", "run"], "empty"), "belongs to no studio"),
        (with_data(&["hub", "run"], "soho-1"), "belongs to a workstation, not a hub"),
        (with_data(&["hub", "run"], "hub-1"), "already in use"),
        (with_data(&["init"], "hub-1"), "already enrolled"),
        (with_data(&["invite"], "hub-1"), "office"),
        (with_data(&["invite", "--office", "soho"], "soho-1"), "do not have the access"),
    ] {
        let complaint = fail(&mut command);
        assert!(complaint.contains(cause), "{command:?} said {complaint}");
    }
    succeed(&mut join(&studio, &token, "still-usable"));
}

#[test]
fn junk_sent_to_any_port_harms_nothing() {
    let (studio, a, b) = Studio::pair();
    for machine in admin_report(&studio, "machines") {
        for junk in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), random_bytes(1, 64 * KIB)] {
            // The node may hang up before it has all been written.
            drop(
                TcpStream::connect(machine["address"].as_str().unwrap()).unwrap().write_all(&junk),
            );
        }
    }
    a.write("film/cut", "one");
    a.sync();
    b.sync();
    assert_eq!(b.text("film/cut"), "one");
}

#[test]
fn a_revoked_machine_is_refused_by_the_hub_the_store_and_its_peers() {
    let studio = Studio::with_offices(&[("soho", 2)]);
    let (a, revoked) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    // Written while the other is away, so that it can list the file and holds none of it.
    studio.stop(&["soho-2"]).unwrap();
    a.write("film/reel", random_bytes(1, 4 * MIB));
    a.sync();
    studio.set_arguments("soho-2", &["--weight", "0"]).unwrap();
    studio.start(&["soho-2"]).unwrap();
    revoked.sync();
    assert_eq!(names_in(revoked.path("film")), ["reel"]);
    let mut open = fs::File::create(revoked.path("film/smuggled")).unwrap();

    studio.administer(&["admin", "revoke", "soho-2"]).unwrap();
    revoked.wait_for_status("online", false);
    assert!(revoked.rushes(&["status"]).contains("has been revoked"));
    for other in ["soho-1", "store-1"] {
        let roster = studio.node(other).unwrap().data;
        let has_heard = || {
            let enrolment = rushes_hub_api::Enrolment::load(&roster).unwrap();
            !enrolment.last_roster().revoked.is_empty()
        };
        wait_until("the revocation has spread", has_heard);
    }
    assert!(fs::read(revoked.path("film/reel")).is_err());

    std::io::Write::write_all(&mut open, b"x").unwrap();
    drop(open);
    assert_eq!(revoked.status()["queued"], 1);
    a.sync();
    assert_eq!(names_in(a.path("film")), ["reel"]);

    studio.stop(&["soho-2"]).unwrap();
    succeed(rushes(&["export-queue", "--data"]).arg(&revoked.data).arg(studio.scratch()));
    assert_eq!(fs::read(studio.scratch().join("film/smuggled")).unwrap(), b"x");
}

#[test]
fn x6_a_workstation_that_has_stopped_is_shown_with_the_queue_that_it_had_left() {
    let (studio, a, _) = Studio::pair();
    let shows = |count: u64| {
        let is_shown = |it: &Value| it["name"] == *a.name && it["queued"] == count;
        wait_until("the hub shows its queue", || {
            admin_report(&studio, "machines").iter().any(is_shown)
        });
    };
    share(&a, &a, ["p/first"]);
    studio.pause(&["store-1"]).unwrap();
    a.write("p/frame", "x");
    shows(1);
    studio.resume(&["store-1"]).unwrap();
    a.sync();
    studio.stop(&[&a.name]).unwrap();
    shows(0);
}

#[test]
fn workstations_find_a_store_that_has_moved() {
    let (studio, a, b) = Studio::pair();
    let store = || admin_report(&studio, "machines").into_iter().find(|m| m["role"] == "store");
    let mut address: SocketAddr = store().unwrap()["address"].as_str().unwrap().parse().unwrap();
    address.set_port(address.port() + 1);
    studio.stop(&["store-1"]).unwrap();
    let mut readdress = rushes(&["admin", "readdress", "--listen", &address.to_string(), "--data"]);
    let folder = studio.node("store-1").unwrap().data;
    succeed(readdress.arg(&folder));

    let mut run = rushes(&["store", "run", "--data"]);
    run.arg(folder).arg("--folder").arg(studio.node("store-1").unwrap().bucket());
    let mut moved =
        studio.spawn_on(&studio.node("store-1").unwrap(), &mut run, "moved-store").unwrap();
    a.write("film/cut", "one");
    a.sync();
    b.sync();
    assert_eq!(b.text("film/cut"), "one");
    moved.kill().and_then(|()| moved.wait()).unwrap();
}

#[test]
fn a_store_refuses_a_bucket_that_is_not_the_studios_unless_told_its_id() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    studio.stop(&["store-1"]).unwrap();
    let (node, scratch) = (studio.node("store-1").unwrap(), studio.scratch());
    let store = |folder: &str| {
        let mut store = rushes(&["store", "run", "--folder"]);
        fs::create_dir_all(scratch.join(folder)).unwrap();
        store.arg(scratch.join(folder)).arg("--data").arg(&node.data);
        store
    };
    let complaint = fail(&mut store("new"));
    let (_, advice) = complaint.split_once("--new-bucket ").expect(&complaint);
    let option = ["--new-bucket", advice.split(' ').next().unwrap()];

    let mut replaced = studio.spawn_on(&node, store("new").args(option), "new-store").unwrap();
    let a = studio.workstation("soho-1");
    a.write("film/cut", "one");
    a.sync();
    replaced.kill().and_then(|()| replaced.wait()).unwrap();

    let complaint = fail(store("unmounted").args(option));
    assert!(complaint.contains(&format!("its blocks in bucket {}", option[1])), "{complaint}");
}

#[test]
fn verify_finds_a_damaged_block_of_an_old_version_of_a_deleted_file() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    for (seed, length) in [(1, MIB), (2, KIB)] {
        a.write("film/reel", random_bytes(seed, length));
        a.sync();
    }
    fs::remove_file(a.path("film/reel")).unwrap();
    a.sync();
    // Its cache could mend the store's copy.
    studio.stop(&["soho-1"]).unwrap();
    let verify = || studio.administer(&["admin", "verify", "--json"]);
    let report: Value = serde_json::from_str(&verify().unwrap()).unwrap();
    assert_eq!((&report["versions"], &report["damaged"]), (&json!(2), &json!(0)));

    let bucket = studio.node("store-1").unwrap().bucket().join("v1/blocks");
    let large = succeed(Command::new("find").arg(bucket).args(["-type", "f", "-size", "+900k"]));
    let mut block = fs::read(large.trim()).unwrap();
    block[5000] ^= 1;
    fs::write(large.trim(), block).unwrap();
    assert!(format!("{:#}", verify().unwrap_err()).contains("lacks sound blocks of 1 version"));
}

#[test]
fn h132_a_join_that_failed_with_the_store_down_works_when_repeated() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let token = invite(&studio, &[]);
    studio.stop(&["store-1"]).unwrap();
    let complaint = fail(&mut join(&studio, &token, "new"));
    studio.start(&["store-1"]).unwrap();
    wait_until("the first has taken effect", || {
        admin_report(&studio, "machines").iter().any(|it| it["name"] == "new")
    });
    succeed(&mut join(&studio, &token, "new"));
    assert!(complaint.contains("a store"), "{complaint}");
    succeed(rushes(&["admin", "status", "--data"]).arg(studio.scratch().join("new")));
}

#[test]
fn h133_a_token_tells_an_enrolled_machine_where_its_hub_has_moved() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    succeed(&mut join(&studio, &invite(&studio, &[]), "laptop"));
    let folder = studio.scratch().join("laptop");
    let mut before = rushes_hub_api::Enrolment::load(&folder).unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    before.hubs = vec![silent.local_addr().unwrap().to_string()];
    before.save().unwrap();
    before.save_roster(&Default::default()).unwrap();

    succeed(&mut join(&studio, &invite(&studio, &[]), "laptop"));
    succeed(rushes(&["admin", "status", "--data"]).arg(&folder));
    assert_eq!(rushes_hub_api::Enrolment::load(&folder).unwrap().member.id, before.member.id);
}

#[test]
fn a38_a_laptop_that_joins_again_for_another_user_has_none_of_the_last_ones_files() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["secret/script", "film/cut"]);
    assert_eq!(b.text("secret/script"), "v1");
    studio.stop(&[&b.name]).unwrap();
    studio.administer(&["admin", "revoke", &b.name]).unwrap();
    let (token, node) = (invite(&studio, &["--user", "temp"]), studio.node(&b.name).unwrap());
    let listen = format!("--listen={}", node.address);
    ending::disown(&b);
    succeed(rushes(&["join", &token, "--name", &b.name, &listen, "--data"]).arg(&b.data));
    studio.administer(&["admin", "grant", "temp", "film", "viewer"]).unwrap();
    studio.stop(&["hub-1"]).unwrap();
    studio.start(&[&b.name]).unwrap();
    b.wait_for_status("user", "temp");
    assert!(fs::read(b.path("secret/script")).is_err());
    studio.start(&["hub-1"]).unwrap();
    b.wait_for_status("online", true);
    b.sync();
    assert_eq!(b.text("film/cut"), "v1");
}
