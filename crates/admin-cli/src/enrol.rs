//! `rushes init`, `invite` and `join`: how machines come to belong to a studio.

use std::io::Read;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rushes_artist_cli::count_unsent_saves;
use rushes_format::Role;
use rushes_hub_api::join::{JoinError, Settings, join, join_for};
use rushes_hub_api::{Enrolment, InvitationSecret, Token, default_port};
use rushes_ledger::{Action, Invitation, Member, Time};
use rushes_terminal::{DataFolder, print_json, say};

use crate::admin::describe_invitation;
use crate::session::Session;

/// More than any token, so that piping in the wrong file fails at once.
const MAX_PIPED_TOKEN_BYTES: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct Addresses {
    /// Where to listen [default: every interface; port 7700 for a hub, 7701 for a store, 7702 for
    /// a workstation]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where other machines should dial this one, if not at the address that it would work out
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise: Option<String>,
}

impl Addresses {
    fn resolve(&self, role: Role) -> Result<(SocketAddr, Option<String>)> {
        let listen = self.listen.unwrap_or((Ipv4Addr::UNSPECIFIED, default_port(role)).into());
        ensure!(listen.port() != 0, "--listen needs a fixed port, so that others can find it");
        let advertise = self.advertise.as_deref().map(|text| host_and_port(text, listen.port()));
        Ok((listen, advertise.transpose()?))
    }

    /// Where a hub's first replica listens, and where it is dialled. It has no hub to face yet.
    pub fn of_hub(&self) -> Result<(SocketAddr, String)> {
        let (listen, advertise) = self.resolve(Role::Hub)?;
        let address = match advertise {
            Some(address) => address,
            None if listen.ip().is_unspecified() => host_and_port(&host_name()?, listen.port())?,
            None => listen.to_string(),
        };
        Ok((listen, address))
    }
}

fn host_and_port(text: &str, default_port: u16) -> Result<String> {
    let text = text.trim();
    let address = match text.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        Ok(ip) => format!("[{ip}]:{default_port}"),
        Err(_) if text.contains(':') => text.to_owned(),
        Err(_) => format!("{text}:{default_port}"),
    };
    let is_host_name = |host: &str| {
        !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
    };
    let is_dialable = match address.parse::<SocketAddr>() {
        Ok(socket) => !socket.ip().is_unspecified() && socket.port() != 0,
        Err(_) => address.rsplit_once(':').is_some_and(|(host, port)| {
            is_host_name(host) && port.parse::<std::num::NonZeroU16>().is_ok()
        }),
    };
    ensure!(
        is_dialable,
        "--advertise {text:?} cannot be dialled; write it as hub.example.com:7700"
    );
    Ok(address)
}

fn host_name() -> Result<String> {
    Ok(nix::unistd::gethostname()?.to_string_lossy().into_owned())
}

/// A hub's first replica, for a new studio or a restored one.
#[derive(clap::Args)]
pub struct FirstReplica {
    #[command(flatten)]
    pub data: DataFolder,
    /// This replica's name
    #[arg(long, default_value = "hub-1")]
    pub name: String,
    #[command(flatten)]
    pub addresses: Addresses,
}

impl FirstReplica {
    pub fn found_studio(self) -> Result<()> {
        let folder = self.data.path(Role::Hub)?;
        let (listen, address) = self.addresses.of_hub()?;
        rushes_hub::service::found_studio(&folder, &self.name, listen, &address)
            .context("cannot start a new studio")?;
        say!("Started a new studio in {}.", folder.display())?;
        say!("Every machine must be able to reach {} at {address}.", self.name)?;
        let recovery = with_data("rushes hub recovery-key", &self.data);
        say!("Keep a copy of the recovery key off this machine: {recovery}")?;
        say!("Next: {}", with_data("rushes hub run", &self.data))?;
        Ok(())
    }
}

fn with_data(command: &str, data: &DataFolder) -> String {
    match &data.data {
        Some(folder) => format!("{command} --data {folder:?}"),
        None => command.into(),
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RoleName {
    Workstation,
    Hub,
    Store,
}

#[derive(clap::Args)]
pub struct Invite {
    /// A hub's data folder, or an admin's workstation's [default: this account's]
    #[arg(long, env = "RUSHES_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    /// What the machine will be
    #[arg(long, value_enum, ignore_case = true, default_value = "workstation")]
    role: RoleName,
    /// A workstation's office. Machines of one office feed each other. For a store, the office that
    /// uses it before any other
    #[arg(long)]
    office: Option<String>,
    /// Who uses the workstation [default: a new user named after it, or `OFFICE-nodes` with
    /// --ephemeral]
    #[arg(long)]
    user: Option<String>,
    /// Let the user create projects, and write in all of them
    // Gains work in every project with no grants; there is no figure to measure. Off so that a
    // token opens no project by itself. Turn it on for staff who may see them all. See
    // journal/bugs/A2-revoked-machine-returns.md.
    #[arg(long)]
    all_projects: bool,
    /// Let the user run the studio
    // Gains the right to invite, grant and revoke; there is no figure to measure. Off because
    // whoever holds the token gets it. Turn it on for someone who runs the studio. See
    // journal/bugs/A1-name-gives-rights.md.
    #[arg(long)]
    admin: bool,
    /// How many machines may join with the token [default: 1, or any number with --ephemeral]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    uses: Option<u32>,
    /// How long the token lasts
    #[arg(long = "for", value_name = "TIME", default_value = "24h")]
    #[arg(value_parser = rushes_terminal::typed::duration)]
    term: Duration,
    /// The machine whose place and name the newcomer takes. It is revoked
    #[arg(long, value_name = "NAME")]
    replace: Option<String>,
    /// For nodes that are thrown away. They name themselves, wait for the hub at each save, leave
    /// when they stop, and expire when they fall silent
    // Gains a farm that needs no tidying. Off because such a node cannot save offline. Turn it on
    // for machines whose disks may vanish. See journal/ephemeral-nodes.md.
    #[arg(long, conflicts_with_all = ["admin", "replace"])]
    ephemeral: bool,
    /// How long an ephemeral node may be silent
    #[arg(long, value_name = "TIME", default_value = "5m", requires = "ephemeral")]
    #[arg(value_parser = rushes_terminal::typed::duration)]
    expire_after: Duration,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

impl Invite {
    pub async fn run(self) -> Result<()> {
        let role = match self.role {
            RoleName::Workstation => Role::Workstation,
            RoleName::Hub => Role::Hub,
            RoleName::Store => Role::Store,
        };
        ensure!(
            role != Role::Workstation || self.office.is_some() || self.replace.is_some(),
            "a workstation needs an office, whose machines share a LAN; add --office NAME"
        );
        let session = Session::open(self.data.as_deref()).await?;
        let secret = InvitationSecret::generate();
        let nodes = self.office.as_ref().filter(|_| self.ephemeral);
        let nodes = nodes.map(|office| format!("{}-nodes", office.trim().to_ascii_lowercase()));
        let invitation = Invitation {
            id: secret.id(),
            role,
            office: self.office,
            user: self.user.or(nodes),
            all_projects: self.all_projects,
            admin: self.admin,
            uses_left: self.uses.unwrap_or(if self.ephemeral { u32::MAX } else { 1 }),
            expires: Time::from(jiff::Timestamp::now()) + self.term,
            replace: self.replace,
            ephemeral: self.ephemeral.then_some(self.expire_after),
        };
        let mut described = describe_invitation(&invitation);
        session.hub.manage(Action::Invite(invitation)).await.context("cannot invite")?;

        let roster = session.hub.roster();
        let token = Token::new(&session.enrolment, &roster.borrow(), role, secret).to_string();
        if !self.json {
            return say!("{token}");
        }
        described["token"] = token.into();
        print_json(&described)
    }
}

#[derive(clap::Args)]
pub struct Join {
    /// What `rushes invite` printed, or `-` to read it from standard input
    token: String,
    #[command(flatten)]
    data: DataFolder,
    /// This machine's name in the studio [default: its host name; after `hub-` or `store-` for
    /// those roles]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    addresses: Addresses,
}

impl Join {
    pub async fn run(mut self) -> Result<()> {
        if self.token == "-" {
            self.token.clear();
            let mut input = std::io::stdin().take(MAX_PIPED_TOKEN_BYTES);
            input.read_to_string(&mut self.token).context("cannot read the token as UTF-8")?;
        }
        let token: Token = self.token.parse()?;
        let folder = self.data.path(token.role)?;
        let (listen, advertise) = self.addresses.resolve(token.role)?;
        let name = self.name.map_or_else(|| default_name(token.role), Ok)?;

        let failure = format!("{name} cannot join");
        let settings = Settings { folder, name, listen, advertise };
        let mut joined = join(&token, settings.clone()).await;
        let mut unsent = Ok(0);
        if let Err(JoinError::OtherUser { folder, .. }) = &joined {
            let found = count_unsent_saves(folder);
            if let Ok((_, author @ Some(_))) = &found {
                joined = join_for(author.clone(), &token, settings).await;
            }
            unsent = found.map(|(count, _)| count);
        }
        if let Err(error @ JoinError::OtherUser { user, .. }) = &joined {
            bail!("{failure}: {error}. {}", advice_on_folder_of(user, unsent));
        }
        let enrolment = joined.context(failure)?;
        // It may have a later release than its studio. A folder that has been used keeps its own.
        if rushes_release::named_by(&enrolment.folder)?.is_none()
            && let Some(release) = rushes_hub_api::release::of_studio(&enrolment).await
        {
            rushes_release::name(&enrolment.folder, release)?;
        }
        let member = enrolment.member;
        let whose = member.user.zip(member.office);
        let whose =
            whose.map(|(user, office)| format!(" of {user} in {office}")).unwrap_or_default();
        say!("Joined as {}, a {}{whose}.", member.name, member.role)?;
        if member.ephemeral.is_some() {
            say!("It is ephemeral: each save waits for the hub, and it leaves when it stops.")?;
        }
        let next = match member.role {
            Role::Hub => "rushes hub run",
            Role::Store => "rushes store run",
            Role::Workstation => "rushes mount DIR",
        };
        say!("Next: {}", with_data(next, &self.data))?;
        if member.role == Role::Workstation {
            say!(
                "Or, to serve the office with no mount: {}",
                with_data("rushes peer", &self.data)
            )?;
        }
        Ok(())
    }
}

/// An export lacks the bytes that a save did not change, so only joining again saves everything.
fn advice_on_folder_of(user: &str, unsent: Result<usize>) -> String {
    let holds = match unsent {
        Ok(0) => return "It has no unsent saves. Name a new folder with --data".into(),
        Ok(1) => "It has 1 unsent save".into(),
        Ok(count) => format!("It has {count} unsent saves"),
        Err(error) => format!("It may have unsent saves, which cannot be counted ({error:#})"),
    };
    format!(
        "{holds}. Before you erase it, join it again with `rushes invite --user {user}`, mount it \
         and run `rushes sync`; `rushes export-queue` may lack parts of files. For another user, \
         name a new folder with --data"
    )
}

/// Changes the addresses in a workstation's or a store's folder. The node tells the hub when it
/// next starts.
pub async fn readdress(mut enrolment: Enrolment, addresses: &Addresses) -> Result<()> {
    let Member { name, role, .. } = &enrolment.member;
    ensure!(
        *role != Role::Hub,
        "{name} is a hub replica, whose address is fixed; join a new one with \
         `rushes invite --role hub --replace {name}`, or name another folder with --data"
    );
    let listen = Some(addresses.listen.unwrap_or(enrolment.listen));
    (enrolment.listen, enrolment.advertise) =
        Addresses { listen, advertise: addresses.advertise.clone() }.resolve(*role)?;
    enrolment.save()?;
    let (listen, address) = (enrolment.listen, enrolment.advertised_address().await?);
    say!("Restart {name}. It will listen on {listen}, and be dialled at {address}.")?;
    Ok(())
}

/// Names are unique in a studio, and one machine may have all three roles.
fn default_name(role: Role) -> Result<String> {
    let host = host_name()?;
    let host = host.split('.').next().unwrap_or_default();
    Ok(match role {
        Role::Workstation => host.into(),
        _ => format!("{role}-{host}"),
    })
}

#[cfg(test)]
mod tests {
    use super::host_and_port;

    #[test]
    fn advertised_addresses_get_a_port_or_an_error() {
        for (typed, expected) in [
            ("hub.example.com", "hub.example.com:7700"),
            (" hub:80\r", "hub:80"),
            ("10.0.0.1", "10.0.0.1:7700"),
            ("fd00::1", "[fd00::1]:7700"),
            ("[fd00::1]:80", "[fd00::1]:80"),
        ] {
            assert_eq!(host_and_port(typed, 7700).unwrap(), expected);
        }
        for typed in ["", "0.0.0.0", "hub:0", "hub:http", "https://hub:1", "a,b:1"] {
            assert!(host_and_port(typed, 7700).is_err(), "{typed}");
        }
    }
}
