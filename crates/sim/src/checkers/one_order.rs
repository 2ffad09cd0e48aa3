//! one-order: a file has one order of versions, and nothing replaces content that its author never
//! saw. Nor may a conflict be raised where there was none.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{
    Applied, Change, Entry, FileId, News, OpId, Submission, Update, Version, VersionKind,
};

use super::require;
use crate::editing::record::{Bytes, Record};
use crate::editing::{HubFile, STEADY_FILES};

/// Follows the hub's log.
#[derive(Clone, Default)]
pub struct Order {
    latest: BTreeMap<FileId, Entry>,
    /// A side that a resolve chooses keeps its operation, so one can have several.
    numbers: BTreeMap<(FileId, OpId), BTreeSet<u64>>,
}

impl Order {
    pub fn observe(&mut self, sent: &[Submission], applied: &Applied) -> Result<(), String> {
        let has_resolve =
            sent.iter().any(|it| matches!(it.operation.change, Change::Resolve { .. }));
        for event in &applied.events {
            let new = match &event.news {
                News::File(Update::Present(new)) => new,
                News::File(Update::Absent { file, .. }) => {
                    // A conflict with no version also ends when its author deletes its one side.
                    if has_resolve || self.latest.get(file).is_some_and(|it| !it.has_version()) {
                        self.latest.remove(file);
                    }
                    continue;
                }
                _ => continue,
            };
            self.numbers.entry((new.id, new.made_by)).or_default().insert(new.version);
            let Some(old) = self.latest.insert(new.id, (**new).clone()) else { continue };
            require!(
                old.version <= new.version,
                "{:?} went back to version {}",
                new.id,
                new.version
            );
            let is_frozen =
                old.content == new.content && old.place() == new.place() && new.is_conflicted();
            require!(
                !old.is_conflicted() || is_frozen || has_resolve,
                "{:?} changed while its conflict was open",
                new.id
            );
        }
        Ok(())
    }

    /// The version numbers under which `file` has shown what `op` saved.
    pub fn numbers(&self, file: FileId, op: OpId) -> Option<&BTreeSet<u64>> {
        self.numbers.get(&(file, op))
    }
}

pub fn check(record: &Record, files: &[HubFile]) -> Result<(), String> {
    let items = || files.iter().flat_map(|file| &file.history);
    let sides = items().filter(|(version, _)| matches!(version.kind, VersionKind::Side(_)));
    let sides: BTreeSet<_> = sides.filter_map(|(_, bytes)| bytes.as_ref()).collect();
    for file in files.iter().filter(|file| file.content.is_some()) {
        check_bases(record, file, &sides)?;
        check_refills(record, file, files)?;
        let mut saves =
            file.history.iter().filter(|(version, _)| version.kind == VersionKind::Saved);
        let mut made = BTreeSet::new();
        require!(saves.all(|(it, _)| made.insert(it.op)), "{} has one save twice", file.path);
        require!(
            file.sides == 0 || !file.path.starts_with("/private") || record.has_time_warp,
            "{} has a conflict, and only one program ever touched it",
            file.path
        );
    }
    Ok(())
}

/// Programs that take turns under a lock, all of them online, never conflict.
pub fn check_locked(record: &Record, files: &[HubFile]) -> Result<(), String> {
    // A conflict over a backup also strands the temporary files of the saves that it stops.
    let is_stuck = files.iter().any(|it| {
        it.sides > 0 && record.slow_backups.contains(&it.path) && it.path.starts_with("/locked")
    });
    let is_locked =
        |path: &str| path.starts_with("/locked") && !(is_stuck && path.ends_with(['1', '@']));
    let conflicted = files.iter().find(|file| is_locked(&file.path) && file.sides > 0);
    conflicted
        .map_or(Ok(()), |file| Err(format!("{} has a conflict in spite of its lock", file.path)))
}

/// A save in two slow steps may not bury a colleague's version either. Whichever file it lands in,
/// as a version or as a side, must show that version too, or a later one of the removed file.
fn check_refills(record: &Record, file: &HubFile, files: &[HubFile]) -> Result<(), String> {
    if !STEADY_FILES.contains(&&*file.path) || record.has_time_warp {
        return Ok(());
    }
    let has = |op| file.history.iter().any(|(it, _)| it.op == op);
    for (save, content) in &file.history {
        let Some(removed) = content.as_ref().and_then(|it| record.removed_unread.get(it)) else {
            continue;
        };
        let own = save.author.machine;
        let since = |old| history_from(old, *removed);
        let is_colleagues = files.iter().map(since).any(|mut since| {
            // The removal may have been a conflict in itself, or another program here took it back.
            let is_more_than_removed =
                |it: &Version| it.author.machine == own && it.kind != VersionKind::Deleted;
            since.next().is_some_and(|it| it.author.machine != own && it.kind.took_effect())
                && !since.any(is_more_than_removed)
        });
        // Another's backup can take the removed file's place, and is then what the hub looks for.
        let is_shown = files
            .iter()
            .flat_map(since)
            .any(|it| has(it.op) || save.number > 1 && record.saves_of_backups.contains(&it.op));
        // If its steps were joined it removed nothing, and is only where its file's name has led.
        let is_joined = |old: &HubFile| {
            record.sent_for.get(&save.op) == Some(&old.id)
                && history_from(old, *removed).next().is_some()
        };
        // Another program here can have been first to refill the name, by its own base.
        let mut earlier = file.history.iter().take_while(|(it, _)| it.number < save.number);
        let is_first = earlier.all(|(it, _)| it.author.machine != own)
            && (save.number == 1
                || !content.as_ref().is_some_and(|it| record.overtaken.contains(it)));
        let is_new = is_first
            && matches!(save.kind, VersionKind::Saved | VersionKind::Side(_))
            && !files.iter().any(is_joined);
        require!(
            !(is_new && is_colleagues) || is_shown,
            "{} ({:?}): {content:?} by {:?} silently took the place of {removed:?}",
            file.path,
            file.id,
            save.op
        );
    }
    Ok(())
}

fn history_from(file: &HubFile, op: OpId) -> impl Iterator<Item = &Version> {
    file.history.iter().map(|(it, _)| it).skip_while(move |it| it.op != op)
}

/// Each version that replaced content must come from a program whose base was that content.
fn check_bases(record: &Record, file: &HubFile, sides: &BTreeSet<&Bytes>) -> Result<(), String> {
    let states: Vec<_> =
        file.history.iter().filter(|(version, _)| version.kind.took_effect()).collect();
    // A disk that was copied in the middle of a write takes its half, or its empty start, for the
    // finished save, and either may reach the hub under their one id.
    let is_half_of = |half: &Bytes, whole: &Bytes| {
        whole.starts_with(half)
            && (whole.len() == half.len() + 1 || half.is_empty() && whole.len() == 2)
    };
    let is_same_save = |base: &Bytes, replaced: &Bytes| {
        base == replaced
            || record.has_time_warp && (is_half_of(base, replaced) || is_half_of(replaced, base))
    };
    for [(_, replaced), (version, content)] in states.array_windows() {
        let Some(replaced) = replaced.as_ref().filter(|it| !it.is_empty()) else { continue };
        let is_explained = match version.kind {
            // Backups and temporary files come and go with the saves that make them.
            _ if file.is_backup() || file.path.ends_with('@') => true,
            _ if record.saves_of_backups.contains(&version.op) => true,
            _ if [Some(replaced), content.as_ref()]
                .into_iter()
                .flatten()
                .any(|it| record.is_mingled(it)) =>
            {
                true
            }
            _ if content.as_ref() == Some(replaced) => true,
            // A plain move onto a file still applies when a colleague has renamed that file.
            VersionKind::Saved
                if !record.sent_as_backups.contains(&version.op)
                    && content.clone().is_some_and(|content| {
                        record.moved_onto_backups.contains(&(content, replaced.clone()))
                    }) =>
            {
                true
            }
            VersionKind::Deleted if sides.contains(replaced) => true,
            VersionKind::Saved | VersionKind::Deleted => record.intentions.iter().any(|it| {
                it.machine == version.author.machine
                    && it.content == *content
                    && it.base.as_ref().is_none_or(|base| is_same_save(base, replaced))
            }),
            _ => true,
        };
        require!(
            is_explained,
            "{} ({:?}): {content:?} by {:?} silently replaced {replaced:?}",
            file.path,
            file.id,
            version.op
        );
    }
    Ok(())
}
