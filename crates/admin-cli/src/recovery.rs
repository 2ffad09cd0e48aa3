//! The `rushes hub` commands for backups, and for a hub that has lost replicas for good.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use rushes_format::Role;
use rushes_hub::backup::{
    self, Founding, Manifest, Newcomer, Plan, Progress, Recovery, RecoveryKey, Source,
};
use rushes_hub::replica::Replica;
use rushes_hub::service::seat_of;
use rushes_hub_api::Enrolment;
use rushes_terminal::{DataFolder, print, say};
use rushes_wire::Identity;

use crate::bucket::BucketOptions;
use crate::enrol::FirstReplica;
use crate::replicas::working_replica;

const MAX_KEY_FILE_BYTES: u64 = 64 << 10;

#[derive(clap::Subcommand)]
pub enum RecoveryCommand {
    /// Print the key that restores the hub from its backups; keep it off the hub's machines
    ///
    /// It never changes. Whoever has it, and can reach the store or its bucket, can read the whole drive.
    RecoveryKey(DataFolder),
    /// Back the hub up to the store now; the leader also does so by itself
    Backup(DataFolder),
    /// Make a new first replica from the bucket, after every replica was lost
    ///
    /// Give it the address of one of the old replicas, where the other machines are looking.
    /// It has every change that was confirmed, and the old replicas can confirm no more.
    Restore(Box<Restore>),
    /// Go on without replicas that are gone for good
    ///
    /// A replica that starts cannot tell whether its disk is an old copy, so it waits for a leader
    /// or for every other voter. This ends the wait. Every confirmed change is in the bucket.
    Override(Override),
}

/// How a restore or an override gets the hub's history.
#[derive(clap::Args)]
struct HistoryOptions {
    /// The address of a running store. If none is left, name its folder or bucket instead
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["folder", "s3_bucket"])]
    store: Option<String>,
    #[command(flatten)]
    bucket: BucketOptions,
    /// Go on although the bucket's log cannot be read to its end, and lose the rest
    // Gains a hub when the log has a hole or the bucket is gone; there is no figure to measure. Off
    // because it drops confirmed changes. Turn it on once what the error names cannot be put back.
    // See journal/one-way-to-recover.md.
    #[arg(long)]
    accept_loss: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["store", "folder", "s3_bucket"]).required(true))]
pub struct Restore {
    /// A file with what `rushes hub recovery-key` printed
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    #[command(flatten)]
    history: HistoryOptions,
    /// Only test it, in a temporary folder (inside --data, if given). The hub goes on working
    #[arg(long, conflicts_with = "list")]
    drill: bool,
    /// Confirm that no old replica is running, or will be started again
    // Gains a restore on a bucket that cannot stop the old replicas itself; there is no figure to
    // measure. Off because two hubs could then overwrite each other's log. Turn it on when they are
    // stopped. See journal/one-way-to-recover.md.
    #[arg(long)]
    others_are_gone: bool,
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
    // Gains a hub again from one replica; the time was not measured. Off because it stops the others
    // for good. Turn it on, with its confirmation below, when they are gone. See
    // journal/one-way-to-recover.md.
    #[arg(long, conflicts_with = "lost")]
    alone: bool,
    /// Confirm that no other replica is running, or will be started again
    #[arg(long, requires = "alone")]
    others_are_gone: bool,
    #[command(flatten)]
    history: HistoryOptions,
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

impl HistoryOptions {
    fn source(&self) -> Result<Option<Source>> {
        let store = self.store.clone().map(|address| Source::Stores(vec![address]));
        Ok(store.or(self.bucket.backend()?.map(Source::Bucket)))
    }

    fn judge_loss(&self, plan: &Plan) -> Result<()> {
        let Some(loss) = &plan.loss else { return Ok(()) };
        let since = format!("{:.0}", plan.time().timestamp());
        ensure!(
            self.accept_loss,
            "the hub's history cannot be read beyond {since}: {loss:#}. Put that object back from a \
             copy of the bucket, or give up what followed, revocations too, with --accept-loss"
        );
        say!("What followed {since} is lost: {loss:#}.")?;
        say!(
            "Check `rushes admin audit`, and repeat any later revocations and other changes by administrators."
        )?;
        Ok(())
    }
}

fn progress_bar() -> Result<Progress> {
    let bar =
        ProgressBar::new(0).with_style(ProgressStyle::with_template("reading {bar} ({eta})")?);
    Ok(Box::new(move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    }))
}

/// An idle hub appends nothing, so the bucket cannot show that it is at work.
async fn require_no_working_hub(plan: &Plan, identity: &Identity) -> Result<()> {
    match working_replica(&plan.hub_addresses(), identity).await {
        Some(state) => bail!(
            "the hub {state}, and a restore would stop it for good. Stop its \
             replicas first, or test the restore with --drill"
        ),
        None => Ok(()),
    }
}

impl Restore {
    async fn run(self) -> Result<()> {
        let key = read_key(&self.key_file)
            .with_context(|| format!("cannot use {}", self.key_file.display()))?;
        let FirstReplica { data, name, addresses } = self.replica;
        let (listen, address) = addresses.of_hub()?;
        let (newcomer, source) = (Newcomer::new(key, &name)?, self.history.source()?);
        let mut recovery =
            newcomer.connect(source.context("name a store")?, progress_bar()?).await?;
        ensure!(!recovery.backups().is_empty(), "that bucket holds no backup that this key opens");
        if self.list {
            return list(&recovery).await;
        }
        let find = |number| recovery.backups().iter().find(|it| it.number == number).cloned();
        let chosen = self.backup.map(|it| find(it).context("there is no such backup; see --list"));
        let chosen = chosen.transpose()?;
        if self.drill {
            return drill(recovery, chosen, data.data).await;
        }

        let founding = Founding::begin(&data.path(Role::Hub)?)?;
        ensure!(
            self.others_are_gone || !recovery.cannot_fence(),
            "this bucket has no conditional writes, so it cannot be relied on to stop the old \
             replicas. Stop or erase them, then repeat this with --others-are-gone"
        );
        recovery.require_quiet().await?;
        let mut plan = recovery.plan(founding.path()).await?;
        if !self.others_are_gone {
            require_no_working_hub(&plan, &newcomer.identity()?).await?;
        }
        let known = plan.hub_addresses();
        // Going back takes later revocations, and the way back, from the latest state.
        self.history.judge_loss(&plan)?;
        if let Some(backup) = chosen {
            plan = plan.go_back_to(backup, true).await?;
        }
        let (restored, folder) = (describe_plan(&plan), founding.path().to_owned());
        let last_change = plan.time();
        let confined = plan.confined_users().join(", ");
        newcomer.take_over(plan, founding, (listen, address.clone())).await?;
        say!("Restored {restored} into {}.", folder.display())?;
        say!(
            "Its last change was at {last_change}. Whatever was done later is lost from the hub."
        )?;
        if !confined.is_empty() {
            say!("Later withdrawals leave these users with less than in that backup: {confined}.")?;
        }
        if !known.contains(&address) {
            let known = known.join(", ");
            say!(
                "The other machines look for the hub at {known}. One of those must lead to {address}."
            )?;
        }
        say!("Next: run `rushes hub run` on that folder, and join further replicas.")?;
        if self.history.store.is_none() {
            say!(
                "For each store that was lost, `rushes invite --role store --replace NAME`, join, \
                 and run it on this bucket."
            )?;
        }
        Ok(())
    }
}

async fn list(recovery: &Recovery) -> Result<()> {
    let backups = recovery.backups();
    print(&String::from_iter(backups.iter().map(|backup| describe(backup) + "\n")))?;
    if let Some(end) = recovery.end_of_log().await?.filter(|it| *it != backups[0].position) {
        say!("Without --backup, the log carries the newest on up to position {}", end.index)?;
    }
    Ok(())
}

async fn drill(
    recovery: Recovery,
    chosen: Option<Manifest>,
    parent: Option<PathBuf>,
) -> Result<()> {
    let parent = parent.unwrap_or_else(std::env::temp_dir);
    let folder = std::fs::create_dir_all(&parent).and_then(|()| tempfile::tempdir_in(&parent));
    let folder = folder.with_context(|| format!("cannot write in {}", parent.display()))?;
    let mut plan = recovery.plan(folder.path()).await?;
    if let Some(loss) = &plan.loss {
        bail!("a restore would lose changes: {loss:#}. Run `rushes hub backup` on a replica");
    }
    if let Some(backup) = chosen {
        plan = plan.go_back_to(backup, false).await?;
    }
    say!("The drill restored {}, and kept nothing.", describe_plan(&plan))?;
    Ok(())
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
            "this stops every other replica for good. Stop or erase them, then repeat this with \
             --others-are-gone"
        );
        let plan = self.plan(&enrolment).await?;
        self.history.judge_loss(&plan)?;
        let kept = describe_plan(&plan);
        plan.continue_alone(&enrolment).await?;
        say!("{} is now the hub's only replica, with {kept}.", enrolment.member.name)?;
        say!("Next: run `rushes hub run` on it, and join further replicas from empty folders.")?;
        Ok(())
    }

    async fn plan(&self, enrolment: &Enrolment) -> Result<Plan> {
        let stores = Some(Recovery::stores_of(enrolment).await?).filter(|it| !it.is_empty());
        let Some(source) = self.history.source()?.or(stores.map(Source::Stores)) else {
            say!("This replica knows of no store. If there is one, repeat this with --store.")?;
            return Plan::without_bucket(enrolment).await;
        };
        match Recovery::of_replica(enrolment, source, progress_bar()?).await {
            Ok(mut recovery) => {
                recovery.require_quiet().await?;
                recovery.plan(&enrolment.folder).await
            }
            Err(error) if self.history.accept_loss => {
                say!("Nothing was taken from the bucket: {error:#}.")?;
                Plan::without_bucket(enrolment).await
            }
            Err(error) => bail!(
                "{error:#}. The bucket may have changes that this replica lacks: start a store, or \
                 name the bucket with --folder or --s3-bucket. If it is gone for good, add --accept-loss"
            ),
        }
    }
}

fn describe_plan(plan: &Plan) -> String {
    match &plan.base {
        Some(backup) if backup.position == plan.position() => describe(backup),
        base => {
            let base = base.as_ref().map_or("its own state".into(), describe);
            format!("{base} and the log up to position {}", plan.position().index)
        }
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
