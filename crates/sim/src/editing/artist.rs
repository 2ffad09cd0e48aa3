//! A program that works where everyone does, on a few names, so that its work collides.
//!
//! In `/mixed` anything goes. In `/steady` files are only ever saved, and in `/shots` it paints frames.

use std::rc::Rc;
use std::time::Duration;

use rushes_drive::Errno;
use rushes_ledger::{Answer, Change, DrivePath, Keep, KeptSide, Query};

use super::mount::{Location, Process, name};
use super::record::grant;
use super::renderer::FRAMES;
use super::saving::{Ending, Style};
use super::witness::Motive;
use super::workstation::Run;
use crate::Promise;

const FOLDERS: [&str; 7] =
    ["/mixed", "/mixed", "/mixed/a", "/mixed/b", "/mixed/A", "/mixed/a/b", "/mixed/b/a"];
const FILES: [&str; 6] = ["x", "x", "y", "X", "z", "m.temp.wav"];
pub const STEADY_FILES: [&str; 2] = ["/steady/x", "/steady/y"];
const CROWDED_FILES: [&str; 6] =
    ["/mixed/x", "/mixed/x", "/mixed/x", "/mixed/y", "/mixed/y", "/mixed/a/x"];

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    let mut process = Process::new(run, "editor");
    while !world.is_calm.get() {
        world.pause_ms(if world.chance(0.15) { 0..3_000 } else { 0..200 }).await;
        // Refusals are part of the story: the checkers judge only what was acknowledged.
        _ = process.act().await;
    }
}

/// Far deeper than any program here makes folders.
const MAX_DEPTH: usize = 32;

impl Process {
    async fn act(&mut self) -> Result<(), Errno> {
        let is_crowded = self.world.faults.is_crowded;
        match self.world.between(0..if is_crowded { 130 } else { 105 }) {
            0..35 => self.edit(self.any_file().await?).await,
            35..52 => self.read(&self.any_file().await?).await.map(drop),
            52..55 => self.exists(&self.any_file().await?).await.map(drop),
            55..60 => self.unlink(&self.mixed_file().await?).await.map(drop),
            60..67 | 105..117 => {
                let (from, to) = (self.mixed_file().await?, self.mixed_file().await?);
                self.rename(&from, &to, Motive::Move).await.map(drop)
            }
            67..76 => self.make_folder(&self.subfolder().await?).await,
            76..80 => {
                let (from, to) = (self.subfolder().await?, self.subfolder().await?);
                self.rename(&from, &to, Motive::Move).await.map(drop)
            }
            80..83 => self.remove_tree(self.subfolder().await?).await,
            83..86 => self.reserve().await,
            86..88 => self.release_reservation().await,
            88..90 | 117..122 => self.restore().await,
            100 => self.scan().await,
            101..105 => self.rename_and_save().await,
            _ => self.resolve().await,
        }
    }

    async fn mixed_file(&self) -> Result<Location, Errno> {
        if self.world.faults.is_crowded && self.world.chance(0.9) {
            return self.locate(self.world.pick::<&str>(&CROWDED_FILES)).await;
        }
        self.locate(&format!("{}/{}", self.world.pick(&FOLDERS), self.world.pick(&FILES))).await
    }

    async fn any_file(&self) -> Result<Location, Errno> {
        match self.world.between(0..100) {
            0..8 => self.locate(self.world.pick::<&str>(&FRAMES)).await,
            8..40 if !self.world.faults.is_crowded => {
                self.locate(self.world.pick::<&str>(&STEADY_FILES)).await
            }
            _ => self.mixed_file().await,
        }
    }

    async fn subfolder(&self) -> Result<Location, Errno> {
        self.locate(self.world.pick::<&str>(&FOLDERS[2..])).await
    }

    async fn think(&self) {
        self.world.pause_ms(if self.world.chance(0.2) { 0..2_000 } else { 0..20 }).await;
    }

    async fn edit(&mut self, at: Location) -> Result<(), Errno> {
        if self.world.chance(0.7) && self.exists(&at).await? {
            _ = self.read(&at).await;
        }
        self.keep_saving(&at).await
    }

    async fn rename_and_save(&mut self) -> Result<(), Errno> {
        let (from, to) = (self.mixed_file().await?, self.mixed_file().await?);
        self.read(&from).await?;
        self.world.pause_ms(0..2_000).await;
        self.rename(&from, &to, Motive::Move).await?;
        self.world.count("renames before a save");
        self.keep_saving(&to).await
    }

    async fn keep_saving(&mut self, at: &Location) -> Result<(), Errno> {
        let world = self.world.clone();
        for _ in 0..world.between(1..4) {
            self.think().await;
            let ending = self.save(at, *world.pick(&Style::ALL), world.next_number()).await?;
            // A program that has just started knows only what its user has read.
            if matches!(ending, Ending::Killed) || world.chance(0.05) {
                *self = Self::new(self.run.clone(), "editor");
                break;
            }
        }
        Ok(())
    }

    /// Another program reads everything, which is more than the drive keeps in memory.
    async fn scan(&self) -> Result<(), Errno> {
        let scanner = Self::new(self.run.clone(), "grep");
        let mut waiting = Vec::new();
        for project in ["/mixed", "/steady", "/shots"] {
            waiting.push(scanner.locate(project).await?);
        }
        while let Some(at) = waiting.pop() {
            match scanner.stat(&at).await {
                Ok(found) if found.is_folder() => waiting.extend(scanner.children(&at).await?),
                Ok(_) if !at.path.contains(" (conflict") => _ = scanner.read(&at).await,
                _ => {}
            }
        }
        self.world.count("scans");
        Ok(())
    }

    async fn children(&self, top: &Location) -> Result<Vec<Location>, Errno> {
        if top.path.matches('/').count() > MAX_DEPTH {
            self.world
                .fail(Promise::WholeReads, format!("a folder is inside itself: {}", top.path));
            return Err(Errno::NotFound);
        }
        let folder = self.stat(top).await?.node;
        let locate = |name| Location { folder, path: format!("{}/{name}", top.path), name };
        Ok(self.list(folder).await?.into_iter().map(|child| locate(child.name)).collect())
    }

    async fn remove_tree(&self, top: Location) -> Result<(), Errno> {
        if !self.stat(&top).await?.is_folder() {
            return self.unlink(&top).await.map(drop);
        }
        for child in self.children(&top).await? {
            _ = Box::pin(self.remove_tree(child)).await;
        }
        self.remove_folder(&top).await
    }

    async fn reserve(&self) -> Result<(), Errno> {
        let at = match self.world.between(0..4) {
            0 => self.locate("/steady").await?,
            1 => self.subfolder().await?,
            _ => self.any_file().await?,
        };
        let node = self.stat(&at).await?.node;
        let scope = self.run.drive.borrow().file_id(node).ok_or(Errno::NotFound)?;
        let term = Duration::from_millis(self.world.between(50..4_000));
        self.request(Change::Reserve { scope, term }).await;
        Ok(())
    }

    async fn release_reservation(&self) -> Result<(), Errno> {
        let machine = self.run.machine.id;
        let own = self
            .run
            .drive
            .borrow()
            .reservations()
            .find(|it| it.holder.machine == machine)
            .map(grant);
        let granted @ (reservation, _) = own.ok_or(Errno::NotFound)?;
        self.world.record.borrow_mut().released.insert(granted);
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
