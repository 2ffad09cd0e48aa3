//! A finished project, read again: it must be the same on every workstation, and stay so.
//!
//! The audit looks at one project once, and compares workstations only at the names that it works
//! on. This covers backups and temporary files too, and a studio that forgets as it ages.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use blake3::Hash;
use serde::Deserialize;
use walkdir::WalkDir;

use crate::{Lab, parallel};

/// The files that one workstation shows.
pub type Contents = BTreeMap<PathBuf, Hash>;
/// Each file's history, oldest first, trashed files included.
pub type Histories = BTreeMap<PathBuf, Vec<Version>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    kind: String,
    workstation: String,
    /// `None` for a deletion.
    content: Option<Hash>,
}

#[derive(Deserialize)]
struct HistoryItem {
    kind: String,
    workstation: String,
    file: Option<PathBuf>,
}

#[derive(Deserialize)]
struct TrashItem {
    path: PathBuf,
    folder: bool,
}

pub fn contents(project: &Path) -> Result<Contents> {
    let mut contents = Contents::new();
    for entry in WalkDir::new(project) {
        let entry = entry?;
        if entry.file_type().is_file() {
            contents.insert(entry.path().strip_prefix(project)?.into(), hash_of(entry.path())?);
        }
    }
    Ok(contents)
}

/// Reads every version of every file, and fails if one cannot be read.
pub fn histories(lab: &Lab, project: &Path) -> Result<Histories> {
    let trash: Vec<TrashItem> = serde_json::from_value(lab.report("trash", project)?)?;
    let trashed = trash.into_iter().filter(|item| !item.folder).map(|item| item.path);
    let live = contents(project)?.into_keys().map(|file| project.join(file));
    let histories = parallel::each(&Vec::from_iter(trashed.chain(live)), |path| {
        let items: Vec<HistoryItem> = serde_json::from_value(lab.report("history", path)?)?;
        let versions = items.into_iter().map(|HistoryItem { kind, workstation, file }| {
            Ok(Version { kind, workstation, content: file.as_deref().map(hash_of).transpose()? })
        });
        Ok((path.strip_prefix(project)?.into(), versions.collect::<Result<_>>()?))
    })?;
    Ok(Histories::from_iter(histories))
}

fn hash_of(path: &Path) -> Result<Hash> {
    let bytes = fs::read(path).with_context(|| format!("two-losses: cannot read {path:?}"))?;
    Ok(blake3::hash(&bytes))
}

/// A workstation shows the last version of every file, and nothing else.
pub fn disagreements(histories: &Histories, workstation: &str, shown: &Contents) -> Vec<String> {
    let last = |file: &PathBuf| {
        let took_effect = |version: &&Version| !matches!(&*version.kind, "side" | "unfinished");
        histories.get(file)?.iter().rfind(took_effect)?.content
    };
    let files = histories.keys().chain(shown.keys().filter(|&it| !histories.contains_key(it)));
    let differing = files.filter(|&file| shown.get(file).copied() != last(file));
    let describe = |file| {
        let (shown, last) = (shown.get(file), last(file));
        format!("one-order: in the end {workstation} reads {shown:?} from {file:?}, not {last:?}")
    };
    differing.map(describe).collect()
}

/// A project that nobody has touched since its episode still holds what it held then.
pub fn changes(then: &Histories, now: &Histories) -> Vec<String> {
    let changed = then.iter().filter(|&(file, history)| now.get(file) != Some(history));
    let describe = |(file, history)| {
        format!("two-losses: an old {file:?} had {history:?}, and has {:?}", now.get(file))
    };
    changed.map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(versions: &[(&str, &str)]) -> Histories {
        let version = |&(kind, text): &(&str, &str)| Version {
            kind: kind.into(),
            workstation: "a".into(),
            content: Some(blake3::hash(text.as_bytes())),
        };
        Histories::from([("f~".into(), versions.iter().map(version).collect())])
    }

    #[test]
    fn a_stale_missing_or_extra_file_is_caught() {
        let histories = history(&[("saved", "v1"), ("saved", "v2"), ("side", "stale")]);
        let count = |shown: &[(&str, &str)]| {
            let shown = shown.iter().map(|(file, text)| (file.into(), blake3::hash(text.as_ref())));
            disagreements(&histories, "b", &shown.collect()).len()
        };
        assert_eq!(count(&[("f~", "v2")]), 0);
        assert_eq!(count(&[("f~", "v1")]), 1);
        assert_eq!(count(&[]), 1);
        assert_eq!(count(&[("f~", "v2"), ("f.tmp", "v2")]), 1);
    }

    #[test]
    fn an_old_history_that_changes_is_caught() {
        let then = history(&[("saved", "v1"), ("side", "stale")]);
        assert!(changes(&then, &then).is_empty());
        assert_eq!(changes(&then, &history(&[("saved", "v1")])).len(), 1);
    }
}
