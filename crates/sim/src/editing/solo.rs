//! A program alone in its own folder, which must behave as a local disk does whatever the faults.
//!
//! Before each change it notes what the name may hold if the change is cut short, and afterwards
//! what it must hold. That model outlives the machine's crashes.

use std::rc::Rc;

use rushes_drive::Errno;

use super::mount::{Location, Process, USERS};
use super::record::Bytes;
use super::saving::{Ending, Style};
use super::witness::Motive;
use super::workstation::Run;
use crate::Promise;
use crate::checkers::never_dropped;

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    while !world.is_calm.get() {
        let mut process = Process::new(run.clone(), "editor");
        process.caller.uid = USERS[0];
        for _ in 0..world.between(1..6) {
            world.pause_ms(if world.chance(0.15) { 0..3_000 } else { 0..100 }).await;
            // Offline, a folder that was never visited cannot be used.
            if process.act_alone().await.is_err() {
                break;
            }
        }
    }
}

impl Process {
    async fn act_alone(&self) -> Result<(), Errno> {
        let (at, before) = self.inspect().await?;
        match self.world.between(0..10) {
            0 if before.is_some() => {
                self.expect(&at, vec![before, None]);
                self.unlink(&at).await?;
                self.expect(&at, vec![None]);
            }
            1 | 2 if before.is_some() => {
                let (to, replaced) = self.inspect().await?;
                if to.path != at.path {
                    self.expect(&at, vec![before.clone(), None]);
                    self.expect(&to, vec![before.clone(), replaced]);
                    self.rename(&at, &to, Motive::Move).await?;
                    self.expect(&at, vec![None]);
                    self.expect(&to, vec![before]);
                }
            }
            _ => self.save_alone(&at, before).await?,
        }
        Ok(())
    }

    async fn save_alone(&self, at: &Location, before: Option<Bytes>) -> Result<(), Errno> {
        let (style, mark) = (*self.world.pick(&Style::ALL), self.world.next_number());
        let kept = before.clone().filter(|_| style == Style::APPEND).unwrap_or_default();
        let stage = |marks| Some([kept.clone(), vec![mark; marks]].concat());
        let keeps_halves = style == Style::APPEND || before.as_ref().is_none_or(Vec::is_empty);
        let mut possible = vec![before, stage(2)];
        possible.extend([stage(0), stage(1)].into_iter().filter(|_| keeps_halves));
        possible.extend(style.vacates_the_name().then_some(None));
        // Refilling a name that was just emptied is a save, so if it fails the old content is back.
        let vacated = self.world.record.borrow().vacated.get(&at.path).cloned();
        possible.extend(vacated.filter(|_| keeps_halves).map(Some));
        self.expect(at, possible);
        match self.save(at, style, mark).await? {
            Ending::Saved(bytes) => self.expect(at, vec![Some(bytes)]),
            Ending::Killed => {
                self.world.pause_ms(10..50).await;
                return Err(Errno::Invalid);
            }
        }
        Ok(())
    }

    /// Reads one of the machine's own files, and holds it against the model.
    async fn inspect(&self) -> Result<(Location, Option<Bytes>), Errno> {
        // A disk that is put back has had a second writer, so its program starts on new names.
        let name = self.world.pick(&["p", "q", "r"]).repeat(self.run.machine.disks.get());
        let at = self.locate(&format!("/private/{}/{name}", self.run.machine.id.0)).await?;
        let found = match self.read(&at).await {
            Err(Errno::NotFound) => None,
            other => Some(other?),
        };
        let verdict = never_dropped::check_private(&self.world.record.borrow(), &at.path, &found);
        self.world.check(Promise::NeverDropped, verdict);
        self.expect(&at, vec![found.clone()]);
        Ok((at, found))
    }

    fn expect(&self, at: &Location, possible: Vec<Option<Bytes>>) {
        let mut record = self.world.record.borrow_mut();
        if !record.has_lost_history {
            record.private.insert(at.path.clone(), possible);
        }
    }
}
