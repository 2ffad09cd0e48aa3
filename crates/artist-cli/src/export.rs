//! `rushes export-queue`: the saves that a machine can no longer send, as ordinary files.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use rushes_format::Role;
use rushes_hub_api::Enrolment;
use rushes_terminal::{DataFolder, print_json};
use rushes_workstation::control::reports::count;

use crate::settings::{Settings, at_home};
use crate::show;

#[derive(clap::Args)]
pub struct ExportQueue {
    /// A new or empty folder to write them into
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    #[command(flatten)]
    data: DataFolder,
    /// Where the cache is, if the drive was mounted with this flag
    #[arg(long, value_name = "DIR", value_parser = PathBufValueParser::new().try_map(at_home))]
    cache_folder: Option<PathBuf>,
    /// Also the committed saves that it remembers, for when the hub is gone
    // Gains the saves that only a lost hub recorded; there is no figure to measure. Off because a
    // living hub has them all. Turn it on when the hub cannot be restored. See
    // journal/bugs/H2-forgotten-commits.md.
    #[arg(long)]
    committed: bool,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

/// How many saves only this data folder has.
pub fn count_unsent_saves(data: &Path) -> Result<(usize, Option<String>)> {
    let settings = Settings::default().or_file_in(data)?;
    rushes_workstation::count_unsent_saves(&Enrolment::load(data)?, settings.drive)
}

impl ExportQueue {
    pub fn run(self) -> Result<()> {
        let enrolment = self.data.load(Role::Workstation)?;
        let settings = Settings { cache_folder: self.cache_folder, ..Settings::default() }
            .or_file_in(&enrolment.folder)?;
        let cache_folder = settings.cache_folder_or_default(&enrolment.folder)?;
        let export = rushes_workstation::export_queue(
            &enrolment,
            settings.drive,
            &cache_folder,
            &self.folder,
            self.committed,
        );
        let saves = tokio::runtime::Builder::new_current_thread().build()?.block_on(export)?;

        let incomplete = saves.iter().filter(|save| save.problem.is_some()).count() as u64;
        if self.json {
            print_json(&saves)?;
        } else {
            let lines = saves.iter().map(|save| match &save.problem {
                None => save.file.clone(),
                Some(problem) => format!("{}: {problem}", save.file),
            });
            show::say(lines.chain([format!("Exported {}", count(saves.len() as u64, "save"))]))?;
        }
        ensure!(
            incomplete == 0,
            "{} could not be exported whole; keep the data folder",
            count(incomplete, "save")
        );
        Ok(())
    }
}
