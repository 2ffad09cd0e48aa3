//! What a workstation reads back from its own disk at a start.

use std::sync::LazyLock;

use rushes_drive::{Drive, Now, RowsInMemory, Settings};
use rushes_format::{BlockId, BlockKey, FileRef, MachineId, codec};
use rushes_ledger::{ByteBuf, FileId};
use rushes_staging::{Snapshot, Staging};
use tempfile::TempDir;

use crate::Target;

/// A whole journal: the queue, the view and the drafts, as a list of keys and values.
pub const QUEUE: Target = Target {
    name: "queue",
    seeds: || {
        let stored = include_str!("../../../drive/tests/rules/journal-v1.txt");
        let field = |text| ByteBuf::from(hex::decode(text).unwrap());
        let rows = stored.lines().filter_map(|line| line.split_once(' '));
        vec![codec::encode(&Vec::from_iter(rows.map(|(key, value)| (field(key), field(value)))))]
    },
    run: |input| {
        let Ok(rows) = codec::decode::<Vec<(ByteBuf, ByteBuf)>>(input) else { return false };
        let rows = rows.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec()));
        let rows = RowsInMemory::holding(rows);
        let Ok(mut drive) = Drive::recover(Settings::default(), MachineId(1), 9, rows) else {
            return false;
        };
        drive.status(FileId::ROOT);
        drive.handle_online(Now::default(), true);
        drive.poll_batch(Now::default());
        true
    },
};

static STAGING: LazyLock<(Staging, TempDir)> = LazyLock::new(|| {
    let folder = TempDir::new().unwrap();
    (Staging::open(folder.path()).unwrap(), folder)
});

/// The record of a save's bytes.
pub const SNAPSHOTS: Target = Target {
    name: "snapshots",
    seeds: || {
        let base = FileRef { root: BlockId([1; 32]), key: BlockKey([2; 32]), size: 9000 };
        let draft = STAGING.0.draft(1, &Snapshot::stored(base));
        draft.write(100, b"changed").unwrap();
        draft.punch_hole(4096, 100).unwrap();
        vec![draft.snapshot().unwrap().encode()]
    },
    run: |input| {
        let Ok(snapshot) = STAGING.0.decode(input) else { return false };
        let again = STAGING.0.decode(&snapshot.encode()).unwrap();
        assert_eq!(again.len(), snapshot.len());
        snapshot.read(0, 1 << 16).is_ok()
    },
};
