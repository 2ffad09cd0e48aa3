//! The way to the bucket: through a store or, when none is left, directly.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rushes_store::{Backend, Bucket, LogSurvey, Logged, Reach, StoreClient, StoreError};
use rushes_wire::Identity;
use tokio::sync::watch;

pub const STORE_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const DELETED_AT_ONCE: usize = 500;

pub enum Source {
    /// Addresses, of which one must answer.
    Stores(Vec<String>),
    Bucket(Backend),
}

/// A request failed, which says nothing of what the bucket holds.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the bucket")]
pub struct Outage;

pub enum Access {
    Store(StoreClient),
    Direct(Box<Bucket>),
}

impl Access {
    pub async fn open(identity: &Identity, source: Source) -> Result<Self> {
        let stores = match source {
            Source::Bucket(at) => {
                return Ok(Self::Direct(Bucket::open_existing(&at).await?.into()));
            }
            Source::Stores(stores) => stores,
        };
        let unreachable = format!("cannot reach a store of this studio at {}", stores.join(" or "));
        let store = StoreClient::start(identity.clone(), watch::channel(stores).1);
        let mut reach = store.reach();
        let connected = reach.wait_for(|reach| *reach == Reach::Reachable);
        ensure!(tokio::time::timeout(STORE_CONNECT_TIMEOUT, connected).await.is_ok(), unreachable);
        Ok(Self::Store(store))
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match self {
            Self::Direct(bucket) => bucket.get_object(name).await.context(Outage),
            Self::Store(store) => match store.get_object(name).await {
                Err(StoreError::NotFound) => Ok(None),
                found => found.map(Some).context(Outage),
            },
        }
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        match self {
            Self::Direct(bucket) => bucket.put_object(name, bytes).await.context(Outage),
            Self::Store(store) => store.put_object(name, bytes).await.context(Outage),
        }
    }

    /// In order.
    pub async fn delete(&self, names: &[String]) -> Result<()> {
        for names in names.chunks(DELETED_AT_ONCE) {
            match self {
                Self::Direct(bucket) => bucket.delete_objects(names).await.context(Outage)?,
                Self::Store(store) => store.delete_objects(names).await.context(Outage)?,
            }
        }
        Ok(())
    }

    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        match self {
            Self::Direct(bucket) => bucket.list_objects(prefix).await.context(Outage),
            Self::Store(store) => store.list_objects(prefix).await.context(Outage),
        }
    }

    pub async fn fetch_segment(&self, number: u64) -> Result<Option<Bytes>> {
        match self {
            Self::Direct(bucket) => bucket.fetch_segment(number).await.context(Outage),
            Self::Store(store) => store.fetch_segment(number).await.context(Outage),
        }
    }

    pub async fn append_segment(&self, number: u64, sealed: Bytes) -> Result<Logged> {
        match self {
            Self::Direct(bucket) => bucket.append_segment(number, sealed).await.context(Outage),
            Self::Store(store) => store.append_segment(number, sealed).await.context(Outage),
        }
    }

    pub async fn survey_log(&self) -> Result<LogSurvey> {
        match self {
            Self::Direct(bucket) => bucket.survey_log().await.context(Outage),
            Self::Store(store) => store.survey_log().await.context(Outage),
        }
    }

    pub async fn trim_log(&self, kept: u64) -> Result<()> {
        match self {
            Self::Direct(bucket) => bucket.trim_log(kept).await.context(Outage),
            Self::Store(store) => store.trim_log(kept).await.context(Outage),
        }
    }
}
