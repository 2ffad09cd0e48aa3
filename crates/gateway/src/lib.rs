//! `rushes gateway`: the drive over SMB, with a workstation for each person.
//!
//! It runs Samba, this machine's own workstation as the peer that caches for everyone, and one
//! mount a person. Those are ordinary workstations, so no rule about saves or access is here.

mod folder;
mod page;
mod people;
mod person;
mod running;
mod samba;
mod service;
mod tool;

use anyhow::{Result, ensure};

use crate::folder::Folder;

#[derive(clap::Args)]
pub struct Command {
    #[command(subcommand)]
    verb: Verb,
    /// The data folder of this machine's own workstation [default: root's]
    #[arg(long, global = true, env = "RUSHES_DATA", value_name = "DIR")]
    data: Option<std::path::PathBuf>,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Share the drive until stopped
    Run(running::Run),
    /// Give someone a login, and a workstation of their own
    Add(people::Add),
    /// Give someone a new password, and end their sessions
    Password(people::Login),
    /// Take someone's login and workstation away. Unsent saves are kept
    Remove {
        /// Their login
        name: person::Name,
    },
    /// Show each person, and the state of their workstation
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

impl Command {
    pub fn runs_a_node(&self) -> bool {
        matches!(self.verb, Verb::Run(_))
    }

    pub fn run(self) -> Result<()> {
        ensure!(nix::unistd::geteuid().is_root(), "Samba needs root; run this with sudo");
        let folder = Folder::of(self.data.as_deref())?;
        // Children are told when the thread that started them ends, so that must be the main one.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(async {
            match self.verb {
                Verb::Run(run) => run.run(&folder).await,
                Verb::Add(add) => add.run(&folder).await,
                Verb::Password(login) => login.change_password(&folder).await,
                Verb::Remove { name } => people::remove(&folder, &name).await,
                Verb::List { json } => people::list(&folder, json).await,
            }
        });
        // A name lookup that is stuck must not hold up the exit.
        runtime.shutdown_background();
        result
    }
}
