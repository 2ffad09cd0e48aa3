//! This desk's copy of the hub's list of its colleagues.

use std::sync::Arc;
use std::time::Duration;

use rushes_format::{MachineId, codec};
use rushes_hub_api::colleagues::Colleagues as List;
use tokio::time::sleep;

use crate::Parts;
use crate::journal::{Journal, Table, Write};

/// A whole office hears of a change at once, and its desks ask this far apart on average.
const ASKING_GAP: Duration = Duration::from_millis(2);
/// The answer can be newer than the roster, which follows within a pulse.
const MIN_INTERVAL: Duration = Duration::from_millis(200);

pub(super) fn load(journal: &Journal) -> anyhow::Result<List> {
    let stored = journal.rows(Table::Colleagues)?.pop();
    Ok(stored.map(|(_, value)| codec::decode(&value)).transpose()?.unwrap_or_default())
}

/// Fetches it whenever the roster says that it is not the hub's.
pub(super) async fn follow(parts: Arc<Parts>) {
    let (mut rosters, mut lists) = (parts.hub.roster(), parts.colleagues.list.subscribe());
    loop {
        parts.hub.online().await;
        let current = rosters.borrow_and_update().colleagues;
        // A list from release 1 has no card.
        let is_current = |list: &List| current == list.issue.digest && list.card.is_some();
        if current.is_none() || is_current(&lists.borrow_and_update()) {
            tokio::select! {
                changed = rosters.changed() => if changed.is_err() { return },
                _ = lists.changed(), if current.is_some() => {}
            }
            continue;
        }
        let desks = parts.swarm.office().roster().members().len() as u32;
        sleep((ASKING_GAP * desks).mul_f64(rand::random())).await;
        match parts.hub.colleagues(parts.colleagues.list().issue).await {
            Ok(amendment) => change(&parts, |list| list.amend(amendment)),
            Err(error) => tracing::debug!(%error, "cannot ask the hub for the colleagues"),
        }
        sleep(MIN_INTERVAL).await;
    }
}

/// Online, the hub's own word is on its way.
pub(super) fn strike_by(parts: &Parts, teller: MachineId, later: &List) {
    if !parts.hub.is_online() {
        change(parts, |list| list.strike_by(teller, later));
    }
}

/// `edit` returns whether it has changed the list.
fn change(parts: &Parts, edit: impl FnOnce(&mut List) -> bool) {
    parts.colleagues.list.send_if_modified(|list| {
        let has_changed = edit(Arc::make_mut(list));
        if has_changed {
            let (table, value) = (Table::Colleagues, Some(codec::encode(&**list)));
            super::cards::tell_rights(parts, list);
            parts.local.journal.append([Write::Row { table, key: vec![0], value }]);
        }
        has_changed
    });
}
