//! The ways in which real programs save.

use std::time::Duration;

use rushes_drive::{Errno, OpenFlags};

use super::mount::{Process, Shown, Spot};
use super::record::Bytes;

/// A name that is refilled within this time was never missing for anyone else.
const PROMPT_REFILL: Duration = Duration::from_millis(1_500);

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
    pub async fn save(&mut self, at: &Spot, style: Style, mark: u32) -> Result<Ending, Errno> {
        let base = self.forget(at);
        let started = self.world.now();
        let is_first_to_vacate = style.vacates_the_name()
            && self.world.record.borrow_mut().left_empty.insert(at.path.clone());
        if style.vacates_the_name() && !is_first_to_vacate {
            self.world.record.borrow_mut().contested.insert(at.path.clone());
        }
        let ending = self.save_in_style(at, style, mark, base).await?;
        if let Ending::Saved(bytes) = &ending {
            self.world.count("saves acknowledged");
            let mut record = self.world.record.borrow_mut();
            self.known.extend((!record.is_mingled(bytes)).then(|| (at.clone(), bytes.clone())));
            record.acknowledged.insert(bytes.clone(), self.run.machine.id);
            record.last_saved.insert((self.run.machine.id, at.path.clone()), bytes.clone());
            if is_first_to_vacate && self.world.now() - started < PROMPT_REFILL {
                record.left_empty.remove(&at.path);
            }
        }
        if style == Style::Vim && matches!(ending, Ending::Saved(_)) {
            _ = self.unlink(&at.beside("~")).await;
        }
        Ok(ending)
    }

    async fn save_in_style(
        &mut self,
        at: &Spot,
        style: Style,
        mark: u32,
        base: Option<Bytes>,
    ) -> Result<Ending, Errno> {
        let started = self.world.now();
        let key = (self.run.machine.id, at.path.clone());
        let last_opener = || self.world.record.borrow().last_opener.get(&key).copied();
        let opener_before = last_opener();
        let note_overtaking = || {
            if last_opener() != opener_before {
                self.world.record.borrow_mut().overtaken.insert(vec![mark; 2]);
            }
        };
        let temporary = match style {
            Style::RenameOver(suffix) => Some(at.beside(&format!(".{mark}{suffix}"))),
            Style::Blender => Some(at.beside("@")),
            _ => None,
        };
        let removed = match style {
            Style::Vim => self.rename(at, &at.beside("~"), None).await,
            Style::Recreate => self.unlink(at).await,
            _ => Ok(None),
        };
        if matches!(style, Style::Vim | Style::Recreate) {
            let unread = self.dawdle(removed, base.as_ref()).await?;
            self.note_refill(unread, mark);
        }
        _ = self.stat(at).await;
        if style.vacates_the_name() && self.world.now() - started > PROMPT_REFILL {
            let mut record = self.world.record.borrow_mut();
            let possible = record.private.get_mut(&at.path);
            possible.into_iter().for_each(|it| it.extend([Some(vec![]), Some(vec![mark])]));
        }
        note_overtaking();
        let is_append = style == Style::Append;
        let ending =
            self.fill(temporary.as_ref().unwrap_or(at), is_append, mark, base.clone()).await?;
        if let (Some(temporary), Ending::Saved(bytes)) = (&temporary, &ending) {
            let mut unread = None;
            if style == Style::Blender {
                let backup = at.beside("1");
                let removed = self.rename(at, &backup, None).await;
                let moved = self.world.now();
                unread = self.dawdle(removed, base.as_ref()).await?;
                if self.world.now() - moved > PROMPT_REFILL {
                    self.world.record.borrow_mut().slow_backups.insert(backup.path);
                }
            }
            note_overtaking();
            self.rename(temporary, at, Some(bytes)).await?;
            // Only now, as a temporary file that is left behind is the next program's to move.
            self.note_refill(unread, mark);
        }
        Ok(ending)
    }

    /// Follows the step that empties a name. Thinking, or finding a stale folder, can take so long
    /// that the removal is sent. Returns what was removed, if that is not what the program had read.
    async fn dawdle(
        &self,
        removed: Result<Option<Shown>, Errno>,
        base: Option<&Bytes>,
    ) -> Result<Option<Shown>, Errno> {
        let removed = removed
            .or_else(|errno| if errno == Errno::NotFound { Ok(None) } else { Err(errno) })?;
        let unread = removed.filter(|it| base.is_some_and(|base| *base != it.bytes));
        let temptation = if unread.is_some() { 1.0 } else { 0.1 };
        if self.world.fault(self.world.faults.slow_refill * temptation) {
            self.world.count("slow refills");
            self.world.pause_ms(1_500..3_000).await;
        }
        Ok(unread)
    }

    fn note_refill(&self, unread: Option<Shown>, mark: u32) {
        let unread = unread.map(|it| (vec![mark; 2], it.version));
        self.world.record.borrow_mut().removed_unread.extend(unread);
    }

    async fn fill(
        &self,
        at: &Spot,
        append: bool,
        mark: u32,
        base: Option<Bytes>,
    ) -> Result<Ending, Errno> {
        let world = &self.world;
        let file = self.open(at, OpenFlags { append, truncate: !append }).await?;
        world.record.borrow_mut().last_opener.insert((self.run.machine.id, at.path.clone()), mark);
        world.pause_ms(0..2).await;
        let half = self.write(&file, mark);
        // An append is based on the version that it extends, whatever the program once read.
        let extended = Some(half[..half.len() - 1].to_vec()).filter(|it| append && !it.is_empty());
        let base = extended.or(base.filter(|_| !append));
        // Blender's temporary file has a fixed name, so one program can overwrite another's.
        if let Some(leftover) = file.present.as_ref().filter(|_| at.path.ends_with('@')) {
            world.record.borrow_mut().mingled.extend(leftover);
        }
        self.intend(Some(half.clone()), base.clone(), None);
        if !append {
            world.record.borrow_mut().halves.insert(half);
        }
        world.pause_ms(if world.chance(0.05) { 0..3_000 } else { 0..5 }).await;
        if world.fault(world.faults.program_killed) {
            world.count("programs killed");
            self.close(file, true).await;
            return Ok(Ending::Killed);
        }
        let whole = self.write(&file, mark);
        self.intend(Some(whole.clone()), base, file.reservation);
        if world.chance(0.3) {
            self.fsync(&file).await;
        }
        self.close(file, false).await;
        Ok(Ending::Saved(whole))
    }
}
