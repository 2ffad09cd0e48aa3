//! Questions to the hub, and their answers.

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{
    Access, AuditRecord, Change, Deletion, DrivePath, Entry, FileId, Invitation, LockMode, Member,
    Notice, Position, Reservation, Time, Unarchived, User, Version, WarmOrder,
};

/// Where a paged answer goes on. Start with the default; its bytes mean nothing to the asker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor(pub ByteBuf);

impl Cursor {
    /// For [`Query::History`], to leave out the items before that one.
    pub fn at_version(number: u64) -> Self {
        Self(ByteBuf::from(number.to_be_bytes()))
    }
}

/// A page may be empty and still have a `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<Cursor>,
}

/// Each is answered by the [`Answer`] of the same name, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// A folder's entries, in the order of their name keys. A folder in the trash is `NotFound`.
    List {
        folder: FileId,
        from: Cursor,
    },
    /// One file by id, in the trash or not.
    File(FileId),
    /// [`Answer::File`] for a path; failing a live one, the last deleted at that path.
    Lookup(DrivePath),
    /// [`Answer::Files`], in one page: all that has a path or was deleted from it, in any folder that
    /// has or had the path above. The live one is first, and then the last deleted.
    Occupants(DrivePath),
    /// The live folders, at or under this one, that have outlived a deletion. Each is shown with its last.
    Revived {
        under: FileId,
        from: Cursor,
    },
    /// The folders, at or under this one, whose last deletion took files which have since expired.
    Incomplete {
        under: FileId,
        from: Cursor,
    },
    /// The files under a folder, deleted or not, in an order that no rename changes.
    FilesById {
        under: FileId,
        from: Cursor,
    },
    /// As [`Query::Trash`], without the files whose names others have had since.
    LastInTrash {
        under: FileId,
        from: Cursor,
    },
    /// Oldest first.
    History {
        file: FileId,
        from: Cursor,
    },
    /// [`Answer::Files`]: the open conflicts at or under a file or folder.
    Conflicts {
        under: FileId,
        from: Cursor,
    },
    /// [`Answer::Files`]: what was deleted under a folder, in no useful order.
    Trash {
        under: FileId,
        from: Cursor,
    },
    /// [`Answer::Files`]: every live file and folder under a folder, parents first.
    Tree {
        under: FileId,
        from: Cursor,
    },
    /// The changes that take a file, or everything under a folder, back to its content at a time.
    /// Files made since go to the trash; renames are not undone. Submit each as an operation.
    RestorePlan {
        under: FileId,
        at: Time,
        /// How far the asker's clock is behind the hub's. See [`Version::was_shown_at`].
        lag: std::time::Duration,
        from: Cursor,
    },
    /// The active ones that the asker may see.
    Reservations {
        from: Cursor,
    },
    /// The asker's own with a number above `after`, oldest first. For more, ask again.
    Notices {
        after: u64,
    },
    /// Whether this position is in the hub's history.
    Knows(Position),
    /// [`Answer::Operations`]: those of the asker's that the hub has no verdict on.
    Undecided {
        ops: Vec<crate::OpId>,
        /// As in [`crate::Submission`].
        formerly: Vec<rushes_format::MachineId>,
    },
    /// [`Answer::Saves`]: those of the asker's whose files still keep these roots.
    StillKept {
        saves: Vec<(crate::OpId, BlockId)>,
        formerly: Vec<rushes_format::MachineId>,
    },
    /// [`Answer::Folders`]: those that are in another project than the one given with each.
    Strayed(Vec<(FileId, FileId)>),
    /// How many times a machine has sent [`crate::Action::SignOut`].
    SignOuts(rushes_format::MachineId),
    /// [`Answer::Setback`].
    Setback,
    Stocktaking,
    /// For studio admins: all that a stocktaking has not found whole, each with whether it is still kept.
    Shortfalls {
        from: Cursor,
    },
    /// The archived versions, of those that the asker may see, which a stocktaking has not found whole.
    Lacking {
        from: Cursor,
    },
    /// [`Answer::Rights`]: the asker's own.
    Rights,
    /// For the project's admins: what that user may do there, by a grant or by a wider right.
    Access {
        user: String,
        project: FileId,
    },
    /// Revoked ones too.
    Members {
        from: Cursor,
    },
    /// For studio admins: the ephemeral workstations that have left or expired, as [`Answer::Members`].
    Departed {
        from: Cursor,
    },
    /// For studio admins.
    Users {
        from: Cursor,
    },
    /// For studio admins: those that can still be used.
    Invitations {
        from: Cursor,
    },
    /// For studio admins: records with a number above `after`, oldest first.
    Audit {
        after: u64,
    },
    WarmOrders {
        from: Cursor,
    },
    Unarchived {
        from: Cursor,
    },
    /// [`Answer::Roots`]: those of these committed roots that are not archived yet.
    UnarchivedAmong(Vec<BlockId>),
    Totals,
    /// Of a file or folder, in the trash or not.
    Usage(FileId),
    /// The usage of each folder in one, deleted or not, in no useful order.
    Subfolders {
        folder: FileId,
        from: Cursor,
    },
    /// Live files and folders whose names match a [`crate::NamePattern`].
    Search {
        pattern: crate::Name,
        leads: Vec<crate::Lead>,
    },
    /// The strongest lock that another machine holds on a file.
    Lock(FileId),
    /// The id of the studio's bucket, and what tells it from a copy.
    Bucket,
    /// The path itself if something has it. Otherwise, where renames have taken what last had it,
    /// which may since have been deleted there.
    Whereabouts(DrivePath),
    /// [`Answer::Lock`]: the asker's own lock on a file, if another machine is waiting for it.
    WantedLock(FileId),
    /// A project's retention, if it has chosen one.
    Policy(FileId),
    /// For studio admins and stores: every version that has blocks, until those are collected. With a
    /// trial, for that project's admins: its versions, as they would fare under that retention.
    Appraisals {
        trial: Option<(FileId, crate::Retention)>,
        from: Cursor,
    },
    /// For studio admins and stores: the state of the collector's rounds, and the receipts' epoch.
    Collection,
    /// Those that the asker may see, ready or not.
    Snapshots {
        from: Cursor,
    },
    Frozen {
        folder: crate::FrozenFolder,
        from: Cursor,
    },
    Purge(FileId),
    /// For studio admins: those that are not done.
    Purges,
    /// Every workstation's.
    Spans,
    /// For studio admins: the workstations that joined in a lost history, and still hold versions.
    Strangers,
    /// For studio admins and stores: see [`crate::Keeping::HoldBlocks`].
    HeldBlocks {
        from: Cursor,
    },
    /// For studio admins.
    PendingPurges,
    /// For studio admins, of a project that has been purged.
    Unerased(FileId),
    /// For the collector: what is left of the loans of [`crate::Keeping::BorrowOnly`].
    BorrowedRoots {
        from: Cursor,
    },
    /// For the collector: the contents that workstations have open or unsent.
    HeldRoots {
        from: Cursor,
    },
    /// For the collector: purged contents that a workstation may have copied in another project.
    SparedRoots {
        which: crate::Sparing,
        from: Cursor,
    },
    /// The project that a version is in, unless it has expired or is being purged.
    ProjectOf(crate::VersionId),
    /// The numbers under which the asker holds blocks.
    HeldDrafts {
        from: Cursor,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    List(Page<Entry>),
    File(Box<Located>),
    Files(Page<Located>),
    History(Page<Version>),
    RestorePlan(Page<RestoreStep>),
    Reservations(Page<Reservation>),
    Notices(Vec<Notice>),
    Knows(bool),
    Operations(Vec<crate::OpId>),
    /// Each with its file.
    Saves(Vec<(crate::OpId, FileId)>),
    Folders(Vec<(FileId, FileId)>),
    /// Changes whenever the bucket may have gone back, or been replaced.
    Setback(u64),
    Stocktaking(crate::Stocktaking),
    Shortfalls(Page<(crate::Shortfall, bool)>),
    Lacking(Page<crate::Lacking>),
    SignOuts(u64),
    Rights(User),
    Access(Option<Access>),
    Members(Page<Member>),
    Users(Page<User>),
    Invitations(Page<Invitation>),
    Audit(Vec<AuditRecord>),
    WarmOrders(Page<WarmOrder>),
    Unarchived(Page<Unarchived>),
    Roots(Vec<BlockId>),
    Totals(Totals),
    Usage(crate::UsageReport),
    Subfolders(Page<crate::FolderUsage>),
    Search(crate::Findings),
    Lock(Option<LockMode>),
    Bucket(Option<(String, BucketRecord)>),
    Whereabouts(DrivePath),
    Policy(Option<crate::Policy>),
    Appraisals(Page<crate::Appraisal>),
    Collection(Option<Box<crate::Collection>>, u64),
    Snapshots(Page<crate::Snapshot>),
    Frozen(Page<crate::FrozenEntry>),
    Purge(Option<crate::Purge>),
    Purges(Vec<crate::Purge>),
    PendingPurges(Vec<crate::PendingPurge>),
    Unerased(crate::Unerased),
    Spans(Vec<crate::Span>),
    Strangers(Vec<(rushes_format::MachineId, String)>),
    HeldBlocks(Page<BlockId>),
    HeldDrafts(Page<u64>),
    Projects(Vec<FileId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    pub entry: Entry,
    pub path: DrivePath,
    /// Set if it is in the trash; `entry` is then its last state.
    pub deleted: Option<Deletion>,
}

impl Located {
    /// Whether it is live, and these blocks are its content or that of one of its conflict's sides.
    pub fn shows(&self, root: BlockId) -> bool {
        let sides = self.entry.sides.iter().filter_map(|it| it.content.as_ref());
        let mut files = sides.chain([&self.entry.content]).filter_map(|it| it.blocks());
        self.deleted.is_none() && files.any(|it| it.root == root)
    }

    /// Deleted or not.
    pub fn is_project(&self) -> bool {
        self.entry.parent == FileId::ROOT && self.entry.is_folder()
    }

    /// What to call it in a list of someone's grants, which outlast its being a project.
    pub fn project_label(&self) -> String {
        let note = match self.deleted {
            Some(_) => " (deleted)",
            None if self.is_project() => "",
            None => " (moved)",
        };
        format!("{}{note}", &self.path.to_string()[1..])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStep {
    pub path: DrivePath,
    /// A `Restore`, a `Clear`, or a `DeleteFolder` that is meant only if the others empty its folder.
    pub change: Change,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRecord {
    /// Changes when another bucket, or an older copy, is accepted. That voids earlier receipts.
    pub epoch: u64,
    /// The bucket has an object of this name, and a copy that was made earlier has not.
    pub stamp: Option<[u8; 16]>,
    /// The epoch at which another bucket, or an older copy, was last accepted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_at: Option<u64>,
}

/// Running counts for the whole studio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Log time.
    pub time: Time,
    pub files: u64,
    pub folders: u64,
    /// Of current versions, holes included.
    pub bytes: u64,
    pub conflicts: u64,
    pub reservations: u64,
    pub unarchived: u64,
    /// Operations decided.
    pub operations: u64,
    /// The numbers of the latest notice and audit record.
    pub last_notice: u64,
    pub last_audit: u64,
}
