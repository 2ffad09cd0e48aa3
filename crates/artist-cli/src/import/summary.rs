//! What an import reports. `--json` prints it as it is, so field names are a public interface.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rushes_terminal::print_json;
use rushes_workstation::control::reports::count;
use serde::Serialize;

use super::rights::NotKept;
use crate::show;

pub const NOT_SHARED: &str = "a file of that name stays on its workstation (see `local-names`)";

pub const GONE: &str = "has gone from the source";

#[derive(Default, Serialize)]
pub struct Summary {
    pub imported: u64,
    pub imported_bytes: u64,
    pub already_there: u64,
    pub moved: u64,
    pub trashed: u64,
    /// Unchanged at the source, and edited in the drive.
    pub changed_in_drive: u64,
    /// Unchanged at the source, and deleted or moved in the drive. A folder stands for all under it.
    pub gone_from_drive: Vec<String>,
    /// Gone from the source, and no longer true of their folders. They count as trashed.
    pub trashed_markers: Vec<String>,
    pub not_trashed: Vec<NotTrashed>,
    pub not_kept: Vec<NotKept>,
    /// What was imported from this path before came from another folder.
    pub is_another_source: bool,
    /// Caches such as `.DS_Store`, which would never leave this workstation.
    pub left_out: Vec<String>,
    pub problems: Vec<Problem>,
}

#[derive(Serialize)]
pub struct Problem {
    pub path: String,
    pub reason: String,
}

/// A file that has gone from the source, or a folder there that lacks files which may not have gone.
#[derive(Serialize)]
pub struct NotTrashed {
    pub path: String,
    pub reason: &'static str,
    pub files: u64,
}

impl Summary {
    /// Fails if there was any problem.
    pub fn print(&self, is_json: bool) -> Result<()> {
        if is_json {
            print_json(self)?
        } else {
            show::say(self.lines())?
        };
        ensure!(
            self.problems.is_empty(),
            "{} not imported; see to them, and run the import again",
            count(self.problems.len() as u64, "item")
        );
        Ok(())
    }

    fn lines(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.not_kept.iter().map(NotKept::line));
        lines.extend(self.is_another_source.then(|| {
            "The source is another folder than was imported from this path before, or is not \
             mounted. What came from the earlier one is left alone."
                .into()
        }));
        lines.extend(self.left_out.iter().map(|path| format!("Left out: {path}: {NOT_SHARED}")));
        lines.extend(self.gone_from_drive.iter().map(|path| {
            format!("Not brought again: {path}: it has been deleted or moved in the drive")
        }));
        lines.extend(self.trashed_markers.iter().map(|path| {
            format!("Trashed: {path}, which {GONE}, as files that it stood for are being replaced")
        }));
        lines.extend(self.not_trashed.iter().map(|NotTrashed { path, reason, files }| {
            let of = if *reason == GONE { "".into() } else { count(*files, "file") + " of " };
            format!("Not trashed: {of}{path}, which {reason}; see --confirm-deletions")
        }));
        lines.extend(
            self.problems.iter().map(|p| format!("Not imported: {}: {}", p.path, p.reason)),
        );
        let mut total = format!(
            "Imported and verified {} ({}); {} already there",
            count(self.imported, "file"),
            ByteSize(self.imported_bytes),
            self.already_there
        );
        let others = [
            (self.moved, "moved"),
            (self.trashed, "trashed"),
            (self.changed_in_drive, "changed only in the drive"),
        ];
        total.extend(others.iter().filter(|it| it.0 > 0).map(|(n, what)| format!("; {n} {what}")));
        lines.push(total);
        lines
    }
}
