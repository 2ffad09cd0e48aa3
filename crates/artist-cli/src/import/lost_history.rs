//! What was imported is only remembered for as long as the hub has the history in which it arrived.

use anyhow::{Result, ensure};
use rushes_ledger::Position;
use rushes_workstation::control::Command;

use super::Importer;

impl Importer {
    /// Call it once the hub has all that is remembered. Returns whether the hub has lost history since
    /// the last call, in this run or an earlier one.
    pub(super) fn review_history(&self) -> Result<bool> {
        let earlier = self.memory().position();
        let (is_lost, now): (bool, Position) = self.session.call(Command::Since(earlier))?;
        if is_lost {
            self.forget_the_doubtful()?;
        }
        let mut memory = self.memory();
        memory.set_position(now);
        memory.save().map(|()| is_lost)
    }

    pub(super) fn require_same_history(&self) -> Result<()> {
        ensure!(!self.review_history()?, "the hub has lost history meanwhile; import again");
        Ok(())
    }

    /// Nobody may have deleted or moved what the drive lacks, so it is brought again.
    fn forget_the_doubtful(&self) -> Result<()> {
        let paths = self.memory().paths_where(|_| true);
        for (path, drive) in paths.iter().zip(self.holdings(&paths)?) {
            let Some(brought) = self.memory().brought(path).cloned() else { continue };
            let is_known = match drive {
                _ if path.as_os_str().is_empty() => true,
                None => brought.stamp.is_folder() && self.is_brought_at(path, path)?,
                Some(drive) if brought.is_held_by(&drive) => true,
                Some(drive) => self.session.call(Command::HasHad(drive.file, brought.version))?,
            };
            if !is_known {
                self.memory().forget(path);
            }
        }
        Ok(())
    }
}
