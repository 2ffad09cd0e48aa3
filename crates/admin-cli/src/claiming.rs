//! Keeps a store and the hub agreed on the studio's bucket. Stores over different buckets, or
//! different copies of one, would each hold only some of the studio's blocks.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::TryFutureExt;
use rushes_hub_api::{HubClient, HubError};
use rushes_ledger::{Action, Answer, BucketRecord, Query};
use rushes_store::{Bucket, Claim, OlderCopy, Stamp};
use tokio::sync::watch;
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A bucket can also be written over while it goes on answering.
const GAPS_INTERVAL: Duration = Duration::from_mins(10);

pub struct Terms {
    /// What `--new-bucket` names, until it has been used. Left in a service file, it must accept
    /// nothing else, such as an unmounted, empty folder.
    pub waived: Option<String>,
    /// This studio's hub has accepted the bucket from this store before.
    pub has_served: bool,
    pub accepts_no_fencing: bool,
}

pub struct Claimant<'a> {
    hub: &'a HubClient,
    bucket: Claim,
    contents: &'a Bucket,
    id: String,
    terms: Terms,
    /// The operator has accepted an older copy, and the hub has yet to hear of it.
    is_copy: bool,
    /// Marked as seen once the hub has one as new.
    own_stamp: watch::Receiver<Option<Stamp>>,
    last_told: Option<Stamp>,
    trouble: watch::Receiver<Option<String>>,
    /// When the bucket was last found to have its latest blocks, unless it has been away since.
    found_whole: Option<Instant>,
}

impl<'a> Claimant<'a> {
    pub fn new(hub: &'a HubClient, contents: &'a Bucket, terms: Terms) -> Self {
        let (id, bucket) = (contents.id().to_owned(), contents.claim());
        let (is_copy, own_stamp) = (bucket.is_waived(), bucket.own_stamp());
        let (trouble, last_told, found_whole) = (bucket.trouble(), None, None);
        Self {
            hub,
            bucket,
            contents,
            id,
            terms,
            is_copy,
            own_stamp,
            last_told,
            trouble,
            found_whole,
        }
    }

    /// Fails unless this is the studio's bucket. Waits for the hub as long as it takes.
    pub async fn claim(&mut self) -> Result<()> {
        let replace = self.is_to_replace().await?;
        self.require_fencing(replace).await?;
        self.claim_id(replace).await?;
        let bucket = self.bucket.clone();
        loop {
            let record = self.record().await?;
            match self.agree(&record).and_then(|()| bucket.confirm()).await {
                Err(error) if !error.is::<OlderCopy>() => sleep(RETRY_DELAY).await,
                agreed => break agreed.context("cannot serve this bucket"),
            }
        }
    }

    /// Fails once the studio has moved to another bucket. While this one is an older copy it is away.
    pub async fn keep_claiming(mut self) -> Result<()> {
        self.claim().await?;
        let mut rosters = self.hub.roster();
        rosters.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = self.own_stamp.changed() => self.own_stamp.mark_changed(),
                // Until it has a new epoch, every receipt that it gives is refused.
                Ok(()) = rosters.changed() => {}
                () = sleep(CHECK_INTERVAL) => {}
            }
            let record = self.record().await?;
            let told = async {
                self.agree(&record).await?;
                self.tell_of_gaps(&record).await?;
                self.tell_stamp(&record).await
            };
            if let Err(error) = told.await {
                tracing::debug!("the hub lacks the bucket's latest stamp: {error:#}");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// A studio that is on such a bucket already goes on, and `rushes admin status` tells of it.
    async fn require_fencing(&self, replace: bool) -> Result<()> {
        if self.terms.accepts_no_fencing
            || !(replace || (!self.terms.has_served && self.current().await?.is_none()))
        {
            return Ok(());
        }
        ensure!(
            self.contents.keeps_conditions().await.context("cannot try the bucket's writes")?,
            "cannot serve this bucket: it has no conditional writes, so it cannot keep a hub that \
             has been replaced from overwriting commits. Use another, or pass --accept-no-fencing"
        );
        Ok(())
    }

    /// A bucket that a studio has used is named together with the studio's last change of bucket, so an
    /// option that was left in a service file cannot bring it back.
    async fn is_to_replace(&mut self) -> Result<bool> {
        let id = self.id.clone();
        let is_other =
            |it: &Option<(String, BucketRecord)>| it.as_ref().is_none_or(|it| it.0 != id);
        let first = self.current().await?;
        // The hub's disk is then from before its first store ran, and the bucket's log will tell it so.
        if first.is_none() && self.terms.has_served {
            return Ok(false);
        }
        if is_other(&first)
            // Early releases kept no log there.
            && (self.contents.survey_log().await?.last > 0
                || (first.is_some() && self.contents.has_blocks().await?))
            // Another store may have claimed it meanwhile.
            && let current = self.current().await?
            && is_other(&current)
        {
            let changed = current.as_ref().and_then(|it| it.1.replaced_at).unwrap_or(0);
            let name = format!("{id}{changed:016x}");
            if self.terms.waived.take_if(|it| it.eq_ignore_ascii_case(&name)).is_some() {
                return Ok(true);
            }
            match current {
                Some((known, _)) => bail!(
                    "cannot serve this bucket: the studio keeps its blocks in bucket {known}, and \
                     this one is {id}, which it has given up or is another studio's. Check --folder \
                     or --s3-bucket; or pass --new-bucket {name} to give up the present one"
                ),
                None => bail!(
                    "cannot serve this bucket: it is another studio's. Give a new studio an empty \
                     folder or bucket, or see `rushes hub restore --help` to bring that studio back. \
                     Pass --new-bucket {name} only if this hub was restored from it"
                ),
            }
        }
        Ok(self.terms.waived.take_if(|it| it.eq_ignore_ascii_case(&id)).is_some())
    }

    async fn claim_id(&self, replace: bool) -> Result<()> {
        let id = &self.id;
        let claim = || self.hub.manage(Action::ClaimBucket { id: id.clone(), replace });
        match patiently(claim).await {
            Err(error @ HubError::Refused(_)) => bail!(
                "cannot serve this bucket: {error}. Check --folder or --s3-bucket, and that its \
                 disk is mounted; or pass --new-bucket {id} to give up the old one"
            ),
            claimed => Ok(claimed.map(drop)?),
        }
    }

    /// The hub's latest, once that names this bucket.
    async fn record(&self) -> Result<BucketRecord> {
        loop {
            match self.current().await? {
                Some((id, record)) if id == self.id => break Ok(record),
                // A hub that has been restored may know of none.
                _ => self.claim_id(false).await?,
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn current(&self) -> Result<Option<(String, BucketRecord)>> {
        let ask = || async { self.hub.query(Query::Bucket, self.hub.catch_up().await?).await };
        loop {
            match patiently(ask).await.map(|answered| answered.value) {
                Ok(Answer::Bucket(current)) => break Ok(current),
                Ok(_) => break Err(HubError::wrong_reply().into()),
                Err(HubError::HistoryLost) => sleep(RETRY_DELAY).await,
                Err(error) => break Err(error.into()),
            }
        }
    }

    /// Holds the bucket to `record`, or else puts an accepted copy in the record's place.
    async fn agree(&mut self, record: &BucketRecord) -> Result<()> {
        let stamp = record.stamp.map(Stamp::from_be_bytes);
        let is_named =
            |waived: &mut String| stamp.is_some_and(|it| *waived == format!("{it:032x}"));
        self.is_copy |= self.terms.waived.take_if(is_named).is_some();
        if !self.is_copy {
            self.bucket.handle_record(stamp, record.epoch);
            return Ok(());
        }
        self.tell_of_copy(record).await
    }

    /// A copy that has every stamp has the hub's whole log, so the hub need only take stock.
    async fn tell_of_gaps(&mut self, record: &BucketRecord) -> Result<()> {
        let has_been_away = self.trouble.has_changed()?;
        self.trouble.mark_unchanged();
        self.found_whole.take_if(|at| has_been_away || at.elapsed() > GAPS_INTERVAL);
        if self.found_whole.is_some() {
            return Ok(());
        }
        match self.contents.lacks_latest_blocks().await {
            Ok(true) => {
                tracing::error!(
                    "the bucket lacks blocks that were lately stored; checking all of it"
                );
                return self.tell_of_copy(record).await;
            }
            Ok(false) => self.found_whole = Some(Instant::now()),
            Err(error) => tracing::debug!("cannot look for the latest blocks: {error:#}"),
        }
        Ok(())
    }

    /// Fails even if it works, as `record` is then outdated.
    async fn tell_of_copy(&mut self, record: &BucketRecord) -> Result<()> {
        self.replace_stamp(record, self.bucket.leave_stamp().await?, true).await?;
        self.is_copy = false;
        self.bucket.end_waiver();
        bail!("the hub's record has just changed")
    }

    async fn tell_stamp(&mut self, record: &BucketRecord) -> Result<()> {
        let stamp = record.stamp.map(Stamp::from_be_bytes);
        if stamp.is_some() && !self.own_stamp.has_changed()? {
            return Ok(());
        }
        // Another store's may be newer than this one's own, and must not give way to it.
        let own = *self.own_stamp.borrow_and_update();
        let told = async {
            let newer = match own.filter(|_| stamp.is_some() && stamp == self.last_told) {
                Some(own) => own,
                None => self.bucket.leave_stamp().await?,
            };
            self.replace_stamp(record, newer, false).await
        };
        told.await.inspect_err(|_| self.own_stamp.mark_changed())
    }

    async fn replace_stamp(
        &mut self,
        record: &BucketRecord,
        stamp: Stamp,
        is_copy: bool,
    ) -> Result<()> {
        let (id, after) = (self.id.clone(), record.stamp);
        let action = Action::StampBucket { id, after, stamp: stamp.to_be_bytes(), is_copy };
        self.hub.manage(action).await?;
        self.last_told = Some(stamp);
        metrics::counter!("rushes_store_stamps_total").increment(1);
        Ok(())
    }
}

pub async fn patiently<T, F: Future<Output = Result<T, HubError>>>(
    ask: impl Fn() -> F,
) -> Result<T, HubError> {
    loop {
        match ask().await {
            Err(error) if error.is_transient() => sleep(RETRY_DELAY).await,
            answer => return answer,
        }
    }
}
