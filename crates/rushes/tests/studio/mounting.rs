//! Mounting and unmounting, and what the mount does for processes on its own machine.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::process::Command;

use nix::fcntl::{FcntlArg, fcntl};

use crate::support::*;

fn alone() -> (Studio, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    (studio, a)
}

fn is_mounted(workstation: &Workstation) -> bool {
    let mounts = fs::read_to_string("/proc/self/mounts").unwrap();
    mounts.contains(&format!(" {} fuse", workstation.mount.display()))
}

/// Runs a script that may mount things without anyone else seeing them.
pub fn in_own_namespace(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--mount", "bash", "-euc", script]);
    command
}

#[test]
fn a_clean_stop_unmounts_even_while_in_use_and_a_start_replaces_a_dead_mount() {
    let (studio, a) = alone();
    let mut program = studio.program();
    let file = program.open(a.path("f"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    program.write(file, "still open").unwrap();
    studio.stop(&[&a.name]).unwrap();
    assert!(!is_mounted(&a));
    studio.start(&[&a.name]).unwrap();
    assert_eq!(a.text("f"), "still open");

    studio.kill(&[&a.name]).unwrap();
    assert_eq!(errno(File::create(a.path("g"))), libc::ENOTCONN);
    let mut mount = rushes(&["mount", "--cache", "64MiB", "--data"]);
    mount.arg(&a.data).arg(&a.mount);
    let mut mount = studio.spawn_on(&studio.node(&a.name).unwrap(), &mut mount, "again").unwrap();
    wait_until("the drive is back", || fs::read(a.path("f")).is_ok());

    succeed(Command::new("umount").arg(&a.mount));
    assert!(wait_for("the workstation ends", || mount.try_wait().unwrap()).success());
    assert!(!is_mounted(&a));
}

#[test]
fn a_mount_that_cannot_be_made_says_why() {
    let (studio, a) = alone();
    let mount_on = |folder| fail(rushes(&["mount", "--data"]).arg(&a.data).arg(folder));
    assert!(mount_on(a.mount.clone()).contains("already mounted"));
    studio.stop(&[&a.name]).unwrap();

    let scratch = studio.scratch();
    fs::write(scratch.join("file"), "").unwrap();
    assert!(mount_on(scratch.clone()).contains("not empty"));
    assert!(mount_on(scratch.join("file")).contains("choose another"));

    let (mount, data) = (a.mount.display(), a.data.display());
    // An empty /dev, but for /dev/shm, where the studio may be.
    let script = format!(
        "mount --rbind /dev/shm /mnt; mount -t tmpfs none /dev; mkdir /dev/shm
         mount --rbind /mnt /dev/shm; {RUSHES} mount {mount} --data {data}"
    );
    let complaint = fail(&mut in_own_namespace(&script));
    assert!(complaint.contains("/dev/fuse") && complaint.contains("modprobe"), "{complaint}");
}

#[test]
fn an_ordinary_user_mounts_through_fusermount_and_has_the_drive_alone() {
    let (studio, a) = alone();
    a.write("f", "from root\n");
    a.sync();
    studio.stop(&[&a.name]).unwrap();
    // A home for the user, and a FUSE device with the mode that distributions give it.
    let script = format!(
        "mount -t tmpfs none /mnt; cp -a {data} /mnt/data; mkdir /mnt/drive; chown -R daemon: /mnt
         mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse
         touch /mnt/rushes; mount --bind {RUSHES} /mnt/rushes; cd /mnt
         user='setpriv --reuid daemon --regid daemon --clear-groups'
         start() {{
             $user ./rushes mount drive --data data --cache 64MiB >&2 & pid=$!
             until $user cat drive/f 2>/dev/null; do kill -0 $pid; sleep 0.1; done
         }}
         trap 'kill -9 $pid || true' EXIT
         start
         $user /usr/bin/python3 -c 'import ctypes; ctypes.CDLL(None).prctl({hide}, 0); \
             open(\"drive/f\", \"w\")' 2>&1 | grep -o 'not permitted'
         $user cat drive/f
         $user sh -c 'echo from the user > drive/f; chmod 444 drive/f; ! echo no > drive/f'
         $user stat -c %U drive/f
         coproc WATCH {{ exec $user inotifywait -t 60 -e close_write --format %f drive 2>&1; }}
         exec 7<&${{WATCH[0]}}; read <&7; read <&7
         $user ./rushes restore drive/f --version 1 >&2; cat <&7
         $user ./rushes restore drive/f --version 2 >&2
         ls drive 2>/dev/null || echo root is kept out
         kill -9 $pid; wait $pid || true; start
         kill $pid; wait $pid; grep -c /mnt/drive /proc/self/mounts || true",
        data = a.data.display(),
        hide = libc::PR_SET_DUMPABLE
    );
    let said = succeed(&mut in_own_namespace(&script));
    assert_eq!(
        said,
        "from root\nnot permitted\nfrom root\ndaemon\nf\nroot is kept out\nfrom the user\n0\n"
    );
}

/// Each child closes the descriptor inside `execve`, where part of its `/proc` cannot be read.
#[test]
fn a_writer_can_start_programs_from_the_drive() {
    let (_studio, a) = alone();
    fs::copy("/bin/echo", a.path("echo")).unwrap();
    fs::set_permissions(a.path("echo"), fs::Permissions::from_mode(0o755)).unwrap();
    let log = File::create(a.path("log")).unwrap();
    std::thread::scope(|scope| {
        for offset in 0..8 {
            let (log, echo) = (&log, a.path("echo"));
            scope.spawn(move || {
                log.write_all_at(b"x", offset).unwrap();
                let run = || Command::new(&echo).arg("hello").output().ok();
                assert_eq!(wait_for("the copy's descriptor has gone", run).stdout, b"hello\n");
            });
        }
    });
    drop(log);
    a.sync();
    assert_eq!((a.text("log"), a.history("log").len()), ("xxxxxxxx".into(), 1));
}

#[test]
fn a_file_is_truncated_by_path_and_reopened_by_descriptor() {
    let (_studio, a) = alone();
    a.write("f", "0123456789");
    let held = File::open(a.path("f")).unwrap();
    nix::unistd::truncate(&a.path("f"), 4).unwrap();
    assert_eq!(a.text("f"), "0123");
    let reopened = |file: &File| format!("/proc/self/fd/{}", file.as_raw_fd());
    assert_eq!(fs::read_to_string(reopened(&held)).unwrap(), "0123456789");
    assert_eq!(errno(fs::write(reopened(&held), "under the reader")), libc::ESTALE);

    let path_only = File::options().read(true).custom_flags(libc::O_PATH).open(a.path("f"));
    fs::write(reopened(path_only.as_ref().unwrap()), "rewritten").unwrap();
    assert_eq!(a.text("f"), "rewritten");
}

#[test]
fn a_wait_for_a_lock_ends_with_the_lock_or_with_a_signal() {
    let (_studio, a) = alone();
    a.write("f", "");
    let said = a.shell(
        "exec 3<f; flock 3
         timeout 0.3 flock f true 3<&- || echo interrupted
         flock f echo granted 3<&- & sleep 0.3
         echo closing; exec 3<&-; wait",
    );
    assert_eq!(said, "interrupted\nclosing\ngranted\n");
}

/// The kernel reports that a file is closed only after `close` has returned.
#[test]
fn a_lock_is_free_as_soon_as_its_file_is_closed() {
    let (_studio, a) = alone();
    a.write("f", "");
    let whole_file = libc::flock {
        l_type: libc::F_WRLCK as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    for _ in 0..200 {
        let [first, second] =
            [(); 2].map(|()| File::options().write(true).open(a.path("f")).unwrap());
        first.try_lock().unwrap();
        fcntl(&first, FcntlArg::F_OFD_SETLK(&whole_file)).unwrap();
        assert!(second.try_lock().is_err());
        assert_eq!(fcntl(&second, FcntlArg::F_OFD_SETLK(&whole_file)), Err(nix::Error::EAGAIN));
    }
}

/// Runs the script as a user who did not mount the drive.
fn as_another_user(script: &str) -> String {
    let mut spec = Studio::spec(&[("soho", 1)]);
    spec.mount_arguments.push("--allow-other".into());
    let studio = Studio::up(&spec);
    let a = studio.workstation("soho-1");
    a.shell("mkdir -p p/d; cd p; echo v1 > d/f; chmod 640 d/f; chmod 750 d");
    a.shell(&format!(
        "cd p; setpriv --reuid=daemon --regid=daemon --clear-groups sh -ec '{script}'"
    ))
}

#[test]
fn w66_another_user_can_copy_files_and_folders_with_their_modes() {
    let said = as_another_user(
        "cp -a d e; cp -p d/f g; sed -i s/1/2/ g 2>&1; chmod 604 d/f; stat -c %a:%u e e/f g d/f",
    );
    assert_eq!(said, "750:0\n640:0\n640:0\n604:0\n");
}

#[test]
#[should_panic(expected = "Operation not permitted")]
fn known_bug_w66_and_can_install_one() {
    assert_eq!(as_another_user("install -m 755 d/f g; stat -c %a g"), "755\n");
}

#[test]
fn w77_a_file_that_is_being_replaced_keeps_its_link_until_the_rename_is_answered() {
    let studio = Studio::up_after(&Studio::spec(&[("soho", 1)]), |lab| {
        give_own_disk(lab, "soho-1");
        Ok(())
    });
    let (a, node) = (studio.workstation("soho-1"), studio.node("soho-1").unwrap());
    a.write("p/f", "old");
    a.write("p/g", "new");
    a.sync();
    // The rename waits for its sync while the workstation's own disk is frozen.
    let said = a.shell(&format!(
        "exec 3< p/f; disk='{}'; links() {{ stat --cached=never -Lc %h /dev/fd/3; }}
        mountpoint -q $disk; fsfreeze -f $disk; mv p/g p/f & sleep 1
        links || true; fsfreeze -u $disk; wait; links",
        node.disk().display()
    ));
    assert_eq!(said, "1\n0\n");
}

#[test]
fn w78_a_listing_can_go_back_and_then_forward_again() {
    let (_studio, a) = alone();
    let said = a.shell(
        r#"mkdir p; cd p; seq -f %0250g 300 | xargs touch
        perl -e 'opendir D, "."; $start = telldir D; readdir D for 1..280; $far = telldir D;
            print scalar readdir D; seekdir D, $start; readdir D; seekdir D, $far; print scalar readdir D'"#,
    );
    assert_eq!(said, format!("{:0250}", 279).repeat(2));
}

#[test]
fn w80_a_listing_ends_though_each_name_is_renamed_to_a_later_one() {
    let (_studio, a) = alone();
    a.write("p/a", "");
    let mut renames = 0;
    for entry in fs::read_dir(a.path("p")).unwrap().take(10) {
        renames += 1;
        fs::rename(entry.unwrap().path(), a.path(format!("p/z{renames:02}"))).unwrap();
    }
    assert_eq!(renames, 1, "the listing goes on");
}

#[test]
fn w80_it_still_has_every_name_that_was_there_and_a_rewind_shows_the_new_ones() {
    let (_studio, a) = alone();
    // The last name is saved as `tar` would, and is tried in another case.
    let said = a.shell(
        r#"mkdir p; cd p; seq -f %0250g 300 | xargs touch z
        perl -e 'opendir D, "."; readdir D; system "seq -f x%g 300 | xargs touch; mkdir Z; rm z; touch z";
            print scalar(() = readdir D), " "; rewinddir D; print scalar(() = readdir D)'"#,
    );
    assert_eq!(said, "302 603");
}
