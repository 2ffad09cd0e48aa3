//! Which machines of an office may read or edit which projects, as the hub last told one of them.
//!
//! A desk goes by its own list, since a former member could replay any pass that it was once given.
//! For locks alone it also heeds a [`Card`] that is later than that list.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushes_format::{MachineId, codec};
use rushes_ledger::{Access, User};
use rushes_wire::{Authority, Identity};
use serde::{Deserialize, Serialize};

/// A desk that has missed more changes than this is sent the whole list.
const MAX_CHANGES_KEPT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Colleagues {
    pub issue: Issue,
    /// With the machine that it was given to. None is revoked.
    pub desks: BTreeMap<MachineId, Colleague>,
    /// That machine's own.
    #[serde(default)]
    pub card: Option<Card>,
    /// Those that a colleague's list has taken rights from, with that list's index.
    #[serde(default)]
    struck: BTreeMap<MachineId, u64>,
}

/// The hub's word on one machine's entry in a list, which that machine can show to others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub desk: Colleague,
    issue: Issue,
    is_ephemeral: bool,
    #[serde(with = "serde_bytes")]
    signature: Vec<u8>,
}

impl Card {
    pub fn is_genuine(&self, machine: MachineId, checker: &Identity) -> bool {
        checker.is_vouched_for(&self.message(machine), &self.signature)
    }

    fn message(&self, machine: MachineId) -> Vec<u8> {
        let facts = codec::encode(&(machine, &self.desk, self.issue, self.is_ephemeral));
        [&b"rushes card 1"[..], &facts].concat()
    }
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

/// What a desk needs to bring its list up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    issue: Issue,
    /// The digest of the list that it applies to. With none it replaces any list.
    after: Option<u64>,
    desks: BTreeMap<MachineId, Option<Colleague>>,
    #[serde(default)]
    card: Option<Card>,
}

/// The hub's whole list for one office, and what has lately changed in it.
#[derive(Clone, Default)]
pub struct Register {
    list: Colleagues,
    /// The latest first: a former digest, and the desks whose change ended it.
    changes: VecDeque<(Option<u64>, BTreeSet<MachineId>)>,
    /// Who signs its cards, and which of its machines are ephemeral.
    issuer: Option<(Authority, BTreeSet<MachineId>)>,
}

impl Register {
    pub fn digest(&self) -> Option<u64> {
        self.list.issue.digest
    }

    pub fn followed_by(&self, list: Colleagues) -> Self {
        let (old, new, mut changes) = (&self.list.desks, &list.desks, self.changes.clone());
        if list.issue.digest != self.digest() {
            let changed = old.keys().chain(new.keys()).filter(|id| old.get(id) != new.get(id));
            changes.push_front((self.digest(), changed.copied().collect()));
            changes.truncate(MAX_CHANGES_KEPT);
        }
        Self { list, changes, issuer: None }
    }

    pub fn with_cards(self, authority: Authority, ephemeral: BTreeSet<MachineId>) -> Self {
        Self { issuer: Some((authority, ephemeral)), ..self }
    }

    fn card_of(&self, machine: MachineId) -> Option<Card> {
        let ((authority, ephemeral), desk) =
            self.issuer.as_ref().zip(self.list.desks.get(&machine))?;
        let (issue, is_ephemeral) = (self.list.issue, ephemeral.contains(&machine));
        let card = Card { desk: desk.clone(), issue, is_ephemeral, signature: Vec::new() };
        Some(Card { signature: authority.vouch_for(&card.message(machine)).ok()?, ..card })
    }

    /// For a machine whose list has the digest `known`. `None` if it is not in the office.
    pub fn amendment_for(&self, machine: MachineId, known: Option<u64>) -> Option<Amendment> {
        let (issue, viewer) = (self.list.issue, (machine, &self.list.desks.get(&machine)?.user));
        // Its own rights decide what it is shown of everyone else.
        let changed = self.changed_since(known).filter(|changed| !changed.contains(&machine));
        let after = changed.as_ref().and(known);
        let ids = changed.unwrap_or_else(|| self.list.desks.keys().copied().collect());
        let desks = ids.into_iter().map(|id| (id, self.list.desk_as_shown(id, viewer)));
        let desks = desks.filter(|(_, desk)| desk.is_some() || after.is_some()).collect();
        Some(Amendment { issue, after, desks, card: self.card_of(machine) })
    }

    fn changed_since(&self, known: Option<u64>) -> Option<BTreeSet<MachineId>> {
        let mut digests = [self.digest()].into_iter().chain(self.changes.iter().map(|it| it.0));
        let missed = digests.position(|it| it.is_some() && it == known)?;
        Some(self.changes.iter().take(missed).flat_map(|it| &it.1).copied().collect())
    }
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
        Self { issue: Issue { index, digest }, desks, ..Self::default() }
    }

    /// What that machine may know: who is on its own projects. `None` if it is not on the list.
    pub fn shown_to(&self, machine: MachineId) -> Option<Self> {
        let viewer = (machine, &self.desks.get(&machine)?.user);
        let shown = self.desks.keys().filter_map(|&id| Some((id, self.desk_as_shown(id, viewer)?)));
        Some(Self { issue: self.issue, desks: shown.collect(), ..Self::default() })
    }

    /// For a colleague who asks. One that shares no project with this desk learns just that.
    pub fn told_to(&self, machine: MachineId) -> Self {
        self.shown_to(machine).unwrap_or_else(|| Self { issue: self.issue, ..Self::default() })
    }

    fn desk_as_shown(
        &self,
        id: MachineId,
        (machine, viewer): (MachineId, &User),
    ) -> Option<Colleague> {
        let mut desk = self.desks.get(&id)?.clone();
        desk.user.projects.retain(|project, _| viewer.access(*project).is_some());
        (has_projects(viewer) && has_projects(&desk.user) || id == machine).then_some(desk)
    }

    /// Returns whether it has changed. One that was made for another list is ignored.
    pub fn amend(&mut self, Amendment { issue, after, desks, card }: Amendment) -> bool {
        if after.is_some() && after != self.issue.digest {
            return false;
        }
        self.desks.retain(|id, _| after.is_some() && !desks.contains_key(id));
        self.desks.extend(desks.into_iter().filter_map(|(id, desk)| Some((id, desk?))));
        self.struck.clear();
        (std::mem::replace(&mut self.issue, issue) != issue)
            | (std::mem::replace(&mut self.card, card) != self.card)
    }

    /// Whether the machine may have rights that this list lacks: it has got them since, or it is an
    /// ephemeral node that dropped off the list by falling silent.
    pub fn heeds(&self, machine: MachineId, card: &Card) -> bool {
        let has_dropped_off = card.is_ephemeral && !self.desks.contains_key(&machine);
        (has_dropped_off || card.issue.may_know_more_than(self.issue))
            && self.struck.get(&machine).is_none_or(|at| card.issue.index >= *at)
    }

    /// Takes away the rights that `teller`'s later list lacks, and never adds one. A colleague is
    /// believed only about itself, and the projects that it is on. Returns whether any has gone.
    pub fn strike_by(&mut self, teller: MachineId, later: &Self) -> bool {
        let Some(known) = self.desks.get(&teller) else { return false };
        if !later.issue.may_know_more_than(self.issue) {
            return false;
        }
        let (known, before, nobody) = (known.user.clone(), self.desks.clone(), User::default());
        let told = later.desks.get(&teller).map_or(&nobody, |it| &it.user);
        let is_told_of = |project| known.access(project).and(told.access(project)).is_some();
        for (id, Colleague { user, .. }) in &mut self.desks {
            let now = later.desks.get(id).map_or(&nobody, |it| &it.user);
            if user.all_projects && !now.all_projects && (has_projects(told) || *id == teller) {
                user.all_projects = false;
                let kept =
                    now.projects.iter().map(|(id, access)| (*id, Access::Editor.min(*access)));
                user.projects.extend(kept);
            }
            user.projects.retain(|project, access| match now.access(*project) {
                _ if !is_told_of(*project) && *id != teller => true,
                left => left.map(|left| *access = left.min(*access)).is_some(),
            });
        }
        let has_changed = self.desks != before;
        if has_changed {
            let struck = before.iter().filter(|(id, desk)| self.desks.get(id) != Some(desk));
            self.struck.extend(struck.map(|(id, _)| (*id, later.issue.index)));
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
    fn y7_a_colleague_is_believed_about_its_own_loss() {
        let unshared = FileId([3; 16]);
        for was in [on(&[(FILM, Editor), (ADVERT, Editor)]), everywhere()] {
            for (is, left) in [(FILM, Some(Editor)), (unshared, None)] {
                let eves = office(6, Some(on(&[(is, Editor)]))).shown_to(EVE).unwrap();
                let mut anns = office(5, Some(was.clone())).shown_to(ANN).unwrap();
                anns.strike_by(EVE, &eves.told_to(ANN));
                assert_eq!(eves_access(&anns), [left, None]);
                assert!(anns.desks.contains_key(&BOB));
            }
        }
    }

    #[test]
    fn amendments_bring_any_earlier_list_to_what_would_be_shown_afresh() {
        use rand::{Rng, SeedableRng};
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let users = [on(&[]), on(&[(FILM, Viewer)]), on(&[(ADVERT, Editor)]), everywhere()];
        let (mut desks, mut register) = (BTreeMap::new(), Register::default());
        let mut lists = vec![Colleagues::default(); 6];
        for index in 0..3000 {
            let id = MachineId(random.random_range(0..6));
            match users.get(random.random_range(0..=users.len())) {
                Some(user) => desks.insert(id, Colleague::new("".into(), user.clone())),
                None => desks.remove(&id),
            };
            let whole = Colleagues::of_office(index, desks.clone());
            register = register.followed_by(whole.clone());
            // The last desks ask seldom.
            let asker = random.random_range(1..128u64).leading_zeros() as usize - 57;
            let (id, Some(list)) = (MachineId(asker as u64), lists.get_mut(asker)) else {
                continue;
            };
            let amended = register.amendment_for(id, list.issue.digest).map(|amendment| {
                list.amend(amendment);
                list.clone()
            });
            assert_eq!(amended, whole.shown_to(id), "at {index}");
        }
    }

    #[test]
    fn a_desk_is_sent_only_what_has_changed_and_only_for_the_list_that_it_has() {
        let (before, after) = (office(1, None), office(2, Some(everywhere())));
        let register = Register::default().followed_by(before.clone()).followed_by(after);
        let amendment = register.amendment_for(ANN, before.issue.digest).unwrap();
        assert_eq!(Vec::from_iter(amendment.desks.keys().copied()), [EVE]);
        assert!(!Colleagues::default().amend(amendment));
    }

    #[test]
    fn y30_a_card_counts_if_the_hub_has_signed_it_and_it_knows_more_than_the_list() {
        let studio = rushes_wire::testing::TestStudio::new();
        let card = |index, is_ephemeral: bool| {
            let register = Register::default().followed_by(office(index, Some(everywhere())));
            let ephemeral = is_ephemeral.then_some(EVE).into_iter().collect();
            register.with_cards(studio.authority().clone(), ephemeral).card_of(EVE).unwrap()
        };
        let (checker, forged) = (studio.hub(), Card { is_ephemeral: true, ..card(4, false) });
        assert!(card(6, false).is_genuine(EVE, &checker));
        assert!(!card(6, false).is_genuine(BOB, &checker) && !forged.is_genuine(EVE, &checker));

        let mut anns = office(5, None);
        assert!(anns.heeds(EVE, &card(6, false)) && anns.heeds(EVE, &card(4, true)));
        assert!(!anns.heeds(EVE, &card(4, false)));
        anns = office(5, Some(on(&[(FILM, Editor)])));
        anns.strike_by(BOB, &office(7, None));
        assert!(!anns.heeds(EVE, &card(6, true)) && anns.heeds(EVE, &card(8, false)));
    }

    #[test]
    fn a_machine_that_is_not_on_the_list_strikes_nobody_off() {
        let mut anns = office(1, None).shown_to(ANN).unwrap();
        let mut eves = office(2, Some(everywhere()));
        eves.desks.remove(&BOB);
        assert!(!anns.strike_by(EVE, &eves));
    }
}
