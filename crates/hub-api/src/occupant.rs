//! Telling apart two computers that run from copies of one data folder, and so are one machine to
//! the ledger. The hub's leader serves one of them at a time.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rushes_format::codec;
use rushes_ledger::Home;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    /// One data folder in one boot of one computer, so that a restart is no newcomer. Random if the
    /// system will not tell, which only makes a restart wait for its last run.
    pub run: u64,
    pub home: Home,
}

impl Occupant {
    pub fn of(folder: &Path) -> Self {
        Self::under(Path::new("/"), folder, rushes_office::is_virtual())
    }

    fn under(root: &Path, folder: &Path, is_virtual: bool) -> Self {
        let read = |path| fs::read_to_string(root.join(path)).ok();
        let run = read("proc/sys/kernel/random/boot_id").zip(folder.metadata().ok());
        let run = run.map_or_else(rand::random, |(boot, it)| digest(&(boot, it.dev(), it.ino())));
        let path = folder.canonicalize().unwrap_or_else(|_| folder.into());
        let folder = digest(&(read("etc/machine-id"), path.as_os_str().as_bytes()));
        let cards = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
        let mut cards = Vec::from_iter(cards.filter_map(|it| fixed_address(&it.path())));
        cards.sort();
        let mut parts = cards.iter().map(digest);
        let board = read("sys/class/dmi/id/product_uuid").as_ref().map(digest);
        // Clones of a virtual machine can have the same made-up numbers.
        let disks = Some(disk_serials(root)).filter(|all| !all.is_empty() && !is_virtual);
        let (hardware, disks) = (std::array::from_fn(|_| parts.next()), disks.as_ref().map(digest));
        Self { run, home: Home { folder, hardware, board, disks } }
    }
}

/// A file's inode and birth. A rename or a reboot keeps them, and no copy of the file has them.
pub fn identity_of_file(file: &fs::Metadata) -> String {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", file.ino(), born.unwrap_or_default().as_nanos())
}

/// Of the NVMe and SATA disks inside it. Any other kind may be shared with other computers.
fn disk_serials(root: &Path) -> BTreeSet<String> {
    let all = |class| fs::read_dir(root.join(class)).into_iter().flatten().flatten();
    let is_inside = |it: &PathBuf| {
        fs::read_to_string(it.join("transport")).is_ok_and(|kind| kind.trim() == "pcie")
    };
    let is_sata = |it: &PathBuf| it.iter().any(|part| part.as_bytes().starts_with(b"ata"));
    let nvme = all("sys/class/nvme").map(|it| it.path()).filter(is_inside);
    let sata = all("sys/class/scsi_disk").flat_map(|it| it.path().join("device").canonicalize());
    let files =
        nvme.map(|it| it.join("serial")).chain(sata.filter(is_sata).map(|it| it.join("wwid")));
    files.flat_map(fs::read_to_string).filter(|serial| !serial.trim().is_empty()).collect()
}

/// The address that a network card was made with, if it is built in. Each clone of a virtual
/// machine gets its own, or they could not share a network.
fn fixed_address(card: &Path) -> Option<String> {
    const PERMANENT: &str = "0";
    let device = card.join("device").canonicalize().ok()?;
    let is_plugged_in = device.iter().any(|part| part.as_bytes().starts_with(b"usb"));
    let read = |name| fs::read_to_string(card.join(name)).ok();
    read("address")
        .filter(|_| !is_plugged_in)
        .filter(|_| read("addr_assign_type").is_some_and(|kind| kind.trim() == PERMANENT))
}

fn digest(value: &impl Serialize) -> u64 {
    let mut bytes = [0; 8];
    blake3::Hasher::new().update(&codec::encode(value)).finalize_xof().fill(&mut bytes);
    u64::from_le_bytes(bytes)
}

/// What the hub last did with a running workstation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reception {
    NoneYet,
    Served,
    TurnedAway,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The home of one path, on a computer with these cards: a bus, an address and its kind.
    fn home_with(cards: &[(&str, &str, &str)]) -> Home {
        let root = tempfile::tempdir().unwrap();
        for (bus, address, kind) in cards {
            let (card, device) =
                (root.path().join("sys/class/net").join(address), root.path().join(bus));
            [&card, &device].iter().for_each(|it| fs::create_dir_all(it).unwrap());
            std::os::unix::fs::symlink(device, card.join("device")).unwrap();
            fs::write(card.join("address"), address).unwrap();
            fs::write(card.join("addr_assign_type"), kind).unwrap();
        }
        Occupant::under(root.path(), Path::new("/data"), false).home
    }

    #[test]
    fn a19_a_clone_has_another_home_and_a_laptop_on_its_travels_has_not() {
        let home =
            home_with(&[("pci0", "aa", "0\n"), ("pci1", "bb", "0\n"), ("usb1", "cc", "0\n")]);
        assert!(!home.is_same(&home_with(&[("pci0", "dd", "0\n"), ("usb1", "cc", "0\n")])));
        assert!(home.is_same(&home_with(&[("pci0", "aa", "0\n"), ("pci1", "ee", "0\n")])));
        assert!(home.is_same(&home_with(&[("pci1", "ff", "3\n"), ("usb1", "gg", "0\n")])));
    }

    #[test]
    fn a19_one_container_image_has_another_home_on_each_host() {
        let [one, other] = ["one", "other"].map(|id| {
            let root = tempfile::tempdir().unwrap();
            let board = root.path().join("sys/class/dmi/id");
            fs::create_dir_all(&board).unwrap();
            fs::write(board.join("product_uuid"), id).unwrap();
            Occupant::under(root.path(), Path::new("/data"), false).home
        });
        assert!(!one.is_same(&other) && one.is_same(&home_with(&[])));
    }

    #[test]
    fn a25_a_system_with_a_new_id_has_another_home() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("etc")).unwrap();
        let [one, again, other] = ["one", "one", "other"].map(|id| {
            fs::write(root.path().join("etc/machine-id"), id).unwrap();
            Occupant::under(root.path(), Path::new("/data"), true).home
        });
        assert!(one.is_same(&again) && !one.is_same(&other));
    }

    #[test]
    fn a25_a_real_computer_with_a_new_card_is_known_by_the_disks_inside_it() {
        let home = |card: u64, (class, bus, file): (&str, &str, &str), serial, is_virtual| {
            let root = tempfile::tempdir().unwrap();
            let (disk, device) = (root.path().join(class).join("0"), root.path().join(bus));
            [&disk, &device].iter().for_each(|it| fs::create_dir_all(it).unwrap());
            std::os::unix::fs::symlink(device, disk.join("device")).unwrap();
            fs::write(disk.join("transport"), bus).unwrap();
            fs::write(disk.join(file), serial).unwrap();
            let home = Occupant::under(root.path(), Path::new("/data"), is_virtual).home;
            Home { hardware: [Some(card); 4], ..home }
        };
        for (disk, is_inside) in [
            (("sys/class/nvme", "pcie", "serial"), true),
            (("sys/class/nvme", "tcp", "serial"), false),
            (("sys/class/scsi_disk", "ata1", "device/wwid"), true),
            (("sys/class/scsi_disk", "session1", "device/wwid"), false),
        ] {
            let before = home(1, disk, "one", false);
            assert_eq!(before.is_same(&home(2, disk, "one", false)), is_inside, "{disk:?}");
            assert!(!before.is_same(&home(2, disk, "other", false)));
            assert!(!home(1, disk, "one", true).is_same(&home(2, disk, "one", true)));
        }
    }
}
