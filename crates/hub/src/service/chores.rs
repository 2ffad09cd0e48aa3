//! Proposes the ledger's long jobs: filling and clearing snapshots, and erasing purged projects.
//! After a recovery it also notes which workstations have reported, and it expires silent ephemeral ones.

use std::time::{Duration, Instant};

use rushes_format::MachineId;
use rushes_hub_api::HubError;
use rushes_ledger::{self as ledger, Action, Command};

use super::Service;
use super::unrecorded::Wait;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Service {
    pub(super) async fn do_chores(&self, me: MachineId) {
        loop {
            if !self.replica.is_leader() || self.do_next_chores(me).await != Ok(true) {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        }
    }

    /// Returns whether there were any.
    async fn do_next_chores(&self, me: MachineId) -> Result<bool, HubError> {
        self.note_reports(me).await?;
        self.expire_silent(me).await?;
        let chores = self.read(&self.replica.view()?, ledger::chores).await?;
        let were_any = !chores.is_empty();
        for chore in chores {
            let command = Command::Manage { actor: me.into(), action: Action::Keep(chore) };
            self.commit(command, Wait::Always).await?;
        }
        Ok(were_any)
    }

    async fn expire_silent(&self, me: MachineId) -> Result<(), HubError> {
        let mut silent = self.directory.silent(Instant::now());
        silent.truncate(ledger::limits::MAX_LISTED_IDS);
        if !silent.is_empty() {
            let command = Command::Manage { actor: me.into(), action: Action::Expire(silent) };
            self.commit(command, Wait::Always).await?;
        }
        Ok(())
    }

    async fn note_reports(&self, me: MachineId) -> Result<(), HubError> {
        let followed = |machine| self.directory.followed(machine);
        let reported = ledger::reported(&self.replica.applied_view(), followed);
        let reports =
            Vec::from_iter(reported.into_iter().filter_map(|it| Some((it, followed(it)?))));
        if !reports.is_empty() {
            let command =
                Command::Manage { actor: me.into(), action: Action::NoteReports(reports) };
            self.commit(command, Wait::Always).await?;
        }
        Ok(())
    }
}
