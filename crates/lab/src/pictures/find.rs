//! The pictures among the files that the user named, known by their extensions.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use walkdir::WalkDir;

const MOVIES: &[&str] = &["mov", "mxf", "mp4", "mkv", "avi", "r3d", "braw"];
const FRAMES: &[&str] = &["dpx", "exr", "sxr", "tif", "tiff", "cin", "ari", "j2c"];
const RAW_FRAMES: &[&str] = &["dng", "cr2", "cr3", "nef", "arw", "raf", "orf", "rw2", "pef"];
const OTHER_STILLS: &[&str] = &["png", "jpg", "jpeg", "hdr", "pfm", "ppm", "tga", "jp2"];
/// Fewer numbered files than this, or shorter numbers, are a handful of stills.
const MIN_SEQUENCE_FRAMES: usize = 4;
const MIN_FRAME_DIGITS: usize = 3;

#[derive(Debug)]
pub struct Found {
    /// In the order of their names.
    pub files: Vec<Picture>,
}

#[derive(Debug)]
pub struct Picture {
    pub path: PathBuf,
    /// Its path from the folder that was named.
    pub name: PathBuf,
    pub size_bytes: u64,
    extension: String,
    #[expect(dead_code, reason = "through `Debug`, it tells kept footage from stale")]
    modified: SystemTime,
}

impl Found {
    pub fn under(paths: &[PathBuf]) -> Result<Found> {
        let mut files = Vec::new();
        for root in paths {
            let is_shown = |entry: &walkdir::DirEntry| {
                entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".")
            };
            let walk = WalkDir::new(root).follow_links(true).sort_by_file_name();
            for entry in walk.into_iter().filter_entry(is_shown) {
                let entry = entry?;
                let extension = entry.path().extension().unwrap_or_default();
                let extension = extension.to_string_lossy().to_ascii_lowercase();
                let kinds = [MOVIES, FRAMES, RAW_FRAMES, OTHER_STILLS];
                let metadata = entry.metadata()?;
                if !metadata.is_file()
                    || metadata.len() == 0
                    || !kinds.iter().any(|kind| kind.contains(&&*extension))
                {
                    continue;
                }
                let name = match entry.depth() {
                    0 => entry.file_name().into(),
                    _ => entry.path().strip_prefix(root)?.to_owned(),
                };
                let (size_bytes, modified) = (metadata.len(), metadata.modified()?);
                files.push(Picture {
                    path: entry.into_path(),
                    name,
                    size_bytes,
                    extension,
                    modified,
                });
            }
        }
        ensure!(!files.is_empty(), "there are no pictures or movies in {paths:?}");
        Ok(Found { files })
    }

    /// Whether most of the bytes are in movies and sequences.
    pub fn is_ready_footage(&self) -> bool {
        let mut lengths: HashMap<String, usize> = HashMap::new();
        for pattern in self.files.iter().filter_map(Picture::sequence) {
            *lengths.entry(pattern).or_default() += 1;
        }
        let is_ready = |file: &&Picture| {
            file.is_movie() || file.sequence().is_some_and(|of| lengths[&of] >= MIN_SEQUENCE_FRAMES)
        };
        let ready_bytes: u64 = self.files.iter().filter(is_ready).map(|file| file.size_bytes).sum();
        ready_bytes * 2 > self.files.iter().map(|file| file.size_bytes).sum()
    }
}

impl Picture {
    pub fn is_movie(&self) -> bool {
        MOVIES.contains(&&*self.extension)
    }

    pub fn is_raw(&self) -> bool {
        RAW_FRAMES.contains(&&*self.extension)
    }

    /// Whether its values are amounts of light, rather than already on a curve.
    pub fn is_linear(&self) -> bool {
        self.is_raw() || ["exr", "sxr", "hdr", "pfm"].contains(&&*self.extension)
    }

    /// Its name without the digits, if it could be a frame.
    fn sequence(&self) -> Option<String> {
        let name = self.name.to_string_lossy();
        let pattern = name.replace(|letter: char| letter.is_ascii_digit(), "");
        (FRAMES.contains(&&*self.extension) && name.len() - pattern.len() >= MIN_FRAME_DIGITS)
            .then_some(pattern)
    }
}
