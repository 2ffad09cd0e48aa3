//! `rushes store`.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rushes_format::Role;
use rushes_hub_api::{Enrolment, HubClient};
use rushes_store::{Backend, Bucket, S3Settings};
use rushes_wire::Server;

use crate::node::{DataFolder, stop_signal};

#[derive(clap::Subcommand)]
pub enum StoreCommand {
    /// Serve blocks from a folder or an S3 bucket until stopped
    Run(Run),
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    data: DataFolder,
    /// Keep the blocks in this folder [default: `blocks` in the data folder]
    #[arg(long, value_name = "DIR", conflicts_with = "s3_bucket")]
    folder: Option<PathBuf>,
    /// Keep the blocks in this bucket, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, value_name = "NAME", requires = "s3_endpoint")]
    s3_bucket: Option<String>,
    /// The S3 service, such as https://s3.eu-west-2.amazonaws.com
    #[arg(long, value_name = "URL", requires = "s3_bucket")]
    s3_endpoint: Option<String>,
    /// The bucket's region
    #[arg(long, value_name = "REGION", default_value = "us-east-1")]
    s3_region: String,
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
        let identity = enrolment.identity()?;
        let receipts = enrolment.secrets.receipts.clone().context("the enrolment has no receipt key")?;
        let bucket = Bucket::open(&self.backend(&enrolment)?).await?;
        let _hub = HubClient::for_node(&enrolment, &identity);

        let server = Server::bind(enrolment.listen, &identity)?;
        let _listener = rushes_store::serve(server, bucket, receipts).start();
        tracing::info!(name = enrolment.member.name, listen = %enrolment.listen, "the store is running");
        std::future::pending().await
    }

    fn backend(&self, enrolment: &Enrolment) -> Result<Backend> {
        let Some((bucket, endpoint)) = self.s3_bucket.clone().zip(self.s3_endpoint.clone()) else {
            let folder = self.folder.clone().unwrap_or_else(|| enrolment.folder.join("blocks"));
            return Ok(Backend::Folder(folder));
        };
        // From the environment only, because any local user can read a command line.
        let key = |name| {
            let key = env::var(name).with_context(|| format!("set {name} to use an S3 bucket"))?;
            anyhow::Ok(key.trim().to_owned())
        };
        Ok(Backend::S3(S3Settings {
            endpoint,
            bucket,
            region: self.s3_region.clone(),
            access_key: key("AWS_ACCESS_KEY_ID")?,
            secret_key: key("AWS_SECRET_ACCESS_KEY")?,
        }))
    }
}
