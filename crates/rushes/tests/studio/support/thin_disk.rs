//! A disk whose writes can fail under a running node: ext4 on a thin volume, whose pool fills.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::{Lab, succeed, wait_until};

const POOL_SIZE: &str = "size=400m";

pub struct ThinDisk {
    disk: PathBuf,
    pool: PathBuf,
}

impl ThinDisk {
    /// Moves a stopped node's files onto one.
    #[track_caller]
    pub fn under(lab: &Lab, name: &str) -> Self {
        let disk = lab.node(name).unwrap().disk().to_owned();
        let (old, this) =
            (disk.with_extension("old"), Self { pool: disk.with_extension("pool"), disk });
        fs::rename(&this.disk, &old).unwrap();
        [&this.disk, &this.pool].iter().for_each(|folder| fs::create_dir(folder).unwrap());
        succeed(Command::new("mount").args(["-ttmpfs", "-o", POOL_SIZE, "pool"]).arg(&this.pool));
        succeed(Command::new("truncate").arg("-s256M").arg(this.image()));
        let options = ["-q", "-b", "4096", "-E", "lazy_itable_init=0"];
        succeed(Command::new("mkfs.ext4").args(options).arg(this.image()));
        // The file system's own journal must go on working.
        succeed(Command::new("fallocate").arg("-l256M").arg(this.image()));
        this.mount();
        succeed(Command::new("cp").arg("-a").arg(old.join(".")).arg(&this.disk));
        this
    }

    /// From now on, writes to sectors that are not in use fail.
    #[track_caller]
    pub fn fail(&self) {
        succeed(Command::new("sync").arg("-f").arg(&self.disk));
        succeed(Command::new("fstrim").arg(&self.disk));
        wait_until("the pool is full", || {
            let used = succeed(Command::new("df").args(["-B1", "--output=used"]).arg(&self.pool));
            self.resize_pool(&format!("size={}", used.split_whitespace().last().unwrap()))
        });
    }

    #[track_caller]
    pub fn mend(&self) {
        assert!(self.resize_pool(POOL_SIZE));
    }

    /// A clean one, with the node stopped: all is written out, and the page cache is forgotten.
    #[track_caller]
    pub fn reboot(&self) {
        wait_until("the disk is unmounted", || succeeds(Command::new("umount").arg(&self.disk)));
        self.mount();
    }

    fn resize_pool(&self, size: &str) -> bool {
        succeeds(Command::new("mount").arg(format!("-oremount,{size}")).arg(&self.pool))
    }

    fn mount(&self) {
        succeed(Command::new("mount").arg("-oloop").arg(self.image()).arg(&self.disk));
    }

    fn image(&self) -> PathBuf {
        self.pool.join("image")
    }
}

impl Drop for ThinDisk {
    fn drop(&mut self) {
        succeeds(Command::new("umount").arg("--lazy").args([&self.disk, &self.pool]));
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}
