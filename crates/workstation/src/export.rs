//! Writes a stopped workstation's queued saves out as files, with no hub and no network.
//!
//! The queue is left as it is, so a machine that can still send its saves later will.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rushes_cache::Cache;
use rushes_drive::{Content, Settings, UnsentSave};
use rushes_format::{BlockId, VerifiedBlock};
use rushes_hub_api::Enrolment;
use rushes_ledger::{Attributes, DrivePath, Name};
use rushes_staging::BlockSource;
use rustix::fs::{Mode, OFlags, XattrFlags, fsetxattr, mkdirat, openat, renameat, symlinkat};
use serde::Serialize;

use crate::journal::{copying, set_aside};
use crate::lifecycle::{lock_data_folder, recover};
use crate::local::Local;

#[derive(Serialize)]
pub struct ExportedSave {
    /// In the drive.
    pub path: String,
    pub file: String,
    pub problem: Option<String>,
}

struct CacheOnly(Cache);

impl BlockSource for CacheOnly {
    async fn fetch(&self, id: BlockId) -> io::Result<VerifiedBlock> {
        self.0.peek(id).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

/// A save that the drive showed gets its name. Any other gets a note and a number beside it.
/// Commits that the hub has lost are always among them.
pub async fn export_queue(
    enrolment: &Enrolment,
    settings: Settings,
    cache_folder: &Path,
    folder: &Path,
    all_committed: bool,
) -> anyhow::Result<Vec<ExportedSave>> {
    let cannot = || format!("cannot export into {}", folder.display());
    let copy = prepare(&enrolment.folder, folder).with_context(cannot)?;
    let data = copy.as_ref().map_or(&*enrolment.folder, |(_, copy)| copy.path());
    let (_data_lock, local, ..) = recover(enrolment, data, settings, (&[], &Default::default()))?;
    crate::revoked::note_user(&local, enrolment);
    let exported = write_saves(&local, cache_folder, folder, all_committed).await;
    local.close();
    // What a damaged queue has lost cannot be listed.
    let aside = enrolment.folder.join(set_aside::FOLDER);
    let lost = (aside.exists() || data.join(set_aside::FOLDER).exists()).then(|| ExportedSave {
        path: String::new(),
        file: aside.to_string_lossy().into(),
        problem: Some(set_aside::EXPLANATION.into()),
    });
    let exported = exported.map(|saves| saves.into_iter().chain(lost).collect());
    exported.with_context(cannot)
}

/// How many saves only this stopped workstation has.
/// Also returns their author, if the folder has since joined for someone else.
pub fn count_unsent_saves(
    enrolment: &Enrolment,
    settings: Settings,
) -> anyhow::Result<(usize, Option<String>)> {
    let scratch = tempfile::tempdir_in(&enrolment.folder)?;
    let copy = prepare(&enrolment.folder, scratch.path())?;
    let data = copy.as_ref().map_or(&*enrolment.folder, |(_, copy)| copy.path());
    let (_data_lock, local, ..) = recover(enrolment, data, settings, (&[], &Default::default()))?;
    let count =
        local.peek(|drive| drive.committed_saves(false).chain(drive.unsent_saves()).count());
    let author = crate::revoked::other_user(&local, enrolment);
    local.close();
    ensure!(!data.join(set_aside::FOLDER).exists(), set_aside::EXPLANATION);
    Ok((count, author))
}

/// Makes `folder`, with a passing copy of the queue in it if that is an earlier release's.
fn prepare(data: &Path, folder: &Path) -> anyhow::Result<Option<(File, tempfile::TempDir)>> {
    let data_lock = lock_data_folder(data)?;
    fs::create_dir_all(folder)?;
    ensure!(fs::read_dir(folder)?.next().is_none(), "it is not empty; name a new folder");
    if !copying::may_be_earlier(data) {
        return Ok(None);
    }
    let private = fs::Permissions::from_mode(0o700);
    let copy = tempfile::Builder::new().permissions(private).tempdir_in(folder)?;
    copying::copy(data, copy.path())?;
    Ok(Some((data_lock, copy)))
}

async fn write_saves(
    local: &Local,
    cache_folder: &Path,
    folder: &Path,
    all_committed: bool,
) -> anyhow::Result<Vec<ExportedSave>> {
    let cache = CacheOnly(Cache::open(cache_folder, u64::MAX / 128)?);
    let mut saves: Vec<_> = local.peek(|drive| {
        drive.committed_saves(all_committed).chain(drive.unsent_saves()).enumerate().collect()
    });
    let withheld = saves.extract_if(.., |(_, it)| it.withheld_for.is_some());
    let owners = BTreeSet::from_iter(withheld.filter_map(|(_, it)| it.withheld_for));
    let mut exported = Vec::from_iter(owners.into_iter().map(|user| {
        ExportedSave {
        path: String::new(),
        file: format!("the saves of {user}"),
        problem: Some(
            "this workstation's user is not known to have their projects; mount the drive once \
             with that access"
                .into(),
        ),
    }
    }));
    // Every folder has its name first, so that no file or symlink is in its way.
    let mut taken = BTreeSet::new();
    for (_, save) in &saves {
        let above = &save.path.0[..save.path.0.len().saturating_sub(1)];
        taken.extend((1..=above.len()).map(|depth| above[..depth].to_vec()));
    }

    while let Some((number, save)) = saves.pop() {
        let UnsentSave { ref path, note, .. } = save;
        let mut name_with = |note: Option<&str>| {
            let first = note.map(|note| format!("{note} {}", number + 1));
            let others = (1..).map(|tries| Some(format!("save {}-{tries}", number + 1)));
            let mut all = [first].into_iter().chain(others).map(|note| {
                let DrivePath(mut names) = path.clone();
                if let Some((name, note)) = names.last_mut().zip(note) {
                    *name = name.with_note(&note);
                }
                names
            });
            all.find(|names| taken.insert(names.clone())).expect("they never end")
        };
        let mut file = name_with(note);
        let problem = match write(local, &save, &cache, (folder, &file)).await {
            Ok(problem) => problem,
            Err(error) => {
                let marked = name_with(Some("damaged save"));
                file = rename(folder, &file, &marked).map_or(file, |()| marked);
                Some(error.to_string())
            }
        };
        let path = String::from_utf8_lossy(&path.to_bytes()).into();
        exported.push(ExportedSave {
            path,
            file: under(folder, &file).to_string_lossy().into(),
            problem,
        });
    }
    // Their names too, before anyone wipes the data folder.
    rustix::fs::syncfs(File::open(folder)?)?;
    exported.reverse();
    Ok(exported)
}

/// Returns what the file lacks.
async fn write(
    local: &Local,
    save: &UnsentSave,
    cache: &CacheOnly,
    (top, names): (&Path, &[Name]),
) -> io::Result<Option<String>> {
    let (folder, name) = make_way(top, names)?;
    if let Content::Symlink(target) = &save.content {
        symlinkat(&target[..], folder, name)?;
        return Ok(None);
    }
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
    let file = File::from(openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?);
    let missing_bytes = local.bytes_of(&save.content)?.write_to(&file, cache).await?;
    let unset = set_attributes(&file, &save.attributes).err();
    file.sync_all()?;
    Ok(match missing_bytes {
        0 => unset.map(|it| format!("its bytes are whole, but its attributes were not set: {it}")),
        bytes => Some(format!(
            "{bytes} bytes that this save did not change are not on this machine, and read as zeros"
        )),
    })
}

fn set_attributes(file: &File, attributes: &Attributes) -> io::Result<()> {
    let age = Duration::from_nanos(attributes.modified_ns.unsigned_abs());
    file.set_modified(if attributes.modified_ns < 0 {
        UNIX_EPOCH - age
    } else {
        UNIX_EPOCH + age
    })?;
    for (name, value) in &attributes.xattrs {
        fsetxattr(file, &name[..], value, XattrFlags::empty())?;
    }
    // Root may be exporting, so nothing is left set-user-ID.
    file.set_permissions(Permissions::from_mode(attributes.mode & 0o777))
}

fn rename(top: &Path, from: &[Name], to: &[Name]) -> io::Result<()> {
    let (from, to) = (make_way(top, from)?, make_way(top, to)?);
    Ok(renameat(from.0, from.1, to.0, to.1)?)
}

/// The last name and its folder. It goes name by name, as the drive's paths can be longer than Linux's.
fn make_way<'a>(top: &Path, names: &'a [Name]) -> io::Result<(OwnedFd, &'a [u8])> {
    let (last, above) = names.split_last().ok_or(io::ErrorKind::InvalidFilename)?;
    let mut folder = OwnedFd::from(File::open(top)?);
    for name in above.iter().map(Name::as_bytes) {
        match mkdirat(&folder, name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(rustix::io::Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        folder = openat(folder, name, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())?;
    }
    Ok((folder, last.as_bytes()))
}

fn under(folder: &Path, names: &[Name]) -> PathBuf {
    let mut path = folder.to_owned();
    path.extend(names.iter().map(|name| OsStr::from_bytes(name.as_bytes())));
    path
}
