//! The process that makes an echo's calls.
//!
//! It is not a thread of the mount: one that was killed during a call would wait for its own answer,
//! and keep the device open for ever. Between calls it holds nothing, so the drive can be unmounted.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;
use std::process::Stdio;

use rushes_format::codec;
use rustix::fs::{self, AtFlags, CWD, FileType, Mode, OFlags, Timespec, Timestamps};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

use crate::descriptors::device_of;

/// The hidden subcommand that runs [`make_echoes`].
pub const ECHO_COMMAND: &str = "echo-changes";

/// Only the mount that started this process gives it that answer to a name so long.
pub(super) const CHALLENGE: &[u8] = &[b'?'; 300];
pub(super) const RESPONSE: Errno = Errno::NOANO;

/// The mount point, the folders from there down, and a name.
pub(super) type Way = Vec<OsString>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verb {
    /// CREATE, MODIFY and CLOSE_WRITE.
    WriteNew,
    /// MODIFY and CLOSE_WRITE.
    Write,
    /// MODIFY alone.
    Grow,
    /// CREATE alone.
    Make,
    MakeFolder,
    /// ATTRIB.
    Touch,
    Remove,
    RemoveFolder,
    /// To a second way.
    Rename,
}

pub(super) struct Helper(Child);

impl Helper {
    pub fn start() -> io::Result<Self> {
        // This is the running binary even after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("rushes").arg(ECHO_COMMAND).current_dir("/").kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().map(Self)
    }

    /// No other process can have it until this is dropped.
    pub fn pid(&self) -> u32 {
        self.0.id().expect("it is never waited for")
    }

    /// The outer error says that the helper has gone.
    pub async fn call(&mut self, verb: Verb, ways: &[Way]) -> io::Result<io::Result<()>> {
        let order = codec::encode(&(verb, ways));
        let framed = [&(order.len() as u32).to_be_bytes()[..], &order].concat();
        self.0.stdin.as_mut().expect("it is piped").write_all(&framed).await?;
        Ok(match self.0.stdout.as_mut().expect("it is piped").read_i32().await? {
            0 => Ok(()),
            errno => Err(io::Error::from_raw_os_error(errno)),
        })
    }
}

/// Makes the calls that its mount orders, until that ends.
pub fn make_echoes() -> anyhow::Result<()> {
    let (mut orders, mut answers, mut length) = (io::stdin().lock(), io::stdout().lock(), [0; 4]);
    while orders.read_exact(&mut length).is_ok() {
        let mut order = Vec::new();
        orders.by_ref().take(u32::from_be_bytes(length).into()).read_to_end(&mut order)?;
        let (verb, ways): (Verb, Vec<Way>) = codec::decode(&order)?;
        let errno = call(verb, &ways).err().map_or(0, Errno::raw_os_error);
        if answers.write_all(&errno.to_be_bytes()).and_then(|()| answers.flush()).is_err() {
            break;
        }
    }
    Ok(())
}

fn call(verb: Verb, ways: &[Way]) -> Result<()> {
    let (folder, name) = enter(ways.first())?;
    match verb {
        Verb::WriteNew => write(&folder, name, OFlags::CREATE | OFlags::EXCL),
        Verb::Write => write(CWD, link_to(&hold(&folder, name)?), OFlags::empty()),
        Verb::Make => fs::mknodat(folder, name, FileType::RegularFile, Mode::RUSR, 0),
        Verb::MakeFolder => fs::mkdirat(folder, name, Mode::RWXU),
        Verb::Touch | Verb::Grow => {
            let access = if verb == Verb::Touch { fs::UTIME_NOW } else { fs::UTIME_OMIT };
            let file = hold(&folder, name)?;
            fs::utimensat(CWD, link_to(&file), &times(access), AtFlags::empty())
        }
        Verb::Remove => fs::unlinkat(folder, name, AtFlags::empty()),
        Verb::RemoveFolder => fs::unlinkat(folder, name, AtFlags::REMOVEDIR),
        Verb::Rename => {
            let (new_folder, new_name) = enter(ways.get(1))?;
            fs::renameat(folder, name, new_folder, new_name)
        }
    }
}

/// Opens the last folder of a way. Anywhere but on this process's own mount a call would be carried
/// out, and the way may by now lead to a bare mount point, a later mount, or one on top.
fn enter(way: Option<&Way>) -> Result<(OwnedFd, &OsString)> {
    let Some([top, folders @ .., name]) = way.map(Vec::as_slice) else { return Err(Errno::INVAL) };
    let flags = OFlags::PATH | OFlags::DIRECTORY;
    let mut folder = fs::open(top, flags, Mode::empty())?;
    for name in folders {
        folder = fs::openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty())?;
    }
    match fs::openat(&folder, CHALLENGE, OFlags::PATH, Mode::empty()) {
        Err(RESPONSE) => Ok((folder, name)),
        _ => Err(Errno::XDEV),
    }
}

/// What is at the name, unless something is mounted on it.
fn hold(folder: &OwnedFd, name: &OsString) -> Result<OwnedFd> {
    let file = fs::openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
    let [inner, outer] = [&file, folder].map(|it| device_of(link_to(it).as_ref()));
    if inner.is_some() && inner == outer { Ok(file) } else { Err(Errno::XDEV) }
}

fn link_to(file: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

fn write(folder: impl AsFd, path: impl AsRef<Path>, flags: OFlags) -> Result<()> {
    let flags = flags | OFlags::WRONLY | OFlags::NONBLOCK;
    fs::futimens(fs::openat(folder, path.as_ref(), flags, Mode::RUSR)?, &times(fs::UTIME_OMIT))
}

/// Setting both times raises ATTRIB, and setting only that of the last change raises MODIFY.
fn times(access: fs::Nsecs) -> Timestamps {
    let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
    Timestamps { last_access: time(access), last_modification: time(fs::UTIME_NOW) }
}

#[cfg(test)]
mod tests {
    use super::Verb::*;
    use super::*;

    #[test]
    fn no_call_is_made_outside_the_helpers_own_mount() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), "kept").unwrap();
        std::fs::create_dir(folder.path().join("folder")).unwrap();
        let way = |name: &str| vec![folder.path().into(), name.into()];
        for verb in [WriteNew, Write, Grow, Make, MakeFolder, Touch, Remove, RemoveFolder, Rename] {
            for name in ["file", "folder", "new"] {
                assert_eq!(call(verb, &[way(name), way("other")]), Err(Errno::XDEV));
            }
        }
        assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 2);
    }
}
