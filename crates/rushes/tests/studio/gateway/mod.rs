//! `rushes gateway`, with real Samba and its client.

mod torture;

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rushes_lab::studio::Gateway;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

const FLAGS: [&str; 2] = ["--person-cache=16MiB", "--console=https://console.test/"];

/// Ann may write everywhere. The workstation is in another office, and has made the project `p`.
fn up() -> (Studio, Gateway, Workstation) {
    let (studio, a, b) = Studio::pair();
    b.write("p/f", "v1");
    b.sync();
    let gateway = studio.make_gateway(&a.name, &FLAGS).unwrap();
    gateway.add("ann", &["--all-projects"]).unwrap();
    (studio, gateway, b)
}

#[track_caller]
fn get(gateway: &Gateway, person: &str, share: &str, file: &str) -> String {
    gateway.ask(person, share, &format!("get {file} fetched")).unwrap();
    fs::read_to_string(gateway.scratch.join("fetched")).unwrap()
}

fn put(gateway: &Gateway, person: &str, file: &str, text: &str) -> anyhow::Result<String> {
    fs::write(gateway.scratch.join("edited"), text).unwrap();
    gateway.ask(person, "rushes", &format!("put edited {file}"))
}

#[track_caller]
fn assert_refused(result: anyhow::Result<String>, words: &str) {
    let said = format!("{:#}", result.unwrap_err());
    assert!(said.contains(words), "{said}");
}

fn sync_person(studio: &Studio, gateway: &Gateway, person: &str) {
    studio.artist("sync", &gateway.mount(person), &[]).unwrap();
}

#[test]
fn history_conflicts_notices_and_reservations_are_each_persons_own() {
    let (studio, gateway, b) = up();
    gateway.add("bob", &["--all-projects"]).unwrap();
    assert_eq!(["ANN", "bob"].map(|it| get(&gateway, it, "rushes", "p/f")), ["v1"; 2]);
    for person in ["bob", "ann"] {
        put(&gateway, person, "p/f", person).unwrap();
        sync_person(&studio, &gateway, person);
    }
    b.sync();
    assert_eq!((b.text("p/f"), &b.history("p/f")[1]["user"]), ("bob".into(), &json!("bob")));
    assert_eq!(b.conflicts()[0]["sides"][0]["user"], "ann");

    gateway.ask("ann", "rushes", "mkdir p/cut").unwrap();
    studio.artist("reserve", &gateway.mount("ann").join("p/cut"), &["--for=1h"]).unwrap();
    sync_person(&studio, &gateway, "bob");
    assert_refused(put(&gateway, "bob", "p/cut/a", "bob"), "NT_STATUS");
    put(&gateway, "ann", "p/cut/a", "ann").unwrap();

    let news = wait_for("Ann's page tells of her conflict", || {
        let page = get(&gateway, "ann", "news", "Rushes.html");
        (page.contains("<b>/p/f</b> has a conflict") && page.contains("href")).then_some(page)
    });
    assert!(
        news.contains("as ann") && news.contains("https://console.test/sign-in?code=console1-")
    );
    assert!(get(&gateway, "bob", "news", "Rushes.html").contains("as bob"));
}

#[test]
fn nobody_gets_past_their_own_rights_or_into_anothers_mount() {
    let (studio, gateway, b) = up();
    b.write("secret/f", "unreleased");
    std::os::unix::fs::symlink(gateway.mount("ann").join("secret"), b.path("p/door")).unwrap();
    b.sync();
    gateway.add("bob", &[]).unwrap();
    studio.administer(&["admin", "grant", "bob", "p", "viewer"]).unwrap();
    ["ann", "bob"].into_iter().for_each(|it| sync_person(&studio, &gateway, it));

    assert_eq!(get(&gateway, "ann", "rushes", "secret/f"), "unreleased");
    assert_eq!(get(&gateway, "bob", "rushes", "p/f"), "v1");
    assert_refused(put(&gateway, "bob", "p/f", "bob"), "NT_STATUS_ACCESS_DENIED");
    for file in ["secret/f", "p/door/f"] {
        assert_refused(gateway.ask("bob", "rushes", &format!("get {file} fetched")), "NT_STATUS");
    }
    for stranger in ["root", "daemon", "carl"] {
        assert_refused(gateway.ask(stranger, "rushes", "ls"), "NT_STATUS_LOGON_FAILURE");
    }
    let said = fail(Command::new("ls").arg(gateway.mount("ann")).uid(1).gid(1));
    assert!(said.contains("Permission denied"), "{said}");
}

#[test]
fn a_killed_mount_is_started_again_and_a_killed_gateway_keeps_what_was_saved() {
    let (studio, mut gateway, b) = up();
    let is_mount = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("\0mount\0"))
    };
    let mount = gateway.processes().into_iter().find(is_mount).unwrap();
    let mut client = gateway.client("smbclient", "ann", "rushes");
    let mut saving =
        client.args(["-c", "put - p/f"]).stdin(std::process::Stdio::piped()).spawn().unwrap();
    let is_in_drive = |pid: &u32| {
        fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|it| it == gateway.mount("ann"))
    };
    let session = wait_for("she is in", || gateway.processes().into_iter().find(is_in_drive));
    kill_process(Pid::from_raw(mount.cast_signed()).unwrap(), Signal::KILL).unwrap();
    wait_until("her session has ended", || !gateway.processes().contains(&session));
    saving.kill().unwrap();
    saving.wait().unwrap();
    wait_until("she can read again", || gateway.ask("ann", "rushes", "get p/f fetched").is_ok());
    assert_eq!(get(&gateway, "ann", "rushes", "p/f"), "v1");

    studio.stop(&["hub-1"]).unwrap();
    put(&gateway, "ann", "p/f", "offline").unwrap();
    assert_eq!(get(&gateway, "ann", "rushes", "p/f"), "offline");
    gateway.end(Signal::KILL).unwrap();
    studio.start(&["hub-1"]).unwrap();
    gateway.start(&FLAGS).unwrap();
    wait_until("her save arrives", || fs::read(b.path("p/f")).is_ok_and(|it| it == b"offline"));

    gateway.end(Signal::TERM).unwrap();
    assert!(names_in(gateway.mount("ann")).is_empty());
    // Her mount refuses to start, and nothing may be saved into the bare folder.
    gateway.start(&["--", "--no-such-flag"]).unwrap();
    assert_refused(put(&gateway, "ann", "stray", "lost"), "NT_STATUS_ACCESS_DENIED");
}

#[test]
fn people_are_added_and_removed_while_it_runs_and_unsent_saves_are_kept() {
    let (studio, gateway, _b) = up();
    assert_refused(gateway.run(&["add", "Ann"], ""), "here already");
    assert_refused(gateway.run(&["add", "bob"], ""), "give a token");
    assert_refused(gateway.run(&["password", "ann", "--password-from-stdin"], "short"), "needs 8");
    gateway.run(&["password", "ann"], "").unwrap();
    assert_refused(gateway.ask("ann", "rushes", "ls"), "NT_STATUS_LOGON_FAILURE");
    assert!(!gateway.run(&["remove", "ann"], "").unwrap().contains("unsent"));
    assert!(!gateway.mount("ann").exists());

    gateway.add("bob", &["--all-projects"]).unwrap();
    let listed: Value = gateway.run(&["list", "--json"], "").unwrap().parse().unwrap();
    let mount = gateway.mount("bob");
    assert_eq!(
        listed,
        json!([{"name": "bob", "user": "bob", "online": true, "queued": 0, "mount": mount}])
    );
    assert_eq!(get(&gateway, "bob", "rushes", "p/f"), "v1");
    studio.stop(&["hub-1"]).unwrap();
    put(&gateway, "bob", "p/f", "unsent").unwrap();
    // Without the hub it removes him, and must not say that he is signed out.
    let said = format!("{:#}", gateway.run(&["remove", "bob"], "").unwrap_err());
    assert!(said.contains("bob is removed, but their console sessions go on"), "{said}");
    assert_refused(gateway.ask("bob", "rushes", "ls"), "NT_STATUS_LOGON_FAILURE");
    let (kept, exported) = (said.split('"').nth(1).unwrap(), studio.scratch().join("exported"));
    succeed(rushes(&["export-queue", "--data", kept]).arg(&exported));
    assert_eq!(fs::read_to_string(exported.join("p/f")).unwrap(), "unsent");
}

#[test]
fn an_add_that_failed_is_taken_up_only_with_the_same_token() {
    let (studio, gateway, _b) = up();
    let invite = |user| studio.administer(&["invite", "--office=soho", "--user", user]).unwrap();
    let [mistaken, bobs, cats] = ["boss", "bob", "cat"].map(invite);
    let useradd = gateway.scratch.join("bin/useradd");
    let working = fs::read(&useradd).unwrap();
    fs::write(&useradd, "#!/bin/sh\nexit 1\n").unwrap();
    assert_refused(gateway.run(&["add", "bob", &mistaken], ""), "useradd failed");
    assert_refused(gateway.run(&["add", "cat", &cats], ""), "useradd failed");
    fs::write(useradd, working).unwrap();

    assert!(gateway.run(&["add", "cat", &cats], "").unwrap().contains("a workstation of cat"));
    let machine = format!("{}-bob", gateway.node.name);
    assert_refused(gateway.run(&["add", "bob", &bobs], ""), &format!("admin revoke {machine}"));
    studio.administer(&["admin", "revoke", &machine]).unwrap();
    assert!(gateway.run(&["add", "bob", &bobs], "").unwrap().contains("a workstation of bob"));
}

#[test]
fn a_persons_page_is_ready_once_they_have_been_added() {
    let (_studio, gateway, _b) = up();
    let page = get(&gateway, "ann", "news", "Rushes.html");
    assert!(page.contains("as ann") && page.contains("Online."), "{page}");
}

#[test]
fn a_revoked_persons_page_says_so() {
    let (studio, gateway, _b) = up();
    studio.administer(&["admin", "revoke", &format!("{}-ann", gateway.node.name)]).unwrap();
    wait_until("it does", || get(&gateway, "ann", "news", "Rushes.html").contains("been revoked"));
}

#[test]
fn a37_revoking_a_gateway_revokes_its_people_even_while_it_is_off() {
    let (studio, gateway, b) = up();
    gateway.add("bob", &[]).unwrap();
    let name = gateway.node.name.clone();
    drop(gateway);
    studio.administer(&["admin", "revoke", &name]).unwrap();
    let audit = studio.administer(&["admin", "audit"]).unwrap();
    let revoked = Vec::from_iter(audit.lines().filter(|it| it.contains("revoke")));
    assert_eq!(revoked.len(), 3, "{audit}");
    assert!(["-ann", "-bob"].iter().all(|name| revoked.iter().any(|it| it.contains(name))));
    b.sync();
}

/// Runs Python with `open_as(person, name, access)`, which shares with nobody, over one connection a login.
fn with_opens(gateway: &Gateway, steps: &str) -> String {
    const HEAD: &str = r"import functools, sys, uuid
from smbprotocol import connection, exceptions, open as files, session, tree
host, port, password = sys.argv[1:]; READ, WRITE = 1, 2
@functools.cache
def share_of(person):
    link = connection.Connection(uuid.uuid4(), host, int(port)); link.connect()
    user = session.Session(link, person, password, auth_protocol='ntlm'); user.connect()
    share = tree.TreeConnect(user, rf'\\{host}\rushes'); share.connect(); return share
def open_as(person, name, access):
    file = files.Open(share_of(person), name)
    file.create(2, access, 0, 0, files.CreateDisposition.FILE_OPEN_IF, 0); return file";
    let [host, port] = [gateway.address.ip().to_string(), gateway.address.port().to_string()];
    let script = format!("{HEAD}\n{steps}");
    succeed(Command::new("python3").args(["-c", &script, &host, &port, Gateway::PASSWORD]))
}

#[test]
fn share_modes_hold_between_people_whatever_case_they_type() {
    let (_studio, gateway, _b) = up();
    gateway.add("bob", &["--all-projects"]).unwrap();
    let steps = r"held = open_as('ann', r'p\f', READ)
try: open_as('bob', r'P\F', READ)
except exceptions.SharingViolation: print('refused')
held.close(); print(open_as('bob', r'P\F', READ).read(0, 2).decode())";
    assert_eq!(with_opens(&gateway, steps), "refused\nv1\n");
}

#[test]
fn a_file_can_be_opened_the_moment_that_another_connection_has_closed_it() {
    let (_studio, gateway, _b) = up();
    let steps = r"for turn in range(60):
    open_as(['ann', 'ANN'][turn // 2 % 2], r'p\f', WRITE).close()
    file = open_as(['ann', 'ANN'][turn % 2], r'p\f', READ | WRITE)
    print(file.read(0, 2).decode()); file.write(b'%02d' % turn, 0); file.close()";
    let earlier = ["v1".into()].into_iter().chain((0..59).map(|it| format!("{it:02}")));
    assert_eq!(Vec::from_iter(with_opens(&gateway, steps).lines()), Vec::from_iter(earlier));
}

#[test]
fn f18_its_settings_file_reaches_each_persons_mount() {
    let (studio, mut gateway, b) = up();
    gateway.end(Signal::TERM).unwrap();
    let settings = "wait-for-hub = \"saves\"\n[drive]\nlocal_names = [\"*.mine\"]\n";
    fs::write(gateway.node.data.join("settings.toml"), settings).unwrap();
    gateway.start(&FLAGS).unwrap();
    wait_until("she can save", || put(&gateway, "ann", "p/a.mine", "kept here").is_ok());
    sync_person(&studio, &gateway, "ann");
    fs::write(gateway.mount("ann").join("p/g"), "committed").unwrap();
    b.sync();
    assert_eq!(names_in(b.path("p")), ["f", "g"]);
}

#[test]
fn f19_removing_a_person_keeps_work_that_has_a_local_name() {
    let (studio, gateway, _b) = up();
    put(&gateway, "ann", "p/.notes.swp", "typed").unwrap();
    let said = gateway.run(&["remove", "ann"], "").unwrap();
    let (kept, exported) = (said.split('"').nth(1).unwrap(), studio.scratch().join("exported"));
    succeed(rushes(&["export-queue", "--data", kept]).arg(&exported));
    assert_eq!(fs::read_to_string(exported.join("p/.notes.swp")).unwrap(), "typed");
}

#[test]
fn f34_the_next_holder_of_a_share_mode_reads_the_last_ones_save() {
    let (_studio, gateway, _b) = up();
    gateway.add("bob", &["--all-projects"]).unwrap();
    let steps = r"last = b'v1'
for turn in range(100):
    file = open_as(['ann', 'bob'][turn % 2], r'p\f', READ | WRITE)
    if file.read(0, 2) != last: print('old'); break
    last = b'%02d' % turn; file.write(last, 0); file.close()";
    assert_eq!(with_opens(&gateway, steps), "");
}

#[test]
fn f34_an_open_is_put_off_while_anothers_save_uploads_and_then_has_its_size() {
    let (_studio, mut gateway, _b) = up();
    gateway.add("bob", &["--all-projects"]).unwrap();
    gateway.end(Signal::TERM).unwrap();
    gateway.start(&["--", "--upload-limit=1mbit", "--lan-first=off"]).unwrap();
    for person in ["ann", "bob"] {
        wait_until("they can read", || gateway.ask(person, "rushes", "get p/f fetched").is_ok());
    }
    let steps = r"import os; saved = os.urandom(60000)
file = open_as('ann', r'p\f', READ | WRITE); file.read(0, 2)
for part in range(8): file.write(os.urandom(60000) if part else saved, part * 60000)
file.close(); file = open_as('bob', r'p\f', READ); print(file.end_of_file, file.read(0, 60000) == saved)";
    assert_eq!(with_opens(&gateway, steps), "480000 True\n");
}

#[test]
fn z132_a_resource_fork_can_be_opened_while_anothers_save_of_it_uploads() {
    let (_studio, mut gateway, _b) = up();
    gateway.add("bob", &["--all-projects"]).unwrap();
    gateway.end(Signal::TERM).unwrap();
    gateway.start(&["--", "--upload-limit=1mbit", "--lan-first=off"]).unwrap();
    for person in ["ann", "bob"] {
        wait_until("they can read", || gateway.ask(person, "rushes", "get p/f fetched").is_ok());
    }
    gateway.ask("ann", "rushes", "put fetched p/f:AFP_Resource").unwrap();
    wait_until("Bob has it", || gateway.ask("bob", "rushes", "get p/f:AFP_Resource fork").is_ok());
    let steps = r"import os; file = open_as('ann', r'p\f:AFP_Resource', READ | WRITE)
for part in range(8): file.write(os.urandom(60000), 2 + part * 60000)
file.close(); print(open_as('bob', r'p\f:AFP_Resource', READ).read(0, 2))";
    assert_eq!(with_opens(&gateway, steps), "b'v1'\n");
}

#[test]
fn a_colleagues_unsent_saves_are_shown_to_each_person_by_their_own_rights() {
    let (studio, gateway, b) = up();
    b.write("secret/f", "unreleased");
    b.sync();
    gateway.add("bob", &[]).unwrap();
    gateway.add("cy", &["--all-projects"]).unwrap();
    studio.administer(&["admin", "grant", "bob", "p", "viewer"]).unwrap();
    let status = |person| studio.report("status", &gateway.mount(person)).unwrap();
    let desk = status("ann")["workstation"].as_str().unwrap().to_owned();
    for person in ["ann", "bob", "cy"] {
        sync_person(&studio, &gateway, person);
        wait_until("they know each other", || {
            status(person)["colleagues"].as_array().unwrap().len() >= 3
        });
    }
    ["p/f", "secret/f"].into_iter().for_each(|it| drop(get(&gateway, "ann", "rushes", it)));
    studio.kill(&["hub-1"]).unwrap();
    ["p/f", "secret/f"].into_iter().for_each(|it| drop(put(&gateway, "ann", it, "new").unwrap()));

    let [shared, secret] = ["p", "secret"].map(|it| format!(".rushes-office/{desk}/{it}/f"));
    for (person, file) in [("bob", &shared), ("cy", &secret)] {
        wait_until("it shows", || get(&gateway, person, "rushes", file) == "new");
    }
    assert_refused(gateway.ask("bob", "rushes", &format!("get {secret} fetched")), "NOT_FOUND");
    assert_refused(put(&gateway, "cy", &shared, "cy"), "NT_STATUS_ACCESS_DENIED");
}
