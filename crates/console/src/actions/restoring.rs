//! Bringing back a version, or a file or folder from the trash.

use std::collections::BTreeMap;

use axum::Form;
use axum::extract::Path;
use axum::response::Redirect;
use maud::{Markup, html};
use rushes_hub_api::{HubError, Undeleting};
use rushes_ledger::{Answer, Change, Entry, FileId, Located, OpId, Position, Query, Refusal};
use serde::Deserialize;

use super::{drawn_once, malformed, submit};
use crate::error::PageResult;
use crate::pages::files::{locate, parse_id};
use crate::sessions::Visitor;
use crate::view::layout::{form_nonce, form_token};
use crate::view::parts::{count, file_link, file_url};

/// They are all in this replica's memory meanwhile.
const MAX_FILES_RESTORED: usize = 200_000;
const MAX_RENAMED_SHOWN: usize = 20;

#[derive(Deserialize)]
pub struct RestoreForm {
    token: String,
    nonce: String,
    /// The version that the page showed as the last, and whether the file was live.
    seen: String,
    version: u64,
}

pub fn button(visitor: &Visitor, entry: &Entry, version: u64, is_live: bool) -> Markup {
    let seen = serde_json::to_string(&(entry.made_by, is_live)).expect("plain data");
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
    let (last, was_live): (OpId, bool) =
        serde_json::from_str(&form.seen).map_err(|_| malformed())?;
    let base = was_live.then_some(last);
    let number = |change| {
        (u64::from_le_bytes(drawn_once(&visitor, &form.nonce, &format!("{change:?}"))), change)
    };
    let mut changes = vec![number(Change::Restore { file, version, base })];
    let (located, mut inside) = (locate(&visitor, file).await?, Vec::new());
    if located.entry.is_folder() {
        inside = undeleting(&visitor).plan(located).await.map_err(with_advice)?;
        if inside.is_empty() && !is_repeat(&visitor, changes[0].0).await? {
            return Err(Refusal::Stale.into());
        }
        inside.retain(|it| it.entry.id != file);
    } else if located.entry.made_by != last && !is_repeat(&visitor, changes[0].0).await? {
        return Err(Refusal::Stale.into());
    }
    for Located { entry, .. } in &inside {
        changes.push(number(Change::Restore {
            file: entry.id,
            version: entry.version,
            base: None,
        }));
    }
    // A folder must not be left half restored because its tab was closed.
    let restoring = tokio::spawn(submit(visitor.hub.clone(), changes));
    let restored = restoring.await.expect("it does not panic")?.unwrap_or(file);
    let renamed = renamed(&visitor, restored, &inside).await?;
    let named = Vec::from_iter(renamed.iter().take(MAX_RENAMED_SHOWN).map(FileId::to_string));
    let (url, more) = (file_url(restored), renamed.len() - named.len());
    Ok(Redirect::to(&format!("{url}?restored=true&renamed={}&more={more}", named.join(","))))
}

pub fn undeleting(visitor: &Visitor) -> Undeleting<'_> {
    Undeleting { hub: &visitor.hub, seen: Position::default(), max_files: MAX_FILES_RESTORED }
}

fn with_advice(error: HubError) -> HubError {
    let advice = "it has too many files; restore the folders in it, or use `rushes restore`";
    if matches!(error, HubError::TooLarge) { Refusal::Invalid(advice.into()).into() } else { error }
}

async fn is_repeat(visitor: &Visitor, incarnation: u64) -> PageResult<bool> {
    let query =
        Query::Undecided { ops: vec![OpId { incarnation, sequence: 0 }], formerly: Vec::new() };
    Ok(visitor.hub.query(query, Position::default()).await?.value == Answer::Operations(Vec::new()))
}

/// Those that found their names taken, and were given spare ones.
async fn renamed(visitor: &Visitor, under: FileId, were: &[Located]) -> PageResult<Vec<FileId>> {
    if were.is_empty() {
        return Ok(Vec::new());
    }
    let names = BTreeMap::from_iter(were.iter().map(|it| (it.entry.id, &it.entry.name)));
    let query = |from| Query::Tree { under, from };
    let mut all: Vec<Located> = visitor.hub.query_pages(2 * MAX_FILES_RESTORED, query).await?;
    all.retain(|it| names.get(&it.entry.id).is_some_and(|name| **name != it.entry.name));
    Ok(all.iter().map(|it| it.entry.id).collect())
}

/// For the page that [`restore`] leads to, with the `renamed` and `more` of its address.
pub async fn report(visitor: &Visitor, entry: &Entry, renamed: &str, more: u64) -> PageResult {
    let mut spares = Vec::new();
    for id in renamed.split_terminator(',').take(MAX_RENAMED_SHOWN) {
        spares.push(locate(visitor, parse_id(id)?).await?.entry);
    }
    let query = |from| Query::Trash { under: entry.id, from };
    let left: Vec<Located> = visitor.hub.query_pages(1, query).await?;
    Ok(html! {
        div.card.notice.good role="status" { div {
            p { "It has been restored." }
            @for it in spares { p { "A file whose name was taken came back as " (file_link(it.id, &it.name)) } }
            @if more > 0 { p { "So did " (count(more, "other file")) ", under spare names." } }
            @if !left.is_empty() {
                p { "What was deleted at other times is " a href={ (file_url(entry.id)) "/trash" } { "still in its trash" } "." }
            }
        } }
    })
}
