//! The cards that the office's machines have shown, since this desk's list may lack one or its rights.
//!
//! A machine may have joined, or been given a project, while this desk was away. An ephemeral node that
//! has been silent is on nobody's list until it is back. Either may hold a lock, so its card is enough
//! to be asked and answered about locks. It is never enough to read anything.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use parking_lot::Mutex;
use rushes_drive::Drive;
use rushes_format::MachineId;
use rushes_hub_api::colleagues::{Card, Colleagues as List};

use super::links;
use crate::Parts;

#[derive(Clone, Default, PartialEq, Eq)]
struct Standing {
    /// They have exchanged greetings, or tried to, since it was last met anew.
    is_introduced: bool,
    card: Option<Card>,
}

/// It is locked before the drive.
#[derive(Default)]
pub(super) struct Cards(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of the machines that are in the office.
    standings: BTreeMap<MachineId, Standing>,
    /// As the drive was last told.
    list: List,
}

impl Standing {
    fn tell(&self, drive: &mut Drive, id: MachineId, list: &List) {
        let desk = self.card.as_ref().filter(|it| list.heeds(id, it)).map(|it| it.desk.clone());
        drive.set_claimant(id, desk.map(|it| (it.workstation, it.user)));
        drive.set_stranger(id, !self.is_introduced && !list.desks.contains_key(&id));
    }
}

/// The drive hears of a list and of its effect on the cards at once, so no machine falls between them.
pub(super) fn tell_rights(parts: &Parts, list: &List) {
    let others = list.desks.iter().filter(|(id, _)| **id != parts.member.id);
    let others = others.map(|(id, it)| (*id, (it.workstation.clone(), it.user.clone()))).collect();
    let mut state = parts.colleagues.cards.0.lock();
    state.list = list.clone();
    parts.local.with_drive(|drive, _| {
        drive.set_colleagues(others);
        state.standings.iter().for_each(|(id, it)| it.tell(drive, *id, list));
    });
}

/// `card` is `None` if it was silent, or has none.
pub(super) fn take(parts: &Parts, id: MachineId, card: Option<Card>) {
    let card = card.filter(|it| it.is_genuine(id, &parts.colleagues.links.identity));
    let State { standings, list } = &mut *parts.colleagues.cards.0.lock();
    let old = standings.entry(id).or_default();
    let new = Standing { is_introduced: true, card: card.or(old.card.clone()) };
    if *old != new {
        parts.local.with_drive(|drive, _| new.tell(drive, id, list));
        *old = new;
    }
}

/// The office has changed. A machine that is `anew` may have another card, and may have lost this one's.
pub(super) fn review(parts: &Parts, anew: &[MachineId]) {
    let State { standings, list } = &mut *parts.colleagues.cards.0.lock();
    anew.iter().for_each(|id| standings.entry(*id).or_default().is_introduced = false);
    let has_gone = |id: &MachineId, _: &mut _| links::address_of(parts, *id).is_none();
    let gone = Vec::from_iter(standings.extract_if(.., has_gone).map(|it| it.0));
    let nobody = Standing { is_introduced: true, card: None };
    parts.local.with_drive(|drive, _| {
        for id in anew.iter().chain(&gone) {
            standings.get(id).unwrap_or(&nobody).tell(drive, *id, list);
        }
    });
}

/// They are in reach, which [`review`] may have yet to hear.
pub(super) fn meet(parts: &Parts, machines: impl IntoIterator<Item = MachineId>) {
    let State { standings, list } = &mut *parts.colleagues.cards.0.lock();
    for id in machines {
        if let Entry::Vacant(entry) = standings.entry(id) {
            let standing = entry.insert(Standing::default());
            parts.local.with_drive(|drive, _| standing.tell(drive, id, list));
        }
    }
}

pub(super) fn is_introduced(parts: &Parts, id: MachineId) -> bool {
    parts.colleagues.cards.0.lock().standings.get(&id).is_some_and(|it| it.is_introduced)
}

/// Whether it is on the list, or has shown a card.
pub(super) fn is_known(parts: &Parts, id: MachineId) -> bool {
    let State { standings, list } = &*parts.colleagues.cards.0.lock();
    list.desks.contains_key(&id) || standings.get(&id).is_some_and(|it| it.card.is_some())
}

/// Each with its workstation's name.
pub(super) fn heeded(parts: &Parts) -> Vec<(MachineId, String)> {
    let State { standings, list } = &*parts.colleagues.cards.0.lock();
    let all = standings.iter().filter_map(|(id, it)| Some((*id, it.card.as_ref()?)));
    let heeded = all.filter(|(id, it)| list.heeds(*id, it));
    heeded.map(|(id, it)| (id, it.desk.workstation.clone())).collect()
}
