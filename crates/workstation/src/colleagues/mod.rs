//! The other desks of this office that share a project with this one, and what they say to each other
//! while the hub is away.
//!
//! `list` keeps the hub's word on who they are, and `cards` what it may lack. `greeting` decides when to speak to them, `seeking`
//! finds those that gossip has not, `links` calls them, and `protocol` answers. The rules for `locks` are the drive's. `desks` carries their saved
//! work. A crash loses at most the list's last change, which the hub or a
//! colleague gives again.

mod cards;
pub(crate) mod desks;
mod greeting;
mod links;
mod list;
pub(crate) mod locks;
mod protocol;
mod seeking;

use std::sync::{Arc, OnceLock};

use rushes_hub_api::colleagues::Colleagues as List;
use rushes_wire::Identity;
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use self::protocol::Door;
use crate::journal::Journal;
use crate::{Parts, Workstation};

pub(crate) struct Colleagues {
    list: watch::Sender<Arc<List>>,
    cards: cards::Cards,
    links: links::Links,
    seeking: seeking::Seeking,
    desks: desks::Desks,
    /// As the drive has it. `None` until the hub has first answered, or failed to.
    is_online: watch::Sender<Option<bool>>,
    /// When it began to answer them.
    ready_at: OnceLock<Instant>,
}

impl Workstation {
    /// Call it once the drive knows of the locks that programs have kept from the last process.
    pub fn answer_colleagues(&self) {
        self.0.colleagues.ready_at.get_or_init(Instant::now);
    }
}

impl Colleagues {
    pub fn load(journal: &Journal, identity: Identity) -> anyhow::Result<Self> {
        let list = list::load(journal)?;
        Ok(Self {
            links: links::Links::new(identity),
            list: watch::Sender::new(list.into()),
            cards: cards::Cards::default(),
            seeking: seeking::Seeking::default(),
            ready_at: OnceLock::new(),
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
    // A question to this desk itself stands for all that it has yet to find: see `locks::ask`.
    parts.local.with_drive(|drive, _| drive.set_stranger(parts.member.id, true));
    links::await_former_colleagues(parts);
    links::tell_reach(parts);
    door.open(parts);
    parts.spawn(list::follow(parts.clone()));
    parts.spawn(greeting::run(parts.clone()));
    parts.spawn(seeking::call_on_neighbours(parts.clone()));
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
