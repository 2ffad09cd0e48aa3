//! Lists the folders that this office has lately read from, so that they open here during a cut.
//!
//! A neighbour's blocks are of no use without the keys, which only the hub's listings give. Each desk
//! asks the hub itself, at a warm order's pace, and only within the projects that it reads too.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::{Extent, Stop};
use rushes_format::codec;
use rushes_hub_api::HubError;
use rushes_ledger::{FileId, NameKey, Query, Time};
use tokio::time::sleep;

use super::RENEWAL_INTERVAL;
use super::interests::{LATELY, Reading};
use crate::journal::{Table, Write};
use crate::scopes::listings::{rest_per_entry, start_delay};
use crate::{Parts, ask, space};

/// A twentieth of what a workstation's view may hold. The last folder may go beyond it.
const MAX_ENTRIES: usize = 50_000;
/// Finding a folder and following it cost the hub about as much as listing this many entries.
const ENTRIES_PER_FOLDER: usize = 16;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Folders grow, move and go stale, which no interest tells of.
const RECOUNT_INTERVAL: Duration = Duration::from_mins(10);

/// When programs here last read in each project.
#[derive(Default)]
pub(super) struct OwnProjects(Mutex<HashMap<FileId, Time>>);

impl OwnProjects {
    pub fn load(&self, parts: &Parts) -> anyhow::Result<()> {
        let (journal, now) = (&parts.local.journal, parts.local.now().wall());
        for (key, value) in journal.rows(Table::ReadProjects)? {
            let (project, read) = (FileId(key[..].try_into()?), codec::decode(&value)?);
            if now.since(read) < LATELY {
                self.0.lock().insert(project, read);
            } else {
                journal.append([row(project, None)]);
            }
        }
        Ok(())
    }

    pub fn note_read(&self, parts: &Parts, project: FileId, now: Time) {
        let mut all = self.0.lock();
        if all.get(&project).is_none_or(|read| now.since(*read) >= RENEWAL_INTERVAL) {
            all.insert(project, now);
            parts.local.journal.append([row(project, Some(now))]);
        }
    }

    fn current(&self, now: Time) -> Vec<FileId> {
        let all = self.0.lock();
        let lately = all.iter().filter(|(_, read)| now.since(**read) < LATELY);
        let mut projects = Vec::from_iter(lately.map(|(project, _)| *project));
        projects.sort_unstable();
        projects
    }
}

fn row(project: FileId, read: Option<Time>) -> Write {
    let value = read.map(|it| codec::encode(&it));
    Write::Row { table: Table::ReadProjects, key: project.0.into(), value }
}

pub(super) async fn run(parts: Arc<Parts>) {
    let automatic = &parts.scopes.automatic;
    let mut lister = Lister { parts: &parts, sizes: HashMap::new(), counted_at: Instant::now() };
    let mut done_for = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let projects = automatic.own_projects.current(parts.local.now().wall());
        let is_online = parts.following.applied().is_some();
        if !is_online || lister.counted_at.elapsed() > RECOUNT_INTERVAL {
            lister.sizes.values_mut().for_each(|size| *size = None);
            (lister.counted_at, done_for) = (Instant::now(), None);
        }
        let state = Some((automatic.interests.lock().change_count(), projects.clone()));
        if is_online && state != done_for && space::can_queue_more(&parts) {
            sleep(start_delay(&parts)).await;
            let readings = automatic.interests.lock().readings();
            match lister.list_all(newest_first(readings, &projects)).await {
                Ok(()) => done_for = state,
                Err(error) => tracing::debug!(%error, "did not list what the office has read"),
            }
        }
    }
}

fn newest_first(mut readings: Vec<(FileId, Reading)>, projects: &[FileId]) -> Vec<FileId> {
    readings.retain(|(_, it)| projects.binary_search(&it.project).is_ok());
    readings.sort_unstable_by_key(|(folder, it)| (Reverse(it.at), *folder));
    readings.into_iter().map(|(folder, _)| folder).collect()
}

struct Lister<'a> {
    parts: &'a Parts,
    /// The folders within the bound, each with what it counts for, unless that is to be found again.
    sizes: HashMap<FileId, Option<usize>>,
    counted_at: Instant,
}

impl Lister<'_> {
    async fn list_all(&mut self, wanted: Vec<FileId>) -> Result<(), HubError> {
        let (mut room, mut kept) = (MAX_ENTRIES, HashMap::new());
        for folder in wanted {
            let size = match self.sizes.get(&folder) {
                _ if room == 0 => break,
                Some(Some(size)) => *size,
                _ => match self.list_with_way(folder, room).await {
                    Err(HubError::Refused(_)) => ENTRIES_PER_FOLDER,
                    listed => ENTRIES_PER_FOLDER + listed?,
                },
            };
            self.sizes.insert(folder, Some(size));
            kept.insert(folder, Some(size));
            room = room.saturating_sub(size);
        }
        for folder in std::mem::replace(&mut self.sizes, kept).into_keys() {
            if !self.sizes.contains_key(&folder) {
                self.parts.local.with_drive(|drive, now| drive.let_go_if_unused(now, folder));
            }
        }
        self.parts.scopes.automatic.listed_count.store(self.sizes.len() as u64, Relaxed);
        Ok(())
    }

    /// Returns how many entries it has here, with any that were fetched for the way down.
    async fn list_with_way(&self, wanted: FileId, room: usize) -> Result<usize, HubError> {
        let Parts { local, hub, .. } = self.parts;
        let path = match local.peek(|drive| drive.known_path(wanted)) {
            Some(path) => path,
            None => match ask::file(self.parts, Query::File(wanted)).await? {
                found if found.deleted.is_none() => found.path,
                _ => return Ok(0),
            },
        };
        let (mut folder, mut on_the_way) = (FileId::ROOT, 0);
        for name in &path.0 {
            on_the_way += self.list(folder, Some(&name.key_in(folder))).await?.1;
            match local.peek(|drive| drive.subfolder(folder, name)) {
                Some(inner) => folder = inner,
                None => return Ok(on_the_way),
            }
        }
        // Nothing says how wide a folder is, but the hub gives only a stretch of a very wide one.
        let (mut extent, _) = self.list(folder, Some(&NameKey(Vec::new()))).await?;
        if !extent.is_whole {
            let usage = hub.usage(folder, local.peek(|drive| drive.position())).await?.usage;
            if usage.files + usage.folders <= room as u64 {
                (extent, _) = self.list(folder, None).await?;
            }
        }
        Ok(on_the_way + extent.entries)
    }

    /// Also returns how many entries had to be fetched.
    async fn list(
        &self,
        folder: FileId,
        around: Option<&NameKey>,
    ) -> Result<(Extent, usize), HubError> {
        let mut has_asked = false;
        let listing = self.parts.local.patiently(|drive, now| {
            let listed = drive.list_unasked(now, folder, around);
            has_asked |= matches!(listed, Err(Stop::Need(_)));
            listed
        });
        let extent = listing.await.map_err(|it| match it.errno {
            rushes_drive::Errno::Offline => HubError::Offline(it.to_string()),
            _ => rushes_ledger::Refusal::NotFound.into(),
        })?;
        if !has_asked {
            return Ok((extent, 0));
        }
        sleep(rest_per_entry(self.parts) * (ENTRIES_PER_FOLDER + extent.entries) as u32).await;
        Ok((extent, extent.entries))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_folders_of_its_own_projects_are_wanted_and_the_newest_come_first() {
        let id = |number| FileId([number; 16]);
        let read =
            |folder, project, at| (id(folder), Reading { at: Time(at), project: id(project) });
        let readings = vec![read(1, 10, 5), read(2, 11, 9), read(3, 12, 7), read(4, 10, 8)];
        assert_eq!(newest_first(readings, &[id(10), id(12)]), [id(4), id(3), id(1)]);
    }
}
