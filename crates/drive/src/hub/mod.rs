//! What the hub says, and what is said to it.

pub(crate) mod ahead;
pub(crate) mod eviction;
mod feed;
pub(crate) mod frozen;
mod last_users;
pub(crate) mod listings;
mod missing;
mod outcomes;
pub(crate) mod purged;
mod refused;
mod revoked;
mod second_look;
mod seeking;
mod sight;
pub(crate) mod standbys;
mod stranded;
mod stretches;
pub(crate) mod walks;

use rushes_ledger::{Attributes, Entry, FileId, Place, Position, Spot, Update};

use crate::state::queue::Action;
use crate::state::read_only::side_names;
use crate::{Drive, Now, Task};

impl Drive {
    /// The latest position seen. Accept no answer from before it, and on every connection ask
    /// whether the hub knows it.
    pub fn position(&self) -> Position {
        self.standing.position
    }

    pub(crate) fn reach(&mut self, position: Position) {
        if position.index > self.standing.position.index {
            self.standing.position = position;
        }
    }

    /// The names that `updates` may alter, the sides of conflicts included.
    fn places_of(&self, updates: &[Update]) -> Vec<Place> {
        let mut places = Vec::new();
        for update in updates {
            let new = match update {
                Update::Present(entry) => Some(&**entry),
                Update::Absent { .. } => None,
            };
            places.extend(self.place_of(update.file()));
            for entry in new.into_iter().chain(self.mirror.entry(update.file())) {
                places.extend(shown_as(entry));
            }
        }
        places
    }

    /// Takes in the state of some files at log index `index`.
    fn apply_updates(&mut self, now: Now, index: u64, updates: Vec<Update>) {
        let (mut departed, mut has_lost_folder) = (Vec::new(), false);
        let mut arrivals = Vec::new();
        self.judge_mut().note_departing_links(&updates);
        let folders = self.folders_displaced_by(&updates);
        // Afterwards, the way from the work up to a folder may have gone too.
        let in_use =
            Vec::from_iter(folders.iter().map(|it| it.1).filter(|it| self.has_work_in(*it)));
        for update in updates {
            match update {
                Update::Present(entry) => {
                    let file = entry.id;
                    let is_news = self.learn_entry(*entry, index, Some(now.wall_ns));
                    arrivals.extend(is_news.then_some(file));
                }
                Update::Absent { folder, file } => {
                    has_lost_folder |= self.is_folder(file);
                    self.mirror.absent(folder, file, index);
                    departed.push(file);
                }
            }
        }
        for (spot, folder) in folders {
            self.note_if_displaced(&spot, folder);
        }
        self.judge_mut().follow_paths(now, arrivals);
        for folder in departed {
            if self.mirror.is_deserted(folder)
                && !in_use.contains(&folder)
                && !self.has_work_in(folder)
            {
                self.leave_folder(folder);
                self.drop_caches_in(folder);
            } else if !self.mirror.entries.contains_key(&folder) {
                self.seek(folder);
                self.note_cut_off(folder);
            }
        }
        if has_lost_folder {
            self.ask_for_cut_off_folders();
        }
    }

    fn note_if_displaced(&mut self, spot: &Spot, folder: FileId) {
        if self.mirror.at(spot) != Some(folder) && self.queue.last_at(spot).is_none() {
            self.judge_mut().note_folder_left(spot, folder, None);
        }
    }

    /// The folders that `updates` may take from their names.
    fn folders_displaced_by(&self, updates: &[Update]) -> Vec<(Spot, FileId)> {
        let occupants = updates.iter().filter_map(|update| match update {
            Update::Present(entry) => self.mirror.at(&entry.place().spot()),
            Update::Absent { .. } => None,
        });
        let known = updates.iter().map(Update::file).chain(occupants);
        let folders = known.filter_map(|it| self.mirror.entry(it)).filter(|it| it.is_folder());
        folders.map(|entry| (entry.place().spot(), entry.id)).collect()
    }

    /// Returns whether its place, version or sides are news.
    pub(crate) fn learn_entry(&mut self, entry: Entry, index: u64, now_ns: Option<i64>) -> bool {
        self.nodes.unmerge(entry.id);
        let node = self.nodes.node(entry.id);
        let file = entry.id;
        let standing = |it: &Entry| (it.place(), it.made_by, it.sides.last().map(|side| side.op));
        let before = self.mirror.entry(file).map(standing);
        let old = self.mirror.entry(file);
        let patched =
            old.filter(|old| old.made_by == entry.made_by && old.attributes != entry.attributes);
        let patched = patched.map(|old| old.attributes.clone());
        if entry.author.machine != self.machine && old.is_some_and(|it| it.made_by != entry.made_by)
        {
            self.doubt_lock(file);
        }
        let old = self.mirror.entry(file).cloned();
        self.mirror.present(entry, index, now_ns);
        let has_changed = self.mirror.entry(file) != old.as_ref();
        self.review_standby(file, old, index);
        self.move_followers_on(file);
        if self.mirror.entry(file).is_some_and(Entry::is_folder) {
            self.note_if_back(file);
        } else if let Some(old) = patched {
            self.follow_attributes(file, old);
        }
        self.judge_mut().note_arriving_readers(file);
        let is_news = self.mirror.entry(file).map(standing) != before;
        if is_news {
            self.judge_mut().fall_behind(file);
        }
        if has_changed {
            let place = self.mirror.entry(file).map(Entry::place);
            self.refresh_around(file, place != before.map(|it| it.0));
        }
        self.keep_apart(node);
        is_news
    }

    /// A save that is being written must not undo what a colleague has set since it was opened.
    fn follow_attributes(&mut self, file: FileId, mut old: Attributes) {
        let Some(entry) = self.mirror.entry(file) else { return };
        let (spot, mut new) = (entry.place().spot(), entry.attributes.clone());
        // What was set here is no news: each draft has it already, or was made without it.
        for turn in self.queue.index.names.all(&spot) {
            if let Action::SetAttributes { patch, .. } = &self.queue.ops[&turn].action {
                old.patch(patch);
                new.patch(patch);
            }
        }
        for id in self.drafts.ids_at(&spot) {
            if self.drafts.all[&id].live.grown_from == Some(entry.made_by) {
                self.drafts.relink(id, |it| it.attributes.take_changes(&old, &new));
            }
        }
    }

    fn leave_folder(&mut self, folder: FileId) {
        // No news will say if these lose their names, and the bases in them must outlast that.
        let folders = self.mirror.folders_in(folder);
        let known = folders.filter(|it| self.programs.has_bases_in(it.id));
        for (spot, inner) in Vec::from_iter(known.map(|it| (it.place().spot(), it.id))) {
            self.judge_mut().note_folder_left(&spot, inner, None);
        }
        self.judge_mut().note_forgotten_links(folder);
        self.mirror.drop_listing(folder);
        self.touched_ns.remove(&folder);
        self.listings.forget(folder);
        self.walks.give_up(folder);
        self.tasks.push_back(Task::Unwatch(folder));
    }
}

fn shown_as(entry: &Entry) -> impl Iterator<Item = Place> {
    let sides = entry.sides.iter().flat_map(|side| side_names(entry, side));
    sides.chain([entry.name.clone()]).map(|name| Place { folder: entry.parent, name })
}
