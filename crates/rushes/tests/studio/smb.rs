//! A mount shared through Samba, with the configuration that is shipped.

mod clients;
mod limits;

use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use crate::support::*;

/// Unix users that every Debian machine has.
const ANN: &str = "daemon";
const BOB: &str = "bin";
const PASSWORD: &str = "only for this test";

/// Workstation A as a gateway, with an `smbd` of its own on loopback.
struct Gateway {
    folder: PathBuf,
    port: u16,
}

impl Gateway {
    fn up() -> (Gateway, Studio, Workstation, Workstation) {
        Self::up_with(&[])
    }

    fn up_with(options: &[&str]) -> (Gateway, Studio, Workstation, Workstation) {
        let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
        spec.mount_arguments.push("--allow-other".into());
        spec.mount_arguments.extend(options.iter().map(|it| (*it).into()));
        let studio = Studio::up(&spec);
        let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
        (Self::serve(&studio, &a, &a.mount, studio.scratch()), studio, a, b)
    }

    /// Shares `shared` from that machine, and keeps Samba's own files in `folder`.
    fn serve(studio: &Studio, a: &Workstation, shared: &Path, folder: PathBuf) -> Gateway {
        fs::create_dir_all(&folder).unwrap();
        for folder in shared.ancestors().skip(1).take_while(|path| path.starts_with(studio.dir())) {
            fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap();
        }
        let port =
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap().port();
        let state = [
            "private dir",
            "lock directory",
            "state directory",
            "cache directory",
            "pid directory",
            "ncalrpc dir",
        ]
        .map(|setting| format!("{setting} = {}\n", folder.display()));
        let settings = format!(
            "{}\npath = {}\nvalid users = {ANN} {BOB}\n\
             [global]\ninterfaces = 127.0.0.1\nbind interfaces only = yes\nsmb ports = {port}\n\
             disable netbios = yes\nmulticast dns register = no\nlog file = {}/smbd-debug.log\n{}",
            include_str!("../../../../packaging/smb.conf"),
            shared.display(),
            studio.logs().display(),
            state.concat(),
        );
        let file = folder.join("smb.conf");
        fs::write(&file, settings).unwrap();
        for user in [ANN, BOB] {
            let add = format!("smbpasswd -c {} -s -a {user}", file.display());
            a.shell(&format!("printf '%s\\n' '{PASSWORD}' '{PASSWORD}' | {add}"));
        }

        let mut smbd = Command::new("/usr/sbin/smbd");
        smbd.args(["--foreground", "--no-process-group", "-s"]).arg(file);
        // It ends at once if its standard input is a closed pipe, and takes a socket for inetd's.
        smbd.stdin(std::process::Stdio::null());
        // It ends with the studio.
        #[allow(clippy::zombie_processes)]
        studio.spawn_on(&studio.node(&a.name).unwrap(), &mut smbd, "smbd").unwrap();
        wait_until("smbd listens", || TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok());
        Gateway { folder, port }
    }

    /// One connection, in which local names are in the gateway's scratch folder.
    fn client(&self, user: &str, commands: &str) -> Command {
        let mut client = Command::new("smbclient");
        client
            .args(["//127.0.0.1/rushes", "-s", "smb.conf", "-c", commands])
            .current_dir(&self.folder);
        client.args(["-p", &self.port.to_string(), "-U", &format!("{user}%{PASSWORD}")]);
        client
    }

    /// Of the folder's whole tree.
    fn watch(&self, folder: &str) -> Watcher {
        let (client, mut unbuffered) =
            (self.client(ANN, &format!("notify {folder}")), Command::new("stdbuf"));
        unbuffered.args(["-oL", "smbclient"]).args(client.get_args()).current_dir(&self.folder);
        Watcher::start(&mut unbuffered)
    }

    #[track_caller]
    fn get(&self, user: &str, name: &str) -> Vec<u8> {
        succeed(&mut self.client(user, &format!("get {name} fetched")));
        fs::read(self.folder.join("fetched")).unwrap()
    }

    /// Runs `commands` with `content` in the local file `edited`.
    #[track_caller]
    fn save(&self, user: &str, content: impl AsRef<[u8]>, commands: &str) {
        fs::write(self.folder.join("edited"), content).unwrap();
        let said = succeed(&mut self.client(user, commands));
        assert!(!said.contains("NT_STATUS"), "{commands}: {said}");
    }
}

#[test]
fn smb_users_share_files_with_workstations() {
    let (gateway, _studio, a, b) = Gateway::up();
    let footage = random_bytes(1, 20 * MIB);
    b.write("p/footage.mov", &footage);
    sync(&b, &a);
    assert!(gateway.get(ANN, "p/FOOTAGE.mov") == footage);

    gateway.save(
        ANN,
        "cut",
        "mkdir p/edit; put edited p/edit/a; rename p/edit/a p/edit/cut; del p/footage.mov",
    );
    assert_eq!(gateway.get(BOB, "p/edit/cut"), b"cut");
    // A handle to read stays open while the file is replaced.
    gateway.save(BOB, "recut", "open p/edit/cut; put edited p/edit/cut");

    sync(&a, &b);
    assert_eq!(
        (names_in(b.path("p")), b.text("p/edit/cut")),
        (vec!["edit".into()], "recut".into())
    );
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn a_stale_save_over_smb_conflicts_with_another_users_or_a_workstations() {
    let (gateway, _studio, a, b) = Gateway::up();
    let styles = [
        "put edited NAME",
        "put edited NAME.tmp; rename NAME.tmp NAME -f",
        "put edited NAME.tmp; rename NAME NAME~; rename NAME.tmp NAME; del NAME~",
    ];
    for (index, style) in styles.into_iter().enumerate() {
        for rival in [BOB, &b.name] {
            let name = format!("p/{index}-{rival}");
            let commands = style.replace("NAME", &name);
            b.write(&name, "original");
            sync(&b, &a);
            assert_eq!(gateway.get(ANN, &name), b"original");
            if rival == BOB {
                gateway.get(BOB, &name);
                gateway.save(BOB, "the rival's", &commands);
            } else {
                b.write(&name, "the rival's");
                sync(&b, &a);
            }
            // Opening the rival's version without reading it does not make it Ann's base.
            gateway.save(ANN, "Ann's", &format!("open {name}; close 1; {commands}"));

            sync(&a, &b);
            let conflicts = b.json(&["conflicts", &name]);
            let side = conflicts[0]["sides"][0]["file"]
                .as_str()
                .unwrap_or_else(|| panic!("{name} was overwritten"));
            assert_eq!(
                [b.text(&name), fs::read_to_string(side).unwrap()],
                ["the rival's", "Ann's"]
            );
        }
    }
}

#[test]
fn w13_a_client_that_drops_in_mid_save_leaves_the_last_save() {
    cut_in_mid_save(|_, _, client| client.kill().unwrap());
}

/// Samba does the same when a client comes back as a new one, and names its old session.
#[test]
fn w60_so_it_does_if_samba_ends_the_session_while_its_connection_seems_alive() {
    cut_in_mid_save(|gateway, a, _| {
        let file = gateway.folder.join("smb.conf");
        a.shell(&format!("smbcontrol -s {} smbd close-share rushes", file.display()));
        a.wait_for_status("open_files", 0);
    });
}

fn cut_in_mid_save(cut: impl FnOnce(&Gateway, &Workstation, &mut Child)) {
    let (gateway, _studio, a, b) = Gateway::up();
    a.write("p/cut", "whole");
    let mut client = gateway.client(ANN, "put - p/cut");
    let mut saving = client.stdin(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Write::write_all(saving.stdin.as_mut().unwrap(), &random_bytes(1, 20 * MIB)).unwrap();
    wait_until("some of it has been written", || {
        let draft = fs::File::options().write(true).open(a.path("p/cut"));
        draft.is_ok_and(|it| it.metadata().unwrap().len() >= MIB)
    });
    cut(&gateway, &a, &mut saving);
    saving.kill().unwrap();
    saving.wait().unwrap();

    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert!(b.read("p/cut") == b"whole");
    assert_eq!(b.history("p/cut")[1]["kind"], "unfinished");
    assert_told(&a, "was left unfinished");
    gateway.save(ANN, "recut", "put edited p/cut");
    sync(&a, &b);
    assert_eq!(b.text("p/cut"), "recut");
}

/// Runs Python as one `smbd` that serves two people, and makes Samba's calls in a chosen order.
fn as_samba(gateway: &Gateway, a: &Workstation, b: &Workstation, steps: &str) -> String {
    let program = gateway.folder.join("smbd");
    fs::copy("/usr/bin/python3", &program).unwrap();
    let head = format!(
        "import os, socket, subprocess
listener = socket.create_server(('127.0.0.1', 0)); client = socket.create_connection(listener.getsockname())
def act_as(uid): os.seteuid(0); os.seteuid(uid)
def find(uid): act_as(uid); return os.open('p/f', os.O_PATH)
def reopen(uid, found, flags): act_as(uid); return os.open(f'/proc/self/fd/{{found}}', flags)
def size(uid, file): act_as(uid); return os.fstat(file).st_size
def show(uid, file): act_as(uid); print(size(uid, file), os.read(file, 99).decode()); os.close(file)
def get(uid): show(uid, reopen(uid, find(uid), os.O_RDONLY))
def begin(uid, text): file = reopen(uid, find(uid), os.O_RDWR); os.ftruncate(file, 0); os.write(file, text); return file
def put(uid, text): os.close(begin(uid, text))
def sync(*mounts): act_as(0); [subprocess.run(['{RUSHES}', 'sync', it], check=True, capture_output=True) for it in mounts]
ann, bob, here, there = 1, 2, '{}', '{}'",
        a.mount.display(),
        b.mount.display()
    );
    succeed(
        Command::new(program).args(["-u", "-c", &format!("{head}\n{steps}")]).current_dir(&a.mount),
    )
}

/// Samba closes half a file with no sign that its client has gone, and goes on with `sequel`.
fn close_a_half(gateway: &Gateway, a: &Workstation, b: &Workstation, sequel: &str) {
    share(b, a, ["p/f"]);
    let steps = format!(
        "client.send(b'hello'); get(ann); put(ann, b'half'); act_as(0)
def await_verdict(): open(here + '/p/f').close()
{sequel}"
    );
    as_samba(gateway, a, b, &steps);
    a.wait_for_status("open_files", 0);
    sync(a, b);
}

/// The file and the sides of its conflict.
fn after_closing_a_half(sequel: &str) -> (String, Vec<String>) {
    let (gateway, _studio, a, b) = Gateway::up();
    close_a_half(&gateway, &a, &b, sequel);
    let sides = b.conflicts().into_iter().map(|mut it| it["sides"][0]["file"].take());
    (b.text("p/f"), sides.map(|it| fs::read_to_string(it.as_str().unwrap()).unwrap()).collect())
}

#[test]
fn w60_the_refusal_of_a_write_in_flight_is_no_answer_to_the_close() {
    let sequel = "os.chdir('/'); client.send(bytes(129)); await_verdict()";
    assert_eq!(after_closing_a_half(sequel), ("v1".into(), vec![]));
}

#[test]
fn w60_a_samba_that_exits_saves_only_what_it_has_answered() {
    assert_eq!(after_closing_a_half("os._exit(0)"), ("v1".into(), vec![]));
    let answered = "client.send(bytes(180)); os._exit(0)";
    assert_eq!(after_closing_a_half(answered), ("half".into(), vec![]));
}

#[test]
fn w60_a_close_after_which_samba_stalls_is_a_conflict() {
    let sequel = format!(
        "import json, time
while json.loads(subprocess.check_output(['{RUSHES}', 'status', '--json']))['open_files']: time.sleep(0.2)"
    );
    assert_eq!(after_closing_a_half(&sequel), ("v1".into(), vec!["half".into()]));
}

#[test]
fn w73_a_colleagues_shared_lock_does_not_make_a_save_empty_the_file() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let reader = fs::File::open(b.path("p/f")).unwrap();
    reader.lock_shared().unwrap();
    gateway.save(ANN, "Ann's", "get p/f fetched; put edited p/f");
    sync(&a, &b);
    assert_eq!(b.text("p/f"), "Ann's");
}

/// Samba ends a lost client's byte-range lock, and then closes its file. `sign` shows that it has gone.
fn after_a_locked_half(byte: u64, sign: &str) -> String {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = format!(
        "import fcntl, time; client.send(b'hello'); get(ann); file = begin(ann, b'half')
fcntl.lockf(file, fcntl.LOCK_EX, 1, {byte}); {sign}; fcntl.lockf(file, fcntl.LOCK_UN, 1, {byte})
os.chdir('/'); os.closerange(file, file + 1); time.sleep(0.5); sync(here, there)"
    );
    as_samba(&gateway, &a, &b, &steps);
    b.text("p/f")
}

#[test]
fn w76_the_end_of_a_lost_clients_lock_saves_nothing() {
    // The first is a byte that SQLite locks.
    assert_eq!(after_a_locked_half(1 << 30, "act_as(0)"), "v1");
    assert_eq!(after_a_locked_half(0, "client.close()"), "v1");
}

#[test]
fn w76_nor_if_its_connection_seems_alive() {
    for byte in [0, 1 << 30] {
        assert_eq!(after_a_locked_half(byte, "pass"), "v1");
    }
    let second = "fcntl.lockf(file, fcntl.LOCK_EX, 1, 5); fcntl.lockf(file, fcntl.LOCK_UN, 1, 5)";
    assert_eq!(after_a_locked_half(0, second), "v1");
}

#[test]
fn w76_an_unlock_that_samba_answers_passes_the_lock_on_with_its_save() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "import fcntl; client.send(b'hello'); get(ann); file = begin(ann, b'one')
def lock(how): fcntl.lockf(file, how, 1, 0); client.send(b'done')
def colleague(script): act_as(0); subprocess.run(script, shell=True, cwd=there + '/p'); act_as(ann)
lock(fcntl.LOCK_EX); lock(fcntl.LOCK_UN); lock(fcntl.LOCK_EX); sync(here); colleague('flock -n f cat f')
os.ftruncate(file, 0); os.pwrite(file, b'two', 0); lock(fcntl.LOCK_UN)
colleague('until flock -n f cat f; do :; done')";
    assert_eq!(as_samba(&gateway, &a, &b, steps), "2 v1\ntwo");
    assert_eq!(story(&b, "p/f"), ["v1", "one", "two"]);
}

/// Samba takes a file that it has found, and that has no link, for a missing one.
#[test]
fn w77_a_reader_who_finds_a_file_just_before_it_is_replaced_gets_it() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g"]);
    let steps =
        "get(ann); put(ann, b'unsent'); found = find(bob); act_as(ann); os.rename('p/g', 'p/f')
sync(here); act_as(bob); print(os.fstat(found).st_nlink); show(bob, reopen(bob, found, os.O_RDONLY))
found = find(bob); os.unlink('p/f'); print(os.fstat(found).st_nlink)";
    assert_eq!(as_samba(&gateway, &a, &b, steps), "2 v1\n1\n6 unsent\n0\n");
}

#[test]
fn w47_two_people_who_share_a_connection_do_not_share_a_base() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    as_samba(
        &gateway,
        &a,
        &b,
        "get(ann); get(bob); put(bob, b'bob'); sync(here); put(ann, b'ann')",
    );
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(b.text("p/f"), "bob");
    let side = b.conflicts()[0]["sides"][0]["file"].take();
    assert_eq!(fs::read_to_string(side.as_str().unwrap()).unwrap(), "ann");
}

#[test]
fn w48_a_reader_can_open_an_unsent_version_that_is_sent_and_replaced_once_it_has_found_it() {
    let (gateway, studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    studio.go_offline(&a);
    let steps = "put(ann, b'unsent'); found = find(bob); saving = begin(ann, b'next')
act_as(0); open(here + '/../saving', 'w'); sync(here); act_as(ann); os.close(saving)
show(bob, reopen(bob, found, os.O_RDONLY))";
    let said = std::thread::scope(|scope| {
        let samba = scope.spawn(|| as_samba(&gateway, &a, &b, steps));
        wait_until("Ann is saving", || a.mount.with_file_name("saving").exists());
        studio.go_online(&a);
        samba.join().unwrap()
    });
    assert_eq!(said, "6 unsent\n");
}

#[test]
fn w48_a_reader_has_one_versions_size_and_bytes_wherever_anothers_save_falls() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let said = as_samba(
        &gateway,
        &a,
        &b,
        "get(ann)
held, early, late = reopen(bob, find(bob), os.O_RDONLY), find(bob), find(bob)
saving = begin(ann, b'first half')
print(size(ann, saving), size(bob, held), size(bob, early)); show(bob, reopen(bob, early, os.O_RDONLY)); get(bob)
act_as(ann); os.write(saving, b'!'); os.close(saving); get(ann); get(bob); sync(here, there)
show(bob, held); show(bob, reopen(bob, late, os.O_RDONLY))
get(bob); found = find(bob); act_as(0)
subprocess.run('cat f; printf far > f', shell=True, check=True, capture_output=True, cwd=there + '/p'); sync(there, here)
show(bob, reopen(bob, found, os.O_RDONLY)); get(bob)",
    );
    let (old, new) = ("2 v1", "11 first half!");
    let expected = [old, "10 2 2", old, old, new, new, old, old, new, new, "3 far"];
    assert_eq!(Vec::from_iter(said.lines()), expected);
    assert_no_conflicts(&[&a, &b]);
}

/// Saves three times, each with `requests`, the close and a keep-alive in one packet. Returns the
/// letters of the saves that the client was told had succeeded.
fn save_in_bursts(gateway: &Gateway, requests: &str) -> String {
    const CLIENT: &str = r"import sys, uuid
from smbprotocol import connection, exceptions, open as files, session, tree
for letter in b'a', b'b', b'c':
    link = connection.Connection(uuid.uuid4(), '127.0.0.1', int(sys.argv[1])); link.connect()
    user = session.Session(link, *sys.argv[2:], auth_protocol='ntlm'); user.connect()
    share = tree.TreeConnect(user, r'\\127.0.0.1\rushes'); share.connect()
    link.echo(user.session_id, credit_request=100)
    file, access = files.Open(share, r'p\f'), files.FilePipePrinterAccessMask
    both, empty = access.GENERIC_READ | access.GENERIC_WRITE, files.CreateDisposition.FILE_OVERWRITE
    file.create(files.ImpersonationLevel.Impersonation, both, 0, 0, empty, 0)
    writes = [file.write(letter, at, send=False)[0] for at in range(8)]
    reads = [file.read(at, 1, send=False)[0] for at in range(8)]
    asked = REQUESTS + [file.close(send=False)[0], connection.SMB2Echo()]
    packets = []; link.transport.send = packets.append
    sent = [link.send(it, user.session_id, share.tree_connect_id) for it in asked]
    del link.transport.send
    link.transport._sock.sendall(b''.join(len(it).to_bytes(4, 'big') + it.pack() for it in packets))
    try: [link.receive(it) for it in sent]; print(letter.decode(), end='')
    except exceptions.SMBResponseException: pass
    link.echo(user.session_id); link.disconnect(close=False)";
    let (client, port) = (CLIENT.replace("REQUESTS", requests), gateway.port.to_string());
    succeed(Command::new("python3").args(["-c", &client, &port, ANN, PASSWORD]))
}

#[test]
fn w74_a_save_that_is_closed_behind_its_writes_and_before_a_keep_alive_commits() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    assert_eq!(save_in_bursts(&gateway, "writes"), "abc");
    crate::writers::assert_story(&a, "p/f", &["v1", "aaaaaaaa", "bbbbbbbb", "cccccccc"]);
}

/// Samba puts that `close` off until the reads have ended, and is root after the keep-alive.
#[test]
fn w74_one_that_is_closed_behind_reads_commits_or_its_client_is_told() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let confirmed = save_in_bursts(&gateway, "writes + reads");
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    let kinds = Vec::from_iter(b.history("p/f").into_iter().skip(1).map(|it| it["kind"].clone()));
    let expected =
        ['a', 'b', 'c'].map(|it| if confirmed.contains(it) { "saved" } else { "unfinished" });
    assert_eq!(kinds, expected);
}

#[test]
fn r15_an_smb_client_is_notified_of_a_workstations_changes() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/old"]);
    let watcher = gateway.watch("p");
    // It does not say when its watch has begun.
    wait_until("the client hears of a save", || {
        b.shell("date +%N >> p/old");
        sync(&b, &a);
        watcher.lines.try_iter().any(|it| it == "0003 old")
    });
    let heard_until = |script: &str, words: &str| {
        b.shell(script);
        b.sync();
        watcher.until(words)
    };
    heard_until("echo 1 > p/f", "0001 f");
    // A file that was made, and not renamed, is also heard as written.
    watcher.until("0003 f");
    let mut paired = 0;
    for (from, to) in ('f'..).zip('g'..='o') {
        b.shell(&format!("mv p/{from} p/{to}"));
        b.sync();
        let mut heard = heard_until(&format!("mkdir p/end-{to}"), &format!("0001 end-{to}"));
        heard.retain(|it| it != "0003 f" && it != "0003 old");
        // Samba pairs Linux's two events only if one read brings both.
        let is_paired = heard.starts_with(&[format!("0004 {from}"), format!("0005 {to}")]);
        assert!(is_paired || heard == [format!("0002 {from}"), format!("0001 {to}")], "{heard:?}");
        paired += usize::from(is_paired);
    }
    assert!(paired >= 7, "{paired} of 9 renames were paired");
    heard_until("rm p/o", "0002 o");
}
