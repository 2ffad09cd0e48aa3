//! A draft as release 1 handed it over. Never change these types.

use rushes_drive::{Caller, HandleId, NodeId, ProcessId};
use rushes_format::frozen;
use rushes_ledger::OpId;
use rushes_workstation::CarriedDraft;

use crate::descriptors::Opens;
use crate::volume::loading::Remains;

frozen! {
    Carried => super::Carried {
        draft: CarriedDraft,
        node: NodeId,
        inode: u64,
        may_end_elsewhere: bool,
        is_shared: bool,
        equal_to: Option<OpId>,
        handles: Vec<CarriedHandle> => |all: Vec<_>| all.into_iter().map(CarriedHandle::into).collect(),
    } and { former_ends: Vec::new(), has_former_name: false }
}

frozen! {
    CarriedHandle => super::CarriedHandle {
        number: u64,
        opener: Caller,
        is_direct: bool,
        has_been_closed: bool,
        writer: Option<CarriedWriter> => |it: Option<CarriedWriter>| it.map(Into::into),
    }
}

frozen! {
    CarriedWriter => super::CarriedWriter {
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
}
