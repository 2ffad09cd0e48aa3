//! `rushes hub`.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rushes_console::{Console, Settings, TlsFiles};
use rushes_format::Role;
use rushes_hub::service::Hub;
use rushes_hub_api::Enrolment;
use rushes_terminal::{DataFolder, stop_signal};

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
    /// Serve the web console here. Any address but a loopback one needs a certificate
    // Gains the studio's state in a browser; there is no figure to measure. Off because it opens a
    // port, which needs a certificate beyond loopback. Turn it on where people should see that
    // state without a terminal. See journal/console.md.
    #[arg(long, env = "RUSHES_CONSOLE", value_name = "IP:PORT")]
    console: Option<SocketAddr>,
    /// The console's HTTPS certificate chain, in PEM
    #[arg(long, env = "RUSHES_CONSOLE_CERTIFICATE", value_name = "FILE")]
    #[arg(requires_all = ["console", "console_key"])]
    console_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, env = "RUSHES_CONSOLE_KEY", value_name = "FILE", requires = "console_certificate")]
    console_key: Option<PathBuf>,
    /// How long a browser stays signed in to the console
    #[arg(long, env = "RUSHES_CONSOLE_SESSION", value_name = "TIME", default_value = "12h")]
    #[arg(value_parser = rushes_terminal::typed::duration)]
    console_session: Duration,
}

impl HubCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Run(run) => run.run().await,
            Self::Recovery(command) => command.run().await,
        }
    }
}

/// Replaces this process, so that nothing of the replica's former state stays in memory.
fn start_again() -> Result<()> {
    let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot restart this replica; start it again")
}

impl Run {
    async fn run(self) -> Result<()> {
        let stop = stop_signal()?;
        let console = self.console_settings().await?;
        let enrolment = self.data.load(Role::Hub)?;
        rushes_hub_api::release::require_own(&enrolment).await.map_err(anyhow::Error::msg)?;
        let hub = Hub::start(enrolment.clone()).await?;
        tracing::info!(name = enrolment.member.name, listen = %enrolment.listen, "the replica is running");
        let _console = start_console(console, &enrolment, &hub).await?;
        tokio::select! {
            () = stop => {}
            error = hub.replica.failed() => return Err(error),
            () = hub.replica.needs_restart() => return start_again(),
        }
        hub.shutdown().await;
        Ok(())
    }

    async fn console_settings(&self) -> Result<Option<Settings>> {
        let Some(listen) = self.console else { return Ok(None) };
        let files = self.console_certificate.clone().zip(self.console_key.clone());
        let tls = files.map(|(certificate, key)| TlsFiles { certificate, key });
        Settings::check(listen, tls, self.console_session).await.map(Some)
    }
}

async fn start_console(
    settings: Option<Settings>,
    enrolment: &Enrolment,
    hub: &Hub,
) -> Result<Option<Console>> {
    let Some(settings) = settings else { return Ok(None) };
    let console = Console::start(settings, hub.client.clone(), enrolment.clone()).await?;
    tracing::info!("the console is at {}; `rushes admin sign-in` gives a code", console.url());
    Ok(Some(console))
}
