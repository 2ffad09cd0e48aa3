//! Bytes that the first release stored must keep their meaning.
//!
//! `stored-v1.txt` holds the tables of [`scenario`], one hex key and row to a line, then one log
//! entry. Never regenerate it: add a new file for a new format.

use crate::support::*;

const STORED: &str = include_str!("stored-v1.txt");

/// Leaves every kind of row behind, and returns a command that is still to be applied.
fn scenario() -> (Studio, Command) {
    let (mut studio, v1) = with_file();
    let mut attributed = save_of(&v1, 2);
    attributed.attributes.xattrs.insert(ByteBuf::from("user.x"), ByteBuf::from("y"));
    let holder =
        |id| rushes_format::Holder { machine: MachineId(id), disk: rushes_format::DiskId(id) };
    let receipt =
        Some(Receipt::Office { holders: [3, 4, 5].map(holder).into(), epoch: 0, base: None });
    let submission = Submission { receipt, ..studio.submission(attributed) };
    studio.submit(B, &[submission]);
    let file = studio.conflict(A, save_of(&v1, 3));
    let deleted = studio.create(A, studio.project, "Stra\u{df}e", 4);
    studio.commit(A, delete_of(&deleted));
    studio.folder(B, FileId::ROOT, "FILM");
    studio.reserve(A, v1.id);
    studio.attempt(A, Change::Lock { file: v1.id, mode: LockMode::Shared, base: None }).unwrap();
    studio.manage(
        A,
        Action::Warm { office: None, scope: studio.project, at: None, cut: None, relinks: None },
    );
    let changes = [
        resolve_of(&file, Keep::Side(file.sides[0].op)),
        save_of(&deleted, 5).into(),
        Change::Unlock { file: v1.id },
    ];
    let submissions = changes.map(|change| studio.submission(change)).into();
    (studio, Command::Submit { actor: A.into(), submissions })
}

#[test]
fn stored_tables_and_log_entries_keep_their_meaning() {
    let (mut fresh, command) = scenario();
    let (rows, entry) = STORED.trim().rsplit_once('\n').unwrap();
    let unhex = |text: &str| hex::decode(text).unwrap();
    let rows = rows.lines().map(|line| line.split_once(' ').unwrap());
    let mut stored = fresh.clone();
    stored.tables = rows.map(|(key, row)| (unhex(key), unhex(row))).collect();

    let from = Cursor::default;
    for question in [
        Query::Tree { under: FileId::ROOT, from: from() },
        Query::Trash { under: FileId::ROOT, from: from() },
        Query::Conflicts { under: FileId::ROOT, from: from() },
        Query::Reservations { from: from() },
        Query::Members { from: from() },
        Query::Users { from: from() },
        Query::Invitations { from: from() },
        Query::WarmOrders { from: from() },
        Query::Unarchived { from: from() },
        Query::Audit { after: 0 },
        Query::Knows(position(&fresh.tables)),
        Query::Totals,
    ] {
        let mut expected = fresh.ask(HUB, question.clone());
        // That release kept no stamps.
        if let Ok(Answer::Files(page)) = &mut expected {
            page.items.iter_mut().for_each(|it| it.entry.changed = None);
        }
        // It counted reservations from one.
        if let Ok(Answer::Reservations(page)) = &mut expected {
            page.items[0].id = ReservationId(1);
        }
        assert_eq!(stored.ask(HUB, question), expected);
    }
    assert_eq!(stored.notices(A), fresh.notices(A));
    let index = position(&stored.tables).index + 1;
    rushes_editions::replay(Rules::First, &mut stored.tables, index, fresh.now, &[unhex(entry)])
        .unwrap();
    fresh.run(command);
    let conflicts = stored.paths(HUB, |from| Query::Conflicts { under: FileId::ROOT, from });
    assert_eq!(conflicts, ["/film/Stra\u{df}e"]);
    assert_eq!(position(&stored.tables), position(&fresh.tables));
}
