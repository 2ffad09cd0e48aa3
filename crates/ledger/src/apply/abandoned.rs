//! Locks' names that were given to a workstation which never heard so, and has given them up.
//!
//! Its office may have let another have the lock meanwhile, and either may be back first. So each removes
//! that one version, and nothing else. This stands even if the operation that asks for it is then held.

use super::waiting::places;
use super::{Op, Step, Stop};
use crate::rows::Rows;
use crate::tree::Stored;
use crate::{Access, Change, Cursor, Hold, Rules, Submission, TablesMut, Verdict, keys};

impl<T: TablesMut> Step<'_, T> {
    /// Returns a verdict if the operation has nothing more to do.
    pub(super) fn remove_abandoned(
        &mut self,
        op: &Op,
        sent: &Submission,
    ) -> Result<Option<Verdict>, Stop> {
        let change = &sent.operation.change;
        if sent.abandoned.is_empty() || self.rules < Rules::Eighth {
            return Ok(None);
        }
        let Some(at) = places(change).last() else { return Ok(None) };
        let site = self.site(at.folder).ok();
        let occupant = site.and_then(|site| self.occupant(&site, &at.name));
        let occupant = occupant.filter(|it| sent.abandoned.contains(&it.entry.made_by));
        let removed = occupant.filter(|it| self.may_remove_unseen(op, it));
        if let Some(stored) = &removed {
            self.require_unreserved_file(op.caller, &stored.entry).map_err(Hold::Reserved)?;
            if stored.entry.is_folder() {
                self.trash_folder(op, stored, None)?;
            } else {
                self.vacate(op, stored);
                self.trash(op, stored, None);
            }
        }
        let verdict = removed.map_or(Verdict::Done, |it| Verdict::Committed { file: it.entry.id });
        let is_all =
            matches!(change, Change::Clear(seen) if sent.abandoned.contains(&seen.version));
        Ok(is_all.then_some(verdict))
    }

    fn may_remove_unseen(&mut self, op: &Op, Stored { entry, .. }: &Stored) -> bool {
        let inside = self.tables.rows::<Stored>(&keys::children(entry.id), &Cursor::default(), 1);
        entry.content.blocks().is_none()
            && inside.items.is_empty()
            && !entry.is_conflicted()
            && op.caller.may(Access::Editor, self.project(entry))
    }
}
