//! The next step that brings one block's copies to what the office wants.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rushes_cache::{Class, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Roster, Slot};
use serde::{Deserialize, Serialize};

/// Losing all three of an archived block's copies costs only one more pull.
pub const OFFICE_COPIES: usize = 3;

/// Losing all of an unarchived block's copies would lose a save.
pub const UNARCHIVED_COPIES: usize = 4;

const MAX_SOURCES: usize = 4;

/// The class of the office's first, second and third copy of a block, and of any further one.
pub fn class_at(place: usize) -> Class {
    if place < OFFICE_COPIES { Class::Kept } else { Class::Read }
}

/// Tells a machine to hold a block, copying it over the LAN if it has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub id: BlockId,
    /// An order sets the class, and may protect. Only the store's word ever ends protection.
    pub standing: Standing,
    /// In the order to try them.
    pub sources: Vec<MachineId>,
}

/// How far a keeper may go for an archived block. Each allows all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Goal {
    /// Put the classes of its copies in order, moving no data.
    Regrade,
    /// Give copies to the slot's holders.
    Fill,
    /// As `Fill`, but a copy that somebody merely read will do, since it is there already.
    Repair,
}

/// One block's copies on machines that are in the roster, and not suspected.
pub(super) struct Situation<'a> {
    pub id: BlockId,
    pub copies: Vec<(MachineId, Standing)>,
    pub is_unarchived: bool,
    pub roster: &'a Roster,
}

impl Situation<'_> {
    pub fn is_short_of_protection(&self) -> bool {
        self.is_unarchived && self.protected_count() < UNARCHIVED_COPIES
    }

    /// Whether a copy that is due might be made once a suspect has been cleared.
    pub fn is_hindered_by_suspicion(&self) -> bool {
        let mut ranked = self.roster.ranked(Slot::of(self.id));
        (self.is_short_of_protection() || self.kept().len() < OFFICE_COPIES)
            && ranked.any(|member| self.roster.suspects().contains(&member.id))
    }

    /// On different computers.
    pub fn protected_count(&self) -> usize {
        let protected = self.copies.iter().filter(|(_, standing)| standing.protected);
        let hosts = protected.map(|(machine, _)| self.roster.host(*machine));
        BTreeSet::from_iter(hosts.filter(|host| self.roster.is_holder(*host))).len()
    }

    /// The copies that the office counts on, the one to give up last first.
    pub fn kept(&self) -> Vec<(MachineId, Standing)> {
        let mut kept = self.copies.clone();
        kept.retain(|&(machine, standing)| {
            standing.class > Class::Read && self.roster.keeps_for_others(machine)
        });
        let rank = |machine| self.roster.rank(Slot::of(self.id), machine).unwrap_or(usize::MAX);
        kept.sort_by_key(|&(machine, standing)| (Reverse(standing.class), rank(machine), machine));
        kept
    }

    /// Machines in `passed_over` were full or silent, and are not asked again.
    pub fn next_order(&self, goal: Goal, passed_over: &[MachineId]) -> Option<(MachineId, Order)> {
        if self.copies.is_empty() {
            return None;
        }
        let kept = self.kept();
        let next_class = class_at(kept.len());
        let standing_of =
            |machine| self.copies.iter().find(|copy| copy.0 == machine).map(|copy| copy.1);
        let is_willing = |machine: &MachineId| {
            !passed_over.contains(machine) && !self.roster.suspects().contains(machine)
        };
        let ranked =
            self.roster.ranked(Slot::of(self.id)).map(|member| member.id).filter(is_willing);

        let protect = || {
            let is_unprotected =
                |&machine: &MachineId| !standing_of(machine).is_some_and(|s| s.protected);
            // A copy that cannot be counted is better than none.
            let machine =
                ranked.clone().filter(is_unprotected).min_by_key(|it| !self.roster.is_holder(*it));
            let machine = machine.filter(|_| self.is_short_of_protection())?;
            let class = standing_of(machine).map_or(next_class, |standing| standing.class);
            Some((machine, Standing { class, protected: true }))
        };
        let copy = || {
            // With the keeper silent, a reader soon finds only a copy that is on a ranked machine.
            let is_ranked = |machine| self.roster.rank(Slot::of(self.id), machine).is_some();
            let may_stray =
                kept.iter().filter(|copy| is_ranked(copy.0)).count() + 1 >= OFFICE_COPIES;
            let readers = self.copies.iter().map(|copy| copy.0).filter(|_| goal == Goal::Repair);
            let readers = readers.filter(|&machine| may_stray || is_ranked(machine));
            let readers = readers
                .filter(|machine| is_willing(machine) && self.roster.keeps_for_others(*machine));
            let is_new = |machine: &MachineId| kept.iter().all(|copy| copy.0 != *machine);
            let machine = readers.chain(ranked.clone()).find(is_new)?;
            (goal > Goal::Regrade && kept.len() < OFFICE_COPIES)
                .then_some((machine, next_class.into()))
        };
        let regrade = || {
            let due = kept.iter().enumerate().map(|(place, copy)| (copy, class_at(place)));
            let mut wrong =
                due.filter(|(copy, class)| copy.1.class != *class && is_willing(&copy.0));
            wrong.next().map(|(copy, class)| (copy.0, class.into()))
        };

        let (machine, standing) = protect().or_else(copy).or_else(regrade)?;
        // The newest copy first, so that copies pass along a chain and no machine sends them all.
        let others = self.copies.iter().rev().map(|copy| copy.0).filter(|&other| other != machine);
        let may_copy = standing.protected || goal > Goal::Regrade;
        let sources = others.take(if may_copy { MAX_SOURCES } else { 0 }).collect();
        Some((machine, Order { id: self.id, standing, sources }))
    }
}
