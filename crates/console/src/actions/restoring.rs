//! Bringing back a version, or a file or folder from the trash.

use axum::Form;
use axum::extract::Path;
use axum::response::Redirect;
use maud::{Markup, html};
use rushes_ledger::{Change, Entry, Located, OpId, Query, deleted_with};
use serde::Deserialize;

use super::{drawn_once, malformed, submit};
use crate::error::PageResult;
use crate::pages::files::{locate, parse_id};
use crate::sessions::Visitor;
use crate::view::layout::{form_nonce, form_token};
use crate::view::parts::file_url;

/// They are all in this replica's memory meanwhile.
const MAX_FILES_RESTORED: usize = 200_000;

#[derive(Deserialize)]
pub struct RestoreForm {
    token: String,
    nonce: String,
    /// The version that the page showed as current, or none if it showed the file as deleted.
    seen: String,
    version: u64,
}

pub fn button(visitor: &Visitor, entry: &Entry, version: u64, is_live: bool) -> Markup {
    let seen = serde_json::to_string(&is_live.then_some(entry.made_by)).expect("plain data");
    html! {
        form method="post" action={ (file_url(entry.id)) "/restore" } {
            (form_token(&visitor.session)) (form_nonce())
            input type="hidden" name="seen" value=(seen);
            button name="version" value=(version) { "Restore" }
        }
    }
}

pub async fn restore(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(form): Form<RestoreForm>,
) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let (file, version) = (parse_id(&id)?, form.version);
    let base: Option<OpId> = serde_json::from_str(&form.seen).map_err(|_| malformed())?;
    let mut changes = vec![Change::Restore { file, version, base }];
    for Located { entry, .. } in contents(&visitor, locate(&visitor, file).await?).await? {
        changes.push(Change::Restore { file: entry.id, version: entry.version, base: None });
    }
    let numbered = changes.into_iter().map(|change| {
        (u64::from_le_bytes(drawn_once(&visitor, &form.nonce, &format!("{change:?}"))), change)
    });
    // A folder must not be left half restored because its tab was closed.
    let restoring = tokio::spawn(submit(visitor.hub.clone(), numbered.collect()));
    let restored = restoring.await.expect("it does not panic")?.unwrap_or(file);
    Ok(Redirect::to(&format!("{}?restored=true", file_url(restored))))
}

/// What was deleted along with a folder, parents first.
async fn contents(visitor: &Visitor, located: Located) -> PageResult<Vec<Located>> {
    if !located.entry.is_folder() || located.deleted.is_none() {
        return Ok(Vec::new());
    }
    let query = |from| Query::Trash { under: located.entry.id, from };
    let below = visitor.hub.query_pages(MAX_FILES_RESTORED, query).await?;
    if below.len() >= MAX_FILES_RESTORED {
        let advice = "it has too many files; restore the folders in it, or use `rushes restore`";
        return Err(rushes_ledger::Refusal::Invalid(advice.into()).into());
    }
    let query = |from| Query::Incomplete { under: located.entry.id, from };
    let lacking = visitor.hub.query_pages(MAX_FILES_RESTORED, query).await?;
    let mut all = deleted_with(located, below);
    rushes_ledger::require_whole(&all, &lacking)?;
    Ok(all.split_off(1))
}
