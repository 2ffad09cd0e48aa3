//! Two members of both projects and the guest work on what they see, and their changes reach the hub
//! late. Every file and version in the guest's reach must have been put in `/film` on purpose.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 120;
const STEPS: u8 = 90;

/// A change on its way, and what its sender meant by it.
struct Pending {
    by: MachineId,
    sent: Submission,
    is_for_film: bool,
    /// It was in `/closed`, and the sender moves it to `/film`.
    shares: Option<FileId>,
}

struct World {
    studio: Studio,
    dice: SmallRng,
    /// Every state that a file has had. A program may still hold any of them.
    loaded: Vec<Entry>,
    pending: Vec<Pending>,
    /// The tags that the guest may come to see.
    public: BTreeSet<u8>,
    shared_files: BTreeSet<FileId>,
    /// Those that were ever made for `/closed`.
    private_files: BTreeSet<FileId>,
}

impl World {
    fn all(&self, by: MachineId, is_trash: bool) -> Vec<Entry> {
        let (under, from) = (FileId::ROOT, Cursor::default());
        let question =
            if is_trash { Query::Trash { under, from } } else { Query::Tree { under, from } };
        files(&self.studio, by, question).into_iter().map(|it| it.entry).collect()
    }

    fn is_in_film(&self, id: FileId) -> bool {
        way_to(&self.studio, id).0[1] == self.studio.project
    }

    fn queue(&mut self, tag: u8) -> Option<()> {
        let by = *[A, A, B, B, GUEST].choose(&mut self.dice)?;
        let (folders, live): (Vec<_>, Vec<_>) =
            self.all(by, false).into_iter().partition(Entry::is_folder);
        let (trash, dice) = (self.all(by, true), &mut self.dice);
        let (into, other) = (folders.choose(dice)?.id, folders.choose(dice)?.id);
        let inner = Vec::from_iter(folders.iter().filter(|it| it.parent != FileId::ROOT));
        let (file_name, folder_name) = (["a", "b"].choose(dice)?, ["c", "d", "e"].choose(dice)?);
        let (file, folder) = (live.choose(dice), inner.choose(dice).copied());
        let (fresh, mut moved) = (self.studio.creation(into, file_name, tag), None);
        let change: Change = match dice.random_range(0..20) {
            0..3 => fresh.into(),
            3..6 => Put { new_file: fresh.new_file, ..save_of(file?, tag) }.into(),
            // A program saves what it loaded long ago, at that name or in whatever has its folder's path.
            6..10 => {
                let old = self.loaded.choose(dice)?;
                let is_there =
                    folders.iter().any(|it| it.id == old.parent) && dice.random_bool(0.6);
                let base = [Base::Edited, Base::Refilled].choose(dice)?(old.made_by);
                let at = Place { folder: if is_there { old.parent } else { into }, ..old.place() };
                let replaced = (!is_there && dice.random_bool(0.7)).then_some(old.parent);
                Put { base, at, replaced, ..fresh }.into()
            }
            10 => Put { kind: SaveKind::Unfinished, ..fresh }.into(),
            11 | 12 => rename_of(moved.insert(file?), into, file_name),
            13 | 14 => rename_of(moved.insert(folder?), into, folder_name),
            15 => delete_of(file?),
            16 if dice.random_bool(0.3) => delete_of(folder?),
            16 => self.studio.making(into, folder_name).1,
            17 => Change::Succeed {
                at: file?.place(),
                replaced: other,
                base: self.loaded.choose(dice)?.made_by,
            },
            18 => Change::Restore { file: trash.choose(dice)?.id, version: 1, base: None },
            _ => resolve_of(live.iter().find(|it| it.is_conflicted())?, Keep::Current),
        };
        let to = if let Change::Put(put) = &change { put.at.folder } else { into };
        let is_for_film = self.is_in_film(to);
        let shares = moved.map(|it| it.id).filter(|it| is_for_film && !self.is_in_film(*it));
        let sent = queued(&mut self.studio, change);
        self.pending.push(Pending { by, sent, is_for_film, shares });
        Some(())
    }

    fn send(&mut self, at: usize) -> Change {
        let Pending { by, sent, is_for_film, shares } = self.pending.remove(at);
        let change = sent.operation.change.clone();
        let mut going = self.all(HUB, false);
        going.retain(|it| shares.is_some_and(|top| way_to(&self.studio, it.id).0.contains(&top)));
        let mut going = Vec::from_iter(going.iter().map(|it| it.id));
        // A file that meets another at its new name leaves the version that was seen as a side.
        going.extend(shares.filter(|_| matches!(change, Change::Move { .. })));
        let tags = Vec::from_iter(going.iter().flat_map(|it| tags_of(&self.studio, *it)));

        if self.studio.resend(by, &sent).is_ok_and(|it| it.file().is_some()) {
            self.public.extend(tags);
            self.shared_files.extend(going);
        }
        match &change {
            Change::Put(put) if is_for_film => {
                self.public.extend(put.content.blocks().map(|it| it.root.0[0]))
            }
            Change::Put(put) => _ = self.private_files.insert(put.new_file),
            Change::MakeFolder { folder, .. } if !is_for_film => {
                _ = self.private_files.insert(*folder)
            }
            _ => {}
        }
        let mut new = self.all(HUB, false);
        new.retain(|it| !it.is_folder() && !self.loaded.contains(it));
        self.loaded.extend(new);
        change
    }
}

#[test]
fn all_that_an_outsider_can_reach_was_put_in_their_project_on_purpose() {
    for seed in 0..SEEDS {
        let (mut studio, ..) = studio();
        studio.folder(A, studio.project, "c");
        let (loaded, pending, public, shared_files, private_files) = Default::default();
        let dice = SmallRng::seed_from_u64(seed);
        let mut world =
            World { studio, dice, loaded, pending, public, shared_files, private_files };
        for tag in 1..=STEPS {
            world.queue(tag);
            while !world.pending.is_empty() && world.dice.random_bool(0.6) {
                let at = world.dice.random_range(0..world.pending.len());
                let change = world.send(at);
                let (ids, tags) = in_guests_reach(&world.studio);
                let leaked = Vec::from_iter(tags.difference(&world.public));
                assert!(leaked.is_empty(), "seed {seed}: {change:?} shows {leaked:?}");
                let is_private = |it: &&FileId| {
                    world.private_files.contains(it) && !world.shared_files.contains(it)
                };
                assert_eq!(ids.iter().find(is_private), None, "seed {seed}: {change:?}");
            }
        }
    }
}
