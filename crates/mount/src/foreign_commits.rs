//! Whether a SQLite transaction has committed, if its main database is on another disk and the mount
//! died in between.
//!
//! Its super-journal goes both when it commits and when it is undone. But SQLite writes the main
//! database before the others, and cannot undo the transaction without writing it again. So if the
//! super-journal has gone and that database is as it was, the transaction has committed. Undoing
//! puts its count of transactions back. Any later transaction hides both signs.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::time::Duration;

use rushes_workstation::Workstation;

use crate::kernel_waits;
use crate::sqlite::{FIRST_READ, SUPER_JOURNAL_SUFFIX_BYTES, SUPER_JOURNAL_TAIL_BYTES};

/// The other disk may be a share that does not answer, and the start must not wait for that.
const MAX_WAIT_AT_START: Duration = Duration::from_secs(2);

/// Where a database's header counts its transactions.
const CHANGE_COUNTER_OFFSET: usize = 24;

/// The super-journal's path, a zero, and the main database's state. `None` unless the transaction has
/// written to that database. It blocks.
pub(crate) fn evidence_of(super_journal: &[u8]) -> Option<Vec<u8>> {
    let main = main_database(super_journal)?;
    let journal = open(&[main, b"-journal"].concat())?;
    let mut named = vec![0; super_journal.len()];
    let tail = SUPER_JOURNAL_TAIL_BYTES + named.len() as u64;
    journal.read_exact_at(&mut named, journal.metadata().ok()?.len().checked_sub(tail)?).ok()?;
    (named == super_journal).then_some([super_journal, &[0], &state_of(main)?].concat())
}

pub(crate) async fn settle_prepared_commits(workstation: &Workstation) {
    for (draft, evidence) in workstation.with_drive(|drive, _| drive.prepared_commits()) {
        let look = kernel_waits::PROCESSES.run(move || has_committed(&evidence));
        let seen = tokio::time::timeout(MAX_WAIT_AT_START, look).await;
        let has_committed = seen.ok().and_then(Result::ok).flatten();
        workstation.with_drive(|drive, now| drive.settle_prepared(now, draft, has_committed));
    }
}

/// `None` if nothing shows which way it went.
fn has_committed(evidence: &[u8]) -> Option<bool> {
    let (super_journal, then) = evidence.split_at(evidence.iter().position(|it| *it == 0)?);
    // In this order, as an undoing ends by removing it.
    if fs::exists(OsStr::from_bytes(super_journal)).ok()? {
        return Some(false);
    }
    let now = state_of(main_database(super_journal)?)?;
    if now == then[1..] {
        return Some(true);
    }
    (change_count(&now)?.wrapping_add(1) == change_count(then)?).then_some(false)
}

fn change_count(state: &[u8]) -> Option<u32> {
    let header = state.last_chunk::<{ FIRST_READ.1 as usize }>()?;
    header[CHANGE_COUNTER_OFFSET..].first_chunk().copied().map(u32::from_be_bytes)
}

fn main_database(super_journal: &[u8]) -> Option<&[u8]> {
    super_journal.split_last_chunk::<SUPER_JOURNAL_SUFFIX_BYTES>().map(|(main, _)| main)
}

/// Its header counts transactions, which shows a change that is too quick for the clock.
fn state_of(database: &[u8]) -> Option<Vec<u8>> {
    let file = open(database)?;
    let (about, mut header) = (file.metadata().ok()?, [0; FIRST_READ.1 as usize]);
    file.read_exact_at(&mut header, 0).ok()?;
    let facts = (about.ino(), about.len(), about.mtime(), about.mtime_nsec());
    Some([format!("{facts:?}").as_bytes(), &header].concat())
}

fn open(path: &[u8]) -> Option<File> {
    let path = OsStr::from_bytes(path);
    fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path).ok()
}
