//! Backups as the bucket holds them: slots, each with numbered parts and a manifest.
//!
//! No slot is used twice, so no name has two contents, however late a write or a deletion lands. A
//! replica reads the parts back, and only then adds the manifest, which puts an older backup out of
//! those that are kept. A crash or a bad write loses only the backup that was being made.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Position, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::access::Access;
use super::key::{Cipher, RecoveryKey};
use crate::replica::{Assembly, Export};
use crate::witness::{Segment, SegmentKey};

/// A slot's name has its attempt, its kind and its number.
const RECENT: &str = "recent-";
const RECENT_KEPT: usize = 2;
/// Backups that are asked for, or that a long log calls for, displace none of these.
const DAILY: &str = "daily-";
const DAILY_KEPT: usize = 7;
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// It sorts after every part's name, so that a listing need not pass those.
const MANIFEST_PREFIX: &str = "hub-shelf-";
/// It goes before the record, so that a release which could not read the log refuses the backup too.
const MANIFEST_VERSION: [u8; 1] = [2];
const MANIFESTS_READ_AT_ONCE: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each backup, whatever happens to clocks or to the log. Backups that were made at
    /// once may share one.
    pub number: u64,
    /// Whose slot it is. Up to 87b3e4c all replicas shared one set.
    #[serde(default)]
    pub writer: Option<MachineId>,
    pub slot: String,
    /// Random, so that parts of two attempts at one slot can never be mixed.
    pub attempt: u64,
    pub taken: Time,
    pub position: Position,
    /// The segment of the log that ends there. `None` up to 01544c6b, which wrote no segments.
    #[serde(default)]
    pub segment: Option<u64>,
    /// Of the hub's generation: see [`rushes_hub_api::Standing`].
    #[serde(default)]
    pub rank: u64,
    pub parts: u64,
    pub bytes: u64,
    /// Where machines look for the hub.
    pub hub_addresses: Vec<String>,
    /// The latest that its writer knew. `None` up to e083d0a1.
    #[serde(default)]
    pub rules: Option<rushes_ledger::Rules>,
    /// Its writer's. `None` up to release 1.
    #[serde(default)]
    pub release: Option<u32>,
}

impl Manifest {
    /// Numbers decide last: an outdated replica draws a high one, and one that cannot read every
    /// manifest a low one.
    fn recency(&self) -> impl Ord + use<> {
        let index = self.position.index;
        (self.segment.map(|segment| (self.rank, segment, index)), self.number, index)
    }
}

pub struct Shelf {
    pub access: Access,
    cipher: Cipher,
    pub segments: SegmentKey,
}

impl Shelf {
    pub fn new(access: Access, key: &RecoveryKey) -> Result<Self> {
        Ok(Self { access, cipher: key.cipher()?, segments: SegmentKey::new(key)? })
    }

    /// Newest first. A manifest that is damaged or cannot be read is left out.
    pub async fn list(&self) -> Result<Vec<Manifest>> {
        let mut names = self.access.list(MANIFEST_PREFIX).await?;
        // Earlier releases shared one slot more than they kept.
        for (kind, kept) in [(RECENT, RECENT_KEPT), (DAILY, DAILY_KEPT)] {
            names.extend((1..=kept + 1).map(|it| manifest_name(None, &format!("{kind}{it}"))));
        }
        let mut manifests = self.records::<Manifest>(names).await?;
        manifests.sort_by_key(|manifest| Reverse(manifest.recency()));
        Ok(manifests)
    }

    /// `None` if it is missing or damaged.
    pub async fn segment(&self, number: u64) -> Result<Option<Segment>> {
        let sealed = self.access.fetch_segment(number).await?;
        let opened = sealed.map(|sealed| self.segments.open(number, &sealed));
        Ok(opened.and_then(|it| it.inspect_err(|error| tracing::warn!("{error:#}")).ok()))
    }

    pub async fn last_segment(&self) -> Result<Option<Segment>> {
        self.segment(self.access.survey_log().await?.last).await
    }

    /// As [`Self::list`], without any manifest that has landed after its parts were deleted.
    pub async fn list_whole(&self, now: Time) -> Result<Vec<Manifest>> {
        let mut whole = Vec::new();
        for manifest in self.list().await? {
            if self.access.get(&part_name_and_label(&manifest, 0).0).await?.is_some() {
                whole.push(manifest);
            } else if !is_within(DAY * DAILY_KEPT as u32, manifest.taken, now) {
                self.retire(&manifest).await?;
            }
        }
        Ok(whole)
    }

    /// Makes a backup of `export`. `draft` says who writes it, when, and for which hub.
    pub async fn put(
        &self,
        draft: Manifest,
        mut export: Export,
        (existing, stranded): (&[Manifest], Vec<Manifest>),
    ) -> Result<Manifest> {
        let number = existing.iter().chain(&stranded).map(|it| it.number).max().unwrap_or(0) + 1;
        let attempt = rand::random();
        let mut manifest = Manifest {
            number,
            slot: format!("{attempt:016x}-{}{number}", next_kind(existing, draft.taken)),
            attempt,
            position: export.position,
            segment: Some(export.segment),
            rules: Some(rushes_ledger::Rules::LATEST),
            release: Some(rushes_release::number()),
            ..draft
        };
        let writing = async {
            while let Some(part) = export.chunks.recv().await {
                self.put_part(&mut manifest, &part?).await?;
            }
            self.finish(&manifest).await
        };
        let written = writing.await;
        if written.is_err() {
            let _swept_otherwise = self.retire(&manifest).await;
        }
        written.map(|()| manifest)
    }

    /// Those that can be read.
    pub async fn records<T: DeserializeOwned>(&self, names: Vec<String>) -> Result<Vec<T>> {
        let read = |name: String| async move { anyhow::Ok((self.access.get(&name).await?, name)) };
        let reads = stream::iter(names).map(read).buffered(MANIFESTS_READ_AT_ONCE);
        let reads = reads.try_collect::<Vec<_>>().await?.into_iter();
        reads.filter_map(|(sealed, name)| self.open_record(&name, sealed).transpose()).collect()
    }

    fn open_record<T: DeserializeOwned>(
        &self,
        name: &str,
        sealed: Option<Bytes>,
    ) -> Result<Option<T>> {
        let Some(sealed) = sealed.filter(|it| !it.is_empty()) else { return Ok(None) };
        let Some(record) = self.cipher.open(name, &sealed) else {
            tracing::warn!("the store's {name} cannot be read, is damaged, or is another studio's");
            return Ok(None);
        };
        Ok(Some(codec::decode(record.strip_prefix(&MANIFEST_VERSION).unwrap_or(&record))?))
    }

    pub async fn retire(&self, manifest: &Manifest) -> Result<()> {
        self.access.delete(&[manifest_name(manifest.writer, &manifest.slot)]).await?;
        let parts = (0..manifest.parts).map(|index| part_name_and_label(manifest, index).0);
        self.access.delete(&Vec::from_iter(parts)).await
    }

    /// Deletes the parts that have no manifest, of `writers` that are making no backup just now.
    pub async fn sweep(&self, writers: &[MachineId]) -> Result<()> {
        let names = self.access.list("hub-").await?;
        fn slot(name: &str) -> Option<&str> {
            name.strip_prefix("hub-")?.rsplit_once('-').map(|(slot, _)| slot)
        }
        let writers = Vec::from_iter(writers.iter().map(|it| format!("{:016x}-", it.0)));
        for parts in Vec::from_iter(names.chunk_by(|a, b| slot(a) == slot(b))) {
            let Some(slot) = slot(&parts[0]) else { continue };
            if writers.iter().any(|it| slot.starts_with(it)) {
                let name = format!("{MANIFEST_PREFIX}{slot}-manifest");
                // Earlier releases emptied the manifest of a slot that was free.
                let manifest = self.access.get(&name).await?;
                if manifest.map_or(!names.contains(&name), |it| it.is_empty()) {
                    self.access.delete(parts).await?;
                }
            }
        }
        Ok(())
    }

    /// Retires `older`, and deletes every part that is not of a `kept` backup.
    pub async fn erase(&self, older: &[Manifest], kept: &[Manifest]) -> Result<()> {
        let mut stale = BTreeSet::from_iter(self.access.list("hub-").await?);
        stale.retain(|name| !name.ends_with("-manifest"));
        // Each of `older` stays listed until all of it has gone, so that a failure is tried again.
        let firsts = older.iter().map(|it| (it, 1));
        for (it, parts) in kept.iter().map(|it| (it, it.parts)).chain(firsts) {
            (0..parts).for_each(|at| _ = stale.remove(&part_name_and_label(it, at).0));
        }
        self.access.delete(&Vec::from_iter(stale)).await?;
        for it in older {
            let last = [part_name_and_label(it, 0).0, manifest_name(it.writer, &it.slot)];
            self.access.delete(&last).await?;
        }
        Ok(())
    }

    /// Adds the next part to a backup that is not finished yet.
    async fn put_part(&self, manifest: &mut Manifest, part: &[u8]) -> Result<()> {
        let (name, label) = part_name_and_label(manifest, manifest.parts);
        self.access.put(&name, self.cipher.seal(&label, part)?).await?;
        manifest.parts += 1;
        manifest.bytes += part.len() as u64;
        Ok(())
    }

    /// Makes it a backup, if it reads back as a restore would need it.
    async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let mut assembly = Assembly::default();
        for index in 0..manifest.parts {
            let part = self.part(manifest, index).await.context("it does not read back")?;
            let checking = move || assembly.take(&part).map(|_| assembly);
            assembly = tokio::task::spawn_blocking(checking).await??;
        }
        assembly.finish()?;
        let name = manifest_name(manifest.writer, &manifest.slot);
        let record = [&MANIFEST_VERSION[..], &codec::encode(manifest)].concat();
        self.access.put(&name, self.cipher.seal(&name, &record)?).await?;
        ensure!(self.list().await?.contains(manifest), "{name} does not read back");
        Ok(())
    }

    pub async fn part(&self, manifest: &Manifest, index: u64) -> Result<Bytes> {
        let (name, label) = part_name_and_label(manifest, index);
        let sealed =
            self.access.get(&name).await.with_context(|| format!("cannot fetch {name}"))?;
        self.cipher
            .open(&label, &sealed.with_context(|| format!("{name} is missing"))?)
            .with_context(|| format!("{name} is damaged, cannot be read, or was overwritten"))
    }
}

/// Those of `existing`, which is newest first, that are no longer kept.
pub fn surplus(existing: &[Manifest]) -> Vec<&Manifest> {
    let beyond = |(kind, kept)| existing.iter().filter(move |it| it.slot.contains(kind)).skip(kept);
    let mut surplus: Vec<_> =
        [(RECENT, RECENT_KEPT), (DAILY, DAILY_KEPT)].into_iter().flat_map(beyond).collect();
    // A recent one that nothing displaces would keep the whole log from being trimmed.
    let last_daily = existing.iter().filter(|it| it.slot.contains(DAILY)).nth(DAILY_KEPT - 1);
    surplus.extend(existing.iter().skip_while(|it| Some(*it) != last_daily).skip(1));
    existing.iter().filter(|it| surplus.contains(it)).collect()
}

/// Takes out the last backup of each history that the hub has lost, to be kept for as long as a daily
/// one. Going back may have been a mistake.
pub fn take_stranded(
    existing: &mut Vec<Manifest>,
    is_known: impl Fn(Position) -> bool,
    lost_at: Time,
    now: Time,
) -> Vec<Manifest> {
    let (all, mut stranded) = (existing.clone(), Vec::new());
    existing.retain(|it| {
        // Forks share a rank, so only the very next backup is taken for more of the same history.
        let goes_on = |next: &Manifest| {
            (next.number, next.rank) == (it.number + 1, it.rank)
                && next.position.index >= it.position.index
                && !is_known(next.position)
        };
        let is_stranded = !is_known(it.position)
            && [it.taken, lost_at]
                .into_iter()
                .any(|it| is_within(DAY * DAILY_KEPT as u32, it, now))
            && !all.iter().any(goes_on);
        stranded.extend(is_stranded.then(|| it.clone()));
        !is_stranded
    });
    stranded
}

/// Either way, as a clock may once have been ahead.
pub fn is_within(span: Duration, time: Time, now: Time) -> bool {
    now.since(time).max(time.since(now)) < span
}

fn next_kind(existing: &[Manifest], now: Time) -> &'static str {
    let is_todays = |it: &Manifest| it.slot.contains(DAILY) && is_within(DAY, it.taken, now);
    if existing.iter().any(is_todays) { RECENT } else { DAILY }
}

fn manifest_name(writer: Option<MachineId>, slot: &str) -> String {
    match writer {
        Some(writer) => format!("{MANIFEST_PREFIX}{:016x}-{slot}-manifest", writer.0),
        None => format!("hub-{slot}-manifest"),
    }
}

fn part_name_and_label(manifest: &Manifest, index: u64) -> (String, String) {
    let writer = manifest.writer.map(|writer| format!("{:016x}-", writer.0)).unwrap_or_default();
    let name = format!("hub-{writer}{}-{index:06}", manifest.slot);
    let label = format!("{name} {}", manifest.attempt);
    (name, label)
}

#[cfg(test)]
mod tests {
    use rushes_hub_api::Secrets;
    use rushes_store::{Backend, Bucket};

    use super::*;

    #[tokio::test]
    async fn a_backup_that_does_not_read_back_is_never_listed() {
        let (folder, key) =
            (tempfile::tempdir().unwrap(), RecoveryKey(Secrets::generate().unwrap()));
        let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
        let shelf = Shelf::new(Access::Direct(bucket.into()), &key).unwrap();
        let manifest = Manifest { slot: "recent-1".into(), parts: 1, ..Manifest::default() };
        let (name, label) = part_name_and_label(&manifest, 0);
        let objects = folder.path().join("v1/objects");
        let complaint = async || shelf.finish(&manifest).await.map_err(|it| format!("{it:#}"));
        assert!(complaint().await.unwrap_err().contains("is missing"));

        std::fs::create_dir_all(&objects).unwrap();
        let no_state = shelf.cipher.seal(&label, b"rows").unwrap();
        for (stored, why) in [(&no_state[..9], "is damaged"), (&no_state[..], "cannot be read")] {
            std::fs::write(objects.join(&name), stored).unwrap();
            assert!(complaint().await.unwrap_err().contains(why));
        }
        assert_eq!(shelf.list().await.unwrap(), []);
    }

    #[tokio::test]
    async fn h116_h128_what_a_failed_backup_leaves_is_swept_and_no_earlier_release_reads_a_new_one()
    {
        let (folder, key) =
            (tempfile::tempdir().unwrap(), RecoveryKey(Secrets::generate().unwrap()));
        let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
        let shelf = Shelf::new(Access::Direct(bucket.into()), &key).unwrap();
        let (replica, writer) = (tempfile::tempdir().unwrap(), MachineId(1));
        let state = crate::replica::State::with_one_row(&replica.path().join("state"));
        let put = async || {
            let draft = Manifest { writer: Some(writer), ..Manifest::default() };
            shelf.put(draft, Export::of(state.flushed().unwrap()), (&[], Vec::new())).await.unwrap()
        };
        let (sound, late) = (put().await, put().await);
        let name = manifest_name(late.writer, &late.slot);
        let sealed = shelf.access.get(&name).await.unwrap().unwrap();
        let as_before = codec::decode::<Manifest>(&shelf.cipher.open(&name, &sealed).unwrap());
        assert!(as_before.unwrap_err().to_string().contains("upgrade"));

        shelf.access.delete(std::slice::from_ref(&name)).await.unwrap();
        shelf.sweep(&[MachineId(2)]).await.unwrap();
        shelf.part(&late, 0).await.unwrap();
        shelf.sweep(&[writer]).await.unwrap();
        shelf.access.put(&name, sealed).await.unwrap();
        assert_eq!(shelf.list_whole(Time::ZERO).await.unwrap(), [sound]);
    }

    #[test]
    fn h68_two_lost_histories_of_one_generation_each_keep_their_last_backup() {
        let backup = |(number, index)| Manifest {
            number,
            position: Position { index, hash: number },
            ..Manifest::default()
        };
        let mut existing = Vec::from([(10, 5), (9, 90), (8, 80), (4, 40)].map(backup));
        // They were a month old when they were lost.
        let [lost_at, now, later] = [30, 36, 38].map(|days| Time::ZERO + DAY * days);
        assert_eq!(take_stranded(&mut existing, |it| it.hash == 10, lost_at, later), []);
        let stranded = take_stranded(&mut existing, |it| it.hash == 10, lost_at, now);
        assert_eq!(stranded, [(9, 90), (4, 40)].map(backup));
    }

    #[test]
    fn a_backup_that_was_asked_for_goes_once_it_is_older_than_every_daily_one() {
        let backup = |slot| Manifest { slot, ..Manifest::default() };
        let mut existing = Vec::from_iter((1..=7).map(|day| backup(format!("daily-{day}"))));
        existing.push(backup("recent-1".into()));
        assert_eq!(surplus(&existing), [&existing[7]]);
        assert!(surplus(&existing[1..]).is_empty());
    }

    #[test]
    fn hourly_backups_leave_a_week_of_days_and_never_overwrite_one_that_is_kept() {
        for replicas in [1, 3] {
            let mut kept: Vec<Manifest> = Vec::new();
            for number in 0..24 * 10 {
                let taken = Time::ZERO + DAY / 24 * number;
                let (number, writer) =
                    (u64::from(number), MachineId(u64::from(number / 5 % replicas)));
                let (slot, writer) = (format!("{}{number}", next_kind(&kept, taken)), Some(writer));
                assert!(kept.iter().all(|it| (it.writer, &it.slot) != (writer, &slot)));
                kept.insert(0, Manifest { number, writer, slot, taken, ..Manifest::default() });
                let surplus: Vec<_> = surplus(&kept).into_iter().cloned().collect();
                kept.retain(|it| !surplus.contains(it));
            }
            let kept: Vec<_> = kept.iter().rev().map(|manifest| manifest.number).collect();
            assert_eq!(kept, [72, 96, 120, 144, 168, 192, 216, 238, 239]);
        }
    }
}
