//! The machine's side of a mount: the FUSE device, and the folder that the drive appears in.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use rustix::thread::{CapabilitySet, capabilities};

const FUSE_DEVICE: &str = "/dev/fuse";
/// In the data folder. It says which mount was last made from there.
const MOUNTED_FILE: &str = "mounted";
/// A launcher that is between two processes has a new one by then.
const MAX_WAIT_FOR_ANSWER: Duration = Duration::from_secs(2);

/// Says what to do if this process cannot use FUSE.
pub(crate) fn check_device() -> Result<()> {
    match OpenOptions::new().read(true).write(true).open(FUSE_DEVICE) {
        Ok(_) => Ok(()),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => bail!(
            "cannot mount: this user may not open {FUSE_DEVICE}; run `chmod 666 {FUSE_DEVICE}` as root"
        ),
        Err(error) => bail!(
            "cannot mount: {FUSE_DEVICE}: {error}; run `modprobe fuse` as root, \
             or start the container with `--device {FUSE_DEVICE}`"
        ),
    }
}

/// A mount that serves other users must be able to see their programs' descriptors and exits.
pub(crate) fn check_right_to_inspect() -> Result<()> {
    let needed = CapabilitySet::SYS_PTRACE | CapabilitySet::DAC_OVERRIDE;
    ensure!(
        capabilities(None)?.effective.contains(needed),
        "--allow-other needs root, to tell whether other users' programs finish their saves; use \
         rushes-shared-mount.service, and in a container `--cap-add SYS_PTRACE`"
    );
    Ok(())
}

/// No other mount has this, ever. It comes with the number of its connection.
fn identity(folder: &Path) -> Option<(String, u32)> {
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let stat = statx(CWD, folder, AtFlags::STATX_DONT_SYNC, unique).ok()?;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    (stat.stx_mask & unique.bits() != 0)
        .then(|| (format!("{} {}\n", boot.trim(), stat.stx_mnt_id), stat.stx_dev_minor))
}

/// It must start on a full disk too.
pub(crate) fn note_mounted(folder: &Path, data: &Path) {
    identity(folder).map(|(it, _)| fs::write(data.join(MOUNTED_FILE), it));
}

/// Ends the connection of this data folder's last mount, if it hangs and no process has that folder.
///
/// A killed process's thread can stay inside the kernel, behind a request that nobody will answer, and
/// keep the device open. Its launcher sees to that, unless it was killed too.
pub(crate) fn abort_abandoned(folder: &Path, data: &Path) {
    let last = fs::read_to_string(data.join(MOUNTED_FILE)).ok();
    let Some((_, connection)) = identity(folder).filter(|it| Some(&it.0) == last.as_ref()) else {
        return;
    };
    let ((answer, answered), path) = (std::sync::mpsc::channel(), folder.to_owned());
    std::thread::spawn(move || answer.send(is_dead(&path)));
    let lock = || fs::File::open(data.join(rushes_workstation::LOCK_FILE));
    if answered.recv_timeout(MAX_WAIT_FOR_ANSWER).is_ok()
        || !lock().is_ok_and(|it| it.try_lock().is_ok())
    {
        return;
    }
    tracing::warn!("ending the mount that a killed process left hanging");
    if fs::write(format!("/sys/fs/fuse/connections/{connection}/abort"), "1").is_err() {
        // While it is in use, this ends the connection and leaves the mount.
        let _in_use = rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        umount2(folder, MntFlags::MNT_FORCE).ok();
    }
}

/// Whether a killed process has left its mount there.
pub(crate) fn is_dead(folder: &Path) -> bool {
    // The second is for a mount whose process is only just ending.
    let is_dead = |errno| [nix::Error::ENOTCONN, nix::Error::ECONNABORTED].contains(&errno);
    // The kernel answers `stat` from its cache, but always asks the server for `statfs`.
    nix::sys::statfs::statfs(folder).is_err_and(is_dead)
}

pub(crate) fn remove_dead(folder: &Path) -> Result<()> {
    let shown = folder.display();
    while is_dead(folder) {
        tracing::info!(folder = %shown, "removing the mount that a killed process left");
        detach(folder).with_context(|| {
            format!("{shown} holds a dead mount; remove it with `fusermount3 -uz {shown}`")
        })?;
    }
    Ok(())
}

/// Mounts over a dead mount, so that the folder is never bare. Returns the device. Only root may.
pub(crate) fn cover(folder: &Path, allow_other: bool) -> io::Result<OwnedFd> {
    // One is enough.
    while covers_a_mount(folder) && is_dead(folder) {
        umount2(folder, MntFlags::MNT_DETACH)?;
    }
    let device = OpenOptions::new().read(true).write(true).open(FUSE_DEVICE)?;
    let (user, group) = (nix::unistd::getuid(), nix::unistd::getgid());
    let options = format!(
        "fd={},rootmode=40000,user_id={user},group_id={group}{}",
        device.as_raw_fd(),
        if allow_other { ",allow_other" } else { "" }
    );
    let flags = MsFlags::MS_NOATIME | MsFlags::MS_NODEV | MsFlags::MS_NOSUID;
    mount(Some("rushes"), folder, Some("fuse.rushes"), flags, Some(&*options))?;
    Ok(device.into())
}

/// Whether the mount there lies directly on another of Rushes.
fn covers_a_mount(folder: &Path) -> bool {
    let table = fs::read_to_string("/proc/self/mountinfo").unwrap_or_default();
    let ours = table.lines().filter(|it| it.contains(" - fuse.rushes "));
    let rows = Vec::from_iter(ours.map(|it| Vec::from_iter(it.split(' '))));
    let top = statx(CWD, folder, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    let device = top.map(|it| format!("{}:{}", it.stx_dev_major, it.stx_dev_minor));
    // Each row begins with its id, its parent's, its device, its root and its folder.
    let mut tops = rows.iter().filter(|it| device.as_deref() == Ok(it[2]));
    tops.any(|top| rows.iter().any(|it| it[0] == top[1] && it[4] == top[4]))
}

/// Its path, absolute and with no symlinks, even if it holds a dead mount.
pub(crate) fn resolve(folder: &Path) -> io::Result<PathBuf> {
    let opened = rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    fs::read_link(format!("/proc/self/fd/{}", opened.as_raw_fd()))
        .or_else(|_| folder.canonicalize())
}

/// Leaves `folder` an empty folder with nothing mounted on it, or says why it cannot be one. A dead
/// mount stays, so that programs go on getting errors and save nothing in the bare folder.
pub(crate) fn prepare(folder: &Path) -> Result<()> {
    if is_dead(folder) {
        return Ok(());
    }
    let shown = folder.display();
    fs::create_dir_all(folder)
        .with_context(|| format!("cannot make the folder {shown}; choose another mount point"))?;
    let context = || format!("cannot read the mount point {shown}; choose a folder of your own");
    let device = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev());
    ensure!(
        device(folder).with_context(context)?
            == device(&folder.join("..")).with_context(context)?,
        "something is already mounted on {shown}; unmount it, or choose another folder"
    );
    ensure!(
        fs::read_dir(folder).with_context(context)?.next().is_none(),
        "{shown} is not empty, and the drive would hide its files; move them, or choose another folder"
    );
    Ok(())
}

pub(crate) fn detach(folder: &Path) -> io::Result<()> {
    if nix::unistd::geteuid().is_root() {
        return Ok(umount2(folder, MntFlags::MNT_DETACH)?);
    }
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(folder).output()?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).into_owned()));
    }
    Ok(())
}
