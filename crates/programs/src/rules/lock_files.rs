//! A program that takes `NAME.lock`, and then looks for `NAME` in vain, has seen its deletion.
//!
//! Every creation begins with a miss, so only the second shows that the program has looked.

use rushes_ledger::limits::bound;
use rushes_ledger::{Name, Place, Spot};

use super::bases::family;
use crate::{Caller, Judge, Now, ProcessId, spot_of};

/// Forgetting one can only add a conflict.
const MAX_VIGILS: usize = 256;

/// A lock file that was taken while the name that it guards was empty.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Vigil {
    holder: ProcessId,
    lock: Spot,
    guarded: Spot,
    has_missed: bool,
}

impl Judge {
    /// The hub has given the caller that lock file, so all that earlier holders did is known here.
    pub fn note_lock_file_taken(&mut self, caller: &Caller, at: &Place) {
        let (lock, name) = (at.spot(), at.name.as_bytes());
        self.vigils.retain(|it| it.lock != lock);
        let stem = name.iter().rposition(|it| *it == b'.').map(|dot| Name::new(&name[..dot]));
        let Some(Ok(stem)) = stem else { return };
        let guarded = spot_of(at.folder, &stem);
        let is_saving =
            self.emptier_of(&guarded).is_some_and(|it| family(caller).contains(&it.process));
        if self.shown_at(&guarded).is_none() && !is_saving {
            self.vigils.truncate(bound(MAX_VIGILS) - 1);
            self.vigils.push_front(Vigil {
                holder: caller.process,
                lock,
                guarded,
                has_missed: false,
            });
        }
    }

    pub(crate) fn note_miss_under_lock(&mut self, now: Now, caller: &Caller, place: &Place) {
        let is_own = |it: &Vigil| it.holder == caller.process && it.guarded == place.spot();
        let Some(at) = self.vigils.iter().position(is_own) else { return };
        if std::mem::replace(&mut self.vigils[at].has_missed, true)
            && self.vigils.remove(at).is_some_and(|it| self.shown_at(&it.lock).is_some())
        {
            self.start_afresh(now, caller, place);
            self.note_placed(now, caller, place, None);
        }
    }
}
