//! The bases of clients that have been away longest, kept short: each run of `smbclient` leaves one.

use rushes_ledger::limits::bound;
use rushes_ledger::{Base, OpId};
use serde::{Deserialize, Serialize};

use super::{Behind, Memory, Origin, Owner, Record};
use crate::ProcessId;

/// Every read of the name decodes them all.
const MAX_SHORTENED: usize = 1024;
/// In the first place, for all the clients that have lost theirs. No client has this number.
const FORGOTTEN: u64 = 0;

/// The client, its user, the only version that it may replace, and whether it has read the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Away(u64, u32, OpId, bool);

impl Memory {
    /// Takes a client's record out. Only a miss that still holds is forgotten by that.
    pub fn shorten(&mut self, record: &Record) {
        let behind = self.behind_of(record.owner);
        if let (Owner::Process(client), Some(uid)) = (record.owner, record.uid)
            && (behind.is_some() || record.origin != Origin::Missing)
        {
            let behind = behind.unwrap_or(Behind::of(record));
            self.away.push(Away(client.started, uid, behind.base(), behind.is_reader));
            if self.away.len() > bound(MAX_SHORTENED) {
                self.away.drain(..self.away.len() - bound(MAX_SHORTENED));
                self.away[0] = Away(FORGOTTEN, uid, OpId::NONE, true);
            }
        }
        self.records.retain(|it| it.owner != record.owner);
        self.catch_up(record.owner);
    }

    /// Undoes that, erring on the safe side in what was not kept.
    pub(super) fn reinstate(&mut self, client: ProcessId) {
        let own = self.away.extract_if(.., |it| it.0 == client.started).last();
        let Some(Away(_, uid, knew, is_reader)) = own else { return self.doubt(client) };
        let origin = if is_reader { Origin::Reading } else { Origin::Saving };
        let record = Record::new(Owner::Process(client), Base::Edited(knew), origin);
        let user = Owner::User(uid);
        let is_current = self.behind_of(user).is_none()
            && self.records.iter().any(|it| it.owner == user && it.base.version() == Some(knew));
        if !is_current {
            self.put_behind(Behind { is_removed_here: true, ..Behind::of(&record) });
        }
        self.set(Record { uid: Some(uid), ..record });
    }

    /// A client that seems new may be one that was forgotten, so it must load what it replaces.
    fn doubt(&mut self, client: ProcessId) {
        let owner = Owner::Process(client);
        if self.away.first().is_some_and(|it| it.0 == FORGOTTEN)
            && self.records.iter().all(|it| it.owner != owner)
        {
            let record = Record::new(owner, Base::Edited(OpId::NONE), Origin::Reading);
            self.put_behind(Behind::of(&record));
        }
    }
}
