//! A bucket at an S3 service: its address, its keys, and how an object is put there or deleted.

mod bulk;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, PutMode, PutResult, RetryConfig, RetryError};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::requests::Room;

/// Requests have their own limits, which go by progress. This ends one that nobody waits for.
const MAX_REQUEST_TIME: Duration = Duration::from_secs(300);
/// A proxy or a NAT can drop idle connections without a word, and each then costs a request a try.
/// A burst leaves thousands, so they are given up before any such timeout.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);
const ABANDONED_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// What S3 deletes in one request.
const BULK_OBJECTS: usize = 1000;

/// The variables that each of the S3 library's providers needs, and those that it can take, in the
/// library's order. Given less, it would ask a cloud's metadata address that nobody had named.
const KEY_SOURCES: [(&[&str], &[&str]); 5] = [
    (&["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], &["AWS_SESSION_TOKEN"]),
    (
        &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
        &["AWS_ROLE_SESSION_NAME", "AWS_ENDPOINT_URL_STS"],
    ),
    (&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"], &[]),
    (&["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"], &[]),
    (&["AWS_METADATA_ENDPOINT"], &[]),
];

pub struct S3Settings {
    pub endpoint: String,
    pub bucket: String,
    pub region: String,
    pub keys: S3Keys,
}

/// Fixed keys, or where to get temporary ones, which are then renewed before they expire.
pub struct S3Keys(Vec<(AmazonS3ConfigKey, String)>);

impl S3Keys {
    /// `variable` looks one up in the environment.
    pub fn from_variables(variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let setting = |name: &&str| {
            let value = Some(variable(name)?.trim().to_owned()).filter(|it| !it.is_empty())?;
            Some((name.to_ascii_lowercase().parse().expect("the library knows each"), value))
        };
        let complete = KEY_SOURCES.iter().find_map(|(needed, optional)| {
            let mut settings: Vec<_> = needed.iter().map(setting).collect::<Option<_>>()?;
            settings.extend(optional.iter().filter_map(setting));
            Some(Self(settings))
        });
        complete.with_context(|| {
            let [fixed, others @ ..] = KEY_SOURCES.map(|(needed, _)| needed.join(" and "));
            format!(
                "set {fixed} to use an S3 bucket. For temporary keys, set {}",
                others.join("; or ")
            )
        })
    }
}

pub struct S3 {
    pub plain: Arc<AmazonS3>,
    /// Object Lock needs a checksum on every write, and some services refuse a write that has one.
    summing: AmazonS3,
    sends_checksums: AtomicBool,
    /// It sends a request for each object that it deletes, with no checksum.
    singly: AmazonS3,
}

impl S3 {
    pub fn open(settings: &S3Settings) -> Result<Arc<Self>> {
        // Blocks are encrypted, so a bucket on the studio's own network may speak plain HTTP.
        let client = ClientOptions::new()
            .with_allow_http(true)
            .with_timeout(MAX_REQUEST_TIME)
            .with_pool_idle_timeout(MAX_IDLE_TIME);
        let mut builder = AmazonS3Builder::new()
            .with_endpoint(&settings.endpoint)
            .with_client_options(client)
            .with_http_connector(bulk::Connector)
            // The library's retries would hide a bucket that is away, and be timed as one request.
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
            .with_bucket_name(&settings.bucket)
            .with_region(&settings.region);
        for (key, value) in &settings.keys.0 {
            builder = builder.with_config(*key, value);
        }
        let plain = Arc::new(builder.clone().build()?);
        let builder = builder.with_credentials(plain.credentials().clone());
        let summing = builder.clone().with_checksum_algorithm(Checksum::SHA256).build()?;
        let singly = builder.with_disable_bulk_delete(true).build()?;
        Ok(Arc::new(Self { plain, summing, sends_checksums: true.into(), singly }))
    }

    /// Some services have no bulk delete, or refuse its checksum. A request that was refused will
    /// never land, so each name is still deleted only once.
    pub async fn delete(&self, paths: &[Path]) -> Result<()> {
        for paths in paths.chunks(BULK_OBJECTS) {
            let delete_by = |client: &AmazonS3| {
                let paths = stream::iter(paths.to_vec()).map(Ok).boxed();
                client.delete_stream(paths).map_ok(drop).err_into::<anyhow::Error>()
            };
            match delete_by(&self.plain).try_collect().await {
                Err(error) if is_unsupported(&error) || status_of(&error) == Some(405) => {}
                deleted => {
                    let () = deleted?;
                    continue;
                }
            }
            // Any other 404 means that the request failed.
            let judge =
                async |error| if has_code(&error, "NoSuchKey") { Ok(()) } else { Err(error) };
            delete_by(&self.singly).or_else(judge).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Dropping a request does not stop its upload: the kernel sends what it was given. So one that
    /// nobody waits for goes on, and keeps its room, until it has ended or is seen to have stalled.
    /// `delay` is what the bucket takes over an empty request.
    pub async fn put(
        self: &Arc<Self>,
        (path, bytes, mode): (&Path, &Bytes, PutMode),
        room: Room,
        delay: Duration,
    ) -> Result<PutResult> {
        let Some(share) = room else { return self.send(path, bytes, mode).await };
        let (s3, path, bytes) = (self.clone(), path.clone(), bytes.clone());
        let (mut report, outcome) = oneshot::channel();
        tokio::spawn(async move {
            let abandoned = async {
                report.closed().await;
                while !share.is_overtaken() {
                    sleep(ABANDONED_CHECK_INTERVAL).await;
                }
            };
            let began = Instant::now();
            let result = tokio::select! {
                result = s3.send(&path, &bytes, mode) => result,
                () = abandoned => return,
            };
            if result.is_ok() {
                share.handle_delivered(began.elapsed(), delay);
            }
            let _ = report.send(result);
        });
        outcome.await?
    }

    /// Keeps to whichever form of request the bucket last understood.
    async fn send(&self, path: &Path, bytes: &Bytes, mode: PutMode) -> Result<PutResult> {
        let put = async |has_checksum| {
            let client = if has_checksum { &self.summing } else { &*self.plain };
            anyhow::Ok(client.put_opts(path, bytes.clone().into(), mode.clone().into()).await?)
        };
        let usual = self.sends_checksums.load(Relaxed);
        let first = put(usual).await;
        if !first.as_ref().is_err_and(is_unsupported) {
            return first;
        }
        let second = put(!usual).await;
        if second.as_ref().is_err_and(is_unsupported) {
            return first;
        }
        self.sends_checksums.store(!usual, Relaxed);
        second
    }
}

/// Whether the service has refused a request for its form, such as for a header that it does not know.
pub fn is_unsupported(error: &anyhow::Error) -> bool {
    // Temporary keys that have expired get a 400 too.
    matches!(status_of(error), Some(400 | 501))
        && !has_code(error, "Token")
        && crate::Hindrance::of(error).kind == crate::HindranceKind::Refused
}

fn answer_of(error: &anyhow::Error) -> Option<&RetryError> {
    error.chain().find_map(|cause| cause.downcast_ref())
}

fn status_of(error: &anyhow::Error) -> Option<u16> {
    Some(answer_of(error)?.status()?.as_u16())
}

/// Whether the service's code for the error ends so.
fn has_code(error: &anyhow::Error, ending: &str) -> bool {
    let body = answer_of(error).and_then(RetryError::body);
    body.is_some_and(|body| body.contains(&format!("{ending}</Code>")))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    #[tokio::test]
    async fn a_connection_that_a_proxy_may_have_forgotten_is_not_used_again() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let answer_once = |mut stream: std::net::TcpStream| {
            let mut lines = BufReader::new(stream.try_clone().unwrap()).lines();
            lines.find(|line| line.as_ref().unwrap().is_empty());
            stream.write_all(b"HTTP/1.1 200 \r\nETag: 0\r\nContent-Length: 0\r\n\r\n").unwrap();
            lines.next();
        };
        std::thread::spawn(move || {
            for stream in listener.incoming().take(2) {
                std::thread::spawn(move || answer_once(stream.unwrap()));
            }
        });
        let keys = S3Keys::from_variables(|name| name.contains("ACCESS_KEY").then(|| "x".into()));
        let (bucket, region) = ("footage".into(), "here".into());
        let s3 = S3::open(&S3Settings { endpoint, bucket, region, keys: keys.unwrap() }).unwrap();
        let put = async || s3.send(&"x".into(), &Bytes::new(), PutMode::Overwrite).await.unwrap();
        put().await;
        sleep(MAX_IDLE_TIME + Duration::from_secs(1)).await;
        put().await;
    }

    #[test]
    fn only_a_whole_source_of_keys_is_passed_on() {
        let keys =
            |set: &[&str]| S3Keys::from_variables(|name| set.contains(&name).then(|| "x".into()));
        for (needed, optional) in KEY_SOURCES {
            let all = [needed, optional].concat();
            assert_eq!(keys(&all).unwrap().0.len(), all.len());
            assert!(keys(&all[1..]).is_err());
        }
    }
}
