//! What a process, or a workstation's user, has read and saved at each name.

use rushes_drive::Drive;

use super::mount::Location;
use super::record::Knowledge;

#[derive(Default)]
pub struct Memory(Vec<(Location, Knowledge)>);

impl Memory {
    pub fn get(&self, drive: &Drive, at: &Location) -> Knowledge {
        let last = self.0.iter().rev().find(|(other, _)| other.is(drive, at));
        last.map(|(_, known)| known.clone()).unwrap_or_default()
    }

    pub fn set(&mut self, drive: &Drive, at: &Location, known: Knowledge) {
        self.0.retain(|(other, _)| !other.is(drive, at));
        self.0.push((at.clone(), known));
    }
}
