//! A `close` whose error nobody would hear: that of an exit, or of a call such as `dup2`.
//!
//! On a machine that waits for the hub, EIO would there pass for success. So it waits out any outage
//! or hold. A shell's does not, since its script can ask with `sync`, and must come to an end.

use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, LockOwner};
use rushes_drive::{Caller, Drive, Ending, Subject};
use rushes_workstation::Gathered;

use super::closers::look;
use super::waiting::Patience;
use super::{Volume, Writer};
use crate::calls::is_in_close;
use crate::failure::Result;
use crate::process::{Closer, Sender, program_of, unless_doomed};

impl Volume {
    /// The whole of a program's `close`.
    pub async fn confirmed_close(
        &self,
        sender: Sender,
        number: FileHandle,
        owner: LockOwner,
    ) -> Result<()> {
        let mut patience = Patience::Limited;
        if self.waits_for_commits()
            && let Ok(handle) = self.handle(number)
            && let Some(writer) = handle.writer.as_ref().filter(|_| !handle.is_sambas)
            && self.is_unheard(sender, writer).await
        {
            patience = Patience::Endless;
            if writer.has_written.load(Ordering::Relaxed) {
                let fetching = async {
                    let id = writer.draft.id;
                    while self.workstation.make_whole(id).await.is_err()
                        && self.workstation.sit_out_a_moment_of_outage().await
                    {}
                    Ok(())
                };
                // The save meets any other failure, and reports it.
                unless_doomed(sender.thread, fetching).await.ok();
            }
        }
        self.await_saves_of_lost_handle(sender, number).await;
        let closing = async {
            self.flush(sender, number, Some(owner)).await?;
            self.vouch_for_close(sender, number).await
        };
        self.confirmed_with(patience, sender, closing).await
    }

    /// A crash may have come as this `close` was waiting. It fails either way, which an exit cannot tell.
    async fn await_saves_of_lost_handle(&self, sender: Sender, number: FileHandle) -> Option<()> {
        (self.waits_for_commits() && self.handle(number).is_err()).then_some(())?;
        let (handle, closer) =
            (self.any_handle(number).ok()?, Closer::inspect(sender.thread, None));
        (closer.ending == Ending::None && !closer.has_failed).then_some(())?;
        let patience = if closer.is_exiting { Patience::Endless } else { Patience::Limited };
        let vouching = async {
            Gathered::add(Subject::Change(handle.node));
            Ok(())
        };
        self.confirmed_with(patience, sender, vouching).await.ok()
    }

    /// False for a process that only inherited the file, and for one whose end shows a failure anyway.
    async fn is_unheard(&self, Sender { thread, .. }: Sender, writer: &Writer) -> bool {
        let closer = Closer::inspect(thread, None);
        let has_say = writer.threads.lock().iter().any(|(_, it)| it.pid == closer.pid)
            || writer.scripts.lock().contains(&closer.pid);
        if !has_say || closer.is_exiting || closer.is_starting {
            return has_say && closer.ending == Ending::None && !closer.has_failed;
        }
        let (is_close, program) = look(move || (is_in_close(thread), program_of(closer.pid))).await;
        let is_shell =
            |name: String| self.workstation.with_drive(|drive, _| drive.settings().is_shell(&name));
        is_close == Some(false) && !program.is_some_and(is_shell)
    }

    /// A shell hears only that its open has failed, and what it wrote would go with this disk.
    pub(super) fn admit_shell(&self, caller: &Caller) -> Result<()> {
        let is_shell = |drive: &mut Drive, _| drive.settings().is_shell(&caller.program);
        match self.workstation.has_given_up_on_commits() && self.workstation.with_drive(is_shell) {
            true => Err(Errno::EIO),
            false => Ok(()),
        }
    }
}
