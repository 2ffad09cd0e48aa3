//! `rushes changes`: passes on the commits under a path, for as long as its caller listens.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::ensure;
use jiff::Timestamp;
use parking_lot::Mutex;
use rushes_drive::{Backlog, CommittedChange, Content, Line, What};
use rushes_hub_api::protocol::MAX_WATCHED_FOLDERS;
use rushes_ledger::DrivePath;
use tokio::sync::Notify;

use super::Context;
use crate::Parts;
use crate::control::reports::Changed;
use crate::control::server::part;

const MAX_SENT_TOGETHER: usize = 256;
/// The rest of what the hub will follow for one machine is left for programs.
const MAX_FOLDERS: usize = MAX_WATCHED_FOLDERS * 3 / 4;

#[derive(Default)]
pub(crate) struct Listeners(Mutex<Vec<Arc<Listener>>>);

struct Listener {
    top: DrivePath,
    backlog: Mutex<Backlog<CommittedChange>>,
    has_news: Notify,
}

impl Listeners {
    pub fn tell(&self, line: &Line) {
        for listener in self.0.lock().iter().filter(|it| line.is_for(&it.top)) {
            listener.backlog.lock().push(line.change.clone());
            listener.has_news.notify_one();
        }
    }
}

/// Listens until it is dropped.
struct Listening<'a>(&'a Parts, Arc<Listener>);

impl<'a> Listening<'a> {
    fn begin(parts: &'a Parts, top: &DrivePath) -> Self {
        let (backlog, has_news) = Default::default();
        let listener = Arc::new(Listener { top: top.clone(), backlog, has_news });
        parts.local.listeners.0.lock().push(listener.clone());
        parts.local.with_drive(|drive, _| drive.watch_tree(top.clone()));
        Self(parts, listener)
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.0.local.with_drive(|drive, _| drive.unwatch_tree(&self.1.top));
        self.0.local.listeners.0.lock().retain(|it| !Arc::ptr_eq(it, &self.1));
    }
}

/// The first part is empty, and says that no later commit will be missed.
pub(super) async fn follow(context: &Context<'_>) -> anyhow::Result<Infallible> {
    context.file().await?;
    let (local, listening) = (&context.parts.local, Listening::begin(context.parts, &context.path));
    let Listener { backlog, has_news, .. } = &*listening.1;
    let require_room = || {
        let has_room = local.peek(|drive| drive.listed_folders()) <= MAX_FOLDERS;
        ensure!(
            has_room,
            "this machine would follow over {MAX_FOLDERS} folders; name a smaller tree"
        );
        Ok(())
    };
    context.report("listing its folders");
    while let changed = local.changed()
        && local.peek(|drive| drive.is_listing_watched())
    {
        require_room()?;
        changed.await;
    }
    let mut changes = Vec::new();
    loop {
        local.journal.durable(local.view_mark()).await;
        local.kernel_caught_up().await;
        let reports = Vec::from_iter(changes.drain(..).map(|it| describe(context, it)));
        context.output.send(part(reports)).await?;
        while backlog.lock().is_empty() {
            has_news.notified().await;
        }
        require_room()?;
        changes.extend(std::iter::from_fn(|| backlog.lock().pop()).take(MAX_SENT_TOGETHER));
    }
}

fn describe(context: &Context, change: CommittedChange) -> Changed {
    let kind = match change.what {
        What::Created | What::Saved if change.file.is_growing() => "growing",
        What::Created => "created",
        What::Saved => "saved",
        What::Attributes => "attributes",
        What::RenamedFrom(_) => "renamed",
        What::Deleted => "deleted",
    };
    Changed {
        time: Timestamp::now(),
        kind: kind.into(),
        path: context.absolute(&change.at),
        from: change.source().map(|it| context.absolute(it)),
        folder: change.file.is_folder(),
        version: change.file.version,
        size: Content::from(change.file.content).size(),
        user: change.file.author.user,
        workstation: change.file.author.workstation,
    }
}
