//! What `rushes usage` and `rushes find` print.

use std::cmp::Reverse;
use std::ffi::{OsStr, OsString};
use std::io::{IsTerminal, stdout};
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use bytesize::ByteSize;
use rushes_ledger::{FolderUsage, UsageReport};
use rushes_terminal::{inert, print, print_bytes, print_table};
use rushes_workstation::control::Command;
use serde::{Deserialize, Serialize, Serializer};

use crate::session::Session;

#[derive(Serialize)]
pub struct Usage {
    path: String,
    #[serde(flatten)]
    usage: rushes_ledger::Usage,
    /// That of its project.
    quota_bytes: Option<u64>,
    /// The folders directly in it, largest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    inside: Vec<Usage>,
}

pub fn measure(session: &Session) -> Result<Usage> {
    let (whole, mut inside): (UsageReport, Vec<FolderUsage>) = session.call(Command::Usage)?;
    inside.retain(|it| !it.is_deleted || it.usage.trash_bytes > 0);
    inside.sort_by_key(|it| (Reverse(it.usage.all_bytes()), it.name.clone()));
    let describe = |it: FolderUsage| Usage {
        path: session.path.join(OsStr::from_bytes(it.name.as_bytes())).display().to_string(),
        usage: it.usage,
        quota_bytes: it.quota.map(|it| it.bytes),
        inside: Vec::new(),
    };
    Ok(Usage {
        path: session.path.display().to_string(),
        usage: whole.usage,
        quota_bytes: whole.quota.map(|it| it.bytes),
        inside: inside.into_iter().map(describe).collect(),
    })
}

/// The path itself, and then each folder in it, largest first.
pub fn show_usage(whole: Usage) -> Result<()> {
    let size = |bytes| ByteSize(bytes).to_string();
    let row = |Usage { path, usage, quota_bytes, .. }: &Usage| {
        [
            size(usage.current_bytes),
            size(usage.history_bytes),
            size(usage.trash_bytes),
            usage.files.to_string(),
            quota_bytes.map_or("-".into(), size),
            path.clone(),
        ]
    };
    let rows = [&whole].into_iter().chain(&whole.inside).map(row);
    print_table(&["current", "history", "trash", "files", "quota", "path"], rows)
}

#[derive(Deserialize)]
pub struct Paths(Vec<OsString>);

impl Serialize for Paths {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|path| path.to_string_lossy()))
    }
}

impl Paths {
    /// A pipe gets each path as it is, so that it opens, unless a line break would make two of it.
    pub fn show(self) -> Result<()> {
        let is_for_program = !stdout().is_terminal();
        self.0.iter().try_for_each(|path| match path.as_encoded_bytes() {
            raw if is_for_program && !raw.iter().any(u8::is_ascii_control) => {
                print_bytes(&[raw, b"\n"].concat())
            }
            _ => print(&(inert(&path.to_string_lossy()) + "\n")),
        })
    }
}
