//! What `sync --archived` and `status` say of the versions that the bucket has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, DrivePath, FileId, Lacking, Located, Query};
use rushes_store::{StoreError, Walked};
use tokio::time::sleep;

use crate::ask;
use crate::commands::Context;
use crate::control::reports::Notice;
use crate::publish::doubts;

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A store that has just started is found within this.
const STORE_PATIENCE: Duration = Duration::from_secs(5);
const MAX_NAMED: usize = 20;
pub(super) const UNMENDED: &str = "has blocks that the bucket has lost or damaged, and no office has \
    sent them yet; switch on any machine that may have it, or save it again";

/// Waits for what the bucket has lost to be sent again, and complains of each file that is not.
pub(super) async fn complaints(context: &Context<'_>) -> Result<BTreeSet<String>, HubError> {
    let mut files = own(context).await;
    files.extend(loop {
        match patiently(context, || anyones(context)).await? {
            Some(files) => break files,
            None => context.report("waiting for the hub to check the bucket for losses"),
        }
        sleep(CHECK_INTERVAL).await;
    });
    files.retain(|(path, _)| context.is_within(path, &context.path));
    if !files.is_empty() {
        context.report("asking every office for what the bucket has lost");
    }
    let found = context.parts.swarm.store().seek(files.iter().map(|it| it.1).collect()).await;
    let complaint = |(path, root): &(DrivePath, BlockId)| match &found[root] {
        Ok(Walked::Whole(_)) => None,
        Ok(Walked::Missing(_)) => Some(format!(
            "{path} was lost when the bucket went back, and no office has sent it yet; switch on \
             any machine that may have it, save it again, or delete it"
        )),
        Err(error) => Some(format!("{path} may have been lost when the bucket went back: {error}")),
    };
    let mut complaints = BTreeSet::from_iter(files.iter().filter_map(complaint));
    complaints.extend(doubted(context, &found).await?);
    Ok(complaints)
}

/// Has the store look again for this machine's doubted saves, other than those just `sought`, and
/// has the offices mend them.
async fn doubted<T>(
    context: &Context<'_>,
    sought: &BTreeMap<BlockId, T>,
) -> Result<Vec<String>, HubError> {
    let (parts, mut complaints) = (context.parts, Vec::new());
    let is_within = |path: &DrivePath| context.is_within(path, &context.path);
    let mut saves = patiently(context, || doubts::doubted(parts, is_within)).await?;
    saves.retain(|(it, _)| !sought.contains_key(&it.root));
    for attempt in 1.. {
        if saves.is_empty() {
            break;
        }
        let began = Instant::now();
        while !parts.swarm.store().is_reachable() {
            // These were archived, and no other bucket has appeared yet. They stay in doubt.
            if began.elapsed() > STORE_PATIENCE && attempt == 1 {
                return Ok(complaints);
            }
            context.report("waiting for the store, to check what it has of earlier saves");
            sleep(CHECK_INTERVAL).await;
        }
        context.report("having the store check earlier saves");
        let mut faulty = Vec::new();
        for (save, file) in doubts::look_for(parts, std::mem::take(&mut saves)).await {
            match patiently(context, || ask::file(parts, Query::File(file))).await {
                Ok(it) if it.shows(save.root) && is_within(&it.path) => {
                    faulty.push((save, file, it.path))
                }
                Ok(_) | Err(HubError::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let found = parts.swarm.store().seek(faulty.iter().map(|it| it.0.root).collect()).await;
        for (save, file, path) in faulty {
            match &found[&save.root] {
                Err(StoreError::Unreachable) => saves.push((save, file)),
                Ok(Walked::Whole(_)) => {}
                Err(error) => {
                    complaints.push(format!("{path} cannot be checked in the bucket: {error}"))
                }
                Ok(Walked::Missing(_)) => complaints.push(format!("{path} {UNMENDED}")),
            }
        }
    }
    Ok(complaints)
}

pub(super) async fn patiently<T, F: Future<Output = Result<T, HubError>>>(
    context: &Context<'_>,
    ask: impl Fn() -> F,
) -> Result<T, HubError> {
    loop {
        match ask().await {
            Err(error) if error.is_transient() => context.report(format!("waiting: {error}")),
            answer => return answer,
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// The saves that this machine could not send again, where their files still show them.
async fn own(context: &Context<'_>) -> Vec<(DrivePath, BlockId)> {
    let mut files = Vec::new();
    for save in context.parts.publisher.setbacks.settled().await {
        let path = match ask::file(context.parts, Query::File(save.file)).await {
            Ok(file) => file.shows(save.root).then_some(file.path),
            Err(_) => Some(save.path),
        };
        files.extend(path.map(|path| (path, save.root)));
    }
    files
}

/// `None` until the hub has looked for them all.
async fn anyones(context: &Context<'_>) -> Result<Option<Vec<(DrivePath, BlockId)>>, HubError> {
    match ask::one(context.parts, Query::Stocktaking).await? {
        Answer::Stocktaking(progress) if progress.next.is_some() => return Ok(None),
        Answer::Stocktaking(progress) if progress.setback == 0 => return Ok(Some(Vec::new())),
        Answer::Stocktaking(_) => {}
        _ => return Err(HubError::wrong_reply()),
    }
    let all: Vec<Lacking> = ask::pages(context.parts, |from| Query::Lacking { from }).await?;
    if all.is_empty() {
        return Ok(Some(Vec::new()));
    }
    // A resolve or a restore may have given any of them to another file.
    let roots = BTreeSet::from_iter(all.iter().map(|it| it.version.root));
    let shown = files_at_path(context).await?.into_iter();
    let shown = shown.filter_map(|it| Some((it.path, it.entry.content.blocks()?.root)));
    let current = all.into_iter().filter(|it| it.is_current);
    let current = current.filter_map(|it| Some((it.path?, it.version.root)));
    Ok(Some(shown.filter(|(_, root)| roots.contains(root)).chain(current).collect()))
}

async fn files_at_path(context: &Context<'_>) -> Result<Vec<Located>, HubError> {
    let found = context.stat(&context.path).await.map_err(|it| HubError::Failed(it.to_string()))?;
    let Some((_, under)) = found else { return Ok(Vec::new()) };
    let mut all = ask::pages(context.parts, |from| Query::Tree { under, from }).await?;
    if under != FileId::ROOT {
        all.push(ask::file(context.parts, Query::File(under)).await?);
    }
    Ok(all)
}

/// They last as long as the losses do.
pub async fn notices(context: &Context<'_>) -> Vec<Notice> {
    let asked = context.parts.hub.query_pages(MAX_NAMED + 1, |from| Query::Lacking { from });
    let mut all: Vec<Lacking> = asked.await.unwrap_or_default();
    all.retain(|it| it.path.is_some());
    all.sort_by_key(|it| !it.is_current);
    let notice = |path: &DrivePath, text| Notice {
        time: jiff::Timestamp::now(),
        path: context.absolute(path),
        text,
    };
    let named = all.iter().take(MAX_NAMED);
    let named = named.filter_map(|it| Some(notice(it.path.as_ref()?, it.to_string())));
    let more = "has more versions whose blocks cannot be found; `rushes sync --archived` names \
                each file that is affected now";
    named
        .chain((all.len() > MAX_NAMED).then(|| notice(&DrivePath::default(), more.into())))
        .collect()
}
