//! Files that programs saved in the bare mount point, between a dead mount and the next.
//!
//! Only root can mount over a dead mount. For anyone else the folder is bare while `fusermount3` runs,
//! and it must be writable then. So what has landed there is moved into the drive.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rushes_workstation::Workstation;

const INTERVAL: Duration = Duration::from_millis(200);
const SUFFIX: &str = " (saved while the drive was mounted again)";

/// `bare` is the folder that the drive now hides at `folder`.
pub(crate) fn rescue(workstation: Workstation, bare: File, folder: PathBuf) {
    let rescue = move || {
        let hidden = PathBuf::from(format!("/proc/{}/fd/{}", std::process::id(), bare.as_raw_fd()));
        if is_empty(&hidden) {
            return;
        }
        workstation.with_drive(|drive, now| drive.tell_of_strays(now));
        while !is_empty(&hidden) {
            if let Err(error) = move_all(&hidden, &folder) {
                tracing::debug!("files stay under the drive for now: {error}");
            }
            std::thread::sleep(INTERVAL);
        }
    };
    std::thread::Builder::new().name("strays".into()).spawn(rescue).ok();
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut it| it.next().is_none())
}

/// Only other processes touch `to`: a thread that waited for its own mount would outlast a crash.
fn move_all(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, kind) = (entry.path(), entry.file_type()?);
        let mut other_name = entry.file_name();
        other_name.push(SUFFIX);
        for target in [to.join(entry.file_name()), to.join(other_name)] {
            if kind.is_dir() && run(Command::new("mkdir").arg("-p").arg(&target))? {
                move_all(&source, &target)?;
                fs::remove_dir(&source).ok();
                break;
            } else if !(kind.is_dir() || kind.is_file() && may_have_writer(&source)) {
                run(Command::new("mv").arg("-nT").args([&source, &target]))?;
            }
        }
    }
    Ok(())
}

fn run(command: &mut Command) -> io::Result<bool> {
    Ok(command.stdin(Stdio::null()).stderr(Stdio::null()).status()?.success())
}

/// Linux gives no lease to read while a file is open to write. Some file systems give none at all.
#[allow(unsafe_code)]
fn may_have_writer(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return true };
    const F_SETSIG: i32 = 10;
    // SAFETY: both take only numbers. An open that breaks the lease sends a signal that is ignored.
    let leased = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG);
        libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK)
    };
    nix::Error::result(leased) == Err(nix::Error::EAGAIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strays_replace_nothing_and_wait_for_their_writers() {
        let [bare, drive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (bare, drive) = (bare.path(), drive.path());
        [bare, drive].iter().for_each(|it| fs::create_dir(it.join("out")).unwrap());
        fs::write(drive.join("out/taken"), "theirs").unwrap();
        fs::write(bare.join("out/taken"), "stray").unwrap();
        let mut writer = File::create(bare.join("out/open")).unwrap();
        move_all(bare, drive).unwrap();
        assert!(!drive.join("out/open").exists());

        io::Write::write_all(&mut writer, b"late").unwrap();
        drop(writer);
        while !is_empty(bare) {
            move_all(bare, drive).unwrap();
        }
        let text = |name: &str| fs::read_to_string(drive.join("out").join(name)).unwrap();
        let names = ["taken", &format!("taken{SUFFIX}"), "open"];
        assert_eq!(names.map(text), ["theirs", "stray", "late"]);
    }
}
