//! Backups as the bucket holds them: slots, each with numbered parts and a manifest.
//!
//! The store deletes nothing, so slots are reused. Each replica writes only its own, so no two can
//! spoil each other's, however late a write lands. It writes to one whose backup is no longer
//! kept, reads the parts back, and only then adds the manifest, which puts an older backup out of
//! those that are kept. A crash or a bad write loses only the backup that was being made.
//!
//! A stretch of the log is kept in the same way, in a numbered slot.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Position, Register, Time};
use rushes_store::{Bucket, StoreClient, StoreError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::key::{Cipher, RecoveryKey};
use crate::replica::{Assembly, Excerpt};

/// A slot's name is its kind and a number.
const RECENT: &str = "recent-";
const RECENT_KEPT: usize = 2;
/// A mistake that goes unnoticed for minutes has reached the recent slots, but not these.
const DAILY: &str = "daily-";
const DAILY_KEPT: usize = 7;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// It sorts after every part's name, so that a listing need not pass those.
const MANIFEST_PREFIX: &str = "hub-shelf-";
const STRETCH_PREFIX: &str = "hub-log-";
const STRETCH_PART_BYTES: usize = 2 << 20;
const REGISTER_PREFIX: &str = "hub-register-";
const MAX_SLOTS_PASSED: usize = 64;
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
    /// Of the hub's generation: see [`rushes_hub_api::Standing`].
    #[serde(default)]
    pub rank: u64,
    pub parts: u64,
    pub bytes: u64,
    /// Where machines look for the hub.
    pub hub_addresses: Vec<String>,
}

/// Log entries from `after` up to the position of their manifest, whose number is their slot's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub after: Position,
    pub manifest: Manifest,
}

impl Stretch {
    /// Whether it has the entry after `position`, of that history or of another.
    pub fn spans(&self, position: Position) -> bool {
        (self.after.index..self.manifest.position.index).contains(&position.index)
    }
}

/// The way to the bucket.
pub enum Access {
    Store(StoreClient),
    /// For a restore when no store is left.
    Direct(Box<Bucket>),
}

pub struct Shelf {
    access: Access,
    cipher: Cipher,
}

impl Shelf {
    pub fn new(access: Access, key: &RecoveryKey) -> Result<Self> {
        Ok(Self { access, cipher: key.cipher()? })
    }

    /// Newest first. A manifest that is damaged counts as an empty slot.
    pub async fn list(&self) -> Result<Vec<Manifest>> {
        self.list_missing_at_most(usize::MAX).await
    }

    /// For numbering a backup. If only the newest is missed the two share a number, and their
    /// positions decide. With more, the new one could pass for older.
    pub async fn list_to_follow(&self) -> Result<Vec<Manifest>> {
        self.list_missing_at_most(1).await
    }

    async fn list_missing_at_most(&self, limit: usize) -> Result<Vec<Manifest>> {
        let mut names = self.access.list(MANIFEST_PREFIX).await?;
        // Earlier releases shared one slot more than they kept.
        for (kind, kept) in [(RECENT, RECENT_KEPT), (DAILY, DAILY_KEPT)] {
            names.extend((1..=kept + 1).map(|it| manifest_name(None, &format!("{kind}{it}"))));
        }
        let (mut manifests, unreadable) = self.records::<Manifest>(names).await?;
        ensure!(unreadable.len() <= limit, "the bucket's {} cannot be read", unreadable.join(", "));
        manifests.sort_by_key(|manifest| Reverse((manifest.number, manifest.position.index)));
        Ok(manifests)
    }

    /// Those of every replica, in no order.
    pub async fn stretches(&self) -> Result<Vec<Stretch>> {
        Ok(self.records(self.access.list(STRETCH_PREFIX).await?).await?.0)
    }

    /// It counts only once it has been read back.
    pub async fn put_stretch(&self, mut stretch: Stretch, excerpt: &Excerpt) -> Result<()> {
        for part in excerpt.pack()?.chunks(STRETCH_PART_BYTES) {
            self.put_part(&mut stretch.manifest, part).await?;
        }
        self.excerpt(&stretch).await.context("the log does not read back")?;
        let Manifest { writer, number, .. } = stretch.manifest;
        let name = format!("{STRETCH_PREFIX}{:016x}-{number}", writer.map_or(0, |it| it.0));
        self.access.put(&name, self.cipher.seal(&name, &codec::encode(&stretch))?).await?;
        ensure!(self.record(name.clone()).await? == Some(stretch), "{name} does not read back");
        Ok(())
    }

    pub async fn excerpt(&self, Stretch { manifest, .. }: &Stretch) -> Result<Excerpt> {
        let mut packed = Vec::new();
        for index in 0..manifest.parts {
            packed.extend_from_slice(&self.part(manifest, index).await?);
        }
        Excerpt::unpack(&packed)
    }

    /// Every page that any replica has left. One that cannot be read just now may be the only record
    /// of a withdrawal, so that is a failure.
    pub async fn registers(&self) -> Result<Vec<Register>> {
        let (pages, unreadable) = self.records(self.access.list(REGISTER_PREFIX).await?).await?;
        ensure!(unreadable.is_empty(), "the bucket's {} cannot be read", unreadable.join(", "));
        Ok(pages)
    }

    /// As [`next_slot`]. It passes over one that a listing has missed, which may hold a sound backup.
    pub async fn free_slot(
        &self,
        existing: &[Manifest],
        mut kept: Vec<Manifest>,
        writer: MachineId,
        now: Time,
    ) -> Result<String> {
        loop {
            let slot = next_slot(existing, &kept, writer, now);
            let name = manifest_name(Some(writer), &slot);
            let sealed = self.access.get(&name).await?;
            if sealed.as_deref() != Some(Bucket::UNREADABLE)
                && self.open_record::<Manifest>(&name, sealed)?.is_none()
            {
                return Ok(slot);
            }
            ensure!(kept.len() < MAX_SLOTS_PASSED, "the bucket's {name} cannot be read");
            kept.push(Manifest { writer: Some(writer), slot, ..Manifest::default() });
        }
    }

    pub async fn put_register(&self, writer: MachineId, register: &Register) -> Result<()> {
        let name = format!("{REGISTER_PREFIX}{:016x}-{:06}", writer.0, register.page);
        self.access.put(&name, self.cipher.seal(&name, &codec::encode(register))?).await
    }

    /// With the names of those that cannot be read.
    async fn records<T: DeserializeOwned>(
        &self,
        names: Vec<String>,
    ) -> Result<(Vec<T>, Vec<String>)> {
        let read = |name: String| async move { anyhow::Ok((self.access.get(&name).await?, name)) };
        let reads = stream::iter(names).map(read).buffered(MANIFESTS_READ_AT_ONCE);
        let (mut found, mut unreadable) = (Vec::new(), Vec::new());
        for (sealed, name) in reads.try_collect::<Vec<_>>().await? {
            unreadable
                .extend((sealed.as_deref() == Some(Bucket::UNREADABLE)).then(|| name.clone()));
            found.extend(self.open_record(&name, sealed)?);
        }
        Ok((found, unreadable))
    }

    async fn record<T: DeserializeOwned>(&self, name: String) -> Result<Option<T>> {
        self.open_record(&name, self.access.get(&name).await?)
    }

    fn open_record<T: DeserializeOwned>(
        &self,
        name: &str,
        sealed: Option<Bytes>,
    ) -> Result<Option<T>> {
        let Some(sealed) = sealed.filter(|it| !it.is_empty()) else { return Ok(None) };
        let Some(record) = self.cipher.open(name, &sealed) else {
            tracing::warn!("the store's {name} is damaged, or is another studio's");
            return Ok(None);
        };
        Ok(Some(codec::decode(&record)?))
    }

    /// Frees a slot for its owner. One that nobody will write again also gives up its space.
    pub async fn retire(&self, manifest: &Manifest, is_abandoned: bool) -> Result<()> {
        self.access.put(&manifest_name(manifest.writer, &manifest.slot), Bytes::new()).await?;
        for index in (0..manifest.parts).filter(|_| is_abandoned) {
            self.access.put(&part_name_and_label(manifest, index).0, Bytes::new()).await?;
        }
        Ok(())
    }

    /// Adds the next part to a backup that is not finished yet.
    pub async fn put_part(&self, manifest: &mut Manifest, part: &[u8]) -> Result<()> {
        let (name, label) = part_name_and_label(manifest, manifest.parts);
        self.access.put(&name, self.cipher.seal(&label, part)?).await?;
        manifest.parts += 1;
        manifest.bytes += part.len() as u64;
        Ok(())
    }

    /// Makes it a backup, if it reads back as a restore would need it.
    pub async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let mut assembly = Assembly::default();
        for index in 0..manifest.parts {
            let part = self.part(manifest, index).await.context("it does not read back")?;
            let checking = move || assembly.take(&part).map(|_| assembly);
            assembly = tokio::task::spawn_blocking(checking).await??;
        }
        assembly.finish()?;
        let name = manifest_name(manifest.writer, &manifest.slot);
        self.access.put(&name, self.cipher.seal(&name, &codec::encode(manifest))?).await?;
        ensure!(self.list().await?.contains(manifest), "{name} does not read back");
        Ok(())
    }

    pub async fn part(&self, manifest: &Manifest, index: u64) -> Result<Bytes> {
        let (name, label) = part_name_and_label(manifest, index);
        let sealed =
            self.access.get(&name).await.with_context(|| format!("cannot fetch {name}"))?;
        self.cipher
            .open(&label, &sealed.with_context(|| format!("{name} is missing"))?)
            .with_context(|| format!("{name} is damaged, or was overwritten"))
    }
}

impl Access {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match self {
            Self::Direct(bucket) => bucket.get_object(name).await,
            Self::Store(store) => match store.get_object(name).await {
                Err(StoreError::NotFound) => Ok(None),
                found => Ok(Some(found?)),
            },
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        match self {
            Self::Direct(_) => unreachable!("a restore only reads"),
            Self::Store(store) => Ok(store.put_object(name, bytes).await?),
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        match self {
            Self::Direct(bucket) => bucket.list_objects(prefix).await,
            Self::Store(store) => Ok(store.list_objects(prefix).await?),
        }
    }
}

/// Those of `existing`, which is newest first, that are no longer kept.
pub fn surplus(existing: &[Manifest]) -> Vec<&Manifest> {
    let beyond =
        |(kind, kept)| existing.iter().filter(move |it| it.slot.starts_with(kind)).skip(kept);
    [(RECENT, RECENT_KEPT), (DAILY, DAILY_KEPT)].into_iter().flat_map(beyond).collect()
}

/// Takes out the last backup of each history that the hub has lost, to be kept for as long as a daily
/// one. Workstations may have forgotten what it covers.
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
fn is_within(span: Duration, time: Time, now: Time) -> bool {
    now.since(time).max(time.since(now)) < span
}

/// One of `writer`'s with no backup that is kept: a daily one if none is from the last day.
fn next_slot(existing: &[Manifest], stranded: &[Manifest], writer: MachineId, now: Time) -> String {
    let surplus = surplus(existing);
    let is_taken = |slot: &str| {
        let mut own = existing.iter().chain(stranded).filter(|it| it.writer == Some(writer));
        own.any(|it| it.slot == slot && !surplus.contains(&it))
    };
    let is_todays = |it: &Manifest| it.slot.starts_with(DAILY) && is_within(DAY, it.taken, now);
    let kind = if existing.iter().any(is_todays) { RECENT } else { DAILY };
    (1..).map(|number| format!("{kind}{number}")).find(|it| !is_taken(it)).expect("one is free")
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
    use rushes_store::Backend;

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
    fn hourly_backups_leave_a_week_of_days_and_never_overwrite_one_that_is_kept() {
        for replicas in [1, 3] {
            let mut kept: Vec<Manifest> = Vec::new();
            for number in 0..24 * 10 {
                let taken = Time::ZERO + DAY / 24 * number;
                let (number, writer) =
                    (u64::from(number), MachineId(u64::from(number / 5 % replicas)));
                let (slot, writer) = (next_slot(&kept, &[], writer, taken), Some(writer));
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
