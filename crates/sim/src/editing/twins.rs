//! Everyone copies the same files to the same names, and then keeps, deletes, renames or replaces theirs.

use std::rc::Rc;

use rushes_drive::{Errno, OpenFlags};

use super::mount::Process;
use super::witness::Motive;
use super::workstation::Run;
use crate::checkers::twins::{mark_of, path_of};

const ROUND_MS: u128 = 700;

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    while !world.is_calm.get() {
        let round = (world.now().as_millis() / ROUND_MS) as u32;
        // A name that is taken already is left alone.
        _ = Process::new(run.clone(), "cp").copy_in(round).await;
        world.pause_ms(0..500).await;
    }
}

impl Process {
    async fn copy_in(&self, round: u32) -> Result<(), Errno> {
        let (world, machine) = (&self.world, self.run.machine.id);
        let at = self.locate(&path_of(round)).await?;
        let closed = self.fill(self.create(&at).await?, mark_of(round), |_| ()).await;
        let Some(version) = closed.and_then(|it| it.version) else { return Ok(()) };
        let keep = |path| world.twins.borrow_mut().note_kept(machine, round, version, path);
        if world.chance(0.5) {
            keep(at.path);
            return Ok(());
        }
        world.pause_ms(if world.chance(0.3) { 0..3_000 } else { 0..5 }).await;
        world.twins.borrow_mut().note_change(round, version, None);
        match world.between(0..3) {
            0 => _ = self.unlink(&at).await,
            1 => {
                let to = at.beside(&format!("kept-{}-as", world.next_number()));
                let is_own = self.stat(&at).await?.saved.is_some_and(|it| it.version == version);
                if is_own && self.rename(&at, &to, Motive::Move).await.is_ok() {
                    keep(to.path);
                }
            }
            _ => {
                let file = self.open(&at, OpenFlags { truncate: true, append: false }).await?;
                self.fill(file, world.next_number(), |_| ()).await;
            }
        }
        let decided = world.hub.borrow().decided.iter().copied().collect();
        world.twins.borrow_mut().note_change(round, version, Some(decided));
        world.count("changes to twins");
        Ok(())
    }
}
