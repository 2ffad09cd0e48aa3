//! Finding the workstation behind a path, and calling it with progress on the terminal.

use std::convert::Infallible;
use std::env::current_dir;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rushes_terminal::inert;
use rushes_workstation::control::reports::Status;
use rushes_workstation::control::{self, Command, ID_XATTR, Progress, Request, SOCKET_XATTR};
use rustix::io::Errno;
use serde::de::DeserializeOwned;

use crate::own_disk;

const UPLINK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PATH_BYTES: usize = 4096;

/// Each further one is for a restart of the mount.
const MAX_ATTEMPTS: usize = 5;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// What a path means that ends in a symlink in the drive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Link {
    /// What it leads to, which must be in a drive too.
    Followed,
    /// The link, which has versions and conflicts of its own. With a `/` after it, it is followed.
    Itself,
}

/// One path in a mounted drive.
pub struct Session {
    pub path: PathBuf,
    socket: PathBuf,
}

impl Session {
    /// `given` need not exist: it may have been deleted.
    pub fn find(given: &Path, link: Link) -> Result<Self> {
        let path = resolve(given, link)?;
        for folder in path.ancestors() {
            match socket_of(folder) {
                Ok(socket) => return Ok(Self { path, socket }),
                Err(Errno::NOTCONN) => bail!("its drive has stopped; run `rushes mount` again"),
                Err(Errno::ACCESS) => bail!(
                    "this user may not look there; run the command as the user who mounted the drive"
                ),
                Err(_) => {}
            }
        }
        if given.is_symlink() {
            bail!("it is a symlink to {}, which is not in a Rushes drive", path.display());
        }
        bail!("it is not in a Rushes drive; name a path in one, or run `rushes mount DIR` first")
    }

    pub fn data_folder(&self) -> &Path {
        self.socket.parent().unwrap_or(&self.socket)
    }

    /// Another path in the same drive.
    pub fn at(&self, path: &Path) -> Self {
        Self { path: path.into(), socket: self.socket.clone() }
    }

    pub fn call<T: DeserializeOwned>(&self, command: Command) -> Result<T> {
        self.call_within(command, None)
    }

    /// For a command whose reply comes in parts.
    pub fn follow<T: DeserializeOwned>(
        &self,
        command: Command,
        on_part: impl FnMut(T) -> Result<()>,
    ) -> Result<T> {
        let request = Request { path: self.path.clone().into(), command };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(control::follow(&self.socket, &request, drop, on_part))
    }

    /// The socket is on the workstation's disk, which may be just what is wrong.
    pub fn status(&self) -> Result<Status> {
        let session = self.at(&self.path);
        let status = own_disk::aside(move || session.call(Command::Status));
        loop {
            match status.recv_timeout(own_disk::PATIENCE) {
                Err(RecvTimeoutError::Timeout) => {
                    own_disk::require_prompt(&self.socket.with_file_name(""))?
                }
                status => return status?,
            }
        }
    }

    pub fn call_within<T: DeserializeOwned>(
        &self,
        command: Command,
        patience: Option<Duration>,
    ) -> Result<T> {
        let bar = ProgressBar::no_length();
        let result =
            self.call_beside(command, patience, |it| show(&bar, it), self.show_uplink(&bar));
        bar.finish_and_clear();
        result
    }

    /// Work that is measured in bytes usually waits for the office's uplink.
    async fn show_uplink(&self, bar: &ProgressBar) -> Infallible {
        let request = Request { path: self.path.clone().into(), command: Command::Status };
        loop {
            tokio::time::sleep(UPLINK_INTERVAL).await;
            if !bar.is_hidden() && bar.length() > Some(0) {
                let status = control::call::<Status>(&self.socket, &request, drop).await;
                let uplink = status.ok().and_then(|status| status.uplink);
                bar.set_prefix(uplink.map(crate::show::uplink).unwrap_or_default());
            }
        }
    }

    pub fn call_with<T: DeserializeOwned>(
        &self,
        command: Command,
        patience: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<T> {
        self.call_beside(command, patience, on_progress, std::future::pending())
    }

    fn call_beside<T: DeserializeOwned>(
        &self,
        command: Command,
        patience: Option<Duration>,
        mut on_progress: impl FnMut(&Progress),
        meanwhile: impl Future<Output = Infallible>,
    ) -> Result<T> {
        let request = Request { path: self.path.clone().into(), command };
        let mut doing = String::from("waiting for the hub");
        let call = async {
            // These change nothing, so they are asked again of a process that has taken the mount over.
            let is_repeatable = matches!(request.command, Command::Status | Command::Sync { .. });
            let mut attempts = 1..MAX_ATTEMPTS;
            loop {
                let call = control::call(&self.socket, &request, |progress| {
                    on_progress(&progress);
                    doing = progress.doing;
                });
                let reply = call.await;
                let is_gone =
                    reply.as_ref().is_err_and(|it: &anyhow::Error| it.is::<control::Gone>());
                let is_served = || self.path.ancestors().any(|it| socket_of(it).is_ok());
                if !(is_repeatable && is_gone && attempts.next().is_some() && is_served()) {
                    return reply;
                }
            }
        };
        let call = async {
            tokio::select! {
                reply = call => reply,
                never = meanwhile => match never {},
            }
        };
        let patience = patience.unwrap_or(Duration::MAX);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { tokio::time::timeout(patience, call).await }).unwrap_or_else(
            |_| {
                let patience = humantime::format_duration(patience);
                Err(anyhow!(
                    "after {patience} it was still {doing}; the work goes on, see `rushes status`"
                ))
            },
        )
    }
}

/// For the answer to [`Command::Sync`].
pub fn all_sent(complaints: Vec<String>) -> Result<()> {
    match &complaints[..] {
        [] => Ok(()),
        [only] => bail!("{only}"),
        [first, others @ ..] => bail!("{first}. `rushes status` lists {} more", others.len()),
    }
}

/// Absolute, with no symlinks, except as `link` says. Its last names need not exist.
pub fn resolve(given: &Path, link: Link) -> Result<PathBuf> {
    let mut absolute =
        std::path::absolute(given).context("the current folder has gone; name a full path")?;
    if given.is_relative() {
        require_current_folder()?;
    }
    for _ in 0..MAX_LINKS {
        let mut existing = absolute.ancestors().skip(1).filter_map(|path| {
            Some((path.canonicalize().ok()?, absolute.strip_prefix(path).ok()?.components()))
        });
        let Some((folder, mut rest)) = existing.next() else { return Ok(absolute) };
        let next = folder.join(rest.next().context("no part of the path exists")?);
        let is_last = rest.clone().next().is_none();
        let is_itself = link == Link::Itself
            && is_last
            && absolute.is_symlink()
            && socket_of(&folder.join(".")).is_ok();
        // Link by link, since what one leads to may be deleted, or out of reach while offline.
        let target = fs::read_link(&next).ok().filter(|_| !is_itself);
        let mut path = match &target {
            Some(target) => folder.join(target),
            None if is_itself => next,
            None => next.canonicalize().unwrap_or(next),
        };
        path.extend(rest);
        match target {
            Some(_) => absolute = path,
            None => return Ok(path),
        }
    }
    bail!("its symlinks lead round in a circle")
}

/// After a colleague has moved it, or a folder above it, the kernel goes on giving its old path.
fn require_current_folder() -> Result<()> {
    let id = |path: &Path| {
        let mut id = [0; 16];
        rustix::fs::getxattr(path, ID_XATTR, &mut id).map(|_| id)
    };
    let (Ok(path), Ok(_), Ok(current)) = (current_dir(), fs::metadata("."), id(".".as_ref()))
    else {
        return Ok(());
    };
    let has_moved = id(&path).map_or_else(|it| it == Errno::NOENT, |it| it != current);
    ensure!(
        !has_moved,
        "the current folder is no longer {}; change to where it is now, or name a full path",
        path.display()
    );
    Ok(())
}

fn socket_of(path: &Path) -> Result<PathBuf, Errno> {
    let mut value = [0; MAX_PATH_BYTES];
    let len = rustix::fs::lgetxattr(path, SOCKET_XATTR, &mut value)?;
    Ok(OsStr::from_bytes(&value[..len]).into())
}

/// It draws only on a terminal.
pub fn show(bar: &ProgressBar, progress: &Progress) {
    let template = match progress.total_bytes {
        0 => "{spinner} {wide_msg}",
        _ => "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec}, {eta} left\n{prefix}",
    };
    bar.set_style(ProgressStyle::with_template(template).expect("a valid template"));
    bar.set_length(progress.total_bytes);
    bar.set_position(progress.done_bytes);
    bar.set_message(inert(&progress.doing));
}
