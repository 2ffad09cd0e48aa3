//! Saves in each style, with what the checkers must know of them.

use std::time::Duration;

use rushes_drive::{Errno, OpenFlags};
use rushes_save_styles::{SaveStyle, Step};

use super::mount::{Closed, File, Location, Process};
use super::record::Bytes;
use super::witness::{Motive, Standing};

/// A name that is refilled within this time was never missing for anyone else.
pub const PROMPT_REFILL: Duration = Duration::from_millis(1_500);

/// After this long, filling a name is no longer taken for the second step of a save.
pub const SLOWEST_REFILL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Style {
    shape: SaveStyle,
    /// If set, the temporary file's name has the save's mark and then this.
    marked_suffix: Option<&'static str>,
}

impl Style {
    /// A simulated program that writes in place appends.
    pub const APPEND: Self = Self::plain(SaveStyle::InPlace);

    /// The drive knows `.tmp` for a temporary name, and `.part` looks like any other.
    pub const ALL: [Self; 7] = [
        Self::APPEND,
        Self::plain(SaveStyle::Truncate),
        Self { shape: SaveStyle::RenameOver, marked_suffix: Some(".tmp") },
        Self { shape: SaveStyle::RenameOver, marked_suffix: Some(".part") },
        Self::plain(SaveStyle::RenameAwayAndCreate),
        Self::plain(SaveStyle::RenameAwayAndOnto),
        Self::plain(SaveStyle::UnlinkAndCreate),
    ];

    const fn plain(shape: SaveStyle) -> Self {
        Self { shape, marked_suffix: None }
    }

    pub fn vacates_the_name(self) -> bool {
        self.shape.vacates_the_name()
    }
}

pub enum Ending {
    Saved(Bytes),
    Killed,
}

impl Process {
    pub async fn save(&self, at: &Location, style: Style, mark: u32) -> Result<Ending, Errno> {
        let temporary = match style.marked_suffix {
            Some(suffix) => at.beside(&format!(".{mark}{suffix}")),
            None => at.beside(style.shape.temporary_affixes().1),
        };
        let (mut started, mut removal) = (self.world.now(), None);
        let mut written: Option<Closed> = None;
        let is_prompt = |started| self.world.now() - started < PROMPT_REFILL;
        for &step in style.shape.steps() {
            let is_joined = match step {
                Step::RenameAway(_) | Step::Unlink => {
                    started = self.world.now();
                    removal = self.vacate(at, step).await?;
                    continue;
                }
                Step::RemoveBackup(suffix) => {
                    _ = self.unlink(&at.beside(suffix)).await;
                    continue;
                }
                Step::WriteTemporary => {
                    let flags = OpenFlags { append: false, truncate: true };
                    written = self.fill(self.open(&temporary, flags).await?, mark, |_| ()).await;
                    false
                }
                Step::RenameOnto => {
                    let writing = written.as_ref().expect("it was written").writing.clone();
                    self.rename(&temporary, at, Motive::Save(writing)).await?;
                    is_prompt(started)
                }
                Step::Write { truncate } => {
                    _ = self.stat(at).await;
                    if style.vacates_the_name() && !is_prompt(started) {
                        let mut record = self.world.record.borrow_mut();
                        if let Some(possible) = record.private.get_mut(&at.path) {
                            possible.extend([Some(vec![]), Some(vec![mark])]);
                        }
                    }
                    let file = self.open(at, OpenFlags { append: !truncate, truncate }).await?;
                    let is_joined = is_prompt(started);
                    written = self.fill(file, mark, |_| ()).await;
                    is_joined
                }
            };
            let Some(closed) = &written else { return Ok(Ending::Killed) };
            let is_refilled = is_joined && closed.standing == Standing::InPlace;
            if let Some(removal) = removal.filter(|_| is_refilled) {
                let mut record = self.world.record.borrow_mut();
                let now = record.tick();
                let is_unmarking = record.is_unmarking(removal, at);
                let (removal, later) =
                    record.removals[removal..].split_first_mut().expect("it was noted");
                // Another program has had a file at the name in between.
                let is_interrupted = later.iter().any(|it| {
                    (it.machine, it.folder, &it.name)
                        == (removal.machine, removal.folder, &removal.name)
                        && !it.shown.contains(&closed.bytes)
                });
                removal.refilled =
                    (!removal.is_folder_gone && !is_interrupted && !is_unmarking).then_some(now);
            }
        }
        Ok(Ending::Saved(written.expect("every style writes").bytes))
    }

    /// Empties the name. Thinking, or finding a stale folder, can then take so long that the
    /// removal is sent. Returns that removal.
    async fn vacate(&self, at: &Location, step: Step) -> Result<Option<usize>, Errno> {
        let removal = match step {
            Step::RenameAway(suffix) => self.rename(at, &at.beside(suffix), Motive::Backup).await,
            _ => self.unlink(at).await,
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
