//! The mount's half: system calls by path, and the ways in which programs save.

use std::sync::atomic::{AtomicU32, Ordering};

use rushes_drive::*;
use rushes_ledger::{AttributePatch, Name};
use rushes_save_styles::{SaveStyle, Step};

use super::{Reads, Station, path};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    InPlace,
    Truncate,
    Rsync,
    /// As `Rsync`, under a name that is on no list, and slowly enough for it to be committed.
    SlowRename,
    Vim,
    Blender,
    Tar,
}

impl Style {
    pub const ALL: [Self; 7] = [
        Self::InPlace,
        Self::Truncate,
        Self::Rsync,
        Self::SlowRename,
        Self::Vim,
        Self::Blender,
        Self::Tar,
    ];

    fn shape(self) -> SaveStyle {
        match self {
            Self::InPlace => SaveStyle::InPlace,
            Self::Truncate => SaveStyle::Truncate,
            Self::Rsync | Self::SlowRename => SaveStyle::RenameOver,
            Self::Vim => SaveStyle::RenameAwayAndCreate,
            Self::Blender => SaveStyle::RenameAwayAndOnto,
            Self::Tar => SaveStyle::UnlinkAndCreate,
        }
    }
}

/// A new process of the workstation's user.
pub fn process() -> Caller {
    static LAST_PID: AtomicU32 = AtomicU32::new(0);
    let pid = LAST_PID.fetch_add(1, Ordering::Relaxed) + 1;
    let process = ProcessId { pid, started: pid.into() };
    Caller { uid: 1000, process, program: "editor".into(), ..Caller::default() }
}

pub fn shell() -> Caller {
    Caller { program: "bash".into(), ..process() }
}

impl Station {
    pub fn judge<T>(&mut self, call: impl FnOnce(&mut rushes_programs::Judge, Now) -> T) -> T {
        let now = self.now();
        call(self.drive.judge_mut(), now)
    }

    pub fn stat(&mut self, text: &str) -> Result<Stat, Errno> {
        self.call(|drive, now| drive.locate(now, &path(text)))
    }

    /// A lookup on a program's behalf, such as the kernel makes before it creates or renames.
    pub fn look(&mut self, caller: &Caller, text: &str) -> Result<Stat, Errno> {
        let (folder, name) = self.split(text)?;
        self.stat(text)
            .inspect_err(|_| self.judge(|it, now| it.note_missing(now, caller, folder, &name)))
    }

    fn split(&mut self, text: &str) -> Result<(NodeId, Name), Errno> {
        let (folder, name) = text.rsplit_once('/').unwrap_or(("", text));
        Ok((self.stat(folder)?.node, Name::new(name).unwrap()))
    }

    pub fn list(&mut self, text: &str) -> Result<Vec<String>, Errno> {
        let folder = self.stat(text)?.node;
        let listed = self.call(|drive, now| drive.list(now, folder, None, usize::MAX))?;
        Ok(listed.iter().map(|it| it.stat.name.to_string()).collect())
    }

    pub fn names(&mut self, text: &str) -> Vec<String> {
        self.list(text).unwrap()
    }

    /// What each side file in a folder holds.
    pub fn sides(&mut self, folder: &str) -> Vec<String> {
        let sides = self.names(folder).into_iter().filter(|name| name.contains("(conflict, "));
        sides.map(|name| self.read(&process(), &format!("{folder}/{name}"))).collect()
    }

    pub fn read(&mut self, caller: &Caller, text: &str) -> String {
        let stat = self.stat(text).unwrap_or_else(|errno| panic!("{text}: {errno:?}"));
        if let Some(draft) = stat.draft.filter(|it| self.drive.sees_draft(caller.process, *it)) {
            return self.disk.drafts[&draft].clone();
        }
        let saved = stat.saved.unwrap();
        self.judge(|it, now| it.open_read(now, caller, stat.node, saved.version));
        self.text(&saved.content)
    }

    /// Reads without leaving a trace in the bases.
    pub fn peek(&mut self, text: &str) -> String {
        self.read(&Caller { program: "tumblerd".into(), ..process() }, text)
    }

    /// `open` with `O_CREAT`.
    pub fn open(&mut self, caller: &Caller, text: &str, flags: OpenFlags) -> Result<Opened, Errno> {
        self.between_calls();
        let (folder, name) = self.split(text)?;
        let opened = match self.look(caller, text) {
            Ok(stat) => self.call(|drive, now| drive.open_write(now, caller, stat.node, flags)),
            Err(_) => self.call(|drive, now| {
                let opened = drive.create(now, caller, folder, &name, 0o644)?;
                (flags.append && !flags.truncate).then(|| drive.note_appending(now, opened.handle));
                Ok(opened)
            }),
        }?;
        if let Some(content) = &opened.starts_as {
            self.disk.drafts.insert(opened.draft, self.text(content));
        } else if flags.truncate {
            self.disk.drafts.insert(opened.draft, String::new());
        }
        self.writers.insert(opened.handle);
        Ok(opened)
    }

    /// A restart gives a draft a new id.
    fn draft_of(&self, opened: &Opened) -> DraftId {
        self.drive.draft_of_writer(opened.handle).unwrap_or(opened.draft)
    }

    pub fn text_of(&self, opened: &Opened) -> String {
        self.disk.drafts[&self.draft_of(opened)].clone()
    }

    /// `flock` with `LOCK_EX` and `LOCK_NB`.
    pub fn lock_open(&mut self, caller: &Caller, opened: &Opened) -> Result<(), Errno> {
        let (node, seen) = (opened.node, Locker::Draft(self.draft_of(opened)));
        if self.locked.contains_key(&node) {
            return Err(Errno::Locked);
        }
        let (mode, takers) = (rushes_ledger::LockMode::Exclusive, vec![caller.process]);
        self.run();
        let answer = match self.drive.lock_awaits_saves(node) && self.drive.can_commit() {
            true => Err(Errno::Locked),
            false => self.call(|drive, now| drive.lock_for(now, node, seen, mode, takers.clone())),
        };
        match answer {
            Ok(()) => _ = self.locked.insert(node, caller.process),
            Err(_) => self.unlock_open(opened),
        }
        answer
    }

    pub fn unlock_open(&mut self, opened: &Opened) {
        self.locked.remove(&opened.node);
        self.drive.unlock(self.now(), opened.node);
    }

    pub fn open_empty(&mut self, caller: &Caller, text: &str) -> Result<Opened, Errno> {
        self.open(caller, text, OpenFlags { truncate: true, append: false })
    }

    /// Makes `content` the draft's whole content.
    pub fn put(&mut self, opened: &Opened, content: &str) {
        self.between_calls();
        self.disk.drafts.insert(self.draft_of(opened), content.into());
        self.drive.wrote(self.now(), opened.handle, None);
    }

    pub fn flush(&mut self, caller: &Caller, opened: &Opened, killed: bool) {
        self.between_calls();
        let flush = super::flush_by(caller.process, killed);
        let ticket = self.drive.flush(self.now(), opened.handle, flush);
        self.snapshot(ticket);
    }

    pub fn fsync(&mut self, opened: &Opened) {
        self.between_calls();
        let ticket = self.drive.sync(self.now(), opened.handle);
        self.snapshot(ticket);
    }

    pub fn release(&mut self, opened: &Opened) {
        self.between_calls();
        self.writers.remove(&opened.handle);
        let ticket = self.drive.release(self.now(), opened.handle);
        self.snapshot(ticket);
    }

    pub fn close(&mut self, caller: &Caller, opened: &Opened) {
        self.flush(caller, opened, false);
        self.release(opened);
    }

    pub fn kill(&mut self, caller: &Caller, opened: &Opened) {
        self.flush(caller, opened, true);
        self.release(opened);
    }

    pub fn write(&mut self, caller: &Caller, text: &str, content: &str) {
        self.save(caller, text, content, Style::Truncate).unwrap();
    }

    /// The workstation runs between the steps, as it would.
    pub fn save(
        &mut self,
        caller: &Caller,
        text: &str,
        content: &str,
        style: Style,
    ) -> Result<(), Errno> {
        let (folder, name) = text.rsplit_once('/').unwrap_or(("", text));
        let beside = |(prefix, suffix): (&str, &str)| format!("{folder}/{prefix}{name}{suffix}");
        let temporary = match style {
            Style::Rsync => beside((".", ".Xy12zQ")),
            Style::SlowRename => beside(("", &format!("-{}", caller.process.pid))),
            _ => beside(style.shape().temporary_affixes()),
        };
        let exists = self.stat(text).is_ok();
        let write = |station: &mut Self, target: &str, truncate| {
            station.run();
            let opened = station.open(caller, target, OpenFlags { truncate, append: false })?;
            station.put(&opened, content);
            if style == Style::Vim {
                station.fsync(&opened);
            }
            station.close(caller, &opened);
            station.run();
            Ok::<_, Errno>(())
        };
        for &step in style.shape().steps() {
            match step {
                Step::Write { truncate } => write(self, text, truncate)?,
                Step::WriteTemporary => write(self, &temporary, true)?,
                Step::RenameOnto => self.rename(caller, &temporary, text)?,
                _ if !exists => {}
                Step::RenameAway(suffix) if style == Style::Blender => {
                    let backup = beside(("", suffix));
                    if self.stat(&backup).is_ok() {
                        self.unlink_as(caller, &backup)?;
                    }
                    self.rename(caller, text, &backup)?;
                    self.run();
                }
                Step::RenameAway(suffix) => self.rename(caller, text, &beside(("", suffix)))?,
                Step::RemoveBackup(suffix) => self.unlink_as(caller, &beside(("", suffix)))?,
                Step::Unlink => self.unlink_as(caller, text)?,
            }
        }
        self.run();
        Ok(())
    }

    pub fn rename(&mut self, caller: &Caller, from: &str, to: &str) -> Result<(), Errno> {
        self.between_calls();
        _ = self.look(caller, to);
        let (from, to) = (self.split(from)?, self.split(to)?);
        self.call(|drive, now| drive.rename(now, caller, (from.0, &from.1), (to.0, &to.1), true))
    }

    pub fn unlink(&mut self, text: &str) -> Result<(), Errno> {
        self.unlink_as(&process(), text)
    }

    pub fn unlink_as(&mut self, caller: &Caller, text: &str) -> Result<(), Errno> {
        self.between_calls();
        let (folder, name) = self.split(text)?;
        self.call(|drive, now| drive.unlink(now, caller, folder, &name))
    }

    pub fn mkdir(&mut self, text: &str) -> Result<Stat, Errno> {
        let (folder, name) = self.split(text)?;
        self.call(|drive, now| drive.make_folder(now, folder, &name, 0o755))
    }

    pub fn rmdir(&mut self, text: &str) -> Result<(), Errno> {
        let (folder, name) = self.split(text)?;
        self.call(|drive, now| drive.remove_folder(now, &Caller::default(), folder, &name))
    }

    pub fn symlink(&mut self, text: &str, target: &str) -> Result<Stat, Errno> {
        self.symlink_as(&process(), text, target)
    }

    pub fn symlink_as(&mut self, by: &Caller, text: &str, target: &str) -> Result<Stat, Errno> {
        let (folder, name) = self.split(text)?;
        self.call(|drive, now| drive.symlink(now, by, folder, &name, target.as_bytes()))
    }

    pub fn set(&mut self, text: &str, patch: AttributePatch) -> Result<(), Errno> {
        let node = self.stat(text)?.node;
        self.call(|drive, now| drive.set_attributes(now, node, None, &patch))
    }
}
