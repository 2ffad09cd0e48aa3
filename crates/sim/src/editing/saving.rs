//! The ways in which real programs save.

use std::time::Duration;

use rushes_drive::{Errno, OpenFlags};

use super::mount::{Closed, File, Location, Process};
use super::record::Bytes;
use super::witness::{Motive, Standing};

/// A name that is refilled within this time was never missing for anyone else.
pub const PROMPT_REFILL: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    Append,
    Truncate,
    /// Write a file with this suffix and rename it over, as rsync does.
    RenameOver(&'static str),
    /// Rename the file away, create it, and remove the backup.
    Vim,
    /// Write a temporary file, rename the old one to a backup that stays, and rename onto it.
    Blender,
    /// Unlink and create, as tar does.
    Recreate,
}

impl Style {
    /// The drive knows `.tmp` for a temporary name, and `.part` looks like any other.
    pub const ALL: [Self; 7] = [
        Self::Append,
        Self::Truncate,
        Self::RenameOver(".tmp"),
        Self::RenameOver(".part"),
        Self::Vim,
        Self::Blender,
        Self::Recreate,
    ];

    pub fn vacates_the_name(self) -> bool {
        matches!(self, Self::Vim | Self::Blender | Self::Recreate)
    }
}

pub enum Ending {
    Saved(Bytes),
    Killed,
}

impl Process {
    pub async fn save(&self, at: &Location, style: Style, mark: u32) -> Result<Ending, Errno> {
        let temporary = match style {
            Style::RenameOver(suffix) => Some(at.beside(&format!(".{mark}{suffix}"))),
            Style::Blender => Some(at.beside("@")),
            _ => None,
        };
        let mut written = None;
        if let Some(temporary) = &temporary {
            let file = self.open(temporary, OpenFlags { append: false, truncate: true }).await?;
            let Some(closed) = self.fill(file, mark, |_| ()).await else {
                return Ok(Ending::Killed);
            };
            written = Some((temporary, closed));
        }
        let started = self.world.now();
        let removal = self.vacate(at, style).await?;
        let is_prompt = || self.world.now() - started < PROMPT_REFILL;
        let (closed, is_joined) = if let Some((temporary, closed)) = written {
            self.rename(temporary, at, Motive::Save(closed.writing.clone())).await?;
            (closed, is_prompt())
        } else {
            _ = self.stat(at).await;
            if style.vacates_the_name() && !is_prompt() {
                let mut record = self.world.record.borrow_mut();
                let possible = record.private.get_mut(&at.path);
                possible.into_iter().for_each(|it| it.extend([Some(vec![]), Some(vec![mark])]));
            }
            let append = style == Style::Append;
            let file = self.open(at, OpenFlags { append, truncate: !append }).await?;
            let is_joined = is_prompt();
            let Some(closed) = self.fill(file, mark, |_| ()).await else {
                return Ok(Ending::Killed);
            };
            (closed, is_joined)
        };
        if let Some(removal) = removal.filter(|_| is_joined && closed.standing == Standing::InPlace)
        {
            let mut record = self.world.record.borrow_mut();
            record.removals[removal].refilled = Some(record.tick());
        }
        if style == Style::Vim {
            _ = self.unlink(&at.beside("~")).await;
        }
        Ok(Ending::Saved(closed.bytes))
    }

    /// Empties the name, if the style does. Thinking, or finding a stale folder, can then take so
    /// long that the removal is sent. Returns that removal.
    async fn vacate(&self, at: &Location, style: Style) -> Result<Option<usize>, Errno> {
        let removal = match style {
            Style::Vim => self.rename(at, &at.beside("~"), Motive::Backup).await,
            Style::Blender => self.rename(at, &at.beside("1"), Motive::Backup).await,
            Style::Recreate => self.unlink(at).await,
            _ => return Ok(None),
        };
        let removal = match removal {
            Err(Errno::NotFound) => return Ok(None),
            other => other?,
        };
        // It matters most when what was removed is not what the program had read.
        let known = self.memory.borrow().get(&self.run.drive.borrow(), at).contents;
        let shown = self.world.record.borrow().removals[removal].shown.first().cloned();
        let is_unread = known.zip(shown).is_some_and(|(known, it)| !known.borrow().contains(&it));
        if self.world.fault(self.world.faults.slow_refill * if is_unread { 1.0 } else { 0.2 }) {
            self.world.count("slow refills");
            self.world.pause_ms(1_500..3_000).await;
        }
        Ok(Some(removal))
    }

    /// Writes and closes a file. `None` if the program was killed first.
    pub async fn fill(&self, file: File, mark: u32, noted: impl FnOnce(&Closed)) -> Option<Closed> {
        let world = &self.world;
        world.pause_ms(0..2).await;
        self.write(&file, mark, false);
        world.pause_ms(if world.chance(0.05) { 0..3_000 } else { 0..5 }).await;
        if world.fault(world.faults.program_killed) {
            world.count("programs killed");
            self.abandon(file, true).await;
            return None;
        }
        self.write(&file, mark, true);
        if world.chance(0.3) {
            self.fsync(&file).await;
        }
        Some(self.close(file, noted).await)
    }
}
