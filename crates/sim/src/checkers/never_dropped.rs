//! never-dropped: every acknowledged save ends as a version or as a recorded conflict.

use std::collections::BTreeSet;

use rushes_ledger::VersionKind;

use super::require;
use crate::editing::HubFile;
use crate::editing::record::{Bytes, Record};

pub fn check(record: &Record, files: &[HubFile]) -> Result<(), String> {
    let kept = |unfinished_too| -> BTreeSet<_> {
        let items = files.iter().flat_map(|file| &file.history);
        let items = items.filter(|(it, _)| unfinished_too || it.kind != VersionKind::Unfinished);
        items.filter_map(|(_, bytes)| bytes.as_ref()).collect()
    };
    let (finished, all) = (kept(false), kept(true));
    for save in record.saves.iter().filter(|it| it.acknowledged.is_some() && !it.is_scrapped) {
        // What can be no version of its file is kept as unfinished.
        let (kept, contents) =
            (if save.is_spoilt { &all } else { &finished }, save.contents.borrow());
        require!(
            contents
                .iter()
                .any(|it| kept.contains(it) || record.salvage.is_named(save.machine, it)),
            "workstation {} saved {contents:?} at {}, and no file's history has it",
            save.machine.0,
            save.at.path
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
        possible.contains(found) || record.has_lost_history,
        "{path} holds {found:?}, and its only writer left one of {possible:?}"
    );
    Ok(())
}
