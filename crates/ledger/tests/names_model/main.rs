//! A model of the rules in docs/semantics.md, checked in every order of events within small bounds.
//!
//! It shares no code with the product: it checks the design, and the simulator checks the code.
//! The larger bounds take minutes and gigabytes:
//!
//!     cargo test --release -p rushes-ledger --test names_model -- --ignored --nocapture

mod calls;
mod hub;
mod observer;
mod scenario;
mod search;
mod terms;
mod workstation;
mod world;

use observer::Breach;
use scenario::{ALONE, EVERYTHING, FARM, FILES, FOLDERS, RENDERS_IN_TURN, Scenario};
use terms::Bug;

/// One test for each scenario, so that they run side by side.
macro_rules! hold {
    ($($(#[$attribute:meta])* $name:ident: $scenario:expr,)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            println!("{}: {} states", stringify!($name), search::exhaust($scenario).unwrap());
        }
    )*};
}

hold! {
    files: FILES.sized(2, 2, 3),
    files_in_turn: FILES.sized(2, 2, 4).in_turn(),
    folders: FOLDERS.sized(2, 1, 3),
    folders_in_turn: FOLDERS.sized(2, 1, 5).in_turn(),
    farm: FARM.sized(2, 2, 3),
    alone: ALONE.sized(1, 2, 4),
    renders_in_turn: RENDERS_IN_TURN.sized(2, 2, 4),

    #[ignore = "minutes"] large_files: FILES.sized(2, 2, 4),
    #[ignore = "minutes"] large_files_of_three: FILES.sized(3, 3, 3),
    #[ignore = "minutes"] large_folders: FOLDERS.sized(2, 1, 4),
    #[ignore = "minutes"] large_folders_in_turn: FOLDERS.sized(2, 1, 7).in_turn(),
    #[ignore = "minutes"] large_farm: FARM.sized(2, 1, 5),
    #[ignore = "minutes"] large_alone: ALONE.sized(1, 2, 5),
    #[ignore = "minutes"] large_everything_in_turn: EVERYTHING.sized(2, 2, 5).in_turn(),
}

#[test]
fn long_walks() {
    search::walk(EVERYTHING.sized(3, 2, 10), 0..500).unwrap();
}

#[test]
#[ignore = "minutes"]
fn large_walks() {
    search::walk_side_by_side(EVERYTHING.sized(3, 2, 12), 300_000).unwrap();
}

#[test]
#[ignore = "minutes"]
fn large_walks_alone() {
    search::walk_side_by_side(ALONE.sized(1, 2, 12), 100_000).unwrap();
}

#[test]
fn every_planted_bug_is_caught() {
    use Breach::*;
    let in_turn = |scenario: Scenario, names, calls| scenario.sized(2, names, calls).in_turn();
    for (bug, scenario, breach) in [
        (Bug::EmptySpotForgetsItsVersion, FILES, OutdatedSaveCommitted),
        (Bug::FollowingLeavesTheOldSpotBehind, FILES, OutdatedSaveCommitted),
        (Bug::ClearIsUnchecked, FILES, ContentBuriedUnseen),
        (Bug::RemovalsAreForgotten, in_turn(FILES, 1, 4), ContentBuriedUnseen),
        (Bug::RefillIsAMove, in_turn(FILES, 2, 4), OutdatedSaveCommitted),
        (Bug::ViewPrefersTheHub, FILES, QueuedSaveHidden),
        (Bug::MissIsNoBase, in_turn(FILES, 2, 3), ContentBuriedUnseen),
        (Bug::MissReplacesABase, in_turn(FILES, 1, 4), OutdatedSaveCommitted),
        (Bug::MissSurvivesARemoval, in_turn(FILES, 2, 4), OutdatedSaveCommitted),
        (Bug::MissOfAFolderBindsNothing, in_turn(FOLDERS, 1, 4), ContentBuriedUnseen),
        (Bug::BaseStaysBehindAtARename, in_turn(FILES, 2, 3), OutdatedSaveCommitted),
        (Bug::RenameOverAFileRefreshesTheBase, in_turn(FILES, 2, 4), OutdatedSaveCommitted),
        (Bug::PlaceholderBecomesTheBase, in_turn(FARM, 1, 4), OutdatedSaveCommitted),
        (Bug::PlaceholderReplacesTheLastVersion, in_turn(FARM, 1, 4), OutdatedSaveCommitted),
        (Bug::PlaceholdersRemovalIsADeletion, FARM, PlaceholderMadeAConflict),
        (Bug::RenderKeepsItsUsersBase, RENDERS_IN_TURN, NeedlessConflict),
        (Bug::RenderHasNoBaseAtAnEmptyName, in_turn(FARM, 1, 3), OutdatedSaveCommitted),
        (Bug::MovedRenderIsStillARender, in_turn(FARM, 2, 4), OutdatedSaveCommitted),
        (Bug::BasesIgnoreReplacedFolders, in_turn(FOLDERS, 1, 4), OutdatedSaveCommitted),
        (Bug::NewFolderStartsAfresh, in_turn(FOLDERS, 1, 4), OutdatedSaveCommitted),
        (Bug::FormerFolderAloneIsChecked, in_turn(FOLDERS, 1, 5), OutdatedSaveCommitted),
        (Bug::SaveOvertakesItsFormerSpot, ALONE.sized(1, 1, 4), NeedlessConflict),
    ] {
        let found = search::exhaust(Scenario { bug: Some(bug), ..scenario });

        assert_eq!(found.map_err(|it| it.breach), Err(breach), "{bug:?}");
    }
}
