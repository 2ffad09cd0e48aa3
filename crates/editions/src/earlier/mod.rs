//! What the editions before [`Rules::Fourth`] did otherwise than it. The rest is borrowed from [`Step`].

mod conflicts;
mod folders;
mod operation;
mod predecessors;
mod rename;
mod reservations;
mod save;
mod storing;
mod submit;
mod tables;
mod upgrade;
mod waiting;

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use rushes_format::codec::{self, DecodeError};
pub use upgrade::{is_upgraded, upgrade};

use self::tables::ReleasedTables;
use super::folders::Site;
use super::{Op, Step, Stop, invalid};
use rushes_ledger::access::Caller;
use rushes_ledger::rows::Rows;
use rushes_ledger::{Action, Applied, Command, FileId, Rules, TablesMut, Time, keys};

pub fn replay(
    rules: Rules,
    tables: &mut impl TablesMut,
    index: u64,
    now: Time,
    commands: &[impl AsRef<[u8]>],
) -> Result<Applied, DecodeError> {
    let mut tables = ReleasedTables { rules, inner: tables };
    let step = Step::begin(&mut tables, index, now);
    let mut replay = Replay { rules, step, arrived: BTreeSet::new() };
    for command in commands.iter().map(AsRef::as_ref) {
        match codec::decode(command) {
            Ok(operation::Command::Submit { actor, submissions }) => {
                if let Ok(caller) = Caller::identify(replay.tables, &actor) {
                    replay.submit(&caller, &submissions);
                }
            }
            Err(_) => replay.run_other(codec::decode(command)?),
        }
    }
    Ok(replay.step.finish())
}

/// Its methods stand in front of those of the same name on [`Step`].
struct Replay<'a, T> {
    rules: Rules,
    step: Step<'a, T>,
    /// Files that have come to their names in this entry, so that nobody else has seen them there.
    arrived: BTreeSet<FileId>,
}

impl<T: TablesMut> Replay<'_, T> {
    fn run_other(&mut self, mut command: Command) {
        let is_first = self.rules == Rules::First;
        match &mut command {
            Command::Join { invitation, applicant } if is_first => {
                let Some(invitation) = self.tables.row(&keys::invitation(*invitation)) else {
                    return;
                };
                let replaced = self.replaced_by(&invitation);
                return drop(self.admit(invitation, replaced, applicant));
            }
            Command::Manage { actor, action: Action::Invite(asked) } if is_first => {
                let caller = Caller::identify(self.tables, actor);
                return drop(caller.and_then(|caller| self.record_invitation(&caller, asked)));
            }
            Command::Manage { action: Action::Warm { scope, .. }, .. } => *scope = self.led(*scope),
            _ => {}
        }
        let _ = self.run(&command);
    }
}

impl<'a, T> Deref for Replay<'a, T> {
    type Target = Step<'a, T>;

    fn deref(&self) -> &Self::Target {
        &self.step
    }
}

impl<T> DerefMut for Replay<'_, T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.step
    }
}
