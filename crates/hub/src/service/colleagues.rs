//! Each office's list of who may read or edit what, by which its desks go while the hub is away.
//!
//! The lists are made once for each change of rights, so a desk's request reads nothing from the disk.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use rushes_format::{MachineId, Role};
use rushes_hub_api::colleagues::{Colleague, Colleagues, Register};
use rushes_ledger as ledger;

use super::Service;
use crate::replica::View;

/// While a whole office is being enrolled, the lists are made once in this time.
const MIN_INTERVAL: Duration = Duration::from_millis(200);

pub(super) type ByOffice = HashMap<String, Arc<Register>>;

/// With those of its machines that are ephemeral.
type OfficeList = (Colleagues, BTreeSet<MachineId>);

impl Service {
    pub(super) async fn keep_colleagues_listed(&self) {
        let mut registers = ByOffice::new();
        loop {
            self.directory.rights_changed.notified().await;
            let Ok(lists) = self.read(&self.replica.applied_view(), by_office).await else {
                return;
            };
            let register = |(office, (list, ephemeral)): (String, OfficeList)| {
                let next = registers.remove(&office).unwrap_or_default().followed_by(list);
                (office, Arc::new(next.with_cards(self.authority.clone(), ephemeral)))
            };
            registers = lists.into_iter().map(register).collect();
            self.directory.set_colleagues(registers.clone());
            tokio::time::sleep(MIN_INTERVAL).await;
        }
    }
}

fn by_office(view: &View) -> HashMap<String, OfficeList> {
    let mut offices = HashMap::<String, (BTreeMap<_, _>, BTreeSet<_>)>::new();
    for member in ledger::members(view).into_iter().filter(|it| it.role == Role::Workstation) {
        if let (Some(office), Ok(user)) = (member.office, ledger::rights(view, &member.id.into())) {
            let (desks, ephemeral) = offices.entry(office).or_default();
            ephemeral.extend(member.ephemeral.map(|_| member.id));
            desks.insert(member.id, Colleague::new(member.name, user));
        }
    }
    let list = |desks| Colleagues::of_office(view.position().index, desks);
    offices
        .into_iter()
        .map(|(office, (desks, ephemeral))| (office, (list(desks), ephemeral)))
        .collect()
}
