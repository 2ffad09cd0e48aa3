//! Keeping to the collector's latest list: see [`rushes_format::bars`].
//!
//! The bucket itself says which list that is. Every check of its identity also looks for the mark
//! that this store's list has ended, and whatever was vouched for under an ended list is done
//! again. So no store is ever out of date, however long it was paused, and none needs the hub.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, anyhow};
use parking_lot::RwLock;
use rushes_format::BlockId;
use rushes_format::bars::{Bars, ENDED_PATH, ObjectName, SPARES_PATH, ended_path};

use super::{Ailing, Bucket};

pub struct Barring {
    known: RwLock<Arc<Bars>>,
    /// The latest list has this number at least.
    least: AtomicU64,
    loading: tokio::sync::Mutex<()>,
}

impl Default for Barring {
    fn default() -> Self {
        Self { known: Arc::new(Bars::NONE).into(), least: 0.into(), loading: ().into() }
    }
}

impl Barring {
    pub fn known(&self) -> Arc<Bars> {
        self.known.read().clone()
    }

    pub fn number(&self) -> u64 {
        self.least.load(SeqCst)
    }

    pub fn handle_ended(&self, number: u64) {
        self.least.fetch_max(number.saturating_add(1), SeqCst);
    }
}

impl Bucket {
    /// Does `work` until it has all been done under the latest list. It must end with
    /// [`Self::confirm`] if it says that the bucket has anything.
    pub(crate) async fn vouching<T, F: Future<Output = Result<T>>>(
        &self,
        mut work: impl FnMut() -> F,
    ) -> Result<T> {
        loop {
            let list = self.latest_list().await?;
            let done = work().await?;
            if self.objects.barring.number() == list {
                return Ok(done);
            }
        }
    }

    /// What was found under an earlier list than this no longer counts.
    pub(crate) fn list_in_use(&self) -> u64 {
        self.objects.barring.known().number
    }

    /// Fails unless what another request has just stored still counts.
    pub(crate) async fn confirm_stored(&self, id: BlockId) -> Result<()> {
        self.confirm().await?;
        let barred = || anyhow!("block {id} was stored as the collector began").context(Ailing);
        self.seen_at(id).map(drop).ok_or_else(barred)
    }

    async fn latest_list(&self) -> Result<u64> {
        let barring = &self.objects.barring;
        if barring.known().number < barring.number() {
            let _alone = barring.loading.lock().await;
            if barring.known().number < barring.number() {
                Box::pin(self.load_list()).await.context("cannot read the collector's list")?;
            }
        }
        Ok(barring.known().number)
    }

    async fn load_list(&self) -> Result<()> {
        let barring = &self.objects.barring;
        let mut ended = self.objects.paths_under(ENDED_PATH).await?;
        ended.push(ended_path(barring.number() - 1));
        let read = |path: String| async move { self.read_twice(&path.into()).await };
        let bars = Bars::load(&ended, read).await?;
        self.confirm().await?;
        if bars.is_damaged() && bars.number == barring.number() {
            tracing::error!(
                "the collector's list is damaged, so blocks get spare names until its next round"
            );
        }
        self.damaged.lock().retain(|id| !bars.bars((*id).into()));
        barring.least.fetch_max(bars.number, SeqCst);
        *barring.known.write() = bars.into();
        Ok(())
    }

    /// The newest first.
    pub(super) async fn spares(&self, id: BlockId) -> Result<Vec<ObjectName>> {
        if self.objects.barring.number() == 0 {
            return Ok(Vec::new());
        }
        let paths = Box::pin(self.objects.paths_under(&format!("{SPARES_PATH}/{id}"))).await?;
        let mut names = Vec::from_iter(paths.iter().filter_map(|it| ObjectName::parse(it)));
        names.sort_by_key(|it| std::cmp::Reverse(it.spare));
        Ok(names)
    }
}
