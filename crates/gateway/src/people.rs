//! The commands that add, list and remove a gateway's people.

use std::fs;
use std::io::{BufRead, Read};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rushes_format::Role;
use rushes_hub_api::join::{JoinError, Settings, join};
use rushes_hub_api::{Enrolment, HubClient, HubError, Token};
use rushes_ledger::Action;
use rushes_terminal::{print_json, print_table, say};
use serde::Serialize;
use tokio::process::Command;

use crate::folder::Folder;
use crate::person::{Name, Person};
use crate::{page, tool};

/// People's workstations listen from this far above the gateway's own, which clears the console.
const FIRST_PORT_OFFSET: u16 = 100;
const MADE_PASSWORD_CHARACTERS: usize = 20;
const MIN_PASSWORD_CHARACTERS: usize = 8;
/// Samba cuts a longer one short.
const MAX_PASSWORD_BYTES: usize = 127;
const MAX_START_WAIT: Duration = Duration::from_secs(30);
const MAX_STOP_WAIT: Duration = Duration::from_secs(90);
const MAX_SENDING_WAIT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Login {
    /// What they type to log in
    name: Name,
    /// Take the password from the first line of standard input [default: make one up, and print it]
    #[arg(long)]
    password_from_stdin: bool,
}

impl Login {
    fn new_password(&self) -> Result<String> {
        if !self.password_from_stdin {
            return Ok(Alphanumeric.sample_string(&mut rand::rng(), MADE_PASSWORD_CHARACTERS));
        }
        let mut line = String::new();
        let mut input = std::io::stdin().lock().take(2 * MAX_PASSWORD_BYTES as u64);
        input.read_line(&mut line).context("cannot read the password as UTF-8")?;
        let password = line.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        ensure!(
            password.chars().count() >= MIN_PASSWORD_CHARACTERS
                && password.len() <= MAX_PASSWORD_BYTES
                && !password.contains(char::is_control),
            "a password needs {MIN_PASSWORD_CHARACTERS} to {MAX_PASSWORD_BYTES} printable characters"
        );
        Ok(password.into())
    }

    fn show(&self, password: &str) -> Result<()> {
        match self.password_from_stdin {
            true => say!("They log in as {}.", self.name),
            false => say!("They log in as {}, with the password {password}", self.name),
        }
    }

    pub async fn change_password(self, folder: &Folder) -> Result<()> {
        let password = self.new_password()?;
        let _lock = folder.lock_people()?;
        let person = folder.find(&self.name)?;
        folder.samba.set_password(&self.name, &password).await?;
        self.show(&password)?;
        folder.samba.end_sessions(&self.name).await?;
        tell_hub(&Enrolment::load(&person.data)?, Action::SignOut).await.context(
            "the password has changed, but their console sessions go on; change it again once the hub answers",
        )
    }
}

#[derive(clap::Args)]
pub(crate) struct Add {
    #[command(flatten)]
    login: Login,
    /// What `rushes invite --user NAME --office OFFICE` printed [default: invite the user of that
    /// name from here, if this workstation is an admin's]
    token: Option<String>,
}

impl Add {
    pub async fn run(self, folder: &Folder) -> Result<()> {
        let (name, password) = (&self.login.name, self.login.new_password()?);
        let lock = folder.lock_people()?;
        ensure!(
            folder.find(name).is_err(),
            "{name} is here already; see `rushes gateway password`"
        );
        let enrolment = self.enrol(folder).await.context(format!("{name} cannot join"))?;
        lodge(folder, &enrolment).await.context(format!("{name} cannot join"))?;
        name.make_account().await?;
        folder.samba.set_password(name, &password).await?;
        let (person, member) = (folder.admit(name, &enrolment)?, enrolment.member);
        folder.samba.set_logins(&folder.people()?)?;
        drop(lock);
        say!("Joined as {}, a workstation of {}.", member.name, member.user.unwrap_or_default())?;
        self.login.show(&password)?;
        let is_online =
            async || page::says_online(&person) && person.status().await.is_ok_and(|it| it.online);
        ensure!(
            comes_true(MAX_START_WAIT, is_online).await,
            "their workstation is not online yet; see the gateway's log"
        );
        Ok(())
    }

    async fn enrol(&self, folder: &Folder) -> Result<Enrolment> {
        let (name, own) = (&self.login.name, &folder.enrolment);
        let token: Option<Token> = self.token.as_deref().map(str::parse).transpose()?;
        let attempt = folder.joining(name).join(match &token {
            Some(token) => hex::encode(token.secret.id().0),
            None => "invited-here".into(),
        });
        // An earlier attempt may have spent this token. One with another token may be another user's.
        if let Ok(earlier) = Enrolment::load(&attempt) {
            return Ok(earlier);
        }
        let token = match token {
            Some(token) => token,
            None => invite(own, name).await?.parse()?,
        };
        ensure!(token.role == Role::Workstation, "that token is for a {}", token.role);
        let listen = free_address(folder)?;
        let host = own.advertise.as_ref().and_then(|it| it.rsplit_once(':'));
        let settings = Settings {
            folder: attempt,
            name: format!("{}-{name}", own.member.name),
            listen,
            advertise: host.map(|(host, _)| format!("{host}:{}", listen.port())),
        };
        let revoke = format!("rushes admin revoke {}", settings.name);
        join(&token, settings).await.map_err(|error| match error {
            JoinError::Hub(HubError::Refused(_)) => {
                anyhow!("{error}\nIf {name} was added here before, first run `{revoke}`")
            }
            _ => error.into(),
        })
    }
}

/// From now on, revoking the gateway revokes this person's workstation.
pub(crate) async fn lodge(folder: &Folder, person: &Enrolment) -> Result<()> {
    tell_hub(person, Action::Lodge(folder.enrolment.member.id)).await
}

async fn tell_hub(person: &Enrolment, action: Action) -> Result<()> {
    let hub = HubClient::for_command(person)?;
    hub.wait_for_hub(MAX_SENDING_WAIT).await?;
    hub.manage(action).await?;
    Ok(())
}

async fn invite(own: &Enrolment, name: &Name) -> Result<String> {
    let mut invite = Command::new(tool::rushes());
    invite.args(["invite", "--for=10m", &format!("--user={name}"), "--data"]).arg(&own.folder);
    invite.args(own.member.office.iter().map(|office| format!("--office={office}")));
    tool::run(&mut invite, "").await.context("give a token from an admin's `rushes invite`")
}

/// Another person's workstation may be stopped just now, and still needs its port.
fn free_address(folder: &Folder) -> Result<SocketAddr> {
    let people = folder.people()?;
    let taken = people.iter().filter_map(|it| Some(Enrolment::load(&it.data).ok()?.listen));
    let (own, taken) = (folder.enrolment.listen, Vec::from_iter(taken));
    let is_free = |it: &SocketAddr| {
        !taken.contains(it) && TcpListener::bind(it).is_ok() && UdpSocket::bind(it).is_ok()
    };
    let ports = own.port().saturating_add(FIRST_PORT_OFFSET)..=u16::MAX;
    ports.map(|port| SocketAddr::new(own.ip(), port)).find(is_free).context("no port is free")
}

pub(crate) async fn remove(folder: &Folder, name: &Name) -> Result<()> {
    let _lock = folder.lock_people()?;
    let person = folder.find(name)?;
    let enrolment = Enrolment::load(&person.data)?;
    folder.samba.forget_password(name).await?;
    folder.samba.end_sessions(name).await?;
    let holds_nothing = async || {
        person.status().await.is_ok_and(|it| {
            it.open_files + it.queued + it.unarchived + it.protected_bytes == 0
                && it.not_sent.is_empty()
        })
    };
    let holds_nothing = comes_true(MAX_SENDING_WAIT, holds_nothing).await
        && person.status().await.is_ok_and(|it| it.local_files == 0);

    fs::write(person.leaving_mark(), "")?;
    let kept = folder.removed(&enrolment);
    ensure!(
        comes_true(MAX_STOP_WAIT, async || kept.exists()).await,
        "{name} can no longer log in, but their workstation has not stopped; see the gateway's log"
    );
    folder.samba.set_logins(&folder.people()?)?;
    let signed_out = sign_out(&Enrolment::load(&kept)?).await;
    if holds_nothing {
        fs::remove_dir_all(&kept)?;
    }
    let unsent = match holds_nothing {
        true => String::new(),
        false => {
            format!("Some of their saves may be unsent: rushes export-queue --data {kept:?} DIR\n")
        }
    };
    name.delete_account().await.with_context(|| format!("{unsent}cannot delete their account"))?;
    let revoke = format!("rushes admin revoke {}", enrolment.member.name);
    signed_out.with_context(|| {
        format!(
            "{unsent}{name} is removed, but their console sessions go on; end them with `{revoke}`"
        )
    })?;
    say!("{unsent}Removed {name}. Next: {revoke}")
}

/// The sessions of a workstation that is revoked have ended already.
async fn sign_out(person: &Enrolment) -> Result<()> {
    match tell_hub(person, Action::SignOut).await {
        Err(error) if matches!(error.downcast_ref(), Some(HubError::ShutOut(_))) => Ok(()),
        result => result,
    }
}

async fn comes_true(patience: Duration, condition: impl AsyncFn() -> bool) -> bool {
    let waiting = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(patience, waiting).await.is_ok()
}

/// All but the first two are missing while their workstation does not answer.
#[derive(Serialize)]
struct Listed {
    name: Name,
    online: bool,
    user: Option<String>,
    queued: Option<u64>,
    mount: Option<String>,
}

pub(crate) async fn list(folder: &Folder, as_json: bool) -> Result<()> {
    let describe = async |person: Person| {
        let status = person.status().await.ok();
        Listed {
            name: person.name,
            online: status.as_ref().is_some_and(|it| it.online),
            user: status.as_ref().map(|it| it.user.clone()),
            queued: status.as_ref().map(|it| it.queued),
            mount: status.map(|it| it.mount),
        }
    };
    let all = futures::future::join_all(folder.people()?.into_iter().map(describe)).await;
    if as_json {
        return print_json(&all);
    }
    let rows = all.into_iter().map(|Listed { name, online, user, queued, mount }| {
        let state = match (online, &user) {
            (true, _) => "online",
            (false, Some(_)) => "offline",
            (false, None) => "stopped",
        };
        let queued = queued.map(|it| it.to_string());
        [Some(name.to_string()), user, Some(state.into()), queued, mount]
            .map(Option::unwrap_or_default)
    });
    print_table(&["LOGIN", "USER", "STATE", "QUEUED", "MOUNT"], rows)
}
