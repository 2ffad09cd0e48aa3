//! Ties a trace to the change that it was given for, so that no other can take its place in a
//! history that is being got back.

use std::borrow::Cow;

use rushes_format::codec;

use crate::access::Caller;
use crate::apply::{Op, Step};
use crate::tree::Tree;
use crate::{Change, Digest, FileId, Operation, Submission, TablesMut, Time};

impl<T: TablesMut> Step<'_, T> {
    /// A save's path and a restore's content are sent beside the change, so they are resolved first.
    pub(super) fn digest_of(&mut self, caller: &Caller, sent: &Submission) -> Digest {
        let Operation { id, reservation, made, mut change } = sent.operation.clone();
        let mut restored = None;
        match &mut change {
            Change::Put(put) => {
                let (is_late, is_stale_fork, may_be_duplicate) = (false, false, false);
                let op = Op { id, caller, is_late, is_stale_fork, may_be_duplicate, made };
                if let Some(path) = &sent.folder_path
                    && let Ok(own) = self.site(put.at.folder)
                    && let Some(site) = self.refilled_site(&op, &own, (sent.path_from, path), put)
                {
                    put.at.folder = site.folder();
                }
            }
            Change::Restore { file, version, .. } => {
                let number = std::mem::take(version);
                let named = sent.resent.as_ref().and_then(|it| it.restores.clone());
                restored = named.or_else(|| {
                    self.tables.version(self.tables.stored(*file)?.entry.id, number)?.content
                });
            }
            _ => {}
        }
        let take = |folder: &mut FileId| std::mem::replace(folder, FileId::ROOT);
        let folders = folders_mut(&mut change).into_iter().map(take).collect();
        let mut hash = [0; 16];
        // `made` decides nothing, and an old copy of a disk repeats a save with another.
        let bytes = codec::encode(&(reservation, change, restored));
        blake3::Hasher::new().update(&bytes).finalize_xof().fill(&mut hash);
        Digest { hash, folders }
    }

    /// With another change's trace, it counts from now like one that was never answered.
    pub(super) fn discounted<'s>(
        &self,
        sent: &'s Submission,
        digest: Option<&Digest>,
    ) -> Cow<'s, Submission> {
        let merged = |id: &FileId| self.tables.stored(*id).map_or(*id, |it| it.entry.id);
        let is_same = |(old, new): (&Digest, &Digest)| {
            old.hash == new.hash
                && (old.folders == new.folders
                    || old.folders.iter().map(merged).eq(new.folders.iter().map(merged)))
        };
        let mut sent = Cow::Borrowed(sent);
        let answered = sent.resent.as_ref().filter(|it| it.was_answered());
        if answered.is_some_and(|it| !it.trace.digest.as_ref().zip(digest).is_some_and(is_same)) {
            sent.to_mut().resent.iter_mut().for_each(|it| it.trace.time = Time::NEVER);
        }
        sent
    }
}

fn folders_mut(change: &mut Change) -> Vec<&mut FileId> {
    match change {
        Change::Put(put) => {
            let others = put.from.iter_mut().chain(&mut put.backup_of).map(|it| &mut it.at.folder);
            others.chain([&mut put.at.folder]).collect()
        }
        Change::Clear(seen) | Change::SetAttributes { of: seen, .. } => vec![&mut seen.at.folder],
        Change::Move { from, to, .. } => vec![&mut from.at.folder, &mut to.folder],
        Change::MakeFolder { folder, place, .. } => vec![folder, &mut place.folder],
        Change::MoveFolder { folder, from, to } => vec![folder, &mut from.folder, &mut to.folder],
        Change::DeleteFolder { folder, .. } | Change::SetFolderAttributes { folder, .. } => {
            vec![folder]
        }
        Change::Succeed { at, .. } => vec![&mut at.folder],
        _ => Vec::new(),
    }
}
