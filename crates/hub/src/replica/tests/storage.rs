//! One replica's files.

use std::path::Path;

use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Applicant, Tables};
use std::collections::BTreeMap;
use tempfile::TempDir;

use super::fixture::make_folder;
use crate::replica::log_store::Header;
use crate::replica::state::{Progress, StateMachine};
use crate::replica::types::{Batch, Entry, LogId, Membership, StoredMembership, Types, Vote};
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
fn an_override_refuses_a_state_that_is_older_than_its_log() {
    let (dir, id) = (tempfile::tempdir().unwrap(), MachineId(1));
    found_hub(dir.path());
    let old_state = std::fs::read(files::state(dir.path())).unwrap();
    Replica::continue_alone(dir.path(), id, Seat::default()).unwrap();

    for state in [old_state, Vec::new()] {
        std::fs::write(files::state(dir.path()), state).unwrap();
        let refusal = Replica::continue_alone(dir.path(), id, Seat::default()).unwrap_err();
        assert!(refusal.to_string().contains("older than the log"), "{refusal:#}");
    }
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

/// `stored` is what the first release wrote for `record`.
#[track_caller]
fn assert_reads<T: serde::Serialize + serde::de::DeserializeOwned>(stored: &str, record: &T) {
    let written = hex::encode(codec::encode(record));
    let read: T =
        codec::decode(&hex::decode(stored).unwrap()).unwrap_or_else(|_| panic!("now {written}"));
    assert_eq!(hex::encode(codec::encode(&read)), written);
}

#[test]
fn records_of_the_first_release_still_read() {
    let vote = Vote::new_committed(3, 7);
    let log_id = LogId::new(vote.leader_id, 9);
    let seat =
        Seat { name: "hub-1".into(), address: "hub:7700".into(), replaces: Some(MachineId(5)) };
    let membership = Membership::new(vec![[7].into()], BTreeMap::from([(7, seat)])).unwrap();
    let batch =
        Batch { time_ms: 11, commands: vec![Bytes::from_static(b"command")], ..Batch::default() };
    let payloads = [
        EntryPayload::Blank,
        EntryPayload::Normal(batch),
        EntryPayload::Membership(membership.clone()),
    ];
    let header = Header { owner: 7, generation: Some(2), vote: Some(vote), purged: Some(log_id) };
    let progress = Progress {
        applied: Some(log_id),
        membership: StoredMembership::new(Some(log_id), membership).into(),
    };
    let entries = payloads.map(|payload| Entry { log_id, payload });
    assert_reads(include_str!("first_release.hex").trim(), &(header, entries, progress));
}
