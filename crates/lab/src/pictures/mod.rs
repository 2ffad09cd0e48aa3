//! Real pictures for the benchmarks: ready footage as it is, or footage made from a few stills.
//!
//! - [`find`] sorts what the user named into ready footage and stills.
//! - [`stills`] decodes stills and chooses among them.
//! - [`camera`] takes frames from them, no two alike.
//! - [`writer`] has ffmpeg or oiiotool write the frames.

mod camera;
mod find;
mod stills;
mod writer;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use tempfile::TempDir;

pub(crate) use self::camera::{Camera, Slate, to_log};
use self::find::Found;
use self::stills::{Kind, Still};
pub use self::writer::Revision;
use self::writer::{Format, Job, Writer};
pub(crate) use self::writer::{ffmpeg, run};
use crate::bench::{Report, meters};
use crate::load::{MANIFEST, Manifest, Source};
use crate::units::{GIB, parse_size, show_size};

pub const DEFAULT_BYTES: u64 = GIB;

#[derive(clap::Args)]
#[command(next_help_heading = "Real pictures")]
#[group(id = "picture_flags")]
pub struct Arguments {
    /// Use real pictures, not noise: a folder or a file, which may be given more than once. A movie
    /// or numbered frames are used as they are. From a few stills, footage is made
    #[arg(long = "pictures", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// What to make from the stills [default: as-is for ready footage, or else dpx10]
    #[arg(long, requires = "paths", ignore_case = true)]
    format: Option<Format>,
    /// Which stills to make it from [default: raw, if there is a camera's raw frame]
    #[arg(long, requires = "paths", ignore_case = true)]
    stills: Option<Kind>,
    /// The program that writes it; only ffmpeg writes movies
    #[arg(long, default_value = "ffmpeg", requires = "paths", ignore_case = true)]
    writer: Writer,
    /// A ready second version of ready footage, for the case `v2-given`
    #[arg(long, requires = "paths", value_name = "PATH")]
    second_version: Option<PathBuf>,
    /// Keep what is made in this folder, and reuse it in later runs
    #[arg(long, requires = "paths", value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

/// How much footage to make. Ready footage is cut short to a size, or else used whole.
#[derive(Clone, Copy, Debug)]
pub enum Amount {
    Bytes(Option<u64>),
    /// Each frame is a mosaic of crops, so these measure speed and never size.
    FramesOf4k(u32),
}

/// The source of a run's footage. What it makes lasts as long as it does.
pub struct Pictures<'a> {
    arguments: &'a Arguments,
    found: Found,
    format: Format,
    seed: u64,
    stills: OnceLock<Vec<Still>>,
    scratch: TempDir,
}

impl Arguments {
    /// `None` without `--pictures`.
    pub fn open(&self, seed: u64) -> Result<Option<Pictures<'_>>> {
        if self.paths.is_empty() {
            return Ok(None);
        }
        let found = Found::under(&self.paths)?;
        let is_ready = self.stills.is_none() && found.is_ready_footage();
        let format = self.format.unwrap_or(if is_ready { Format::AsIs } else { Format::Dpx10 });
        let scratch = tempfile::Builder::new().prefix("rushes-pictures-").tempdir()?;
        let stills = OnceLock::new();
        Ok(Some(Pictures { arguments: self, found, format, seed, stills, scratch }))
    }
}

impl Pictures<'_> {
    /// The first version, or with a `revision` the second. Says on standard error what it is.
    pub fn footage(&self, amount: Amount, revision: Option<Revision>) -> Result<Manifest> {
        let manifest = match (self.format, revision) {
            (Format::AsIs, None) => self.link(&self.found, amount)?,
            (Format::AsIs, Some(Revision::Given)) => {
                let path = self.arguments.second_version.clone();
                let path = path.context("v2-given needs --second-version")?;
                self.link(&Found::under(&[path])?, amount)?
            }
            (Format::AsIs, Some(_)) => {
                bail!("ready footage is not edited: use the case v2-given, or --format and stills")
            }
            (_, Some(Revision::Given)) => bail!("v2-given needs ready footage, not stills"),
            _ => self.make(amount, revision)?,
        };
        eprintln!(
            "{}: {} files, {}, of which {} repeat.",
            manifest.description,
            manifest.file_count(),
            show_size(manifest.total_bytes()),
            show_size(manifest.repeated_bytes),
        );
        Ok(manifest)
    }

    fn link(&self, found: &Found, amount: Amount) -> Result<Manifest> {
        let folder = tempfile::tempdir_in(&self.scratch)?.keep();
        let (mut names, mut bytes) = (Vec::new(), 0);
        for file in &found.files {
            if matches!(amount, Amount::Bytes(Some(enough)) if bytes >= enough.max(1)) {
                break;
            }
            let link = folder.join(&file.name);
            fs::create_dir_all(link.parent().unwrap_or(&folder))?;
            std::os::unix::fs::symlink(std::path::absolute(&file.path)?, link)
                .with_context(|| format!("is {} named twice?", file.name.display()))?;
            names.push(file.name.clone());
            bytes += file.size_bytes;
        }
        let description = format!("Ready footage as it is, from {} on", names[0].display());
        Manifest::create(&folder, &names, description)
    }

    fn make(&self, amount: Amount, revision: Option<Revision>) -> Result<Manifest> {
        let Pictures { arguments, found, format, seed, .. } = self;
        let Arguments { stills: kind, writer, .. } = **arguments;
        let recipe = format!("{:?}", (found, format, kind, writer, seed, amount, revision));
        let name = format!("{}-{}", word(format), &blake3::hash(recipe.as_bytes()).to_hex()[..16]);
        let shelf = arguments.keep.as_deref().unwrap_or(self.scratch.path());
        let folder = shelf.join(name);
        if folder.join(MANIFEST).exists() {
            return Manifest::open(&folder);
        }
        fs::create_dir_all(shelf).with_context(|| format!("cannot create {}", shelf.display()))?;
        // Renamed once it is whole, so that an interrupted run leaves nothing to be reused.
        let unfinished = tempfile::tempdir_in(shelf)?;
        if self.stills.get().is_none() {
            let _ = self.stills.set(stills::choose(found, kind, self.scratch.path())?);
        }
        let stills = self.stills.get().expect("just set");
        let camera = Camera::new(stills, *seed, matches!(amount, Amount::FramesOf4k(_)));
        let job = Job { camera: &camera, format: *format, writer, revision };
        job.check()?;
        let frames = match amount {
            Amount::FramesOf4k(frames) => frames.into(),
            Amount::Bytes(bytes) => {
                let bytes = bytes.unwrap_or(DEFAULT_BYTES);
                meters::check_disk(bytes)?;
                bytes.div_ceil(job.mean_frame_bytes(self.scratch.path())?)
            }
        };
        eprintln!("making {frames} frames of {} with {}", word(format), word(&writer));
        job.write(frames, unfinished.path())?;
        let edit = revision.map(|edit| format!(", as {}", word(&edit))).unwrap_or_default();
        let description =
            format!("{} written by {}{edit}, {}", word(format), word(&writer), camera.describe());
        let files = Found::under(&[unfinished.path().to_owned()])?.files;
        let names: Vec<PathBuf> = files.into_iter().map(|file| file.name).collect();
        let repeated_bytes =
            Manifest::create(unfinished.path(), &names, description)?.repeated_bytes;
        ensure!(
            repeated_bytes == 0,
            "{} of the frames' bytes repeat, which would fake a gain: use stills with more detail",
            show_size(repeated_bytes)
        );
        fs::rename(unfinished.path(), &folder)?;
        Manifest::open(&folder)
    }
}

/// Decodes the stills that footage would be made from, for [`load_stills`] on another machine.
pub fn save_stills(paths: &[PathBuf], file: &Path) -> Result<()> {
    let stills = stills::choose(&Found::under(paths)?, None, tempfile::tempdir()?.path())?;
    Ok(fs::write(file, rmp_serde::to_vec(&stills)?)?)
}

pub fn load_stills(file: &Path) -> Result<Vec<Still>> {
    let load = || anyhow::Ok(rmp_serde::from_slice(&fs::read(file)?)?);
    load().with_context(|| format!("cannot read the stills in {}", file.display()))
}

/// As it is typed.
pub(crate) fn word(choice: &impl ValueEnum) -> String {
    choice.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

/// Says in a benchmark's figures what was measured.
pub fn describe(report: &mut Report, footage: &Manifest) {
    report.add("pictures", &footage.description);
    report.add("picture_files", footage.file_count());
    report.add("repeated_bytes", footage.repeated_bytes);
}

#[derive(clap::Args)]
pub struct Make {
    /// Where the footage and its manifest go
    #[arg(requires = "paths")]
    folder: PathBuf,
    /// About how much to make [default: 1GiB, or all of ready footage]
    #[arg(long = "size", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: Option<u64>,
    /// Chooses the frames
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Make the second version of what the same flags would make
    #[arg(long, ignore_case = true)]
    revision: Option<Revision>,
    #[command(flatten)]
    pictures: Arguments,
}

/// `rushes lab footage`.
pub fn make(Make { folder, size_bytes, seed, revision, pictures }: Make) -> Result<()> {
    ensure!(is_empty(&folder), "{} is not empty", folder.display());
    let pictures = pictures.open(seed)?.context("--pictures is needed")?;
    let footage = pictures.footage(Amount::Bytes(size_bytes), revision)?;
    footage.copy_to(&folder)?;
    footage.save_in(&folder)
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).into_iter().flatten().next().is_none()
}
