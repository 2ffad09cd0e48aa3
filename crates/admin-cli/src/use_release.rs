//! `rushes use-release`: which release a node runs from its next start.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rushes_format::Role;
use rushes_hub_api::{Enrolment, default_data_folder};
use rushes_terminal::say;

#[derive(clap::Args)]
pub struct UseRelease {
    /// An installed release, such as 2. The folder is converted at that start, and cannot go back
    release: u32,
    /// The node's data folder [default: this account's hub replica's]
    #[arg(long, env = "RUSHES_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
}

impl UseRelease {
    pub fn run(self) -> Result<()> {
        let (release, data) =
            (self.release, self.data.map_or_else(|| default_data_folder(Role::Hub), Ok)?);
        let name = Enrolment::load(&data)?.member.name;
        ensure!(
            rushes_release::installed().contains(&release),
            "release {release} is not installed; install the package rushes-{release}"
        );
        let named = rushes_release::named_by(&data)?.unwrap_or(release);
        ensure!(named <= release, "{name} has been given release {named}, and cannot go back");
        rushes_release::name(&data, release)
            .with_context(|| format!("cannot write in {}", data.display()))?;
        say!("{name} runs release {release} from its next start.")?;
        Ok(())
    }
}
