//! The bucket as an S3 service, which each store reaches through a proxy that can misbehave.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::Lab;
use crate::studio::folder_s3;
use crate::studio::s3::{self, AT_ONCE, Minio, Proxy, Treatment};
use crate::units::Rate;

pub struct Bucket {
    /// By store.
    proxies: BTreeMap<String, Proxy>,
    _minio: Option<Minio>,
}

impl Bucket {
    /// Has these stores use it from their next start on. Unless it `is_minio`, its blocks are where a
    /// folder's would be.
    pub fn serve(lab: &Lab, stores: &[String], is_minio: bool) -> Result<Bucket> {
        let folder = lab.node("store-1")?.bucket();
        let service =
            if is_minio { s3::free_address()? } else { folder_s3::serve(folder.clone())? };
        let _minio = is_minio.then(|| Minio::start(&folder, service)).transpose()?;
        let connect = |store: &String| {
            let proxy = Proxy::before(service)?;
            proxy.serve(lab.inside(store, || Ok(TcpListener::bind(proxy.address)?))?)?;
            let arguments = s3::store_arguments(proxy.address);
            lab.set_arguments(store, &arguments.each_ref().map(String::as_str))?;
            Ok((store.clone(), proxy))
        };
        Ok(Bucket { proxies: stores.iter().map(connect).collect::<Result<_>>()?, _minio })
    }

    /// Answers 503 to all that a store asks, for a time.
    pub fn throttle(&self, store: &str, time: Duration) -> Result<()> {
        self.treat(store, time, |_| Treatment::Throttle)
    }

    /// The same for a sixteenth of the blocks.
    pub fn throttle_prefix(&self, store: &str, time: Duration, seed: u64) -> Result<()> {
        let prefix = format!("/v1/blocks/{:x}", seed % 16);
        self.treat(store, time, move |request| {
            if request.contains(&prefix) { Treatment::Throttle } else { AT_ONCE }
        })
    }

    pub fn limit(&self, store: &str, rate: Option<Rate>) -> Result<()> {
        self.proxy(store).map(|proxy| proxy.limit(rate))
    }

    fn proxy(&self, store: &str) -> Result<&Proxy> {
        self.proxies.get(store).context("only a store has a bucket")
    }

    /// Throttles, drops or stalls most of what a store asks, for a time.
    pub fn falter(&self, store: &str, time: Duration, seed: u64) -> Result<()> {
        let (mut random, end) = (StdRng::seed_from_u64(seed), Instant::now() + time);
        self.treat(store, time, move |_| match random.random_range(0..4) {
            0 => Treatment::Throttle,
            1 => Treatment::HangUp,
            2 => Treatment::Delay(end.saturating_duration_since(Instant::now())),
            _ => AT_ONCE,
        })
    }

    fn treat(
        &self,
        store: &str,
        time: Duration,
        rule: impl FnMut(&str) -> Treatment + Send + 'static,
    ) -> Result<()> {
        let proxy = self.proxy(store)?;
        proxy.set(rule);
        std::thread::sleep(time);
        proxy.set(|_| AT_ONCE);
        Ok(())
    }

    /// How many requests it has answered since this was last asked.
    pub fn take_request_count(&self) -> u64 {
        self.proxies.values().map(|proxy| proxy.take_answered().len() as u64).sum()
    }
}
