//! Puts a benchmark's store over S3 that is some way off, in place of a folder.

use std::time::Duration;

use anyhow::Result;

use crate::studio::s3::{self, S3, Treatment};
use crate::units::parse_duration;
use crate::{Lab, Role, Spec};

#[derive(clap::Args)]
pub struct Storage {
    /// Use an S3 bucket, and add this to every request to it (needs `minio`) [default: a folder]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub bucket_latency: Option<Duration>,
}

impl Storage {
    /// A bucket runs on the store's machine, which must exist first, so [`Storage::start`] adds
    /// the store.
    pub fn apply(&self, spec: Spec) -> Spec {
        match self.bucket_latency {
            Some(_) => Spec { stores: 0, environment: s3::environment(), ..spec },
            None => spec,
        }
    }

    /// The bucket lasts until what this returns is dropped.
    pub fn start(&self, lab: &Lab) -> Result<Option<S3>> {
        let Some(latency) = self.bucket_latency else { return Ok(None) };
        let store = lab.add(Role::Store, None)?.name;
        let s3 = lab.inside(&store, S3::start)?;
        s3.proxy.set(move |_| Treatment::Delay(latency));
        let arguments = s3::store_arguments(s3.proxy.address);
        lab.set_arguments(&store, &arguments.each_ref().map(String::as_str))?;
        lab.start(&[&store])?;
        lab.wait_for_offices()?;
        Ok(Some(s3))
    }
}
