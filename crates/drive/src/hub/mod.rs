//! What the hub says, and what is said to it.

mod feed;
pub(crate) mod listings;
mod outcomes;
mod refused;
mod stranded;

use rushes_ledger::{Entry, Place, Position, Update};

use crate::state::Slot;
use crate::state::queue::Action;
use crate::{Drive, Now, Task, side_name};

impl Drive {
    /// The latest position seen. Accept no answer from before it, and on every connection ask
    /// whether the hub knows it.
    pub fn position(&self) -> Position {
        self.standing.position
    }

    fn reach(&mut self, position: Position) {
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
            // A file that is deleted elsewhere shows where its queued save was made.
            let queued = self.queue.edits_of(update.file()).find(|op| op.save().is_some());
            places.extend(queued.into_iter().flat_map(|op| op.places().cloned()));
            for entry in new.into_iter().chain(self.mirror.entry(update.file())) {
                places.extend(shown_as(entry));
            }
        }
        places
    }

    /// Takes in the state of some files at log index `index`.
    fn apply_updates(&mut self, now: Now, index: u64, updates: Vec<Update>) {
        let (mut departed, mut has_lost_folder) = (Vec::new(), false);
        for update in updates {
            match update {
                Update::Present(entry) => {
                    self.make_way_for(&entry, index);
                    self.learn_entry(*entry, index, Some(now.wall_ns));
                }
                Update::Absent { folder, file } => {
                    has_lost_folder |= self.is_folder(file);
                    self.mirror.absent(folder, file, index);
                    departed.push(file);
                }
            }
        }
        for folder in departed {
            if self.mirror.is_deserted(folder) && self.queue.index.under.last(&folder).is_none() {
                self.leave_folder(folder);
                self.drop_caches_in(folder);
            }
        }
        if has_lost_folder {
            self.ask_for_cut_off_folders();
        }
    }

    /// A deleted file whose late save went to its successor can come back as a file of its own.
    fn learn_entry(&mut self, entry: Entry, index: u64, now_ns: Option<i64>) {
        let file = entry.id;
        self.mirror.present(entry, index, now_ns);
        if self.mirror.entry(file).is_some() {
            self.nodes.unmerge(file);
        }
    }

    /// News of a name's next owner can come before news of the queued rename that freed the name.
    /// The renamed file must not vanish in between.
    fn make_way_for(&mut self, entry: &Entry, index: u64) {
        if let Some(former) = self.mirror.at(&Slot::new(entry.parent, &entry.name))
            && former != entry.id
            && let Some(turn) = self.queue.index.placements.all(&former).next()
            && let op = &self.queue.ops[&turn]
            && let Action::Rename { to, .. } = &op.action
            && !op.progress.never_sent
        {
            self.mirror.relocate(former, to.clone(), index);
        }
    }

    fn leave_folder(&mut self, folder: rushes_ledger::FileId) {
        self.mirror.drop_listing(folder);
        self.touched_ns.remove(&folder);
        self.listings.forget(folder);
        self.tasks.push_back(Task::Unwatch(folder));
    }
}

fn shown_as(entry: &Entry) -> impl Iterator<Item = Place> {
    let sides = entry.sides.iter().map(|side| side_name(entry, side));
    sides.chain([entry.name.clone()]).map(|name| Place { folder: entry.parent, name })
}
