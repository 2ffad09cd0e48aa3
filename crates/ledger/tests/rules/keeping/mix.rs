//! Seeded mixes of reservations, moves, restores, snapshots, purges and forgetting, among few names.

use std::collections::BTreeSet;

use rand::prelude::*;

use super::*;

#[test]
fn every_reservation_keeps_a_file_of_its_own_through_purges_and_forgetting() {
    (0..100).for_each(mix);
}

fn mix(seed: u64) {
    let ((mut studio, _), mut dice) = (retaining(), SmallRng::seed_from_u64(seed));
    let mut ids = vec![studio.project];
    for step in 0..300 {
        let find = |id: &FileId| match studio.ask(HUB, Query::File(*id)) {
            Ok(Answer::File(found)) => Some(*found),
            _ => None,
        };
        let all = Vec::from_iter(ids.iter().filter_map(find));
        let live = Vec::from_iter(all.iter().filter(|it| it.deleted.is_none()));
        let any = all.choose(&mut dice).unwrap();
        let Located { entry, path, .. } = live.choose(&mut dice).unwrap_or(&any);
        let folders = live.iter().filter(|it| it.entry.is_folder() && it.path.0.len() < 3);
        let folder = folders.map(|it| it.entry.id).chain([FileId::ROOT]).choose(&mut dice).unwrap();
        let (to, id) = (*["a", "b"].choose(&mut dice).unwrap(), studio.new_id());
        let (at, attributes) = (place(folder, to), Attributes::default());
        let changes = match dice.random_range(0..24) {
            0..4 => vec![Change::MakeFolder { folder: id, place: at, attributes }],
            4..7 => vec![Put::new(id, Base::Nothing, at, bytes(2), attributes).into()],
            7..10 => {
                vec![Change::Reserve { scope: entry.id, term: dice.random_range(1..60) * DAY }]
            }
            10..15 => vec![rename_of(entry, folder, to)],
            15..18 => {
                let mut inside =
                    Vec::from_iter(live.iter().filter(|it| it.path.0.starts_with(&path.0)));
                inside.sort_by_key(|it| it.path.0.len());
                inside.iter().rev().map(|it| delete_of(&it.entry)).collect()
            }
            18..22 => vec![Change::Restore { file: any.entry.id, version: 1, base: None }],
            22 => {
                let take = SnapshotStep::Take { scope: folder, name: name(to) };
                studio.keep(A, Keeping::Snapshot(step + 1, take));
                studio.do_chores();
                studio.keep(HUB, Keeping::Retain { project: any.entry.id, rule: A_WEEK });
                studio.keep(HUB, Keeping::Purge { project: any.entry.id, is_now: false });
                Vec::new()
            }
            _ => {
                studio.pass(8, &[]);
                studio.run_round();
                Vec::new()
            }
        };
        for change in changes {
            ids.extend(
                studio.attempt(A, change).ok().and_then(|it| it.file()).filter(|it| *it == id),
            );
        }
        let asked = studio.ask(HUB, Query::Reservations { from: Cursor::default() });
        let (Ok(Answer::Reservations(page)), Ok(Answer::Totals(totals))) =
            (asked, studio.ask(HUB, Query::Totals))
        else {
            panic!()
        };
        let scopes = BTreeSet::from_iter(page.items.iter().map(|it| it.scope));
        assert_eq!(scopes.len() as u64, totals.reservations, "seed {seed}, step {step}: {page:?}");
    }
}
