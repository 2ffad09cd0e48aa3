//! An open draft and its writers, as release 1 handed them over. Never change these types.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rushes_format::frozen;
use rushes_ledger::{Attributes, Base, FileId, InRun, OpId, Place, Proof, Purpose, ReservationId};

use super::{Cut, DoubtfulClose};
use crate::state::behind::Guarded;
use crate::state::drafts::{self, Attachment, Emptied, Ground, Prepared};
use crate::{Caller, DraftId, HandleId, NodeId, ProcessId, Reach, Saved};

frozen! {
    Draft => drafts::Draft {
        node: NodeId,
        file: FileId,
        place: Place,
        attachment: Attachment,
        basis: Basis,
        is_local: bool,
        next_save: OpId,
        attributes: Attributes,
        uid: u32,
        reservation: Option<ReservationId>,
        mark: Option<Mark> => |it: Option<Mark>| it.map(Into::into),
        dirty: bool,
        #[serde(default)]
        may_be_painted: bool,
        #[serde(default)]
        other_uid: Option<u32>,
        #[serde(default)]
        prepared: Option<Prepared>,
        #[serde(default)]
        is_growing: bool,
        #[serde(default)]
        data_seen: Option<OpId>,
        #[serde(default)]
        is_open: bool,
        #[serde(default)]
        may_hold_commits: bool,
        #[serde(default)]
        project: Option<FileId>,
    } and { replaced: None, log: None, committed: None, live: Default::default() }
}

frozen! {
    Basis => drafts::Basis {
        base: Base,
        #[serde(default)]
        replaced: Option<FileId>,
        purpose: Purpose,
        #[serde(default)]
        starts_afresh: bool,
        #[serde(default)]
        refills_own_move: bool,
    }
}

frozen! {
    Mark => drafts::Mark {
        saved: Saved,
        modified_ns: i64,
        purpose: Purpose,
        #[serde(default)]
        is_cut_short: bool,
        #[serde(default)]
        proof: Proof,
        #[serde(default)]
        is_doubtful: bool,
        #[serde(default)]
        growth: Option<InRun>,
    }
}

frozen! {
    Unread => drafts::Unread {
        basis: Basis,
        current: Option<OpId>,
    }
}

frozen! {
    Live => drafts::Live {
        grown_from: Option<OpId>,
        reach: Option<Reach>,
        is_log: bool,
        lost_unread: crate::LostUnread,
        was_shared: bool,
        renamer: Option<Caller>,
        grew_from_content: bool,
        colleagues: Option<OpId>,
        anothers: Option<OpId>,
        handles: BTreeSet<HandleId>,
        authors: Vec<Caller>,
        writers: BTreeSet<ProcessId>,
        saved_by: Vec<ProcessId>,
        was_renamed: bool,
        changes: u64,
        changes_saved: u64,
        written: bool,
        marked_by: Option<HandleId>,
        opened_by: Option<HandleId>,
        emptied: Option<Emptied>,
        ground: Option<Ground>,
        is_spoilt: bool,
        stores_lost_by: Option<HandleId>,
        is_refill: bool,
        is_late_refill: bool,
        hides: Option<OpId>,
        claims_frame: bool,
        removed_unread: Option<OpId>,
        killed: Option<ProcessId>,
        recording: Option<OpId>,
        tickets: u32,
        closing_until: Option<Duration>,
        changed_ns: i64,
    }
}

frozen! {
    Handle => super::Handle {
        draft: DraftId,
        opener: Caller,
        unread: Option<Unread> => |it: Option<Unread>| it.map(Into::into),
        guarded: Guarded,
        may_patch: bool,
        is_closed: bool,
        is_mapped: bool,
        stores: Option<(Duration, Duration)>,
        writers: BTreeSet<ProcessId>,
        unsaved: Unsaved,
        aside: Option<DraftId>,
        is_filling: bool,
        doubtful_close: Option<DoubtfulClose>,
        doubted_until: Option<std::time::Duration>,
        is_left_to_child: bool,
        is_told_of_stores: bool,
        may_have_saved_half: bool,
    }
}

frozen! {
    Unsaved => super::Unsaved {
        change: Option<u64>,
        is_written: bool,
        has_data: bool,
        is_replacing: bool,
        is_blank: bool,
        kept: Option<u64>,
        synced: Option<u64>,
        cut: Option<Cut>,
        is_withdrawn: bool,
        has_lost_stores: bool,
        is_outdated: bool,
        has_failed_read: bool,
        has_opener_written: bool,
        has_run_commands: bool,
        children: BTreeSet<Option<ProcessId>>,
        last_writer: Option<ProcessId>,
        refused: Vec<Range<u64>>,
    }
}
