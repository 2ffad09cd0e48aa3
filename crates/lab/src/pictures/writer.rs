//! Having ffmpeg or oiiotool write a camera's frames, so that the files are those of real programs.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::camera::{Camera, Slate, to_log};
use super::find::Found;
use crate::parallel;

const FPS: u64 = 24;
const FIRST_FRAME_NUMBER: u64 = 1001;
const SHOTS: u64 = 10;
const CHANGED_SHOT: u64 = 4;
/// A trim takes this part of the frames off the head.
const TRIM_DIVISOR: u64 = 20;
/// One run of a program writes this many frames of a sequence, to spread the cost of starting it.
const FRAMES_PER_RUN: usize = 6;
/// Of a movie, this many frames are in memory at once.
const FRAMES_AT_ONCE: usize = 24;
const SECOND_TITLE: &str = "Reel one, second version, with the notes from the director's review";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Format {
    /// The files themselves
    AsIs,
    /// 10-bit log DPX
    #[value(alias = "dpx")]
    Dpx10,
    Dpx12,
    Dpx16,
    /// Uncompressed 16-bit TIFF
    #[value(alias = "tiff")]
    Tiff16,
    /// Uncompressed half-float EXR
    Exr,
    /// Half-float EXR with ZIP compression
    ExrZip,
    /// Uncompressed 10-bit 4:2:2 in a MOV
    V210,
    /// ProRes 422 HQ in a MOV
    Prores,
    /// DNxHR HQ in an MXF
    Dnxhr,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Writer {
    Ffmpeg,
    Oiiotool,
}

/// How a second version differs from the first. It is always encoded afresh.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Revision {
    /// One shot in ten is another take
    #[value(name = "v2-shot")]
    Shot,
    /// The first twentieth is cut
    #[value(name = "v2-trim")]
    Trim,
    /// A longer title in a movie's header, or in each frame's
    #[value(name = "v2-title", alias = "v2-header")]
    Title,
    /// A MOV's index is moved to the front
    #[value(name = "v2-faststart")]
    Faststart,
    /// The files of --second-version
    #[value(name = "v2-given")]
    Given,
}

struct Recipe {
    extension: &'static str,
    /// Of the log code values; none for amounts of light.
    bits: Option<u32>,
    ffmpeg: &'static str,
    /// None for a movie.
    oiiotool: Option<&'static str>,
}

impl Format {
    #[rustfmt::skip]
    fn recipe(self) -> Recipe {
        let (extension, bits, ffmpeg, oiiotool) = match self {
            Format::AsIs => unreachable!("ready footage is not written"),
            Format::Dpx10 => ("dpx", Some(10), "-pix_fmt gbrp10le", Some("-d uint10")),
            Format::Dpx12 => ("dpx", Some(12), "-pix_fmt gbrp12le", Some("-d uint12")),
            Format::Dpx16 => ("dpx", Some(16), "-pix_fmt rgb48le", Some("-d uint16")),
            Format::Tiff16 => ("tif", Some(16), "-pix_fmt rgb48le -compression_algo raw", Some("-d uint16 --compression none")),
            Format::Exr => ("exr", None, "-format half -compression none", Some("-d half --compression none")),
            Format::ExrZip => ("exr", None, "-format half -compression zip16", Some("-d half --compression zip")),
            Format::V210 => ("mov", Some(16), "-c:v v210", None),
            Format::Prores => ("mov", Some(16), "-c:v prores -profile:v 3 -pix_fmt yuv422p10le", None),
            Format::Dnxhr => ("mxf", Some(16), "-c:v dnxhd -profile:v dnxhr_hq -pix_fmt yuv422p", None),
        };
        Recipe { extension, bits, ffmpeg, oiiotool }
    }
}

#[derive(Clone, Copy)]
pub struct Job<'a> {
    pub camera: &'a Camera<'a>,
    pub format: Format,
    pub writer: Writer,
    pub revision: Option<Revision>,
}

impl Job<'_> {
    pub fn check(&self) -> Result<()> {
        let Recipe { extension, oiiotool, .. } = self.format.recipe();
        let (is_movie, by_ffmpeg) = (oiiotool.is_none(), self.writer == Writer::Ffmpeg);
        ensure!(by_ffmpeg || !is_movie, "oiiotool writes no movies: use --writer ffmpeg");
        ensure!(
            self.revision != Some(Revision::Faststart) || extension == "mov",
            "v2-faststart needs a MOV: use --format prores or v210"
        );
        ensure!(
            self.revision != Some(Revision::Title) || is_movie || !by_ffmpeg,
            "ffmpeg puts no title in a frame's header: use --writer oiiotool"
        );
        Ok(())
    }

    /// Found by writing one frame of each shot of the first version.
    pub fn mean_frame_bytes(&self, scratch: &Path) -> Result<u64> {
        let folder = tempfile::tempdir_in(scratch)?;
        Job { revision: None, ..*self }.write(SHOTS, folder.path())?;
        let files = Found::under(&[folder.path().to_owned()])?.files;
        Ok(files.iter().map(|file| file.size_bytes).sum::<u64>() / SHOTS)
    }

    /// `frames` is the length of the first version.
    pub fn write(&self, frames: u64, folder: &Path) -> Result<()> {
        let is = |revision| self.revision == Some(revision);
        let trimmed = if is(Revision::Trim) { frames.div_ceil(TRIM_DIVISOR) } else { 0 };
        ensure!(
            frames >= SHOTS || self.revision.is_none(),
            "--size is too small for {SHOTS} shots"
        );
        let slates: Vec<Slate> = (trimmed..frames.max(1))
            .map(|frame| {
                let shot = frame * SHOTS / frames.max(1);
                Slate { shot, take: u64::from(is(Revision::Shot) && shot == CHANGED_SHOT), frame }
            })
            .collect();
        let folder = std::path::absolute(folder)?;
        let Some(oiiotool_flags) = self.format.recipe().oiiotool else {
            return self.write_movie(&slates, &folder);
        };
        let runs: Vec<&[Slate]> = slates.chunks(FRAMES_PER_RUN).collect();
        parallel::each(&runs, |slates| match self.writer {
            Writer::Ffmpeg => self.frames_by_ffmpeg(slates, &folder),
            Writer::Oiiotool => self.frames_by_oiiotool(slates, oiiotool_flags, &folder),
        })
        .map(drop)
    }

    fn stem(&self) -> &'static str {
        if self.revision.is_some() { "reel_v002" } else { "reel_v001" }
    }

    fn write_movie(&self, slates: &[Slate], folder: &Path) -> Result<()> {
        let recipe = self.format.recipe();
        let mut command = self.ffmpeg_from_pipe(folder);
        // Real reels have sound between their frames.
        let second = |frame: u64| frame as f64 / FPS as f64;
        let (start, end) = (slates[0].frame, slates[0].frame + slates.len() as u64);
        let sound = format!(
            "anoisesrc=r=48000:c=pink:seed=1,atrim={}:{},asetpts=PTS-STARTPTS",
            second(start),
            second(end)
        );
        command.args(["-f", "lavfi", "-i", &sound, "-ac", "2", "-c:a", "pcm_s24le"]);
        command.args(recipe.ffmpeg.split(' '));
        let title = if self.revision == Some(Revision::Title) { SECOND_TITLE } else { "Reel one" };
        let key = if recipe.extension == "mxf" { "material_package_name" } else { "title" };
        command.args(["-metadata", &format!("{key}={title}")]);
        if self.revision == Some(Revision::Faststart) {
            command.args(["-movflags", "+faststart"]);
        }
        command.arg(format!("{}.{}", self.stem(), recipe.extension));
        self.feed(&mut command, slates, FRAMES_AT_ONCE)
    }

    fn frames_by_ffmpeg(&self, slates: &[Slate], folder: &Path) -> Result<()> {
        let recipe = self.format.recipe();
        let mut command = self.ffmpeg_from_pipe(folder);
        command.args(recipe.ffmpeg.split(' ')).args(["-threads", "1", "-start_number"]);
        command.arg((FIRST_FRAME_NUMBER + slates[0].frame).to_string());
        self.feed(command.arg(format!("{}.%06d.{}", self.stem(), recipe.extension)), slates, 1)
    }

    fn ffmpeg_from_pipe(&self, folder: &Path) -> Command {
        let samples = self.format.recipe().bits.map_or("f32".to_owned(), |bits| bits.to_string());
        let mut command = ffmpeg();
        command.current_dir(folder).args([
            "-f",
            "rawvideo",
            "-pix_fmt",
            &format!("gbrp{samples}le"),
        ]);
        command.args(["-s", &format!("{}x{}", self.camera.width, self.camera.height)]);
        command.args(["-r", &FPS.to_string(), "-i", "-"]);
        command
    }

    fn feed(&self, ffmpeg: &mut Command, slates: &[Slate], at_once: usize) -> Result<()> {
        let mut child = ffmpeg.stdin(Stdio::piped()).spawn().context("cannot run ffmpeg")?;
        let mut pipe = child.stdin.take().expect("it was piped");
        let fed = slates.chunks(at_once).try_for_each(|slates| {
            let frames = parallel::each(slates, |slate| Ok(self.planes(*slate)))?;
            anyhow::Ok(frames.iter().try_for_each(|frame| pipe.write_all(frame))?)
        });
        drop(pipe);
        ensure!(child.wait()?.success(), "ffmpeg failed");
        fed
    }

    fn planes(&self, slate: Slate) -> Vec<u8> {
        let light = self.camera.shoot(slate).into_iter();
        match self.format.recipe().bits {
            None => light.map(f32::to_le_bytes).collect::<Vec<_>>().into_flattened(),
            Some(bits) => {
                let white = ((1 << bits) - 1) as f32;
                let code = |light| ((to_log(light) * white + 0.5) as u16).to_le_bytes();
                light.map(code).collect::<Vec<_>>().into_flattened()
            }
        }
    }

    /// oiiotool reads no pipe, so each frame passes through a PFM file.
    fn frames_by_oiiotool(&self, slates: &[Slate], flags: &str, folder: &Path) -> Result<()> {
        let Recipe { extension, bits, .. } = self.format.recipe();
        let (width, height) = (self.camera.width, self.camera.height);
        let inputs = tempfile::tempdir_in(folder)?;
        let mut command = Command::new("oiiotool");
        command.current_dir(inputs.path()).args(["--threads", "1", "--nosoftwareattrib"]);
        for slate in slates {
            let mut planes = self.camera.shoot(*slate);
            if bits.is_some() {
                planes.iter_mut().for_each(|value| *value = to_log(*value));
            }
            let mut pfm = format!("PF\n{width} {height}\n-1.0\n").into_bytes();
            for pixel in (0..height).rev().flat_map(|row| row * width..(row + 1) * width) {
                for plane in [2, 0, 1] {
                    pfm.extend(planes[plane * width * height + pixel].to_le_bytes());
                }
            }
            let input = format!("{}.pfm", slate.frame);
            fs::write(inputs.path().join(&input), pfm)?;
            command.arg(input).args(flags.split(' '));
            if self.revision == Some(Revision::Title) {
                command.args(["--caption", SECOND_TITLE]);
            }
            let number = FIRST_FRAME_NUMBER + slate.frame;
            command.args(["-o", &format!("../{}.{number:06}.{extension}", self.stem()), "--pop"]);
        }
        run(&mut command).map(drop)
    }
}

pub fn ffmpeg() -> Command {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-loglevel", "error"]);
    command
}

/// Returns what the program printed.
pub fn run(command: &mut Command) -> Result<Vec<u8>> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program}: {}", complaint.lines().next().unwrap_or("failed"));
    Ok(output.stdout)
}
