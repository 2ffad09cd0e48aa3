//! The commands that set up a studio, run its hub and store, and manage who may use it.

mod admin;
mod bucket;
mod claiming;
mod collecting;
mod enrol;
mod hub;
mod measuring;
mod recovery;
mod replicas;
mod session;
mod store;
mod use_release;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a new studio, with this machine as its first hub replica
    Init(enrol::FirstReplica),
    /// Print a token with which a machine can join the studio
    Invite(enrol::Invite),
    /// Enrol this machine in a studio
    Join(enrol::Join),
    /// Run or recover a replica of the hub
    #[command(subcommand)]
    Hub(hub::HubCommand),
    /// Run the block store
    #[command(subcommand)]
    Store(store::StoreCommand),
    /// Manage the studio's machines, people and access
    Admin(admin::Admin),
    /// Have a hub replica or a store run a later release from its next start
    ///
    /// Do this on every replica and store, and then restart them together. Workstations follow by themselves.
    UseRelease(use_release::UseRelease),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let mut runtime = match command {
        Command::Hub(_) | Command::Store(_) => {
            rushes_terminal::raise_open_file_limit()?;
            tokio::runtime::Builder::new_multi_thread()
        }
        _ => tokio::runtime::Builder::new_current_thread(),
    };
    let runtime = runtime.enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Init(replica) => replica.found_studio(),
            Command::Invite(invite) => invite.run().await,
            Command::Join(join) => join.run().await,
            Command::Hub(hub) => hub.run().await,
            Command::Store(store) => store.run().await,
            Command::Admin(admin) => admin.run().await,
            Command::UseRelease(choice) => choice.run(),
        }
    });
    // A name lookup that is stuck must not hold up the exit.
    runtime.shutdown_background();
    // The command's own words would say that it was not done.
    result.map_err(|error| match error.downcast_ref() {
        Some(unknown @ rushes_hub_api::HubError::Unknown(_)) => unknown.clone().into(),
        _ => error,
    })
}
