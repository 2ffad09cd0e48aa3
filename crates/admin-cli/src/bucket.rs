//! The options that say where the studio's bucket is.

use std::env;
use std::path::PathBuf;

use anyhow::Result;
use rushes_store::{Backend, S3Keys, S3Settings};

#[derive(clap::Args)]
pub struct BucketOptions {
    /// The folder that holds the blocks [a store's default: `blocks` in its data folder]
    #[arg(long, value_name = "DIR", conflicts_with = "s3_bucket")]
    folder: Option<PathBuf>,
    /// The bucket that holds the blocks, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY;
    /// a start without them lists the variables for temporary keys
    #[arg(long, value_name = "NAME", requires = "s3_endpoint")]
    s3_bucket: Option<String>,
    /// The S3 service, such as https://s3.eu-west-2.amazonaws.com
    #[arg(long, value_name = "URL", requires = "s3_bucket")]
    s3_endpoint: Option<String>,
    /// The bucket's region
    #[arg(long, value_name = "REGION", default_value = "us-east-1")]
    s3_region: String,
}

impl BucketOptions {
    /// `None` if none was named.
    pub fn backend(&self) -> Result<Option<Backend>> {
        let Some((bucket, endpoint)) = self.s3_bucket.clone().zip(self.s3_endpoint.clone()) else {
            return Ok(self.folder.clone().map(Backend::Folder));
        };
        // From the environment only, because any local user can read a command line.
        let keys = S3Keys::from_variables(|name| env::var(name).ok())?;
        Ok(Some(Backend::S3(S3Settings { endpoint, bucket, region: self.s3_region.clone(), keys })))
    }
}
