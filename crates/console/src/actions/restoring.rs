//! Bringing back a version, or a file or folder from the trash.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use axum::Form;
use axum::extract::Path;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use rushes_hub_api::{HubClient, HubError, PurgeChange, Undeleting};
use rushes_ledger::{
    Answer, Change, DrivePath, Entry, FileId, Located, OpId, Position, Purge, Query, Refusal,
};
use serde::Deserialize;

use super::{drawn_once, malformed, submit};
use crate::error::PageResult;
use crate::pages::files::{Projects, locate, parse_id};
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, form_nonce, form_token, frame};
use crate::view::parts::{count, file_link, file_url};

/// They are all in this replica's memory meanwhile.
const MAX_FILES_RESTORED: usize = 200_000;
const MAX_RENAMED_SHOWN: usize = 20;
const MAX_REFUSALS_SHOWN: usize = 20;

pub fn purge_notice(change: PurgeChange) -> Markup {
    html! { p.card.notice.warn role="status" { (change) } }
}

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
) -> PageResult<Response> {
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
    let (path, project) =
        (located.path.clone(), Projects::default().of(&visitor, &located.entry).await?);
    let ordered = purge_of(&visitor, project).await?;
    if located.entry.is_folder() {
        inside = undeleting(&visitor).plan(located).await.map_err(with_advice)?;
        if inside.is_empty() && !is_repeat(&visitor, changes[0].0).await? {
            return Err(Refusal::Stale.into());
        }
        inside.retain(|it| it.entry.id != file);
        // Markers come back last, and the deepest first.
        inside.sort_by_key(|it| is_marker(it).then_some(std::cmp::Reverse(it.path.0.len())));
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
    let paths =
        Vec::from_iter([&path].into_iter().chain(inside.iter().map(|it| &it.path)).cloned());
    let markers =
        changes.split_off(changes.len() - inside.iter().filter(|it| is_marker(it)).count());
    // A folder must not be left half restored because its tab was closed.
    let restoring =
        tokio::spawn(submit_marking(visitor.hub.clone(), changes, markers, paths.clone()));
    let results = restoring.await.expect("it does not panic")?;
    let refused =
        paths.iter().zip(&results).filter_map(|(path, it)| Some((path, it.as_ref().err()?)));
    let refused = Vec::from_iter(refused);
    if refused.len() == results.len() {
        return Err(refused[0].1.clone().into());
    }
    let purge = PurgeChange::between(ordered.as_ref(), purge_of(&visitor, project).await?.as_ref());
    let restored = results[0].clone().ok().flatten().unwrap_or(file);
    let renamed = renamed(&visitor, restored, &inside).await?;
    if !refused.is_empty() {
        let content = html! {
            (partly(restored, &path, results.len(), &refused, renamed.len()))
            @if let Some(purge) = purge { (purge_notice(purge)) }
        };
        return Ok(frame(&visitor.session, None, Refresh::Still, content).into_response());
    }
    let named = Vec::from_iter(renamed.iter().take(MAX_RENAMED_SHOWN).map(FileId::to_string));
    let (url, more) = (file_url(restored), renamed.len() - named.len());
    let purge = serde_urlencoded::to_string([("purge", purge)]).expect("plain data");
    let (named, merged) = (named.join(","), file == project && restored != file);
    let url = format!("{url}?restored=true&renamed={named}&more={more}&merged={merged}&{purge}");
    Ok(Redirect::to(&url).into_response())
}

fn is_marker(file: &Located) -> bool {
    static SETTINGS: LazyLock<rushes_drive::Settings> = LazyLock::new(Default::default);
    !file.entry.is_folder() && SETTINGS.is_marker(&file.entry.name)
}

/// A marker stays in the trash if anything that it vouches for does. `paths` are those of both lists.
async fn submit_marking(
    hub: HubClient,
    files: Vec<(u64, Change)>,
    markers: Vec<(u64, Change)>,
    paths: Vec<DrivePath>,
) -> PageResult<Vec<Result<Option<FileId>, Refusal>>> {
    let mut results = submit(hub.clone(), files).await?;
    let failed = paths.iter().zip(&results).filter(|it| it.1.is_err()).map(|it| it.0);
    let failed = Vec::from_iter(failed);
    let obstacle = |marker: &DrivePath| {
        let folder = match &marker.0[..] {
            [above @ .., folder, _] if rushes_drive::holds_manifests(folder) => above,
            names => &names[..names.len() - 1],
        };
        let path = failed.iter().find(|it| it.0.starts_with(folder))?;
        Some(Refusal::Invalid(format!("it is a marker, and {path} has not come back")))
    };
    let obstacles = Vec::from_iter(paths[results.len()..].iter().map(obstacle));
    let due = markers.into_iter().zip(&obstacles).filter(|it| it.1.is_none()).map(|it| it.0);
    let mut marked = submit(hub, due.collect()).await?.into_iter();
    results.extend(obstacles.into_iter().filter_map(|it| it.map(Err).or_else(|| marked.next())));
    Ok(results)
}

async fn purge_of(visitor: &Visitor, project: FileId) -> PageResult<Option<Purge>> {
    match visitor.hub.query(Query::Purge(project), Position::default()).await?.value {
        Answer::Purge(purge) => Ok(purge),
        _ => Err(HubError::wrong_reply().into()),
    }
}

fn partly(
    folder: FileId,
    path: &DrivePath,
    tried: usize,
    refused: &[(&DrivePath, &Refusal)],
    renamed: usize,
) -> Markup {
    let (back, unshown) = (tried - refused.len(), refused.len().saturating_sub(MAX_REFUSALS_SHOWN));
    html! {
        section.card.notice.warn role="alert" { div {
            h1 { "It has been restored in part" }
            p { "Of " (count(tried as u64, "name")) " in " (file_link(folder, path)) ", " (back) " came back." }
            @if renamed > 0 { p { (count(renamed as u64, "file")) " took a spare name." } }
            @for (path, refusal) in refused.iter().take(MAX_REFUSALS_SHOWN) {
                p { bdi { (path.to_string()) } " did not: " (refusal.to_string()) "." }
            }
            @if unshown > 0 { p { "Nor did " (count(unshown as u64, "other name")) "." } }
            p { "The rest is " a href={ (file_url(folder)) "/trash" } { "still in its trash" } "." }
        } }
    }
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
pub async fn report(
    visitor: &Visitor,
    entry: &Entry,
    renamed: &str,
    more: u64,
    is_merged: bool,
) -> PageResult {
    let mut spares = Vec::new();
    for id in renamed.split_terminator(',').take(MAX_RENAMED_SHOWN) {
        spares.push(locate(visitor, parse_id(id)?).await?.entry);
    }
    let query = |from| Query::Trash { under: entry.id, from };
    let left: Vec<Located> = visitor.hub.query_pages(1, query).await?;
    Ok(html! {
        div.card.notice.good role="status" { div {
            p { "It has been restored." }
            @if is_merged {
                p { "Its files are now in the project that had taken its name. Its members, quota and retention have not come back." }
            }
            @for it in spares { p { "A file whose name was taken came back as " (file_link(it.id, &it.name)) } }
            @if more > 0 { p { "So did " (count(more, "other file")) ", under spare names." } }
            @if !left.is_empty() {
                p { "What was deleted at other times is " a href={ (file_url(entry.id)) "/trash" } { "still in its trash" } "." }
            }
        } }
    })
}
