//! Files that are open to write, as a restart hands them over.
//!
//! Unlike a crash, it leaves nothing in doubt. So a draft keeps its inode, and its writers all that is
//! known of them, except how much they had read: they prove a load afresh.

pub(super) mod released;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use fuser::{FileAttr, FileHandle, FileType, INodeNo};
use rushes_drive::{Caller, HandleId, NodeId, ProcessId};
use rushes_ledger::OpId;
use rushes_workstation::{CarriedDraft, PackedBytes};
use serde::{Deserialize, Serialize};

use super::loading::{Load, Remains};
use super::{Handle, Locked, Volume, Writer};
use crate::body::{Body, OpenDraft};
use crate::descriptors::Opens;
use crate::inodes::Shows;
use crate::read_mode::DirectReads;
use crate::takeover::Held;

/// A draft, with every handle of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Carried {
    pub draft: CarriedDraft,
    pub node: NodeId,
    inode: u64,
    may_end_elsewhere: bool,
    is_shared: bool,
    equal_to: Option<OpId>,
    handles: Vec<CarriedHandle>,
    #[serde(default)]
    former_ends: Vec<u64>,
    #[serde(default)]
    has_former_name: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CarriedHandle {
    number: u64,
    opener: Caller,
    is_direct: bool,
    has_been_closed: bool,
    writer: Option<CarriedWriter>,
}

/// See [`Writer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CarriedWriter {
    id: HandleId,
    threads: Vec<(u32, ProcessId)>,
    scripts: Vec<u32>,
    inherited: Option<Opens>,
    is_with_opener: Option<bool>,
    access: i32,
    is_synchronous: bool,
    synchronous_call: Option<(u32, u64)>,
    only_appends: bool,
    is_opened_as_database: bool,
    remains: Remains,
    has_written: bool,
    written_bytes: u64,
}

impl Handle {
    pub(super) fn is_of(&self, draft: &OpenDraft) -> bool {
        matches!(&self.reader.body, Body::Draft(it) if it.id == draft.id)
    }

    /// `None` if it is Samba's, is lost, has been opened again through `/proc`, or may have been mapped.
    fn to_carry(&self) -> Option<CarriedHandle> {
        let Self {
            number,
            is_sambas,
            followed,
            writer,
            direct_reads,
            has_been_closed,
            drafts_reader,
            is_lost,
            // The record has these.
            inode: _,
            node: _,
            opener: _,
            // It reads the draft.
            reader: _,
            // A load is proved afresh.
            load: _,
            // Only Samba's handles, SQLite's, lost ones and readers of versions have these.
            descriptor: _,
            is_sqlites: _,
            has_lost_stores: _,
            growing: _,
            backing: _,
            unfinished_read: _,
        } = self;
        if *is_sambas || followed.lock().is_some() || is_lost.load(SeqCst) {
            return None;
        }
        Some(CarriedHandle {
            number: number.0,
            opener: writer.as_ref().map(|it| &it.opener).or(drafts_reader.get())?.clone(),
            is_direct: direct_reads.get().is_some(),
            has_been_closed: has_been_closed.load(SeqCst),
            writer: writer.as_ref().map_or(Some(None), |it| it.to_carry().map(Some))?,
        })
    }
}

impl Writer {
    fn to_carry(&self) -> Option<CarriedWriter> {
        let Self {
            id,
            draft,
            threads,
            scripts,
            inherited,
            is_with_opener,
            handles,
            mapper,
            access,
            is_synchronous,
            synchronous_call,
            must_empty,
            may_be_mapped,
            only_appends,
            is_opened_as_database,
            remains,
            has_written,
            written_bytes,
            // Its handle carries the first, and the record has the second.
            opener: _,
            writing: _,
            // It is found out again.
            last_sender: _,
            // Only Samba's writers, SQLite's and mapped ones have these.
            answer_to_close: _,
            traffic_at_write: _,
            is_closed_short: _,
            refused_at: _,
            written_back: _,
        } = self;
        let has_pages = *access == libc::O_RDWR && draft.stale_pages.lock().has_given_any;
        let may_be_mapped = has_pages || may_be_mapped.load(SeqCst) || mapper.lock().is_some();
        let is_plain = handles.load(SeqCst) == 1
            && !may_be_mapped
            && !must_empty.load(SeqCst)
            && !draft.has_stray_pages.load(SeqCst);
        is_plain.then(|| CarriedWriter {
            id: *id,
            threads: threads.lock().clone(),
            scripts: scripts.lock().clone(),
            inherited: *inherited.lock(),
            is_with_opener: *is_with_opener.lock(),
            access: *access,
            is_synchronous: *is_synchronous,
            synchronous_call: *synchronous_call.lock(),
            only_appends: *only_appends,
            is_opened_as_database: *is_opened_as_database,
            remains: remains.lock().clone(),
            has_written: has_written.load(SeqCst),
            written_bytes: written_bytes.load(SeqCst),
        })
    }
}

impl CarriedWriter {
    fn restore(self, draft: Arc<OpenDraft>, opener: &Caller) -> Writer {
        Writer {
            threads: Arc::new(self.threads.into()),
            scripts: self.scripts.into(),
            inherited: self.inherited.into(),
            is_with_opener: self.is_with_opener.into(),
            is_synchronous: self.is_synchronous,
            synchronous_call: self.synchronous_call.into(),
            only_appends: self.only_appends,
            is_opened_as_database: self.is_opened_as_database,
            remains: self.remains.into(),
            has_written: self.has_written.into(),
            written_bytes: self.written_bytes.into(),
            ..Writer::new(self.id, draft, 0, opener, self.access)
        }
    }
}

impl Volume {
    /// Whether nothing lasting stands in the way of [`Self::carry`], for one writer.
    pub(super) fn may_carry(&self, locked: &Locked, handle: &Handle, draft: &OpenDraft) -> bool {
        let is_databases = self.may_be_database(handle.node) || draft.as_journal.lock().has_name;
        !is_databases && locked.drive.may_carry(draft.id) && handle.to_carry().is_some()
    }

    /// `handles` are all those of the draft. `None` if it cannot be carried, or not just now.
    pub(super) fn carry(
        &self,
        locked: &mut Locked,
        (draft, bytes): (&OpenDraft, &PackedBytes),
        handles: &[&Arc<Handle>],
    ) -> Option<Carried> {
        let Handle { inode: number, node, .. } =
            ***handles.iter().find(|it| it.writer.is_some())?;
        let inode = locked.inodes.get(number).ok().filter(|it| it.former.is_none())?;
        if handles.iter().any(|it| it.inode != number) {
            return None;
        }
        let OpenDraft {
            is_shared,
            former_ends,
            has_former_name,
            // `bytes` has these, and `version` gives the last.
            id: _,
            bytes: _,
            equal_to: _,
            // No change is under way.
            saving: _,
            changing: _,
            filling: _,
            // A journal is not carried, nor a draft that has pages.
            as_journal: _,
            has_stray_pages: _,
            stale_pages: _,
        } = draft;
        Some(Carried {
            former_ends: former_ends.lock().clone(),
            has_former_name: has_former_name.load(SeqCst),
            may_end_elsewhere: inode.may_end_elsewhere,
            draft: bytes.carry(locked.drive)?,
            node,
            inode: number.0,
            is_shared: is_shared.load(SeqCst),
            equal_to: draft.version(),
            handles: handles.iter().map(|it| it.to_carry()).collect::<Option<_>>()?,
        })
    }

    /// Returns the handles that go on. Those of a draft that the drive has not taken up are lost.
    pub(super) fn take_up(&self, locked: &mut Locked, held: &mut Held) -> HashSet<u64> {
        let mut numbers = HashSet::new();
        for carried in std::mem::take(&mut held.carried) {
            let writer = carried.handles.iter().find_map(|it| it.writer.as_ref());
            let id = writer.and_then(|it| locked.drive.draft_of_writer(it.id));
            let Some((id, Ok(bytes))) = id.map(|it| (it, self.workstation.draft(it))) else {
                continue;
            };
            let draft = Arc::new(OpenDraft::new(id, bytes, carried.equal_to));
            draft.is_shared.store(carried.is_shared, SeqCst);
            draft.has_former_name.store(carried.has_former_name, SeqCst);
            *draft.former_ends.lock() = carried.former_ends;
            self.drafts.lock().insert(id, draft.clone());

            let (inode, node) = (INodeNo(carried.inode), carried.node);
            let (ino, kind) = (INodeNo(node.inode_number()), FileType::RegularFile);
            let attributes = FileAttr { ino, kind, ..self.owner.root_attributes() };
            locked.inodes.wake_draft(inode, node, Shows::Draft(id), attributes);
            if let Ok(woken) = locked.inodes.get(inode) {
                woken.may_end_elsewhere = carried.may_end_elsewhere;
                woken.is_unlinked = held.inodes.get(&inode.0).is_some_and(|it| it.is_unlinked);
            }
            // A reader's release may have been answered since.
            for it in carried.handles.into_iter().filter(|it| held.handles.contains_key(&it.number))
            {
                let (number, body) = (FileHandle(it.number), Body::Draft(draft.clone()));
                locked.inodes.opened(inode, &body);
                locked.drive.keep_file(node, true);
                let writer = it.writer.map(|writer| writer.restore(draft.clone(), &it.opener));
                let writing = held.handles[&it.number].writing;
                writer.iter().for_each(|it| *it.writing.lock() = writing);
                let handle =
                    Handle { writer, ..Handle::new(number, inode, node, it.opener.process, body) };
                handle.has_been_closed.store(it.has_been_closed, SeqCst);
                if it.is_direct {
                    handle.direct_reads.get_or_init(|| DirectReads::by(&it.opener.program));
                }
                match handle.writer {
                    Some(_) => {
                        *handle.load.lock() = Some(Load::new(None, draft.bytes.len(), it.is_direct))
                    }
                    None => _ = handle.drafts_reader.set(it.opener),
                }
                self.handles.write().insert(number, handle.into());
                numbers.insert(it.number);
            }
        }
        numbers
    }
}
