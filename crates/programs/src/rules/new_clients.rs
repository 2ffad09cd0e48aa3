//! A client that is new at a name may be an outdated one under a new GUID. It may also be a script's
//! next `smbclient`, which a conflict would stop for good. So its save counts, and its person is told.

use rushes_ledger::Place;

use crate::state::bases::{Extent, Origin, Owner, Record};
use crate::state::party::Party;
use crate::{Caller, Judge, Now};

const NOTICE: &str =
    "was saved from a machine that had not loaded your last save, which stays in `rushes history`";

impl Judge {
    /// Call it before the save has moved any base.
    pub(crate) fn tell_of_new_clients_save(&mut self, now: Now, author: &Caller, at: &Place) {
        if !author.process.is_client()
            || self.settings().is_lock(&at.name)
            || self.settings().is_local(&at.name)
        {
            return;
        }
        let (memory, own) =
            (self.bases.get(&at.spot(), &[author.process]), Owner::Process(author.process));
        let has_loaded = |it: Record| it.origin != Origin::Missing && it.extent == Extent::Most;
        let is_new = memory.behind_of(own).is_none_or(|it| it.is_unloaded)
            && !memory.of(own, now).is_some_and(has_loaded);
        let is_outdated = |it: &Record| {
            it.owner.is_client()
                && it.uid == Some(author.uid)
                && memory.behind_of(it.owner).is_some_and(|it| it.is_reader)
        };
        if is_new
            && memory.saved_by.map(Party::uid) == Some(author.uid)
            && memory.of(Owner::User(author.uid), now).is_some()
            && memory.records.iter().any(is_outdated)
        {
            self.tell_of(now, at, NOTICE);
        }
    }
}
