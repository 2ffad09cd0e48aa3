use crate::support::*;

#[test]
fn n1_n2_case_and_composition_make_no_new_name() {
    let mut studio = Studio::new();
    let first = studio.create(A, studio.project, "Caf\u{e9}", 1);
    let renamed = studio.commit(A, rename_of(&first, studio.project, "CAF\u{c9}"));
    let decomposed = studio.creation(studio.project, "cafe\u{301}", 2);
    assert_eq!(studio.conflict(B, decomposed).name, renamed.name);
    assert_eq!(studio.names(A, studio.project), ["CAF\u{c9}"]);
}

#[test]
fn n1_names_that_are_not_utf8_differ_by_every_byte() {
    let mut studio = Studio::new();
    for shift_jis in [b"\x83A", b"\x83a"] {
        let at = Place { folder: studio.project, name: Name::new(*shift_jis).unwrap() };
        let creation = Put { at, ..studio.creation(studio.project, "f", 1) };
        studio.commit(A, creation);
    }
    assert_eq!(studio.totals().files, 2);
}

#[test]
fn n3_names_are_checked_and_stay_text() {
    for bad in ["", ".", "..", "a/b", "a\0"] {
        assert_eq!(Name::new(bad), Err(NameError::Invalid));
        let sent = rushes_format::codec::encode(&ByteBuf::from(bad));
        assert!(rushes_format::codec::decode::<Name>(&sent).is_err());
    }
    assert_eq!(Name::new([b'x'; 256]), Err(NameError::TooLong));
    assert_eq!(name("a\n\u{1b}[2J").to_string(), "a\\n\\u{1b}[2J");
    let noted = name(&format!("{}.exr", "\u{1f3ac}".repeat(62))).with_note("a/b");
    assert!(noted.as_bytes().len() <= 255);
    assert!(str::from_utf8(noted.as_bytes()).unwrap().ends_with("\u{1f3ac} (a_b).exr"));
}

#[test]
fn n5_large_folders_are_listed_in_pages() {
    let mut studio = Studio::new();
    let names: Vec<_> = (0..9000).map(|number| format!("{number:05}")).collect();
    for folder in [studio.project, FileId::ROOT] {
        for chunk in names.chunks(limits::MAX_SUBMISSIONS) {
            let saves: Vec<_> = chunk.iter().map(|name| studio.creation(folder, name, 1)).collect();
            let batch: Vec<_> = saves.into_iter().map(|save| studio.submission(save)).collect();
            studio.submit(A, &batch);
        }
        assert_eq!(studio.names(B, folder)[..names.len()], names);
    }
    let tree = studio.paths(B, |from| Query::Tree { under: FileId::ROOT, from });
    assert_eq!((tree.len(), studio.totals().files), (18_001, 18_000));
}

#[test]
fn the_feed_shows_a_move_in_both_folders_by_its_final_state_and_then_turn_by_turn() {
    let (mut studio, file) = with_file();
    let folder = studio.folder(A, studio.project, "d");
    let changes = [save_of(&file, 2).into(), rename_of(&file, folder.id, "g")];
    let batch = changes.map(|change: Change| studio.submission(change));
    studio.submit(A, &batch);
    let expected = [
        Update::Absent { folder: studio.project, file: file.id },
        Update::Present(Box::new(studio.file(file.id).entry)),
    ];
    let news: Vec<_> = studio.events.into_iter().map(|event| event.news).collect();
    let [files @ .., News::Turn(0, Update::Present(saved)), left, arrived] = &news[..] else {
        panic!("{news:?}")
    };
    assert_eq!(files, expected.clone().map(News::File));
    assert_eq!((saved.id, saved.place(), saved.version), (file.id, file.place(), 2));
    assert_eq!([left.clone(), arrived.clone()], expected.map(|it| News::Turn(1, it)));
}

#[test]
fn o27_a_deletion_that_an_earlier_release_recorded_is_no_news_to_its_author() {
    for author in [A, B] {
        let mut studio = Studio::new();
        let v1 = studio.create(A, studio.project, "f", 1);
        studio.commit(A, delete_of(&v1));
        // The row of an emptied name once held only its file.
        let row = studio.tables.iter_mut().find(|(key, _)| key[0] == b'd').unwrap().1;
        *row = rushes_format::codec::encode(&v1.id);
        let refill = Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 2) };
        let verdict = studio.attempt(author, refill).unwrap();
        assert_eq!(matches!(verdict, Verdict::Committed { .. }), author == A);
    }
}
