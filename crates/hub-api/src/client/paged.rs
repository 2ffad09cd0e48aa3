//! Which answer carries pages of which item.

use rushes_ledger::{
    Answer, Appraisal, Entry, FrozenEntry, Invitation, Located, Member, Page, Reservation,
    RestoreStep, Snapshot, Unarchived, User, Version, WarmOrder,
};

/// An item that the hub gives out in pages.
pub trait Paged: Sized {
    fn page(answer: Answer) -> Option<Page<Self>>;
}

macro_rules! paged {
    ($($item:ty => $answer:ident),* $(,)?) => {$(
        impl Paged for $item {
            fn page(answer: Answer) -> Option<Page<Self>> {
                match answer {
                    Answer::$answer(page) => Some(page),
                    _ => None,
                }
            }
        }
    )*};
}

paged! {
    Entry => List,
    Located => Files,
    Version => History,
    RestoreStep => RestorePlan,
    Reservation => Reservations,
    Member => Members,
    User => Users,
    Invitation => Invitations,
    WarmOrder => WarmOrders,
    Unarchived => Unarchived,
    Appraisal => Appraisals,
    rushes_format::BlockId => HeldBlocks,
    rushes_ledger::Lacking => Lacking,
    u64 => HeldDrafts,
    Snapshot => Snapshots,
    FrozenEntry => Frozen,
    rushes_ledger::FolderUsage => Subfolders,
}
