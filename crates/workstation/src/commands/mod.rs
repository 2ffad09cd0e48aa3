//! The artists' commands, as the running workstation carries them out.

mod activity;
mod changes;
mod conflicts;
mod copies;
mod history;
mod importing;
mod keeping;
mod naming;
mod notices;
mod restore;
mod settling;
mod shown;
pub(crate) mod snapshots;
mod status;
mod sync;
mod thawing;
mod usage;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context as _, bail};
use rushes_drive::{Caller, Errno, Stat, Stop};
use rushes_hub_api::HubError;
use rushes_ledger::{
    self as ledger, Case, Change, DrivePath, FileId, Located, Name, OpId, Outcome, Query, Verdict,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::control::server::done;
use crate::control::{Command, Progress, Request};
use crate::{Parts, ask};
pub(crate) use changes::Listeners;
pub(crate) use shown::ShownConflicts;

/// One command under way.
struct Context<'a> {
    parts: &'a Arc<Parts>,
    path: DrivePath,
    progress: &'a watch::Sender<Progress>,
    /// For a reply that comes in parts.
    output: &'a mpsc::Sender<Vec<u8>>,
    must_finish: &'a AtomicBool,
}

/// Returns the encoded reply. Once it has set `must_finish`, it goes on even if its caller has gone.
pub(crate) async fn run(
    parts: &Arc<Parts>,
    request: Request,
    progress: &watch::Sender<Progress>,
    output: &mpsc::Sender<Vec<u8>>,
    must_finish: &AtomicBool,
) -> anyhow::Result<Vec<u8>> {
    let context =
        &Context { parts, path: drive_path(parts, &request.path)?, progress, output, must_finish };
    snapshots::require_outside(context, &request.command)?;
    if matches!(request.command, Command::Release | Command::Unwarm) {
        context.see_through();
    }
    match request.command {
        Command::Status => Ok(done(status::status(context).await)),
        Command::Sync { archived } => sync::sync(context, archived).await.map(done),
        Command::Pin => keeping::pin(context, None).await.map(done),
        Command::Relink { maps, checked } => {
            keeping::relink(context, maps, &checked).await.map(done)
        }
        Command::PinCut(handles) => keeping::pin(context, Some(handles)).await.map(done),
        Command::Unpin => keeping::unpin(context).await.map(done),
        Command::Warm { at } => keeping::warm(context, at, None).await.map(done),
        Command::WarmCut { at, handles } => {
            keeping::warm(context, at, Some(handles)).await.map(done)
        }
        Command::Unwarm => keeping::unwarm(context).await.map(done),
        Command::Reserve { term } => keeping::reserve(context, term).await.map(done),
        Command::Release => keeping::release(context).await.map(done),
        Command::Reservations => Ok(done(keeping::reservations(context).await)),
        Command::Conflicts => conflicts::list(context).await.map(done),
        Command::Conflicted => conflicts::paths(context).await.map(done),
        Command::Order { content, replacing } => {
            importing::order(context, content, replacing).await.map(done)
        }
        Command::Delete(versions) => Ok(done(importing::delete(context, versions).await)),
        Command::Name { uid, copies } => Ok(done(importing::name(context, uid, copies).await)),
        Command::Holdings(paths) => importing::holdings(context, &paths).await.map(done),
        Command::HashOf(file, version) => {
            importing::hash_of(context, file, version).await.map(done)
        }
        Command::HasHad(file, version) => {
            Ok(done(importing::item(context, file, version).await?.is_some()))
        }
        Command::Since(earlier) => importing::since(context, earlier).await.map(done),
        Command::Resolve(choice) => conflicts::resolve(context, &choice).await.map(done),
        Command::History => history::history(context).await.map(done),
        Command::Restore(point) => restore::restore(context, point).await.map(done),
        Command::Snapshot(name) => snapshots::take(context, &name).await.map(done),
        Command::DropSnapshot(name) => snapshots::drop(context, &name).await.map(done),
        Command::Snapshots => snapshots::list(context).await.map(done),
        Command::Trash => history::trash(context).await.map(done),
        Command::Usage => usage::usage(context).await.map(done),
        Command::Find(pattern) => usage::find(context, pattern.as_bytes()).await.map(done),
        Command::Notices => notices::list(context).await.map(done),
        Command::Changes => changes::follow(context).await.map(|never| match never {}),
        Command::Copies => copies::copies(context).await.map(done),
        Command::IgnoreColleague(name) => crate::colleagues::locks::ignore(parts, &name).map(done),
        Command::Settings => Ok(done(parts.local.peek(|drive| drive.settings().clone()))),
    }
}

fn drive_path(parts: &Parts, absolute: &OsStr) -> anyhow::Result<DrivePath> {
    let inside = Path::new(absolute).strip_prefix(&parts.mount).with_context(|| {
        format!("the drive is mounted at {}; name a path under that", parts.mount.display())
    })?;
    Ok(DrivePath(inside.iter().map(|name| Name::new(name.as_bytes())).collect::<Result<_, _>>()?))
}

impl Context<'_> {
    /// Whether `path` is `folder` or lies under it, as its project tells names apart.
    fn is_within(&self, path: &DrivePath, folder: &DrivePath) -> bool {
        let project = |name| self.parts.local.peek(|drive| drive.subfolder(FileId::ROOT, name));
        let case = || path.0.first().and_then(project).map(FileId::case);
        path.is_within(folder, Case::Sensitive)
            || (path.is_within(folder, Case::Insensitive) && case() != Some(Case::Sensitive))
    }

    fn report(&self, doing: impl Into<String>) {
        self.progress.send_replace(Progress { doing: doing.into(), ..Progress::default() });
    }

    /// For work that must not be left half done.
    fn see_through(&self) {
        self.must_finish.store(true, Relaxed);
    }

    fn absolute(&self, path: &DrivePath) -> String {
        self.in_mount(path).to_string_lossy().into_owned()
    }

    fn in_mount(&self, path: &DrivePath) -> PathBuf {
        let mut absolute = self.parts.mount.clone();
        absolute.extend(path.0.iter().map(|name| OsStr::from_bytes(name.as_bytes())));
        absolute
    }

    /// `None` if nothing is there.
    async fn stat(&self, path: &DrivePath) -> anyhow::Result<Option<(Stat, FileId)>> {
        let located = self.parts.local.patiently(|drive, now| {
            let stat = drive.locate(now, path)?;
            Ok(drive.file_id(stat.node).map(|file| (stat, file)))
        });
        match located.await {
            Err(refusal) if matches!(refusal.errno, Errno::NotFound | Errno::NotFolder) => Ok(None),
            located => Ok(located?),
        }
    }

    /// The file or folder that the command names.
    async fn file(&self) -> anyhow::Result<FileId> {
        let found = self.stat(&self.path).await?;
        Ok(found.context("it does not exist on the shared drive; see `rushes trash`")?.1)
    }

    /// As [`Self::file`], or else what was last deleted at that path.
    async fn file_or_deleted(&self) -> anyhow::Result<FileId> {
        match self.stat(&self.path).await? {
            Some((_, file)) => Ok(file),
            None => Ok(self.occupants().await?.remove(0).entry.id),
        }
    }

    /// All that has the path or was deleted from it, also in folders that have since been replaced.
    /// What has it now comes first, and then the last deleted. There is at least one.
    async fn occupants(&self) -> anyhow::Result<Vec<Located>> {
        Ok(ask::pages(self.parts, |_| Query::Occupants(self.path.clone())).await?)
    }

    /// An absolute path that opens `content`. It is valid UTF-8, so that JSON can carry it.
    fn openable(
        &self,
        name: &Name,
        version: (ledger::VersionId, OpId),
        content: ledger::Content,
        modified_ns: i64,
    ) -> String {
        let text = name.as_bytes().utf8_chunks().map(|chunk| chunk.valid()).collect::<String>();
        let name = Name::new(text).or_else(|_| Name::new("file")).expect("a valid name");
        self.absolute(
            &self.parts.local.with_drive(|drive, now| {
                drive.show_version(now, &name, version, content, modified_ns)
            }),
        )
    }

    fn openable_entry(&self, entry: &ledger::Entry) -> String {
        self.openable(
            &entry.name,
            (ledger::VersionId(entry.id, entry.version), entry.made_by),
            entry.content.clone(),
            entry.attributes.modified_ns,
        )
    }

    /// Has the hub decide `change`, after this machine's earlier changes to the same files.
    async fn request(&self, change: Change) -> anyhow::Result<Verdict> {
        let local = &self.parts.local;
        // Only the mount's user may ask, or root on their behalf.
        let asker = Caller { uid: rustix::process::geteuid().as_raw(), ..Caller::default() };
        let answer = local.patiently(|drive, now| {
            let (sender, answer) = oneshot::channel();
            let request = drive.request(now, change.clone())?;
            drive.sign_request(now, request, &asker);
            local.requests.lock().insert(request, sender);
            Ok::<_, Stop>(answer)
        });
        let lost = |_| {
            let cause =
                "the hub or its bucket went out of reach before it answered; see `rushes status`";
            HubError::Unknown(cause.into())
        };
        let outcome = answer.await?.await.map_err(lost)?;
        if matches!(change, Change::Reserve { .. } | Change::Release { .. }) {
            // Offline after a crash, this workstation goes by the reservations on its disk.
            _ = local.journal.durable_unless_full(local.journal.mark()).await;
        }
        match outcome {
            Outcome::Decided { verdict: Verdict::Refused(refusal), .. } => bail!(refusal),
            Outcome::Decided { verdict, .. } => Ok(verdict),
            Outcome::Held(ledger::Hold::Reserved(reservation)) => bail!("{reservation}"),
            Outcome::Held(hold) => bail!(hold),
        }
    }
}

fn is_unknown<T>(result: &anyhow::Result<T>) -> bool {
    result.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(HubError::Unknown(_))))
}

/// Names the file in the error of a request. `done` is such a word as "restored".
fn of_file<T>(result: anyhow::Result<T>, path: &DrivePath, done: &str) -> anyhow::Result<T> {
    let was = if is_unknown(&result) { "may or may not be" } else { "was not" };
    result.with_context(|| format!("{path} {was} {done}"))
}

/// For a command on many files, each of which has been tried. An unknown outcome comes first.
fn all_or_first_error<T>(mut results: Vec<anyhow::Result<T>>) -> anyhow::Result<Vec<T>> {
    results.sort_by_key(|it| !is_unknown(it));
    let (total, failed) = (results.len(), results.iter().filter(|result| result.is_err()).count());
    let all: anyhow::Result<_> = results.into_iter().collect();
    match total {
        1 => all,
        _ => all.with_context(|| format!("{} of {total} files were done", total - failed)),
    }
}
