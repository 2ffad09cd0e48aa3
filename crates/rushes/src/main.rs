//! The one binary: every node and every command is a subcommand of it.

mod allocator;
mod dispatch;
mod exit;
mod observe;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use rushes_launcher::Link;
use tracing_subscriber::filter::LevelFilter;

/// A shared drive for film post-production.
#[derive(Parser)]
#[command(name = "rushes", version = &*rushes_release::version().leak())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    observation: observe::Observation,
}

#[derive(clap::Subcommand)]
#[expect(clippy::large_enum_variant, reason = "there is one, for the life of the process")]
enum Command {
    #[command(flatten)]
    Artist(rushes_artist_cli::Command),
    #[command(flatten)]
    Admin(rushes_admin_cli::Command),
    /// Share the drive over SMB, with each person as themselves
    Gateway(rushes_gateway::Command),
    /// Run a whole studio on this machine, break it and measure it
    #[command(subcommand)]
    Lab(rushes_lab::Command),
    #[command(flatten)]
    Documentation(rushes_artist_cli::Documentation),
    /// A mount starts this itself, to tell watchers of changes
    #[command(name = rushes_artist_cli::ECHO_COMMAND, hide = true)]
    Echo,
    /// systemd starts this for a mount that may not name backings itself
    #[command(name = rushes_artist_cli::BACKINGS_COMMAND, hide = true)]
    Backings,
    /// A mount starts this itself, so that no program hangs if it is killed
    #[command(name = rushes_launcher::ENDING_COMMAND, hide = true)]
    Ending,
}

fn main() -> ExitCode {
    exit::skip_destructors();
    match launch_or_run() {
        Ok(code) => code,
        Err(error) => {
            rushes_terminal::complain(&format!("rushes: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn launch_or_run() -> anyhow::Result<ExitCode> {
    if let Some(program) = dispatch::other_program() {
        return Err(rushes_release::exec(&program).into());
    }
    let arguments = Arguments::parse();
    if rushes_launcher::is_rehearsal()
        && let Command::Artist(command) = arguments.command
    {
        return command.rehearse().map(|()| ExitCode::SUCCESS);
    }
    let is_launched = matches!(&arguments.command, Command::Artist(it) if it.is_launched());
    let launcher = if is_launched { Link::take()? } else { None };
    if is_launched && launcher.is_none() {
        arguments.observation.start_logs(LevelFilter::INFO)?;
        return rushes_launcher::launch(dispatch::other_program);
    }
    run(arguments, launcher).map(|()| ExitCode::SUCCESS)
}

fn run(arguments: Arguments, launcher: Option<Link>) -> anyhow::Result<()> {
    match arguments.command {
        Command::Artist(_) | Command::Admin(rushes_admin_cli::Command::Store(_)) => {
            allocator::suit_blocks();
        }
        Command::Admin(rushes_admin_cli::Command::Hub(_))
        | Command::Lab(rushes_lab::Command::Bench(_)) => allocator::suit_small_records(),
        // It has its mount's environment, and must not serve metrics at the same address.
        Command::Echo => return rushes_artist_cli::make_echoes(),
        Command::Backings => return rushes_artist_cli::serve_backings(),
        Command::Ending => {
            rushes_launcher::end_dead_mount();
            return Ok(());
        }
        _ => {}
    }
    // Other commands print what they have found, and a node's news would clutter that.
    let is_quiet = match &arguments.command {
        Command::Artist(command) => !command.runs_a_node(),
        Command::Admin(command) => matches!(command, rushes_admin_cli::Command::Admin(_)),
        Command::Gateway(command) => !command.runs_a_node(),
        _ => false,
    };
    arguments.observation.start(if is_quiet { LevelFilter::WARN } else { LevelFilter::INFO })?;
    match arguments.command {
        Command::Artist(command) => rushes_artist_cli::run(command, launcher),
        Command::Admin(command) => rushes_admin_cli::run(command),
        Command::Gateway(command) => command.run(),
        Command::Lab(command) => rushes_lab::run(command),
        Command::Echo | Command::Backings | Command::Ending => unreachable!("it has been run"),
        Command::Documentation(command) => command.run(Arguments::command()),
    }
}
