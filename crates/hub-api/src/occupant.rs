//! Telling apart two computers that run from copies of one data folder, and so are one machine to
//! the ledger. The hub's leader serves one of them at a time.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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
        Self::under(Path::new("/"), folder)
    }

    fn under(root: &Path, folder: &Path) -> Self {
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
        Self { run, home: Home { folder, hardware: std::array::from_fn(|_| parts.next()), board } }
    }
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
        Occupant::under(root.path(), Path::new("/data")).home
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
            Occupant::under(root.path(), Path::new("/data")).home
        });
        assert!(!one.is_same(&other) && one.is_same(&home_with(&[])));
    }
}
