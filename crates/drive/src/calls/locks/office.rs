//! Locks among the desks of an office, while the hub may not know of them all.
//!
//! Offline, a desk asks its colleagues before it takes a lock's name or an exclusive lock. It is *adrift*
//! from when it starts or loses the hub until the hub has all its locks and saves, and meanwhile online
//! desks ask it too. So among desks in reach of each other a lock has one holder, who sees what the last
//! one saved. A crash loses only attempts: the answers come from the queue.

mod answering;
mod attempts;
mod flocked;
mod guarded;
mod unanswered;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Access, FileId, OpId, Place, Refusal, Spot, User};
use rushes_programs::Shown;

use self::attempts::{Attempts, Progress, Wanted};
use crate::desks::OFFICE_NAME;
use crate::state::queue::Turn;
use crate::{
    Drive, Errno, Handover, HandoverEntry, LockAnswer, LockObjection, LockQuestion, Need, NodeId,
    Now, Stop, Task,
};

#[derive(Default)]
pub(super) struct Office {
    /// Each with its workstation's name.
    colleagues: BTreeMap<MachineId, (String, User)>,
    /// Those that may have rights which that list lacks, by the hub's later word.
    claimants: BTreeMap<MachineId, (String, User)>,
    /// Those that are in reach, and of whose rights nothing is known yet.
    strangers: BTreeSet<MachineId>,
    /// See [`Drive::former_colleagues`]. `None` if that did not say.
    former: Option<BTreeSet<MachineId>>,
    attempts: Attempts,
    drift: Drift,
    /// Programs locked these exclusively under the last process, and colleagues have yet to be asked about them.
    pub(super) inherited: BTreeSet<NodeId>,
    /// The operations before this were queued while the hub was thought to be there.
    lost_hub_at: Turn,
    /// A program that waits for a lock is refused again and again.
    last_refusal: Option<(Place, String)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Drift {
    /// It is offline, or has not heard the hub since it started.
    #[default]
    Adrift,
    Returning,
    Over,
}

impl Office {
    fn is_editor(&self, colleague: MachineId, project: FileId) -> bool {
        self.known_as(colleague).any(|(_, it)| it.access(project) >= Some(Access::Editor))
    }

    fn known_as(&self, colleague: MachineId) -> impl Iterator<Item = &(String, User)> {
        self.colleagues.get(&colleague).into_iter().chain(self.claimants.get(&colleague))
    }
}

impl Drive {
    /// The office's other machines, each with its name and its user's rights.
    pub fn set_colleagues(&mut self, colleagues: BTreeMap<MachineId, (String, User)>) {
        self.locks.office.colleagues = colleagues;
        self.mirror.read_only.desks.is_top_current = false;
    }

    /// The machine contests locks as `claim` says, whatever the list does. It may read nothing by that.
    pub fn set_claimant(&mut self, id: MachineId, claim: Option<(String, User)>) {
        match claim {
            Some(claim) => self.locks.office.claimants.insert(id, claim),
            None => self.locks.office.claimants.remove(&id),
        };
    }

    /// A stranger is asked about every lock, and answered about none. The runtime must find out who it
    /// is, and carry the question only if it [may](Self::may_ask).
    pub fn set_stranger(&mut self, id: MachineId, is_stranger: bool) {
        let strangers = &mut self.locks.office.strangers;
        _ = if is_stranger { strangers.insert(id) } else { strangers.remove(&id) };
    }

    /// Whether it is an editor of the lock's project, and so may learn the names in the question.
    pub fn may_ask(&self, colleague: MachineId, question: &LockQuestion) -> bool {
        question.projects.iter().any(|it| self.locks.office.is_editor(colleague, *it))
    }

    /// The place's, and that in which the hub has the file.
    fn projects_of_lock(&self, place: &Place, file: Option<FileId>) -> Vec<FileId> {
        let hubs = file.and_then(|it| Some(self.mirror.entry(it)?.parent));
        hubs.into_iter().chain([place.folder]).map(|it| self.contested_project(it)).collect()
    }

    pub(crate) fn colleague(&self, id: MachineId) -> Option<&User> {
        self.locks.office.colleagues.get(&id).map(|(_, user)| user)
    }

    /// Each with its workstation's name.
    pub(crate) fn colleagues_desks(&self) -> impl Iterator<Item = (MachineId, &str)> {
        self.locks.office.colleagues.iter().map(|(id, (name, _))| (*id, name.as_str()))
    }

    pub fn set_colleagues_in_reach(&mut self, in_reach: BTreeSet<MachineId>) {
        self.locks.office.attempts.set_in_reach(in_reach);
    }

    /// Those that the last process had in reach. Any may be restarting too, and so be slow to show.
    pub fn former_colleagues(&self) -> BTreeSet<MachineId> {
        let office = &self.locks.office;
        office.former.clone().unwrap_or_else(|| office.colleagues.keys().copied().collect())
    }

    pub(crate) fn take_office_over(&mut self, handover: &Handover) {
        self.locks.office.former = (!handover.is_release_1s).then(|| handover.in_reach.clone());
    }

    /// With `all`, as if every colleague in reach had only now come.
    pub(crate) fn take_office_changes(&mut self, all: bool, entries: &mut Vec<HandoverEntry>) {
        let Office {
            attempts,
            // The runtime says these again.
            colleagues: _,
            claimants: _,
            strangers: _,
            // Each process starts adrift, and doubts what the queue has asked the hub for.
            drift: _,
            lost_hub_at: _,
            // The next has its own.
            inherited: _,
            former: _,
            // At worst, a refusal is told once more.
            last_refusal: _,
        } = &mut self.locks.office;
        let in_reach = &mut attempts.in_reach;
        all.then(|| in_reach.touch_all());
        let changed = in_reach.take_changed().into_iter();
        entries.extend(changed.map(|it| HandoverEntry::InReach(it, in_reach.contains_key(&it))));
    }

    /// The colleague has greeted this desk, or has been met anew.
    pub fn handle_greeting(&mut self, colleague: MachineId) {
        self.locks.office.attempts.handle_greeting(colleague);
    }

    /// Whether colleagues must be greeted, when the hub is lost or they are met anew. A desk with no
    /// lock and nothing unsent need not: it will ask them before it takes a lock.
    pub fn must_greet(&mut self) -> bool {
        self.is_adrift() && (self.has_news_for_hub(true) || !self.locks.exclusive.is_empty())
    }

    /// Answers [`Task::AskColleague`], with `None` if the colleague was silent.
    pub fn handle_colleagues_answer(
        &mut self,
        now: Now,
        asked: (MachineId, u64),
        answer: Option<LockAnswer>,
    ) {
        if let Some(LockAnswer::Abandoned(makings)) = &answer
            && let Some(spot) = self.locks.office.attempts.subject_of(asked)
        {
            self.note_abandoned(spot, makings);
        }
        self.locks.office.attempts.handle_answer(now.steady, asked, answer);
    }

    fn exclusively_locked(&self) -> impl Iterator<Item = Shown> {
        let nodes = self.locks.exclusive.keys();
        nodes.filter_map(|node| self.shown_as(*node)).filter(|it| !it.is_local)
    }

    /// Its refusals do not count, until it or this desk is next back with the hub.
    pub fn ignore_colleague(&mut self, colleague: MachineId) {
        self.locks.office.attempts.ignore(colleague);
    }

    pub(crate) fn have_colleagues_answered(&self, attempt: u64, until: Duration) -> bool {
        self.locks.office.attempts.has_news(attempt, until)
    }

    /// Call it as the hub is lost.
    pub(crate) fn go_adrift(&mut self) {
        let office = &mut self.locks.office;
        (office.drift, office.lost_hub_at) = (Drift::Adrift, self.queue.next_turn);
        office.attempts.handle_offline();
    }

    /// Call it once the hub is back, and has been asked for this desk's locks.
    pub(crate) fn begin_return(&mut self) {
        if self.locks.office.drift == Drift::Adrift {
            self.locks.office.drift = Drift::Returning;
            self.locks.office.attempts.handle_online();
        }
        self.end_drift_if_sent(false);
    }

    /// It has inherited locks that the hub may lack, perhaps after it had come back.
    pub(super) fn resume_drift(&mut self) {
        if self.locks.office.drift == Drift::Over {
            self.locks.office.drift = Drift::Returning;
        }
    }

    /// Finding what waits behind a hold can take a pass over the queue.
    pub(crate) fn end_drift_if_sent(&mut self, looks_behind_holds: bool) {
        if self.locks.office.drift == Drift::Returning && !self.has_news_for_hub(looks_behind_holds)
        {
            self.locks.office.drift = Drift::Over;
            self.forget_flocked();
            self.forget_abandoned();
        }
    }

    fn is_adrift(&mut self) -> bool {
        self.end_drift_if_sent(true);
        self.locks.office.drift != Drift::Over
    }

    fn has_news_for_hub(&self, looks_behind_holds: bool) -> bool {
        let stuck = if looks_behind_holds { self.queue.behind_holds() } else { BTreeMap::new() };
        let changes = self.queue.index.under.all(&FileId::ROOT);
        changes.chain(self.queue.requests.iter().copied()).any(|turn| !stuck.contains_key(&turn))
            || !self.locks.owed.is_empty()
            // The hub refuses a lock for as long as a restarted colleague's lease takes to lapse.
            || self.exclusively_locked().any(|it| !self.locks.is_exclusive(it.file))
            || self.drafts.all.values().filter(|it| !it.is_local).any(|it| {
                it.mark.is_some() || (it.is_new() && self.settings.is_lock(&it.place.name))
            })
    }

    /// Call it before a lock's name is made, and make it before anything else happens.
    pub(crate) fn ask_office_for_name(&mut self, now: Now, place: &Place) -> Result<(), Stop> {
        self.ask_office_to_create(now, place, false)
    }

    /// The same. If the caller `may_share` the name, a colleague's file that is only there to be locked is no obstacle.
    pub(crate) fn ask_office_to_create(
        &mut self,
        now: Now,
        place: &Place,
        may_share: bool,
    ) -> Result<(), Stop> {
        if self.settings.is_lock(&place.name) && !self.stays_here(place) {
            self.ask_office(now, place, Wanted { may_share, ..Wanted::name(place) })?;
            self.flocked.remove(&place.spot());
        }
        Ok(())
    }

    /// Likewise, for an exclusive lock.
    pub(super) fn ask_office_for_file(
        &mut self,
        now: Now,
        place: &Place,
        file: FileId,
    ) -> Result<(), Stop> {
        // As the hub would answer.
        if !self.online && self.known_project(place.folder).is_some_and(|it| self.is_viewer(it)) {
            return Err(Errno::Forbidden.because(Refusal::Forbidden.to_string()));
        }
        self.ask_office(now, place, Wanted { file: Some(file), ..Wanted::name(place) })
    }

    fn is_viewer(&self, project: FileId) -> bool {
        self.standing.rights.as_ref().is_some_and(|it| it.access(project) < Some(Access::Editor))
    }

    fn ask_office(&mut self, now: Now, place: &Place, lock: Wanted) -> Result<(), Stop> {
        if self.locks.office.attempts.has_nobody_to_ask() {
            return Ok(());
        }
        let (project, file) = (self.contested_project(place.folder), lock.file);
        if self.is_viewer(project) {
            return Ok(());
        }
        if !self.search_for_guarded(now, place) {
            return Err(Need::Pause { until: now.steady }.into());
        }
        let projects = self.projects_of_lock(place, file);
        let mut attempts = std::mem::take(&mut self.locks.office.attempts);
        let office = &self.locks.office;
        let progress = attempts.advance(now.steady, lock.clone(), |it| {
            office.strangers.contains(&it) || projects.iter().any(|of| office.is_editor(it, *of))
        });
        self.locks.office.attempts = attempts;
        match progress {
            Progress::Clear => Ok(()),
            Progress::Waiting(need, questions) => {
                if !questions.is_empty() {
                    let question = Arc::new(self.question_about(now, place, &lock));
                    let ask = |asked| Task::AskColleague { asked, question: question.clone() };
                    self.tasks.extend(questions.into_iter().map(ask));
                }
                Err(need.into())
            }
            Progress::Refused(by, objection) => {
                let reason = self.explain_refusal(now, place, by, objection);
                Err(if file.is_some() { Errno::Locked } else { Errno::Exists }.because(reason))
            }
        }
    }

    /// For a folder whose way up is unknown, only those who may edit everything contest. One that has been
    /// deleted here is still where the hub has it.
    fn contested_project(&self, folder: FileId) -> FileId {
        let above = |it: &FileId| Some(self.mirror.entry(*it)?.parent);
        let mut way = std::iter::successors(Some(folder), above).take(MAX_FOLDER_DEPTH);
        way.find_map(|it| self.known_project(it)).unwrap_or(folder)
    }

    fn has_reserved(&self, now: Now, place: &Place, file: Option<FileId>) -> bool {
        let scopes = Vec::from_iter(file.into_iter().chain(self.lineage(place.folder)));
        let own = self.own_reservation_over(&scopes);
        own.is_some_and(|id| now.wall() < self.reservations.active[&id].until)
    }

    fn question_about(&self, now: Now, place: &Place, lock: &Wanted) -> LockQuestion {
        let Wanted { file, making, may_share, .. } = *lock;
        let shown = file.and_then(|_| self.shown_at(&place.spot()));
        let is_inherited = shown.is_some_and(|it| self.locks.office.inherited.contains(&it.node));
        let step = |folder| Some((folder, self.place_of(folder)?.key()));
        let guarded = self.guarded_by(place, file.is_some());
        LockQuestion {
            way: self.lineage(place.folder).into_iter().rev().filter_map(step).collect(),
            projects: self.projects_of_lock(place, file),
            name: place.name.clone(),
            file,
            broken: self.lock_file_deleted_at(&place.spot()),
            is_unconfirmed: making.is_some(),
            may_share,
            ignores_saves: is_inherited || self.has_reserved(now, place, file),
            is_inherited,
            unsent: self.unsent_names(&guarded),
            moved: self.moved_among(&guarded),
            seen: (!self.online).then(|| self.seen_of(&guarded)),
        }
    }

    /// The committed version there, if the queue takes it away. Other changes only hide it.
    fn lock_file_deleted_at(&self, spot: &Spot) -> Option<OpId> {
        let entry = self.committed_at(spot)?;
        let mut ops = self.queue.index.names.all(spot).map(|turn| &self.queue.ops[&turn]);
        let is_deleted = ops.any(|op| {
            let removed = op.taken().map(|it| it.version).or_else(|| op.put()?.base.version());
            removed == Some(entry.made_by) || (op.placement().is_some() && op.file == entry.id)
        });
        is_deleted.then_some(entry.made_by)
    }

    fn explain_refusal(
        &mut self,
        now: Now,
        place: &Place,
        by: MachineId,
        objection: LockObjection,
    ) -> String {
        let known = self.locks.office.known_as(by).next();
        let (desk, user) = known.map_or(("its desk", "a colleague"), |it| (&*it.0, &*it.1.name));
        let cause = match objection {
            LockObjection::Held => format!("{user} has this lock on {desk}"),
            LockObjection::Reserved => format!("{user} has reserved this on {desk}"),
            LockObjection::Unsent(name) => {
                let moved = self.moved_among(&self.guarded_by(place, true)).into_iter();
                let mut former = moved.filter_map(|it| self.mirror.entry(it.file));
                let folder = former.find(|it| it.name == name).map_or(place.folder, |it| it.parent);
                let saved = self.path_to(&Place { folder, name: name.clone() });
                format!(
                    "{user} has saved {name} on {desk}, and keeps its lock until that commits; \
                     read it at /{OFFICE_NAME}/{desk}{saved}"
                )
            }
            LockObjection::Removed(name) => format!(
                "{desk} knows that {name} has been renamed, emptied or deleted, which shows here \
                 when the hub is back"
            ),
            LockObjection::Unknown => format!(
                "{desk} does not know this workstation yet, and will not say which locks it has"
            ),
            LockObjection::Newer(name) => {
                format!(
                    "{desk} has a newer {name}, which this workstation gets when the hub is back"
                )
            }
        };
        let reason = format!("{cause}; to risk a conflict, run `rushes office ignore {desk}`");
        let (refusal, path) = (Some((place.clone(), reason.clone())), self.path_to(place));
        match std::mem::replace(&mut self.locks.office.last_refusal, refusal.clone()) == refusal {
            true => self.list_refusal(now, path, &reason),
            false => self.tell_refusal(now, path, &reason),
        }
        reason
    }
}
