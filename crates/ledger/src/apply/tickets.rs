//! A command is carried out once, within its ticket's term, and before any later one on its subject.

use serde::{Deserialize, Serialize};

use super::Step;
use crate::access::Caller;
use crate::limits::bound;
use crate::rows::{Rows, RowsMut};
use crate::{Action, Refusal, TablesMut, Ticket, keys};

const MAX_REMEMBERED: usize = 256;

/// Of the subjects that share a row.
#[derive(Default, Serialize, Deserialize)]
struct Commanded {
    last_index: u64,
    done: Vec<u64>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn manage_once(
        &mut self,
        caller: &Caller,
        action: &Action,
        ticket: Ticket,
    ) -> Result<(), Refusal> {
        let key = keys::commanded(&action.subject(caller.author.machine).unwrap_or_default());
        let mut row: Commanded = self.tables.row(&key).unwrap_or_default();
        if row.done.contains(&ticket.id) {
            return Ok(());
        }
        let index = self.head.position.index;
        if self.now() > ticket.until || !(row.last_index..index).contains(&ticket.after_index) {
            return Err(Refusal::Late);
        }
        let outcome = self.manage(caller, action);
        // One that found nothing to call off still overtakes what is on its way.
        if outcome != Err(Refusal::Forbidden) {
            row.last_index = index;
            row.done.extend(outcome.is_ok().then_some(ticket.id));
            row.done.drain(..row.done.len().saturating_sub(bound(MAX_REMEMBERED)));
            self.tables.put_row(&key, &row);
        }
        outcome
    }
}
