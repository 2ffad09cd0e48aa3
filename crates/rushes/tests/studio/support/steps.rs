//! A save taken one call at a time, so that something can happen in the middle of it.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use libc::{O_CREAT, O_TRUNC, O_WRONLY};
use rushes_lab::load::save::{Step, beside, if_present};

use super::{Handle, Program, SaveStyle};

#[derive(Debug)]
enum Call {
    Open(PathBuf, i32),
    Write,
    Close,
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    /// The drive leaves out a backup that would be a conflict, so it may have gone already.
    RemoveBackup(PathBuf),
}

/// A program of its own that makes the calls of a save. In place it cuts nothing off,
/// so `content` must be no shorter than what is there.
pub struct SlowSave {
    pub program: Program,
    /// The file that takes the bytes: the saved one, or a temporary one beside it.
    pub written: PathBuf,
    content: &'static str,
    steps: VecDeque<Call>,
    handle: Option<Handle>,
}

impl SlowSave {
    pub fn new(program: Program, path: &Path, content: &'static str, style: SaveStyle) -> SlowSave {
        let temporary = beside(path, style.temporary_affixes());
        let write = |path: &Path, flags| {
            vec![Call::Open(path.into(), O_WRONLY | O_CREAT | flags), Call::Write, Call::Close]
        };
        let calls = |&step| match step {
            Step::Write { truncate } => write(path, if truncate { O_TRUNC } else { 0 }),
            Step::WriteTemporary => write(&temporary, O_TRUNC),
            Step::RenameOnto => vec![Call::Rename(temporary.clone(), path.into())],
            Step::RenameAway(suffix) => vec![Call::Rename(path.into(), beside(path, ("", suffix)))],
            Step::RemoveBackup(suffix) => vec![Call::RemoveBackup(beside(path, ("", suffix)))],
            Step::Unlink => vec![Call::Remove(path.into())],
        };
        let steps = style.steps().iter().flat_map(calls).collect();
        let is_indirect = style.steps().contains(&Step::WriteTemporary);
        let written = if is_indirect { temporary } else { path.into() };
        SlowSave { program, written, content, steps, handle: None }
    }

    /// As [`SlowSave::new`], taken as far as having written, with the file still open.
    #[track_caller]
    pub fn begun(program: Program, path: &Path, content: &'static str, style: SaveStyle) -> Self {
        let mut save = SlowSave::new(program, path, content, style);
        while !matches!(save.steps[0], Call::Close) {
            save.step().unwrap();
        }
        save
    }

    pub fn steps_left(&self) -> usize {
        self.steps.len()
    }

    pub fn step(&mut self) -> io::Result<()> {
        match self.steps.pop_front().expect("the save is over") {
            Call::Open(path, flags) => {
                self.program.open(path, flags).map(|handle| self.handle = Some(handle))
            }
            Call::Write => self.program.write(self.handle.unwrap(), self.content),
            Call::Close => self.program.close(self.handle.unwrap()),
            Call::Rename(from, to) => self.program.rename(from, to),
            Call::Remove(path) => self.program.remove(path),
            Call::RemoveBackup(path) => if_present(self.program.remove(path)),
        }
    }

    /// Stops at the first error.
    pub fn finish(mut self) -> io::Result<()> {
        (0..self.steps_left()).try_for_each(|_| self.step())
    }
}
