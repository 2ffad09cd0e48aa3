//! The `rushes lab` commands.

use std::path::PathBuf;

use anyhow::Result;

use crate::studio::{Lab, Spec, delay_line, hung_disk, temporary};
use crate::{bench, chaos, demo, fleet, load, pictures};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a studio, and leave it running
    Up {
        #[command(flatten)]
        lab: Folder,
        #[command(flatten)]
        spec: Box<Spec>,
        /// Print lab.json instead of a table
        #[arg(long)]
        json: bool,
    },
    /// End every process of a lab, and remove its mounts and namespaces
    Down(Folder),
    /// Kill nodes without warning
    Kill(Nodes),
    /// Kill only the process that does a node's work. A mount carries on in a new one
    Crash(Nodes),
    /// Shut nodes down cleanly
    Stop(Nodes),
    /// Freeze nodes
    Pause(Nodes),
    /// Wake frozen nodes
    Resume(Nodes),
    /// Start nodes again; a wiped one comes back as a replacement
    Start(Nodes),
    /// Kill nodes and erase their disks
    Wipe(Nodes),
    /// Silently drop nodes' traffic, or offices' uplinks
    Cut(Nodes),
    /// Undo `cut`
    Heal(Nodes),
    /// Watch a room read one sequence with one pull over its uplink, then explore the studio
    Demo(demo::Arguments),
    /// Break a studio at random under load, and check that it kept every promise
    Chaos(Box<chaos::Arguments>),
    /// Run the drive's rules in a simulator with seeded faults, and check each promise
    Sim(rushes_sim::Arguments),
    /// Measure the drive in a lab made for the purpose
    Bench(Box<bench::Arguments>),
    /// Make footage from real pictures, with a manifest, for `lab write` and `lab read`
    Footage(Box<pictures::Make>),
    /// Write seeded footage, or a copy of what `lab footage` made, into any folder
    Write(load::commands::Write),
    /// Read what `lab write` wrote, on any machine, checking every byte and timing it
    Read(load::commands::Read),
    /// Play a seeded room of people on any folder, each on a machine of their own
    #[command(subcommand)]
    Room(load::room::commands::Command),
    /// Run a studio's whole morning on separate machines, and show where its time went
    #[command(subcommand)]
    Fleet(Box<fleet::Command>),
    #[command(hide = true)]
    DelayLine(delay_line::Arguments),
    #[command(hide = true)]
    Hang(hung_disk::Arguments),
    #[command(hide = true)]
    Janitor(Folder),
    #[command(hide = true)]
    Notice(Folder),
    #[command(hide = true)]
    Program,
}

#[derive(clap::Args)]
pub struct Folder {
    /// The lab's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Nodes {
    #[command(flatten)]
    lab: Folder,
    /// Names from lab.json, such as hub-1, store-1 or soho-3; `cut` and `heal` also take offices
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

impl Nodes {
    fn apply(self, fault: impl FnOnce(&Lab, &[String]) -> Result<()>) -> Result<()> {
        fault(&Lab::open(&self.lab.dir)?, &self.names)
    }
}

pub fn run(command: Command) -> Result<()> {
    // A large lab holds a descriptor for each node.
    rushes_terminal::raise_open_file_limit()?;
    match command {
        Command::Up { lab, spec, json } => describe(&Lab::up(&lab.dir, &spec)?, json),
        // `up` may have died before it made anything, and a script cleans up regardless.
        Command::Down(lab) if !Lab::exists(&lab.dir) => {
            eprintln!("There is no lab in {}, so nothing to take down.", lab.dir.display());
            Ok(())
        }
        Command::Down(lab) => Lab::open(&lab.dir)?.down(),
        Command::Kill(nodes) => nodes.apply(Lab::kill),
        Command::Crash(nodes) => nodes.apply(Lab::crash),
        Command::Stop(nodes) => nodes.apply(Lab::stop),
        Command::Pause(nodes) => nodes.apply(Lab::pause),
        Command::Resume(nodes) => nodes.apply(Lab::resume),
        Command::Start(nodes) => nodes.apply(Lab::start),
        Command::Wipe(nodes) => nodes.apply(Lab::wipe),
        Command::Cut(nodes) => nodes.apply(Lab::cut),
        Command::Heal(nodes) => nodes.apply(Lab::heal),
        Command::Demo(arguments) => demo::run(arguments),
        Command::Chaos(arguments) => chaos::run(*arguments),
        Command::Sim(arguments) => rushes_sim::run(arguments),
        Command::Bench(arguments) => bench::run(*arguments),
        Command::Footage(arguments) => pictures::make(*arguments),
        Command::Write(arguments) => load::commands::write(arguments),
        Command::Read(arguments) => load::commands::read(arguments),
        Command::Room(command) => load::room::commands::run(command),
        Command::Fleet(command) => fleet::run(*command),
        Command::DelayLine(arguments) => delay_line::run(arguments),
        Command::Hang(arguments) => hung_disk::run(arguments),
        Command::Janitor(lab) => temporary::run_janitor(&lab.dir),
        Command::Notice(lab) => Lab::open(&lab.dir)?.notice_deaths(),
        Command::Program => load::program::serve(),
    }
}

fn describe(lab: &Lab, json: bool) -> Result<()> {
    let state = lab.state()?;
    if json {
        println!("{}", serde_json::to_string_pretty(&state)?);
        return Ok(());
    }
    println!("{} nodes are up; lab.json in {} lists them.", state.nodes.len(), lab.dir().display());
    for office in &state.offices {
        let workstations = lab.workstations(&office.name)?;
        if let Some(mount) = workstations.first().and_then(|first| first.mount.as_ref()) {
            let count = workstations.len();
            println!("  {}: {count} workstations, the first at {}", office.name, mount.display());
        }
    }
    println!("To end it: rushes lab down --dir {}", lab.dir().display());
    Ok(())
}
