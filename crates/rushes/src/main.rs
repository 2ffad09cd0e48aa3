//! The one binary: every node and every command is a subcommand of it.

use std::process::ExitCode;

use clap::Parser;

/// A shared drive for film post-production.
#[derive(Parser)]
#[command(name = "rushes", version)]
enum Command {
    #[command(flatten)]
    Artist(rushes_artist_cli::Command),
    #[command(flatten)]
    Admin(rushes_admin_cli::Command),
    /// Run a whole studio on this machine, break it and measure it
    #[command(subcommand)]
    Lab(rushes_lab::Command),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Artist(command) => rushes_artist_cli::run(command),
        Command::Admin(command) => rushes_admin_cli::run(command),
        Command::Lab(command) => rushes_lab::run(command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("rushes: {error:#}");
            ExitCode::FAILURE
        }
    }
}
