//! The saves of a morning. A save's name gives its bytes, so any machine can check it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::load::{Content, SaveStyle};
use crate::parallel;
use crate::units::{KIB, MIB};

pub const FOLDER: &str = "saves";
const SMALL_BYTES: u64 = 100 * KIB;
const RENDER_BYTES: u64 = 12 * MIB;
const SAVES_PER_RENDER: u64 = 40;

fn bytes_of(name: &str) -> Vec<u8> {
    let content = Content::new(xxh3_64(name.as_bytes()));
    let is_render = content.number().is_multiple_of(SAVES_PER_RENDER);
    content.bytes(if is_render { RENDER_BYTES } else { SMALL_BYTES } as usize)
}

/// Returns the save's name.
pub fn save(project: &Path, author: &str, number: usize) -> Result<String> {
    let (folder, name) =
        (project.join(FOLDER).join(author), format!("{author}-{number:x}-take.bin"));
    let style = SaveStyle::ALL[number % SaveStyle::ALL.len()];
    let saved = fs::create_dir_all(&folder)
        .and_then(|()| style.save(&folder.join(&name), &bytes_of(&name)));
    saved.with_context(|| format!("saving {name}")).map(|()| name)
}

/// The names of the saves under `folder` that have the right bytes.
pub fn check(folder: &Path) -> Result<Vec<String>> {
    let mut files = WalkDir::new(folder).into_iter().collect::<Result<Vec<_>, _>>()?;
    files.retain(|entry| entry.file_type().is_file());
    let right = parallel::each(&files, |file| {
        let name = file.file_name().to_string_lossy().into_owned();
        let bytes = fs::read(file.path()).inspect_err(|error| eprintln!("{name}: {error}"));
        Ok(bytes.is_ok_and(|bytes| bytes == bytes_of(&name)).then_some(name))
    })?;
    Ok(right.into_iter().flatten().collect())
}
