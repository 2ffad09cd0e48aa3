//! A save taken one call at a time, so that something can happen in the middle of it.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use libc::{O_CREAT, O_TRUNC, O_WRONLY};

use super::{Handle, Program, SaveStyle};

#[derive(Debug)]
enum Step {
    Open(PathBuf, i32),
    Write,
    Close,
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    /// The drive leaves out a backup that would be a conflict, so it may have gone already.
    RemoveBackup(PathBuf),
}

/// A program of its own that makes the calls of [`SaveStyle::save`]. In place it cuts nothing off,
/// so `content` must be no shorter than what is there.
pub struct SlowSave {
    pub program: Program,
    /// The file that takes the bytes: the saved one, or a temporary one beside it.
    pub written: PathBuf,
    content: &'static str,
    steps: VecDeque<Step>,
    handle: Option<Handle>,
}

impl SlowSave {
    pub fn new(program: Program, path: &Path, content: &'static str, style: SaveStyle) -> SlowSave {
        let name = path.file_name().unwrap().display();
        let beside = |prefix, suffix| path.with_file_name(format!("{prefix}{name}{suffix}"));
        let (before, written, after) = match style {
            SaveStyle::InPlace | SaveStyle::Truncate => (vec![], path.into(), vec![]),
            SaveStyle::RenameOver => {
                (vec![], beside(".", ".tmp"), vec![Step::Rename(beside(".", ".tmp"), path.into())])
            }
            SaveStyle::RenameAwayAndCreate => (
                vec![Step::Rename(path.into(), beside("", "~"))],
                path.into(),
                vec![Step::RemoveBackup(beside("", "~"))],
            ),
            SaveStyle::RenameAwayAndOnto => {
                let away = Step::Rename(path.into(), beside("", "1"));
                (vec![], beside("", "@"), vec![away, Step::Rename(beside("", "@"), path.into())])
            }
            SaveStyle::UnlinkAndCreate => (vec![Step::Remove(path.into())], path.into(), vec![]),
        };
        let flags = O_WRONLY | O_CREAT | if style == SaveStyle::InPlace { 0 } else { O_TRUNC };
        let writing = [Step::Open(written.clone(), flags), Step::Write, Step::Close];
        let steps = before.into_iter().chain(writing).chain(after).collect();
        SlowSave { program, written, content, steps, handle: None }
    }

    /// As [`SlowSave::new`], taken as far as having written, with the file still open.
    #[track_caller]
    pub fn begun(program: Program, path: &Path, content: &'static str, style: SaveStyle) -> Self {
        let mut save = SlowSave::new(program, path, content, style);
        while !matches!(save.steps[0], Step::Close) {
            save.step().unwrap();
        }
        save
    }

    pub fn steps_left(&self) -> usize {
        self.steps.len()
    }

    pub fn step(&mut self) -> io::Result<()> {
        match self.steps.pop_front().expect("the save is over") {
            Step::Open(path, flags) => {
                self.program.open(path, flags).map(|handle| self.handle = Some(handle))
            }
            Step::Write => self.program.write(self.handle.unwrap(), self.content),
            Step::Close => self.program.close(self.handle.unwrap()),
            Step::Rename(from, to) => self.program.rename(from, to),
            Step::Remove(path) => self.program.remove(path),
            Step::RemoveBackup(path) => match self.program.remove(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            },
        }
    }

    /// Stops at the first error.
    pub fn finish(mut self) -> io::Result<()> {
        (0..self.steps_left()).try_for_each(|_| self.step())
    }
}
