//! Whole frames that the kernel serves by itself, unseen by the mount.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;

use crate::mounting::in_own_namespace;
use crate::support::*;

const FRAME_BYTES: u64 = 2 * MIB + 12_345;
const FRAMES: u64 = 10;

/// Ann's mount passes streams however slow, as a test's are.
fn pair() -> (Studio, Workstation, Workstation) {
    let spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let studio = Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--passthrough=all"]));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    b.shell("mkdir p");
    (studio, a, b)
}

struct Frame {
    name: String,
    bytes: Vec<u8>,
}

/// Each frame ends in a hole and a few bytes.
fn render(on: &Workstation, shot: u64) -> Vec<Frame> {
    Vec::from_iter((0..FRAMES).map(|number| {
        let (name, mut bytes) =
            (format!("p/{shot}-shot.{number:04}.dpx"), random_bytes(shot << 8 | number, MIB));
        let file = File::create(on.path(&name)).unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        file.write_all_at(&[7], FRAME_BYTES - 1).unwrap();
        bytes.resize(FRAME_BYTES as usize - 1, 0);
        bytes.push(7);
        Frame { name, bytes }
    }))
}

/// Plays Bob's new shots at Ann's until one frame is all in memory before it has been read.
fn play_until_passed(a: &Workstation, b: &Workstation, shots: &mut u64) -> (Frame, File) {
    wait_for("a frame is passed", || {
        *shots += 1;
        let frames = render(b, *shots);
        b.rushes(&["sync", "--archived"]);
        a.sync();
        frames.into_iter().find_map(|frame| {
            let (mut file, mut bytes) = (File::open(a.path(&frame.name)).unwrap(), Vec::new());
            let is_passed = Mapping::new(&file, frame.bytes.len()).is_all_in_memory();
            file.read_to_end(&mut bytes).unwrap();
            assert!(bytes == frame.bytes, "{}", frame.name);
            is_passed.then_some((frame, file))
        })
    })
}

#[test]
fn a_passed_frame_keeps_its_bytes_and_its_file_stays_open_to_all() {
    let ((studio, a, b), shots) = (pair(), &mut 0);
    let (Frame { name, bytes }, file) = play_until_passed(&a, &b, shots);
    let mapping = Mapping::new(&file, bytes.len());
    let copy = studio.scratch().join("copy");
    for command in [
        "cp $F $L",
        "dd if=$F of=$L bs=1M iflag=direct",
        "python3 -c \"import shutil; shutil.copyfile('$F', '$L')\"",
    ] {
        a.shell(&format!("F={name}; L={}; {command}", copy.display()));
        assert!(fs::read(&copy).unwrap() == bytes, "{command}");
    }
    let watcher = Watcher::inotifywait(&a.mount, &[&name]);
    b.write(&name, "repainted");
    sync(&b, &a);
    watcher.until("CLOSE_WRITE");
    assert_eq!(a.text(&name), "repainted");

    let (other, _held) = play_until_passed(&a, &b, shots);
    a.shell(&format!("echo -n more >> {}", other.name));
    assert!(a.read(&other.name) == [&other.bytes[..], b"more"].concat());

    let mut start = vec![0; MIB as usize];
    file.read_exact_at(&mut start, 0).unwrap();
    drop(file);
    play_until_passed(&a, &b, shots);
    assert!(bytes.starts_with(&start) && mapping.bytes() == bytes);
}

#[test]
fn an_unseen_read_gives_a_base_and_buys_no_silence() {
    let ((_studio, a, b), shots) = (pair(), &mut 0);
    let [outdated, current] = [(); 2].map(|()| play_until_passed(&a, &b, shots).0.name);
    a.write(&current, "ann");
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(quietness(&b), [false]);

    // Without a base of its own, the player would go by what its user has loaded since.
    b.write(&outdated, "bob");
    sync(&b, &a);
    a.shell(&format!("cat {outdated}"));
    a.write(&outdated, "ann");
    converge(&a, &b);
    assert_conflict(&[&a, &b], &outdated, "bob", &["ann"]);
}

#[test]
fn an_ordinary_users_mount_has_the_service_name_its_frames() {
    let (studio, a, b) = pair();
    render(&b, 1);
    b.rushes(&["sync", "--archived"]);
    studio.stop(&[&a.name]).unwrap();
    // As systemd does for the package's socket.
    let listener = "import os, socket
s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); os.umask(0)
s.bind('/run/new'); s.listen(); os.rename('/run/new', '/run/rushes-passthrough')
c = s.accept()[0]; os.dup2(c.fileno(), 0)
os.execvp('setpriv', 'setpriv --reuid bin --inh-caps +sys_admin --ambient-caps +sys_admin ./rushes serve-backings'.split())";
    // A mapping that was passed is of shared memory.
    let player = "import glob, hashlib, mmap, sys
def is_passed(name):
    with open(name, 'rb') as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as bytes:
        hashlib.md5(bytes)
        return int(open('/proc/self/status').read().split('RssShmem:')[1].split()[0]) > 2000
sys.exit(not any(map(is_passed, sorted(glob.glob('drive/p/*')))))";
    let script = format!(
        "mount -t tmpfs none /mnt; cp -a {data} /mnt/data; mkdir /mnt/drive; chown -R daemon: /mnt
         mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse; mount -t tmpfs none /run
         touch /mnt/rushes; mount --bind {RUSHES} /mnt/rushes; cd /mnt
         user='setpriv --reuid daemon --regid daemon --clear-groups'
         /usr/bin/python3 -c \"$0\" & service=$!
         until [ -e /run/rushes-passthrough ]; do kill -0 $service; sleep 0.05; done
         $user ./rushes mount drive --data data --cache 64MiB --passthrough all >&2 & pid=$!
         trap 'kill -9 $pid $service || true' EXIT
         until $user test -d drive/p; do kill -0 $pid; sleep 0.1; done
         for play in $(seq 50); do $user /usr/bin/python3 -c \"$1\" && echo passed && break; done
         kill $pid; wait $pid; wait $service",
        data = a.data.display(),
    );
    assert_eq!(succeed(in_own_namespace(&script).args([listener, player])), "passed\n");
}

#[test]
fn y28_an_ordinary_users_mount_goes_on_passing_frames_after_a_restart_in_playback() {
    let (studio, a, b) = pair();
    (1..3).for_each(|shot| drop(render(&b, shot)));
    b.rushes(&["sync", "--archived"]);
    studio.stop(&[&a.name]).unwrap();
    let listener = "import os, socket, subprocess
s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); os.umask(0)
s.bind('/run/new'); s.listen(); os.rename('/run/new', '/run/rushes-passthrough')
while True:
    with s.accept()[0] as c: subprocess.Popen('setpriv --reuid bin --inh-caps +sys_admin --ambient-caps +sys_admin ./rushes serve-backings'.split(), stdin=c, stdout=2)";
    let player = "import glob, hashlib, mmap, subprocess
def passed_frame(shot):
    for name in sorted(glob.glob(f'drive/p/{shot}-*')) * 50:
        with open(name, 'rb') as file: bytes = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        hashlib.md5(bytes)
        if int(open('/proc/self/status').read().split('RssShmem:')[1].split()[0]) > 2000: return name, bytes
        bytes.close()
    raise SystemExit(f'no frame of shot {shot} was passed')
name, held = passed_frame(1)
subprocess.run(['./rushes', 'restart', 'drive'], check=True, stdout=2)
with open(name, 'rb') as again: assert again.read() == held[:]
held.close()
passed_frame(2)";
    let script = format!(
        "mount -t tmpfs none /mnt; cp -a {data} /mnt/data; mkdir /mnt/drive; chown -R daemon: /mnt
         mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse; mount -t tmpfs none /run
         touch /mnt/rushes; mount --bind {RUSHES} /mnt/rushes; cd /mnt
         user='setpriv --reuid daemon --regid daemon --clear-groups'
         /usr/bin/python3 -c \"$0\" >&2 & service=$!
         until [ -e /run/rushes-passthrough ]; do kill -0 $service; sleep 0.05; done
         $user ./rushes mount drive --data data --cache 64MiB --passthrough all >&2 & pid=$!
         trap 'kill -9 $pid $service || true' EXIT
         until $user test -d drive/p; do kill -0 $pid; sleep 0.1; done
         $user /usr/bin/python3 -c \"$1\"
         kill $pid; wait $pid",
        data = a.data.display(),
    );
    succeed(in_own_namespace(&script).args([listener, player]));
}
