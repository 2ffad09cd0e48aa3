//! Backups as the store holds them: a fixed set of slots, each with numbered parts and a manifest.
//!
//! The store deletes nothing, so slots are reused. A slot's manifest is written last, and the
//! newest backup's slot is never chosen: a crash can spoil only the backup being overwritten.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rushes_format::codec;
use rushes_ledger::{Position, Time};
use rushes_store::{StoreClient, StoreError};
use serde::{Deserialize, Serialize};

use super::key::{Cipher, RecoveryKey};

const RECENT_SLOTS: [&str; 2] = ["recent-1", "recent-2"];
/// A mistake that goes unnoticed for minutes has reached both recent slots, but not these.
const DAILY_SLOTS: [&str; 7] =
    ["daily-1", "daily-2", "daily-3", "daily-4", "daily-5", "daily-6", "daily-7"];
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each backup, whatever happens to clocks or to the log.
    pub number: u64,
    pub slot: String,
    /// Random, so that parts of two attempts at one slot can never be mixed.
    pub attempt: u64,
    pub taken: Time,
    pub position: Position,
    pub parts: u64,
    pub bytes: u64,
    /// Where machines look for the hub.
    pub hub_addresses: Vec<String>,
}

pub struct Shelf {
    store: StoreClient,
    cipher: Cipher,
}

impl Shelf {
    pub fn new(store: StoreClient, key: &RecoveryKey) -> Result<Self> {
        Ok(Self { store, cipher: key.cipher()? })
    }

    /// Newest first. A manifest that is damaged counts as an empty slot.
    pub async fn list(&self) -> Result<Vec<Manifest>> {
        let mut manifests: Vec<Manifest> = Vec::new();
        for slot in RECENT_SLOTS.into_iter().chain(DAILY_SLOTS) {
            let name = manifest_name(slot);
            let sealed = match self.store.get_object(&name).await {
                Err(StoreError::NotFound) => continue,
                other => other?,
            };
            match self.cipher.open(&name, &sealed) {
                Some(manifest) => manifests.push(codec::decode(&manifest)?),
                None => tracing::warn!("the store's {name} is damaged, or is another studio's"),
            }
        }
        manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.number));
        Ok(manifests)
    }

    /// Adds the next part to a backup that is not finished yet.
    pub async fn put_part(&self, manifest: &mut Manifest, part: &[u8]) -> Result<()> {
        let (name, label) = part_name_and_label(manifest, manifest.parts);
        self.store.put_object(&name, self.cipher.seal(&label, part)?).await?;
        manifest.parts += 1;
        manifest.bytes += part.len() as u64;
        Ok(())
    }

    pub async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let name = manifest_name(&manifest.slot);
        Ok(self.store.put_object(&name, self.cipher.seal(&name, &codec::encode(manifest))?).await?)
    }

    pub async fn part(&self, manifest: &Manifest, index: u64) -> Result<Bytes> {
        let (name, label) = part_name_and_label(manifest, index);
        let sealed =
            self.store.get_object(&name).await.with_context(|| format!("cannot fetch {name}"))?;
        self.cipher
            .open(&label, &sealed)
            .with_context(|| format!("{name} is damaged, or was overwritten"))
    }
}

/// An empty slot or the oldest: among the daily ones if none is from the last day.
pub fn next_slot(existing: &[Manifest], now: Time) -> &'static str {
    let in_slot = |slot: &str| existing.iter().find(|manifest| manifest.slot == slot);
    let has_daily =
        DAILY_SLOTS.into_iter().filter_map(in_slot).any(|daily| now.since(daily.taken) < DAY);
    let slots: &[&str] = if has_daily { &RECENT_SLOTS } else { &DAILY_SLOTS };
    slots
        .iter()
        .min_by_key(|slot| in_slot(slot).map(|manifest| manifest.number))
        .expect("there are slots")
}

fn manifest_name(slot: &str) -> String {
    format!("hub-{slot}-manifest")
}

fn part_name_and_label(manifest: &Manifest, index: u64) -> (String, String) {
    let name = format!("hub-{}-{index:06}", manifest.slot);
    let label = format!("{name} {}", manifest.attempt);
    (name, label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hourly_backups_leave_a_week_of_days_and_never_overwrite_the_newest() {
        let mut existing: Vec<Manifest> = Vec::new();
        for number in 0..24 * 10 {
            let taken = Time::ZERO + DAY / 24 * number;
            let slot = next_slot(&existing, taken).to_owned();
            assert!(existing.last().is_none_or(|newest| newest.slot != slot));
            existing.retain(|manifest| manifest.slot != slot);
            let (number, position) = (number.into(), Position::default());
            existing.push(Manifest {
                number,
                slot,
                attempt: 0,
                taken,
                position,
                parts: 1,
                bytes: 1,
                hub_addresses: vec![],
            });
        }
        let kept: Vec<_> = existing.iter().map(|manifest| manifest.number).collect();
        assert_eq!(kept, [72, 96, 120, 144, 168, 192, 216, 238, 239]);
    }
}
