//! How writers agree on an object's one content, where the bucket has no conditional writes.
//!
//! ```text
//! v1/ballots/PATH/ROUND-for-HASH   empty: somebody wants that content
//! v1/ballots/PATH/ROUND-is-HASH    the content, from a writer that then saw no other wanted
//! ```
//!
//! A round has at most one `is`. Its writer has won if it still sees no rival afterwards, since any
//! later rival must then see the `is`, and take that content into the next round in place of its own.
//! No name has two contents, so a write may land at any time. Listings must show every earlier write.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::path::Path;
use rushes_format::BlockId;

use super::{Depth, Objects};

pub const BALLOTS_PATH: &str = "v1/ballots";
const MAX_ROUNDS: u32 = 100;

impl Objects {
    /// The only content that anybody will ever write at `path`.
    pub(super) async fn agree_on(&self, path: &Path, mut wanted: Bytes) -> Result<Bytes> {
        let folder = ballots_of(path);
        for round in 0..MAX_ROUNDS {
            let [votes, contents] = ["for", "is"].map(|kind| format!("{folder}/{round}-{kind}-"));
            let (hash, began) = (BlockId::of(&wanted), std::time::Instant::now());
            let own = format!("{votes}{hash}");
            let is_alone =
                |all: &[String]| all.iter().all(|it| !it.starts_with(&votes) || *it == own);
            let write_and_list = async |name: &str, bytes: &Bytes| {
                self.write_at_once(&name.into(), bytes).await?;
                let all = self.paths_under(&folder).await?;
                ensure!(all.iter().any(|it| it == name), "the bucket does not list {name} yet");
                Ok(all)
            };
            let mut all = write_and_list(&own, &Bytes::new()).await?;
            if is_alone(&all) {
                all = write_and_list(&format!("{contents}{hash}"), &wanted).await?;
                if is_alone(&all) {
                    return Ok(wanted);
                }
            }
            if let Some(rival) = all.iter().find(|it| it.starts_with(&contents)) {
                wanted = self.read_ballot(rival).await?;
            } else {
                // Rivals that keep in step would tie in every round.
                tokio::time::sleep(began.elapsed().mul_f64(rand::random_range(0.0..3.0))).await;
            }
        }
        bail!("the writers of {path} cannot agree")
    }

    /// Finishes for a writer that may have won, and whose write may yet land. Returns whether there was one.
    pub async fn finish_creating(&self, path: &Path) -> Result<bool> {
        let all = self.paths_under(&ballots_of(path)).await?;
        let Some(begun) = all.iter().find(|it| it.contains("-is-")) else { return Ok(false) };
        self.create(path, &self.read_ballot(begun).await?).await.map(|_| true)
    }

    pub async fn delete_ballots_under(&self, folder: &Path) -> Result<()> {
        let all = self.stream_under(&ballots_of(folder));
        let all: Vec<_> = futures::TryStreamExt::try_collect(all).await?;
        self.delete_once(all.into_iter().map(|it| it.location).collect()).await
    }

    async fn read_ballot(&self, name: &str) -> Result<Bytes> {
        let content = self.read(&name.into(), Depth::PageCache, None, |bytes| bytes).await?;
        let sound = content.filter(|it| name.ends_with(&BlockId::of(it).to_string()));
        sound.with_context(|| format!("{name} is missing or damaged"))
    }
}

fn ballots_of(path: &Path) -> String {
    path.as_ref().replacen("v1", BALLOTS_PATH, 1)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use crate::{Backend, Bucket, Logged};

    #[tokio::test(flavor = "multi_thread")]
    async fn u8_of_writers_that_race_for_a_segment_just_one_is_told_that_it_wrote_it() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
        bucket.objects.keeps_conditions.set(false).unwrap();
        for number in 1..=20 {
            let append = |writer: u8| bucket.append_segment(number, vec![writer].into());
            let told = (0..).zip(join_all((0..3).map(append)).await);
            let winners = told.filter_map(|(writer, it)| {
                matches!(it.unwrap(), Logged::Written).then_some(writer)
            });
            let stored = bucket.fetch_segment(number).await.unwrap().unwrap();
            assert_eq!(Vec::<u8>::from_iter(winners), stored);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn h140_the_largest_segment_is_finished_for_a_writer_that_died_after_its_ballot() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || {
            let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
            bucket.objects.keeps_conditions.set(false).unwrap();
            bucket
        };
        let segment = bytes::Bytes::from(vec![7; crate::MAX_SEGMENT_BYTES]);
        open().await.append_segment(1, segment.clone()).await.unwrap();
        std::fs::remove_file(folder.path().join("v1/log/00000000/000000000001")).unwrap();

        let bucket = open().await;
        let told = bucket.append_segment(1, vec![8].into()).await.unwrap();
        assert!(!matches!(told, Logged::Written));
        assert!(bucket.fetch_segment(1).await.unwrap().unwrap() == segment);
    }
}
