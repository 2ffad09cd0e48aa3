//! Telling workstations what changed: the feed's file events, and the updates in outcomes.

use std::collections::BTreeMap;

use super::Step;
use super::submit::Judged;
use super::waiting::{places, subject};
use crate::access::Caller;
use crate::tree::{Stored, Tree};
use crate::{Access, Audience, Entry, Event, FileId, News, Outcome, TablesMut, Update};

/// A file that this log entry has changed.
#[derive(Default)]
pub(super) struct Touched {
    sum: Changed,
    /// By the count of operations before each that changed it.
    turns: BTreeMap<u64, Changed>,
    has_left_a_place: bool,
}

#[derive(Default)]
struct Changed {
    /// `None` once it is in the trash.
    entry: Option<Entry>,
    /// The folders that it has been in, with the project that it belonged to there.
    former: BTreeMap<FileId, FileId>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn touch(&mut self, old: Option<&Stored>, new: &Stored) {
        let old = old.filter(|old| old.is_live());
        let left = old.map(|old| (old.entry.parent, self.project(&old.entry)));
        let Touched { sum, turns, has_left_a_place } =
            self.touched.entry(new.entry.id).or_default();
        *has_left_a_place |=
            old.is_some_and(|it| !new.is_live() || it.entry.place() != new.entry.place());
        // Turns are for telling what programs see, and a crowded conflict's entry is large.
        let is_seen =
            !(new.is_live() && old.is_some_and(|it| it.entry.is_same_but_for_sides(&new.entry)));
        let turn = is_seen.then(|| turns.entry(self.head.totals.operations).or_default());
        for changed in turn.into_iter().chain([sum]) {
            changed.former.extend(left);
            changed.entry = new.is_live().then(|| new.entry.clone());
        }
    }

    pub(super) fn file_events(&mut self) -> Vec<Event> {
        let order_matters =
            self.touched.values().any(|it| it.has_left_a_place || it.turns.len() > 1);
        let (mut sums, mut turns) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (file, touched) in std::mem::take(&mut self.touched) {
            sums.push((file, touched.sum));
            for (number, changed) in touched.turns {
                turns.entry(number).or_default().push((file, changed));
            }
        }
        let mut events = self.events_of(sums, News::File);
        if order_matters && turns.len() > 1 && self.rules >= crate::Rules::Seventh {
            for (number, changed) in (0..).zip(turns.into_values()) {
                events.extend(self.events_of(changed, |it| News::Turn(number, it)));
            }
        }
        events
    }

    /// Removals come first, so that a name is free before its next owner arrives.
    fn events_of(
        &mut self,
        changed: Vec<(FileId, Changed)>,
        news: impl Fn(Update) -> News,
    ) -> Vec<Event> {
        let event =
            |project, update| Event { audience: Audience::Project(project), news: news(update) };
        let (mut absent, mut present) = (Vec::new(), Vec::new());
        for (file, Changed { entry, mut former }) in changed {
            if let Some(entry) = entry {
                former.remove(&entry.parent);
                present.push(event(self.project(&entry), Update::Present(Box::new(entry))));
            }
            for (folder, project) in former {
                absent.push(event(project, Update::Absent { folder, file }));
            }
        }
        absent.append(&mut present);
        absent
    }

    pub(super) fn outcome(&mut self, caller: &Caller, judged: Judged) -> Outcome {
        let verdict = match judged.result {
            Ok(verdict) => verdict,
            Err(hold) => return Outcome::Held(hold),
        };
        let mut named: Vec<_> = judged.revived.iter().map(|&folder| (folder, None)).collect();
        if let Some(id) = subject(&judged.operation.change) {
            named.push((id, None));
            named.extend(places(&judged.operation.change).map(|place| (id, Some(place.folder))));
        }
        for place in places(&judged.operation.change) {
            let Ok(site) = self.site(place.folder) else { continue };
            let occupant = self.occupant(&site, &place.name);
            let stored = occupant.or_else(|| Some(self.last_at(&site, place)?.file));
            let is_visible = |stored: &Stored| {
                caller.may(Access::Viewer, site.project(stored.entry.id, stored.entry.is_folder()))
            };
            named.extend(
                stored.filter(is_visible).map(|stored| (stored.entry.id, Some(place.folder))),
            );
        }
        if let Some(file) = verdict.file()
            && named.iter().all(|(other, _)| *other != file)
        {
            named.push((file, None));
        }

        let mut updates = Vec::new();
        for (file, seen_in) in named {
            self.describe(caller, file, seen_in, &mut updates);
        }
        updates.sort_by_key(|it| (matches!(it, Update::Present(_)), it.file(), it.folder()));
        updates.dedup();
        Outcome::Decided { verdict, updates }
    }

    /// Corrects the belief that `file` is in the folder `seen_in`.
    fn describe(
        &mut self,
        caller: &Caller,
        file: FileId,
        seen_in: Option<FileId>,
        updates: &mut Vec<Update>,
    ) {
        let state = match self.touched.get(&file).and_then(|touched| touched.sum.entry.clone()) {
            Some(entry) => Some((entry, true)),
            None => self.tables.stored(file).map(|stored| (stored.entry, stored.deleted.is_none())),
        };
        let state = state.filter(|(entry, _)| caller.may(Access::Viewer, self.project(entry)));
        let is_in = |folder| matches!(&state, Some((entry, true)) if entry.id == file && entry.parent == folder);
        let last_in = state.as_ref().map(|(entry, _)| entry.parent);
        let left = seen_in.into_iter().chain(last_in).filter(|&folder| !is_in(folder));
        updates.extend(left.map(|folder| Update::Absent { folder, file }));
        if let Some((entry, true)) = state {
            updates.push(Update::Present(Box::new(entry)));
        }
    }
}
