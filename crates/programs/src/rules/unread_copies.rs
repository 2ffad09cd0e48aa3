//! A colleague's file that is renamed over another becomes a version of this workstation's. It is
//! still their work, and the rename counts for no more than a peek at it.

use rushes_ledger::{Base, FileId, OpId, Seen, Spot};

use super::bases::family;
use crate::state::bases::{Extent, Origin, Record};
use crate::{Caller, Judge, Now};

impl Judge {
    /// Whether a colleague wrote what `version` holds.
    pub(crate) fn is_colleagues_work(&self, spot: &Spot, file: FileId, version: OpId) -> bool {
        self.is_colleagues(file, version) || self.bases.get(spot, &[]).copy == Some(version)
    }

    /// A rename has been undone. Making a backup of a colleague's work was no load of it either.
    pub fn carry_bases_back(&mut self, now: Now, caller: &Caller, left: &Seen, back: &Seen) {
        let (family, spot) = (family(caller), back.at.spot());
        let [source, before] = [&left.at.spot(), &spot].map(|it| self.bases.get(it, &family));
        self.carry_bases(now, caller, left, back, false);
        let file = self.shown_at(&spot).map(|it| it.file);
        if left.version == back.version
            || file.is_none_or(|it| !self.is_colleagues_work(&spot, it, back.version))
        {
            return;
        }
        let has_all = |it: &Record, of: &Seen| {
            it.origin != Origin::Missing
                && it.extent == Extent::Most
                && it.base == Base::Edited(of.version)
        };
        self.bases.update(&spot, &family, |memory| {
            for record in memory.records.iter_mut().filter(|it| has_all(it, back)) {
                let there = source.of(record.owner, now).filter(|it| it.origin == Origin::Reading);
                let has_loaded = there.is_some_and(|it| has_all(&it, left))
                    || before.of(record.owner, now).is_some_and(|it| has_all(&it, back));
                if !has_loaded {
                    (record.extent, record.had_read) = (Extent::Unknown, Some(Extent::Most));
                }
            }
        });
    }

    /// Call it once the bases have been carried. `file` was at `left`, and is now `arrived`.
    pub(crate) fn note_renamed_work(
        &mut self,
        now: Now,
        caller: &Caller,
        file: FileId,
        left: &Seen,
        arrived: &Seen,
    ) {
        let family = family(caller);
        let source = self.bases.get(&left.at.spot(), &family);
        let is_from_elsewhere = self.is_colleagues_work(&left.at.spot(), file, left.version);
        let is_other_users = source.is_saved_by_another(caller) && arrived.version != left.version;
        if !(is_from_elsewhere || is_other_users) || self.is_colleagues(file, arrived.version) {
            return;
        }
        let callers = self.knowledge(now, caller, &left.at).and_then(|it| it.record);
        let is_load = |it: Record| {
            it.origin != Origin::Missing
                && it.extent == Extent::Most
                && it.base == Base::Edited(left.version)
        };
        self.bases.update(&arrived.at.spot(), &family, |memory| {
            if is_from_elsewhere {
                memory.copy = Some(arrived.version);
            }
            for record in &mut memory.records {
                let is_new_base = record.origin != Origin::Missing
                    && record.extent == Extent::Most
                    && record.base == Base::Edited(arrived.version);
                if is_new_base && !source.of(record.owner, now).or(callers).is_some_and(is_load) {
                    (record.extent, record.had_read) = (Extent::Unknown, Some(Extent::Most));
                }
            }
        });
    }
}
