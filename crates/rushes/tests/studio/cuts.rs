//! Pinning and warming only the frames that a timeline uses.

use std::fs;
use std::ops::Range;

use rushes_lab::load::cut::{Format, Shot, timeline};

use crate::support::*;

const FRAME_COUNT: u32 = 750;

fn renders_offline_from_a_part(format: Format, written_as: &str) {
    renders_offline_with(format, written_as, &[]);
}

fn renders_offline_with(format: Format, written_as: &str, options: &[&str]) {
    let (studio, desk, author) = Studio::pair();
    let folder = "film/Día 1";
    format.make(&author.path(folder), "384x216", FRAME_COUNT, 1).unwrap();
    let shots = [149..163, 300..311, 555..556, 740..750].map(|frames| Shot { format, frames });
    author.write("film/edit/cut.otio", timeline(&shots, written_as, FRAME_COUNT));
    sync(&author, &desk);
    desk.rushes(&[&["pin", "--cut", "film/edit/cut.otio"], options].concat());
    let whole_bytes = fs::metadata(author.path(folder).join(format.file_name())).unwrap().len();
    let kept_bytes = desk.status()["cache_bytes"].as_u64().unwrap();
    assert!(kept_bytes < whole_bytes / 2, "{kept_bytes} of {whole_bytes}");

    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    wait_for_state(&desk, "pins", "ready, ");
    for shot in shots {
        let [here, there] = [&desk, &author].map(|it| shot.render(&it.path(folder)).unwrap());
        assert_eq!(here, there, "{:?}", shot.frames);
    }
}

#[track_caller]
fn wait_for_state(desk: &Workstation, list: &str, state: &str) {
    wait_until(state, || {
        desk.status()[list][0]["state"].as_str().is_some_and(|it| it.starts_with(state))
    });
}

#[test]
fn prores_cut_on_a_mac_renders_offline() {
    renders_offline_from_a_part(Format::Prores, "file:///Volumes/Rushes/film/Di%CC%81a%201/");
}

#[test]
fn h264_cut_on_windows_renders_offline() {
    renders_offline_from_a_part(Format::H264, r"R:\FILM\día 1\");
}

#[test]
fn dnxhr_cut_on_a_share_of_its_project_renders_offline() {
    renders_offline_with(
        Format::Dnxhr,
        r"\\gateway\show\Día 1\",
        &["--map", r"\\gateway\show=film"],
    );
}

#[test]
fn op_atom_renders_offline() {
    renders_offline_from_a_part(Format::Atom, "file://localhost/R%3a/film/D%c3%ada%201/");
}

#[test]
fn mpeg2_named_from_its_timeline_renders_offline() {
    renders_offline_from_a_part(Format::Mpeg2, "../Día 1/");
}

fn frame(number: u32) -> String {
    format!("film/plates/v1/a.{}.exr", 1000 + number)
}

fn write_frames(author: &Workstation, numbers: impl Iterator<Item = u32>) {
    numbers.for_each(|it| author.write(frame(it), random_bytes(it.into(), 200 * KIB)));
}

fn readable_frames(desk: &Workstation) -> Vec<u32> {
    let is_right = |it: &u32| {
        fs::read(desk.path(frame(*it))).ok() == Some(random_bytes((*it).into(), 200 * KIB))
    };
    (0..40).filter(is_right).collect()
}

const PLATE: &str = "plates/v1/a.[1000-1039].exr";

fn xml(clips: &[(&str, Range<u32>)]) -> String {
    let items = String::from_iter(clips.iter().map(|(path, Range { start, end })| {
        format!(
            "<track><clipitem><start>0</start><end>{}</end><in>{start}</in><out>{end}</out>
            <file><pathurl>file:///mnt/film/{path}</pathurl><duration>40</duration></file>
            </clipitem></track>",
            end - start
        )
    }));
    format!(
        "<xmeml><sequence><rate><timebase>24</timebase><ntsc>TRUE</ntsc></rate>
        <media><video>{items}</video></media></sequence></xmeml>"
    )
}

#[test]
fn a_pinned_cut_follows_its_saves_across_a_restart_and_outlasts_a_broken_one() {
    let (studio, desk, author) = Studio::pair();
    write_frames(&author, 0..40);
    author.write("film/cut.xml", xml(&[(PLATE, 1..4)]));
    sync(&author, &desk);
    assert_eq!(desk.json(&["pin", "--cut", "film/cut.xml", "--handles", "2f"])["files"], 7);
    studio.crash_and_restart(&desk.name);

    author.write("film/new", xml(&[("plates/latest/a.1000.exr", 20..22)]));
    author.shell("cd film; ln -s v1 plates/latest; mv new cut.xml");
    sync(&author, &desk);
    wait_for_state(&desk, "pins", "ready, ");
    author.write("film/cut.xml", "<xmeml><seq");
    sync(&author, &desk);
    wait_for_state(&desk, "pins", "it is not valid XML");
    studio.go_offline(&desk);
    assert_eq!(readable_frames(&desk), Vec::from_iter((0..6).chain(18..24)));

    desk.read("film/cut.xml");
    desk.write("film/cut.xml", xml(&[(PLATE, 20..21)]));
    wait_for_state(&desk, "pins", "ready, ");
    desk.rushes(&["unpin", "--cut", "film/cut.xml"]);
    studio.crash_and_restart(&desk.name);
    assert_eq!(desk.status()["pins"], json!([]));
}

#[test]
fn missing_media_fails_having_done_the_rest_and_is_fetched_when_it_comes() {
    let (studio, desk, author) = Studio::pair();
    write_frames(&author, (0..40).filter(|it| *it != 6));
    author.write("film/music.wav", random_bytes(50, 2 * MIB));
    author.write("film/broken.mov", random_bytes(51, 2 * MIB));
    author.write("film/late.mov", "not the one that is meant");
    let clips = [(PLATE, 5..8), ("day2/late.mov", 0..9), ("music.wav", 3..4), ("broken.mov", 3..4)];
    author.write("film/cut.xml", xml(&clips));
    sync(&author, &desk);
    for (verb, path) in [("pin", "film/music.wav"), ("warm", "film")] {
        assert!(desk.rushes_fails(&[verb, "--cut", path]).contains("not a timeline"));
    }
    assert_eq!([&desk.status()["pins"], &desk.status()["warming"]], [&json!([]); 2]);
    let error = desk.rushes_fails(&["pin", "--cut", "film/cut.xml"]);
    assert!(error.contains("frame 1006 of") && error.contains("day2/late.mov"), "{error}");

    studio.go_offline(&desk);
    assert_eq!(readable_frames(&desk), [5, 7]);
    assert!(desk.read("film/music.wav") == random_bytes(50, 2 * MIB));
    assert!(desk.read("film/broken.mov") == random_bytes(51, 2 * MIB));
    studio.go_online(&desk);
    desk.sync();
    write_frames(&author, 6..7);
    author.write("film/day2/late.mov", random_bytes(52, MIB));
    sync(&author, &desk);
    wait_for_state(&desk, "pins", "ready, ");
    studio.go_offline(&desk);
    assert_eq!(readable_frames(&desk), [5, 6, 7]);
    assert!(desk.read("film/day2/late.mov") == random_bytes(52, MIB));
}

#[test]
fn a_namesake_does_not_stand_in_for_media_whose_path_is_exact() {
    let (_studio, desk, author) = Studio::pair();
    author.write(format!("film/{}", Format::Prores.file_name()), "not the one that is meant");
    let shots = [Shot { format: Format::Prores, frames: 0..9 }];
    let unseen_project = format!("{}/", desk.path("secret").display());
    for (cut, folder) in [("film/edit/1.otio", "../day2/"), ("film/edit/2.otio", &unseen_project)] {
        author.write(cut, timeline(&shots, folder, FRAME_COUNT));
        sync(&author, &desk);
        let error = desk.rushes_fails(&["pin", "--cut", cut]);
        assert!(error.contains(folder), "{error}");
    }
}

#[test]
fn a_warmed_cut_plays_with_the_uplink_down_on_a_desk_that_never_listed_it() {
    let studio = Studio::with_offices(&[("soho", 2), ("leith", 1)]);
    let [asker, desk, author] =
        ["soho-1", "soho-2", "leith-1"].map(|name| studio.workstation(name));
    write_frames(&author, 0..40);
    author.write("film/edit/cut.xml", xml(&[(PLATE, 20..22)]));
    author.sync();
    asker.rushes(&["warm", "--cut", "film/edit/cut.xml", "--handles", "250ms"]);
    // Nothing tells when a desk has its listings.
    wait_until("the other desk plays it", || {
        studio.heal(&["soho"]).unwrap();
        desk.wait_for_status("online", true);
        desk.sync();
        studio.cut(&["soho"]).unwrap();
        desk.wait_for_status("online", false);
        readable_frames(&desk) == Vec::from_iter(14..28)
    });
}

/// Saves a small file for each number, which takes the place of the `*`.
fn write_numbered(desk: &Workstation, pattern: &str, numbers: Range<u32>) {
    for path in numbers.map(|it| format!("film/{}", pattern.replace('*', &it.to_string()))) {
        desk.write(&path, &path);
    }
}

fn without_lengths(xml: String) -> String {
    xml.replace("<duration>40</duration>", "")
}

/// How many files a pin of `timeline` takes, beside itself.
fn media_pinned(desk: &Workstation, timeline: String) -> u64 {
    desk.write("film/cut.xml", timeline);
    desk.json(&["pin", "--cut", "film/cut.xml"])["files"].as_u64().unwrap() - 1
}

/// As [`media_pinned`], for a cut that is refused for that `doubt` until it is accepted.
fn media_accepted(desk: &Workstation, timeline: String, doubt: &str) -> u64 {
    let error = refusal_of(desk, timeline);
    assert!(error.contains(doubt) && !error.contains("cannot be found"), "{error}");
    desk.json(&["pin", "--cut", "film/cut.xml", "--accept", "film"])["files"].as_u64().unwrap() - 1
}

fn refusal_of(desk: &Workstation, timeline: String) -> String {
    desk.write("film/cut.xml", timeline);
    desk.rushes_fails(&["pin", "--cut", "film/cut.xml"])
}

#[test]
fn d78_d91_a_sequence_is_found_from_its_first_frame_however_that_is_named() {
    let (_studio, desk, _) = Studio::pair();
    let names = ["sh010_*_v2.exr", "a.*.4k.dpx", "Take #3.*.exr", "t@2x.*.png", "a [1-2].*.exr"];
    for name in names.into_iter().chain(["50%d.*.exr", "a.*.sxr", "a_*.CR2", "cafe\u{301}.*.exr"]) {
        write_numbered(&desk, name, 1001..1011);
        for mark in ["1001", "####"] {
            let cut = xml(&[(&name.replace('*', mark).replace("e\u{301}", "é"), 0..6)]);
            assert_eq!(media_pinned(&desk, cut.clone()), 6, "{name} as {mark}");
            assert_eq!(media_pinned(&desk, without_lengths(cut)), 6, "{name} as {mark}");
        }
    }
}

#[test]
fn d92_a_spanned_clip_is_taken_with_all_its_parts() {
    let (_studio, desk, _) = Studio::pair();
    write_numbered(&desk, "A001_C001_00*.R3D", 1..4);
    write_numbered(&desk, "A001_C002_00*.R3D", 1..3);
    assert_eq!(media_pinned(&desk, xml(&[("A001_C001_001.R3D", 30..35)])), 3);
}

#[test]
fn t58_a_namesake_of_media_in_an_unknown_folder_is_not_called_ready() {
    let (_studio, desk, _) = Studio::pair();
    desk.write("film/A001.wav", "sound");
    let from = |folder| xml(&[("A001.wav", 0..9)]).replace("file:///mnt/film/", folder);
    desk.write("film/day1/A001.wav", "sound");
    for mount in ["/Volumes/X/", r"\\gateway\show\", r"R:\", "file://localhost/R%3a/"] {
        let cut = from(mount).replace("A001", "day1/A001");
        assert_eq!(media_accepted(&desk, cut, "may be another"), 1);
        assert!(refusal_of(&desk, from(mount)).contains("may be another"));
    }
    for folder in ["/Volumes/X/day2/", r"\\gateway\show\day2\", r"R:\secret\"] {
        for cut in [from(folder), from(folder).replace("A001", "day1/A001")] {
            let error = refusal_of(&desk, cut);
            assert!(error.contains(folder) && error.contains("may be another"), "{error}");
        }
    }
}

#[test]
fn t59_frames_that_a_render_has_not_reached_are_missing_and_stills_lack_none() {
    let (_studio, desk, _) = Studio::pair();
    for name in ["a.*.exr", "b_*.dpx", "IMG_*.jpg", "A*.wav"] {
        write_numbered(&desk, name, 1001..1006);
    }
    for name in ["a.1001.exr", "b_1001.dpx", "a.####.exr"] {
        for (frames, first) in [(2..9, "frame 1006 and 3"), (7..9, "frame 1008 and 1")] {
            let cut = xml(&[(name, frames)]);
            for error in [cut.clone(), without_lengths(cut)].map(|it| refusal_of(&desk, it)) {
                assert!(error.contains(first), "{error}");
            }
        }
    }
    write_numbered(&desk, "logo_v00*.png", 1..3);
    let others = xml(&[("IMG_1001.jpg", 9..30), ("A1001.wav", 0..30), ("logo_v001.png", 9..30)]);
    let error = refusal_of(&desk, without_lengths(others.clone()));
    assert_eq!(error.matches("(a still, or frames").count(), 2, "{error}");
    assert!(!error.contains("cannot be found") && !error.contains("A1001"), "{error}");
    assert_eq!(media_accepted(&desk, others.clone(), "a still, or frames"), 3);
    assert_eq!(media_pinned(&desk, without_lengths(others)), 3);
}

#[test]
fn d111_frames_are_found_whatever_their_numbers_and_whatever_the_clip_counts_from() {
    let (_studio, desk, _) = Studio::pair();
    write_numbered(&desk, "a_*.jpg", 1001..1041);
    let by_timecode = without_lengths(xml(&[("a_1001.jpg", 86_420..86_425)]));
    assert_eq!(media_accepted(&desk, by_timecode, "a still, or frames"), 40);
    write_numbered(&desk, "b.20270109*.dpx", 1001..1041);
    assert_eq!(media_pinned(&desk, xml(&[("b.202701091001.dpx", 0..40)])), 40);
    for number in -10_i32..30 {
        let sign = if number < 0 { "-" } else { "" };
        desk.write(format!("film/c.{sign}{:03}.exr", number.abs()), "frame");
        desk.write(format!("film/d.{number:04}.exr"), "frame");
    }
    for first in ["c.-010.exr", "d.-010.exr"] {
        assert_eq!(media_pinned(&desk, xml(&[(first, 0..40)])), 40, "{first}");
    }
    write_numbered(&desk, "plate*.exr", 1001..1041);
    desk.write("film/plate-0100.exr", "stray");
    assert_eq!(media_pinned(&desk, xml(&[("plate####.exr", 0..40)])), 40);
}

#[test]
fn d112_a_warmed_cut_falls_to_a_desk_that_can_see_its_media() {
    let studio = Studio::up(&Studio::spec(&[("soho", 7), ("leith", 1)]));
    let [giver, able, far] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    // A hash chooses the desks for each reel.
    let reels = 0..24;
    for reel in reels.clone() {
        far.write(format!("dailies/{reel}/a.wav"), random_bytes(reel, 200 * KIB));
        let cut = xml(&[("a.wav", 0..9)]).replace("/film/", &format!("/dailies/{reel}/"));
        far.write(format!("film/{reel}.xml"), cut);
    }
    sync(&far, &giver);
    for desk in (3..=7).map(|it| studio.workstation(&format!("soho-{it}"))) {
        studio.administer(&["admin", "user", &desk.user, "--all-projects", "off"]).unwrap();
        studio.administer(&["admin", "grant", &desk.user, "film", "editor"]).unwrap();
    }
    for reel in reels {
        giver.rushes(&["warm", "--cut", &format!("film/{reel}.xml"), "--at", "in 15s"]);
    }
    studio.stop(&["soho-1"]).unwrap();
    able.sync();
    wait_until("every reel is warm", || able.json(&["copies", "dailies"])["min_copies"] != 0);
}

#[test]
fn d111_a_file_that_the_timeline_never_defines_is_missing() {
    let (_studio, desk, _) = Studio::pair();
    let defined = "<file><pathurl>file:///mnt/film/a.wav</pathurl><duration>40</duration></file>";
    let cut = xml(&[("a.wav", 0..9)]).replace(defined, r#"<file id="file-7"/>"#);
    let error = refusal_of(&desk, cut);
    assert!(error.contains("file-7"), "{error}");
}

#[test]
fn t58_another_machines_share_is_doubted_until_it_is_mapped_and_its_map_is_remembered() {
    let (studio, desk, author) = Studio::pair();
    author.write("film/day1/A001.wav", random_bytes(1, MIB));
    author.write("sound/day1/A001.wav", random_bytes(2, MIB));
    let from = |mount| xml(&[("day1/A001.wav", 0..9)]).replace("file:///mnt/film/", mount);
    author.write("advert/cut.xml", from("/Volumes/another/"));
    sync(&author, &desk);
    let error = refusal_of(&desk, from("/Volumes/another/"));
    assert!(error.contains("/film/day1/A001.wav (taken for /Volumes/another/day1/"), "{error}");
    let maps = ["--map", "/Volumes/another=sound", "--map", r"R:\=sound"];
    desk.rushes(&[&["pin", "--cut", "film/cut.xml"][..], &maps].concat());

    studio.go_offline(&desk);
    studio.crash_and_restart(&desk.name);
    wait_for_state(&desk, "pins", "ready, ");
    assert!(desk.read("sound/day1/A001.wav") == random_bytes(2, MIB));
    studio.go_online(&desk);
    for mount in ["file:///volumes/Another/", "file://localhost/R%3a/", "r:/"] {
        assert_eq!(media_pinned(&desk, from(mount)), 1, "{mount}");
    }
    assert!(refusal_of(&desk, from(r"S:\")).contains("may be another"));
    assert!(desk.rushes_fails(&["pin", "--cut", "advert/cut.xml"]).contains("cannot be found"));
    desk.write("film/cut.xml", from("/Volumes/another/"));
    let error = desk.rushes_fails(&["pin", "--cut", "film/cut.xml", "--map", "/Volumes/another="]);
    assert!(error.contains("may be another"), "{error}");
}

#[test]
fn t58_an_order_carries_its_maps_and_acceptances_to_the_offices_other_desks() {
    let studio = Studio::with_offices(&[("soho", 2)]);
    let [asker, desk] = ["soho-1", "soho-2"].map(|name| studio.workstation(name));
    asker.write("sound/a.wav", "sound");
    asker.write("sound/IMG_1001.jpg", "still");
    let cut = xml(&[("a.wav", 0..9), ("IMG_1001.jpg", 7..9)]);
    asker.write("film/cut.xml", cut.replace("/mnt/film/", "/Volumes/x/"));
    let warm = ["warm", "--cut", "film/cut.xml"];
    asker.rushes(&[&warm[..], &["--map", "/Volumes/x=sound", "--accept", "sound"]].concat());
    desk.sync();
    assert_eq!(desk.json(&warm)["files"], 3);
    assert!(desk.rushes_fails(&["pin", "--cut", "film/cut.xml"]).contains("cannot be found"));
}

#[test]
fn t59_photographs_that_stop_short_of_their_clip_are_pinned_and_doubted_until_each_is_accepted() {
    let (studio, desk, author) = Studio::pair();
    write_numbered(&author, "IMG_*.jpg", 1001..1006);
    author.write("film/DSC_2001.jpg", random_bytes(1, MIB));
    sync(&author, &desk);
    let (one, other) = (("IMG_1001.jpg", 7..9), ("DSC_2001.jpg", 7..9));
    assert_eq!(media_accepted(&desk, xml(std::slice::from_ref(&one)), "IMG_1001.jpg (a still"), 1);
    studio.crash_and_restart(&desk.name);
    desk.read("film/cut.xml");
    let error = refusal_of(&desk, xml(&[one, other]));
    assert!(error.contains("DSC_2001") && !error.contains("IMG_1001"), "{error}");
    desk.rushes_fails(&["pin", "--cut", "film/cut.xml", "--accept", "film/IMG_1001.jpg"]);
    studio.go_offline(&desk);
    assert!(desk.read("film/DSC_2001.jpg") == random_bytes(1, MIB));
    desk.rushes(&["pin", "--cut", "film/cut.xml", "--accept", "film/DSC_2001.jpg"]);
}

#[test]
fn t59_a_clip_that_plays_on_past_frames_named_as_photographs_lacks_the_rest() {
    let (_studio, desk, _) = Studio::pair();
    write_numbered(&desk, "IMG_*.jpg", 1001..1006);
    let cut = xml(&[("IMG_1001.jpg", 0..9)]);
    assert!(refusal_of(&desk, cut.clone()).contains("frame 1006 and 3"));
    let still = "<media><video><stillframe>TRUE</stillframe></video></media></file>";
    assert_eq!(media_pinned(&desk, cut.replace("</file>", still)), 5);
}

#[test]
fn d92_a_clip_on_a_cameras_card_is_taken_with_whatever_the_card_may_link_to_it() {
    let (studio, desk, author) = Studio::pair();
    let cards = [
        ["p2/CONTENTS/VIDEO/0001AB.MXF", "p2/CONTENTS/AUDIO/0002CD00.MXF"],
        ["hd/AVCHD/BDMV/STREAM/00000.MTS", "hd/AVCHD/BDMV/STREAM/00001.MTS"],
        ["ex/BPAV/CLPR/A_01/A_01.MP4", "ex/BPAV/CLPR/A_02/A_02.MP4"],
        ["xf/CONTENTS/CLIPS001/AA01/AA0101.MXF", "xf/CONTENTS/CLIPS001/AA01/AA0102.MXF"],
    ];
    let parts = Vec::from_iter(cards.as_flattened().iter().map(|it| format!("film/{it}")));
    parts.iter().for_each(|it| author.write(it, it));
    author.write("film/xf/CONTENTS/CLIPS001/AA02/AA0201.MXF", "another clip");
    sync(&author, &desk);
    assert_eq!(media_accepted(&desk, xml(&cards.map(|it| (it[0], 0..9))), "another card"), 8);
    studio.go_offline(&desk);
    parts.iter().for_each(|it| assert_eq!(desk.text(it), *it));
}

#[test]
fn d92_a_clip_that_may_go_on_to_another_card_is_pinned_and_doubted() {
    let (studio, desk, author) = Studio::pair();
    let parts = ["one/CONTENTS/VIDEO/0001AB.MXF", "two/CONTENTS/VIDEO/0002CD.MXF"];
    parts.iter().for_each(|it| author.write(format!("film/{it}"), it));
    let link = "<Connection><Next><ClipName>0002CD</ClipName></Next></Connection>";
    let record = format!("<P2Main><ClipContent><Relation>{link}</Relation></ClipContent></P2Main>");
    author.write("film/one/CONTENTS/CLIP/0001AB.XML", record);
    sync(&author, &desk);
    let error = refusal_of(&desk, xml(&[(parts[0], 0..9)]));
    assert!(error.contains("0001AB.MXF (its clip may go on to another card)"), "{error}");
    studio.go_offline(&desk);
    assert_eq!(desk.text(format!("film/{}", parts[0])), parts[0]);
}

#[test]
fn d92_a_first_part_that_was_copied_out_of_its_card_is_doubted_if_its_clip_plays_on() {
    let (_studio, desk, _) = Studio::pair();
    let format = Format::Atom;
    format.make(&desk.path("film"), "384x216", 20, 1).unwrap();
    let cut = |frames| timeline(&[Shot { format, frames }], "/film/", 100);
    assert_eq!(media_pinned(&desk, cut(10..20)), 1);
    for frames in [10..30, 50..60] {
        let error = refusal_of(&desk, cut(frames));
        assert!(error.contains("its clip's times are not all in it"), "{error}");
    }
}

#[test]
fn d92_a_reference_movie_and_a_last_part_that_is_full_are_doubted() {
    let (_studio, desk, _) = Studio::pair();
    let format = Format::Prores;
    format.make(&desk.path("film"), "384x216", 4, 1).unwrap();
    let path = format!("film/{}", format.file_name());
    let mut movie = desk.read(&path);
    let flags = memchr::memmem::rfind(&movie, b"dref").unwrap() + 23;
    movie[flags] = 0;
    desk.write(path, movie);
    let error = refusal_of(&desk, timeline(&[Shot { format, frames: 0..2 }], "/film/", 100));
    assert!(error.contains("its media is in other files"), "{error}");

    desk.shell(
        "cd film; truncate -s 2040M 00000.MTS A001_001.R3D A002_001.R3D; echo > A002_002.R3D",
    );
    for name in ["00000.MTS", "A001_001.R3D"] {
        assert!(refusal_of(&desk, xml(&[(name, 0..9)])).contains("may go on to another card"));
    }
    assert_eq!(media_pinned(&desk, xml(&[("A002_001.R3D", 0..9)])), 2);
}

#[test]
fn t58_a_folder_named_like_a_project_is_doubted_if_another_file_matches_too() {
    let (studio, desk, author) = Studio::pair();
    let mixes = ["film/sound/mix.wav", "sound/mix.wav"];
    for path in mixes.into_iter().chain(["film/mix.wav", "sound/only.wav", "film/only.wav"]) {
        author.write(path, path.repeat(20_000));
    }
    sync(&author, &desk);
    let from = |mount: &str| xml(&[("sound/mix.wav", 0..9)]).replace("file:///mnt/film", mount);
    let assert_both_doubted = |mount: &str| {
        let error = refusal_of(&desk, from(mount));
        for mix in mixes {
            assert!(error.contains(&format!(" /{mix} (taken for {mount}/sound/")), "{error}");
        }
    };
    assert_both_doubted("/Volumes/show");
    studio.go_offline(&desk);
    mixes.iter().for_each(|it| assert!(desk.text(it) == it.repeat(20_000), "{it}"));
    studio.go_online(&desk);
    desk.sync();
    assert_eq!(
        desk.json(&["pin", "--cut", "film/cut.xml", "--map", "/Volumes/show=film"])["files"],
        2
    );

    assert_both_doubted("/Volumes/film");
    let accepting = ["pin", "--cut", "film/cut.xml", "--accept", mixes[0], "--accept", mixes[1]];
    assert_eq!(desk.json(&accepting)["files"], 3);

    let own_mount = desk.path("film").display().to_string();
    for cut in [from(&own_mount), from("."), from("/Volumes/x").replace("mix", "only")] {
        assert_eq!(media_pinned(&desk, cut), 1);
    }
}
