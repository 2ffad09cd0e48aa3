//! `rushes store`.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::FutureExt;
use rushes_format::{MachineId, Role};
use rushes_hub_api::{BucketSize, Carried, Enrolment, HubClient, Report, UplinkTotals};
use rushes_store::{Backend, Bucket, Meter, Siblings, StampFile};
use rushes_terminal::{DataFolder, stop_signal};
use rushes_wire::Server;
use tokio::sync::watch;

use crate::bucket::BucketOptions;
use crate::claiming::{Claimant, Terms};
use crate::{collecting, measuring};

const ACCEPTED_BUCKET_FILE: &str = "bucket-id";
const COLLECTOR_FOLDER: &str = "collector";
const GROWTH_FILE: &str = "bucket-growth";
const STAMP_FILE: &str = "bucket-stamp";

#[derive(clap::Subcommand)]
pub enum StoreCommand {
    /// Serve blocks from a folder or an S3 bucket until stopped
    Run(Run),
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    data: DataFolder,
    #[command(flatten)]
    bucket: BucketOptions,
    /// Make the bucket with this id the studio's although it had another, or accept an older copy
    /// of it; a start without this shows the id. Files whose blocks are only in the old one become unreadable
    // Gains a working store after the bucket is lost or put back; there is no figure to measure.
    // Off because an unmounted folder or an old copy would pass for the bucket. Give it for the one
    // start that replaces the bucket. See journal/bugs/D22-copy-passes-for-bucket.md.
    #[arg(long, value_name = "ID")]
    new_bucket: Option<String>,
    /// Let the studio take up a bucket that has no conditional writes. If its listings lag, a hub that
    /// has been replaced can then overwrite confirmed commits
    // Gains the use of providers that lack them; there is no figure to measure. Off because nothing
    // can then fence a hub for certain. Give it for the first start, if the provider's listings are
    // consistent. See journal/bugs/U8-segments-without-conditional-writes.md.
    #[arg(long)]
    accept_no_fencing: bool,
}

impl StoreCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Run(run) = self;
        tokio::select! {
            () = stop_signal()? => Ok(()),
            result = run.serve() => result,
        }
    }
}

impl Run {
    async fn serve(self) -> Result<()> {
        let enrolment = self.data.load(Role::Store)?;
        rushes_hub_api::release::require_own(&enrolment).await.map_err(anyhow::Error::msg)?;
        let identity = enrolment.identity()?;
        let receipts =
            enrolment.secrets.receipts.clone().context("the enrolment has no receipt key")?;
        let waived = self.new_bucket.as_deref().map(str::to_ascii_lowercase);
        let stamp_file =
            StampFile { path: enrolment.folder.join(STAMP_FILE), waived: waived.clone() };
        let bucket = Bucket::open_stamped(&self.backend(&enrolment)?, Some(stamp_file)).await?;
        let bucket = Arc::new(bucket);
        let hub = HubClient::for_node(&enrolment, &identity);

        // A bucket that the hub has accepted before may be read while the hub is away.
        let (accepted, id) = (enrolment.folder.join(ACCEPTED_BUCKET_FILE), bucket.id().to_owned());
        let has_served = fs::read_to_string(&accepted).is_ok_and(|known| known == id);
        let terms = Terms { waived, has_served, accepts_no_fencing: self.accept_no_fencing };
        let mut claimant = Claimant::new(&hub, &bucket, terms);
        if !has_served {
            tracing::info!("asking the hub whether this is the studio's bucket");
            claimant.claim().await?;
            let recorded = File::create(&accepted)
                .and_then(|mut file| file.write_all(id.as_bytes()).and_then(|()| file.sync_all()));
            recorded.with_context(|| format!("cannot write {}", accepted.display()))?;
        }

        // A replica asks its stores whether it is still the studio's hub.
        let roster = hub.roster();
        let known = move |_| std::future::ready(roster.borrow().standing.clone());
        let server =
            rushes_hub_api::standing::serve(Server::bind(enrolment.listen, &identity)?, known);
        let others = watch::Sender::default();
        let siblings = Siblings { identity: identity.clone(), addresses: others.subscribe() };
        let (meter, trouble) = (Meter::default(), bucket.trouble());
        let _listener =
            rushes_store::serve(server, bucket.clone(), receipts, meter.clone(), Some(siblings))
                .start();
        tracing::info!(name = enrolment.member.name, listen = %enrolment.listen, "the store is running");
        let size = watch::Sender::default();
        let reporting = async {
            hub.keep_reporting(|| report(&meter, trouble(), *size.borrow())).await;
            Ok(())
        };
        tokio::try_join!(
            claimant.keep_claiming(),
            bucket.try_deleting().map(Ok),
            bucket.keep_last_segment().map(Ok::<_, anyhow::Error>),
            list_others(&hub, identity.id(), others),
            measuring::run(&bucket, enrolment.folder.join(GROWTH_FILE), &size),
            collecting::run(
                (hub.clone(), identity.clone()),
                bucket.clone(),
                enrolment.folder.join(COLLECTOR_FOLDER)
            ),
            reporting
        )
        .map(drop)
    }

    fn backend(&self, enrolment: &Enrolment) -> Result<Backend> {
        let default = || Backend::Folder(enrolment.folder.join("blocks"));
        Ok(self.bucket.backend()?.unwrap_or_else(default))
    }
}

/// Keeps `others` current with the addresses of the studio's other stores, and never returns.
async fn list_others(
    hub: &HubClient,
    me: MachineId,
    others: watch::Sender<Vec<String>>,
) -> Result<()> {
    let mut rosters = hub.roster();
    loop {
        let stores = rosters.borrow_and_update().stores.clone().into_iter();
        let addresses: Vec<_> = stores.filter(|it| it.id != me).map(|it| it.address).collect();
        others.send_if_modified(|old| std::mem::replace(old, addresses) != *old);
        rosters.changed().await?;
    }
}

fn report(
    meter: &Meter,
    bucket_trouble: Option<String>,
    bucket_size: Option<BucketSize>,
) -> Report {
    metrics::gauge!("rushes_store_bucket_is_failing").set(u8::from(bucket_trouble.is_some()));
    // An alert sees a counter's first rise only if it has been at zero.
    for counter in ["rushes_store_bucket_failures_total", "rushes_store_damaged_blocks_total"] {
        metrics::counter!(counter).increment(0);
    }
    let carried = |rushes_store::Carried { bytes_total, capacity_bytes_per_s }| Carried {
        bytes_total,
        capacity_bytes_per_s,
    };
    let uplinks = meter.by_office().into_iter().map(|(office, usage)| {
        (office, UplinkTotals { down: carried(usage.down), up: carried(usage.up) })
    });
    Report { uplinks: uplinks.collect(), bucket_trouble, bucket_size, ..Report::default() }
}
