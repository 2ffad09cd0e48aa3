//! A disk that stalls under a running node, even for the files that it has open.
//!
//! The node reaches it through bindfs, which is frozen and woken.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::mount::MountPropagationFlags;
use rustix::process::Signal;

use super::process::{self, Process};
use super::{EXIT_PATIENCE, Lab, Node, mounts};
use crate::parallel::{self, retry};

const SNATCH: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// No call returns.
    Whole,
    /// It works for a moment after each pause of this length.
    Pauses(Duration),
}

impl Node {
    /// Where the disk itself is mounted, once [`Lab::make_disk_stallable`] has covered it.
    pub(super) fn covered_disk(&self) -> PathBuf {
        self.disk().with_extension("covered")
    }
}

impl Lab {
    /// Call it while the node is not running, and after any first [`Lab::limit_disk`].
    pub fn make_disk_stallable(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        ensure!(!node.is_running(), "stop {name} before covering its disk");
        let (disk, covered) = (node.disk(), node.covered_disk());
        [disk, &covered].into_iter().try_for_each(fs::create_dir_all)?;
        rustix::mount::mount_bind(disk, &covered)?;
        // Or it would be covered along with the original.
        rustix::mount::mount_change(&covered, MountPropagationFlags::PRIVATE)?;
        mounts::unmount(disk, &self.logs())?;
        let mut command = Command::new("bindfs");
        command.args(["-f", "--multithreaded"]).args([&covered, disk]);
        let log = self.disk_log(name);
        process::spawn_logging_to(process::silenced(&mut command), &log)?;
        retry(EXIT_PATIENCE, || {
            ensure!(mounts::is_mounted(disk), "bindfs failed: {}", process::log_tail(&log));
            Ok(())
        })
    }

    /// Stalls a node's disk until `meanwhile` returns. The node may outlive SIGKILL until then.
    pub fn stall_disk<T>(
        &self,
        name: &str,
        stall: Stall,
        meanwhile: impl FnOnce() -> T,
    ) -> Result<T> {
        let bindfs = Process::all_logging_to(&self.disk_log(name))?.pop();
        let bindfs = bindfs.with_context(|| format!("{name}'s disk was not made stallable"))?;
        let pause = match stall {
            Stall::Whole => Duration::MAX,
            Stall::Pauses(pause) => pause,
        };
        bindfs.signal(Signal::STOP)?;
        thread::scope(|scope| {
            // A panic drops this too, and so wakes the disk.
            let (stalling, ended) = mpsc::channel::<()>();
            let waker = scope.spawn(move || {
                while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                    bindfs.signal(Signal::CONT)?;
                    thread::sleep(SNATCH);
                    bindfs.signal(Signal::STOP)?;
                }
                bindfs.signal(Signal::CONT)
            });
            let result = meanwhile();
            drop(stalling);
            parallel::join(waker).map(|()| result)
        })
    }

    fn disk_log(&self, name: &str) -> PathBuf {
        self.logs().join(format!("{name}.disk.log"))
    }
}
