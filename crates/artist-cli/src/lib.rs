//! The commands of a workstation: running it, and what artists ask of it.
//!
//! This crate parses and prints. The running workstation does the work, behind its control socket.

mod everyday;
mod node;
mod session;
mod settings;
mod show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Mount the drive, and run this workstation until it is stopped
    Mount(node::MountCommand),
    /// Run a machine that only holds and serves blocks for its office
    Peer(node::Node),
    #[command(flatten)]
    Everyday(everyday::Command),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Mount(mount) => mount.run(),
        Command::Peer(node) => node.run(None),
        Command::Everyday(command) => command.run(),
    }
}
