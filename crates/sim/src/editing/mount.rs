//! One process's system calls, made on the drive as the mount makes them.

use std::rc::Rc;
use std::time::Duration;

use rushes_drive::{
    Caller, Content, DraftId, Drive, Errno, Flush, NodeId, Now, OpenFlags, Opened, ProcessId, Seen,
    Stat, Stop,
};
use rushes_ledger::{Change, DrivePath, LockMode, Name, OpId, Outcome, ReservationId};

use super::record::{Bytes, Intention};
use super::workstation::Run;
use super::{Tree, World, is_backup};
use crate::checkers::whole_reads;
use crate::executor::trace;
use crate::{Bug, Promise};

const REQUEST_PATIENCE: Duration = Duration::from_secs(3);

/// A name in a folder that a program has found.
#[derive(Clone)]
pub struct Spot {
    pub folder: NodeId,
    pub name: Name,
    pub path: String,
}

impl Spot {
    pub fn beside(&self, suffix: &str) -> Self {
        let name = name(&format!("{}{suffix}", self.name));
        Self { folder: self.folder, name, path: format!("{}{suffix}", self.path) }
    }
}

pub struct File {
    pub opened: Opened,
    /// What the name held when it was opened.
    pub present: Option<Bytes>,
    /// The process's own machine held this over the file when it was opened.
    pub reservation: Option<ReservationId>,
}

#[derive(Debug)]
pub struct Shown {
    pub version: OpId,
    pub bytes: Bytes,
}

/// From the open until `close` is called.
pub struct OpenFile {
    node: NodeId,
    draft: DraftId,
    path: String,
    /// Another program here has opened, moved, replaced or removed it meanwhile.
    is_disturbed: bool,
}

pub fn name(text: &str) -> Name {
    Name::new(text).expect("programs use plain names")
}

pub struct Process {
    pub run: Rc<Run>,
    pub world: Rc<World>,
    caller: Caller,
    /// What it read or saved at each name, oldest first: the base of its next save there.
    pub known: Vec<(Spot, Bytes)>,
}

impl Process {
    pub fn new(run: Rc<Run>, program: &str) -> Self {
        let process = ProcessId { pid: run.world.next_number(), started: 0 };
        let caller = Caller { uid: 1000, process, ancestors: Vec::new(), program: program.into() };
        Self { world: run.world.clone(), run, caller, known: Vec::new() }
    }

    /// Returns what it last knew at a name. Folders that the hub has merged are one folder.
    pub fn forget(&mut self, at: &Spot) -> Option<Bytes> {
        let drive = self.run.drive.borrow();
        let folder = |spot: &Spot| drive.file_id(spot.folder).ok_or(spot.folder);
        let is_same = |spot: &Spot| spot.name.key() == at.name.key() && folder(spot) == folder(at);
        self.known.extract_if(.., |(spot, _)| is_same(spot)).last().map(|(_, bytes)| bytes)
    }

    pub fn label(&self) -> String {
        format!("{}.{}", self.run.machine.id.0, self.caller.process.pid)
    }

    async fn call<T>(
        &self,
        mut call: impl FnMut(&mut Drive, Now) -> Result<T, Stop>,
    ) -> Result<T, Errno> {
        let result = loop {
            match self.run.with_drive(&mut call) {
                Ok(value) => break Ok(value),
                Err(Stop::Refused(refusal)) => break Err(refusal.errno),
                Err(Stop::Need(need)) => {
                    self.world.pause_ms(0..1).await;
                    self.world
                        .wait_until(|| self.run.drive.borrow().is_met(self.run.now(), need))
                        .await;
                }
            }
        };
        if self.world.bug != Some(Bug::ShowBeforeSync) {
            self.run.view_synced().await;
        }
        result
    }

    /// A call that returns only once it is on the disk.
    async fn change<T: std::fmt::Debug>(
        &self,
        what: std::fmt::Arguments<'_>,
        mut call: impl FnMut(&mut Drive, Now) -> Result<T, Stop>,
    ) -> Result<T, Errno> {
        let value = self
            .call(|drive, now| {
                let result = call(drive, now);
                trace!(self.world, "{} {what}: {result:?}", self.label());
                result
            })
            .await?;
        self.durable().await;
        Ok(value)
    }

    async fn durable(&self) {
        if self.world.bug != Some(Bug::AcknowledgeBeforeSync) {
            self.run.all_synced().await;
        }
        self.run.tempt_fate();
    }

    pub async fn spot(&self, path: &str) -> Result<Spot, Errno> {
        let mut names: Vec<_> = path.split('/').skip(1).map(name).collect();
        let (name, mut folder) = (names.pop().expect("a path has a name"), NodeId::ROOT);
        for step in &names {
            let found = self.call(|drive, now| drive.lookup(now, folder, step)).await?;
            folder = found.is_folder().then_some(found.node).ok_or(Errno::NotFolder)?;
        }
        Ok(Spot { folder, name, path: path.into() })
    }

    pub async fn stat(&self, at: &Spot) -> Result<Stat, Errno> {
        self.call(|drive, now| drive.lookup(now, at.folder, &at.name)).await
    }

    pub async fn list(&self, folder: NodeId) -> Result<Vec<Stat>, Errno> {
        let listed = self.call(|drive, now| drive.list(now, folder, None, usize::MAX)).await?;
        Ok(listed.into_iter().map(|it| it.stat).collect())
    }

    /// `None` for a folder.
    fn bytes(&self, content: &Content) -> Option<Bytes> {
        match content {
            Content::Folder => None,
            Content::Empty | Content::Symlink(_) => Some(Bytes::new()),
            Content::Blocks(file) => {
                self.world.contents.borrow().open(&rushes_ledger::Content::Blocks(*file))
            }
            Content::Staged { snapshot, .. } => {
                let bytes = self.run.machine.disk.borrow().snapshots.get(snapshot).cloned();
                if bytes.is_none() {
                    self.world
                        .fail(Promise::WholeReads, format!("{snapshot:?} is shown, and gone"));
                }
                bytes
            }
        }
    }

    /// Fails with `Busy` for a new file that somebody is still writing.
    pub async fn read(&mut self, at: &Spot) -> Result<Bytes, Errno> {
        let found = self
            .call(|drive, now| {
                let stat = drive.lookup(now, at.folder, &at.name)?;
                let Some(saved) = &stat.saved else { return Ok(Err(Errno::Busy)) };
                let Some(bytes) = self.bytes(&saved.content) else {
                    return Ok(Err(Errno::IsFolder));
                };
                if self.world.bug != Some(Bug::ForgetReads) {
                    drive.open_read(&self.caller, stat.node, saved.version);
                }
                // A save that is sent again after a hub's restore has blocks, and is still queued.
                let is_committed = matches!(saved.content, Content::Blocks(_))
                    && drive.queued_saves().iter().all(|it| it.id != saved.version);
                if is_committed {
                    let (record, machine) = (self.world.record.borrow(), self.run.machine.id);
                    let verdict = whole_reads::check_own_save(&record, machine, &at.path, &bytes);
                    self.world.check(Promise::WholeReads, verdict);
                }
                let read = drive.file_id(stat.node).filter(|_| is_committed).and_then(|file| {
                    let hub = self.world.hub.borrow();
                    let numbers = hub.order.numbers(file, saved.version)?;
                    Some(self.world.record.borrow().seen.begin(self.run.machine.id, file, numbers))
                });
                Ok(Ok((bytes, read)))
            })
            .await
            .flatten();
        trace!(self.world, "{} reads {}: {found:?}", self.label(), at.path);
        self.forget(at);
        let (bytes, read) = found?;
        self.world.count("reads");
        if let Some(read) = read {
            self.world.check(Promise::WholeReads, self.world.record.borrow_mut().seen.finish(read));
        }
        self.known.push((at.clone(), bytes.clone()));
        self.run.tempt_fate();
        Ok(bytes)
    }

    /// Opens the file to write, creating it if there is none.
    pub async fn open(&self, at: &Spot, flags: OpenFlags) -> Result<File, Errno> {
        self.call(|drive, now| {
            let mut present = None;
            let opened = match drive.lookup(now, at.folder, &at.name) {
                Ok(stat) => {
                    present = stat.content().and_then(|it| self.bytes(it));
                    drive.open_write(now, &self.caller, stat.node, flags)
                }
                Err(Stop::Refused(refusal)) if refusal.errno == Errno::NotFound => {
                    drive.create(now, &self.caller, at.folder, &at.name, 0o644)
                }
                Err(stop) => Err(stop),
            };
            trace!(self.world, "{} opens {} with {flags:?}: {opened:?}", self.label(), at.path);
            let opened = opened?;
            let start = opened.starts_as.as_ref().and_then(|content| self.bytes(content));
            let is_disturbed = self.disturb(|other| other.draft == opened.draft);
            let file = OpenFile {
                node: opened.node,
                draft: opened.draft,
                path: at.path.clone(),
                is_disturbed,
            };
            self.run.open_files.borrow_mut().insert(opened.handle, file);
            let mut disk = self.run.machine.disk.borrow_mut();
            let draft = disk.drafts.entry(opened.draft).or_default();
            if let Some(start) = start.or(flags.truncate.then(Bytes::new)) {
                *draft = start;
            }
            let is_own = |holder| holder == self.run.machine.id;
            // A node's number is not its file's id: it passes from file to file as programs save.
            let scopes = [at.folder, opened.node].map(|node| drive.file_id(node));
            let held = drive
                .reservations()
                .filter(|it| is_own(it.holder.machine) && scopes.contains(&Some(it.scope)));
            let held = held.max_by_key(|it| it.id);
            Ok(File { present, reservation: held.map(|it| it.id), opened })
        })
        .await
    }

    /// Returns all that the draft holds afterwards.
    pub fn write(&self, file: &File, mark: u32) -> Bytes {
        let Opened { draft, handle, .. } = file.opened;
        let mut disk = self.run.machine.disk.borrow_mut();
        let bytes = disk.drafts.entry(draft).or_default();
        bytes.push(mark);
        let bytes = bytes.clone();
        drop(disk);
        if self.run.open_files.borrow()[&handle].is_disturbed {
            self.world.record.borrow_mut().mingled.insert(mark);
        }
        trace!(self.world, "{} writes {bytes:?}", self.label());
        self.run.with_drive(|drive, now| drive.wrote(now, handle, Some(self.caller.process)));
        bytes
    }

    /// `O_CREAT | O_EXCL`, closed at once.
    pub async fn create_exclusively(&self, at: &Spot) -> Result<(), Errno> {
        let create =
            |drive: &mut Drive, now| drive.create(now, &self.caller, at.folder, &at.name, 0o644);
        let opened = self.call(create).await;
        trace!(self.world, "{} claims {}: {:?}", self.label(), at.path, opened.as_ref().map(drop));
        let opened = opened?;
        self.run.machine.disk.borrow_mut().drafts.insert(opened.draft, Bytes::new());
        self.close(File { opened, present: None, reservation: None }, false).await;
        Ok(())
    }

    pub async fn lock(&self, file: &File) -> Result<(), Errno> {
        let Opened { node, draft, .. } = file.opened;
        let lock =
            |drive: &mut Drive, now| drive.lock(now, node, Seen::Draft(draft), LockMode::Exclusive);
        let result = self.call(lock).await;
        trace!(self.world, "{} locks: {result:?}", self.label());
        result
    }

    pub fn unlock(&self, file: &File) {
        trace!(self.world, "{} unlocks", self.label());
        self.run.with_drive(|drive, now| drive.unlock(now, file.opened.node));
    }

    pub async fn fsync(&self, file: &File) {
        trace!(self.world, "{} syncs", self.label());
        self.run.snapshot(self.run.with_drive(|drive, now| drive.sync(now, file.opened.handle)));
        self.durable().await;
    }

    /// The release follows on its own, as the kernel's does.
    pub async fn close(&self, file: File, killed: bool) {
        trace!(self.world, "{} closes, killed: {killed}", self.label());
        let (handle, process) = (file.opened.handle, self.caller.process);
        self.run.open_files.borrow_mut().remove(&handle);
        self.run.snapshot(
            self.run.with_drive(|drive, now| drive.flush(now, handle, Flush { process, killed })),
        );
        self.durable().await;
        self.run.spawn(|run| async move {
            run.world.pause_ms(0..3).await;
            run.snapshot(run.with_drive(|drive, now| drive.release(now, handle)));
        });
    }

    /// Marks the open files that pass the test as disturbed, and says whether there were any.
    fn disturb(&self, test: impl Fn(&OpenFile) -> bool) -> bool {
        let (mut files, disk) = (self.run.open_files.borrow_mut(), self.run.machine.disk.borrow());
        let disturbed = files.values_mut().filter(|file| test(file)).map(|file| {
            file.is_disturbed = true;
            let marks = disk.drafts.get(&file.draft).and_then(|bytes| bytes.last());
            self.world.record.borrow_mut().mingled.extend(marks);
        });
        disturbed.count() > 0
    }

    /// A call that takes the name from whatever file has it.
    fn displacing(
        &self,
        drive: &mut Drive,
        now: Now,
        at: &Spot,
        call: impl FnOnce(&mut Drive) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let there = drive.lookup(now, at.folder, &at.name).ok();
        let there = there.and_then(|stat| drive.file_id(stat.node));
        // A node leads nowhere once another program here has saved its deleted file back.
        let is_there = |file: &&OpenFile| {
            let is_nowhere = matches!(drive.stat(now, file.node), Err(Stop::Refused(_)));
            there.is_some()
                && (drive.file_id(file.node) == there
                    || is_nowhere && file.path.eq_ignore_ascii_case(&at.path))
        };
        let displaced: Vec<_> =
            self.run.open_files.borrow().values().filter(is_there).map(|it| it.node).collect();
        call(drive)?;
        if self.disturb(|file| displaced.contains(&file.node)) {
            self.world.record.borrow_mut().contested.insert(at.path.clone());
        }
        Ok(())
    }

    fn rename_now(&self, drive: &mut Drive, now: Now, from: &Spot, to: &Spot) -> Result<(), Stop> {
        let rename = |drive: &mut Drive| {
            drive.rename(now, &self.caller, (from.folder, &from.name), (to.folder, &to.name), true)
        };
        self.displacing(drive, now, from, |drive| self.displacing(drive, now, to, rename))
    }

    /// `None` for a folder, or a file that has not been saved yet.
    fn shown_at(&self, drive: &mut Drive, now: Now, at: &Spot) -> Result<Option<Shown>, Stop> {
        let saved = drive.lookup(now, at.folder, &at.name)?.saved;
        Ok(saved
            .and_then(|it| Some(Shown { version: it.version, bytes: self.bytes(&it.content)? })))
    }

    /// Notes that what is shown at a name may go, and returns it.
    fn give_up(&self, drive: &mut Drive, now: Now, at: &Spot) -> Result<Option<Shown>, Stop> {
        let shown = self.shown_at(drive, now, at)?;
        if let Some(Shown { bytes, .. }) = &shown {
            let (mut record, own) = (self.world.record.borrow_mut(), self.run.machine.id);
            record.vacated.insert(at.path.clone(), bytes.clone());
            record.last_saved.retain(|(machine, _), saved| *machine != own || saved != bytes);
            drop(record);
            self.intend(None, Some(bytes.clone()), None);
        }
        Ok(shown)
    }

    pub fn intend(
        &self,
        content: Option<Bytes>,
        base: Option<Bytes>,
        reservation: Option<ReservationId>,
    ) {
        let intention = Intention { machine: self.run.machine.id, content, base, reservation };
        self.world.record.borrow_mut().intentions.push(intention);
    }

    /// Returns the version that the name held.
    pub async fn unlink(&self, at: &Spot) -> Result<Option<Shown>, Errno> {
        self.change(format_args!("unlinks {}", at.path), |drive, now| {
            let shown = self.give_up(drive, now, at)?;
            self.displacing(drive, now, at, |drive| drive.unlink(now, at.folder, &at.name))?;
            // Removing a tree can take the temporary file of another program's save with it.
            let temporary = shown.as_ref().filter(|_| at.path.ends_with('@'));
            self.world
                .record
                .borrow_mut()
                .mingled
                .extend(temporary.iter().flat_map(|it| &it.bytes));
            Ok(shown)
        })
        .await
    }

    /// Returns the version that the old name held. If that is not what this process had `written`
    /// there, it is another local program's.
    pub async fn rename(
        &self,
        from: &Spot,
        to: &Spot,
        written: Option<&Bytes>,
    ) -> Result<Option<Shown>, Errno> {
        self.change(format_args!("renames {} to {}", from.path, to.path), |drive, now| {
            let shown = self.give_up(drive, now, from)?;
            if let Some(moving) = shown.as_ref().filter(|_| is_backup(&to.path)) {
                let last = self.shown_at(drive, now, to).ok().flatten().map(|it| it.bytes);
                let last = last.or(self.world.record.borrow().vacated.get(&to.path).cloned());
                let replacing = last.map(|last| (moving.bytes.clone(), last));
                self.world.record.borrow_mut().moved_onto_backups.extend(replacing);
            }
            self.rename_now(drive, now, from, to)?;
            let moved = shown.as_ref().map(|it| &it.bytes);
            let others = moved.filter(|moved| written.is_some_and(|own| own != *moved));
            self.world.record.borrow_mut().mingled.extend(others.into_iter().flatten());
            Ok(shown)
        })
        .await
    }

    /// A rename that is no part of this process's own save: whatever moves may replace anything.
    pub async fn relocate(&mut self, from: &Spot, to: &Spot) -> Result<(), Errno> {
        self.forget(from);
        self.forget(to);
        self.change(format_args!("moves {} to {}", from.path, to.path), |drive, now| {
            let Some(moving) = self.give_up(drive, now, from)? else {
                return self.rename_now(drive, now, from, to);
            };
            self.intend(Some(moving.bytes.clone()), None, None);
            self.rename_now(drive, now, from, to)?;
            let made = self.shown_at(drive, now, to).ok().flatten().map(|it| it.version);
            let mut record = self.world.record.borrow_mut();
            record.made_by_moves.extend(made.filter(|it| *it != moving.version));
            record.relocated.insert(moving.bytes);
            Ok(())
        })
        .await
    }

    pub async fn make_folder(&self, at: &Spot) -> Result<(), Errno> {
        let make =
            |drive: &mut Drive, now| drive.make_folder(now, at.folder, &at.name, 0o755).map(drop);
        self.change(format_args!("makes {}", at.path), make).await
    }

    pub async fn remove_folder(&self, at: &Spot) -> Result<(), Errno> {
        let remove = |drive: &mut Drive, now| drive.remove_folder(now, at.folder, &at.name);
        self.change(format_args!("removes {}", at.path), remove).await
    }

    /// As a `rushes` command would. `None` if no answer came.
    pub async fn request(&self, change: Change) -> Option<Outcome> {
        let id = self.call(|drive, now| drive.request(now, change.clone())).await.ok()?;
        let deadline = self.world.now() + REQUEST_PATIENCE;
        let is_over = || self.run.answers.borrow().contains_key(&id) || self.world.now() > deadline;
        self.world.wait_until(is_over).await;
        self.run.answers.borrow_mut().remove(&id)
    }

    /// Everything that the mount shows.
    pub async fn tree(&self) -> Tree {
        let (mut tree, mut folders) = (Tree::new(), vec![(NodeId::ROOT, DrivePath::default())]);
        while let Some((folder, path)) = folders.pop() {
            for stat in self.list(folder).await.unwrap_or_default() {
                let path = DrivePath([&path.0[..], std::slice::from_ref(&stat.name)].concat());
                // The kernel opens a file by its node, which must lead to what was listed.
                let by_node = self.call(|drive, now| drive.stat(now, stat.node)).await;
                if !by_node.is_ok_and(|it| {
                    (it.saved, it.conflicted) == (stat.saved.clone(), stat.conflicted)
                }) {
                    self.world.fail(
                        Promise::WholeReads,
                        format!("{path} is listed as one file, and opens as another"),
                    );
                }
                tree.insert(path.to_string(), stat.content().and_then(|it| self.bytes(it)));
                folders.extend(stat.is_folder().then_some((stat.node, path)));
            }
        }
        tree
    }
}
