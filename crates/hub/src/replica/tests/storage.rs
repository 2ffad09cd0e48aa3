//! One replica's files.

use std::path::Path;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use rushes_format::MachineId;
use rushes_ledger::{Applicant, Tables};
use tempfile::TempDir;

use super::fixture::make_folder;
use crate::replica::state::StateMachine;
use crate::replica::types::Types;
use crate::replica::*;

struct Files;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for Files {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
        let dir = tempfile::tempdir().unwrap();
        let (log, state) = recovery::open_files(dir.path(), MachineId(1)).unwrap();
        Ok((dir, log, StateMachine(Arc::new(state))))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn storage_passes_openrafts_suite() {
    Suite::test_all(Files).await.unwrap();
}

fn found_hub(dir: &Path) {
    let founder = Applicant {
        id: MachineId(1),
        name: "hub-1".into(),
        address: None,
        public_key: vec![1].into(),
    };
    let seat = Seat { name: "hub-1".into(), address: "hub.invalid:7700".into(), replaces: None };
    Replica::initialise(
        dir,
        MachineId(1),
        seat,
        vec![Command::Found(founder), make_folder(MachineId(1), 1)],
    )
    .unwrap();
}

#[test]
fn a_folder_is_founded_once_and_opens_only_for_its_owner() {
    let dir = tempfile::tempdir().unwrap();
    found_hub(dir.path());
    let again = Replica::initialise(dir.path(), MachineId(1), Seat::default(), Vec::new());
    assert!(again.unwrap_err().to_string().contains("already holds"));
    let stranger = recovery::open_files(dir.path(), MachineId(2)).err().unwrap();
    assert!(stranger.to_string().contains("another enrolment"));
}

#[test]
#[should_panic = "is damaged; replace this replica"]
fn a_damaged_row_stops_the_replica() {
    let dir = tempfile::tempdir().unwrap();
    found_hub(dir.path());
    let mut bytes = std::fs::read(files::state(dir.path())).unwrap();
    for start in 0..bytes.len() {
        if bytes[start..].starts_with(b"project-1") {
            bytes[start + 8] = b'7';
        }
    }
    std::fs::write(files::state(dir.path()), bytes).unwrap();
    let (_, state) = recovery::open_files(dir.path(), MachineId(1)).unwrap();
    state.view().scan(b"", b"\xff", &mut |_, _| std::ops::ControlFlow::Continue(()));
}
