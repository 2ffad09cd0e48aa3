use serde_json::{Value, json};

use super::*;

/// Each medium's address, with the frames that it plays at 24 a second.
fn played(text: impl ToString) -> String {
    let cut = read(text.to_string().as_bytes()).unwrap();
    let frames =
        |it: &Span| format!(" {}-{}", (it.start * 24.0).round() + 0.0, (it.end * 24.0).round());
    let line =
        |it: &Use| it.media.address.clone() + &String::from_iter(it.spans.iter().map(frames));
    let unlinked = cut.unlinked.iter().map(|it| format!("no {it}"));
    Vec::from_iter(cut.uses.iter().map(line).chain(unlinked)).join(", ")
}

fn time(frames: i32) -> Value {
    json!({"OTIO_SCHEMA": "RationalTime.1", "value": frames, "rate": 24})
}

fn range(start: i32, frames: i32) -> Value {
    json!({"OTIO_SCHEMA": "TimeRange.1", "start_time": time(start), "duration": time(frames)})
}

fn clip(url: &str, start: i32, frames: i32) -> Value {
    let reference =
        json!({"OTIO_SCHEMA": "ExternalReference.1", "target_url": url, "available_range": null});
    json!({"OTIO_SCHEMA": "Clip.1", "source_range": range(start, frames), "media_reference": reference})
}

fn group(schema: &str, children: &[Value]) -> Value {
    json!({"OTIO_SCHEMA": schema, "children": children, "source_range": null})
}

fn with(mut item: Value, key: &str, value: Value) -> Value {
    item[key] = value;
    item
}

#[test]
fn otio_transitions_reach_into_both_clips_and_a_trimmed_stack_hides_the_rest() {
    let dissolve =
        json!({"OTIO_SCHEMA": "Transition.1", "in_offset": time(3), "out_offset": time(5)});
    let gap = json!({"OTIO_SCHEMA": "Gap.1", "source_range": range(0, 10)});
    let track =
        group("Track.1", &[gap, clip("a", 100, 20), dissolve, clip("b", 200, 20), clip("c", 0, 9)]);
    let stack = group("Stack.1", &[track, group("Track.1", &[clip("sound", 1000, 99)])]);
    let timeline = |stack: &Value| json!({"OTIO_SCHEMA": "Timeline.1", "tracks": stack});
    assert_eq!(played(timeline(&stack)), "a 100-125, b 197-220, c 0-9, sound 1000-1099");
    let nested = group("Track.1", &[clip("z", 0, 7), with(stack, "source_range", range(25, 25))]);
    assert_eq!(played(timeline(&nested)), "z 0-7, a 115-125, b 197-220, sound 1025-1050");
}

#[test]
fn otio_speeds_scale_what_is_used_and_a_reversal_is_read_every_way() {
    let retimed = |schema, speed: f64| {
        with(clip("a", 100, 10), "effects", json!([{"OTIO_SCHEMA": schema, "time_scalar": speed}]))
    };
    assert_eq!(played(retimed("LinearTimeWarp.1", 2.5)), "a 100-125");
    assert_eq!(played(retimed("FreezeFrame.1", 0.0)), "a 100-100");
    assert_eq!(played(retimed("Effect.1", 9.0)), "a 100-110");
    assert_eq!(played(retimed("TimeEffect.1", 1.0)), "a -24000000000-24000000000");
    let mut reversed = retimed("LinearTimeWarp.1", -2.0);
    assert_eq!(played(&reversed), "a 80-120");
    reversed["metadata"] = json!({"PremierePro_OTIO": {}});
    reversed["media_reference"]["available_range"] = range(50, 950);
    assert_eq!(played(&reversed), "a 80-120 930-950");
}

#[test]
fn otio_clips_that_have_no_media_are_told_from_those_that_have_lost_it() {
    let of = |schema, name| {
        let references =
            json!({"proxy": clip("p", 0, 1)["media_reference"], "full": {"OTIO_SCHEMA": schema}});
        json!({"OTIO_SCHEMA": "Clip.2", "name": name, "source_range": range(0, 5),
               "media_references": references, "active_media_reference_key": "full"})
    };
    let by_resolve =
        |name| with(of("MissingReference.1", name), "metadata", json!({"Resolve_OTIO": {}}));
    let clips = [
        of("GeneratorReference.1", "bars"),
        of("MissingReference.1", "take 3"),
        by_resolve("Adjustment Clip"),
        by_resolve("lost.mov"),
        with(clip("off", 0, 5), "enabled", json!(false)),
        with(of("MissingReference.1", "x"), "active_media_reference_key", json!("proxy")),
    ];
    assert_eq!(played(group("Track.1", &clips)), "p 0-5, no lost.mov, no take 3");
}

fn sequence(id: &str, items: &str) -> String {
    format!(
        "<sequence id='{id}'><rate><timebase>24</timebase></rate><media><video><track>{items}</track></video></media></sequence>"
    )
}

fn xmeml(items: &str) -> String {
    format!(
        "<?xml version='1.0'?><!DOCTYPE xmeml><xmeml><project><children>{}</children></project></xmeml>",
        sequence("top", items)
    )
}

fn item([start, end, first, last]: [i32; 4], rest: &str) -> String {
    format!(
        "<clipitem><start>{start}</start><end>{end}</end><in>{first}.0</in><out> {last} </out>{rest}</clipitem>"
    )
}

fn file(name: &str) -> String {
    format!("<file id='{name}'><pathurl>{name}</pathurl><duration>1000</duration></file>")
}

#[test]
fn xml_edges_in_transitions_and_things_named_by_id_are_found() {
    let dissolve = "<transitionitem><start>16</start><end>24</end></transitionitem>";
    for (before, after) in
        [([0, -1, 100, 124], [-1, 40, 196, 220]), ([0, 20, 100, 120], [20, 40, 200, 220])]
    {
        let inner = item(before, &file("a")) + dissolve + &item(after, &file("b"));
        assert_eq!(played(xmeml(&inner)), "a 100-124, b 196-220");
        let outer = [
            item([0, 5, 30, 35], "<sequence id='inner'/>"),
            item([5, 7, 0, 2], &sequence("inner", &inner)),
            item([7, 9, 500, 502], "<file id='a'/>"),
            item([9, 11, 600, 602], "<enabled>FALSE</enabled><file id='a'/>"),
            item([11, 12, 0, 1], "<file id='c'><name>Slug</name></file>"),
            item([12, 13, 0, 1], "<file id='d'><name>lost.mov</name></file>"),
        ];
        assert_eq!(played(xmeml(&outer.concat())), "b 210-215, a 100-102 500-502, no lost.mov");
    }
}

#[test]
fn xml_points_follow_rates_subclips_and_time_remaps() {
    let of = |points, rest: &str| played(xmeml(&item(points, &(file("a") + rest))));
    let remap = |id: &str, value: &str| {
        format!(
            "<filter><effect><effectid>timeremap</effectid><parameter><parameterid>{id}</parameterid>{value}</parameter></effect></filter>"
        )
    };
    let double = "<rate><timebase>48</timebase></rate>";
    assert_eq!(of([0, 10, 100, 120], double), "a 50-60");
    assert_eq!(of([0, 10, 100, 110], double), "a 50-60 100-110");
    let subclip = "<subclipinfo><startoffset>300</startoffset></subclipinfo>";
    assert_eq!(of([0, 10, 100, 110], subclip), "a 100-110 400-410");
    let fast = remap("speed", "<value>300</value>");
    assert_eq!(of([0, 10, 100, 130], &fast), "a 100-130");
    assert_eq!(of([0, 10, 100, 110], &fast), "a 100-130 300-330");
    assert_eq!(
        of([0, 10, 100, 110], &remap("reverse", "<value>TRUE</value>")),
        "a 100-110 890-900"
    );
    let keys = [(0, 0), (100, 50), (105, 90), (110, 70), (500, 1000)];
    let keys = keys.map(|(when, value)| {
        format!("<keyframe><when>{when}</when><value>{value}</value></keyframe>")
    });
    assert_eq!(of([0, 10, 100, 110], &remap("graphdict", &keys.concat())), "a 50-90");
}

#[test]
fn a_byte_order_mark_chooses_the_encoding() {
    let text = format!("\u{feff}\r\n{}", xmeml(&item([0, 1, 0, 1], &file("é"))));
    for bytes in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()] {
        assert_eq!(read(&bytes).unwrap().uses[0].media.address, "é");
    }
}

#[test]
fn what_is_no_timeline_or_never_ends_is_refused() {
    let doubling = (0..40).fold(file("a"), |inner, level| {
        let again = format!("<sequence id='{}'/>", level - 1);
        sequence(&level.to_string(), &(item([0, 9, 0, 9], &inner) + &item([0, 9, 0, 9], &again)))
    });
    for (text, problem) in [
        (String::new(), "not a timeline"),
        ("<fcpxml/>".into(), "not a timeline"),
        ("{}".into(), "OTIO_SCHEMA"),
        ("{\"children\": [".repeat(9999), "not valid OpenTimelineIO"),
        ("<a>".repeat(999_999), "not valid XML"),
        (xmeml("<clipitem><start>1,5</start></clipitem>"), "line 1 has \"1,5\" as its start"),
        (xmeml(&item([0, 9, 0, 9], "<sequence id='top'/>")), "contains itself"),
        (xmeml(&item([0, 9, 0, 9], &doubling)), "too often"),
    ] {
        let error = read(text.as_bytes()).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
    }
}

#[test]
fn addresses_from_any_system_become_names() {
    for (address, expected) in [
        ("file://localhost/D%3a/My%20Film/a.mov", "/D:/My Film/a.mov"),
        ("file:///Volumes/x/caf%C3%A9.%04d.exr", "/Volumes/x/café.%04d.exr"),
        (r"Z:\film\100%25\a.mov", "/Z:/film/100%25/a.mov"),
        (r"\\server\share\x\..\a.mov", "/server/share/a.mov"),
        ("file:///film/50% #2?.mov", "/film/50% #2?.mov"),
        ("../.././plates/a.mov", "../../plates/a.mov"),
    ] {
        let WrittenPath { is_relative, folders, name, .. } =
            WrittenPath::readings(address).remove(0);
        assert_eq!(
            format!("{}{}/{name}", if is_relative { "" } else { "/" }, folders.join("/")),
            expected
        );
    }
}

#[test]
fn a_sequence_gives_the_same_frames_however_it_is_named_and_counted() {
    let folder = Vec::from_iter((990..1100).map(|it| format!("V2.{it:04}.exr")));
    for mark in ["[0990-1099]", "%04d", "####", "#", "@@@@", "$F4", "0990"] {
        // By timecode, by frame number, from zero, and from zero though a timecode is stated.
        for (available, start) in [
            (range(86_400, 110), 86_409),
            (json!(null), 999),
            (json!(null), 9),
            (range(86_400, 110), 9),
        ] {
            let mut clip = clip(&format!("v2.{mark}.exr"), start, 3);
            clip["media_reference"]["available_range"] = available;
            let used = read(clip.to_string().as_bytes()).unwrap().uses.remove(0);
            let mut sequence = Sequence::of(&used.media, &used.media.paths()[0]).unwrap();
            let numbers = sequence.find_among(folder.iter().map(String::as_str)).unwrap();
            assert_eq!(std::mem::take(&mut sequence.is_guess), mark == "0990");
            let frames = used.frames_in(&sequence, &numbers, 0.5);
            assert_eq!([frames.wanted, frames.required].concat(), [990..1014, 999..1002], "{clip}");
            assert_eq!(sequence.name(999), "v2.0999.exr");
        }
    }
}

#[test]
fn frames_keep_their_numbers_in_a_folder_that_has_more_or_fewer_than_the_timeline_knows() {
    for numbers in [993..1041, 1000..1049, 1006..1041, 1001..1030] {
        // By frame number, by timecode and from zero.
        for start in [1001, 86_400, 0] {
            let mut clip = clip("a.%04d.exr", start + 19, 5);
            clip["media_reference"]["available_range"] = range(start, 40);
            let used = read(clip.to_string().as_bytes()).unwrap().uses.remove(0);
            let sequence = Sequence::of(&used.media, &used.media.paths()[0]).unwrap();
            let Frames { wanted, required, .. } = used.frames_in(&sequence, &numbers, 0.0);
            assert!(wanted[0].start <= 1020 && wanted[0].end >= 1025, "{wanted:?} of {numbers:?}");
            if start == 1001 {
                assert_eq!([wanted, required].concat(), [1020..1025, 1020..1025]);
            }
        }
    }
}

fn refusal(text: impl ToString) -> String {
    read(text.to_string().as_bytes()).map(drop).unwrap_err().to_string()
}

fn xml_sequence(id: usize, items: &str) -> String {
    format!(
        "<sequence id='{id}'><rate><timebase>24</timebase></rate>\
         <media><video><track>{items}</track></video></media></sequence>"
    )
}

#[test]
fn d70_a_long_chain_of_sequences_is_refused() {
    let link =
        |id: usize| xml_sequence(id + 1, &format!("<clipitem><sequence id='{id}'/></clipitem>"));
    let chain = xml_sequence(0, "") + &String::from_iter((0..100_000).map(link));
    assert!(refusal(format!("<xmeml>{chain}</xmeml>")).contains("nested too deeply"));
}

#[test]
fn d70_a_wide_element_is_not_searched_again_for_each_of_its_uses() {
    const COUNT: usize = 400_000;
    let (padding, reference) = ("<a/>".repeat(COUNT), "<file id='f'/>");
    let file = format!("<clipitem><file id='f'><pathurl>a</pathurl>{padding}</file></clipitem>");
    let in_xml = |items: String| format!("<xmeml>{}</xmeml>", xml_sequence(0, &(items + &file)));
    let timed =
        |files| format!("<clipitem><start>0</start><end>1</end>{files}<in>0</in></clipitem>");
    for items in
        [format!("<clipitem>{reference}</clipitem>").repeat(COUNT), timed(reference.repeat(COUNT))]
    {
        assert_eq!(read(in_xml(items).as_bytes()).unwrap().uses.len(), 1);
    }
    let files = (0..COUNT).map(|it| format!("<file><duration>{it}</duration></file>"));
    assert!(refusal(in_xml(timed(files.collect()))).contains("in one clip"));
    assert!(
        refusal(in_xml("<a>".repeat(COUNT) + &"</a>".repeat(COUNT))).contains("inside one another")
    );
}

#[test]
fn xml_is_read_in_the_encoding_that_it_has() {
    let xml = |label| {
        let items = "<clipitem><file><pathurl>Día.mov</pathurl></file></clipitem>";
        format!("<?xml version='1.0' encoding='{label}'?><xmeml>{}</xmeml>", xml_sequence(0, items))
    };
    for bytes in [
        xml("ISO-8859-1").into_bytes(),
        xml("ISO-8859-1").chars().map(|it| it as u8).collect(),
        xml("UTF-16").into_bytes(),
        xml("UTF-16").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        xml("UTF-16").encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ] {
        assert_eq!(read(&bytes).unwrap().uses[0].media.address, "Día.mov");
    }
}

#[test]
fn d71_nothing_in_a_timeline_takes_memory_out_of_proportion() {
    let frames = json!({"OTIO_SCHEMA": "ImageSequenceReference.1", "name_prefix": "a".repeat(256)});
    let clips = Vec::from_iter((0..100_001).map(|it| {
        let reference = json!({"OTIO_SCHEMA": "", "target_url": it.to_string()});
        json!({"OTIO_SCHEMA": "Clip.1", "media_reference": reference})
    }));
    let many = |count, each: fn(u32) -> String| String::from_iter((0..count).map(each));
    let graph = many(3000, |it| format!("<keyframe><when>{it}</when><value>1</value></keyframe>"));
    let ramp = format!(
        "<clipitem><start>0</start><end>0</end><in>0</in><filter><effect><effectid>timeremap\
         </effectid><parameter><parameterid>graphdict</parameterid>{graph}</parameter></effect>\
         </filter>{}</clipitem>",
        "<file/>".repeat(2000)
    );
    let in_xml = |items: &str| format!("<xmeml>{}</xmeml>", xml_sequence(0, items));
    let gaps = r#"{"OTIO_SCHEMA":""},"#.repeat(2_000_000);
    for (text, reason) in [
        (with(clip("", 0, 9), "media_reference", frames).to_string(), "a frame's name"),
        (clip(&"a/".repeat(9000), 0, 9).to_string(), "a path"),
        (group("Stack.1", &clips).to_string(), "pieces of media"),
        (format!(r#"{{"OTIO_SCHEMA":"","children":[{gaps}{{"OTIO_SCHEMA":""}}]}}"#), "objects"),
        (in_xml(&ramp), "speed graphs"),
        (in_xml(&format!("<a{}/>", many(300, |it| format!(" a{it}=''")))), "one element"),
        (in_xml(&many(2000, |it| format!("<a xmlns:n{it}='n'/>"))), "namespaces"),
    ] {
        assert!(refusal(text).contains(reason), "{reason}");
    }
}

#[test]
fn d86_a_range_that_is_not_in_its_track_hides_nothing() {
    for start in [-86_400, -5, 86_400] {
        let track = group("Track.1", &[clip("a", 100, 20), clip("b", 0, 4)]);
        assert_eq!(played(with(track, "source_range", range(start, 24))), "a 100-120, b 0-4");
    }
}

#[test]
fn d88_the_frame_that_a_shot_freezes_on_is_taken() {
    let frozen = |it| with(it, "effects", json!([{"OTIO_SCHEMA": "FreezeFrame.1"}]));
    let held = clip("a.####.exr", 15, 9);
    for freeze in [frozen(held.clone()), frozen(group("Stack.1", &[held]))] {
        let track = group("Track.1", &[clip("a.####.exr", 5, 10), freeze]);
        let used = read(track.to_string().as_bytes()).unwrap().uses.remove(0);
        let sequence = Sequence::of(&used.media, &used.media.paths()[0]).unwrap();
        let Frames { wanted, required, .. } = used.frames_in(&sequence, &(1000..1040), 0.0);
        assert_eq!([wanted, required].concat(), [1005..1016, 1005..1016]);
    }
}

#[test]
fn d90_numbers_that_only_opentimelineio_writes_are_read() {
    let address = r#"a" NaN, -Infinity\"#;
    let text = with(clip(address, 0, 9), "metadata", json!({"focus": "?"})).to_string();
    let text = text.replace(r#""?""#, "[NaN,-NaN, Inf, -Inf, Infinity,-Infinity]");
    assert_eq!(played(text), format!("{address} 0-9"));
}
