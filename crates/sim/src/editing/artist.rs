//! A program that works where everyone does, on a few names, so that its work collides.
//!
//! In `/mixed` anything goes. In `/steady` files are only ever saved, so none may go missing.

use std::rc::Rc;
use std::time::Duration;

use rushes_drive::Errno;
use rushes_ledger::{Answer, Change, DrivePath, Keep, KeptSide, Query};

use super::mount::{Process, Spot, name};
use super::saving::{Ending, Style};
use super::workstation::Run;

const FOLDERS: [&str; 7] =
    ["/mixed", "/mixed", "/mixed/a", "/mixed/b", "/mixed/A", "/mixed/a/b", "/mixed/b/a"];
const FILES: [&str; 5] = ["x", "x", "y", "X", "z"];
pub const STEADY_FILES: [&str; 2] = ["/steady/x", "/steady/y"];

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    let mut process = Process::new(run, "editor");
    while !world.is_calm.get() {
        world.pause_ms(if world.chance(0.15) { 0..3_000 } else { 0..200 }).await;
        // Refusals are part of the story: the checkers judge only what was acknowledged.
        _ = process.act().await;
    }
}

impl Process {
    async fn act(&mut self) -> Result<(), Errno> {
        match self.world.between(0..100) {
            0..35 => self.edit().await,
            35..55 => self.read(&self.any_file().await?).await.map(drop),
            55..60 => {
                let at = self.mixed_file().await?;
                self.forget(&at);
                self.unlink(&at).await.map(drop)
            }
            60..67 => self.relocate(&self.mixed_file().await?, &self.mixed_file().await?).await,
            67..76 => self.make_folder(&self.subfolder().await?).await,
            76..80 => self.relocate(&self.subfolder().await?, &self.subfolder().await?).await,
            80..83 => self.remove_tree(self.subfolder().await?).await,
            83..86 => self.reserve().await,
            86..88 => self.release().await,
            88..90 => self.restore().await,
            _ => self.resolve().await,
        }
    }

    async fn mixed_file(&self) -> Result<Spot, Errno> {
        self.spot(&format!("{}/{}", self.world.pick(&FOLDERS), self.world.pick(&FILES))).await
    }

    async fn any_file(&self) -> Result<Spot, Errno> {
        // A slow save matters only if others come to its name in the meantime.
        match self.world.chance(0.35_f64.max(self.world.faults.slow_refill)) {
            true => self.spot(self.world.pick::<&str>(&STEADY_FILES)).await,
            false => self.mixed_file().await,
        }
    }

    async fn subfolder(&self) -> Result<Spot, Errno> {
        self.spot(self.world.pick::<&str>(&FOLDERS[2..])).await
    }

    async fn edit(&mut self) -> Result<(), Errno> {
        let (world, at) = (self.world.clone(), self.any_file().await?);
        if world.chance(0.7) {
            _ = self.read(&at).await;
        }
        for _ in 0..world.between(1..4) {
            world.pause_ms(if world.chance(0.2) { 0..2_000 } else { 0..20 }).await;
            if let Ending::Killed =
                self.save(&at, *world.pick(&Style::ALL), world.next_number()).await?
            {
                *self = Self::new(self.run.clone(), "editor");
                break;
            }
        }
        Ok(())
    }

    async fn remove_tree(&mut self, top: Spot) -> Result<(), Errno> {
        let found = self.stat(&top).await?;
        if !found.is_folder() {
            self.forget(&top);
            return self.unlink(&top).await.map(drop);
        }
        for child in self.list(found.node).await? {
            let path = format!("{}/{}", top.path, child.name);
            _ = Box::pin(self.remove_tree(Spot { folder: found.node, name: child.name, path }))
                .await;
        }
        self.remove_folder(&top).await
    }

    async fn reserve(&self) -> Result<(), Errno> {
        let at = match self.world.between(0..4) {
            0 => self.spot("/steady").await?,
            1 => self.subfolder().await?,
            _ => self.any_file().await?,
        };
        let node = self.stat(&at).await?.node;
        let scope = self.run.drive.borrow().file_id(node).ok_or(Errno::NotFound)?;
        let term = Duration::from_millis(self.world.between(50..4_000));
        self.request(Change::Reserve { scope, term }).await;
        Ok(())
    }

    async fn release(&self) -> Result<(), Errno> {
        let machine = self.run.machine.id;
        let own = self
            .run
            .drive
            .borrow()
            .reservations()
            .find(|it| it.holder.machine == machine)
            .map(|it| it.id);
        let reservation = own.ok_or(Errno::NotFound)?;
        self.world.record.borrow_mut().released.insert(reservation);
        self.request(Change::Release { reservation }).await;
        Ok(())
    }

    /// What the hub says of a file, a moment ago.
    async fn look_up(&self) -> Result<rushes_ledger::Entry, Errno> {
        let at = self.any_file().await?;
        let question = match self.stat(&at).await {
            Ok(it) => Query::File(self.run.drive.borrow().file_id(it.node).ok_or(Errno::NotFound)?),
            // A conflict with no version shows no file.
            Err(_) => Query::Lookup(DrivePath(at.path.split('/').skip(1).map(name).collect())),
        };
        let answer = self.world.hub.borrow().ask(self.run.machine.id, &question);
        self.world.pause_ms(0..100).await;
        match answer {
            Ok(Answer::File(found)) if found.deleted.is_none() => Ok(found.entry),
            _ => Err(Errno::NotFound),
        }
    }

    async fn restore(&self) -> Result<(), Errno> {
        let entry = self.look_up().await?;
        let version = self.world.between(1..entry.version.max(1) + 1);
        self.request(Change::Restore { file: entry.id, version, base: Some(entry.made_by) }).await;
        Ok(())
    }

    async fn resolve(&self) -> Result<(), Errno> {
        let entry = self.look_up().await?;
        let seen: Vec<_> = entry.sides.iter().map(|side| side.op).collect();
        if seen.is_empty() {
            return Ok(());
        }
        let side = *self.world.pick(&seen);
        let keep = match self.world.between(0..5) {
            0 | 1 => Keep::Current,
            2 | 3 => Keep::Side(side),
            _ => {
                let file = self.run.with_drive(|drive, _| drive.new_file_id());
                Keep::Both(vec![KeptSide { side, file, name: entry.name.with_note("kept") }])
            }
        };
        self.request(Change::Resolve { file: entry.id, current: entry.made_by, seen, keep }).await;
        Ok(())
    }
}
