//! One process's system calls, made on the drive as the mount makes them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rushes_drive::{
    Caller, Content, Drive, Errno, Locker, NodeId, Now, OpenFlags, Opened, ProcessId, Start, Stat,
    Stop,
};
use rushes_ledger::{Change, DrivePath, LockMode, Name, OpId, Outcome};
use rushes_programs::Closing;

use super::memory::Memory;
use super::record::{Bytes, Writing};
use super::witness::{Motive, Standing};
use super::workstation::Run;
use super::{Tree, World, kernel};
use crate::checkers::whole_reads;
use crate::executor::trace;
use crate::{Bug, Promise};

/// The file at a name.
#[derive(Debug)]
pub struct Occupant {
    pub node: NodeId,
    pub saved: Option<Shown>,
    pub draft: Option<Bytes>,
}

/// The Unix users of every workstation.
pub const USERS: [u32; 2] = [1000, 1001];
const REQUEST_PATIENCE: Duration = Duration::from_secs(3);

/// A name in a folder that a program has found.
#[derive(Clone)]
pub struct Location {
    pub folder: NodeId,
    pub name: Name,
    pub path: String,
}

impl Location {
    pub fn beside(&self, suffix: &str) -> Self {
        let name = name(&format!("{}{suffix}", self.name));
        Self { folder: self.folder, name, path: format!("{}{suffix}", self.path) }
    }

    /// Folders that the hub has merged are one folder.
    pub fn is(&self, drive: &Drive, other: &Self) -> bool {
        let folder = |at: &Self| drive.file_id(at.folder).ok_or(at.folder);
        self.name.as_bytes().eq_ignore_ascii_case(other.name.as_bytes())
            && folder(self) == folder(other)
    }

    pub fn looks_temporary(&self) -> bool {
        ["@", "~", ".tmp", ".part", ".temp.wav"].iter().any(|ending| self.path.ends_with(ending))
    }
}

pub struct File {
    pub opened: Opened,
    at: Location,
}

/// What became of a file that was written and closed.
pub struct Closed {
    pub bytes: Bytes,
    pub version: Option<OpId>,
    pub writing: Writing,
    pub standing: Standing,
    /// Another program wrote to it too, so it may not have been sent yet.
    pub is_shared: bool,
}

/// A file's last save.
#[derive(Clone, Debug)]
pub struct Shown {
    pub version: OpId,
    pub bytes: Bytes,
}

pub fn name(text: &str) -> Name {
    Name::new(text).expect("programs use plain names")
}

/// A missing file is no error.
fn optional<T>(result: Result<T, Stop>) -> Result<Option<T>, Stop> {
    match result {
        Err(Stop::Refused(refusal)) if refusal.errno == Errno::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub struct Process {
    pub run: Rc<Run>,
    pub world: Rc<World>,
    pub caller: Caller,
    pub memory: RefCell<Memory>,
}

impl Process {
    pub fn new(run: Rc<Run>, program: &str) -> Self {
        let process = ProcessId { pid: run.world.next_number(), started: 0 };
        let uid = USERS[usize::from(run.world.chance(run.world.faults.second_user))];
        let caller = Caller { uid, process, program: program.into(), ..Caller::default() };
        Self { world: run.world.clone(), run, caller, memory: RefCell::default() }
    }

    pub fn label(&self) -> String {
        format!("{}.{}", self.run.machine.id.0, self.caller.process.pid)
    }

    pub async fn call<T>(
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

    pub async fn locate(&self, path: &str) -> Result<Location, Errno> {
        let mut names: Vec<_> = path.split('/').skip(1).map(name).collect();
        let (name, mut folder) = (names.pop().expect("a path has a name"), NodeId::ROOT);
        for step in names {
            let found = self.stat(&Location { folder, name: step, path: String::new() }).await?;
            folder = found.is_folder().then_some(found.node).ok_or(Errno::NotFolder)?;
        }
        Ok(Location { folder, name, path: path.into() })
    }

    /// The kernel's, which comes before every call that takes a path.
    fn lookup(&self, drive: &mut Drive, now: Now, at: &Location) -> Result<Stat, Stop> {
        let found = drive.lookup(now, at.folder, &at.name);
        if matches!(&found, Err(Stop::Refused(refusal)) if refusal.errno == Errno::NotFound)
            && self.world.bug != Some(Bug::ForgetMisses)
        {
            drive.judge_mut().note_missing(now, &self.caller, at.folder, &at.name);
            self.memory.borrow_mut().note_passing(drive, at, self.world.record.borrow_mut().tick());
        }
        found
    }

    pub async fn stat(&self, at: &Location) -> Result<Stat, Errno> {
        self.call(|drive, now| self.lookup(drive, now, at)).await
    }

    pub async fn list(&self, folder: NodeId) -> Result<Vec<Stat>, Errno> {
        let listed = self.call(|drive, now| drive.list(now, folder, None, usize::MAX)).await?;
        Ok(listed.into_iter().map(|it| it.stat).collect())
    }

    /// `None` for a folder.
    pub fn bytes(&self, content: &Content) -> Option<Bytes> {
        match content {
            Content::Folder | Content::Colleagues(_) => None,
            Content::Empty | Content::Symlink(_) => Some(Bytes::new()),
            Content::Blocks(file) => {
                self.world.store.borrow().open(&rushes_ledger::Content::Blocks(*file))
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

    fn shown(&self, stat: &Stat) -> Option<Shown> {
        let saved = stat.saved.as_ref()?;
        Some(Shown { version: saved.version, bytes: self.bytes(&saved.content)? })
    }

    fn occupant(&self, drive: &mut Drive, now: Now, at: &Location) -> Result<Occupant, Stop> {
        let stat = drive.lookup(now, at.folder, &at.name)?;
        let disk = self.run.machine.disk.borrow();
        let draft = stat.draft.and_then(|it| disk.drafts.get(&it).cloned());
        Ok(Occupant { node: stat.node, saved: self.shown(&stat), draft })
    }

    /// The checkers' own look at a name, which binds no program.
    fn peek(&self, drive: &mut Drive, now: Now, at: &Location) -> Option<Shown> {
        let stat = drive.lookup(now, at.folder, &at.name);
        let shown = stat.as_ref().ok().and_then(|stat| self.shown(stat));
        let is_certain = match stat {
            Ok(stat) => stat.saved.is_some(),
            Err(Stop::Refused(_)) => drive.list(now, at.folder, None, 0).is_ok(),
            Err(Stop::Need(_)) => false,
        };
        if let Some(folder) = drive.file_id(at.folder).filter(|_| is_certain) {
            let (record, machine) = (self.world.record.borrow(), self.run.machine.id);
            let bytes = shown.as_ref().map(|it| &it.bytes);
            let is_here = |other: &Location| other.is(drive, at);
            let verdict =
                whole_reads::check_own_save(&record, machine, folder, &at.name, bytes, is_here);
            self.world.check(Promise::WholeReads, verdict);
        }
        shown
    }

    /// Whether there is anything at a name. If not, the process acts on that.
    pub async fn exists(&self, at: &Location) -> Result<bool, Errno> {
        self.call(|drive, now| {
            let listed = drive.list(now, at.folder, None, usize::MAX)?;
            let exists = listed.iter().any(|it| it.key == at.name.key());
            if optional(self.lookup(drive, now, at))?.is_none() && !exists {
                trace!(self.world, "{} finds no {}", self.label(), at.path);
                self.world.count("files found missing");
                self.note_look(drive, at);
            }
            Ok(exists)
        })
        .await
    }

    /// Fails with `Busy` for a new file that somebody is still writing.
    pub async fn read(&self, at: &Location) -> Result<Bytes, Errno> {
        let found = self
            .call(|drive, now| {
                let shown = self.peek(drive, now, at);
                let stat = self.lookup(drive, now, at);
                if let Err(need @ Stop::Need(_)) = stat {
                    return Err(need);
                }
                trace!(self.world, "{} reads {}: {shown:?}", self.label(), at.path);
                let (stat, Some(shown)) = (stat?, shown) else { return Ok(Err(Errno::Busy)) };
                if let Some(reading) = drive.judge().reading(stat.node, shown.version)
                    && self.world.bug != Some(Bug::ForgetReads)
                {
                    kernel::read(drive, now, &self.caller, reading, kernel::FILE_BYTES);
                }
                self.note_read(drive, at, &shown);
                // A save that is sent again after a hub's restore has blocks, and is still queued.
                let is_committed = matches!(stat.content(), Some(Content::Blocks(_)))
                    && drive.queued_saves().iter().all(|it| it.id != shown.version);
                let read = drive.file_id(stat.node).filter(|_| is_committed).and_then(|file| {
                    // A queued rename shows what was renamed, whatever another name has shown since.
                    let is_renamed_here = |it: &rushes_drive::QueuedChange| {
                        it.action == "rename" && it.path.0.last() == Some(&stat.name)
                    };
                    let seen = &self.world.record.borrow().seen;
                    if drive.status(file).changes.iter().any(is_renamed_here)
                        || seen.is_of_lost_history(
                            self.run.machine.id,
                            drive.file_id(at.folder)?,
                            shown.version,
                        )
                    {
                        return None;
                    }
                    let hub = self.world.hub.borrow();
                    let numbers = hub.order.numbers(file, shown.version)?;
                    Some(seen.begin(self.run.machine.id, file, numbers))
                });
                Ok(Ok((shown.bytes, read)))
            })
            .await;
        let (bytes, read) = found.flatten()?;
        self.world.count("reads");
        if let Some(read) = read {
            self.world.check(Promise::WholeReads, self.world.record.borrow_mut().seen.finish(read));
        }
        self.run.tempt_fate();
        Ok(bytes)
    }

    /// Opens the file to write, creating it if there is none.
    pub async fn open(&self, at: &Location, flags: OpenFlags) -> Result<File, Errno> {
        self.open_with(at, flags, |drive, now| match optional(self.lookup(drive, now, at))? {
            Some(stat) => {
                let opened = drive.begin_write(now, &self.caller, stat.node, flags)?;
                if flags.truncate {
                    self.truncate_at_open(drive, now, &opened);
                }
                // A renderer that has claimed a frame has begun its save.
                let has_claimed = self.caller.program == super::renderer::PROGRAM
                    && self.memory.borrow().get(drive, at).missed.is_some();
                // So has a program that was the last here to empty the name (C10).
                let has_emptied = {
                    let (record, name) = (self.world.record.borrow(), at.name.key());
                    let here = record.removals(self.run.machine.id, &name);
                    let here = here
                        .filter(|it| at.is(drive, &Location { folder: it.folder, ..at.clone() }));
                    let last = here
                        .filter(|it| {
                            (it.to_folder, it.to.as_ref()) != (Some(it.folder), Some(&name))
                        })
                        .last();
                    last.is_some_and(|it| {
                        it.process == self.caller.process && !it.is_filled && !it.is_folder_gone
                    })
                };
                if stat.conflicted && !has_claimed && !has_emptied {
                    self.world
                        .fail(Promise::OneOrder, format!("{} is frozen, and opened", at.path));
                }
                Ok((self.shown(&stat), opened))
            }
            None => Ok((None, drive.create(now, &self.caller, at.folder, &at.name, 0o644)?)),
        })
        .await
    }

    /// What a writer has closed is kept aside for its release. Writers that are still at work share
    /// one set of bytes.
    fn truncate_at_open(&self, drive: &mut Drive, now: Now, opened: &Opened) {
        if !self.run.is_being_written(opened.draft) {
            for (aside, start) in
                drive.judge_mut().route_change(opened.handle, rushes_drive::Touch::Emptying).copies
            {
                let bytes = match start {
                    Start::Draft(id) => self.run.machine.disk.borrow().drafts.get(&id).cloned(),
                    Start::Saved(content) => self.bytes(&content),
                };
                self.run.machine.disk.borrow_mut().drafts.insert(aside, bytes.unwrap_or_default());
            }
        }
        drive.truncate_at_open(now, opened.handle);
    }

    /// `O_CREAT | O_EXCL`.
    pub async fn create(&self, at: &Location) -> Result<File, Errno> {
        self.note_claim(at);
        self.open_with(at, OpenFlags { truncate: true, append: false }, |drive, now| {
            optional(self.lookup(drive, now, at))?;
            Ok((None, drive.create(now, &self.caller, at.folder, &at.name, 0o644)?))
        })
        .await
    }

    async fn open_with(
        &self,
        at: &Location,
        flags: OpenFlags,
        open: impl Fn(&mut Drive, Now) -> Result<(Option<Shown>, Opened), Stop>,
    ) -> Result<File, Errno> {
        self.call(|drive, now| {
            let result = open(drive, now);
            trace!(self.world, "{} opens {} with {flags:?}: {result:?}", self.label(), at.path);
            let (present, opened) = result?;
            let start = opened.starts_as.as_ref().and_then(|content| self.bytes(content));
            if flags.truncate {
                let saved = present.as_ref().map(|it| &it.bytes);
                self.run.witness_taking(&self.caller, saved, Some(opened.draft));
            }
            let mut disk = self.run.machine.disk.borrow_mut();
            let draft = disk.drafts.entry(opened.draft).or_default();
            if let Some(start) = start.or(flags.truncate.then(Bytes::new)) {
                *draft = start;
            }
            drop(disk);
            self.note_open(drive, at, present.as_ref(), flags, &opened);
            Ok(File { opened, at: at.clone() })
        })
        .await
    }

    pub fn write(&self, file: &File, mark: u32, is_last: bool) {
        let Opened { draft, handle, .. } = file.opened;
        let mut disk = self.run.machine.disk.borrow_mut();
        let bytes = disk.drafts.entry(draft).or_default();
        bytes.push(mark);
        trace!(self.world, "{} writes {bytes:?}", self.label());
        self.run.witness(&self.caller, |owners, by| owners.note_write(by, bytes));
        drop(disk);
        self.note_write(handle, is_last);
        self.run.with_drive(|drive, now| drive.wrote(now, handle, Some(self.caller.process)));
    }

    pub async fn lock(&self, file: &File) -> Result<(), Errno> {
        let Opened { node, draft, .. } = file.opened;
        let lock = |drive: &mut Drive, now| {
            drive.lock(now, node, Locker::Draft(draft), LockMode::Exclusive)
        };
        let result = self.call(lock).await;
        trace!(self.world, "{} locks: {result:?}", self.label());
        result
    }

    pub fn read_through(&self, file: &File) {
        let marks = self.run.machine.disk.borrow().drafts[&file.opened.draft].clone();
        self.run.witness(&self.caller, |owners, by| owners.note_load(by, &marks));
        self.run.with_drive(|drive, now| kernel::read_through(drive, now, file.opened.handle));
    }

    pub fn unlock(&self, file: &File) {
        trace!(self.world, "{} unlocks", self.label());
        self.run.with_drive(|drive, now| drive.unlock(now, file.opened.node));
    }

    /// Follows the snapshot of an `fsync` or a `close`.
    fn saved(&self, file: &File) -> (usize, Option<OpId>) {
        self.run.with_drive(|drive, now| {
            let shown = drive.lookup(now, file.at.folder, &file.at.name).ok();
            let shown = shown.and_then(|stat| self.shown(&stat));
            let save = self.note_flush(drive, file.opened.handle, shown.as_ref());
            self.peek(drive, now, &file.at);
            // After an `fsync` that lost, the name shows a colleague's version.
            let own = &self.run.machine.disk.borrow().drafts[&file.opened.draft];
            let version = shown.filter(|it| it.bytes == *own).map(|it| it.version);
            (save, version.filter(|it| !self.world.record.borrow().restored.contains(it)))
        })
    }

    pub async fn fsync(&self, file: &File) {
        trace!(self.world, "{} syncs", self.label());
        self.run.snapshot(self.run.with_drive(|drive, now| drive.sync(now, file.opened.handle)));
        let (save, _) = self.saved(file);
        self.durable().await;
        self.note_answer(save);
    }

    /// `noted` is called the moment that the save has been made, and before it can be sent.
    pub async fn close(&self, file: File, noted: impl FnOnce(&Closed)) -> Closed {
        let Opened { handle, draft, .. } = file.opened;
        self.flush(&file, false).await;
        let (save, version) = self.saved(&file);
        let writing = self.note_write(handle, true);
        let standing = self.note_close(&self.run.drive.borrow(), handle, false);
        let bytes = self.run.machine.disk.borrow().drafts[&draft].clone();
        let version = version.filter(|_| standing == Standing::InPlace);
        let is_shared = self.run.drafts.borrow()[&draft].openers > 1;
        let closed = Closed { bytes, version, writing, standing, is_shared };
        noted(&closed);
        self.release(file).await;
        self.note_answer(save);
        closed
    }

    /// Closes a file that the process has not finished with, or has not changed.
    pub async fn abandon(&self, file: File, killed: bool) {
        self.flush(&file, killed).await;
        self.note_close(&self.run.drive.borrow(), file.opened.handle, killed);
        if killed && self.run.is_being_written(file.opened.draft) {
            let bytes = self.run.machine.disk.borrow().drafts[&file.opened.draft].clone();
            let crossed = (self.run.machine.id, file.at.name.key(), bytes);
            self.world.record.borrow_mut().crossed.insert(crossed);
        }
        self.release(file).await;
    }

    async fn flush(&self, file: &File, killed: bool) {
        trace!(self.world, "{} closes, killed: {killed}", self.label());
        let closing = Closing::of(self.run.drive.borrow().judge(), file.opened.handle, true);
        let flush = kernel::close(closing, self.caller.process, killed).await;
        let ticket = self.run.with_drive(|drive, now| drive.flush(now, file.opened.handle, flush));
        self.run.snapshot(ticket);
    }

    /// It follows the answer to `close` on its own, as the kernel's does.
    async fn release(&self, file: File) {
        self.durable().await;
        self.run.spawn(|run| async move {
            run.world.pause_ms(0..3).await;
            run.snapshot(run.with_drive(|drive, now| drive.release(now, file.opened.handle)));
        });
    }

    /// Returns the removal's index in the record.
    pub async fn unlink(&self, at: &Location) -> Result<usize, Errno> {
        self.change(format_args!("unlinks {}", at.path), |drive, now| {
            let was = self.occupant(drive, now, at)?;
            drive.unlink(now, &self.caller, at.folder, &at.name)?;
            Ok(self.note_unlink(drive, at, &was))
        })
        .await
    }

    /// Returns the removal's index in the record.
    pub async fn rename(
        &self,
        from: &Location,
        to: &Location,
        motive: Motive,
    ) -> Result<usize, Errno> {
        let rename = |drive: &mut Drive, now| {
            let moved = self.occupant(drive, now, from)?;
            optional(self.lookup(drive, now, to))?;
            let replaced = optional(self.occupant(drive, now, to))?;
            let ends = [from, to].map(|at| (at.folder, &at.name));
            drive.rename(now, &self.caller, ends[0], ends[1], true)?;
            let arrived = self.occupant(drive, now, to).ok().and_then(|it| it.saved);
            let (from, onto) = ((from, &moved), (to, replaced.as_ref()));
            let noted = self.note_rename(drive, from, onto, arrived.as_ref(), &motive);
            self.peek(drive, now, to);
            Ok(noted)
        };
        let what = format_args!("renames {} to {}", from.path, to.path);
        let (removal, save) = self.change(what, rename).await?;
        save.into_iter().for_each(|save| self.note_answer(save));
        for last in self.world.record.borrow_mut().last_saves.values_mut() {
            last.respelling.take_if(|it| *it == removal);
        }
        Ok(removal)
    }

    pub async fn make_folder(&self, at: &Location) -> Result<(), Errno> {
        let make =
            |drive: &mut Drive, now| drive.make_folder(now, at.folder, &at.name, 0o755).map(drop);
        self.change(format_args!("makes {}", at.path), make).await
    }

    pub async fn remove_folder(&self, at: &Location) -> Result<(), Errno> {
        let remove = |drive: &mut Drive, now| {
            let folder = drive.lookup(now, at.folder, &at.name);
            drive.remove_folder(now, &self.caller, at.folder, &at.name)?;
            folder.map(|it| self.note_folder_removed(drive, it.node))
        };
        self.change(format_args!("removes {}", at.path), remove).await
    }

    /// As a `rushes` command would. `None` if no answer came.
    pub async fn request(&self, change: Change) -> Option<Outcome> {
        let ask = |drive: &mut Drive, now| {
            let id = drive.request(now, change.clone())?;
            drive.sign_request(now, id, &self.caller);
            self.witness_request(id, &change);
            Ok(id)
        };
        let id = self.call(ask).await.ok()?;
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
