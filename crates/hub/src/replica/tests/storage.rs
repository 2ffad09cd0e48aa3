//! One replica's files.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use itertools::Itertools;
use openraft::storage::RaftLogStorageExt;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Applicant, Tables};
use tempfile::TempDir;

use super::fixture::{copy_state, make_folder};
use crate::replica::log_store::Header;
use crate::replica::state::{Progress, StateMachine};
use crate::replica::types::{Batch, LogEntry, LogId, Membership, StoredMembership, Types, Vote};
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
    let [old, none] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    copy_state(dir.path(), old.path());
    let stopped = Stopped::open(dir.path(), id).unwrap();
    super::take_over(stopped.copy_state().unwrap(), stopped, (Seat::default(), None));

    for state in [old, none] {
        copy_state(state.path(), dir.path());
        let refusal = Stopped::open(dir.path(), id).err().unwrap();
        assert!(refusal.to_string().contains("older than the log"), "{refusal:#}");
    }
}

fn damage(path: &Path, old: &[u8], new: &[u8]) {
    let (bytes, file) =
        (std::fs::read(path).unwrap(), File::options().write(true).open(path).unwrap());
    for start in bytes.windows(old.len()).positions(|window| window == old) {
        file.write_all_at(new, start as u64).unwrap();
    }
}

#[tokio::test]
async fn a_log_entry_that_is_damaged_while_the_replica_runs_is_not_passed_on() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, _) = recovery::open_files(dir.path(), MachineId(1)).unwrap();
    // Enough to push the first out of memory.
    for index in 0..48 {
        let command = [format!("command {index}.").into_bytes(), vec![0; 1 << 20]].concat();
        let batch = Batch { commands: vec![command.into()], ..Batch::default() };
        let log_id = LogId::new(Vote::new(1, 1).leader_id, index);
        log.blocking_append([LogEntry { log_id, payload: EntryPayload::Normal(batch) }])
            .await
            .unwrap();
    }
    damage(&files::log(dir.path()), b"command 1.", b"command 7.");
    log.try_get_log_entries(0..1).await.unwrap();
    let complaint = log.try_get_log_entries(1..2).await.err().unwrap().to_string();
    assert!(complaint.contains("entry 1 of the hub's log is damaged"), "{complaint}");
}

/// As when a disk acknowledges a write and drops it.
#[tokio::test]
async fn u9_no_page_of_the_log_that_goes_back_hides_an_entry() {
    const PAGE: usize = 4096;
    const COUNT: u64 = 24;
    let dir = tempfile::tempdir().unwrap();
    let (path, mut earlier) = (files::log(dir.path()), Vec::new());
    let (mut log, _) = recovery::open_files(dir.path(), MachineId(1)).unwrap();
    for index in 0..COUNT {
        earlier.push(std::fs::read(&path).unwrap());
        let batch = Batch { commands: vec![vec![index as u8; 900].into()], ..Batch::default() };
        let log_id = LogId::new(Vote::new(1, 1).leader_id, index);
        let entry = LogEntry { log_id, payload: EntryPayload::Normal(batch) };
        log.blocking_append([entry]).await.unwrap();
    }
    let (sound, mut noticed) = (std::fs::read(&path).unwrap(), 0);
    drop(log);
    // The first page names the commit, so with an old one the whole file has gone back.
    let pages =
        earlier.iter().flat_map(|it| it.chunks(PAGE).zip(sound.chunks(PAGE)).enumerate().skip(1));
    for (at, (stale, _)) in pages.filter(|(_, (then, now))| then != now).unique() {
        let mut bytes = sound.clone();
        bytes[at * PAGE..][..PAGE].copy_from_slice(stale);
        std::fs::write(&path, bytes).unwrap();
        match LogStore::open(&path, 1) {
            Ok(log) => assert_eq!(
                log.read(0..COUNT, usize::MAX).await.unwrap().len() as u64,
                COUNT,
                "page {at}"
            ),
            Err(_) => noticed += 1,
        }
    }
    assert!(noticed > 0);
}

#[test]
fn a_file_that_does_not_open_is_told_from_one_that_is_in_use() {
    let dir = tempfile::tempdir().unwrap();
    found_hub(dir.path());
    let open = || recovery::open_files(dir.path(), MachineId(1));
    let running = open().unwrap();
    assert!(open().err().unwrap().to_string().contains("already running"));
    drop(running);
    damage(&files::log(dir.path()), b"generation", b"gibberish!");
    assert!(open().err().unwrap().to_string().contains("replace this replica"));
}

#[test]
#[should_panic = "is damaged; replace this replica"]
fn a_damaged_row_stops_the_replica() {
    let dir = tempfile::tempdir().unwrap();
    found_hub(dir.path());
    for file in super::state_files::files_of(&files::state(dir.path())) {
        damage(&file, b"project-1", b"project-7");
    }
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
    let header = Header {
        owner: 7,
        generation: Some(2),
        vote: Some(vote),
        purged: Some(log_id),
        ..Header::default()
    };
    let progress = Progress {
        applied: Some(log_id),
        membership: StoredMembership::new(Some(log_id), membership).into(),
        ..Progress::default()
    };
    let entries = payloads.map(|payload| LogEntry { log_id, payload });
    assert_reads(include_str!("first_release.hex").trim(), &(header, entries, progress));
}

#[tokio::test]
async fn h84_every_write_after_a_failed_one_fails_with_its_cause() {
    use std::os::fd::AsRawFd;

    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    let disk = memfd_create("log", MemfdFlags::ALLOW_SEALING).unwrap();
    let log = LogStore::open(format!("/proc/self/fd/{}", disk.as_raw_fd()).as_ref(), 1).unwrap();
    fcntl_add_seals(&disk, SealFlags::WRITE).unwrap();
    for _ in 0..3 {
        let cause = log.update_header(|header| header.rank += 1).await.unwrap_err().to_string();
        assert!(cause.contains("os error"), "{cause}");
    }
}

#[test]
fn an_upgrade_is_refused_until_an_earlier_releases_recovery_is_over() {
    use rushes_ledger::{Action, Invitation, InvitationId, Rules, Time};

    let (dir, hub, ana) = (tempfile::tempdir().unwrap(), MachineId(1), MachineId(2));
    let state = State::open(&dir.path().join("state")).unwrap();
    let upgrade_after = |command: Command| {
        let batch = Batch::new(clock::wall_clock_ms(), vec![codec::encode(&command).into()]);
        let payload = EntryPayload::Normal(Batch { rules: Rules::Fifth, ..batch });
        let log_id = LogId::new(Vote::new(1, 1).leader_id, state.view().position().index + 1);
        state.apply(LogEntry { log_id, payload }).unwrap();
        recording::refuse_upgrade_in_recovery(&state.view())
    };
    let manage = |action| upgrade_after(Command::Manage { actor: hub.into(), action });
    let applicant = |id, name: &str| {
        let public_key = name.as_bytes().to_vec().into();
        Applicant { id, name: name.into(), address: Some(format!("{name}:1")), public_key }
    };
    let invitation = Invitation {
        id: InvitationId(rand::random()),
        role: rushes_format::Role::Workstation,
        office: Some("soho".into()),
        user: None,
        all_projects: true,
        admin: false,
        uses_left: 1,
        expires: Time(u64::MAX),
        replace: None,
        ephemeral: None,
    };
    let join = Command::Join { invitation: invitation.id, applicant: applicant(ana, "ana") };
    upgrade_after(Command::Found(applicant(hub, "hub"))).unwrap();
    manage(Action::ClaimBucket { id: "bucket".into(), replace: false }).unwrap();
    manage(Action::Invite(invitation)).unwrap();
    upgrade_after(join).unwrap();
    upgrade_after(super::fixture::make_folder(ana, 1)).unwrap();
    assert!(manage(Action::BeginRecovery).unwrap_err().to_string().contains("ana may still"));
    // H113: the earlier release must still find its state.
    let earlier = tempfile::tempdir().unwrap();
    let old = crate::replica::files::released_state(earlier.path());
    let database = redb::Database::create(&old).unwrap();
    let copy = database.begin_write().unwrap();
    state.flush().unwrap();
    rushes_ledger::Tables::scan(&state.flushed().unwrap(), &[0], &[0xff; 2], &mut |key, row| {
        let mut row = row.to_vec();
        crate::replica::checksum::append(key, &mut row);
        copy.open_table(crate::replica::state::released::ROWS).unwrap().insert(key, &*row).unwrap();
        std::ops::ControlFlow::Continue(())
    });
    copy.commit().unwrap();
    drop(database);
    let refusal =
        recovery::open_files(earlier.path(), hub).err().expect("it was converted").to_string();
    assert!(refusal.contains("ana may still") && !refusal.contains("damaged"), "{refusal}");
    assert!(old.exists() && !crate::replica::files::state(earlier.path()).exists());
    upgrade_after(super::fixture::make_folder(ana, 2)).unwrap();
    std::thread::sleep(Duration::from_millis(2));
    manage(Action::BeginRecovery).unwrap_err();
    manage(Action::GiveUpRecovery).unwrap();
}
