//! Clips in the formats that editors cut, a timeline of them, and ffmpeg rendering its shots.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde_json::json;

use crate::pictures::{ffmpeg, run};

pub const FRAMES_PER_S: u32 = 25;
const FIRST_FRAME: u32 = 1001;
const TIMECODE: (&str, u32) = ("10:00:00:00", 36_000 * FRAMES_PER_S);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Dpx,
    /// In MOV, with uncompressed sound
    Prores,
    /// In MP4, with open groups of a second and AAC
    H264,
    /// In MXF, with sound
    Dnxhr,
    /// DNxHR in MXF OP-Atom, as Avid keeps it
    Atom,
    /// In MXF, with groups of twelve frames and sound, as XDCAM
    Mpeg2,
}

impl Format {
    pub fn file_name(self) -> &'static str {
        self.recipe().0
    }

    fn recipe(self) -> (&'static str, &'static str) {
        match self {
            Self::Dpx => ("plate.%04d.dpx", "-pix_fmt gbrp10le"),
            Self::Prores => ("prores.mov", "-c:v prores -c:a pcm_s24le"),
            Self::H264 => ("h264.mp4", "-preset superfast -crf 16 -g 25 -x264-params open-gop=1"),
            Self::Dnxhr => ("dnxhr.mxf", "-c:v dnxhd -profile:v dnxhr_sq -pix_fmt yuv422p"),
            Self::Atom => {
                ("atom.mxf", "-c:v dnxhd -profile:v dnxhr_sq -pix_fmt yuv422p -an -f mxf_opatom")
            }
            Self::Mpeg2 => ("mpeg2.mxf", "-c:v mpeg2video -b:v 50M -g 12 -bf 2"),
        }
    }

    /// `size` is as in `1920x1080`. Noise makes every frame differ.
    pub fn make(self, folder: &Path, size: &str, frame_count: u32, seed: u16) -> Result<()> {
        fs::create_dir_all(folder)?;
        let pictures =
            format!("testsrc2=s={size}:r={FRAMES_PER_S},noise=alls=16:allf=t:all_seed={seed}");
        let mut command = ffmpeg();
        command.args(["-y", "-f", "lavfi", "-i", &pictures, "-f", "lavfi", "-i", "anoisesrc"]);
        command.args(["-t", &seconds(frame_count), "-timecode", TIMECODE.0]);
        command.args(["-start_number", &FIRST_FRAME.to_string()]);
        run(command.args(self.recipe().1.split(' ')).arg(folder.join(self.file_name()))).map(drop)
    }
}

pub struct Shot {
    pub format: Format,
    /// Counted from its clip's first.
    pub frames: Range<u32>,
}

impl Shot {
    /// A checksum of its pictures, and one of its sound.
    pub fn render(&self, folder: &Path) -> Result<String> {
        let mut command = ffmpeg();
        match self.format {
            Format::Dpx => {
                command.arg("-start_number").arg((FIRST_FRAME + self.frames.start).to_string())
            }
            _ => command.arg("-ss").arg(seconds(self.frames.start)),
        };
        command.args(["-t", &seconds(self.frames.len() as u32), "-i"]);
        command.arg(folder.join(self.format.file_name())).args([
            "-f",
            "streamhash",
            "-hash",
            "crc32",
            "-",
        ]);
        Ok(String::from_utf8(run(&mut command)?)?)
    }
}

/// In OpenTimelineIO, of clips of `frame_count` frames. `folder` is put before their names.
pub fn timeline(shots: &[Shot], folder: &str, frame_count: u32) -> String {
    let time =
        |value| json!({"OTIO_SCHEMA": "RationalTime.1", "rate": FRAMES_PER_S, "value": value});
    let range = |it: &Range<u32>| {
        json!({"OTIO_SCHEMA": "TimeRange.1",
        "start_time": time(TIMECODE.1 + it.start), "duration": time(it.end - it.start)})
    };
    let clips = Vec::from_iter(shots.iter().map(|shot| {
        let media = json!({"OTIO_SCHEMA": "ExternalReference.1", "available_range": range(&(0..frame_count)),
            "target_url": format!("{folder}{}", shot.format.file_name())});
        json!({"OTIO_SCHEMA": "Clip.1", "source_range": range(&shot.frames), "media_reference": media})
    }));
    let track = json!({"OTIO_SCHEMA": "Track.1", "kind": "Video", "children": clips});
    json!({"OTIO_SCHEMA": "Timeline.1", "tracks": {"OTIO_SCHEMA": "Stack.1", "children": [track]}})
        .to_string()
}

fn seconds(frame_count: u32) -> String {
    (f64::from(frame_count) / f64::from(FRAMES_PER_S)).to_string()
}
