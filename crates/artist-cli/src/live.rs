//! `rushes live`. The mark is an extended attribute, so it moves with its folder and works offline.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rushes_drive::LIVE_XATTR;
use rushes_workstation::control::Command;
use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};

use crate::session::{Link, Session};

pub fn set(session: &Session, is_live: bool) -> Result<()> {
    let folder = &*session.path;
    let is_marked = |it: &&Path| getxattr(*it, LIVE_XATTR, &mut [0u8; 0]).is_ok();
    ensure!(
        folder.metadata()?.is_dir(),
        "it is a file; name the folder that will be recorded into"
    );
    let is_top = folder.parent().is_none_or(|it| Session::find(it, Link::Followed).is_err());
    ensure!(!is_top, "the whole drive cannot be live; name a folder in it");
    let changed = match (is_live, is_marked(&folder)) {
        (true, false) => setxattr(folder, LIVE_XATTR, b"on", XattrFlags::empty()),
        (false, true) => removexattr(folder, LIVE_XATTR),
        _ => Ok(()),
    };
    changed.context("the drive refused, and `rushes status` says why")?;
    if let Some(above) = folder.ancestors().find(is_marked).filter(|_| !is_live) {
        bail!("it is still live, as part of {}; turn that off", above.display());
    }
    if session.status()?.online {
        session.call::<Vec<String>>(Command::Sync { archived: false })?;
    }
    Ok(())
}
