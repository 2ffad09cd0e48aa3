//! The unlisted folder in the root where colleagues' saved work shows, as `DESK/PROJECT`.
//!
//! It is that desk's word, so nothing of it is recorded, enters the mirror or sets a base. Each answer
//! is used only for a moment. `showing` is the other side: what this desk tells its colleagues.

mod showing;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::limits::{MAX_FOLDER_DEPTH, MAX_SYMLINK_BYTES, bound};
use rushes_ledger::{DrivePath, FileId, Name, NameKey, OpId, Place, Spot};

use crate::state::read_only::{ReadOnlyFile, ReadOnlyFiles, node_named};
use crate::state::start_of;
use crate::{
    ColleaguesSave, Content, DeskAnswer, DeskContent, DeskEntry, DeskQuestion, Drive, Errno,
    Listed, Need, NodeId, Now, Saved, Sought, Stop, Task,
};

pub const OFFICE_NAME: &str = ".rushes-office";
pub(crate) const OFFICE_FOLDER: FileId = FileId(NodeId::in_office(0).0.to_be_bytes());
const ANSWER_LIFE: Duration = Duration::from_millis(200);
/// Past this, the files of the folders that were entered first are forgotten.
const MAX_FILES_SHOWN: usize = 50_000;

type Keys = (Bound<NameKey>, Bound<NameKey>);

#[derive(Default)]
pub(crate) struct Desks {
    /// Every one that a program can have entered, and where it is on its desk.
    folders: BTreeMap<FileId, (MachineId, DrivePath)>,
    pub is_top_current: bool,
    asked: BTreeMap<u64, (FileId, Sought)>,
    /// Oldest first.
    answers: VecDeque<Answer>,
    /// The folders that have files, oldest first, each with how many it has been given.
    filled: VecDeque<(FileId, usize)>,
    filled_count: usize,
}

struct Answer {
    question: u64,
    folder: FileId,
    /// Those of which it says whether they exist.
    keys: Keys,
    failure: Option<Stop>,
    until: Duration,
}

impl Desks {
    pub fn has(&self, folder: FileId) -> bool {
        folder == OFFICE_FOLDER || self.folders.contains_key(&folder)
    }

    pub fn is_asking(&self, question: u64) -> bool {
        self.asked.contains_key(&question)
    }

    /// Latest first.
    fn answers_about(&self, now: Now, folder: FileId) -> impl Iterator<Item = &Answer> {
        self.answers.iter().rev().filter(move |it| it.folder == folder && now.steady < it.until)
    }
}

impl Drive {
    /// Succeeds once the name shows what its desk has there.
    pub(crate) fn visit_name_at_desk(&mut self, now: Now, spot: &Spot) -> Result<(), Stop> {
        if spot.folder == OFFICE_FOLDER {
            return self.show_desks();
        }
        // A desk keeps a queued save only for one who has asked for it by name.
        let content = self.stat_at(spot).and_then(|it| it.saved).map(|it| it.content);
        let (is_queued, alone) = (matches!(content, Some(Content::Colleagues(_))), only(&spot.key));
        let suits = |it: &&Answer| it.keys == alone || (!is_queued && it.keys.contains(&spot.key));
        let answer = self.mirror.read_only.desks.answers_about(now, spot.folder).find(suits);
        match answer.map(|it| it.failure.clone()) {
            Some(failure) => failure.map_or(Ok(()), Err),
            None => Err(self.ask_desk(spot.folder, Sought::Name(spot.key.clone()))),
        }
    }

    /// It is empty only at the end.
    pub(crate) fn list_at_desk(
        &mut self,
        now: Now,
        folder: FileId,
        after: Option<&NameKey>,
        limit: usize,
    ) -> Result<Vec<Listed>, Stop> {
        let end = match folder {
            OFFICE_FOLDER => self.show_desks().map(|()| Bound::Unbounded)?,
            _ => self.visit_page_at_desk(now, folder, after)?,
        };
        let mut spot = after.map_or(start_of(folder), |key| Spot { folder, key: key.clone() });
        let next = || self.next_stat(&mut spot).map(|stat| Listed { key: spot.key.clone(), stat });
        let known = (Bound::Unbounded, end);
        Ok(std::iter::from_fn(next).take_while(|it| known.contains(&it.key)).take(limit).collect())
    }

    /// Returns how far the names that follow are known.
    fn visit_page_at_desk(
        &mut self,
        now: Now,
        folder: FileId,
        after: Option<&NameKey>,
    ) -> Result<Bound<NameKey>, Stop> {
        let goes_on = |(start, end): &Keys| {
            let has_begun = match start {
                Bound::Excluded(start) => Some(start) <= after,
                start => *start == Bound::Unbounded,
            };
            has_begun && !matches!(end, Bound::Included(end) if Some(end) <= after)
        };
        let mut answers = self.mirror.read_only.desks.answers_about(now, folder);
        let answer = answers.find(|it| goes_on(&it.keys));
        let known = answer.map(|it| it.failure.clone().map_or(Ok(it.keys.1.clone()), Err));
        drop(answers);
        known.unwrap_or_else(|| Err(self.ask_desk(folder, Sought::Page(after.cloned()))))
    }

    fn ask_desk(&mut self, folder: FileId, sought: Sought) -> Stop {
        let desks = &self.mirror.read_only.desks;
        let same = desks.asked.iter().find(|(_, it)| (it.0, &it.1) == (folder, &sought));
        if let Some((number, _)) = same {
            return Need::Desk(*number).into();
        }
        let (desk, path) = desks.folders[&folder].clone();
        if self.colleague(desk).is_none() {
            return Errno::NotFound.because("that desk is no longer a colleague's");
        }
        self.desk_questions += 1;
        let number = self.desk_questions;
        self.mirror.read_only.desks.asked.insert(number, (folder, sought.clone()));
        let question = DeskQuestion { folder: path, sought };
        self.tasks.push_back(Task::AskDesk { desk, number, question });
        Need::Desk(number).into()
    }

    fn show_desks(&mut self) -> Result<(), Stop> {
        if let Some(why) = self.revocation() {
            return Err(Errno::Offline.because(why));
        }
        if !std::mem::replace(&mut self.mirror.read_only.desks.is_top_current, true) {
            let named = |(id, name): (_, &str)| Some((id, Name::new(name).ok()?));
            let all = Vec::from_iter(self.colleagues_desks().filter_map(named));
            let files = &mut self.mirror.read_only;
            files.empty(OFFICE_FOLDER, |_| true);
            for (id, name) in all {
                let node = node_at_desk(OFFICE_FOLDER, &id.0.to_be_bytes());
                files.desks.folders.insert(node.into(), (id, DrivePath::default()));
                let saved = Saved { version: OpId::NONE, content: Content::Folder };
                let place = Place { folder: OFFICE_FOLDER, name };
                files.insert(node, ReadOnlyFile::plain(place, saved, self.standing.root.clone()));
            }
        }
        Ok(())
    }

    /// Answers [`Task::AskDesk`], with `None` if the desk did not.
    pub fn handle_desks_answer(&mut self, now: Now, number: u64, answer: Option<DeskAnswer>) {
        let files = &mut self.mirror.read_only;
        let Some((folder, sought)) = files.desks.asked.remove(&number) else { return };
        let mut keys = match sought {
            Sought::Name(key) => only(&key),
            Sought::Page(after) => {
                (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
            }
        };
        let failure = match answer {
            Some(DeskAnswer::Entries { mut entries, has_more }) => {
                entries.retain(|it| keys.contains(&it.name.key_in(folder)) && is_showable(it));
                let last =
                    entries.iter().map(|it| it.name.key_in(folder)).max().filter(|_| has_more);
                keys.1 = last.map_or(keys.1, Bound::Included);
                files.take_desks_entries(folder, number, &keys, entries);
                None
            }
            Some(DeskAnswer::NoSuchFolder) => {
                Some(Errno::NotFound.because("that desk has no such folder"))
            }
            Some(DeskAnswer::Unknown) => {
                Some(Errno::Offline.because("that desk has never opened this folder"))
            }
            None => Some(Errno::Offline.because("that desk does not answer")),
        };
        let (answers, until) = (&mut files.desks.answers, now.steady + ANSWER_LIFE);
        while answers.pop_front_if(|it| it.until <= now.steady).is_some() {}
        answers.push_back(Answer { question: number, folder, keys, failure, until });
    }
}

impl ReadOnlyFiles {
    fn take_desks_entries(
        &mut self,
        folder: FileId,
        question: u64,
        keys: &Keys,
        entries: Vec<DeskEntry>,
    ) {
        self.make_room_for(folder, entries.len());
        // An answer that has been overtaken must not bring an earlier save back.
        let later = self.desks.answers.iter().filter(|it| it.question > question);
        let later = later.filter(|it| it.folder == folder && it.failure.is_none());
        let later = Vec::from_iter(later.map(|it| it.keys.clone()));
        let is_news = |key: &NameKey| !later.iter().any(|it| it.contains(key));

        let start = match &keys.0 {
            Bound::Unbounded => Bound::Included(start_of(folder)),
            start => start.clone().map(|key| Spot { folder, key }),
        };
        let old = self.by_name.range((start, Bound::Unbounded)).map(|it| it.0);
        let old = old.take_while(|it| it.folder == folder && keys.contains(&it.key));
        Vec::from_iter(old.filter(|it| is_news(&it.key)).cloned())
            .iter()
            .for_each(|it| self.remove(it));

        let (desk, above) = self.desks.folders[&folder].clone();
        for DeskEntry { name, version, attributes, content, case } in entries {
            let path = || DrivePath([&above.0[..], std::slice::from_ref(&name)].concat());
            let content = match content {
                DeskContent::Stored(content) => content.into(),
                DeskContent::Queued { size } => {
                    Content::Colleagues(ColleaguesSave { desk, path: path(), version, size }.into())
                }
            };
            let is_folder = content == Content::Folder;
            if !is_news(&name.key_in(folder)) || (is_folder && above.0.len() >= MAX_FOLDER_DEPTH) {
                continue;
            }
            // The kernel does not let an inode change its kind.
            let node = node_at_desk(folder, &[name.as_bytes(), &[0, is_folder.into()]].concat());
            let node = NodeId::from(FileId::from(node).with_case(case));
            if is_folder {
                self.desks.folders.insert(node.into(), (desk, path()));
            }
            let (place, saved) = (Place { folder, name }, Saved { version, content });
            self.remove(&place.spot());
            self.insert(node, ReadOnlyFile::plain(place, saved, attributes));
        }
    }

    fn make_room_for(&mut self, folder: FileId, count: usize) {
        while self.desks.filled_count > bound(MAX_FILES_SHOWN)
            && let Some((oldest, count)) = self.desks.filled.pop_front()
        {
            self.desks.filled_count -= count;
            self.desks.answers.retain(|it| it.folder != oldest);
            self.empty(oldest, |file| file.saved.content != Content::Folder);
        }
        self.desks.filled_count += count;
        match self.desks.filled.back_mut() {
            Some((last, so_far)) if *last == folder => *so_far += count,
            _ if count > 0 => self.desks.filled.push_back((folder, count)),
            _ => {}
        }
    }
}

/// The kernel would shut an inode with more, for good.
fn is_showable(DeskEntry { content, attributes, .. }: &DeskEntry) -> bool {
    let (size, limit) = match content {
        DeskContent::Stored(rushes_ledger::Content::Symlink(to)) => {
            (to.len() as u64, MAX_SYMLINK_BYTES as u64)
        }
        DeskContent::Stored(it) => (it.blocks().map_or(0, |it| it.size), i64::MAX as u64),
        DeskContent::Queued { size } => (*size, i64::MAX as u64),
    };
    size <= limit && attributes.is_within_limits()
}

fn only(key: &NameKey) -> Keys {
    (Bound::Included(key.clone()), Bound::Included(key.clone()))
}

fn node_at_desk(folder: FileId, name: &[u8]) -> NodeId {
    NodeId::in_office(node_named(folder, name).0 as u64)
}
