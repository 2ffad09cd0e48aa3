//! Growing files: all that a follower has read is in one committed version, whatever was shown stays,
//! and a recording that nobody disturbs reaches its followers whole, and leaves one item of history.
//!
//! A recording is a header, which may be rewritten, and then frames that no other has.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{Change, Operation, Verdict};

use super::require;
use crate::editing::HubFile;
use crate::editing::record::{Bytes, Store};

#[derive(Default)]
pub struct Recordings {
    committed: BTreeSet<Bytes>,
    /// What followers have read, and what `close` or `fsync` has confirmed.
    pub owed: BTreeSet<Bytes>,
    /// By their first frames, those that were closed with nobody meddling, and their header rewritten
    /// only at the end.
    pub undisturbed: BTreeMap<u32, Bytes>,
    /// What each follower had when its file was finished.
    pub followed: Vec<Bytes>,
}

impl Recordings {
    pub fn note_verdict(&mut self, store: &Store, operation: &Operation, verdict: &Verdict) {
        // A save that meets its file's deletion is shown, as one side of a conflict.
        if let (Change::Put(put), Verdict::Committed { .. } | Verdict::Conflict { .. }) =
            (&operation.change, verdict)
        {
            self.committed.extend(store.open(&put.content));
        }
    }

    /// A handle that had read `before` now reads `now`.
    pub fn check_read(&mut self, before: &Bytes, now: &Bytes) -> Result<(), String> {
        require!(now.starts_with(before), "one handle read {before:?}, and then {now:?}");
        require!(self.committed.contains(now), "a follower read {now:?}, which is no version");
        self.owed.insert(now.clone());
        Ok(())
    }

    pub fn check_kept(&self, files: &[HubFile]) -> Result<(), String> {
        for owed in self.owed.iter().filter(|it| it.len() > 1) {
            require!(
                items_of(files, owed[1]).any(|it| it[1..].starts_with(&owed[1..])),
                "no history has the frames of {owed:?}"
            );
        }
        Ok(())
    }

    pub fn check_finished(&self, files: &[HubFile]) -> Result<(), String> {
        for file in files.iter().filter(|it| it.is_live) {
            require!(!file.is_growing, "{} is growing, and has no recorder", file.path);
        }
        for (first_frame, whole) in &self.undisturbed {
            let items = Vec::from_iter(items_of(files, *first_frame));
            require!(items == [whole], "the recording {whole:?} left the history {items:?}");
            for read in self.followed.iter().filter(|it| it.get(1) == Some(first_frame)) {
                require!(read[1..] == whole[1..], "a follower of {whole:?} ended with {read:?}");
            }
        }
        Ok(())
    }
}

fn items_of(files: &[HubFile], first_frame: u32) -> impl Iterator<Item = &Bytes> {
    let items = files.iter().flat_map(|it| &it.history).filter_map(|(_, bytes)| bytes.as_ref());
    items.filter(move |it| it.get(1) == Some(&first_frame))
}
