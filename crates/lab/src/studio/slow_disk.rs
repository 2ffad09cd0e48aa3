//! A disk as slow as a spinning one: ext4, on a loop device, on an image whose reads and writes wait.
//!
//! A cgroup would be simpler, but version 1 does not throttle the writing back of a node's pages.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use fuser::{
    BackgroundSession, Config, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    Session, WriteFlags,
};
use parking_lot::Mutex;

use super::{COMMAND_PATIENCE, Lab, process};
use crate::units::{MIB, Rate};

const SEEK_TIME: Duration = Duration::from_millis(10);
/// The lab's machines share one page cache, which would otherwise take all that a room writes.
const MAX_UNWRITTEN_BYTES: u64 = 64 * MIB;

/// The disk works for as long as this is kept.
pub struct SlowDisk {
    _image: BackgroundSession,
    /// The kernel's settings for the loop device, which outlast its use.
    settings: PathBuf,
}

struct Image {
    file: File,
    size_bytes: u64,
    rate: Rate,
    /// Where the last request ended. It is locked while one is served.
    head: Mutex<u64>,
}

impl Lab {
    /// Gives a node that has never run a disk that moves bytes at `rate`, and takes time to seek.
    pub fn slow_disk(&self, name: &str, size_bytes: u64, rate: Rate) -> Result<SlowDisk> {
        let node = self.node(name)?;
        let run = |command: &mut Command| process::run(command, "", &self.logs(), COMMAND_PATIENCE);
        let (file, path) = tempfile::NamedTempFile::new_in(self.dir())?.keep()?;
        file.set_len(size_bytes)?;
        run(Command::new("mkfs.ext4").args(["-m0", "-Elazy_itable_init=0"]).arg(&path))?;
        let image = Image { file, size_bytes, rate, head: Mutex::default() };
        let image = Session::new(image, &path, &Config::default())?.spawn()?;
        fs::create_dir_all(node.disk())?;
        run(Command::new("mount").args(["-text4", "-oloop"]).arg(&path).arg(node.disk()))?;
        // The loop device holds it open, and lets go when the lab unmounts the disk.
        super::mounts::unmount(&path, &self.logs())?;
        fs::remove_file(path)?;
        let device = fs::metadata(node.disk())?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let settings = PathBuf::from(format!("/sys/class/bdi/{major}:{minor}"));
        let disk = SlowDisk { _image: image, settings };
        disk.set("max_bytes", MAX_UNWRITTEN_BYTES).context("slow disks need Linux 6.2 or later")?;
        disk.set("strict_limit", 1)?;
        Ok(disk)
    }
}

impl SlowDisk {
    fn set(&self, setting: &str, value: u64) -> std::io::Result<()> {
        fs::write(self.settings.join(setting), value.to_string())
    }
}

impl Drop for SlowDisk {
    fn drop(&mut self) {
        let _ = self.set("strict_limit", 0).and(self.set("max_ratio", 100));
    }
}

impl Image {
    fn wait_for(&self, offset: u64, bytes: usize) {
        let mut head = self.head.lock();
        let seek = if *head == offset { Duration::ZERO } else { SEEK_TIME };
        *head = offset + bytes as u64;
        let seconds = bytes as f64 * 8.0 / self.rate.bits_per_second as f64;
        thread::sleep(seek + Duration::from_secs_f64(seconds));
    }
}

impl Filesystem for Image {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let time = SystemTime::UNIX_EPOCH;
        let attributes = FileAttr {
            ino,
            size: self.size_bytes,
            blocks: 0,
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::MAX, &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        thread::sleep(SEEK_TIME);
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; self.size_bytes.saturating_sub(offset).min(size.into()) as usize];
        self.wait_for(offset, bytes.len());
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => reply.data(&bytes),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.wait_for(offset, bytes.len());
        match self.file.write_all_at(bytes, offset) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }
}
