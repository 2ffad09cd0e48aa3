//! A render node: it writes frames that it has never read, and then a marker.

use std::rc::Rc;

use rushes_drive::{Errno, OpenFlags};
use rushes_ledger::OpId;

use super::mount::{Closed, Process};
use super::workstation::Run;

pub const PROGRAM: &str = "blender";
pub const FRAMES: [&str; 3] =
    ["/shots/frames/f.0001.exr", "/shots/frames/f.0002.exr", "/shots/frames/f.0003.exr"];
const REPLACE: OpenFlags = OpenFlags { append: false, truncate: true };

pub async fn work(run: Rc<Run>) {
    let world = run.world.clone();
    while !world.is_calm.get() {
        world.pause_ms(0..3_000).await;
        let process = Process::new(run.clone(), PROGRAM);
        _ = match world.chance(0.2) {
            true => process.discard_frames().await,
            false => process.render().await,
        };
    }
}

impl Process {
    async fn render(&self) -> Result<(), Errno> {
        let (world, mut saves) = (&self.world, Vec::new());
        let uses_placeholders = world.chance(0.5);
        for path in FRAMES {
            let at = self.locate(path).await?;
            if uses_placeholders {
                if self.exists(&at).await? {
                    continue;
                }
                world.count("placeholders");
                let note = |it: &Closed| {
                    let version = it.version.filter(|_| it.bytes.is_empty());
                    world.record.borrow_mut().placeholders.extend(version);
                };
                self.close(self.create(&at).await?, note).await;
            }
            world.pause_ms(0..300).await;
            let Ok(file) = self.open(&at, REPLACE).await else { continue };
            let note = |it: &Closed| {
                world.record.borrow_mut().renders.extend(it.version.filter(|_| !it.is_shared));
            };
            let Some(closed) = self.fill(file, world.next_number(), note).await else {
                return Ok(());
            };
            world.count("frames rendered");
            saves.extend(closed.version.filter(|_| !closed.is_shared));
        }
        self.leave_marker(saves).await
    }

    /// By its name, or by being empty; beside the frames, or one folder up.
    async fn leave_marker(&self, saves: Vec<OpId>) -> Result<(), Errno> {
        let (world, mark) = (&self.world, self.world.next_number());
        let (folder, is_listed) = (world.pick(&["/shots", "/shots/frames"]), world.chance(0.5));
        let path = format!("{folder}/{mark}.{}", if is_listed { "done" } else { "ok" });
        let file = self.create(&self.locate(&path).await?).await?;
        let note = |it: &Closed| {
            world.record.borrow_mut().markers.extend(it.version.map(|marker| (marker, saves)));
        };
        match is_listed {
            true => _ = self.fill(file, mark, note).await,
            false => _ = self.close(file, note).await,
        }
        world.count("markers");
        Ok(())
    }

    async fn discard_frames(&self) -> Result<(), Errno> {
        for path in FRAMES {
            _ = self.unlink(&self.locate(path).await?).await;
        }
        Ok(())
    }
}
