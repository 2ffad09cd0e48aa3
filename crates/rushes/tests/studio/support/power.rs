//! Power cuts. Killing a process loses nothing that it has written, synced or not, so a node's disk
//! is made an ext4 image, and a cut keeps only what the kernel has sent to that image.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rushes_lab::studio::is_mounted;

use super::{Lab, MIB, succeed, wait_for};

const IMAGE_BYTES: u64 = 128 * MIB;

/// Call it before the node first starts.
#[track_caller]
pub fn give_own_disk(lab: &Lab, name: &str) {
    let disk = lab.node(name).unwrap().disk().to_owned();
    fs::create_dir_all(&disk).unwrap();
    fs::File::create_new(image_of(&disk)).unwrap().set_len(IMAGE_BYTES).unwrap();
    let options = ["-q", "-b", "4096", "-E", "lazy_itable_init=0"];
    succeed(Command::new("mkfs.ext4").args(options).arg(image_of(&disk)));
    mount(&disk);
}

/// Kills nodes that have their own disks, and drops every write that they had not synced.
#[track_caller]
pub fn cut_power(lab: &Lab, names: &[&str]) {
    lab.kill(names).unwrap();
    for name in names {
        let disk = lab.node(name).unwrap().disk().to_owned();
        assert!(is_mounted(&disk), "{name} has no disk of its own");
        let (image, survivor) = (image_of(&disk), disk.with_extension("survivor"));
        // A copy made while the kernel was writing back would be of no single moment.
        wait_for("the image is at rest", || {
            succeed(Command::new("cp").arg("--sparse=always").args([&image, &survivor]));
            Command::new("cmp")
                .arg("-s")
                .args([&image, &survivor])
                .status()
                .ok()?
                .success()
                .then_some(())
        });
        succeed(Command::new("umount").arg("--lazy").arg(&disk));
        fs::rename(survivor, image).unwrap();
        mount(&disk);
    }
}

pub fn image_of(disk: &Path) -> PathBuf {
    disk.with_extension("ext4")
}

/// The options keep ext4 from syncing of its own accord, on a timer or at a rename.
fn mount(disk: &Path) {
    let options = ["-t", "ext4", "-o", "loop,commit=600,noauto_da_alloc"];
    succeed(Command::new("mount").args(options).arg(image_of(disk)).arg(disk));
}
