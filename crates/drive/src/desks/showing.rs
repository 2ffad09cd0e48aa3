//! What this desk shows its colleagues: its queued saves over its mirror, in the projects that they may
//! read. Drafts are left out, and so are files that are local, temporary, unfinished or refused.

use rushes_format::{MachineId, codec};
use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{self as ledger, DrivePath, FileId, Name, NameKey, Spot};
use rushes_programs::{Shown, spot_of};

use crate::state::mirror::Freshness;
use crate::state::queue::Turn;
use crate::state::start_of;
use crate::{
    Content, DeskAnswer, DeskContent, DeskEntry, DeskQuestion, Drive, Errno, Need, Now, Saved,
    Sought, Stop,
};

/// This desk's programs wait while a page is made.
const MAX_PAGE_ENTRIES: usize = 512;
const MAX_PAGE_BYTES: usize = 1 << 20;
/// The office may not have heard yet who has a new save's blocks, so it is still read from this desk.
const JUST_SAVED_NS: i64 = 60_000_000_000;

impl Drive {
    pub fn show_to_colleague(
        &mut self,
        now: Now,
        asker: MachineId,
        question: &DeskQuestion,
    ) -> Result<DeskAnswer, Need> {
        match self.privately(|drive| drive.entries_for(now, asker, question)) {
            Ok(answer) => Ok(answer),
            Err(Stop::Need(need)) => Err(need),
            Err(Stop::Refused(it)) if it.errno == Errno::NotFound => Ok(DeskAnswer::NoSuchFolder),
            Err(Stop::Refused(_)) => Ok(DeskAnswer::Unknown),
        }
    }

    /// What that colleague is shown at `path`, and its project.
    pub fn save_for_colleague(
        &mut self,
        now: Now,
        asker: MachineId,
        path: &DrivePath,
    ) -> Result<(FileId, Saved), Stop> {
        let way = self.privately(|drive| drive.way_for(now, asker, &path.0))?;
        let found = way.first().zip(way.last().and_then(|it| it.saved.clone()));
        found.map(|(project, saved)| (project.file, saved)).ok_or_else(nothing_there)
    }

    pub fn may_show(&self, asker: MachineId, project: FileId) -> bool {
        self.revocation().is_none()
            && !self.withheld.contains_key(&project)
            && self.colleague(asker).is_some_and(|it| it.access(project).is_some())
    }

    fn entries_for(
        &mut self,
        now: Now,
        asker: MachineId,
        DeskQuestion { folder, sought }: &DeskQuestion,
    ) -> Result<DeskAnswer, Stop> {
        self.colleague(asker).ok_or_else(nothing_there)?;
        let folder = folder_at_end(&self.way_for(now, asker, &folder.0)?)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        match sought {
            Sought::Name(key) => {
                self.visit_at(now, folder, Some(key))?;
                let shown = self.shown_to(asker, &Spot { folder, key: key.clone() });
                entries.extend(shown.and_then(|it| self.entry_of(now, it)));
            }
            Sought::Page(after) => {
                self.visit(now, folder)?;
                let mut spot = after.clone().map_or(start_of(folder), |key| Spot { folder, key });
                while let Some(key) = self.next_saved_key(&spot) {
                    if entries.len() >= MAX_PAGE_ENTRIES || bytes >= MAX_PAGE_BYTES {
                        return Ok(DeskAnswer::Entries { entries, has_more: true });
                    }
                    spot.key = key;
                    if let Some(entry) =
                        self.shown_to(asker, &spot).and_then(|it| self.entry_of(now, it))
                    {
                        bytes += codec::encode(&entry).len();
                        entries.push(entry);
                    }
                }
            }
        }
        Ok(DeskAnswer::Entries { entries, has_more: false })
    }

    /// What each name of the path shows, from the project down.
    fn way_for(&mut self, now: Now, asker: MachineId, path: &[Name]) -> Result<Vec<Shown>, Stop> {
        let mut way = Vec::new();
        for name in path {
            let spot = spot_of(folder_at_end(&way)?, name);
            self.visit_at(now, spot.folder, Some(&spot.key))?;
            let shown = self.shown_to(asker, &spot).filter(|_| way.len() <= MAX_FOLDER_DEPTH);
            way.push(shown.ok_or_else(nothing_there)?);
        }
        Ok(way)
    }

    fn shown_to(&self, asker: MachineId, spot: &Spot) -> Option<Shown> {
        // A step that may be half of a save shows once it may be sent, as it does in the drive.
        let is_half = |turn: &Turn| {
            let op = &self.queue.ops[turn];
            op.awaits_refill && op.progress.not_before.is_some()
        };
        let end = self.queue.last_at(spot).filter(is_half).unwrap_or(Turn::MAX);
        let shown = self.shown_before(spot, end).filter(|it| !it.is_local)?;
        let is_allowed = match spot.folder {
            FileId::ROOT => shown.is_folder() && self.may_show(asker, shown.file),
            _ if self.has_work_for_another_project(spot) => false,
            _ => !self.settings.is_temporary(&shown.place.name) || self.mirror.at(spot).is_some(),
        };
        (is_allowed && (!shown.is_folder() || self.is_open_on_hub(asker, shown.file)))
            .then_some(shown)
    }

    /// Whether a change is queued there that was made before a colleague moved its folder here.
    fn has_work_for_another_project(&self, spot: &Spot) -> bool {
        self.queue.index.names.all(spot).any(|turn| {
            let op = &self.queue.ops[&turn];
            let project = self.highest_folder(spot.folder).filter(|_| !op.is_local());
            project.is_some_and(|it| !op.is_for(it))
        })
    }

    /// A folder may show here at another path than the hub's, and still follow what is saved there.
    fn is_open_on_hub(&self, asker: MachineId, folder: FileId) -> bool {
        if self.queue.index.placements.last(&folder).is_none() {
            return !self.mirror.kept.all.contains_key(&folder);
        }
        if self.queue.making(folder).is_some() && self.mirror.entry(folder).is_none() {
            return true;
        }
        let way = std::iter::successors(Some(folder), |it| Some(self.mirror.entry(*it)?.parent));
        let way = Vec::from_iter(way.take(MAX_FOLDER_DEPTH + 2));
        let [.., project, FileId::ROOT] = way[..] else { return false };
        // Online, a stale listing may hide a move, and the folder's own would be fetched afresh.
        let is_stale = |it: &FileId| {
            self.mirror.listings.get(it).is_none_or(|it| it.freshness == Freshness::Stale)
        };
        let is_doubted = (self.online || !is_stale(&folder)) && way[1..].iter().any(is_stale);
        !is_doubted && self.may_show(asker, project)
    }

    fn entry_of(&self, now: Now, shown: Shown) -> Option<DeskEntry> {
        let Shown { file, place, saved, attributes, changed_ns, .. } = shown;
        let is_own = self.mirror.entry(file).is_some_and(|it| it.author.machine == self.machine);
        let is_just_saved = is_own && now.wall_ns.saturating_sub(changed_ns) < JUST_SAVED_NS;
        let Saved { version, content } = saved?;
        let content = match content {
            Content::Staged { size, .. } => DeskContent::Queued { size },
            Content::Folder => DeskContent::Stored(ledger::Content::Folder),
            Content::Empty => DeskContent::Stored(ledger::Content::Empty),
            Content::Blocks(file) if is_just_saved => DeskContent::Queued { size: file.size },
            Content::Blocks(file) => DeskContent::Stored(ledger::Content::Blocks(file)),
            Content::Symlink(target) => DeskContent::Stored(ledger::Content::Symlink(target)),
            Content::Colleagues(_) => return None,
        };
        Some(DeskEntry { name: place.name, version, attributes, content, case: file.case() })
    }

    fn next_saved_key(&self, after: &Spot) -> Option<NameKey> {
        let keys = [self.mirror.next_key(after), self.queue.index.names.next_key(after)];
        keys.into_iter().flatten().min().cloned()
    }
}

fn folder_at_end(way: &[Shown]) -> Result<FileId, Stop> {
    let folder = |it: &Shown| it.is_folder().then_some(it.file).ok_or_else(nothing_there);
    way.last().map_or(Ok(FileId::ROOT), folder)
}

fn nothing_there() -> Stop {
    Errno::NotFound.because("it does not exist, or is not for that colleague")
}
