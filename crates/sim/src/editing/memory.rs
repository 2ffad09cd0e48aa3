//! What a process, or a workstation's user, has read and saved at each name.

use rushes_drive::Drive;

use super::mount::Location;
use super::record::{Bytes, Contents, Knowledge};

#[derive(Default)]
pub struct Memory {
    names: Vec<(Location, Knowledge)>,
    /// All that it has ever known, anywhere.
    had: Vec<Contents>,
}

impl Memory {
    pub fn get(&self, drive: &Drive, at: &Location) -> Knowledge {
        let last = self.names.iter().rev().find(|(other, _)| other.is(drive, at));
        last.map(|(_, known)| known.clone()).unwrap_or_default()
    }

    pub fn set(&mut self, drive: &Drive, at: &Location, known: Knowledge) {
        self.names.retain(|(other, _)| !other.is(drive, at));
        self.had.extend(known.contents.clone());
        self.names.push((at.clone(), known));
    }

    pub fn has_had(&self, bytes: &Bytes) -> bool {
        self.had.iter().any(|it| it.borrow().contains(bytes))
    }
}
