//! What programs do, and what the workstation queues for it.
//!
//! Every save style is some sequence of these calls, with any pause between them. None is refused
//! with EBUSY, which stands for handles that were open before a conflict was known.

use crate::observer::{Expectation, Origin, Tie, Witness};
use crate::terms::{
    Bug, Folder, Id, Kind, Label, Leaving, MAX_FOLDERS, Op, Path, Put, Spot, Version,
};
use crate::workstation::{Base, Bases, Queued, Workstation};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Runs throughout. Its bases stand for its user's as well.
    Editor,
    /// Has no base anywhere.
    Stranger,
    /// The editor's user runs it, and it reads nothing.
    Renderer,
}

#[derive(Clone, Copy, Debug)]
pub enum Call {
    /// The editor reads the file, or finds none.
    Look(Path),
    Write(Program, Path),
    /// The editor creates an empty file.
    Touch(Path),
    Unlink(Path),
    Rename(Program, Path, Path),
    MakeFolder(Label),
    RenameFolder(Label, Label),
    RemoveFolder(Label),
}

pub struct Caller<'a> {
    pub world: &'a mut World,
    pub machine: usize,
    pub bug: Option<Bug>,
}

impl Caller<'_> {
    /// `None` if the call is not possible here.
    pub fn make(mut self, call: Call) -> Option<()> {
        match call {
            Call::Look(path) => self.look(path),
            Call::Write(program, path) => self.write(program, path),
            Call::Touch(path) => self.touch(path),
            Call::Unlink(path) => self.unlink(path),
            Call::Rename(program, from, to) => self.rename(program, from, to),
            Call::MakeFolder(at) => self.make_folder(at),
            Call::RenameFolder(from, to) => self.rename_folder(from, to),
            Call::RemoveFolder(at) => self.remove_folder(at),
        }
    }

    fn workstation(&self) -> &Workstation {
        &self.world.workstations[self.machine]
    }

    fn bases(&mut self) -> &mut Bases {
        &mut self.world.workstations[self.machine].bases
    }

    fn witness(&mut self) -> &mut Witness {
        &mut self.world.observer.witnesses[self.machine]
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn shown(&self, spot: Spot) -> Option<Version> {
        self.workstation().shown(spot, self.bug)
    }

    fn content(&self, spot: Spot) -> Option<Version> {
        self.shown(spot).filter(Version::has_content)
    }

    fn editors_base(&self, path: Path, spot: Spot) -> Option<(Base, Option<Folder>)> {
        self.workstation().bases.at(path, spot, self.bug)
    }

    fn new_version(&mut self, kind: Kind, parent: Option<Id>, old_bytes: Option<Id>) -> Version {
        self.world.last_id += 1;
        let (id, bytes) = (self.world.last_id, old_bytes.unwrap_or(self.world.last_id));
        self.world.observer.origins[usize::from(id)] =
            Origin { parent, bytes, ..Origin::default() };
        Version { id, bytes, kind }
    }

    fn queue(&mut self, op: Op, expectation: Option<Expectation>) -> Option<()> {
        let label = match op {
            Op::Put(put) if put.new.has_content() => {
                self.workstation().settled_label(put.at.folder)
            }
            _ => None,
        };
        let queued = Queued { op, is_applied: false, label, expectation };
        self.world.workstations[self.machine].queue.push(queued);
        Some(())
    }

    fn look(&mut self, path: Path) -> Option<()> {
        let (bug, spot) = (self.bug, self.workstation().spot(path));
        match spot.map(|it| (it, self.content(it))) {
            Some((spot, Some(version))) => self.learn(path, spot, version),
            Some((spot, None)) => self.bases().note_miss(path, spot, bug),
            // The kernel stops at the missing folder, so the file's name is never heard.
            None if self.has(Bug::MissOfAFolderBindsNothing) => {}
            None => self.bases().missed_labels[usize::from(path.label)] = true,
        }
        self.witness().ties[path].get_or_insert(Tie::Missed);
        Some(())
    }

    fn learn(&mut self, path: Path, spot: Spot, version: Version) {
        self.bases().set(path, spot, Base::Version(version.id));
        self.witness().bind(path, spot, version);
    }

    /// What the spot shows, or else what was removed from it here.
    fn replaced(&self, spot: Spot) -> Option<Version> {
        self.content(spot).or(self.workstation().bases.removed[spot])
    }

    fn base(&self, program: Program, path: Path, spot: Spot) -> (Option<Id>, Option<Folder>) {
        let is_bound = match program {
            Program::Editor => true,
            Program::Stranger => false,
            Program::Renderer if self.has(Bug::RenderKeepsItsUsersBase) => true,
            Program::Renderer if self.has(Bug::RenderHasNoBaseAtAnEmptyName) => {
                self.content(spot).is_some_and(|it| it.kind != Kind::Render)
            }
            Program::Renderer => self.replaced(spot).is_some_and(|it| it.kind != Kind::Render),
        };
        let known = self.editors_base(path, spot).filter(|_| is_bound);
        known.map_or((self.content(spot).map(|it| it.id), None), |(base, former)| {
            (base.id(), former)
        })
    }

    /// Tells the observer that `program` means to replace what is at `path`.
    fn observe_save(&mut self, program: Program, path: Path, spot: Spot) -> Option<Expectation> {
        let origin = |id: Id| self.world.observer.origins[usize::from(id)];
        let is_painted = |it: Version| !origin(it.id).rendered_at.contains(spot.name);
        let based_on = self.base(program, path, spot).0.map(|id| origin(id).bytes);
        let is_bound = match program {
            Program::Editor => true,
            Program::Stranger => false,
            Program::Renderer => self.replaced(spot).is_some_and(is_painted),
        } && self.witness().ties[path].is_some();
        let (seen, shown) = (self.witness().seen, self.content(spot).map(|it| it.bytes));
        self.world.observer.dismissed.extend(shown.filter(|_| !is_bound));
        self.world.observer.dismissed.extend(based_on.filter(|it| seen.contains(*it)));
        self.witness().expectation(path).filter(|_| is_bound)
    }

    fn write(&mut self, program: Program, path: Path) -> Option<()> {
        let at = self.workstation().spot(path)?;
        let (base, former) = self.base(program, path, at);
        let expectation = self.observe_save(program, path, at);
        let is_render = program == Program::Renderer;
        let new =
            self.new_version(if is_render { Kind::Render } else { Kind::Ordinary }, base, None);
        let origin = &mut self.world.observer.origins[usize::from(new.id)];
        origin.rendered_at.extend(is_render.then_some(at.name));
        self.bases().removed[at] = None;
        if program != Program::Stranger {
            self.learn(path, at, new);
        }
        self.queue(Op::Put(Put { at, base, former, new, source: None }), expectation)
    }

    fn touch(&mut self, path: Path) -> Option<()> {
        let at = self.workstation().spot(path).filter(|it| self.shown(*it).is_none())?;
        let new = self.new_version(Kind::Placeholder, None, None);
        self.look(path);
        if self.has(Bug::PlaceholderBecomesTheBase) {
            self.bases().set(path, at, Base::Missed);
        }
        self.queue(Op::Put(Put { at, base: None, former: None, new, source: None }), None)
    }

    fn take_from(&mut self, path: Path) -> Option<Leaving> {
        let from = self.workstation().spot(path)?;
        let (seen, bug) = (self.shown(from)?, self.bug);
        if seen.has_content() {
            self.bases().note_removal(path, from, seen, bug);
            let witness = self.witness();
            if witness.ties[path].is_some() && !witness.seen.contains(seen.bytes) {
                witness.removed_unread[path].insert(seen.bytes);
            }
            let tie = &mut witness.ties[path];
            if *tie == Some(Tie::Missed) {
                *tie = Some(Tie::Bound(from.folder));
            }
        }
        Some(Leaving { from, seen })
    }

    fn unlink(&mut self, path: Path) -> Option<()> {
        let leaving = self.take_from(path)?;
        self.world.observer.dismissed.insert(leaving.seen.bytes);
        self.queue(Op::Clear(leaving), None)
    }

    fn rename(&mut self, program: Program, from: Path, to: Path) -> Option<()> {
        let at = self.workstation().spot(to)?;
        let source = self.take_from(from).filter(|it| it.seen.has_content() && it.from != at)?;
        let ((base, former), expectation) =
            (self.base(program, to, at), self.observe_save(program, to, at));
        let kind = if self.has(Bug::MovedRenderIsStillARender) {
            source.seen.kind
        } else {
            Kind::Ordinary
        };
        let is_move =
            self.content(at).is_none() && (base.is_none() || self.has(Bug::RefillIsAMove));
        let (op, arrived) = if is_move {
            self.world.observer.moved.insert(source.seen.id);
            (Op::Move { source, to: at, kind }, source.seen)
        } else {
            let new = self.new_version(kind, base, Some(source.seen.bytes));
            (Op::Put(Put { at, base, former, new, source: Some(source) }), new)
        };
        self.bases().removed[at] = None;
        if program == Program::Editor {
            self.carry_base(from, source, (to, at), arrived);
        }
        self.queue(op, expectation)
    }

    /// Renaming a file is not reading it, so a base that was outdated stays so at the new name.
    fn carry_base(
        &mut self,
        from: Path,
        source: Leaving,
        (to, at): (Path, Spot),
        arrived: Version,
    ) {
        let is_move = arrived.id == source.seen.id;
        let is_refreshed = self.has(if is_move {
            Bug::BaseStaysBehindAtARename
        } else {
            Bug::RenameOverAFileRefreshesTheBase
        });
        let outdated = self.editors_base(from, source.from).map(|(base, _)| base);
        let outdated = outdated.filter(|it| it.id() != Some(source.seen.id) && !is_refreshed);
        self.bases().set(to, at, outdated.unwrap_or(Base::Version(arrived.id)));

        let witness = self.witness();
        if witness.ties[from].is_none() || witness.seen.contains(arrived.bytes) {
            witness.bind(to, at, arrived);
        } else {
            witness.ties[to] = witness.ties[from].map(|tie| match tie {
                Tie::Missed => tie,
                Tie::Bound(_) => Tie::Bound(at.folder),
            });
        }
    }

    fn make_folder(&mut self, at: Label) -> Option<()> {
        let folder = self.world.last_folder + 1;
        if self.workstation().labelled(at).is_some() || usize::from(folder) == MAX_FOLDERS {
            return None;
        }
        self.world.last_folder = folder;
        self.fill_label(at);
        self.queue(Op::MakeFolder { folder, at }, None)
    }

    /// The kernel looks a name up before it fills it, so that miss says nothing of the files below.
    fn fill_label(&mut self, label: Label) {
        if std::mem::take(&mut self.bases().missed_labels[usize::from(label)]) {
            self.witness().ties_below(label, |tie| tie.filter(|it| *it != Tie::Missed));
        }
    }

    fn rename_folder(&mut self, from: Label, to: Label) -> Option<()> {
        let folder = self
            .workstation()
            .labelled(from)
            .filter(|_| self.workstation().labelled(to).is_none())?;
        self.fill_label(to);
        for at in Spot::within(folder) {
            let [old, new] = [from, to].map(|label| Path { label, name: at.name });
            let Some(seen) = self.content(at) else {
                // A miss goes along with its folder, unless it was the folder that was missing.
                let was_within = !self.bases().missed_labels[usize::from(from)];
                self.bases().carry_miss(new, at);
                let ties = &mut self.witness().ties;
                ties[new] = ties[new].or(ties[old].filter(|it| *it == Tie::Missed && was_within));
                continue;
            };
            if let Some((base, former)) = self.workstation().bases.in_former_folder(new, at) {
                self.queue(Op::Succeed { at, former, base: base.id() }, None);
            }
            let ties = &self.witness().ties;
            let has_only_missed = ties[old].or(ties[new]) == Some(Tie::Missed);
            self.carry_base(old, Leaving { from: at, seen }, (new, at), seen);
            // Moving the folder takes no file from its name, so it does not bind a miss.
            if has_only_missed {
                self.witness().ties[new] = Some(Tie::Missed);
            }
        }
        self.queue(Op::MoveFolder { folder, from, to }, None)
    }

    fn remove_folder(&mut self, at: Label) -> Option<()> {
        let is_empty = |folder: &Folder| Spot::within(*folder).all(|it| self.shown(it).is_none());
        let folder = self.workstation().labelled(at).filter(is_empty)?;
        self.queue(Op::RemoveFolder { folder, at }, None)
    }
}
