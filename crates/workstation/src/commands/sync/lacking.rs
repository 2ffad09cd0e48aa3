//! What `sync --archived` and `status` say of the versions that a bucket lost when it went back.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, DrivePath, Lacking, Query};
use rushes_store::Walked;
use tokio::time::sleep;

use crate::ask;
use crate::commands::Context;
use crate::control::reports::Notice;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_NAMED: usize = 20;

/// Waits for what the bucket has lost to be sent again, and complains of each file that is not.
pub(super) async fn complaints(context: &Context<'_>) -> Result<BTreeSet<String>, HubError> {
    let mut files = own(context).await;
    files.extend(loop {
        match anyones(context).await {
            Ok(Some(files)) => break files,
            Ok(None) => context.report("waiting for the hub to check the bucket for losses"),
            Err(error) if error.is_transient() => context.report(format!("waiting: {error}")),
            Err(error) => return Err(error),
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
    Ok(files.iter().filter_map(complaint).collect())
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
    let current = all.into_iter().filter(|it| it.is_current);
    Ok(Some(current.filter_map(|it| Some((it.path?, it.version.root))).collect()))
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
