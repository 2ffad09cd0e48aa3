//! One folder or file: its entries or history, and what can be done about it.

use std::collections::BTreeMap;

use axum::extract::{Path, Query as Parameters, State};
use maud::{Markup, html};
use rushes_ledger::{
    Access, DrivePath, Entry, FileId, Located, Query, Refusal, Reservation, Version, VersionKind,
    WarmOrder,
};
use serde::Deserialize;

use super::finding::Sought;
use super::{conflict, machines, people, usage};
use crate::Shared;
use crate::actions::files::kept_files;
use crate::actions::restoring;
use crate::error::PageResult;
use crate::paging::Paging;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, form_token, page};
use crate::view::parts::{
    MAX_RECORDS_READ, author, bytes, file_link, file_url, moment, row, size_of_content, table,
};

/// Of a longer history, the latest versions are found with `rushes history`.
const MAX_VERSIONS_READ: usize = 100_000;

/// What the form that led here has done.
#[derive(Deserialize)]
pub struct Done {
    #[serde(default)]
    granted: bool,
    #[serde(default)]
    restored: bool,
    /// See [`restoring::report`].
    #[serde(default)]
    renamed: String,
    #[serde(default)]
    more: u64,
    #[serde(default)]
    merged: bool,
    purge: Option<rushes_hub_api::PurgeChange>,
    /// See [`kept_files`].
    kept: Option<u64>,
}

/// Finds files' projects, and asks for each folder's parent once.
#[derive(Default)]
pub struct Projects {
    parents: BTreeMap<FileId, FileId>,
}

impl Projects {
    pub async fn access_to(
        &mut self,
        visitor: &Visitor,
        entry: &Entry,
    ) -> PageResult<Option<Access>> {
        Ok(visitor.rights.access(self.of(visitor, entry).await?))
    }

    pub async fn of(&mut self, visitor: &Visitor, entry: &Entry) -> PageResult<FileId> {
        let mut project = if entry.is_folder() { entry.id } else { FileId::ROOT };
        let mut above = entry.parent;
        while above != FileId::ROOT {
            project = above;
            above = match self.parents.get(&project) {
                Some(known) => *known,
                None => locate(visitor, project).await?.entry.parent,
            };
            self.parents.insert(project, above);
        }
        Ok(project)
    }
}

pub fn parse_id(text: &str) -> PageResult<FileId> {
    Ok(text.parse().map_err(|_| Refusal::NotFound)?)
}

pub async fn locate(visitor: &Visitor, file: FileId) -> PageResult<Located> {
    Ok(visitor.hub.locate(file).await?)
}

pub async fn show_root(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let folder = FileId::ROOT;
    let (entries, links) = paging.fetch(&visitor, |from| Query::List { folder, from }).await?;
    let content = html! {
        h1 { "Projects" }
        (usage::summary(&visitor, folder, &Default::default()).await?)
        (Sought::default().form(folder, false))
        (usage::of_projects(&visitor, &entries).await?)
        (links)
        (usage::of_deleted_projects(&visitor).await?)
    };
    Ok(page(&visitor, Section::Files, Refresh::Live, content))
}

pub async fn show(
    State(site): State<Shared>,
    visitor: Visitor,
    Path(id): Path<String>,
    Parameters(paging): Parameters<Paging>,
    Parameters(done): Parameters<Done>,
) -> PageResult {
    let file = parse_id(&id)?;
    if file == FileId::ROOT {
        return show_root(visitor, Parameters(paging)).await;
    }
    let Located { entry, mut path, deleted } = locate(&visitor, file).await?;
    let reserved = reservation_over(&visitor, entry.id, &path).await?;
    let earlier = earlier_files(&visitor, &entry, &path).await?;
    let own_path = path.clone();
    path.0.pop();
    let access = Projects::default().access_to(&visitor, &entry).await?;
    let may_edit = access >= Some(Access::Editor);
    let is_run_by_visitor = entry.parent == FileId::ROOT && access == Some(Access::Admin);
    let content = html! {
        p.dim { "In " (file_link(entry.parent, &path)) }
        h1.name { bdi { (entry.name.to_string()) } }
        @if is_run_by_visitor && done.granted { p.card.notice.good role="status" { "Their access has been set." } (people::unrecorded(&visitor).await) }
        @if done.restored && deleted.is_none() { (restoring::report(&visitor, &entry, &done.renamed, done.more, done.merged).await?) }
        @if let Some(purge) = done.purge { (restoring::purge_notice(purge)) }
        @if let Some(drawn) = done.kept { (kept_beside(&visitor, &entry, drawn).await) }
        @if let Some(reserved) = &reserved { (reservation(&visitor, entry.id, access, reserved)) }
        @if let Some(deletion) = &deleted {
            div.card.notice.off {
                p { "Deleted by " (author(&deletion.author)) ", " (moment(deletion.committed)) }
                @if entry.is_folder() { a href={ (file_url(entry.id)) "/trash" } { "What was in it" } }
                @if entry.is_folder() && may_edit { (restoring::button(&visitor, &entry, entry.version, false)) }
            }
            (warming(&visitor, &entry, false).await?)
        } @else {
            @if entry.is_conflicted() { (conflict::form(&visitor, &entry, may_edit, reserved.is_some())) }
            (warming(&visitor, &entry, true).await?)
        }
        @if !entry.is_folder() {
            (history(&visitor, &entry, deleted.is_none(), may_edit, paging).await?)
            (earlier)
        } @else if deleted.is_none() {
            (usage::summary(&visitor, entry.id, &own_path).await?)
            (Sought::default().form(entry.id, false))
            (listing(&visitor, entry.id, paging).await?)
            @if is_run_by_visitor {
                (people::of_project(&visitor, file, &people::candidates(&site, &visitor, file).await?))
            }
        }
    };
    Ok(page(&visitor, Section::Files, Refresh::Still, content))
}

async fn kept_beside(visitor: &Visitor, resolved: &Entry, drawn: u64) -> Markup {
    let mut kept = Vec::new();
    for id in kept_files(drawn).take(rushes_ledger::limits::MAX_SIDES) {
        match locate(visitor, id).await {
            Ok(it) if it.entry.parent == resolved.parent => kept.push(it.entry),
            _ => break,
        }
    }
    html! {
        @for entry in kept {
            div.card.notice.good role="status" { p { "Kept beside it as " (file_link(entry.id, &entry.name)) } }
        }
    }
}

async fn listing(visitor: &Visitor, folder: FileId, paging: Paging) -> PageResult {
    let (entries, links) = paging.fetch(visitor, |from| Query::List { folder, from }).await?;
    let folders = Vec::from_iter(entries.iter().filter(|it: &&Entry| it.is_folder()).cloned());
    let mut folders = usage::of_each(visitor, &folders).await?.into_iter();
    let rows = entries.iter().map(|entry| {
        let inside = entry.is_folder().then(|| folders.next()).flatten();
        row(
            entry.id,
            [
                html! {
                    (file_link(entry.id, &entry.name))
                    @if entry.is_conflicted() { span.badge.bad { "conflict" } }
                },
                html! {
                    (size_of_content(Some(&entry.content)))
                    @if let Some(inside) = inside { " of " (bytes(inside.usage.current_bytes)) }
                },
                html! { @if !entry.is_folder() { (entry.version) } },
                author(&entry.author),
                moment(entry.committed),
            ],
        )
    });
    let headings = ["Name", ">Size", ">Version", "Saved by", "When"];
    Ok(html! { (table(&headings, "Nothing here that you may see.", rows)) (links) })
}

async fn history(
    visitor: &Visitor,
    entry: &Entry,
    is_live: bool,
    may_edit: bool,
    paging: Paging,
) -> PageResult {
    let query = |from| Query::History { file: entry.id, from };
    let mut versions: Vec<Version> = visitor.hub.query_pages(MAX_VERSIONS_READ, query).await?;
    versions.reverse();
    let (versions, links) = paging.cut(versions, "");
    let rows = versions.iter().map(|version| {
        let is_current = is_live && version.number == entry.version;
        let is_kept = version.content.is_some() && version.expired.is_none();
        let may_restore = may_edit && is_kept && !is_current && !entry.is_conflicted();
        row(
            version.number,
            [
                html! {
                    (version.number)
                    @if is_current { span.badge.good { "current" } }
                },
                html! { (describe(version.kind)) @if version.expired.is_some() { " (expired)" } },
                html! { (size_of_content(version.content.as_ref())) },
                author(&version.author),
                moment(version.committed),
                html! { @if may_restore { (restoring::button(visitor, entry, version.number, is_live)) } },
            ],
        )
    });
    let list =
        table(&["Version", "What happened", ">Size", "By", "Committed", ""], "No versions.", rows);
    Ok(html! { h2 { "History" } (list) (links) })
}

/// Each has a history of its own.
async fn earlier_files(visitor: &Visitor, entry: &Entry, path: &DrivePath) -> PageResult {
    let query = |_| Query::Occupants(path.clone());
    let mut all: Vec<Located> = match visitor.hub.query_pages(MAX_RECORDS_READ, query).await {
        Err(rushes_hub_api::HubError::Refused(Refusal::NotFound)) => Vec::new(),
        all => all?,
    };
    all.retain(|it| it.entry.id != entry.id && !it.entry.is_folder());
    let rows = Vec::from_iter(all.iter().filter_map(|Located { entry, deleted, .. }| {
        let size = html! { (size_of_content(Some(&entry.content))) };
        let when = moment(deleted.as_ref()?.committed);
        Some(row(entry.id, [file_link(entry.id, &entry.name), size, author(&entry.author), when]))
    }));
    Ok(html! {
        @if !rows.is_empty() {
            h2 { "Other files that had this path" }
            (table(&["Name", ">Size", "Saved by", "Deleted"], "", rows))
        }
    })
}

fn describe(kind: VersionKind) -> String {
    match kind {
        VersionKind::Saved | VersionKind::Checkpoint | VersionKind::Superseded => "Saved".into(),
        VersionKind::Restored(number) => format!("Restored from version {number}"),
        VersionKind::Chosen(number) => format!("Version {number} chosen in a conflict"),
        VersionKind::Deleted => "Deleted".into(),
        VersionKind::Side(reason) => format!("Conflict: {reason}"),
        VersionKind::Unfinished => "Left unfinished".into(),
        VersionKind::Yielded => "A placeholder or a duplicate that was not needed".into(),
    }
}

/// Its own, or else that of a folder above it.
async fn reservation_over(
    visitor: &Visitor,
    file: FileId,
    path: &DrivePath,
) -> PageResult<Option<Reservation>> {
    let query = |from| Query::Reservations { from };
    let mut active: Vec<Reservation> = visitor.hub.query_pages(MAX_RECORDS_READ, query).await?;
    active.retain(|it| it.scope == file || path.0.starts_with(&it.path.0));
    Ok(active.into_iter().max_by_key(|it| it.path.0.len()))
}

fn reservation(
    visitor: &Visitor,
    file: FileId,
    access: Option<Access>,
    reservation: &Reservation,
) -> Markup {
    let may_break = access == Some(Access::Admin) || reservation.holder.user == visitor.rights.name;
    html! {
        form.card.notice.warn method="post" action={ (file_url(file)) "/break" } {
            p {
                "Reserved by " (author(&reservation.holder)) " until " (moment(reservation.until))
                @if reservation.scope != file { ", with all of " (file_link(reservation.scope, &reservation.path)) }
                ". If it is broken, saves still to come under it become conflicts."
            }
            (form_token(&visitor.session))
            @if may_break { button name="reservation" value=(reservation.id.0) { "Break the reservation" } }
        }
    }
}

async fn warming(visitor: &Visitor, entry: &Entry, is_live: bool) -> PageResult {
    const HANDLE_FRAMES: [u32; 5] = [8, 12, 24, 48, 120];
    let (file, name) = (entry.id, entry.name.key().0);
    let may_be_cut = !entry.is_folder() && (name.ends_with(b".otio") || name.ends_with(b".xml"));
    let query = |from| Query::WarmOrders { from };
    let orders: Vec<WarmOrder> = visitor.hub.query_pages(MAX_RECORDS_READ, query).await?;
    // An order outlasts its office's last machine.
    let mut offices = machines::offices(visitor).await?;
    offices.extend(
        orders.iter().filter(|order| order.scope == file).map(|order| order.office.clone()),
    );
    Ok(html! {
        form.row method="post" action={ (file_url(file)) "/warm" } {
            (form_token(&visitor.session))
            @if is_live && may_be_cut {
                select name="handles" aria-label="What to warm" {
                    option value="0" { "The frames that this cut uses" }
                    @for frames in HANDLE_FRAMES { option value=(frames) { "Those, with handles of " (frames) " frames" } }
                    option value="" { "Only this file" }
                }
            }
            @for office in &offices {
                @if orders.iter().any(|order| order.scope == file && order.office == *office) {
                    button name="office" value=(office) formaction={ (file_url(file)) "/unwarm" } {
                        span.key.good { "Stop warming in " bdi { (office) } }
                    }
                } @else if is_live {
                    button name="office" value=(office) { "Warm in " bdi { (office) } }
                }
            }
        }
    })
}
