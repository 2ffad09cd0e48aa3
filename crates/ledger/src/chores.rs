//! Work that is too long for one log entry, which the hub's leader proposes a step at a time.

use crate::limits::{MAX_LISTED_IDS, MAX_SNAPSHOT_NAMES};
use crate::rows::Rows;
use crate::tree::Stored;
use crate::{
    Cursor, FrozenRow, Keeping, Purge, PurgeStage, Snapshot, SnapshotState, SnapshotStep, Tables,
    VersionId, keys,
};

/// What to propose next, in order. Ask again only once all of it has been applied, or some has failed.
/// The view may be behind the log, so each step is checked again as it is applied.
pub fn chores(view: &impl Tables) -> Vec<Keeping> {
    let unready = view.all(keys::UNREADY).into_iter();
    let snapshots = unready.filter_map(|id| view.row::<Snapshot>(&keys::snapshot(id)));
    if let Some(snapshot) = snapshots.min_by_key(|it| (it.state != SnapshotState::Ordered, it.time))
    {
        let abandon = vec![SnapshotStep::Abandon(snapshot.state)];
        let steps = match snapshot.state {
            SnapshotState::Ordered => filling(view, &snapshot).unwrap_or(abandon),
            SnapshotState::Dropped => vec![SnapshotStep::Clear],
            // Its view has gone with another leader.
            _ => abandon,
        };
        return steps.into_iter().map(|step| Keeping::Snapshot(snapshot.id, step)).collect();
    }
    let purges = view.all::<Purge>(keys::PURGES).into_iter();
    let erasing = purges.filter(|it| matches!(it.stage, PurgeStage::Erasing(_)));
    let census = crate::tally::census(view).map(|_| Keeping::TakeCensus);
    let forgetting = crate::forgetting::search(view).map(Keeping::Forget);
    erasing.map(|it| Keeping::Erase(it.project)).chain(census).chain(forgetting).collect()
}

/// `None` if it would be too large.
fn filling(view: &impl Tables, snapshot: &Snapshot) -> Option<Vec<SnapshotStep>> {
    let (mut rows, mut folders) = (Vec::new(), vec![(snapshot.scope, Cursor::default())]);
    while let Some((folder, from)) = folders.pop() {
        let page = view.page(&keys::children(folder), &from);
        folders.extend(page.next.map(|next| (folder, next)));
        for Stored { entry, .. } in
            page.items.into_iter().filter(|it: &Stored| it.entry.has_version())
        {
            folders.extend(entry.is_folder().then(|| (entry.id, Cursor::default())));
            rows.push(FrozenRow {
                folder,
                version: VersionId(entry.id, entry.version),
                is_folder: entry.is_folder(),
                mode: entry.attributes.mode,
                modified_ns: entry.attributes.modified_ns,
                name: entry.name,
            });
        }
        (rows.len() <= MAX_SNAPSHOT_NAMES).then_some(())?;
    }
    let view = (crate::position(view).index, crate::time(view));
    let fill =
        |rows: &[FrozenRow], is_last| SnapshotStep::Fill { view, rows: rows.into(), is_last };
    Some(
        rows.chunks(MAX_LISTED_IDS)
            .map(|rows| fill(rows, false))
            .chain([fill(&[], true)])
            .collect(),
    )
}
