//! The peers that a machine last knew. Only hints: a missing or damaged file is an empty one.

use std::net::SocketAddr;
use std::path::Path;
use std::{fs, io};

use rushes_format::{MachineId, codec};

pub(crate) type Contacts = Vec<(MachineId, SocketAddr)>;

pub(crate) fn load(path: &Path) -> Contacts {
    fs::read(path).ok().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default()
}

pub(crate) fn save(path: &Path, contacts: &Contacts) -> io::Result<()> {
    let unfinished = path.with_added_extension("part");
    fs::write(&unfinished, codec::encode(contacts))?;
    fs::rename(unfinished, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_1_file_loads() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, b"\x01\x91\x92\x07\x81\xa2V4\x92\x94\x7f\x00\x00\x01\x50").unwrap();
        assert_eq!(load(file.path()), [(MachineId(7), "127.0.0.1:80".parse().unwrap())]);
    }
}
