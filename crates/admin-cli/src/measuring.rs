//! Measures the bucket, in every store. Earlier sizes are in one unsynced file, which a crash may lose.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::TryStreamExt;
use rushes_format::bars::BLOCKS_PATH;
use rushes_format::codec;
use rushes_hub_api::BucketSize;
use rushes_ledger::{Growth, Time};
use rushes_store::Bucket;
use tokio::sync::watch;

/// Ids are hashes, so the folders that hold this many blocks give the whole to about a hundredth.
const SAMPLE_BLOCKS: u64 = 20_000;
const FOLDERS: u64 = 256;
/// The rest between two measurements, over the time that one takes.
const REST_RATIO: u32 = 500;
const MIN_REST: Duration = Duration::from_secs(5);
const MAX_REST: Duration = Duration::from_hours(24);

/// Never returns.
pub async fn run(
    bucket: &Bucket,
    file: PathBuf,
    size: &watch::Sender<Option<BucketSize>>,
) -> Result<()> {
    let kept = tokio::fs::read(&file).await.ok().and_then(|it| codec::decode(&it).ok());
    let mut growth: Growth<u64> = kept.unwrap_or_default();
    loop {
        let began = Instant::now();
        let measured = measure(bucket).await;
        let rest = measured.as_ref().map_or(Duration::ZERO, |_| began.elapsed() * REST_RATIO);
        if let Ok((blocks, bytes)) = measured {
            let measured = Time::from(jiff::Timestamp::now());
            let has_changed = growth.0.last().is_none_or(|last| last.1 != bytes);
            growth.record(measured, bytes);
            if has_changed && let Err(error) = tokio::fs::write(&file, codec::encode(&growth)).await
            {
                tracing::debug!("cannot write {}: {error}", file.display());
            }
            let (since, bytes_then) = growth.a_week_before(measured).unwrap_or_default();
            size.send_replace(Some(BucketSize { blocks, bytes, measured, since, bytes_then }));
            metrics::gauge!("rushes_store_bucket_bytes").set(bytes as f64);
        }
        tokio::time::sleep(rest.clamp(MIN_REST, MAX_REST)).await;
    }
}

async fn measure(bucket: &Bucket) -> Result<(u64, u64)> {
    let count = async |folder: String| {
        let add =
            async |(blocks, bytes), it: rushes_store::Listed| Ok((blocks + 1, bytes + it.bytes));
        bucket.sweeping().list(&folder).try_fold((0, 0), add).await
    };
    let size = estimate(count).await?;
    // An unmounted folder would seem empty.
    bucket.sweeping().confirm().await.map(|()| size)
}

/// The bucket's blocks and bytes, from those of as few folders as will do.
async fn estimate(count: impl AsyncFn(String) -> Result<(u64, u64)>) -> Result<(u64, u64)> {
    let (mut folders, mut blocks, mut bytes) = (0, 0, 0);
    while folders < FOLDERS && blocks < SAMPLE_BLOCKS {
        let more = count(format!("{BLOCKS_PATH}/{folders:02x}")).await?;
        (folders, blocks, bytes) = (folders + 1, blocks + more.0, bytes + more.1);
        if blocks * FOLDERS < SAMPLE_BLOCKS {
            return count(BLOCKS_PATH.into()).await;
        }
    }
    Ok((blocks * FOLDERS / folders, bytes * FOLDERS / folders))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_large_bucket_is_sampled_and_a_small_one_is_listed_at_once() {
        for (each, most_listings) in [(3, 2), (3000, 7), (4_000_000, 1)] {
            let listings = Cell::new(0);
            let count = async |folder: String| {
                listings.update(|it| it + 1);
                let blocks = if folder == BLOCKS_PATH { each * FOLDERS } else { each };
                Ok((blocks, blocks << 20))
            };
            assert_eq!(estimate(count).await.unwrap(), (each * FOLDERS, (each * FOLDERS) << 20));
            assert_eq!(listings.get(), most_listings);
        }
    }
}
