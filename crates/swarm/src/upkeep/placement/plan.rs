//! The next step that brings one block's copies to what the office wants.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_cache::{Class, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::{RANKED_COUNT, Roster, Slot};

use super::locator::{Locator, print};
use super::records::{Copy, Record};

/// Losing all three of an archived block's copies costs only one more pull.
pub const OFFICE_COPIES: usize = 3;

/// Losing all of an unarchived block's copies would lose a save.
pub const UNARCHIVED_COPIES: usize = 4;

const MAX_SOURCES: usize = 4;
/// For the last copy of a block, which may go to any machine.
const MAX_MACHINES_TRIED: usize = 2 * RANKED_COUNT;
/// A holder is told that others have used a block once its own copy seems this much older.
const MAX_AGE_ERROR: Duration = Duration::from_secs(3 * 60 * 60);

/// The class of a new block's copy on the machine of this rank.
pub fn class_at(rank: usize) -> Class {
    match rank {
        0 => Class::First,
        1..OFFICE_COPIES => Class::Kept,
        _ => Class::Read,
    }
}

/// Why a block is looked at. When two reasons meet, the later in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Goal {
    /// Nothing was used or lost, so a copy that is missing may be on a machine that will return.
    Tidy,
    /// It has been used, and goes to its slot's holders. For any other goal a copy that
    /// somebody merely read will do, since it is there already.
    Fill,
    Repair,
}

/// One block, and the machines that could hold it.
pub(super) struct Situation<'a> {
    pub id: BlockId,
    pub record: &'a Record,
    pub copies_wanted: usize,
    /// Two machines that thinned one block's copies could each give up a different one.
    pub is_keeper: bool,
    pub roster: &'a Roster,
    pub leaving: &'a BTreeMap<MachineId, BTreeSet<BlockId>>,
    /// Machines with too little room for their share. A block's first copy belongs on another.
    pub cramped: &'a BTreeSet<MachineId>,
    pub locator: &'a Locator,
}

impl Situation<'_> {
    pub fn needs_work(&self) -> bool {
        self.is_short() || self.regrading(&[]).is_some()
    }

    pub fn is_short(&self) -> bool {
        self.is_short_of_protection()
            || self.kept().count() < self.copies_wanted
            || self.copies_wanted > 0 && self.lacks_first()
    }

    /// Whether it deserves a copy, and the office has none that outlasts a second or third.
    pub fn is_exposed(&self) -> bool {
        self.copies_wanted > 0 && self.kept().all(|copy| copy.standing.class != Class::First)
    }

    /// Whether none of its kept copies is likely to last.
    fn lacks_first(&self) -> bool {
        self.kept().all(|copy| self.cramped.contains(&copy.machine))
    }

    pub fn is_short_of_protection(&self) -> bool {
        self.record.is_unarchived() && self.protected_count() < UNARCHIVED_COPIES
    }

    /// Whether a copy that is due might be made once a suspect has been cleared.
    pub fn is_hindered_by_suspicion(&self) -> bool {
        let is_suspected = |machine| self.roster.suspects().contains(&machine);
        (self.is_short() && self.ranked().any(is_suspected))
            || (self.is_short_of_protection() && self.protectors().any(is_suspected))
    }

    /// On different computers.
    pub fn protected_count(&self) -> usize {
        let protected = self.copies().filter(|copy| copy.standing.protected);
        let hosts = protected.map(|copy| self.roster.host(copy.machine));
        BTreeSet::from_iter(hosts.filter(|host| self.roster.is_holder(*host))).len()
    }

    /// The copies that the office counts on.
    pub fn kept(&self) -> impl Iterator<Item = &Copy> {
        self.copies().filter(|copy| {
            copy.standing.class > Class::Read && self.roster.keeps_for_others(copy.machine)
        })
    }

    /// Who is to hold the block, how, and whom to get it from. Machines in `passed_over` were full or
    /// silent, and are not asked again.
    pub fn next_step(
        &self,
        goal: Goal,
        passed_over: &[MachineId],
    ) -> Option<(MachineId, Standing, Vec<MachineId>)> {
        let adding = || {
            let mut sources = Some(self.sources()).filter(|it| !it.is_empty())?;
            let class = if self.lacks_first() { Class::First } else { Class::Kept };
            let keeping = || Some((self.keeping(goal, &sources, passed_over)?, class.into()));
            let (machine, standing) = self.protecting(passed_over).or_else(keeping)?;
            sources.retain(|source| *source != machine);
            sources.truncate(MAX_SOURCES);
            Some((machine, standing, sources))
        };
        let regrading = || self.regrading(passed_over).map(|it| (it.0, it.1.into(), Vec::new()));
        // A second copy is made the first before anything slower is done.
        let promoting = self.is_exposed().then(regrading).flatten();
        let promoting = promoting.filter(|_| !self.is_short_of_protection());
        promoting.or_else(|| self.is_short().then(adding).flatten()).or_else(regrading)
    }

    fn protecting(&self, passed_over: &[MachineId]) -> Option<(MachineId, Standing)> {
        self.is_short_of_protection().then_some(())?;
        let standing = |machine| self.record.copy_on(machine).map(|copy| copy.standing);
        let candidates = self.protectors().filter(|&machine| {
            self.is_willing(machine, passed_over)
                && !standing(machine).is_some_and(|it| it.protected)
        });
        // A copy that cannot be counted is better than none.
        let machine = candidates.min_by_key(|it| !self.roster.is_holder(*it))?;
        let class = standing(machine).map_or(class_at(self.kept().count()), |it| it.class);
        Some((machine, Standing { class, protected: true }))
    }

    fn keeping(
        &self,
        goal: Goal,
        sources: &[MachineId],
        passed_over: &[MachineId],
    ) -> Option<MachineId> {
        let (kept_count, lacks_first) = (self.kept().count(), self.lacks_first());
        (self.copies_wanted > if lacks_first { 0 } else { kept_count }).then_some(())?;
        let is_candidate = |&machine: &MachineId| {
            self.is_willing(machine, passed_over)
                && self.roster.keeps_for_others(machine)
                && self.kept().all(|copy| copy.machine != machine)
                && !(lacks_first && self.cramped.contains(&machine))
        };
        // With the keeper silent, a reader soon finds only a copy that is on a ranked machine.
        let is_ranked = |machine| self.rank(machine) < RANKED_COUNT;
        let may_stray = self.kept().filter(|it| is_ranked(it.machine)).count() + 1 >= OFFICE_COPIES;
        let readers = self.in_turn(sources).copied().filter(|_| goal != Goal::Fill);
        let readers = readers.filter(|&it| may_stray || is_ranked(it)).filter(is_candidate);
        // When most of an office shuts down at once, none of a slot's own machines may be staying.
        let may_go_anywhere = lacks_first && passed_over.len() < MAX_MACHINES_TRIED;
        let anyone = self.in_turn(self.roster.members()).take_while(|_| may_go_anywhere);
        readers
            .min_by_key(|&reader| self.rank(reader))
            .or_else(|| self.ranked().chain(anyone.map(|member| member.id)).find(is_candidate))
    }

    /// A change that moves no data.
    fn regrading(&self, passed_over: &[MachineId]) -> Option<(MachineId, Class)> {
        let kept = || self.kept().filter(|copy| !passed_over.contains(&copy.machine));
        let precedence = |it: &&Copy| {
            (self.cramped.contains(&it.machine), Reverse(it.standing.class), self.rank(it.machine))
        };
        let first = kept().min_by_key(precedence).filter(|_| self.is_keeper)?;
        let class =
            |it: &Copy| if it.machine == first.machine { Class::First } else { Class::Kept };
        if self.copies_wanted > 0 && first.standing.class != Class::First {
            Some((first.machine, Class::First))
        } else if self.kept().count() > self.copies_wanted {
            let surplus =
                kept().filter(|it| self.copies_wanted == 0 || it.machine != first.machine);
            surplus.max_by_key(precedence).map(|it| (it.machine, Class::Read))
        } else {
            kept()
                .find(|it| {
                    it.standing.class != class(it)
                        || !it.standing.protected && self.record.used.since(it.used) > MAX_AGE_ERROR
                })
                .map(|it| (it.machine, class(it)))
        }
    }

    /// The newest copy first, so that copies pass along a chain and no machine sends them all.
    fn sources(&self) -> Vec<MachineId> {
        let mut spares = self.locator.holders(self.id);
        spares.retain(|&machine| self.record.copy_on(machine).is_none());
        let counted = self.record.copies.iter().rev().map(|copy| copy.machine);
        counted.chain(self.in_turn(&spares).copied()).filter(|it| self.answers(*it)).collect()
    }

    /// All of `list`, from a place that differs from block to block.
    fn in_turn<'a, T>(&self, list: &'a [T]) -> impl Iterator<Item = &'a T> {
        let (before, after) = list.split_at(print(self.id) as usize % list.len().max(1));
        after.iter().chain(before)
    }

    fn copies(&self) -> impl Iterator<Item = &Copy> {
        self.record.copies.iter().filter(|copy| self.is_willing(copy.machine, &[]))
    }

    fn answers(&self, machine: MachineId) -> bool {
        self.roster.member(machine).is_some() && !self.roster.suspects().contains(&machine)
    }

    fn is_willing(&self, machine: MachineId, passed_over: &[MachineId]) -> bool {
        self.answers(machine)
            && !self.leaving.contains_key(&machine)
            && !passed_over.contains(&machine)
    }

    fn ranked(&self) -> impl Iterator<Item = MachineId> {
        self.roster.ranked(Slot::of(self.id)).map(|member| member.id)
    }

    fn protectors(&self) -> impl Iterator<Item = MachineId> {
        self.roster.ranked_with_holders(Slot::of(self.id)).map(|member| member.id)
    }

    fn rank(&self, machine: MachineId) -> usize {
        self.roster.rank(Slot::of(self.id), machine).unwrap_or(RANKED_COUNT)
    }
}
