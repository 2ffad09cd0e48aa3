//! A save's content can show that it is outdated, whatever its program has read.

use rushes_format::FileRef;
use rushes_ledger::limits::bound;
use rushes_ledger::{
    Change, Cursor, Entry, Holding, Name, OpId, Purpose, SaveKind, Submission, Version,
};

use crate::{Drive, Missed, Precedents, Replacement, Suspicion};

/// How far back a file's history is searched for what the saver had.
const MAX_VERSIONS: u64 = 4096;
/// Other programs of the saver's may have read later versions than the one that it holds.
const MAX_COMPARED_VERSIONS: usize = 4;
/// After this many versions, a file's saves are no longer compared with a colleague's last one.
const MAX_LATER_VERSIONS: u64 = 256;

impl Drive {
    /// Set if `sent`, which is in `batch`, replaces another person's work or writes over a part of it.
    pub fn replacement(&self, sent: &Submission, batch: &[Submission]) -> Option<Replacement> {
        let (Change::Put(put), proof) = (&sent.operation.change, &sent.proof) else { return None };
        let (base, spot, content) = (put.base.version()?, put.at.spot(), put.content.blocks()?);
        if proof.keeps == Some(base) && !proof.is_blind && !proof.overwrites {
            return None;
        }
        let op = &self.queue.ops[&self.queue.turn_of(sent.operation.id)?];
        // The file may have been renamed, and the save will follow it.
        let files = self.mirror.at(&spot).into_iter().chain([op.file]);
        let present = files.filter_map(|it| self.mirror.entry(it)).find(|it| it.made_by == base);
        let is_anothers = |it: &&Entry| {
            it.author.machine != self.machine
                || (self.judge().has_several_users(&spot)
                    && !self.judge().is_own_work(base, &proof.uids))
        };
        let (theirs, own) = match (present.filter(is_anothers), self.judge().last_missed(&spot)) {
            (Some(entry), _)
                if entry.content == put.content || entry.content.blocks().is_none() =>
            {
                return None;
            }
            (Some(entry), _) => (Missed::of(entry), None),
            // The name has been empty for so long that the hub has heard of that.
            (None, Some(missed)) if missed.version == base => (missed, None),
            (None, missed) => {
                let missed = missed.filter(|_| proof.over_own_save.is_some())?;
                (
                    missed,
                    Some(later_content(missed, present, base, batch).filter(|it| *it != content)?),
                )
            }
        };
        if theirs.number < 2 || [put.purpose, theirs.purpose] == [Purpose::Render; 2] {
            return None;
        }
        let is_exempt = op.is_request()
            || put.kind != SaveKind::Ordinary
            || put.purpose.is_of_content()
            || proof.is_deliberate
            || proof.refills_own_move
            || is_backups_name(&put.at.name)
            // What a save has left at its scratch name is nobody's to undo, and nobody reads it.
            || (self.settings.is_temporary(&put.at.name) && !self.judge().was_read(base, &proof.uids) && put.base.is_unread());
        // Without a proof to take away, its owners are told already.
        if is_exempt && (own.is_some() || !proof.loaded.contains(&base)) {
            return None;
        }
        let has_only_theirs = match own {
            Some(_) => proof.over_own_save == Some(Holding::OnlyItsBase),
            None => proof.has_own_load(base),
        };
        Some(Replacement {
            file: theirs.file,
            theirs: theirs.version,
            own,
            history_from: Cursor::at_version(theirs.number.saturating_sub(MAX_VERSIONS)),
            content,
            uids: proof.uids.clone(),
            is_exempt,
            has_only_theirs,
            has_older: own.is_none() && self.judge().was_read_after_older(base, &proof.uids),
            may_return: has_only_theirs || proof.holds_lock || self.settings.is_lock(&put.at.name),
        })
    }

    /// `None` if `history` lacks the colleague's version.
    pub fn precedents(&self, of: &Replacement, history: &[Version]) -> Option<Precedents> {
        let is_own = |it: &Version| it.author.machine == self.machine;
        let blocks = |it: &Version| it.content.as_ref()?.blocks();
        let mut versions =
            history.iter().rev().filter(|it| it.kind.took_effect() && it.content.is_some());
        let last = versions.find(|it| it.op == of.theirs)?;
        let theirs = blocks(last)?;
        let had =
            versions.clone().filter(|it| is_own(it) || self.judge().was_read(it.op, &of.uids));
        let had = Vec::from_iter(had.filter(|_| theirs != of.content));
        let is_saved_again = |it: &Version| blocks(it) == Some(of.content);
        // Otherwise it is a return that only a comparison can call outdated.
        let is_return = had.iter().copied().any(is_saved_again)
            || (of.may_return && !had.is_empty() && versions.any(is_saved_again));
        if is_return && of.own.is_none() {
            return Some(Precedents { suspicion: Suspicion::Return, theirs, earlier: Vec::new() });
        }
        let since_own = had.iter().position(|it| is_own(it)).map_or(had.len(), |at| at + 1);
        let compared = &had[..since_own.min(bound(MAX_COMPARED_VERSIONS))];
        let earlier =
            Vec::from_iter(compared.iter().filter_map(|it| Some((blocks(it)?, is_own(it)))));
        let is_cut_off = had.is_empty() && last.number > MAX_VERSIONS;
        let is_unproven = is_cut_off || earlier.is_empty() != compared.is_empty();
        let suspicion = if is_unproven { Suspicion::Unknown } else { Suspicion::None };
        Some(Precedents { suspicion, theirs, earlier })
    }
}

/// What `base` holds, if it is a later version of the file that has `missed`, or will be.
fn later_content(
    missed: Missed,
    present: Option<&Entry>,
    base: OpId,
    batch: &[Submission],
) -> Option<FileRef> {
    match present {
        Some(it) if it.id != missed.file || it.version > missed.number + MAX_LATER_VERSIONS => None,
        Some(it) => it.content.blocks(),
        None => match &batch.iter().find(|it| it.operation.id == base)?.operation.change {
            Change::Put(put) => put.content.blocks(),
            _ => None,
        },
    }
}

/// Each backup is the version before the last, so one may well undo what another had.
fn is_backups_name(name: &Name) -> bool {
    let bytes = name.as_bytes();
    let stem = bytes.iter().rposition(|it| *it == b'.').and_then(|at| Name::new(&bytes[..at]).ok());
    let is_numbered = bytes.last().is_some_and(u8::is_ascii_digit);
    bytes.ends_with(b"~") || (!is_numbered && stem.is_some_and(|it| name.is_backup_of(&it)))
}
