//! Every notice that the hub has had for this user. `status` shows a whole piece of work as one.

use anyhow::ensure;
use rushes_ledger::{Answer, Query};

use super::Context;
use crate::ask;
use crate::control::reports::Notice;

pub(super) async fn list(context: &Context<'_>) -> anyhow::Result<Vec<Notice>> {
    let (mut all, mut after) = (Vec::new(), 0);
    while let Answer::Notices(page) = ask::one(context.parts, Query::Notices { after }).await?
        && let Some(last) = page.last()
    {
        after = last.number;
        all.extend(page.into_iter().filter(|it| context.is_within(&it.path, &context.path)).map(
            |it| Notice {
                time: it.time.timestamp(),
                path: context.absolute(&it.path),
                text: it.kind.to_string(),
            },
        ));
        ensure!(all.len() <= ask::MAX_ITEMS, "there are too many; name a smaller folder");
    }
    Ok(all)
}
