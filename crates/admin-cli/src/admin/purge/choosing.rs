//! Which project a name stands for. Projects can share one, so any doubt is a refusal.

use anyhow::{Context, Result, bail, ensure};
use rushes_ledger::{DrivePath, FileId, Located, PurgeStage, Query, Time};

use super::{Order, orders, state};
use crate::session::Session;

struct Namesake {
    id: FileId,
    deleted: Option<Time>,
    is_purged: bool,
}

impl std::fmt::Display for Namesake {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let purged = if self.is_purged { ", and purged" } else { "" };
        match self.deleted {
            Some(time) => write!(f, "\n  --id {}: deleted at {time}{purged}", self.id),
            None => write!(f, "\n  --id {}: in use; delete it first", self.id),
        }
    }
}

/// With the time of its deletion.
pub async fn to_purge(
    session: &Session,
    path: &DrivePath,
    id: Option<FileId>,
) -> Result<(FileId, Time)> {
    let all = session.hub.query_pages(usize::MAX, |_| Query::Occupants(path.clone())).await;
    let all: Vec<Located> = all.with_context(|| format!("cannot find {path}"))?;
    let mut found = Vec::new();
    for it in all.iter().filter(|it| it.is_project() && id.is_none_or(|id| id == it.entry.id)) {
        let (purge, _) = state(session, it.entry.id, session.position).await?;
        let is_purged = purge.is_some_and(|it| matches!(it.stage, PurgeStage::Done(_)));
        // The latest may be meant even if it has gone, by a command that is being repeated.
        if !is_purged || found.is_empty() {
            let deleted = it.deleted.as_ref().map(|it| it.committed);
            found.push(Namesake { id: it.entry.id, deleted, is_purged });
        }
    }
    ensure!(id.is_none() || !found.is_empty(), "no project named {path} has that id");
    match found[..] {
        [Namesake { id, deleted: Some(time), .. }] => Ok((id, time)),
        [] | [_] => bail!("{path} is not a deleted project; delete it first"),
        _ => bail!(
            "several projects have been named {path}; add the one that you mean:{}",
            String::from_iter(found.iter().map(Namesake::to_string))
        ),
    }
}

pub async fn to_cancel(session: &Session, path: &DrivePath, id: Option<FileId>) -> Result<FileId> {
    let mut found = orders(&session.hub, session.position).await?;
    found.retain(|Order(it)| {
        it.name.key() == path.0[0].key() && id.is_none_or(|id| id == it.project)
    });
    match &found[..] {
        [] => bail!("no purge of {path} is waiting; `rushes admin status` lists those that are"),
        [Order(only)] => Ok(only.project),
        _ => bail!(
            "several projects named {path} have a purge; add the one that you mean:{}",
            String::from_iter(found.iter().map(|it| format!("\n  {it}")))
        ),
    }
}
