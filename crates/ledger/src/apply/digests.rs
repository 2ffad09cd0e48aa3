//! Ties a trace to the change that it was given for, so that no other can take its place in a
//! history that is being got back.

use std::borrow::Cow;

use rushes_format::codec;

use super::{Op, Step};
use crate::access::Caller;
use crate::tree::Tree;
use crate::{Change, Digest, FileId, Operation, Submission, TablesMut, Time};

impl<T: TablesMut> Step<'_, T> {
    /// Of what the operation would do now. A workstation rewrites the ids of folders that have merged,
    /// and sends a save's path and a restore's content beside the change, so those are resolved first.
    pub(super) fn digest_of(&mut self, caller: &Caller, sent: &Submission) -> Digest {
        let Operation { id, reservation, made, mut change } = sent.operation.clone();
        let mut restored = None;
        match &mut change {
            Change::Put(put) => {
                let op = Op { id, caller, is_late: false, made };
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
        for folder in folders_mut(&mut change) {
            *folder = self.lineage(*folder).ids.last().copied().unwrap_or(*folder);
        }
        let mut digest = Digest([0; 16]);
        let bytes = codec::encode(&(reservation, made, change, restored));
        blake3::Hasher::new().update(&bytes).finalize_xof().fill(&mut digest.0);
        digest
    }
}

/// With another change's trace, it counts from now like one that was never answered.
pub(super) fn discounted(sent: &Submission, digest: Option<Digest>) -> Cow<'_, Submission> {
    let mut sent = Cow::Borrowed(sent);
    if sent.resent.as_ref().is_some_and(|it| it.was_answered() && it.trace.digest != digest) {
        eprintln!("MISMATCH {:?}", sent.operation); // DBG
        sent.to_mut().resent.iter_mut().for_each(|it| it.trace.time = Time::NEVER);
    }
    sent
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
