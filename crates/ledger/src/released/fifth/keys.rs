//! The rows that only resending used, beside the live ones.

use rushes_format::MachineId;

pub use crate::keys::*;
use crate::{FileId, Name, OpId, ReservationId};

pub const MARKS: &[u8] = b"Zn";
/// What follows [`RECOVERY`] in each kind of key below. That of [`MARKS`] is last.
pub const KINDS: &[u8] = b"adfhmprsuwyn";
/// How far the verdicts have been cleared of traces.
pub const SWEPT: &[u8] = b"Zz";

/// Beside the verdict, which is written with it.
pub fn trace(sender: MachineId, op: OpId) -> Key {
    [&verdict(sender, op)[..], b"t"].concat()
}

/// The last operation at a name.
pub fn mark(folder: FileId, name: &Name) -> Key {
    [MARKS, &folder.0[..], &name.key().0].concat()
}

pub fn removal_marks(folder: FileId) -> Key {
    [RECOVERY, b"f", &folder.0[..]].concat()
}

/// A machine's last operation to take something out of a folder.
pub fn removal_mark(folder: FileId, machine: MachineId) -> Key {
    [&removal_marks(folder)[..], &machine.0.to_be_bytes()].concat()
}

pub fn heir_marks(folder: FileId) -> Key {
    [RECOVERY, b"h", &folder.0[..]].concat()
}

/// A machine's last operation to reach a folder by its name, in place of one in the trash.
pub fn heir_mark(folder: FileId, machine: MachineId) -> Key {
    [&heir_marks(folder)[..], &machine.0.to_be_bytes()].concat()
}

/// When a machine last sent a change again, or was first heard after history was lost.
pub fn resending(machine: MachineId) -> Key {
    [RECOVERY, b"m", &machine.0.to_be_bytes()].concat()
}

/// The time up to which a reservation is known to have ended.
/// Under its holder, so that nobody else's word can replace it.
pub fn ended_reservation(id: ReservationId, holder: MachineId) -> Key {
    [RECOVERY, b"r", &id.0.to_be_bytes(), &holder.0.to_be_bytes()].concat()
}

/// The folders that a reservation's holder says that it is under, while the hub has it elsewhere.
pub fn recalled_way(id: ReservationId) -> Key {
    [RECOVERY, b"p", &id.0.to_be_bytes()].concat()
}

/// Marks an operation that a workstation has seen take effect, and the hub lacked.
pub fn wanted(machine: MachineId, op: OpId) -> Key {
    [RECOVERY, b"w", &verdict(machine, op)].concat()
}

/// The recovery in which a file last outlasted a refused deletion.
pub fn survivor(file: FileId) -> Key {
    [RECOVERY, b"s", &file.0].concat()
}

/// When an extended attribute was last set since history was lost. The mode has the empty name.
pub fn attribute_set(file: FileId, name: &[u8]) -> Key {
    [RECOVERY, b"y", &file.0, name].concat()
}

/// Up to when a file's changes that had no answer are known to have been in a lost history.
pub fn undated_followed(file: FileId) -> Key {
    [RECOVERY, b"u", &file.0].concat()
}

/// Marks a command that its workstation has dropped. It can only be sent again, as a lost one.
pub fn dropped(machine: MachineId, op: OpId) -> Key {
    [RECOVERY, b"d", &verdict(machine, op)].concat()
}

/// How far workstations have seen a file go that the hub has older.
pub fn awaited(file: FileId) -> Key {
    [RECOVERY, b"a", &file.0].concat()
}
