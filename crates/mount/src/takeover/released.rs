//! The record as release 1 wrote it. Never change these types.

use std::ffi::OsString;
use std::time::Duration;

use rushes_drive::{Caller, NodeId, ProcessId};
use rushes_format::{FileRef, codec, frozen};
use rushes_ledger::{FileId, Name, NameKey, OpId, Run};
use serde::Deserialize;

use super::{Writing, held};
use crate::descriptors::Device;
use crate::lock_table::{Lock, Owner};
use crate::volume::ReleasedCarried;

/// Whether a record that begins so is release 1's.
pub(super) fn is_first_of_record(entry: &[u8]) -> bool {
    matches!(codec::decode(entry), Ok(held::Entry::Mounted(terms)) if !terms.has_handover)
}

#[derive(Deserialize)]
pub(super) enum Entry {
    Mounted(Terms),
    Counted(u64, NodeId, bool, u64),
    Named(u64, NodeId, Name),
    Unlinked(u64),
    Opened(u64, Box<OpenFile>),
    Moved(u64, Option<FileRef>),
    Listed(u64, Vec<(usize, NameKey)>),
    Released(u64),
    Locked(NodeId, Lock),
    Unlocked(NodeId, Owner, u64, u64),
    Unfinished(NodeId, bool),
    Helper(ProcessId),
    Drained(Vec<ReleasedCarried>),
    Claimed,
}

impl From<Entry> for held::Entry {
    fn from(old: Entry) -> Self {
        match old {
            Entry::Mounted(terms) => Self::Mounted(terms.into()),
            Entry::Counted(inode, node, is_folder, lookups) => {
                Self::Counted(inode, node, is_folder, lookups)
            }
            Entry::Named(inode, folder, name) => Self::Named(inode, folder, name),
            Entry::Unlinked(inode) => Self::Unlinked(inode),
            Entry::Opened(handle, file) => {
                // It does not say how far a writer had got.
                let writing = if file.is_writer { Writing::Begun } else { Writing::Saved };
                Self::Opened(handle, Box::new(held::OpenFile { writing, ..(*file).into() }))
            }
            Entry::Moved(handle, file) => Self::Moved(handle, file),
            Entry::Listed(handle, page) => Self::Listed(handle, page),
            Entry::Released(handle) => Self::Released(handle),
            Entry::Locked(node, lock) => Self::Locked(node, lock),
            Entry::Unlocked(node, owner, first, last) => Self::Unlocked(node, owner, first, last),
            Entry::Unfinished(node, is_so) => Self::Unfinished(node, is_so),
            Entry::Helper(process) => Self::Helper(process),
            Entry::Drained(all) => Self::Drained(all.into_iter().map(Into::into).collect()),
            Entry::Claimed => Self::Claimed,
        }
    }
}

frozen! {
    Terms => held::Terms {
        folder: OsString,
        device: Option<Device>,
        protocol: (u32, u32),
        offered: u64,
        generation: u64,
    } and { has_handover: false, settings_file: None }
}

frozen! {
    OpenFile => held::OpenFile {
        inode: u64,
        node: NodeId,
        opener: ProcessId,
        is_writer: bool,
        version: Option<OpenVersion> => |it: Option<OpenVersion>| it.map(Into::into),
        backing: Option<u32>,
    } and { writing: Writing::Begun }
}

frozen! {
    OpenVersion => held::OpenVersion {
        id: OpId,
        by: Caller,
        stored: Option<FileRef>,
        growing: Option<(FileId, Run)>,
        is_direct: bool,
        size: u64,
        st_ino: u64,
        mode: u16,
        modified: (bool, Duration),
        changed: (bool, Duration),
    }
}
