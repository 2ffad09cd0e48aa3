//! The `rushes hub` commands for backups, and for a hub that has lost replicas for good.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use rushes_format::Role;
use rushes_hub::backup::{self, Manifest, Recovery, RecoveryKey, Restored, Source};
use rushes_hub::replica::Replica;
use rushes_hub::service::{replica_folder, seat_of};
use rushes_terminal::{DataFolder, print, say};

use crate::bucket::BucketOptions;
use crate::enrol::FirstReplica;

const MAX_KEY_FILE_BYTES: u64 = 64 << 10;

#[derive(clap::Subcommand)]
pub enum RecoveryCommand {
    /// Print the key that restores the hub from its backups; keep it off the hub's machines
    ///
    /// It never changes. Whoever has it, and can reach the store or its bucket, can read the whole drive.
    RecoveryKey(DataFolder),
    /// Back the hub up to the store now; the leader also does so by itself
    Backup(DataFolder),
    /// Make a new first replica from a backup, after every replica was lost
    ///
    /// Give it the address of one of the old replicas, where the other machines are looking.
    /// Workstations then resubmit what they committed after the backup.
    Restore(Box<Restore>),
    /// Go on without replicas that are gone for good
    ///
    /// A replica that starts cannot tell whether its disk is an old copy, so it waits for a leader
    /// or for every other voter. Overriding is safe only if the disks that remain are current.
    /// Otherwise recent commits are lost from the hub, and workstations resubmit theirs.
    Override(Override),
}

#[derive(clap::Args)]
pub struct Restore {
    /// A file with what `rushes hub recovery-key` printed
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The address of a running store. If none is left, name its folder or bucket instead
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["folder", "s3_bucket"])]
    #[arg(required_unless_present_any = ["folder", "s3_bucket"])]
    store: Option<String>,
    #[command(flatten)]
    bucket: BucketOptions,
    /// Only list the backups
    #[arg(long)]
    list: bool,
    /// Restore this backup, and nothing after it [default: the newest, and the log that follows it]
    #[arg(long, value_name = "NUMBER")]
    backup: Option<u64>,
    #[command(flatten)]
    replica: FirstReplica,
}

#[derive(clap::Args)]
pub struct Override {
    #[command(flatten)]
    data: DataFolder,
    /// Stop waiting for these voters. A majority must remain, and this replica must be running
    #[arg(long, value_name = "NAME", value_delimiter = ',', required_unless_present = "alone")]
    lost: Vec<String>,
    /// Make this replica the only one, and revoke the others. It must be stopped
    // Gains a hub again from one replica; the time was not measured. Off because it drops what only
    // the others had, and splits the studio if they run. Turn it on, with its confirmation below,
    // when they are gone for good. See journal/bugs/H9-old-replicas-go-on-serving.md.
    #[arg(long, conflicts_with = "lost")]
    alone: bool,
    /// Confirm that no other replica is running, or will be started again
    #[arg(long, requires = "alone")]
    others_are_gone: bool,
}

impl RecoveryCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::RecoveryKey(data) => say!("{}", RecoveryKey(data.load(Role::Hub)?.secrets))?,
            Self::Backup(data) => {
                let enrolment = data.load(Role::Hub)?;
                let spinner = ProgressBar::new_spinner().with_message("backing up");
                spinner.enable_steady_tick(std::time::Duration::from_millis(200));
                let manifest = backup::back_up_now(&enrolment).await?;
                spinner.finish_and_clear();
                say!("Wrote {}.", describe(&manifest))?;
            }
            Self::Restore(restore) => restore.run().await?,
            Self::Override(decision) => decision.run().await?,
        }
        Ok(())
    }
}

impl Restore {
    async fn run(self) -> Result<()> {
        let key = read_key(&self.key_file)
            .with_context(|| format!("cannot use {}", self.key_file.display()))?;
        let FirstReplica { data, name, addresses } = self.replica;
        let (listen, address) = addresses.of_hub()?;
        let source = self.store.clone().map(Source::Store);
        let source = source.or(self.bucket.backend()?.map(Source::Bucket));
        let recovery = Recovery::connect(key, &name, source.context("name a store")?).await?;
        let backups = recovery.backups().await?;
        ensure!(!backups.is_empty(), "that bucket holds no backup that this key opens");
        if self.list {
            print(&String::from_iter(backups.iter().map(|backup| describe(backup) + "\n")))?;
            let end = recovery.end_of_log(&backups[0]).await?;
            if end > backups[0].position.index {
                say!("Without --backup, the log carries the newest on up to position {end}")?;
            }
            return Ok(());
        }
        let is_chosen =
            |backup: &Manifest| self.backup.is_none_or(|number| number == backup.number);
        let chosen =
            backups.into_iter().find(is_chosen).context("there is no such backup; see --list")?;

        let style = ProgressStyle::with_template("restoring {bar} {bytes}/{total_bytes} ({eta})")?;
        let progress = ProgressBar::new(chosen.bytes).with_style(style);
        let folder = data.path(Role::Hub)?;
        let fetched = move |bytes| progress.inc(bytes);
        let follows_log = self.backup.is_none();
        let restoring = recovery.restore(
            chosen.clone(),
            follows_log,
            &folder,
            listen,
            address.clone(),
            fetched,
        );
        let Restored { position, damage, .. } = restoring.await?;
        say!("Restored {} into {}.", describe(&chosen), folder.display())?;
        if position != chosen.position {
            say!("The log after it was applied, up to position {}.", position.index)?;
        }
        if let Some(damage) = damage {
            say!("The rest of the log cannot be read: {damage:#}.")?;
            say!("Check `rushes admin audit`, and repeat any later changes by administrators.")?;
        }
        if !chosen.hub_addresses.contains(&address) {
            let known = chosen.hub_addresses.join(", ");
            say!(
                "The other machines look for the hub at {known}. One of those must lead to {address}."
            )?;
        }
        say!("Next: run `rushes hub run` on that folder, and join further replicas.")?;
        if self.store.is_none() {
            say!(
                "For each store that was lost, `rushes invite --role store --replace NAME`, join, \
                 and run it on this bucket."
            )?;
        }
        Ok(())
    }
}

impl Override {
    async fn run(self) -> Result<()> {
        let enrolment = self.data.load(Role::Hub)?;
        let seat = seat_of(&enrolment)?;
        if !self.alone {
            Replica::declare_lost(&enrolment.identity()?, &seat.address, self.lost.clone()).await?;
            say!("The hub no longer waits for {}.", self.lost.join(" and "))?;
            say!("Next: replace what was lost, with `rushes invite --role hub --replace NAME`.")?;
            return Ok(());
        }
        ensure!(
            self.others_are_gone,
            "if another replica is still serving, the studio would split in two, and whatever only \
             the others hold is lost. Stop or erase them, then repeat this with --others-are-gone"
        );
        let caught_up = backup::catch_up_to_override(&enrolment).await;
        let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
        let position =
            tokio::task::spawn_blocking(move || Replica::continue_alone(&dir, id, seat)).await??;
        match caught_up {
            Ok(None) => {}
            Ok(Some(it)) => {
                say!("It took the bucket's later history, up to position {}.", it.index)?
            }
            Err(error) => {
                say!("Nothing was taken from the bucket: {error:#}.")?;
                say!(
                    "If `rushes hub restore --list` shows a later position, restore that instead."
                )?
            }
        }
        say!(
            "{} is now the hub's only replica, at position {}.",
            enrolment.member.name,
            position.index
        )?;
        say!("Next: run `rushes hub run` on it, and join further replicas from empty folders.")?;
        Ok(())
    }
}

fn read_key(path: &Path) -> Result<RecoveryKey> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes)?;
    String::from_utf8_lossy(&bytes).parse()
}

fn describe(backup: &Manifest) -> String {
    let Manifest { number, taken, position, bytes, .. } = backup;
    format!(
        "backup {number} ({:.0}, position {}, {})",
        taken.timestamp(),
        position.index,
        ByteSize(*bytes)
    )
}
