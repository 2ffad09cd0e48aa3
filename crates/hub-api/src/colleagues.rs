//! Which machines of an office may read or edit which projects, as the hub last told one of them.
//!
//! A desk goes by its own list, since a former member could replay any pass that it was once given.

use std::collections::BTreeMap;

use rushes_format::{MachineId, codec};
use rushes_ledger::{Access, User};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Colleagues {
    pub issue: Issue,
    /// With the machine that it was given to. None is revoked.
    pub desks: BTreeMap<MachineId, Colleague>,
}

/// Tells two lists of one office apart, whatever part of it each shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issue {
    /// Of the hub's log.
    pub index: u64,
    /// Of the whole office's rights. `None` once a list is no longer just as the hub gave it.
    pub digest: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Colleague {
    pub workstation: String,
    /// It shows an admin as an editor.
    pub user: User,
}

impl Issue {
    pub fn may_know_more_than(self, other: Self) -> bool {
        self.index > other.index && (self.digest.is_none() || self.digest != other.digest)
    }
}

impl Colleague {
    pub fn new(workstation: String, mut user: User) -> Self {
        user.all_projects |= std::mem::take(&mut user.admin);
        user.projects.values_mut().for_each(|access| *access = Access::Editor.min(*access));
        Self { workstation, user }
    }
}

fn has_projects(user: &User) -> bool {
    user.all_projects || !user.projects.is_empty()
}

impl Colleagues {
    pub fn of_office(index: u64, desks: BTreeMap<MachineId, Colleague>) -> Self {
        let hash = blake3::hash(&codec::encode(&desks));
        let digest = hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes);
        Self { issue: Issue { index, digest }, desks }
    }

    /// What that machine may know: who is on its own projects. `None` if it is not on the list.
    pub fn shown_to(&self, machine: MachineId) -> Option<Self> {
        let viewer = &self.desks.get(&machine)?.user;
        let shown = self.desks.iter().filter_map(|(id, desk)| {
            let mut desk = desk.clone();
            desk.user.projects.retain(|project, _| viewer.access(*project).is_some());
            let shares_any = has_projects(viewer) && has_projects(&desk.user);
            (shares_any || *id == machine).then_some((*id, desk))
        });
        Some(Self { issue: self.issue, desks: shown.collect() })
    }

    /// Takes away the rights that `teller`'s later list lacks, and never adds one. A colleague is
    /// believed only about the projects that it is on. Returns whether any has gone.
    pub fn strike_by(&mut self, teller: MachineId, later: &Self) -> bool {
        let (Some(known), Some(told)) = (self.desks.get(&teller), later.desks.get(&teller)) else {
            return false;
        };
        if !later.issue.may_know_more_than(self.issue) {
            return false;
        }
        let (known, before, nobody) = (known.user.clone(), self.desks.clone(), User::default());
        let is_told_of = |project| known.access(project).and(told.user.access(project)).is_some();
        for (id, Colleague { user, .. }) in &mut self.desks {
            let now = later.desks.get(id).map_or(&nobody, |it| &it.user);
            if user.all_projects && !now.all_projects && has_projects(&told.user) {
                user.all_projects = false;
                let kept =
                    now.projects.iter().map(|(id, access)| (*id, Access::Editor.min(*access)));
                user.projects.extend(kept);
            }
            user.projects.retain(|project, access| match now.access(*project) {
                _ if !is_told_of(*project) => true,
                left => left.map(|left| *access = left.min(*access)).is_some(),
            });
        }
        let has_changed = self.desks != before;
        if has_changed {
            self.desks.retain(|_, desk| has_projects(&desk.user));
            self.issue.digest = None;
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use rushes_ledger::Access::{Admin, Editor, Viewer};
    use rushes_ledger::FileId;

    use super::*;

    const FILM: FileId = FileId([1; 16]);
    const ADVERT: FileId = FileId([2; 16]);
    const ANN: MachineId = MachineId(1);
    const BOB: MachineId = MachineId(2);
    const EVE: MachineId = MachineId(3);

    fn on(projects: &[(FileId, Access)]) -> User {
        User { projects: projects.iter().copied().collect(), ..User::default() }
    }

    fn everywhere() -> User {
        User { all_projects: true, ..User::default() }
    }

    /// Ann edits both projects, and Bob the film.
    fn office(index: u64, eve: Option<User>) -> Colleagues {
        let users = [(ANN, on(&[(FILM, Admin), (ADVERT, Editor)])), (BOB, on(&[(FILM, Editor)]))];
        let users = users.into_iter().chain(eve.map(|it| (EVE, it)));
        Colleagues::of_office(
            index,
            users.map(|(id, it)| (id, Colleague::new("".into(), it))).collect(),
        )
    }

    fn eves_access(list: &Colleagues) -> [Option<Access>; 2] {
        [FILM, ADVERT].map(|it| list.desks.get(&EVE)?.user.access(it))
    }

    #[test]
    fn a_desk_is_shown_only_who_is_on_its_own_projects() {
        let bobs = office(1, Some(on(&[(ADVERT, Editor)]))).shown_to(BOB).unwrap();
        assert_eq!(Vec::from_iter(bobs.desks.keys().copied()), [ANN, BOB]);
        assert_eq!(bobs.desks[&ANN].user, on(&[(FILM, Editor)]));
        assert_eq!(office(1, Some(on(&[]))).shown_to(EVE).unwrap().desks.len(), 1);
        assert_eq!(office(1, None).shown_to(EVE), None);
    }

    #[test]
    fn a_later_list_takes_rights_away_within_its_tellers_projects_and_adds_none() {
        let both = || Some(on(&[(FILM, Editor), (ADVERT, Editor)]));
        for (was, is, left) in [
            (both(), None, [None, Some(Editor)]),
            (both(), Some(on(&[(FILM, Viewer)])), [Some(Viewer), Some(Editor)]),
            (Some(everywhere()), Some(on(&[(FILM, Viewer)])), [Some(Viewer), None]),
            (Some(everywhere()), None, [None, None]),
            (Some(on(&[(FILM, Viewer)])), Some(everywhere()), [Some(Viewer), None]),
            (None, both(), [None, None]),
        ] {
            let bobs = |index| office(index, is.clone()).shown_to(BOB)?.shown_to(ANN);
            let mut anns = office(5, was).shown_to(ANN).unwrap();
            assert!(!anns.strike_by(BOB, &bobs(4).unwrap()));
            anns.strike_by(BOB, &bobs(6).unwrap());
            assert_eq!(eves_access(&anns), left, "{is:?}");
        }
    }

    #[test]
    fn a_machine_that_is_not_on_the_list_strikes_nobody_off() {
        let mut anns = office(1, None).shown_to(ANN).unwrap();
        let mut eves = office(2, Some(everywhere()));
        eves.desks.remove(&BOB);
        assert!(!anns.strike_by(EVE, &eves));
    }
}
