//! `rushes gateway run`: the peer, Samba, and a mount for whoever is among the people.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rushes_hub_api::Enrolment;
use rushes_terminal::{stop_signal, typed};
use tokio::time::{interval, sleep};
use tokio_util::sync::CancellationToken;

use crate::folder::Folder;
use crate::person::{Home, Person};
use crate::service::Service;
use crate::{page, people, tool};

/// How often it looks for people who have been added or removed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Run {
    /// Where Samba listens
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:445")]
    listen: SocketAddr,
    /// Where each person's drive is mounted
    #[arg(long, value_name = "DIR", default_value = "/srv/rushes-gateway")]
    mounts: PathBuf,
    /// The console's address, such as https://hub.example.com:7780, for each person's link to it
    #[arg(long, value_name = "URL")]
    console: Option<String>,
    /// Disk space for each person's own cache. The large one, which all share, is this workstation's
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = typed::size)]
    person_cache: u64,
    /// Flags for each person's `rushes mount`, such as `-- --wait-for-hub saves`
    #[arg(last = true, value_name = "FLAG")]
    mount_flags: Vec<String>,
}

impl Run {
    pub async fn run(mut self, folder: &Folder) -> Result<()> {
        let signal = stop_signal()?;
        let _occupied = folder.occupy()?.context("this gateway is running already")?;
        self.mounts = self.make_mounts_folder().context("cannot use the folder for --mounts")?;
        let samba = folder.samba.configure(&self.mounts, self.listen).await?;
        folder.samba.set_logins(&folder.people()?)?;
        let mut peer = Service::new("the peer", tool::rushes());
        peer.command.args(["peer", "--data"]).arg(&folder.enrolment.folder);
        tracing::info!("sharing the drive on {}", self.listen);

        // Each stops before what it depends on.
        let [stop_samba, stop_people, stop_peer] = [(); 3].map(|()| CancellationToken::new());
        tokio::join!(
            then_cancel(signal, &stop_samba),
            then_cancel(samba.keep_running(&stop_samba, async || {}), &stop_people),
            then_cancel(self.serve_people(folder, &stop_people), &stop_peer),
            peer.keep_running(&stop_peer, async || {}),
        );
        Ok(())
    }

    fn make_mounts_folder(&self) -> Result<PathBuf> {
        if !self.mounts.exists() {
            fs::create_dir(&self.mounts)?;
            fs::set_permissions(&self.mounts, Permissions::from_mode(0o711))?;
        }
        let mounts = self.mounts.canonicalize()?;
        for above in mounts.ancestors() {
            let is_open = above.metadata()?.permissions().mode() & 0o001 != 0;
            ensure!(is_open, "people could not pass through {}; see its mode", above.display());
        }
        Ok(mounts)
    }

    async fn serve_people(&self, folder: &Folder, stop: &CancellationToken) {
        let (mut served, mut serving) = (BTreeSet::new(), FuturesUnordered::new());
        let serve = async |person: Person| {
            if let Err(error) = self.serve(folder, &person, stop.child_token()).await {
                tracing::error!("cannot serve {}: {error:#}", person.name);
                stop.run_until_cancelled(sleep(RETRY_INTERVAL)).await;
            }
            person
        };
        let mut reviews = interval(REVIEW_INTERVAL);
        loop {
            tokio::select! {
                () = stop.cancelled() => break,
                Some(person) = serving.next() => drop(served.take(&person)),
                _ = reviews.tick() => {
                    let people = folder.people().into_iter().flatten();
                    serving.extend(people.filter(|it| served.insert(it.clone())).map(&serve));
                }
            }
        }
        serving.count().await;
    }

    /// Returns when `stop` is cancelled, or they are removed.
    async fn serve(&self, folder: &Folder, person: &Person, stop: CancellationToken) -> Result<()> {
        let enrolment = Enrolment::load(&person.data)?;
        // The data folder may have been moved to a new machine.
        person.name.make_account().await?;
        let home = Home::make(&self.mounts, person)?;
        folder.samba.name_mount(&person.name, &home.drive())?;
        let mut mount = Service::new(format!("{}'s workstation", person.name), tool::rushes());
        mount.command.arg("mount").arg(home.drive()).arg("--data").arg(&person.data);
        mount
            .command
            .args(["--allow-other", "--weight=0", "--gateway-data"])
            .arg(&folder.enrolment.folder);
        mount.command.arg(format!("--cache={}B", self.person_cache)).args(&self.mount_flags);
        // A session would stay in the dead mount for good.
        let reconnect = async || _ = folder.samba.end_sessions(&person.name).await;
        let removal = async {
            while !person.leaving_mark().exists() {
                sleep(REVIEW_INTERVAL).await;
            }
        };
        // They may have been added by an earlier release, or before the gateway was replaced.
        let lodging = async {
            while people::lodge(folder, &enrolment).await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::join!(
            stop.run_until_cancelled(lodging),
            mount.keep_running(&stop, reconnect),
            stop.run_until_cancelled(then_cancel(removal, &stop)),
            stop.run_until_cancelled(page::keep_current(person, &home, self.console.as_deref())),
        );
        if person.leaving_mark().exists() {
            if let Err(error) = home.remove() {
                tracing::warn!("cannot remove {}'s mount point: {error}", person.name);
            }
            fs::rename(&person.data, folder.removed(&enrolment))?;
        }
        Ok(())
    }
}

async fn then_cancel(work: impl Future<Output = ()>, next: &CancellationToken) {
    work.await;
    next.cancel();
}
