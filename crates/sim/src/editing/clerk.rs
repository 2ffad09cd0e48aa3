//! A program that takes turns with its like on other workstations, by a lock or by a lock file.

use std::rc::Rc;

use rushes_drive::{Errno, OpenFlags};

use super::mount::Process;
use super::saving::{Ending, Style};
use super::workstation::Run;

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    let mut process = Process::new(run, "database");
    while !world.is_calm.get() {
        world.pause_ms(5..600).await;
        _ = match world.chance(0.5) {
            true => process.append_under_lock().await,
            false => process.save_under_lock_file().await,
        };
    }
}

impl Process {
    /// As SQLite does.
    async fn append_under_lock(&self) -> Result<(), Errno> {
        let at = self.locate("/locked/db").await?;
        let file = self.open(&at, OpenFlags::default()).await?;
        let locked = self.lock(&file).await;
        if locked.is_ok() {
            self.world.count("locks taken");
            self.read_through(&file);
            let mark = self.world.next_number();
            self.write(&file, mark, false);
            self.write(&file, mark, true);
            self.fsync(&file).await;
        }
        self.unlock(&file);
        self.abandon(file, false).await;
        locked
    }

    /// As Avid does.
    async fn save_under_lock_file(&mut self) -> Result<(), Errno> {
        let bin = self.locate("/locked/bin").await?;
        let lock = bin.beside(".lck");
        self.abandon(self.create(&lock).await?, false).await;
        self.world.count("lock files taken");
        _ = self.read(&bin).await;
        let ending = self.save(&bin, *self.world.pick(&Style::ALL), self.world.next_number()).await;
        if let Ok(Ending::Killed) = ending {
            *self = Self::new(self.run.clone(), "database");
        }
        self.unlink(&lock).await.map(drop)
    }
}
