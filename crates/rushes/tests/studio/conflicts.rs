//! Two people change one thing. Nothing is lost, and nothing is overwritten without a word.

use std::fs;

use crate::support::*;

fn pair() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    (studio, a, b)
}

fn save_all(workstation: &Workstation, content: &str) {
    for (style, file) in by_style("p") {
        style.save(&workstation.path(file), content.as_bytes()).unwrap();
    }
}

fn save_all_outdated(workstation: &Workstation, content: &str) {
    for (style, file) in by_style("p") {
        save_outdated(style, |style| style.save(&workstation.path(&file), content.as_bytes()));
    }
}

fn assert_all_conflict(a: &Workstation, b: &Workstation, current: &str, side: &str) {
    converge(a, b);
    by_style("p").for_each(|(_, file)| assert_conflict(&[a, b], &file, current, &[side]));
}

/// Runs both changes offline, and lets `first`'s reach the hub first.
fn apart(studio: &Studio, first: &Workstation, second: &Workstation, changes: impl FnOnce()) {
    studio.cut(&[&first.name, &second.name]).unwrap();
    [first, second].iter().for_each(|it| it.wait_for_status("online", false));
    changes();
    for workstation in [first, second] {
        studio.go_online(workstation);
        workstation.sync();
    }
    first.sync();
}

#[test]
fn c1_two_offline_saves_from_one_base_are_a_version_and_a_conflict() {
    let (studio, a, b) = pair();
    apart(&studio, &b, &a, || {
        save_all(&a, "ann's");
        save_all(&b, "bob's, longer");
    });
    assert_all_conflict(&a, &b, "bob's, longer", "ann's");
    assert_eq!(a.status()["conflicts"], SaveStyle::ALL.len());
    assert_told(&a, "has a conflict");
    let side = a.conflicts()[0]["sides"][0].clone();
    assert_eq!((&side["user"], &side["workstation"]), (&json!(a.user), &json!(a.name)));
}

#[test]
fn c1_c13_a_save_in_any_style_conflicts_with_one_in_any_other() {
    let (studio, a, b) = Studio::pair();
    let pairs = || {
        let with =
            |first| by_style(&format!("{first:?}")).map(|it| (first, it)).collect::<Vec<_>>();
        SaveStyle::ALL.into_iter().flat_map(with)
    };
    share(&a, &b, pairs().map(|(_, (_, file))| file));
    apart(&studio, &b, &a, || {
        for (first, (second, file)) in pairs() {
            first.save(&b.path(&file), b"bob").unwrap();
            second.save(&a.path(&file), b"ann").unwrap();
        }
    });
    pairs().for_each(|(_, (_, file))| assert_conflict(&[&a, &b], &file, "bob", &["ann"]));
}

#[test]
fn a_side_shows_beside_its_file_under_its_authors_name_and_time_and_in_status() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut.edl"]);
    apart(&studio, &b, &a, || [&a, &b].iter().for_each(|it| it.write("p/cut.edl", &it.name)));
    let time = a.conflicts()[0]["sides"][0]["time"].as_str().unwrap()[..19].replace(':', ".");
    let side = format!("cut (conflict, {}, {}).edl", a.user, time.replace('T', " "));
    for workstation in [&a, &b] {
        assert_eq!(names_in(workstation.path("p")), [side.as_str(), "cut.edl"]);
        let side = workstation.path("p").join(&side);
        assert!(fs::metadata(&side).unwrap().permissions().readonly());
        assert_eq!(
            [errno(fs::write(&side, "x")), errno(fs::remove_file(&side))],
            [libc::EACCES; 2]
        );
        assert!(workstation.rushes(&["status"]).contains("cut.edl has a conflict"));
    }
}

#[test]
fn c1_two_online_saves_at_once_never_overwrite_each_other() {
    let (studio, a, b) = pair();
    for (style, file) in by_style("p") {
        let saves = [(&a, "ann"), (&b, "bob")].map(|(workstation, who)| {
            let (mut editor, path) = (studio.program(), workstation.path(&file));
            editor.read(&path).unwrap();
            // The other's save may arrive before this one has opened the file.
            move || match editor.save(&path, who, style) {
                Err(error) if style == SaveStyle::InPlace => {
                    assert_eq!(error.raw_os_error(), Some(libc::ESTALE));
                    editor.save(&path, who, SaveStyle::Truncate).unwrap()
                }
                saved => saved.unwrap(),
            }
        });
        std::thread::scope(|scope| saves.into_iter().for_each(|save| drop(scope.spawn(save))));
        converge(&a, &b);
        let current = a.text(&file);
        assert_conflict(
            &[&a, &b],
            &file,
            &current,
            &[if current == "ann" { "bob" } else { "ann" }],
        );
    }
}

/// An editor on A loads every file, B saves them, and the editor saves after `meanwhile`, which
/// may leave it outdated.
fn load_then_save(
    is_outdated: bool,
    meanwhile: impl Fn(&mut Program, &str),
) -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = pair();
    let mut editor = studio.program();
    by_style("p").for_each(|(_, file)| drop(editor.read(a.path(file)).unwrap()));
    save_all(&b, "bob");
    sync(&b, &a);
    for (style, file) in by_style("p") {
        meanwhile(&mut editor, a.path(&file).to_str().unwrap());
        let mut save = |style| editor.save(a.path(&file), "ann", style);
        if is_outdated { save_outdated(style, save) } else { save(style).unwrap() }
    }
    (studio, a, b)
}

#[test]
fn c2_a_program_saves_on_the_version_that_it_loaded() {
    let (_studio, a, b) =
        load_then_save(true, |_, path| assert_eq!(fs::metadata(path).unwrap().len(), 3));
    assert_all_conflict(&a, &b, "bob", "ann");
}

#[test]
fn c2_opening_to_read_and_write_is_not_reading() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/blind/f", "p/reads/f"]);
    let mut editor = studio.program();
    for (file, reads) in [("p/blind/f", false), ("p/reads/f", true)] {
        editor.read(a.path(file)).unwrap();
        b.write(file, "bob's");
        sync(&b, &a);
        let handle = editor.open(a.path(file), libc::O_RDWR).unwrap();
        if reads {
            editor.read_at(handle, 0, 5).unwrap();
        }
        let refusal = editor.write_at(handle, 0, "ann").err().and_then(|it| it.raw_os_error());
        assert_eq!(refusal, (!reads).then_some(libc::ESTALE));
        editor.close(handle).unwrap();
    }
    converge(&a, &b);
    assert_eq!(story(&b, "p/blind/f"), ["v1", "bob's"]);
    assert_eq!(story(&b, "p/reads/f"), ["v1", "bob's", "ann's"]);
}

#[test]
fn c3_reads_by_other_processes_and_by_children_do_not_count() {
    let (_studio, a, b) = load_then_save(true, |editor, path| {
        assert_eq!(fs::read(path).unwrap(), b"bob");
        assert_eq!(editor.run(&["cat", path]).unwrap(), b"bob");
    });
    assert_all_conflict(&a, &b, "bob", "ann");
}

#[test]
fn c4_a_program_that_loads_again_makes_a_new_version() {
    let (_studio, a, b) =
        load_then_save(false, |editor, path| assert_eq!(editor.read(path).unwrap(), b"bob"));
    sync(&a, &b);
    by_style("p").for_each(|(_, file)| assert_eq!(story(&b, &file), ["v1", "bob", "ann"]));
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c5_a_copy_taken_before_a_restart_conflicts_despite_a_thumbnailer() {
    let (studio, a, b) = Studio::pair();
    b.write("p/f", "v1");
    sync(&b, &a);
    let home = studio.scratch().join("w");
    a.shell(&format!("cp p/f {0}; echo -n +ann >> {0}", home.display()));
    b.write("p/f", "bob");
    b.sync();
    studio.crash_and_restart(&a.name);
    assert_eq!(studio.program_named("tumblerd").read(a.path("p/f")).unwrap(), b"bob");
    a.shell(&format!("cp {} p/f", home.display()));
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["v1+ann"]);
}

#[test]
fn c6_programs_in_turn_and_a_script_with_its_children_never_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (path, mut script) = (a.path("p/f"), studio.program());
    script.read(&path).unwrap();
    for style in SaveStyle::ALL {
        script.run(&["sed", "-i", "s/.*/child/", path.to_str().unwrap()]).unwrap();
        script.save(&path, "script", style).unwrap();
    }
    SaveStyle::ALL.iter().for_each(|style| studio.program().save(&path, "next", *style).unwrap());
    a.shell("for i in 1 2 3 4 5; do echo $i > p/f; echo more >> p/f; sed -i s/o/0/ p/f; done");
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(b.text("p/f"), "5\nm0re\n");
    assert_eq!(b.history("p/f").len(), 1 + 3 * SaveStyle::ALL.len() + 15);
}

#[test]
fn c6_two_open_programs_that_take_turns_never_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (mut editors, mut saved) = ([studio.program(), studio.program()], vec!["v1".to_owned()]);
    // Offline, each save is based on one that is still queued.
    for change_link in [Studio::go_offline, Studio::go_online] {
        change_link(&studio, &a);
        for style in SaveStyle::ALL {
            for editor in &mut editors {
                assert_eq!(editor.read(a.path("p/f")).unwrap(), saved.last().unwrap().as_bytes());
                saved.push(format!("v{}", saved.len() + 1));
                editor.save(a.path("p/f"), saved.last().unwrap(), style).unwrap();
            }
        }
    }
    sync(&a, &b);
    assert_eq!(story(&b, "p/f"), saved);
}

#[test]
fn c7_a_shell_saves_on_what_its_user_last_read() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cat/f", "p/true/f"]);
    let (there, rushes) = (b.mount.display(), RUSHES);
    a.shell(&format!(
        "for look in cat true; do f=p/$look/f
           echo -n ann > $f; {rushes} sync .; {rushes} sync {there}
           cat {there}/$f; echo -n bob > {there}/$f; {rushes} sync {there}; {rushes} sync .
           $look $f; echo -n again > $f
         done"
    ));
    converge(&a, &b);
    assert_eq!(story(&b, "p/cat/f"), ["v1", "ann", "bob", "again"]);
    assert_conflict(&[&a, &b], "p/true/f", "bob", &["again"]);
}

#[test]
fn c8_a_stranger_and_an_append_are_based_on_what_they_open() {
    let (_studio, a, b) = Studio::pair();
    for content in ["v1", "v2"] {
        by_style("p").for_each(|(_, file)| a.write(file, content));
        sync(&a, &b);
        by_style("p").for_each(|(_, file)| _ = fs::metadata(b.path(file)).unwrap());
    }
    save_all(&b, "bob");
    sync(&b, &a);
    for (_, file) in by_style("p") {
        a.shell(&format!("echo -n +ann >> {file}"));
        a.sync();
        assert_eq!(story(&a, &file), ["v1", "v2", "bob", "bob+ann"]);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c8_a_save_that_lands_while_a_stranger_or_an_appender_has_the_file_open_is_not_replaced() {
    let (studio, a, b) = Studio::pair();
    // The other styles never open the file itself.
    let opens = |style| !matches!(style, SaveStyle::RenameOver | SaveStyle::RenameAwayAndOnto);
    let files = || by_style("p").filter(|(style, _)| opens(*style));
    let all = || files().map(|(_, file)| file).chain(["p/log/f".into()]);
    all().for_each(|file| b.write(file, "v1"));
    sync(&b, &a);
    let begin = |(style, file)| SlowSave::begun(studio.program(), &a.path(file), "v1+ann", style);
    let saves: Vec<_> = files().map(begin).collect();
    let mut appender = studio.program();
    let log = appender.open(a.path("p/log/f"), libc::O_WRONLY | libc::O_APPEND).unwrap();
    all().for_each(|file| b.write(file, "bob"));
    sync(&b, &a);
    saves.into_iter().for_each(|save| save.finish().unwrap());
    appender.write(log, "+ann").unwrap();
    appender.close(log).unwrap();
    converge(&a, &b);
    all().for_each(|file| assert_conflict(&[&a, &b], &file, "bob", &["v1+ann"]));
}

#[test]
fn c9_five_outdated_offline_saves_are_one_conflict_that_keeps_them_all() {
    let (studio, a, b) = pair();
    studio.go_offline(&a);
    save_all(&b, "bob");
    b.sync();
    ["1", "2", "3", "4", "5"].iter().for_each(|content| save_all(&a, content));
    studio.go_online(&a);
    assert_all_conflict(&a, &b, "bob", "5");
    for (_, file) in by_style("p") {
        assert_eq!(
            story(&b, &file),
            ["v1", "bob", "side:1", "side:2", "side:3", "side:4", "side:5"]
        );
    }
}

#[test]
fn c10_a_conflicted_file_refuses_every_change_before_it_is_made() {
    let studio = Studio::with_offices(&[("soho", 2), ("leith", 1)]);
    let [a, b, bystander] = ["soho-1", "leith-1", "soho-2"].map(|name| studio.workstation(name));
    share(&a, &b, ["p/f"]);
    b.write("p/f", "bob");
    sync(&b, &a);
    a.write("p/f", "ann");
    converge(&a, &b);
    bystander.sync();
    for workstation in [&a, &b, &bystander] {
        let path = workstation.path("p/f");
        for style in SaveStyle::ALL {
            assert_eq!(errno(style.save(&path, b"x")), libc::EBUSY, "{style:?}");
        }
        assert_eq!(errno(fs::File::options().append(true).open(&path)), libc::EBUSY);
        assert_eq!(nix::unistd::truncate(&path, 0), Err(nix::errno::Errno::EBUSY));
        assert_eq!(errno(fs::rename(&path, workstation.path("p/g"))), libc::EBUSY);
        assert_eq!(errno(fs::remove_file(&path)), libc::EBUSY);
        assert_eq!(workstation.text("p/f"), "bob");
        let side = workstation.conflicts()[0]["sides"][0]["file"].as_str().unwrap().to_owned();
        assert_eq!(errno(fs::write(side, "x")), libc::EACCES);
        workstation.shell(&format!("rm p/.f.tmp p/f@; cp p/f p/{}", workstation.name));
        assert_told(workstation, "open conflict");
    }
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
    assert_eq!(b.text(format!("p/{}", a.name)), "bob");
}

#[test]
fn c10_saves_that_were_queued_open_or_begun_join_the_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/queued/f", "p/open/f", "p/unlinked/f", "p/renamed/f"]);
    let make_conflict = |file: &str| {
        let mut stale = studio.program();
        stale.read(b.path(file)).unwrap();
        b.write(file, "bob");
        stale.save(b.path(file), "stale", SaveStyle::Truncate).unwrap();
        b.sync();
    };
    let mut editor = studio.program();
    let handle = editor.open(a.path("p/open/f"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    make_conflict("p/open/f");
    a.sync();
    editor.write(handle, "ann").unwrap();
    editor.close(handle).unwrap();

    // Offline, A's first steps succeed however long the conflicts take to make.
    studio.go_offline(&a);
    ["p/queued/f", "p/unlinked/f", "p/renamed/f"].into_iter().for_each(make_conflict);
    a.write("p/queued/f", "ann");
    SaveStyle::UnlinkAndCreate.save(&a.path("p/unlinked/f"), b"ann").unwrap();
    SaveStyle::RenameAwayAndOnto.save(&a.path("p/renamed/f"), b"ann").unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    for file in ["p/queued/f", "p/open/f", "p/unlinked/f", "p/renamed/f"] {
        assert_conflict(&[&a, &b], file, "bob", &["stale", "ann"]);
    }
}

#[test]
fn c11_an_edit_survives_a_delete_in_either_order() {
    let (studio, a, b) = Studio::pair();
    for (project, first, second) in [("edit-first", &a, &b), ("delete-first", &b, &a)] {
        share_by_style(&a, &b, project);
        apart(&studio, first, second, || {
            for (style, file) in by_style(project) {
                style.save(&a.path(&file), b"ann").unwrap();
                fs::remove_file(b.path(file)).unwrap();
            }
        });
        by_style(project).for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "ann", &[]));
    }
}

#[test]
fn c11_a_program_that_loaded_a_file_contests_a_deletion_that_its_workstation_knows_of() {
    let (_studio, a, b) = Studio::pair();
    share_by_style(&b, &a, "p");
    by_style("p").for_each(|(_, file)| fs::remove_file(b.path(file)).unwrap());
    sync(&b, &a);
    save_all(&a, "ann");
    converge(&a, &b);
    by_style("p").for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "ann", &[]));
}

#[test]
fn c12_work_in_a_deleted_folder_survives_and_both_people_are_told() {
    for delete_first in [true, false] {
        let (studio, a, b) = Studio::pair();
        share(&a, &b, ["p/added/deep/old", "p/edited/deep/f"]);
        share_by_style(&a, &b, "p/styles");
        let (first, second) = if delete_first { (&a, &b) } else { (&b, &a) };
        apart(&studio, first, second, || {
            a.shell("rm -r p/added p/edited p/styles");
            by_style("p/styles").for_each(|(style, it)| style.save(&b.path(it), b"bob").unwrap());
            b.shell("echo -n bob > p/added/deep/new; echo -n bob > p/edited/deep/f");
        });
        for workstation in [&a, &b] {
            assert_eq!(names_in(workstation.path("p/added/deep")), ["new"]);
            assert_eq!(workstation.shell("cat p/added/deep/new p/edited/deep/f"), "bobbob");
            by_style("p/styles").for_each(|(_, file)| assert_eq!(workstation.text(file), "bob"));
            assert_told(workstation, "so it was kept");
        }
    }
}

#[test]
fn c13_a_rename_and_an_edit_both_apply() {
    let (studio, a, b) = Studio::pair();
    for (project, first, second) in [("rename-first", &a, &b), ("edit-first", &b, &a)] {
        share_by_style(&a, &b, project);
        apart(&studio, first, second, || {
            for (style, file) in by_style(project) {
                style.save(&b.path(&file), b"bob").unwrap();
                a.shell(&format!("mv {file} {file}.new; mv {0} {0}-moved", folder_of(&file)));
            }
        });
        for (_, file) in by_style(project) {
            let moved = format!("{}-moved/f.txt.new", folder_of(&file));
            assert_eq!([a.text(&moved), b.text(&moved)], ["bob", "bob"]);
            assert!(!b.path(folder_of(&file)).exists());
        }
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c14_new_files_of_one_name_conflict_and_new_folders_merge() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/seed"]);
    apart(&studio, &b, &a, || {
        for (workstation, who) in [(&a, "ann"), (&b, "bob")] {
            workstation.write(format!("p/shots/deep/{who}"), who);
            for (style, file) in by_style("p") {
                fs::create_dir(workstation.path(folder_of(&file))).unwrap();
                style.save(&workstation.path(file), who.as_bytes()).unwrap();
            }
        }
    });
    assert_all_conflict(&a, &b, "bob", "ann");
    for workstation in [&a, &b] {
        assert_eq!(workstation.shell("cat p/shots/deep/*"), "annbob");
    }
}

#[test]
fn c15_of_two_clashing_moves_one_applies_and_the_losers_saves_land() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/x/in-x", "p/y/in-y", "p/f"]);
    apart(&studio, &a, &b, || {
        a.shell("mv p/x p/y/; mv p/f p/anns");
        b.shell("mv p/y p/x/; mv p/f p/bobs; echo -n bob > p/x/y/new; echo -n bob > p/bobs");
    });
    for workstation in [&a, &b] {
        let files = workstation.shell("find p -type f | sort | xargs grep ''");
        assert_eq!(files, "p/anns:bob\np/y/in-y:v1\np/y/new:bob\np/y/x/in-x:v1\n");
    }
    for moved in ["/p/y", "/p/anns"] {
        let report = format!("{moved} was not moved");
        wait_until(&report, || b.rushes(&["status"]).contains(&report));
    }
    for style in SaveStyle::ALL {
        style.save(&b.path("p/anns"), format!("{style:?}").as_bytes()).unwrap();
        sync(&b, &a);
        assert_eq!(a.text("p/anns"), format!("{style:?}"));
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c16_going_back_to_the_old_content_does_not_make_the_old_base_current() {
    let (_studio, a, b) = pair();
    let time_of = |(_, file)| fs::metadata(b.path(file)).unwrap().modified().unwrap();
    let times: Vec<_> = by_style("p").map(time_of).collect();
    save_all(&b, "v2");
    save_all(&b, "v1");
    for ((_, file), time) in by_style("p").zip(times) {
        fs::File::open(b.path(file)).unwrap().set_modified(time).unwrap();
    }
    sync(&b, &a);
    save_all_outdated(&a, "ann");
    assert_all_conflict(&a, &b, "v1", "ann");
}

#[test]
fn c16_restoring_the_old_version_does_not_make_the_old_base_current() {
    let (_studio, a, b) = pair();
    save_all(&b, "v2");
    b.sync();
    by_style("p").for_each(|(_, file)| _ = b.rushes(&["restore", &file, "--version", "1"]));
    sync(&b, &a);
    save_all_outdated(&a, "ann");
    assert_all_conflict(&a, &b, "v1", "ann");
}

#[test]
fn c17_of_two_resolves_at_once_one_decides_and_every_side_stays_in_history() {
    let (_studio, a, b) = pair();
    save_all(&b, "bob");
    sync(&b, &a);
    save_all_outdated(&a, "ann");
    converge(&a, &b);
    for (_, file) in by_style("p") {
        let resolves = [(&a, "mine"), (&b, "current")].map(|(workstation, keep)| {
            let mut resolve = rushes(&["resolve", &file, "--keep", keep]);
            resolve.current_dir(&workstation.mount).spawn().unwrap()
        });
        let [by_ann, by_bob] = resolves.map(|mut resolve| resolve.wait().unwrap().success());
        converge(&a, &b);
        assert!(by_ann != by_bob, "exactly one must be told that it decided");
        let kept = if by_ann { "ann" } else { "bob" };
        assert_eq!([a.text(&file), b.text(&file)], [kept, kept]);
        assert_eq!(story(&b, &file)[..3], ["v1", "bob", "side:ann"]);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c17_a_side_that_its_resolver_never_saw_is_not_resolved() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (mut late, mut stale) = (studio.program(), studio.program());
    let handle = late.open(a.path("p/f"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    stale.read(b.path("p/f")).unwrap();
    b.write("p/f", "bob");
    stale.save(b.path("p/f"), "stale", SaveStyle::Truncate).unwrap();
    b.sync();
    late.write(handle, "late").unwrap();
    studio.go_offline(&a);
    late.close(handle).unwrap();
    b.rushes(&["resolve", "p/f", "--keep", "mine"]);
    studio.go_online(&a);
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "stale", &["late"]);
}

#[test]
fn c18_what_was_made_and_deleted_offline_stays_deleted_and_is_in_the_trash() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/seed"]);
    studio.go_offline(&a);
    a.shell("mkdir p/old; echo -n kept > p/old/f; mv p/old p/older; rm -r p/older");
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!([names_in(a.path("p")), names_in(b.path("p"))], [["seed"], ["seed"]]);
    let trash = b.json(&["trash", "p"]);
    let file = trash.as_array().unwrap().iter().find(|item| item["folder"] == false).unwrap();
    assert_eq!(file["path"].as_str(), b.path("p/older/f").to_str());
    assert_eq!(fs::read(file["file"].as_str().unwrap()).unwrap(), b"kept");
}
