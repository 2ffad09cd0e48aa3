//! The other desks of this office that share a project with this one, and what they say to each other
//! while the hub is away.
//!
//! `list` keeps the hub's word on who they are, and `cards` what it may lack. `greeting` decides when to speak to them, `links`
//! calls them, and `protocol` answers. The rules for `locks` are the drive's. `desks` carries their saved
//! work. A crash loses at most the list's last change, which the hub or a
//! colleague gives again.

mod cards;
pub(crate) mod desks;
mod greeting;
mod links;
mod list;
pub(crate) mod locks;
mod protocol;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushes_hub_api::colleagues::Colleagues as List;
use rushes_wire::Identity;
use tokio::sync::watch;

pub(crate) use self::protocol::Door;
use crate::journal::Journal;
use crate::{Parts, Workstation};

pub(crate) struct Colleagues {
    list: watch::Sender<Arc<List>>,
    cards: cards::Cards,
    links: links::Links,
    desks: desks::Desks,
    /// As the drive has it. `None` until the hub has first answered, or failed to.
    is_online: watch::Sender<Option<bool>>,
    is_ready: AtomicBool,
}

impl Workstation {
    /// Call it once the drive knows of the locks that programs have kept from the last process.
    pub fn answer_colleagues(&self) {
        self.0.colleagues.is_ready.store(true, Ordering::Release);
    }
}

impl Colleagues {
    pub fn load(journal: &Journal, identity: Identity) -> anyhow::Result<Self> {
        let list = list::load(journal)?;
        Ok(Self {
            links: links::Links::new(identity, list.desks.keys().copied().collect()),
            list: watch::Sender::new(list.into()),
            cards: cards::Cards::default(),
            is_ready: AtomicBool::new(false),
            desks: desks::Desks::default(),
            is_online: watch::Sender::new(None),
        })
    }

    /// Call it once the drive has been told.
    pub fn note_online(&self, is_online: bool) {
        self.is_online.send_if_modified(|old| old.replace(is_online) != Some(is_online));
    }

    fn list(&self) -> Arc<List> {
        self.list.borrow().clone()
    }
}

pub(crate) fn start(parts: &Arc<Parts>, door: &Door) {
    cards::tell_rights(parts, &parts.colleagues.list());
    let to_ask = links::to_ask(parts);
    parts.local.with_drive(|drive, _| drive.set_colleagues_in_reach(to_ask));
    door.open(parts);
    parts.spawn(list::follow(parts.clone()));
    parts.spawn(greeting::run(parts.clone()));
    parts.spawn(links::close_idle(parts.clone()));
    parts.spawn(desks::drop_unused(parts.clone()));
}

/// Their workstations' names, in order.
pub(crate) fn names_in_reach(parts: &Parts) -> Vec<String> {
    let list = parts.colleagues.list();
    let desks = links::in_reach(parts).into_iter().filter_map(|id| list.desks.get(&id));
    let mut names = Vec::from_iter(desks.map(|it| it.workstation.clone()));
    names.sort_unstable();
    names
}
