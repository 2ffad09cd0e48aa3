//! `rushes resolve`, and the copying that it takes to keep a merged file.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rushes_workstation::control::reports::{Resolved, Version};
use rushes_workstation::control::{Choice, Command};
use rustix::fs::OFlags;

use crate::import::copy_user_attributes;
use crate::session::{self, Link, Session, all_sent};

/// Returns the paths resolved.
pub fn resolve(session: &Session, keep: &Path) -> Result<Vec<String>> {
    let choice = match keep.to_string_lossy().to_lowercase().as_str() {
        "current" => Choice::Current,
        "mine" => Choice::Mine,
        "both" => Choice::Both,
        _ => {
            ensure_file(keep, fs::symlink_metadata(keep).is_ok_and(|found| !found.is_dir()))?;
            Choice::File(session::resolve(keep, Link::Itself)?.into())
        }
    };
    let resolved: Resolved = session.call(Command::Resolve(choice))?;
    if !resolved.copy_needed {
        return Ok(resolved.paths);
    }
    ensure_file(keep, keep.is_file())?;
    let copy = session.path.with_file_name(format!(".rushes-resolve-{}.tmp", std::process::id()));
    keep_merged(session, keep, &copy).inspect_err(|_| drop(fs::remove_file(&copy)))
}

fn ensure_file(keep: &Path, is_file: bool) -> Result<()> {
    ensure!(
        is_file,
        "{} is not a file; keep current, mine, both, or a file from `rushes conflicts`",
        keep.display()
    );
    Ok(())
}

/// The conflict ends only once the drive has the whole copy. A rename then puts that in place,
/// which never writes through a symlink.
fn keep_merged(session: &Session, merged: &Path, copy: &Path) -> Result<Vec<String>> {
    let write = || io::copy(&mut File::open(merged)?, &mut File::create_new(copy)?);
    write()
        .and_then(|_| File::open(copy)?.sync_all())
        .with_context(|| format!("{} cannot be copied into the drive", merged.display()))?;
    let resolved: Resolved = session.call(Command::Resolve(Choice::Merged))?;
    replace(session, copy, resolved.version).with_context(|| {
        format!(
            "the conflict has ended, but {} was not copied over it; copy it yourself",
            merged.display()
        )
    })?;
    let complaints = session.call(Command::Sync { archived: false })?;
    // They may be about earlier saves.
    if !is_saved_since(session, resolved.version)? {
        all_sent(complaints).with_context(|| {
            format!("the conflict has ended, but the drive does not have {}", merged.display())
        })?;
    }
    let open: Vec<OsString> = session.call(Command::Conflicted)?;
    ensure!(open.is_empty(), "someone saved it meanwhile; see `rushes conflicts`");
    Ok(resolved.paths)
}

fn replace(session: &Session, copy: &Path, seen_version: u64) -> Result<()> {
    let no_link = OFlags::NOFOLLOW.bits() as i32;
    let mut resolved = File::options().read(true).custom_flags(no_link).open(&session.path)?;
    // Loading the resolved version makes it the base of this save.
    io::copy(&mut resolved, &mut io::sink())?;
    ensure!(!is_saved_since(session, seen_version)?, "someone has saved it since");
    copy_user_attributes(&resolved, &File::open(copy)?)?;
    fs::set_permissions(copy, resolved.metadata()?.permissions())?;
    Ok(fs::rename(copy, &session.path)?)
}

fn is_saved_since(session: &Session, version: u64) -> Result<bool> {
    let history: Vec<Version> = session.call(Command::History)?;
    let is_newer =
        |it: &Version| it.version > version as i64 && matches!(&*it.kind, "saved" | "restored");
    Ok(history.iter().any(is_newer))
}
