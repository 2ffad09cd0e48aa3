//! never-dropped: every acknowledged save ends as a version or as a recorded conflict.

use std::collections::BTreeSet;

use rushes_ledger::VersionKind;

use super::require;
use crate::editing::HubFile;
use crate::editing::record::{Bytes, Record};

pub fn check(record: &Record, files: &[HubFile]) -> Result<(), String> {
    let items = files.iter().flat_map(|file| &file.history);
    let finished = items.filter(|(version, _)| version.kind != VersionKind::Unfinished);
    let kept: BTreeSet<_> = finished.filter_map(|(_, bytes)| bytes.as_ref()).collect();
    for (bytes, machine) in &record.acknowledged {
        require!(
            kept.contains(bytes) || record.is_mingled(bytes),
            "workstation {} saved {bytes:?}, and no file's history has it",
            machine.0
        );
    }
    record.private.keys().try_for_each(|path| {
        let file = files.iter().find(|file| file.is_live && file.path == *path);
        check_private(record, path, &file.and_then(|file| file.content.clone()))
    })
}

/// A file that only one program touches holds what that program last put there.
pub fn check_private(record: &Record, path: &str, found: &Option<Bytes>) -> Result<(), String> {
    let possible = record.private.get(path).map_or(&[None][..], Vec::as_slice);
    require!(
        possible.contains(found) || record.has_time_warp,
        "{path} holds {found:?}, and its only writer left one of {possible:?}"
    );
    Ok(())
}
