//! Bugs that can be planted, to show that each checker can fail.
//!
//! Each lives in the simulator's own wiring. The shipped rules have no switch for any of them.

use crate::{Promise, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, clap::ValueEnum)]
pub enum Bug {
    /// `close` returns before the journal is synced.
    AcknowledgeBeforeSync,
    /// After a loss of history, a workstation passes over one of the changes that are missing.
    SkipLostSave,
    /// The hub takes every save to be based on the current version.
    LastWriterWins,
    /// A workstation does not note what a program has read.
    ForgetReads,
    /// The hub takes a slowly refilled name for one that was never used.
    EmptyNamesForget,
    /// The hub lets a slow refill replace whatever has taken its name meanwhile.
    RefillsAlwaysWin,
    /// A workstation does not note that a program found no file.
    ForgetMisses,
    /// A workstation takes a look at a file's first bytes for loading it.
    PeeksAreLoads,
    /// A workstation takes a lock for loading the file.
    LocksAreLoads,
    /// A workstation does not know whose child a program is.
    ForgetAncestors,
    /// The hub takes appending to a version, or renaming it, for loading it.
    KeepingIsLoading,
    /// The hub takes a workstation's Unix users for one person.
    OneUnixUser,
    /// The hub takes the second author of a new file to have seen the first's.
    TwinsAreSeen,
    /// The hub takes a placeholder for an edit.
    NoPlaceholders,
    /// A workstation shows news from the hub before it has recorded it.
    ShowBeforeSync,
    /// A recording stays in its run when its header is rewritten.
    RunsOutlastRewrites,
    /// A recording makes no last checkpoint before its header is rewritten.
    NoLastCheckpoint,
    /// The hub ignores the reservation number that a commit carries.
    NoFencing,
    /// A holder vouches for a block that it has not synced.
    VouchBeforeSync,
    /// A holder ends its protection because a better-ranked one has the block.
    LetGoOnPeersWord,
    /// Keepers' orders are never sent.
    NoRepair,
    /// Keepers send only the orders that protect unarchived blocks.
    NoWorkingSet,
    /// A holder goes on protecting a block that it has archived.
    NeverLetGo,
    /// A holder takes a keeper's order for a use of the block.
    CopiesAreUses,
    /// A store counts a barred name towards a receipt.
    BarredNamesCount,
    /// A store stands by what it found under a list that has ended.
    StaleStoresAnswer,
    /// A store takes a receipt's epoch after it has looked for the blocks.
    EpochAfterLookups,
    /// The hub checks a receipt's epoch before the log, and not in it.
    EpochCheckedBeforeLog,
    /// A collector deletes by what was live before its bar.
    NoSecondCount,
    /// A list leaves out the names whose DELETE was never answered.
    ForgetUnansweredDeletes,
    /// A DELETE that is slow is sent again.
    HedgeDeletes,
    /// An answered DELETE ends the bar of unanswered ones.
    LaterDeletesClearEarlier,
    /// The hub lets a round sweep after another has opened.
    RoundsStayOpen,
    /// The hub goes back to before some versions expired, and nobody has accepted the loss.
    HubLosesHistory,
    /// The hub takes an office's receipt of any age.
    OfficeReceiptsHaveNoEpoch,
    /// A holder lets go on the store's word from before it last vouched.
    HoldersBelieveAnyEpoch,
    /// The hub marks a version as archived on a receipt of any age.
    ArchivedHasNoEpoch,
    /// A collector takes an index block that it cannot read to name nothing.
    SkipUnreadableTrees,
    /// The hub takes a quick receipt whose base has expired.
    QuickBaseUnchecked,
    /// An absent workstation's hold ends by itself.
    HoldsTimeOut,
    /// A workstation renews its hold without the roots in its queue.
    HoldLeavesOutQueue,
    /// A long write frees its blocks with no hold on them.
    FreeWithoutHold,
    /// A store cannot take a block while its name is barred.
    NoSpareNames,
}

impl Bug {
    pub fn scenario(self) -> Scenario {
        match self.breaks() {
            _ if matches!(self, Self::RunsOutlastRewrites | Self::NoLastCheckpoint) => {
                Scenario::Recording
            }
            _ if (Self::BarredNamesCount..=Self::NoSpareNames).contains(&self) => {
                Scenario::Collecting
            }
            _ if matches!(
                self,
                Self::PeeksAreLoads | Self::LocksAreLoads | Self::ForgetAncestors
            ) =>
            {
                Scenario::Calls
            }
            _ if self == Self::TwinsAreSeen => Scenario::Twins,
            Promise::NeverSilent => Scenario::Calls,
            Promise::TwoLosses | Promise::Progress => Scenario::Office,
            _ => Scenario::Editing,
        }
    }

    pub fn breaks(self) -> Promise {
        match self {
            Self::AcknowledgeBeforeSync | Self::SkipLostSave => Promise::NeverDropped,
            Self::LastWriterWins
            | Self::EmptyNamesForget
            | Self::RefillsAlwaysWin
            | Self::ForgetMisses
            | Self::NoPlaceholders
            | Self::PeeksAreLoads
            | Self::LocksAreLoads
            | Self::ForgetAncestors
            | Self::TwinsAreSeen
            | Self::ForgetReads => Promise::OneOrder,
            Self::KeepingIsLoading | Self::OneUnixUser => Promise::NeverSilent,
            Self::NoLastCheckpoint => Promise::Progress,
            Self::ShowBeforeSync | Self::RunsOutlastRewrites => Promise::WholeReads,
            Self::VouchBeforeSync
            | Self::LetGoOnPeersWord
            | Self::NoRepair
            | Self::NoWorkingSet => Promise::TwoLosses,
            Self::NeverLetGo | Self::CopiesAreUses | Self::NoSpareNames => Promise::Progress,
            Self::HoldsTimeOut | Self::HoldLeavesOutQueue | Self::FreeWithoutHold => {
                Promise::NeverDropped
            }
            Self::BarredNamesCount
            | Self::StaleStoresAnswer
            | Self::EpochAfterLookups
            | Self::EpochCheckedBeforeLog
            | Self::NoSecondCount
            | Self::ForgetUnansweredDeletes
            | Self::HedgeDeletes
            | Self::LaterDeletesClearEarlier
            | Self::RoundsStayOpen
            | Self::HubLosesHistory
            | Self::OfficeReceiptsHaveNoEpoch
            | Self::HoldersBelieveAnyEpoch
            | Self::ArchivedHasNoEpoch
            | Self::SkipUnreadableTrees
            | Self::QuickBaseUnchecked => Promise::WholeReads,
            Self::NoFencing => Promise::ExclusiveReservations,
        }
    }
}
