//! What is a client's own, though Samba makes every call: its bases, loads, streams and closes.

use super::*;
use crate::old_kernels::with_preloaded;

impl Gateway {
    /// Runs Python after `client.py`, and returns what it prints.
    pub(super) fn play(&self, a: &Workstation, b: &Workstation, steps: &str) -> String {
        let program = format!("{}\n{steps}\nsync()", include_str!("client.py"));
        let mut python = Command::new("python3");
        python.args(["-uc", &program, &self.port.to_string(), PASSWORD, RUSHES]);
        succeed(python.args([&a.mount, &b.mount]))
    }
}

/// The file, and the side of its conflict.
#[track_caller]
pub(super) fn both(b: &Workstation, name: &str) -> [String; 2] {
    let side = b.json(&["conflicts", name])[0]["sides"][0]["file"].clone();
    let side = side.as_str().unwrap_or_else(|| panic!("{name} has no conflict"));
    [b.read(name), fs::read(side).unwrap()].map(|it| String::from_utf8_lossy(&it).into())
}

#[test]
fn o139_a_machines_bases_outlast_its_connection_and_are_not_its_persons_other_machines() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g"]);
    let steps = "laptop, desktop = Client(ANN), Client(ANN)
for name in 'fg': laptop.get(name); desktop.get(name)
laptop.drop()
for name in 'fg': desktop.put(name, b'desktop')
sync(); laptop = Client(ANN, laptop.guid)
laptop.put('f', b'stale'); laptop.put('g', laptop.get('g') + b' and laptop')";
    gateway.play(&a, &b, steps);
    assert_eq!(both(&b, "p/f"), ["desktop", "stale"]);
    assert_eq!(b.text("p/g"), "desktop and laptop");
}

#[test]
fn o139_a_peek_on_a_new_connection_is_no_load_whatever_the_client_calls_itself() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g"]);
    let steps = "ann = Client(ANN); ann.get('f'); ann.get('g'); ann.drop()
colleague('seq 9999 | tee f > g')
for name, guid in ('f', ann.guid), ('g', None):
    ann = Client(ANN, guid); ann.get(name, 512); ann.put(name, b'stale')";
    gateway.play(&a, &b, steps);
    assert_eq!([&both(&b, "p/f")[1], &both(&b, "p/g")[1]], ["stale"; 2]);
}

#[test]
fn u4_a_read_by_a_client_that_had_an_older_version_does_not_silence_the_notice() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/loaded", "p/fresh"]);
    let steps = "colleague('printf v1 > saved')
ann = Client(ANN); ann.get('loaded'); ann.put('saved', ann.get('saved') + b'!')
colleague('cat saved; echo work | tee loaded saved fresh')
for name in 'fresh', 'loaded', 'saved':
    ann.get(name); ann.put(name, b'mine'); sync()
    print(name in subprocess.check_output([rushes, 'notices', '--json', there + '/p/' + name], text=True))";
    assert_eq!(gateway.play(&a, &b, steps), "v1!work\nFalse\nTrue\nTrue\n");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn o140_sambas_own_read_of_a_resource_fork_is_no_load() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g"]);
    let steps = "ann, bob = Client(ANN), Client(BOB)
for fork in 'f:AFP_Resource', 'g:AFP_Resource':
    ann.put(fork, b'first'); sync(); ann.get(fork); bob.get(fork); bob.put(fork, b'bob'); sync()
ann.put(fork, ann.get(fork) + b' and ann'); ann.put('f:AFP_Resource', b'stale')";
    gateway.play(&a, &b, steps);
    let [kept, side] = both(&b, "p/._f");
    assert!(kept.ends_with("bob") && side.ends_with("stale"));
    assert!(b.read("p/._g").ends_with(b"bob and ann"));
}

#[test]
fn o141_a_save_that_does_not_count_leaves_the_versions_streams() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/stale", "p/cut", "p/good"]);
    let steps = "ann, bob, names = Client(ANN), Client(BOB), ['stale', 'cut', 'good']
for name in names: ann.get(name); bob.put(name + ':note', b'approved')
colleague('echo work > stale')
ann.put('stale', b'mine'); ann.put('good', b'mine'); ann.open('cut', WRITE, OVERWRITE).write(b'half'); ann.drop()";
    gateway.play(&a, &b, steps);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(["p/stale", "p/cut", "p/good"].map(|it| has_note(&b, it)), [true, true, false]);
}

fn has_note(b: &Workstation, name: &str) -> bool {
    b.shell(&format!("python3 -c 'import os; print(os.listxattr(\"{name}\"))'")).contains("note")
}

#[test]
fn o162_a_file_that_is_deleted_is_restored_with_its_streams_and_its_fork() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g"]);
    let steps = "ann = Client(ANN)
for name in 'f:note', 'f:AFP_Resource', 'g:note': ann.put(name, b'approved')
sync(); ann.delete('f'); ann.delete('g:note'); colleague(rushes + ' restore f > /dev/null')
print(ann.get('f:note'), ann.get('f:AFP_Resource'))";
    assert_eq!(gateway.play(&a, &b, steps), "b'approved' b'approved'\n");
    assert!(!has_note(&b, "p/g"));
}

#[test]
fn o162_a_file_goes_back_to_a_time_with_its_fork() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/._f"]);
    let then = a.shell(
        "sleep 1; date -u +%FT%T.%NZ; sleep 1; cat p/f p/._f >&2; printf v2 | tee p/f > p/._f",
    );
    a.rushes(&["restore", "p/f", "--at", then.trim()]);
    assert_eq!([a.text("p/f"), a.text("p/._f")], ["v1"; 2]);
}

/// Samba removes a stream, and goes on with `sequel`. Returns whether a colleague has it after `then`.
fn keeps_note(sequel: &str, then: impl Fn(&Studio, &Workstation)) -> bool {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let steps = format!(
        "client.send(b'hello'); note = 'user.DosStream.note:$DATA'; os.setxattr('p/f', note, b'approved'); sync(here)
os.removexattr('p/f', note); {sequel}"
    );
    as_samba(&Gateway { folder: studio.scratch(), port: 0 }, &a, &b, &steps);
    then(&studio, &a);
    sync(&a, &b);
    has_note(&b, "p/f")
}

#[test]
fn o162_a_sync_and_a_stall_in_the_middle_of_a_deletion_leave_the_streams() {
    let sync = format!("subprocess.run(['{RUSHES}', 'sync', here, '--timeout', '3s'])");
    let restore = |_: &Studio, a: &Workstation| _ = a.rushes(&["restore", "p/f"]);
    assert!(keeps_note(&format!("{sync}; os.unlink('p/f'); client.send(bytes(180))"), restore));
}

#[test]
fn o162_so_does_the_end_of_samba_unless_it_has_answered() {
    assert!(!keeps_note("client.send(bytes(180)); os._exit(0)", |_, _| {}));
    assert!(keeps_note("os._exit(0)", |_, a| {
        a.sync();
        assert_told(a, "has kept its named streams");
    }));
}

/// The mount crashes after Samba's `steps`, and before it has answered the last.
fn crash_after(steps: &str) -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let (gateway, signal) =
        (Gateway { folder: studio.scratch(), port: 0 }, studio.scratch().join("x"));
    let steps = format!(
        "client.send(b'hello'); {steps}; os.mkdir({signal:?}); import time
while os.path.exists({signal:?}): time.sleep(0.05)"
    );
    std::thread::scope(|scope| {
        scope.spawn(|| as_samba(&gateway, &a, &b, &steps));
        wait_until("Samba has made its calls", || signal.exists());
        studio.crash_and_restart(&a.name);
        fs::remove_dir(&signal).unwrap();
    });
    sync(&a, &b);
    (studio, a, b)
}

#[test]
fn o162_and_a_crash_of_the_mount() {
    let (_studio, _a, b) = crash_after(
        "note = 'user.DosStream.note:$DATA'; os.setxattr('p/f', note, b'approved'); sync(here)
os.removexattr('p/f', note)",
    );
    assert!(has_note(&b, "p/f"));
}

#[test]
fn u16_a_replacement_is_on_the_disk_when_its_unlock_returns() {
    let (_studio, _a, b) = crash_after(
        "import fcntl; get(0); file = begin(0, b'unlocked')
fcntl.lockf(file, fcntl.LOCK_EX, 1, 0); fcntl.lockf(file, fcntl.LOCK_UN, 1, 0); os.write(file, b' and more')",
    );
    assert_eq!(both(&b, "p/f"), ["v1", "unlocked"]);
}

#[test]
fn o161_a_stream_stays_if_the_drive_refuses_its_replacement() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); ann.put('f:note', b'approved'); ann.put('f:one', bytes(60000)); ann.put('f:two', bytes(60000))
try: ann.put('f:note', bytes(60000))
except exceptions.SMBResponseException: print(ann.get('f:note'))
ann.open('f:note', WRITE, OVERWRITE).close(); print(ann.get('f:note'))";
    assert_eq!(gateway.play(&a, &b, steps), "b'approved'\nb''\n");
}

#[test]
fn o140_a_stream_stays_if_its_client_is_lost_as_it_replaces_it() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); ann.put('f:note', b'approved'); ann.put('f:gone', b'old')
ann.open('f:gone', WRITE, OVERWRITE).close(); sync(); ann.open('f:note', WRITE, OVERWRITE); ann.drop()";
    gateway.play(&a, &b, steps);
    assert_told(&a, "has kept a named stream");
    sync(&a, &b);
    let read = "print(Client(BOB).get('f:note'), Client(BOB).get('f:gone'))";
    assert_eq!(gateway.play(&a, &b, read), "b'approved' b''\n");
}

/// A client may set the size before each write, so filling that proves nothing.
#[test]
fn u1_a_replacement_that_is_closed_short_is_told() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/sized"]);
    let steps = "colleague('head -c 50000 /dev/zero | tee sized short whole > grown'); ann = Client(ANN)
for name, size, written in ('sized', 60000, 55001), ('short', 0, 25001), ('whole', 0, 49001), ('grown', 9000, 9000):
    ann.get(name); file = ann.open(name, WRITE, OVERWRITE); ann.set_size(file, size); file.write(b'x' * written); file.close()
    sync(); print(any('unfinished' in it and name in it for it in subprocess.check_output([rushes, 'status', here], text=True).splitlines()))";
    assert_eq!(gateway.play(&a, &b, steps), "True\nTrue\nFalse\nTrue\n");
}

#[test]
fn w60_no_other_answer_passes_for_that_of_the_close() {
    for sequel in ["client.send(bytes(124))", "client.send(bytes(129 + 124))"] {
        let sequel =
            format!("import time; {sequel}; time.sleep(0.3); os.chdir('/'); await_verdict()");
        assert_eq!(after_closing_a_half(&sequel), ("v1".into(), vec![]));
    }
}

/// Samba closes half a file, and goes on with `sequel`.
fn assert_half_conflicts(studio: &Studio, a: &Workstation, b: &Workstation, sequel: &str) {
    share(b, a, ["p/f"]);
    let steps = format!(
        "client.send(b'hello'); get(0); file = begin(0, b'half'); {sequel}; open(here + '/p/f')"
    );
    as_samba(&Gateway { folder: studio.scratch(), port: 0 }, a, b, &steps);
    a.wait_for_status("open_files", 0);
    assert_told(a, "may be unfinished");
    sync(a, b);
    assert_eq!(both(b, "p/f"), ["v1", "half"]);
}

/// A fork has the file until `steps` are over, so the release comes as late as on a busy machine.
fn closing_unwatched(steps: &str) -> String {
    format!(
        "held = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[file], cwd='/')
os.close(file); {steps}; held.communicate()"
    )
}

#[test]
fn w60_a_close_after_which_samba_answers_in_another_share_is_a_conflict() {
    let (studio, a, b) = Studio::pair();
    let sequel = closing_unwatched("os.chdir('/usr'); client.send(bytes(208))");
    assert_half_conflicts(&studio, &a, &b, &sequel);
}

/// The mount may see it leave in time, and then knows that the half is unfinished.
#[test]
fn w60_nor_is_the_half_the_version_if_its_release_is_prompt() {
    let sequel = "os.chdir('/usr'); client.send(bytes(208)); await_verdict()";
    let (gateway, _studio, a, b) = Gateway::up();
    close_a_half(&gateway, &a, &b, sequel);
    assert_eq!(b.text("p/f"), "v1");
    assert_told(
        &a,
        if b.conflicts().is_empty() { "was left unfinished" } else { "may be unfinished" },
    );
}

#[test]
fn w60_so_is_one_after_which_it_leaves_and_comes_back_unwatched() {
    let (studio, a, b) = Studio::pair();
    let sequel = closing_unwatched("os.chdir('/usr'); client.send(bytes(208)); os.chdir(here)");
    assert_half_conflicts(&studio, &a, &b, &sequel);
}

#[test]
fn w60_so_is_one_after_which_it_leaves_if_linux_will_not_lend_its_sockets() {
    let (_program, studio, a, b) = with_preloaded(include_str!("no_pidfd_getfd.c"));
    assert_half_conflicts(&studio, &a, &b, &closing_unwatched("os.chdir('/')"));
}

#[test]
fn w60_an_answer_counts_if_samba_makes_another_request_before_it_leaves_unwatched() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let sequel = "client.send(bytes(180)); os.listdir(); client.send(bytes(500)); os.chdir('/')";
    let steps = format!(
        "client.send(b'hello'); get(0); file = begin(0, b'whole'); {}",
        closing_unwatched(sequel)
    );
    as_samba(&Gateway { folder: studio.scratch(), port: 0 }, &a, &b, &steps);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(story(&b, "p/f"), ["v1", "whole"]);
}

#[test]
fn f11_o162_a_samba_that_the_mount_may_not_inspect_is_refused() {
    let (studio, a, _program) = crate::cut_short::inspection::blind();
    let note = "'user.DosStream.note:$DATA'";
    let set = format!("import os; os.setxattr('p/f', {note}, b'approved')");
    succeed(Command::new("python3").args(["-c", &set]).current_dir(&a.mount));
    let steps = format!(
        "for call in (lambda: os.chdir(here), lambda: open('p/f'), lambda: open('p/f', 'a'), lambda: open('p/new', 'w'),
             lambda: os.removexattr('p/f', {note}), lambda: os.unlink('p/f')):
    try: call(); print('allowed')
    except PermissionError: pass"
    );
    assert_eq!(as_samba(&Gateway { folder: studio.scratch(), port: 0 }, &a, &a, &steps), "");
    assert_told(&a, "may not inspect Samba");
    assert!(has_note(&a, "p/f"));
}

#[test]
fn f10_a_replacement_in_two_opens_is_one_save() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/cut", "p/good", "p/stale", "p/empty"]);
    let steps = "ann = Client(ANN); ann.get('stale'); colleague('printf work > stale')
def begin(name): ann.delete(name); ann.open(name, WRITE, CREATE).close(); return ann.open(name, WRITE)
for name in 'good', 'stale': file = begin(name); file.write(b'mine'); file.close()
ann.delete('empty'); ann.open('empty', WRITE, CREATE).close()
begin('cut').write(b'half'); ann.drop()";
    gateway.play(&a, &b, steps);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!([b.text("p/cut"), b.text("p/empty")], ["v1", ""]);
    assert_eq!(story(&b, "p/good"), ["v1", "mine"]);
    assert_eq!(both(&b, "p/stale"), ["work", "mine"]);
}

#[test]
fn f31_an_answered_emptying_outlasts_a_lost_second_open_that_wrote_nothing() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/queue"]);
    let steps = "ann = Client(ANN); ann.get('queue'); ann.put('queue', b'')
ann.open('queue', WRITE); ann.drop()";
    gateway.play(&a, &b, steps);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(story(&b, "p/queue"), ["v1", ""]);
    assert!(a.status()["notices"].to_string().contains("connection was lost"));
}

#[test]
fn f32_an_emptying_that_is_never_filled_goes_with_the_marker_after_it() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/queue"]);
    let steps = "ann = Client(ANN); ann.get('queue'); ann.put('queue', b'')
ann.open('go', WRITE, CREATE).close(); held = ann.open('queue', WRITE)
colleague('timeout 60 sh -c \"until [ -e go -a ! -s queue ]; do sleep 0.1; done; echo > seen\"')";
    gateway.play(&a, &b, steps);
    assert!(b.path("p/seen").exists());
}

#[test]
fn f32_a_replacement_in_two_opens_is_one_save_though_other_names_are_made_between() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/cut"]);
    let steps = "ann = Client(ANN); ann.get('cut'); ann.delete('cut')
for name in 'cut', 'new.doc', 'new.mov': ann.open(name, WRITE, CREATE).close()
ann.get('new.doc'); ann.open('cut', WRITE).write(b'half'); ann.drop()";
    gateway.play(&a, &b, steps);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!([b.text("p/cut"), b.text("p/new.doc")], ["v1", ""]);
}

#[test]
fn f12_a_new_file_can_be_saved_again_while_it_is_being_read() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/other"]);
    let steps = "ann = Client(ANN); file = ann.open('f', WRITE, CREATE); file.write(b'first')
reader = ann.open('f'); reader.read(0, 5); file.close(); ann.put('f', b'second')";
    gateway.play(&a, &b, steps);
    assert_eq!(b.text("p/f"), "second");
}

#[test]
fn f16_a_watcher_of_write_times_hears_of_a_colleagues_save() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/other"]);
    let steps = "from smbprotocol.change_notify import FileSystemWatcher
colleague('echo > f'); ann = Client(ANN); ann.get('f'); watcher = FileSystemWatcher(ann.open('', 1, options=1)); watcher.start(0x10)
def is_heard(): colleague('echo >> f'); return watcher.response_event.wait(0.5)
print(any(is_heard() for _ in range(60)) and watcher.result[0]['file_name'].get_value())";
    assert_eq!(gateway.play(&a, &b, steps), "f\n");
}

#[test]
fn f17_a_listing_goes_on_past_a_name_that_is_not_utf8() {
    let (gateway, _studio, a, b) = Gateway::up();
    b.shell(r"mkdir p; cd p; touch first $(printf 'g\351x') last");
    sync(&b, &a);
    let listed = succeed(&mut gateway.client(ANN, "ls p/*"));
    assert!(listed.contains("first") && listed.contains("last"), "{listed}");
}

#[test]
fn f17_and_such_a_file_can_be_listed_read_saved_and_renamed() {
    let (gateway, _studio, a, b) = Gateway::up();
    b.shell(r"mkdir -p p/$(printf '\377'); cd p/*; printf v1 > $(printf 'g\351x')");
    sync(&b, &a);
    let listed = succeed(&mut gateway.client(ANN, "ls p/\u{10feff}/*"));
    assert!(listed.contains("g\u{10fee9}x"), "{listed}");
    let path = "p/\u{10feff}/g\u{10fee9}x";
    assert_eq!(gateway.get(ANN, path), b"v1");
    gateway.save(ANN, "v2", &format!("get {path} fetched; put edited {path}"));
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert_eq!(b.shell(r"cd p/*; cat $(printf 'g\351x'); printf v3 | tee g*"), "v2v3");
    sync(&b, &a);
    assert_eq!(gateway.get(ANN, path), b"v3");
    gateway.save(ANN, "", &format!("rename {path} p/plain"));
    sync(&a, &b);
    assert_eq!(b.text("p/plain"), "v3");
}

#[test]
fn f20_a_rename_that_leaves_no_room_for_the_forks_name_fails_whole_or_succeeds() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/forked", "p/plain"]);
    let steps = "ann = Client(ANN); ann.put('forked:AFP_Resource', b'fork')
try: ann.rename('forked', 'f' * 254)
except exceptions.SMBResponseException: print(ann.get('forked:AFP_Resource'))
ann.rename('plain', 'p' * 255); ann.delete('p' * 255)";
    assert_eq!(gateway.play(&a, &b, steps), "b'fork'\n");
    assert_eq!(names_in(b.path("p")), ["._forked", "forked"]);
}

#[test]
fn known_bug_u34_stale_saves_through_one_smbdelete_name_also_conflict_there() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/g", "p/h"]);
    let steps = "ann = Client(ANN); [ann.get(it) for it in 'fgh']; colleague('printf work | tee f g > h')
for name in 'fgh':
    ann.put(name + '.sb-1', b'mine'); ann.rename(name, '.smbdeleteAAA1'); ann.rename(name + '.sb-1', name); ann.delete('.smbdeleteAAA1')";
    gateway.play(&a, &b, steps);
    assert_eq!(["p/f", "p/g", "p/h"].map(|it| both(&b, it)), [["work", "mine"]; 3]);
    assert!(b.conflicts().iter().any(|it| it.to_string().contains(".smbdelete")));
}

#[test]
fn f11_each_of_a_machines_readers_gets_the_size_of_the_bytes_that_it_reads() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); reader, writer = ann.open('f'), ann.open('f', WRITE, OVERWRITE); writer.write(b'n')
for file in reader, writer, ann.open('f'), reader: print(ann.size(file), file.read(0, 1))
writer.close(); print(ann.size(reader))";
    assert_eq!(gateway.play(&a, &b, steps), "2 b'v'\n1 b'n'\n1 b'n'\n2 b'v'\n2\n");
}

#[test]
fn u13_a_replacement_in_place_is_answered_only_after_its_commit() {
    let (gateway, studio, a, b) =
        Gateway::up_with(&["--wait-for-hub=saves", "--upload-limit=50mbit"]);
    share(&b, &a, ["p/f"]);
    let edited = random_bytes(1, 20 * MIB);
    gateway.save(ANN, &edited, "get p/f fetched; put edited p/f");
    studio.kill(&[&a.name]).unwrap();
    b.sync();
    assert!(b.read("p/f") == edited);
}

#[test]
fn u13_w60_so_one_that_samba_never_answers_is_put_back() {
    let (_gateway, studio, a, b) = Gateway::up_with(&["--wait-for-hub=saves"]);
    assert_half_conflicts(&studio, &a, &b, &closing_unwatched("os.chdir('/')"));
}

#[test]
fn u13_w60_one_that_no_client_has_closed_is_never_the_version() {
    let (gateway, studio, a, b) = Gateway::up_with(&["--wait-for-hub=saves"]);
    share(&b, &a, ["p/g"]);
    let settings = gateway.folder.join("smb.conf");
    let steps = format!(
        "ann = Client(ANN); ann.get('g'); ann.open('g', WRITE, OVERWRITE).write(b'half')
subprocess.run(['smbcontrol', '-s', {settings:?}, 'smbd', 'close-share', 'rushes'], check=True)
import json, time
while json.loads(subprocess.check_output([rushes, 'status', here, '--json']))['open_files']: time.sleep(0.1)"
    );
    gateway.play(&a, &b, &steps);
    // Samba has read the start of another request, and the link has then fallen silent.
    let silent = "far = listener.accept()[0]; far.send(b'start'); client.recv(5)
import time; time.sleep(5.5); os.close(file); os.chdir('/')";
    assert_half_conflicts(&studio, &a, &b, silent);
    for file in ["p/f", "p/g"] {
        assert_eq!(both(&b, file), ["v1", "half"]);
        assert!(!story(&b, file).contains(&"half".into()), "half of {file} has been the version");
    }
}

#[test]
#[should_panic(expected = "the half has been the version")]
fn known_bug_u13_nor_is_it_if_samba_has_just_read_another_request() {
    let (_gateway, studio, a, b) = Gateway::up_with(&["--wait-for-hub=saves"]);
    let busy = "far = listener.accept()[0]; far.send(b'next'); client.recv(4)";
    assert_half_conflicts(
        &studio,
        &a,
        &b,
        &format!("{busy}\n{}", closing_unwatched("os.chdir('/')")),
    );
    assert!(!story(&b, "p/f").contains(&"half".into()), "the half has been the version");
}

#[test]
fn known_bug_u28_a_watch_of_a_tree_hears_nothing_from_a_folder_that_was_never_listed() {
    let (gateway, _studio, a, b) = Gateway::up();
    b.shell("mkdir -p p/below; cd p/below; touch $(seq -f f%g 400)");
    share(&b, &a, ["p/f"]);
    let steps = "from smbprotocol.change_notify import FileSystemWatcher
ann = Client(ANN); watcher = FileSystemWatcher(ann.open('', 1, options=1)); watcher.start(1, flags=1)
def is_heard(name): colleague(f'echo > below/{name}'); colleague(f'echo > {name}'); return watcher.response_event.wait(0.5)
print(any(map(is_heard, range(60))), 'below' in watcher.result[0]['file_name'].get_value())";
    assert_eq!(gateway.play(&a, &b, steps), "True False\n");
}

#[test]
fn u28_a_watch_of_a_tree_hears_of_changes_in_the_folders_below() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f", "p/below/deep/f"]);
    succeed(&mut gateway.client(ANN, "ls p/below/*; ls p/below/deep/*"));
    let watcher = gateway.watch("p");
    // It does not say when its watch has begun.
    wait_until("the client hears of a save", || {
        b.shell("date +%N >> p/below/deep/f");
        sync(&b, &a);
        watcher.lines.try_iter().any(|it| it == r"0003 below\deep\f")
    });
    let long = "n".repeat(250);
    for (script, line) in [
        ("echo > below/new", r"0001 below\new"),
        ("mv below/new below/deep/moved", r" below\deep\moved"),
        ("rm below/deep/moved", r"0002 below\deep\moved"),
        ("mkdir below/d", r"0001 below\d"),
        ("rmdir below/d", r"0002 below\d"),
        (&format!("echo > below/deep/{long}"), r"0003 below\deep"),
    ] {
        b.shell(&format!("cd p; {script}"));
        b.sync();
        wait_until(line, || watcher.lines.try_iter().any(|it| it.ends_with(line)));
    }
    assert_eq!(names_in(a.path("p")), ["below", "f"]);
}

#[test]
fn u4_a_stale_save_conflicts_after_a_preview() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); stale = ann.get('f'); colleague('printf work > f')
ann.get('f'); ann.put('f', stale + b'!'); sync()";
    gateway.play(&a, &b, steps);
    sync(&a, &b);
    assert_eq!(both(&b, "p/f"), ["work", "v1!"]);
}

#[test]
fn f35_offline_a_file_below_an_unvisited_folder_is_not_said_to_be_missing() {
    let (gateway, studio, a, b) = Gateway::up();
    b.shell("mkdir -p p/plates/a; cd p/plates; touch $(seq 400) a/f");
    sync(&b, &a);
    studio.go_offline(&a);
    let said = gateway.client(ANN, "get p/plates/a/f fetched").output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("ACCESS_DENIED opening"), "{said:?}");
    studio.go_online(&a);
    assert_eq!(gateway.get(ANN, "p/plates/a/f"), b"");
}

#[test]
fn o140_a_stale_saves_fork_conflicts_with_its_data() {
    let (gateway, _studio, a, b) = Gateway::up();
    share(&b, &a, ["p/f"]);
    let steps = "ann = Client(ANN); ann.put('f:AFP_Resource', b'first'); ann.get('f'); colleague('printf work > f')
file = ann.open('f', WRITE, OVERWRITE); file.write(b'stale'); ann.put('f:AFP_Resource', b'stale'); file.close()";
    gateway.play(&a, &b, steps);
    assert_eq!(both(&b, "p/f"), ["work", "stale"]);
    let [kept, side] = both(&b, "p/._f");
    assert!(kept.ends_with("first") && side.ends_with("stale"));
}
