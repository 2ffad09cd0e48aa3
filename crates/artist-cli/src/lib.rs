//! The commands of a workstation: running it, and what artists ask of it.
//!
//! This crate parses and prints. The running workstation does the work, behind its control socket.

mod changes;
mod doctor;
mod estimate;
mod everyday;
mod export;
mod hash_lists;
mod import;
mod live;
mod manual;
mod node;
mod own_disk;
mod resolve;
mod restart;
mod session;
mod settings;
mod show;
mod usage;

pub use export::count_unsent_saves;
pub use manual::Documentation;
pub use rushes_mount::{BACKINGS_COMMAND, ECHO_COMMAND, make_echoes, serve_backings};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Mount the drive, and run this workstation until it is stopped
    Mount(node::MountCommand),
    /// Run a machine that only holds and serves blocks for its office
    Peer(node::NodeFlags),
    #[command(flatten)]
    Everyday(everyday::Command),
    /// Hand the mount over to a new process. Programs only pause
    Restart(restart::Restart),
    /// Copy an existing tree into the drive, verifying every file. Run it again to resume
    Import(import::Import),
    /// Say how much of a folder the drive would store and send. Needs no mount
    Estimate(estimate::Estimate),
    /// Write a stopped workstation's unsent saves out as files, as after it was revoked
    ExportQueue(export::ExportQueue),
    /// Check this workstation's set-up, and name what is wrong
    Doctor(doctor::Doctor),
}

impl Command {
    pub fn runs_a_node(&self) -> bool {
        matches!(self, Self::Mount(_) | Self::Peer(_))
    }

    /// Whether it runs in a launcher's worker.
    pub fn is_launched(&self) -> bool {
        matches!(self, Self::Mount(mount) if mount.is_launched())
    }

    /// Checks what a mount needs in order to start. Other commands need nothing.
    pub fn rehearse(self) -> anyhow::Result<()> {
        if let Self::Mount(mount) = self { mount.rehearse() } else { Ok(()) }
    }
}

pub fn run(command: Command, launcher: Option<rushes_launcher::Link>) -> anyhow::Result<()> {
    match command {
        Command::Mount(mount) => mount.run(launcher),
        Command::Peer(node) => node.run(None),
        Command::Everyday(command) => command.run(),
        Command::Restart(restart) => restart.run(),
        Command::Import(import) => import.run(),
        Command::Estimate(estimate) => estimate.run(),
        Command::ExportQueue(export) => export.run(),
        Command::Doctor(doctor) => doctor.run(),
    }
}
