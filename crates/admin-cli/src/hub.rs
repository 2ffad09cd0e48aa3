//! `rushes hub`.

use anyhow::Result;
use rushes_format::Role;
use rushes_hub::service::Hub;

use crate::node::{DataFolder, stop_signal};
use crate::recovery::RecoveryCommand;

#[derive(clap::Subcommand)]
pub enum HubCommand {
    /// Run this machine's replica until it is stopped
    Run(Run),
    #[command(flatten)]
    Recovery(RecoveryCommand),
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    data: DataFolder,
}

impl HubCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Run(run) => run.run().await,
            Self::Recovery(command) => command.run().await,
        }
    }
}

impl Run {
    async fn run(self) -> Result<()> {
        let stop = stop_signal()?;
        let enrolment = self.data.load(Role::Hub)?;
        let hub = Hub::start(enrolment.clone()).await?;
        tracing::info!(name = enrolment.member.name, listen = %enrolment.listen, "the replica is running");
        tokio::select! {
            () = stop => {}
            error = hub.replica.failed() => return Err(error),
        }
        hub.shutdown().await;
        Ok(())
    }
}
