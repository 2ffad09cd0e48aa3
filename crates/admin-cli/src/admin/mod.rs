//! `rushes admin`.

mod access;
mod audit;
mod let_go;
mod machines;
mod output;
mod project;
mod purge;
mod quota;
mod reservations;
mod retention;
mod status;
mod verify;

use std::path::PathBuf;

use anyhow::Result;
use rushes_ledger::DrivePath;

pub(crate) use self::machines::describe_invitation;
use self::output::Output;
use crate::enrol::{Addresses, readdress};
use crate::session::{Session, load_any_enrolment, parse_drive_path};

#[derive(clap::Args)]
pub struct Admin {
    /// A hub's data folder, or an admin's workstation's [default: this account's]
    #[arg(long, env = "RUSHES_DATA", value_name = "DIR", global = true)]
    data: Option<PathBuf>,
    /// Report in JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Show the hub's leader and replicas, and what it is waiting for
    Status,
    /// List the enrolled machines
    Machines {
        /// List the ephemeral nodes that have left or expired instead
        #[arg(long)]
        departed: bool,
    },
    /// Shut a machine out for good. The hub, the store and its peers all refuse it
    ///
    /// With the bucket away it takes effect at once, but exits non-zero: a restore would undo it.
    Revoke {
        /// Its name in `rushes admin machines`, or its id there with `--json`
        machine: String,
    },
    /// Change where this workstation or store listens, or is dialled
    Readdress(Addresses),
    /// List the invitations that can still be used
    Invitations,
    /// Withdraw an invitation
    Uninvite {
        /// Its token, or its id in `rushes admin invitations`
        invitation: String,
    },
    /// List people and their access
    Users,
    /// Change someone's rights across the studio
    User(access::SetUser),
    /// Set someone's access to a project
    Grant(access::Grant),
    /// Print a code that signs one browser in to the console, with your rights
    SignIn(access::SignIn),
    /// List the active reservations
    Reservations,
    /// End someone's reservation. Saves still to come under it become conflicts
    ///
    /// It also frees the name of a lock file that an absent workstation made with the bucket away.
    Break {
        /// The reserved path, from the top of the drive
        #[arg(value_parser = parse_drive_path)]
        path: DrivePath,
    },
    /// After a restore or an override, grant reservations though some workstations have not been online
    ///
    /// One of those may hold a reservation that the hub has lost. Its saves under that become conflicts.
    AllowReservations,
    /// Print who did what, oldest first
    Audit(audit::Audit),
    /// Show or set whether a project is case-sensitive, and what a hard link does in it
    Project(project::Project),
    /// Show, preview or set how long a project keeps old versions and deleted files
    Retain(retention::Retain),
    /// Show, preview or set how much a project may hold
    Quota(quota::Quota),
    /// Expire what is past its retention and delete its blocks now, as a store does daily
    Collect(retention::Collect),
    /// Destroy a deleted project and all its history, in a week or at once
    Purge(purge::Purge),
    /// Stop keeping old versions, or one purge's blocks, for a workstation that will not come back
    LetGo(let_go::LetGo),
    /// Have the store read and check every block of every version
    Verify {
        /// From the top of the drive
        #[arg(value_parser = parse_drive_path, default_value = "/")]
        path: DrivePath,
        /// Go on from where the last verify of this path was stopped
        #[arg(long)]
        resume: bool,
    },
}

impl Admin {
    pub async fn run(self) -> Result<()> {
        let (folder, output) = (self.data.as_deref(), Output { json: self.json });
        let session = Session::open(folder);
        match self.task {
            Task::Status => status::show(folder, output).await,
            Task::Machines { departed: true } => {
                machines::list_departed(&session.await?, output).await
            }
            Task::Machines { departed: false } => machines::list(&session.await?, output).await,
            Task::Revoke { machine } => machines::revoke(&session.await?, &machine).await,
            Task::Readdress(addresses) => readdress(load_any_enrolment(folder)?, &addresses).await,
            Task::Invitations => machines::list_invitations(&session.await?, output).await,
            Task::Uninvite { invitation } => machines::uninvite(&session.await?, &invitation).await,
            Task::Users => access::list(&session.await?, output).await,
            Task::User(user) => user.run(&session.await?).await,
            Task::Grant(grant) => grant.run(&session.await?).await,
            Task::SignIn(sign_in) => sign_in.run(&session.await?).await,
            Task::Reservations => reservations::list(&session.await?, output).await,
            Task::Break { path } => reservations::end(&session.await?, &path).await,
            Task::AllowReservations => reservations::allow(&session.await?).await,
            Task::Audit(audit) => audit.run(&session.await?, output).await,
            Task::Project(project) => project.run(&session.await?, output).await,
            Task::Retain(retain) => retain.run(&session.await?, output).await,
            Task::Quota(quota) => quota.run(&session.await?, output).await,
            Task::Collect(collect) => collect.run(&session.await?, output).await,
            Task::Purge(purge) => purge.run(&session.await?, output).await,
            Task::LetGo(let_go) => let_go.run(&session.await?).await,
            Task::Verify { path, resume } => {
                verify::run(&session.await?, &path, resume, output).await
            }
        }
    }
}
