//! Stills as amounts of light, decoded by oiiotool and neither scaled nor filtered.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::camera::{MID_GREY, from_log};
use super::find::{Found, Picture};
use super::writer::{ffmpeg, run};
use crate::parallel;

/// Each is held in memory, at 12 bytes a pixel.
const MAX_STILLS: usize = 16;
/// DNxHR's smallest frame is 256 by 120, and a frame is a crop.
const MIN_SIDE: usize = 288;
/// A still with more of its pixels equal to the one before is mostly empty, and would flatter.
const MAX_FLAT_SHARE: f64 = 0.4;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// Cameras' raw frames, demosaiced with their noise
    Raw,
    /// All the other stills
    #[value(alias = "photographs")]
    Photos,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Still {
    pub name: String,
    pub width: usize,
    pub height: usize,
    /// Green, blue and red, one plane after another, as ffmpeg orders them.
    pub light: Vec<f32>,
}

/// The stills that give the most pixels at one frame size, since none may be enlarged.
pub fn choose(found: &Found, kind: Option<Kind>, scratch: &Path) -> Result<Vec<Still>> {
    let wants_raw = kind.map_or(found.files.iter().any(Picture::is_raw), |kind| kind == Kind::Raw);
    let files: Vec<&Picture> =
        found.files.iter().filter(|file| !file.is_movie() && file.is_raw() == wants_raw).collect();
    let spread: Vec<_> = files.iter().step_by(files.len().div_ceil(MAX_STILLS).max(1)).collect();
    let decoded = parallel::each(&spread, |file| {
        let left_out = |error: &_| eprintln!("leaving out {}: {error:#}", file.name.display());
        Ok(decode(file, scratch).inspect_err(left_out).ok())
    })?;
    let mut stills: Vec<Still> = decoded.into_iter().flatten().collect();
    let covers = |still: &Still, (width, height)| still.width >= width && still.height >= height;
    let sizes = stills.iter().map(|still| (still.width, still.height));
    let size = sizes
        .max_by_key(|&size| stills.iter().filter(|s| covers(s, size)).count() * size.0 * size.1)
        .with_context(|| {
            format!("there is no usable {}", if wants_raw { "raw frame" } else { "still" })
        })?;
    stills.retain(|still| covers(still, size));
    Ok(stills)
}

fn decode(file: &Picture, scratch: &Path) -> Result<Still> {
    let plain = tempfile::Builder::new().suffix(".exr").tempfile_in(scratch)?;
    let mut oiiotool = Command::new("oiiotool");
    oiiotool.args(["--iconfig", "raw:ColorSpace", "Linear", "-i"]);
    oiiotool.arg(std::path::absolute(&file.path)?);
    // A grey still gives all three colours.
    let colours = "0,{TOP.nchannels>2},{(TOP.nchannels>2)*2}";
    oiiotool.args(["--ch", colours, "--chnames", "R,G,B"]);
    oiiotool.args(["--origin", "+0+0", "--fullpixels", "--fixnan", "black"]);
    oiiotool.args(["--echo", "{TOP.width} {TOP.height}", "-d", "float", "--scanline"]);
    let size = run(oiiotool.args(["--compression", "none", "-o"]).arg(plain.path()))?;
    let size = String::from_utf8(size)?;
    let (width, height) = size.trim().split_once(' ').context("oiiotool gave no size")?;
    let (width, height): (usize, usize) = (width.parse()?, height.parse()?);
    ensure!(width.min(height) >= MIN_SIDE, "it is less than {MIN_SIDE} pixels across");

    let as_floats = ["-f", "rawvideo", "-pix_fmt", "gbrpf32le", "-"];
    let bytes = run(ffmpeg().arg("-i").arg(plain.path()).args(as_floats))?;
    let mut light: Vec<f32> = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
    ensure!(light.len() == width * height * 3, "ffmpeg gave {} samples", light.len());
    let flat = light.windows(2).filter(|pair| pair[0] == pair[1]).count();
    ensure!(flat as f64 <= light.len() as f64 * MAX_FLAT_SHARE, "it is mostly empty or flat");
    if file.is_raw() {
        // Left dark, its noise would hide in the foot of the log curve.
        let mean = light.iter().copied().map(f64::from).sum::<f64>() / light.len() as f64;
        light.iter_mut().for_each(|value| *value *= MID_GREY / mean as f32);
    } else if !file.is_linear() {
        light.iter_mut().for_each(|value| *value = from_log(*value));
    }
    Ok(Still { name: file.name.display().to_string(), width, height, light })
}
