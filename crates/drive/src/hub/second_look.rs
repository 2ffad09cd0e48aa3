//! A save's content can show that it is outdated, whatever its program has read.

use rushes_format::FileRef;
use rushes_ledger::{Change, Cursor, Name, Purpose, SaveKind, Submission, Version};

use crate::{Drive, Replacement, Suspicion};

/// How far back a file's history is searched for what the saver had.
const MAX_VERSIONS: u64 = 4096;
/// Other programs of the saver's may have read later versions than the one that it holds.
const MAX_COMPARED_VERSIONS: usize = 4;

impl Drive {
    /// Set if `sent` replaces another person's version, or writes over a part of it.
    pub fn replacement(&self, sent: &Submission) -> Option<Replacement> {
        let (Change::Put(put), proof) = (&sent.operation.change, &sent.proof) else { return None };
        let (base, spot) = (put.base.version()?, put.at.spot());
        let op = &self.queue.ops[&self.queue.turn_of(sent.operation.id)?];
        // The file may have been renamed, and the save will follow it.
        let files = self.mirror.at(&spot).into_iter().chain([op.file]);
        let theirs = files.filter_map(|it| self.mirror.entry(it)).find(|it| it.made_by == base)?;
        let is_rerender = [put.purpose, theirs.purpose] == [Purpose::Render; 2];
        if theirs.version < 2
            || theirs.content.blocks().is_none()
            || theirs.content == put.content
            || is_rerender
            || (proof.keeps == Some(base) && !proof.is_blind && !proof.overwrites)
            || (theirs.author.machine == self.machine
                && (!self.judge().has_several_users(&spot)
                    || self.judge().is_own_work(base, &proof.uids)))
        {
            return None;
        }
        let is_exempt = op.is_request()
            || put.kind != SaveKind::Ordinary
            || put.purpose.is_of_content()
            || proof.is_deliberate
            || proof.refills_own_move
            || is_backups_name(&put.at.name);
        // Without a proof to take away, its owners are told already.
        if is_exempt && !proof.loaded.contains(&base) {
            return None;
        }
        let has_only_theirs = proof.has_own_load(base);
        Some(Replacement {
            theirs: theirs.clone(),
            history_from: Cursor::at_version(theirs.version.saturating_sub(MAX_VERSIONS)),
            content: put.content.blocks()?,
            uids: proof.uids.clone(),
            is_exempt,
            has_only_theirs,
            may_return: has_only_theirs || proof.holds_lock || self.settings.is_lock(&put.at.name),
        })
    }

    /// What `history` shows by itself, and the files to compare: a version that the save's users had
    /// before the colleague's, that one, and the save.
    pub fn comparisons(
        &self,
        of: &Replacement,
        history: &[Version],
    ) -> (Suspicion, Vec<[FileRef; 3]>) {
        let is_own = |it: &Version| it.author.machine == self.machine;
        let older = history.iter().rev().filter(|it| {
            it.number < of.theirs.version && it.kind.took_effect() && it.content.is_some()
        });
        let had = older.clone().filter(|it| is_own(it) || self.judge().was_read(it.op, &of.uids));
        let (had, blocks) = (Vec::from_iter(had), |it: &Version| it.content.as_ref()?.blocks());
        if !had.is_empty() && older.clone().any(|it| blocks(it) == Some(of.content)) {
            let has_held = had.iter().any(|it| blocks(it) == Some(of.content));
            // Otherwise it is a return that only a comparison can call outdated.
            if has_held || of.may_return {
                return (Suspicion::Return, Vec::new());
            }
        }
        let since_own = had.iter().position(|it| is_own(it)).map_or(had.len(), |at| at + 1);
        let files = had[..since_own.min(MAX_COMPARED_VERSIONS)].iter().filter_map(|earlier| {
            Some([blocks(earlier)?, of.theirs.content.blocks()?, of.content])
        });
        let is_cut_off = had.is_empty() && of.theirs.version > MAX_VERSIONS;
        (if is_cut_off { Suspicion::Unknown } else { Suspicion::None }, files.collect())
    }
}

/// Each backup is the version before the last, so one may well undo what another had.
fn is_backups_name(name: &Name) -> bool {
    let bytes = name.as_bytes();
    let stem = bytes.iter().rposition(|it| *it == b'.').and_then(|at| Name::new(&bytes[..at]).ok());
    let is_numbered = bytes.last().is_some_and(u8::is_ascii_digit);
    bytes.ends_with(b"~") || (!is_numbered && stem.is_some_and(|it| name.is_backup_of(&it)))
}
