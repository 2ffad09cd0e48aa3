//! `rushes doctor`: names what is wrong with a workstation's set-up. It changes nothing.

use std::fs::{self, File, TryLockError};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use rushes_format::Role;
use rushes_hub_api::{Enrolment, HubClient};
use rushes_store::{Reach, StoreClient};
use rushes_terminal::{DataFolder, print_json};
use rushes_workstation::control::reports::count;
use serde::Serialize;
use tokio::sync::watch;

use crate::own_disk::require_prompt;
use crate::settings::Settings;
use crate::show;

const LOW_SPACE_BYTES: u64 = 10 << 30;
const STORE_PATIENCE: Duration = Duration::from_secs(5);

/// By `statfs` type. A queue on one of these loses saves, or cannot be locked safely.
const UNFIT_FILE_SYSTEMS: [(u32, &str); 6] = [
    (0x0102_1994, "tmpfs"),
    (0x8584_58f6, "ramfs"),
    (0x6969, "NFS"),
    (0xff53_4d42, "SMB"),
    (0xfe53_4d42, "SMB"),
    (0x6573_5546, "FUSE"),
];

#[derive(clap::Args)]
pub struct Doctor {
    #[command(flatten)]
    data: DataFolder,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    /// `ok`, `warning` or `problem`.
    result: &'static str,
    detail: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn needs(&mut self, check: &'static str, outcome: Result<String>) {
        self.add(check, "problem", outcome);
    }

    fn prefers(&mut self, check: &'static str, outcome: Result<String>) {
        self.add(check, "warning", outcome);
    }

    fn add(&mut self, check: &'static str, if_failed: &'static str, outcome: Result<String>) {
        let result = if outcome.is_ok() { "ok" } else { if_failed };
        self.0.push(Finding {
            check,
            result,
            detail: outcome.unwrap_or_else(|error| format!("{error:#}")),
        });
    }
}

impl Doctor {
    pub fn run(self) -> Result<()> {
        let mut findings = Findings::default();
        findings.needs("fuse", fuse());
        findings.prefers("notifications", on_path("notify-send", "libnotify-bin"));
        let disk = self.data.path(Role::Workstation).map_or(Ok(()), |it| require_prompt(&it));
        match disk.map(|()| self.data.load(Role::Workstation)) {
            Err(error) => findings.needs("data folder", Err(error)),
            Ok(Err(error)) => findings.needs("enrolment", Err(error)),
            Ok(Ok(enrolment)) => {
                findings.needs("enrolment", enrolled(&enrolment));
                let settings = Settings::default().or_file_in(&enrolment.folder);
                findings.needs("settings", settings.map(|settings| settings.summary()));
                findings.needs("data folder", data_folder(&enrolment.folder));
                findings.prefers("free space", free_space(&enrolment.folder));
                findings.needs("port", port(&enrolment));
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(check_studio(&enrolment, &mut findings));
                runtime.shutdown_background();
            }
        }
        if self.json {
            print_json(&findings.0)?;
        } else {
            show::say(findings.0.iter().flat_map(|Finding { check, result, detail }| {
                format!("{result:<8} {check:<14} {detail}")
                    .lines()
                    .map(String::from)
                    .collect::<Vec<_>>()
            }))?;
        }
        let problems = findings.0.iter().filter(|finding| finding.result == "problem").count();
        ensure!(problems == 0, "found {}", count(problems as u64, "problem"));
        Ok(())
    }
}

fn fuse() -> Result<String> {
    rushes_mount::Mount::check_device()?;
    match rustix::process::geteuid().is_root() {
        true => Ok("/dev/fuse opens".into()),
        false => on_path("fusermount3", "fuse3"),
    }
}

fn on_path(program: &str, package: &str) -> Result<String> {
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let found = std::env::split_paths(&folders)
        .map(|folder| folder.join(program))
        .find(|path| path.is_file());
    Ok(found
        .with_context(|| format!("{program} is missing; install the {package} package"))?
        .display()
        .to_string())
}

fn enrolled(enrolment: &Enrolment) -> Result<String> {
    let expires = jiff::Timestamp::try_from(enrolment.credentials.certificate.expires()?)?;
    ensure!(
        expires > jiff::Timestamp::now(),
        "its certificate ran out at {expires}; check this machine's clock, or join again"
    );
    let member = &enrolment.member;
    let (user, office) =
        (member.user.as_deref().unwrap_or_default(), member.office.as_deref().unwrap_or_default());
    Ok(format!("{} ({user}) in {office}, from {}", member.name, enrolment.folder.display()))
}

fn data_folder(data: &Path) -> Result<String> {
    let (found, shown) = (fs::metadata(data)?, data.display());
    ensure!(
        found.mode() & 0o077 == 0,
        "other users can enter {shown}, which holds keys; run `chmod 700` on it"
    );
    let kind = rustix::fs::statfs(data)?.f_type as u32;
    if let Some((_, name)) = UNFIT_FILE_SYSTEMS.iter().find(|(magic, _)| *magic == kind) {
        bail!("{shown} is on {name}, where saves are not safe; move it to a local disk");
    }
    Ok("private, on a local disk".into())
}

fn free_space(data: &Path) -> Result<String> {
    let disk = rustix::fs::statvfs(data)?;
    let free = ByteSize(disk.f_bavail * disk.f_frsize);
    ensure!(
        free.0 >= LOW_SPACE_BYTES,
        "only {free} is free, and a save needs room for all of itself; free some space"
    );
    Ok(free.to_string())
}

fn port(enrolment: &Enrolment) -> Result<String> {
    let lock = File::open(enrolment.folder.join(rushes_workstation::LOCK_FILE));
    let listen = enrolment.listen;
    if lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock))) {
        return Ok(format!("the workstation is running on {listen}"));
    }
    TcpListener::bind(listen).and_then(|_| UdpSocket::bind(listen)).map_err(|error| {
        anyhow!(
            "cannot listen on {listen}: {error}; free the port, or join again with another --listen"
        )
    })?;
    Ok(format!("{listen} is free; the workstation is not running"))
}

async fn check_studio(enrolment: &Enrolment, findings: &mut Findings) {
    let hub = async {
        let hub = HubClient::for_command(enrolment)?;
        hub.catch_up().await?;
        let leader = hub.status().await?.leader.unwrap_or_default();
        anyhow::Ok((format!("led by {leader}"), hub.roster().borrow().stores.clone()))
    };
    let (hub, stores) = match hub.await {
        Ok((detail, stores)) => (Ok(detail), stores),
        Err(error) => (Err(error), enrolment.last_roster().stores),
    };
    findings.needs("hub", hub);
    let answer = store(enrolment, stores.into_iter().map(|store| store.address).collect()).await;
    let trouble = answer.as_ref().ok().and_then(StoreClient::bucket_trouble);
    findings
        .needs("store", answer.map(|client| format!("answers, {:.1?} away", client.round_trip())));
    if let Some(trouble) = trouble {
        findings.prefers("bucket", Err(anyhow::Error::msg(trouble)));
    }
}

async fn store(enrolment: &Enrolment, addresses: Vec<String>) -> Result<StoreClient> {
    ensure!(
        !addresses.is_empty(),
        "no store is known; an administrator must enrol one and run `rushes store run`"
    );
    let listed = addresses.join(", ");
    let addresses = watch::Sender::new(addresses);
    let client = StoreClient::start(enrolment.identity()?, addresses.subscribe());
    let mut reach = client.reach();
    let is_reached =
        tokio::time::timeout(STORE_PATIENCE, reach.wait_for(|reach| *reach == Reach::Reachable))
            .await
            .is_ok();
    if let Some(trouble) = client.bucket_trouble().filter(|_| !is_reached) {
        anyhow::bail!(trouble);
    }
    let cause = client.link_trouble().map(|cause| format!(" ({cause})")).unwrap_or_default();
    ensure!(
        is_reached,
        "none answers at {listed}{cause}; check that it runs, and that the firewall lets TCP through"
    );
    client.first_answers().await;
    Ok(client)
}
