//! Two members of every project and the guest work on what they see, and their changes reach the hub
//! late. Meanwhile folders and projects move, snapshots are taken, and the guest's rights change. Every
//! file, version, name and attribute in the guest's reach must have been meant for them.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 120;
const STEPS: u8 = 90;

/// What may be a secret. Each step has a tag, which it puts in a content, a name or an attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Tag(u8),
    File(FileId),
}

/// A change on its way, and what its sender means to put in which project.
struct Pending {
    by: MachineId,
    sent: Submission,
    /// What it moves, or else the folder that it is in.
    about: FileId,
    project: FileId,
    things: BTreeSet<Thing>,
}

struct World {
    studio: Studio,
    dice: SmallRng,
    /// As release 1 queued them, changes do not name their projects. So those stay as they are.
    is_release_1: bool,
    /// Of steps. Each run leaves half out, so that the rest meet more often.
    kinds: Vec<u8>,
    /// Every state that a file has had. A program may still hold any of them.
    loaded: Vec<Entry>,
    pending: Vec<Pending>,
    /// Of the guest.
    projects: BTreeSet<FileId>,
    /// What has been in each of the others. A grant shares it.
    closed: BTreeMap<FileId, BTreeSet<Thing>>,
    public: BTreeSet<Thing>,
    made: BTreeSet<Thing>,
    /// Each with its folder, and the files that a restore would put there.
    snapshots: Vec<(u64, FileId, BTreeSet<Thing>)>,
    steps: Vec<String>,
}

fn in_name(name: &Name) -> Option<Thing> {
    let text = name.to_string();
    text.strip_prefix('n')?.split(' ').next()?.parse().ok().map(Thing::Tag)
}

fn in_attributes(attributes: &Attributes) -> impl Iterator<Item = Thing> {
    attributes.xattrs.values().map(|it| Thing::Tag(it[0]))
}

impl World {
    fn all(&self, by: MachineId, is_trash: bool) -> Vec<Entry> {
        let (under, from) = (FileId::ROOT, Cursor::default());
        let question =
            if is_trash { Query::Trash { under, from } } else { Query::Tree { under, from } };
        files(&self.studio, by, question).into_iter().map(|it| it.entry).collect()
    }

    /// All but its name.
    fn things_in(&self, file: FileId) -> Vec<Thing> {
        let question = Query::History { file, from: Cursor::default() };
        let Ok(Answer::History(page)) = self.studio.ask(HUB, question) else { panic!() };
        let mut things = vec![Thing::File(file)];
        for Version { content, attributes, .. } in page.items {
            things.extend(content.and_then(|it| it.blocks()).map(|it| Thing::Tag(it.root.0[0])));
            things.extend(in_attributes(&attributes));
        }
        things
    }

    /// What a move of `top` takes along, as far as anyone can see now.
    fn things_under(&self, top: &Entry) -> BTreeSet<Thing> {
        let mut things = BTreeSet::from_iter(self.things_in(top.id));
        let question = Query::Tree { under: top.id, from: Cursor::default() };
        let below = top.is_folder().then(|| files(&self.studio, HUB, question));
        for Located { entry, .. } in below.into_iter().flatten().filter(|it| it.entry.id != top.id)
        {
            things.extend(self.things_in(entry.id).into_iter().chain(in_name(&entry.name)));
        }
        things
    }

    fn queue(&mut self, tag: u8) -> Option<()> {
        let by = *[A, A, B, B, GUEST].choose(&mut self.dice)?;
        let (folders, live): (Vec<_>, Vec<_>) =
            self.all(by, false).into_iter().partition(Entry::is_folder);
        let (trash, dice) = (self.all(by, true), &mut self.dice);
        let (into, other) = (folders.choose(dice)?.id, folders.choose(dice)?);
        let inner = Vec::from_iter(folders.iter().filter(|it| it.parent != FileId::ROOT));
        let own = &*format!("n{tag}");
        let (file_name, folder_name) =
            (*["a", "b", own].choose(dice)?, *["c", "d", own].choose(dice)?);
        // Leaks take several changes of one thing, so those that have one on its way are preferred.
        let is_busy = |it: &&Entry| self.pending.iter().any(|sent| sent.about == it.id);
        let mut choose = |all: Vec<_>| {
            let busy = Vec::from_iter(all.iter().copied().filter(is_busy));
            let is_drawn = !busy.is_empty() && dice.random_bool(0.7);
            if is_drawn { busy } else { all }.choose(dice).copied()
        };
        let (file, folder) = (choose(live.iter().collect()), choose(inner));
        let (fresh, mut moved) = (self.studio.creation(into, file_name, tag), None);
        let change: Change = match *self.kinds.choose(dice)? {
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
            11..14 => rename_of(moved.insert(file?), into, file_name),
            14..18 => rename_of(moved.insert(folder?), into, folder_name),
            18 => delete_of(file?),
            19 => delete_of(folder?),
            20 | 21 => self.studio.making(into, folder_name).1,
            22 => Change::Succeed {
                at: file?.place(),
                replaced: other.id,
                base: self.loaded.choose(dice)?.made_by,
            },
            23 => Change::Restore { file: trash.choose(dice)?.id, version: 1, base: None },
            24 => resolve_of(live.iter().find(|it| it.is_conflicted())?, Keep::Current),
            25 => {
                self.studio.take_snapshot(tag.into(), into);
                self.studio.do_chores();
                let mut things = self.things_under(&self.studio.file(into).entry);
                things.retain(|it| matches!(it, Thing::File(_)));
                self.snapshots.push((tag.into(), into, things));
                return None;
            }
            26 => labelling(file?, tag),
            27 => labelling(folder?, tag),
            _ if by == GUEST => return None,
            28 => rename_of(moved.insert(folder?), FileId::ROOT, own),
            29 => rename_of(moved.insert(other), into, folder_name),
            _ => {
                self.change_rights(project_of(&self.studio, into));
                return None;
            }
        };
        let mut things = BTreeSet::from([Thing::Tag(tag)]);
        match &change {
            Change::Put(put) => things.extend(
                in_name(&put.at.name)
                    .into_iter()
                    .chain([Thing::File(put.new_file)])
                    .chain(in_attributes(&put.attributes)),
            ),
            Change::MakeFolder { folder, .. } => _ = things.insert(Thing::File(*folder)),
            _ => {}
        }
        self.made.extend(&things);
        things.extend(moved.map(|it| self.things_under(it)).unwrap_or_default());
        let mut sent = queued(&mut self.studio, change);
        let Meant { from, to, .. } = *sent.meant.as_ref().unwrap_or(&Meant::new(into, into));
        let is_crossing = from != to && moved.is_some_and(Entry::is_folder);
        // Such a rename waits for the hub, and gives up if that goes away.
        let is_prompt = is_crossing && (self.is_release_1 || self.dice.random_bool(0.8));
        sent.meant.iter_mut().for_each(|it| it.is_overdue = is_crossing && !is_prompt);
        sent.meant.take_if(|_| self.is_release_1);
        let by = if is_crossing && [from, to].contains(&FileId::ROOT) { HUB } else { by };
        let project = moved.filter(|_| to == FileId::ROOT).map_or(to, |it| it.id);
        let about = moved.map_or(into, |it| it.id);
        self.pending.push(Pending { by, sent, about, project, things });
        is_prompt.then(|| self.send(self.pending.len() - 1))
    }

    fn change_rights(&mut self, project: FileId) {
        let had = self.projects.take(&project).is_some();
        grant(&mut self.studio, project, (!had).then_some(Access::Editor));
        if !had {
            self.projects.insert(project);
            self.public.extend(self.closed.remove(&project).unwrap_or_default());
        }
        self.check(&format!("{project:?} is {}", if had { "closed" } else { "shared" }));
    }

    /// A workstation's move of a file goes before whatever it did afterwards.
    fn send_any(&mut self) {
        let at = self.dice.random_range(0..self.pending.len());
        let is_ahead = |it: &Pending| {
            it.by == self.pending[at].by && matches!(it.sent.operation.change, Change::Move { .. })
        };
        self.send(self.pending[..at].iter().position(is_ahead).unwrap_or(at));
    }

    fn send(&mut self, at: usize) {
        let Pending { by, sent, project, things, .. } = self.pending.remove(at);
        let promoted = match sent.operation.change {
            Change::MoveFolder { folder, ref to, .. } if to.folder == FileId::ROOT => Some(folder),
            _ => None,
        };
        let closed = promoted.filter(|it| !self.projects.contains(&project_of(&self.studio, *it)));
        let verdict = self.studio.resend(by, &sent);
        if verdict.as_ref().is_ok_and(|it| it.file().is_some()) {
            // A closed project's folder may have been the guest's project once.
            self.projects.retain(|it| Some(*it) != closed);
            match by == GUEST || self.projects.contains(&project) {
                true => self.public.extend(things),
                false => self.closed.entry(project).or_default().extend(things),
            }
        }
        let (under, from) = (FileId::ROOT, Cursor::default());
        let mut all = files(&self.studio, HUB, Query::Tree { under, from });
        if let Ok(Verdict::Kept { file, .. }) = verdict {
            all.push(self.studio.file(file));
        }
        for Located { entry, deleted, .. } in all {
            let project = project_of(&self.studio, entry.id);
            if !self.projects.contains(&project) {
                let things = self.things_in(entry.id).into_iter().chain(in_name(&entry.name));
                self.closed.entry(project).or_default().extend(things);
            }
            if !entry.is_folder() && deleted.is_none() && !self.loaded.contains(&entry) {
                self.loaded.push(entry);
            }
        }
        self.check(&format!("{by:?} {:?} for {project:?}: {verdict:?}", sent.operation.change));
    }

    fn check(&mut self, step: &str) {
        self.steps.push(step.into());
        let mut reached = BTreeSet::new();
        for file in in_guests_reach(&self.studio).0 {
            reached.extend(self.things_in(file));
            reached.extend(self.studio.file(file).path.0.iter().filter_map(in_name));
        }
        for FrozenEntry { name, attributes, version, .. } in frozen_for_guest(&self.studio) {
            reached.extend(in_name(&name).into_iter().chain(in_attributes(&attributes)));
            reached.extend(version.map(|it| Thing::File(it.0)));
        }
        for (id, folder, things) in &self.snapshots {
            let whole = Query::Frozen { folder: FrozenFolder::Whole(*id), from: Cursor::default() };
            if self.studio.ask(GUEST, Query::File(*folder)).is_ok()
                && self.studio.ask(A, whole).is_ok()
            {
                reached.extend(things);
            }
        }
        let notices = notices_for_guest(&self.studio);
        reached.extend(notices.iter().flat_map(|it| &it.path.0).filter_map(in_name));
        reached.retain(|it| self.made.contains(it) && !self.public.contains(it));
        assert!(reached.is_empty(), "{}\nshows {reached:?}", self.steps.join("\n"));
        let is_lost = |it: &&Notice| it.project.is_some_and(|it| !self.projects.contains(&it));
        assert_eq!(notices.iter().find(is_lost), None, "{step}");
    }
}

fn work_at_random(is_release_1: bool, part: u64) {
    (0..SEEDS).filter(|it| it % 4 == part).for_each(|seed| {
        let (mut studio, closed, cut) = studio();
        studio.folder(A, studio.project, "c");
        studio.folder(A, cut.id, "d");
        for (folder, name) in [(cut.id, "a"), (closed, "a"), (closed, "b")] {
            studio.create(A, folder, name, u8::MAX);
        }
        let (loaded, pending, closed, public, made, snapshots, steps) = Default::default();
        let (mut dice, projects) = (SmallRng::seed_from_u64(seed), [studio.project].into());
        let kinds = (0..if is_release_1 { 26 } else { 32 }).filter(|_| dice.random()).collect();
        let mut world = World {
            studio,
            dice,
            is_release_1,
            kinds,
            loaded,
            pending,
            projects,
            closed,
            public,
            made,
            snapshots,
            steps,
        };
        world.steps.push(format!("seed {seed}"));
        // The longer the queues, the more of the others' changes each one misses.
        let haste = [0.6, 0.4, 0.2][seed as usize % 3];
        for tag in 1..=STEPS {
            world.queue(tag);
            while !world.pending.is_empty() && (tag == STEPS || world.dice.random_bool(haste)) {
                world.send_any();
            }
        }
    })
}

#[test]
fn all_that_an_outsider_can_reach_was_put_in_their_project_on_purpose() {
    std::thread::scope(|s| (0..4).for_each(|it| _ = s.spawn(move || work_at_random(false, it))));
}

#[test]
fn so_it_is_with_the_queues_of_release_1() {
    work_at_random(true, 0);
}
