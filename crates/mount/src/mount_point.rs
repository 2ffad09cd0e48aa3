//! The machine's side of a mount: the FUSE device, and the folder that the drive appears in.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use nix::mount::{MntFlags, umount2};
use rustix::thread::{CapabilitySet, capabilities};

const FUSE_DEVICE: &str = "/dev/fuse";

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

/// Leaves `folder` an empty folder with nothing mounted on it, or says why it cannot be one.
pub(crate) fn prepare(folder: &Path) -> Result<()> {
    let shown = folder.display();
    // The second is for a mount whose process is only just ending.
    let is_dead = |errno| [nix::Error::ENOTCONN, nix::Error::ECONNABORTED].contains(&errno);
    // The kernel answers `stat` from its cache, but always asks the server for `statfs`.
    while nix::sys::statfs::statfs(folder).is_err_and(is_dead) {
        tracing::info!(folder = %shown, "removing the mount that a killed process left");
        detach(folder).with_context(|| {
            format!("{shown} holds a dead mount; remove it with `fusermount3 -uz {shown}`")
        })?;
    }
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
