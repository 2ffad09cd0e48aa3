//! Recorders in a live folder, their followers, and people who rename and delete what they find.
//!
//! Staging is simulated, so the numbering of runs is here too. Its own tests hold it to the same rule.

use std::rc::Rc;

use rushes_drive::{
    Content, Drive, Ending, Errno, Flush, HandleId, Hold, LIVE_XATTR, Now, Opened, SnapshotId,
    SnapshotTicket, Stat,
};
use rushes_ledger::{AttributePatch, ByteBuf};

use super::mount::{Location, Process};
use super::record::Bytes;
use super::workstation::Run;
use crate::executor::trace;
use crate::{Bug, Promise};

/// Only recordings whose names begin so are meddled with.
const EXPOSED: &str = "exposed";

pub async fn record(run: Rc<Run>) {
    repeat(run, "recorder", 4_000, Process::record).await;
}

pub async fn follow(run: Rc<Run>) {
    repeat(run, "player", 500, Process::follow).await;
}

pub async fn meddle(run: Rc<Run>) {
    repeat(run, "mv", 4_000, Process::meddle).await;
}

async fn repeat(
    run: Rc<Run>,
    program: &str,
    pause_ms: u64,
    work: impl AsyncFn(&Process) -> Result<(), Errno>,
) {
    while !run.world.is_calm.get() {
        run.world.pause_ms(1..pause_ms).await;
        _ = work(&Process::new(run.clone(), program)).await;
    }
}

struct Recorder<'a> {
    process: &'a Process,
    opened: Opened,
    bytes: Bytes,
    run: u64,
    /// The length of the run's last snapshot.
    shown: usize,
}

impl Process {
    async fn record(&self) -> Result<(), Errno> {
        let (world, is_exposed) = (&self.world, self.world.chance(0.4));
        let stem = if is_exposed { EXPOSED } else { "feed" };
        let at = self.locate(&format!("/shots/{stem}{}.mxf", world.next_number())).await?;
        let xattrs = [(ByteBuf::from(LIVE_XATTR), Some(ByteBuf::new()))].into();
        let live = AttributePatch { xattrs, ..AttributePatch::default() };
        self.call(|drive, now| drive.set_attributes(now, at.folder, None, &live)).await?;
        let opened = self.call(|drive, now| {
            let opened = drive.create(now, &self.caller, at.folder, &at.name, 0o644)?;
            assert!(drive.begin_recording(opened.draft));
            Ok(opened)
        });
        let bytes = vec![world.next_number()];
        let mut recorder =
            Recorder { process: self, opened: opened.await?, bytes, run: 0, shown: 0 };
        for _ in 0..world.between(1..30) {
            recorder.bytes.push(world.next_number());
            recorder.note_write();
            match world.between(0..20) {
                0 => recorder.save(|drive, now, handle| drive.sync(now, handle)).await,
                1 if is_exposed => recorder.rewrite_header(),
                _ if self.run.drive.borrow().wants_checkpoint(recorder.opened.draft) => {
                    recorder.checkpoint(recorder.bytes.len() - world.between(0..2) as usize)
                }
                _ => {}
            }
            world.pause_ms(0..300).await;
        }
        if world.chance(0.5) {
            recorder.rewrite_header();
        }
        let is_killed = is_exposed && world.fault(world.faults.program_killed);
        let ending = if is_killed { Ending::Killed } else { Ending::None };
        let flush = Flush { process: self.caller.process, ending, hold: Hold::Nothing };
        if is_killed {
            recorder.snapshot(|drive, now, handle| drive.flush(now, handle, flush));
        } else {
            recorder.save(|drive, now, handle| drive.flush(now, handle, flush)).await;
        }
        recorder.snapshot(|drive, now, handle| drive.release(now, handle));
        if !is_exposed {
            world.count("recordings finished undisturbed");
            world.recordings.borrow_mut().undisturbed.insert(recorder.bytes[1], recorder.bytes);
        }
        Ok(())
    }

    async fn any_recording(
        &self,
        suits: impl Fn(&Stat) -> bool,
    ) -> Result<(Location, Stat), Errno> {
        let at = self.locate("/shots/any").await?;
        let files = Vec::from_iter(self.list(at.folder).await?.into_iter().filter(suits));
        let stat =
            (!files.is_empty()).then(|| self.world.pick(&files).clone()).ok_or(Errno::NotFound)?;
        Ok((Location { name: stat.name.clone(), ..at }, stat))
    }

    async fn follow(&self) -> Result<(), Errno> {
        // On the recorder's own machine, programs read its draft.
        let (at, _) = self.any_recording(|it| it.is_growing() && it.draft.is_none()).await?;
        let opened = self.call(|drive, now| {
            let stat = drive.lookup(now, at.folder, &at.name)?;
            Ok(stat.growing.inspect(|it| drive.follow(*it, true)).zip(Some(stat.node)))
        });
        let ((growing, node), mut read) = (opened.await?.ok_or(Errno::NotFound)?, Bytes::new());
        loop {
            let look = self.call(|drive, now| {
                let newest =
                    drive.newest_of_run(now, node, growing)?.expect("it was opened on one");
                Ok((newest, drive.stat(now, node).ok().map(|it| it.is_growing())))
            });
            let (newest, is_growing) = look.await?;
            let now = self.bytes(&Content::Blocks(newest)).expect("it is a file");
            trace!(self.world, "{} follows {}: {now:?}", self.label(), at.name);
            self.world.check(
                Promise::WholeReads,
                self.world.recordings.borrow_mut().check_read(&read, &now),
            );
            if std::mem::replace(&mut read, now) != read {
                self.world.count("followers moved on");
            }
            if is_growing != Some(true) {
                self.world.recordings.borrow_mut().followed.extend(is_growing.map(|_| read));
                self.run.with_drive(|drive, _| drive.follow(growing, false));
                return Ok(());
            }
            self.world.pause_ms(1..1_000).await;
        }
    }

    async fn meddle(&self) -> Result<(), Errno> {
        // Whoever deletes a file that is open on their own machine means to be rid of it.
        let suits = |it: &Stat| it.name.as_bytes().starts_with(EXPOSED.as_bytes());
        let (at, stat) = self.any_recording(suits).await?;
        let (to, deletes) = (
            at.beside(&self.world.next_number().to_string()),
            self.world.chance(0.3) && stat.draft.is_none(),
        );
        trace!(self.world, "{} deletes or renames {}: {deletes}", self.label(), at.name);
        self.call(|drive, now| match deletes {
            true => drive.unlink(now, &self.caller, at.folder, &at.name),
            false => {
                drive.rename(now, &self.caller, (at.folder, &at.name), (to.folder, &to.name), true)
            }
        })
        .await
    }
}

impl Recorder<'_> {
    fn note_write(&self) {
        let (Process { run, caller, .. }, Opened { draft, handle, .. }) =
            (self.process, self.opened.clone());
        run.machine.disk.borrow_mut().drafts.insert(draft, self.bytes.clone());
        run.with_drive(|drive, now| drive.wrote(now, handle, Some(caller.process)));
    }

    fn checkpoint(&mut self, len: usize) {
        let Process { run, world, .. } = self.process;
        if len > self.shown.max(1) {
            let snapshot = SnapshotId(world.next_number().into());
            run.machine.disk.borrow_mut().snapshots.insert(snapshot, self.bytes[..len].into());
            let content = Content::Staged { snapshot, size: len as u64 };
            run.with_drive(|drive, now| {
                drive.handle_checkpoint(now, self.opened.draft, content, self.run)
            });
            world.count("checkpoints");
            self.shown = len;
        }
    }

    fn rewrite_header(&mut self) {
        let world = &self.process.world;
        if self.shown > 0 && world.bug != Some(Bug::RunsOutlastRewrites) {
            if world.bug != Some(Bug::NoLastCheckpoint) {
                self.checkpoint(self.bytes.len());
            }
            (self.run, self.shown) = (self.run + 1, 0);
        }
        self.bytes[0] = world.next_number();
        self.note_write();
    }

    fn snapshot(&mut self, call: impl Call) {
        let run = &self.process.run;
        let mut ticket = run.with_drive(|drive, now| call(drive, now, self.opened.handle));
        if let Some(ticket) = &mut ticket {
            (ticket.run, self.shown) = (Some(self.run), self.bytes.len());
        }
        run.snapshot(ticket);
    }

    async fn save(&mut self, call: impl Call) {
        self.snapshot(call);
        self.process.run.all_synced().await;
        self.process.world.recordings.borrow_mut().owed.insert(self.bytes.clone());
    }
}

/// One that may ask for a snapshot.
trait Call: FnOnce(&mut Drive, Now, HandleId) -> Option<SnapshotTicket> {}
impl<F: FnOnce(&mut Drive, Now, HandleId) -> Option<SnapshotTicket>> Call for F {}
