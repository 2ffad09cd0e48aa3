//! A save's content can disprove the load that would let it replace a colleague's version untold.

use rushes_format::FileRef;
use rushes_ledger::{Change, Entry, Submission, Version};

use crate::Drive;

/// The hub gives a history from its start.
const MAX_VERSIONS: u64 = 4096;

impl Drive {
    /// Another person's version that `sent` claims to have loaded, and replaces or writes over.
    pub fn replaced_in_silence(&self, sent: &Submission) -> Option<Entry> {
        let (Change::Put(put), proof) = (&sent.operation.change, &sent.proof) else { return None };
        let base = put.base.version().filter(|it| proof.loaded.contains(it))?;
        let entry = self.mirror.entry(self.mirror.at(&put.at.spot())?)?;
        let sizes = [&entry.content, &put.content].map(|it| it.size());
        (entry.made_by == base
            && entry.version <= MAX_VERSIONS
            && (proof.keeps != Some(base) || proof.is_blind || proof.overwrites)
            && sizes.iter().all(|it| *it > 0)
            && (entry.author.machine != self.machine
                || self.judge().has_several_users(&put.at.spot())))
        .then(|| entry.clone())
    }

    /// The last version that its users had before `theirs`, that one, and the save.
    pub fn versions_to_compare(
        &self,
        sent: &Submission,
        theirs: &Entry,
        history: &[Version],
    ) -> Option<[FileRef; 3]> {
        let Change::Put(put) = &sent.operation.change else { return None };
        let was_had = |it: &&Version| {
            it.author.machine == self.machine || self.judge().was_read(it.op, &sent.proof.uids)
        };
        let mut older = history.iter().filter(|it| {
            it.number < theirs.version && it.kind.took_effect() && it.content.is_some()
        });
        let earlier = older.rfind(was_had)?.content.as_ref()?.blocks()?;
        Some([earlier, theirs.content.blocks()?, put.content.blocks()?])
    }
}
