//! Timelines, and the indexes of the movies that they name.

use std::io;
use std::ops::Range;

use futures::executor::block_on;
use rushes_movie::{Index, Source};
use rushes_timeline::Sequence;

use crate::Target;

pub const TIMELINES: Target =
    Target { name: "timelines", seeds: || vec![OTIO.into(), XML.into()], run: timeline };
pub const MOVIES: Target =
    Target { name: "movies", seeds: || vec![MOV.into(), MXF.into()], run: movie };

/// Six black frames of 16 by 16, from ffmpeg.
const MOV: &[u8] = include_bytes!("seeds/tiny.mov");
const MXF: &[u8] = include_bytes!("seeds/tiny.mxf");

const OTIO: &str = r#"{"OTIO_SCHEMA":"Track.1","children":[
{"OTIO_SCHEMA":"Clip.1","effects":[{"OTIO_SCHEMA":"LinearTimeWarp.1","time_scalar":-2.5}],
 "media_reference":{"OTIO_SCHEMA":"ExternalReference.1","target_url":"file:///C%3a/é/../a.%04d.exr",
 "available_range":{"start_time":{"value":86400,"rate":24},"duration":{"value":1e2,"rate":23.976}}}},
{"OTIO_SCHEMA":"Transition.1","in_offset":{"value":3,"rate":24}},
{"OTIO_SCHEMA":"Clip.2","media_references":{"DEFAULT_MEDIA":{"OTIO_SCHEMA":"ImageSequenceReference.1",
 "name_prefix":"b.","start_frame":-5,"frame_step":2,"frame_zero_padding":4,"rate":25}}}]}"#;

const XML: &str = "<xmeml><sequence id='s'><rate><timebase>24</timebase><ntsc>TRUE</ntsc></rate><media><video><track>
<transitionitem><start>0</start><end>4</end></transitionitem>
<clipitem><start>-1</start><end>20</end><in>5</in><out>25</out>
 <file id='f'><pathurl>file://localhost/a/é.[0001-0100].dpx</pathurl><duration>100</duration></file>
 <filter><effect><effectid>timeremap</effectid>
 <parameter><parameterid>speed</parameterid><value>-50</value></parameter>
 <parameter><parameterid>graphdict</parameterid><keyframe><when>0</when><value>0</value></keyframe>
 <keyframe><when>200</when><value>100</value></keyframe></parameter></effect></filter></clipitem>
<clipitem><file id='f'/></clipitem></track></video></media></sequence></xmeml>";

struct Bytes<'a>(&'a [u8]);

impl Source for Bytes<'_> {
    fn size(&self) -> u64 {
        self.0.len() as u64
    }

    async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let [start, end] = [range.start, range.end].map(|it| it.min(self.size()) as usize);
        Ok(self.0[start..end].into())
    }
}

fn index(input: &[u8]) -> Option<Index> {
    block_on(Index::read(&Bytes(input))).unwrap()
}

fn timeline(input: &[u8]) -> bool {
    let Ok(cut) = rushes_timeline::read(input) else { return false };
    let movie = index(MOV).unwrap();
    for used in cut.uses {
        movie.bytes_for(&used.spans_in(&movie, 0.5));
        for sequence in used.media.paths().iter().filter_map(|it| Sequence::of(&used.media, it)) {
            let numbers = sequence.stated(&used.media).unwrap_or(1..9);
            used.frames_in(&sequence, &numbers, 0.5)
                .wanted
                .iter()
                .for_each(|it| _ = sequence.name(it.start));
        }
    }
    true
}

fn movie(input: &[u8]) -> bool {
    let ranges = index(input).map(|it| it.bytes_for(&[0.1..0.15, it.duration_s()..1e9]));
    ranges
        .inspect(|all| assert!(all.iter().all(|it| it.start <= it.end && it.end < 1 << 32)))
        .is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clip_is_placed_by_its_movies_timecode_or_at_the_rate_that_it_was_given() {
        let range = |start, frames, rate| {
            format!(
                r#"{{"start_time":{{"value":{start},"rate":{rate}}},"duration":{{"value":{frames},"rate":{rate}}}}}"#
            )
        };
        for movie in [MOV, MXF].map(|it| index(it).unwrap()) {
            for (available, used) in
                [("null".into(), range(90_002, 3, 25)), (range(0, 6, 50), range(2, 3, 50))]
            {
                let clip = format!(
                    r#"{{"OTIO_SCHEMA":"Clip.1","source_range":{used},"media_reference":
                    {{"OTIO_SCHEMA":"ExternalReference.1","target_url":"a","available_range":{available}}}}}"#
                );
                let cut = rushes_timeline::read(clip.as_bytes()).unwrap();
                let span = cut.uses[0].spans_in(&movie, 0.0).remove(0);
                assert_eq!([span.start, span.end].map(|it| (it * 25.0).round()), [2.0, 5.0]);
            }
        }
    }

    #[test]
    fn d87_a_timecode_is_a_count_of_frames_whichever_way_its_rate_is_written() {
        for movie in [MOV, MXF].map(|it| index(it).unwrap()) {
            let time = |value| format!(r#"{{"value":{value},"rate":{}}}"#, 25.0 / 1.001);
            let clip = format!(
                r#"{{"OTIO_SCHEMA":"Clip.1","source_range":{{"start_time":{},"duration":{}}},
                "media_reference":{{"OTIO_SCHEMA":"ExternalReference.1","target_url":"a"}}}}"#,
                time(90_002),
                time(3)
            );
            let cut = rushes_timeline::read(clip.as_bytes()).unwrap();
            let span = cut.uses[0].spans_in(&movie, 0.0).remove(0);
            assert_eq!([span.start, span.end].map(|it| (it * 25.0).round()), [2.0, 5.0]);
        }
    }
}
