//! Whether a card's hash list names a file that stays on this workstation. Nobody else could then
//! verify the copy, so the card must not be wiped.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

const EXTENSIONS: [&str; 11] =
    ["mhl", "md5", "sha", "sha1", "sha256", "sha512", "xxh", "xxh64", "xxh128", "sfv", "hash"];

/// `files` are at or under `top`. A list counts in any folder above one, and beside those folders.
pub fn require_unlisted(top: &Path, files: &[String]) -> Result<()> {
    let device = fs::symlink_metadata(top)?.dev();
    let mut names_below = BTreeMap::<&Path, BTreeSet<&str>>::new();
    for file in files.iter().map(Path::new) {
        let name = file.file_name().and_then(|it| it.to_str()).unwrap_or_default();
        file.ancestors().skip(1).for_each(|it| _ = names_below.entry(it).or_default().insert(name));
    }
    names_below.retain(|folder, _| fs::metadata(folder).is_ok_and(|it| it.dev() == device));
    for (folder, names) in names_below {
        for list in lists_for(folder, top)? {
            let text =
                fs::read(&list).with_context(|| format!("cannot read {}", list.display()))?;
            let text = String::from_utf8_lossy(&text);
            if let Some(name) = names.iter().find(|it| is_named(&text, it)) {
                bail!(
                    "{} names {name}, which is never sent; keep the source, or put that file in an \
                     archive and delete it here",
                    list.display()
                );
            }
        }
    }
    Ok(())
}

fn lists_for(folder: &Path, top: &Path) -> Result<Vec<PathBuf>> {
    let (mut lists, subfolders) = entries_of(folder)?;
    let holds_lists = |it: &&PathBuf| folder.starts_with(top) || it.ends_with("ascmhl");
    for subfolder in subfolders.iter().filter(holds_lists) {
        lists.extend(entries_of(subfolder)?.0);
    }
    Ok(lists)
}

/// Its hash lists, and its subfolders.
fn entries_of(folder: &Path) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let (mut lists, mut subfolders) = (Vec::new(), Vec::new());
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?
    {
        let entry = entry?;
        let (kind, name) = (entry.file_type()?, entry.file_name().to_string_lossy().to_lowercase());
        let ending = name.rsplit('.').next().unwrap_or_default();
        if kind.is_dir() {
            subfolders.push(entry.path());
        } else if kind.is_file() && (EXTENSIONS.contains(&ending) || ending.ends_with("sums")) {
            lists.push(entry.path());
        }
    }
    Ok((lists, subfolders))
}

/// An ASC MHL list also has patterns for what it leaves out, such as `.DS_Store`.
fn is_named(list: &str, name: &str) -> bool {
    let escaped = name.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    let is_entry = |(at, _)| !list[..at].ends_with("<pattern>");
    list.match_indices(name).chain(list.match_indices(&escaped)).any(is_entry)
}
