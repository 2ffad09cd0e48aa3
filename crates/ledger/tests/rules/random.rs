//! Operations that no sane workstation would send. A panic here would stop every replica at once.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const SEEDS: u64 = 150;
const BATCHES: usize = 150;

pub struct Dice {
    pub dice: SmallRng,
    pub ids: Vec<FileId>,
    /// The tree as the feed tells it.
    followed: BTreeMap<FileId, Entry>,
}

impl Dice {
    pub fn new(seed: u64, ids: Vec<FileId>) -> Self {
        Self { dice: SmallRng::seed_from_u64(seed), ids, followed: BTreeMap::new() }
    }

    fn id(&mut self) -> FileId {
        *self.ids.choose(&mut self.dice).unwrap()
    }

    pub fn place(&mut self) -> Place {
        place(self.id(), ["a", "A", "b", "a (ann)"].choose(&mut self.dice).unwrap())
    }

    /// Mostly about a real file as it is, since pure noise is refused at the door.
    pub fn change(&mut self, studio: &mut Studio) -> Change {
        let (file, fresh) = (self.id(), studio.new_id());
        let new = if self.dice.random_bool(0.8) { fresh } else { file };
        let known = match studio.ask(HUB, Query::File(file)) {
            Ok(Answer::File(found)) if self.dice.random_bool(0.8) => Some(found.entry),
            _ => None,
        };
        let stray = OpId::from((7, self.dice.random_range(0..400)));
        let seen: Vec<_> = known.iter().flat_map(|it| &it.sides).map(|side| side.op).collect();
        let side = seen.choose(&mut self.dice).copied().unwrap_or(stray);
        let current = known.as_ref().map_or(side, |it| it.made_by);
        let base =
            *[None, Some(side), Some(current), Some(current)].choose(&mut self.dice).unwrap();
        let (place, attributes) = (self.place(), Attributes::default());
        let at = known.as_ref().map_or(self.place(), |it| it.place());
        let of = Seen { at: at.clone(), version: base.unwrap_or(stray) };
        match self.dice.random_range(0..19) {
            roll @ 0..4 => {
                self.ids.push(new);
                let kinds = [SaveKind::Exclusive, SaveKind::Unfinished, SaveKind::Backup];
                let kind =
                    kinds.get(self.dice.random_range(0..9)).copied().unwrap_or(SaveKind::Ordinary);
                let bases = [Base::Edited, Base::Unread, Base::Refilled, Base::RefilledUnread];
                let base = base.map_or(Base::Nothing, bases.choose(&mut self.dice).unwrap());
                let (at, other) = if roll == 0 { (place, at) } else { (at, place) };
                let from = self.dice.random_bool(0.3).then_some(Seen { at: other, ..of });
                let replaced = self.dice.random_bool(0.2).then(|| self.id());
                let (content, purpose) = match self.dice.random_range(0..5) {
                    0 => (Content::Empty, Purpose::Placeholder),
                    1 => (bytes(self.dice.random()), Purpose::Render),
                    _ => (bytes(self.dice.random()), Purpose::Edit),
                };
                Put {
                    kind,
                    purpose,
                    from,
                    replaced,
                    ..Put::new(new, base, at, content, attributes)
                }
                .into()
            }
            4 | 5 => {
                self.ids.push(new);
                Change::MakeFolder { folder: new, place, attributes }
            }
            6 | 7 => Change::Move { from: of, to: place, is_render: false },
            8 => Change::MoveFolder { folder: file, from: at, to: place },
            9 | 10 => Change::Clear(of),
            16 => Change::DeleteFolder { folder: file, since: stray },
            17 => Change::SetFolderAttributes { folder: file, patch: AttributePatch::default() },
            11 => {
                let both = Keep::Both(vec![KeptSide { side, file: new, name: place.name }]);
                let keep =
                    [Keep::Current, Keep::Side(side), both].choose(&mut self.dice).unwrap().clone();
                Change::Resolve { file, current, seen, keep }
            }
            12 => Change::Restore { file, version: self.dice.random_range(0..4), base },
            13 => Change::Reserve {
                scope: file,
                term: Duration::from_secs(self.dice.random_range(0..20)),
            },
            14 => Change::SetAttributes { of, patch: AttributePatch::default() },
            15 => Change::Succeed { at, replaced: self.id(), base: side },
            _ => Change::Lock { file, mode: LockMode::Exclusive, base },
        }
    }

    fn follow(&mut self, events: &[Event]) {
        for event in events {
            match &event.news {
                News::File(Update::Present(entry)) => {
                    self.followed.insert(entry.id, (**entry).clone())
                }
                News::File(Update::Absent { file, .. }) => self.followed.remove(file),
                _ => None,
            };
        }
    }
}

fn walk(studio: &Studio, question: Query) -> Vec<Located> {
    let Ok(Answer::Files(Page { items, next: None })) = studio.ask(HUB, question) else { panic!() };
    items
}

/// Each is listed where its scope is, and no two holders' paths overlap.
fn check_reservations(studio: &Studio, seed: u64) {
    let all = studio.ask(HUB, Query::Reservations { from: Cursor::default() });
    let Ok(Answer::Reservations(Page { items, .. })) = all else { panic!() };
    for one in &items {
        let scope = studio.file(one.scope);
        assert!(scope.deleted.is_some() || scope.path == one.path, "seed {seed}: {one}");
        let mut inside = items.iter().filter(|it| it.ancestors.contains(&one.scope));
        assert!(inside.all(|it| it.holder == one.holder), "seed {seed}: {one}");
    }
}

#[test]
fn the_tree_the_trash_the_feed_and_the_totals_agree_after_any_operations() {
    for seed in 0..SEEDS {
        let mut studio = Studio::new();
        let ids = vec![FileId::ROOT, studio.project];
        let mut dice = Dice::new(seed, ids);
        dice.follow(&studio.events);
        for _ in 0..BATCHES {
            studio.now = studio.now + Duration::from_millis(300);
            let number = dice.dice.random_range(0..40);
            studio.reservation = (number < 4).then_some(ReservationId(number));
            let changes = [(); 3].map(|()| dice.change(&mut studio));
            let batch = changes.map(|change| studio.submission(change));
            studio.submit(*[A, B].choose(&mut dice.dice).unwrap(), &batch);
            dice.follow(&studio.events);
            check_reservations(&studio, seed);
            dice.ids.retain(|&id| id == FileId::ROOT || studio.ask(HUB, Query::File(id)).is_ok());
        }

        let (under, from) = (FileId::ROOT, Cursor::default);
        let tree = walk(&studio, Query::Tree { under, from: from() });
        let tree: BTreeMap<_, _> = tree.into_iter().map(|it| (it.entry.id, it.entry)).collect();
        assert_eq!(dice.followed, tree, "seed {seed}");

        let trash = walk(&studio, Query::Trash { under, from: from() });
        for id in dice.ids.iter().filter(|&&id| id != FileId::ROOT) {
            let id = studio.file(*id).entry.id;
            let trashed = trash.iter().filter(|it| it.entry.id == id).count();
            assert_eq!(trashed + usize::from(tree.contains_key(&id)), 1, "seed {seed}: {id:?}");
        }
        let totals = studio.totals();
        let conflicts = walk(&studio, Query::Conflicts { under, from: from() }).len();
        assert_eq!(conflicts, tree.values().filter(|entry| entry.is_conflicted()).count());
        let counted = [totals.files + totals.folders, totals.conflicts];
        assert_eq!(counted, [tree.len() as u64, conflicts as u64], "seed {seed}");
    }
}
