//! One folder or file: its entries or history, and what can be done about it.

use std::collections::BTreeSet;

use axum::extract::{Path, Query as Parameters};
use maud::{Markup, html};
use rushes_ledger::{
    Answer, Author, Content, Cursor, Entry, FileId, Located, Member, Query, Refusal, Reservation,
    Time, Version, VersionKind, WarmOrder,
};
use serde::Deserialize;

use crate::actions::Seen;
use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, form_token, page};
use crate::view::parts::{author, cut_short, file_link, file_url, moment, size_of_content, table};

/// Of a longer history, the latest versions are found with `rushes history`.
const MAX_VERSIONS_READ: usize = 100_000;
/// Of the reservations, orders or members searched for those that concern one file.
const MAX_RECORDS_READ: usize = 50_000;

#[derive(Deserialize)]
pub struct Paging {
    /// The hub's cursor, in hexadecimal.
    #[serde(default)]
    from: String,
}

pub fn parse_id(text: &str) -> PageResult<FileId> {
    Ok(text.parse().map_err(|_| Refusal::NotFound)?)
}

pub async fn locate(visitor: &Visitor, file: FileId) -> PageResult<Located> {
    match visitor.query(Query::File(file)).await? {
        Answer::File(located) => Ok(*located),
        _ => Err(Refusal::NotFound.into()),
    }
}

pub async fn show_root(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let content = html! { h1 { "Projects" } (listing(&visitor, FileId::ROOT, &paging).await?) };
    Ok(page(&visitor, Section::Files, Refresh::Live, content))
}

pub async fn show(
    visitor: Visitor,
    Path(id): Path<String>,
    paging: Parameters<Paging>,
) -> PageResult {
    let file = parse_id(&id)?;
    if file == FileId::ROOT {
        return show_root(visitor, paging).await;
    }
    let Located { entry, mut path, deleted } = locate(&visitor, file).await?;
    path.0.pop();
    let content = html! {
        p.dim { "In " (file_link(entry.parent, &path)) }
        h1.name { bdi { (entry.name.to_string()) } }
        (reservation(&visitor, entry.id).await?)
        @if let Some(deletion) = &deleted {
            div.card.notice.off {
                p { "Deleted by " (author(&deletion.author)) ", " (moment(deletion.committed)) }
            }
        } @else {
            (conflict(&visitor, &entry))
            (warming(&visitor, entry.id).await?)
        }
        @if !entry.is_folder() {
            (history(&visitor, &entry).await?)
        } @else if deleted.is_none() {
            (listing(&visitor, entry.id, &paging).await?)
        }
    };
    Ok(page(&visitor, Section::Files, Refresh::Still, content))
}

async fn listing(visitor: &Visitor, folder: FileId, paging: &Paging) -> PageResult {
    let from = Cursor(hex::decode(&paging.from).map_err(|_| Refusal::NotFound)?.into());
    let Answer::List(entries) = visitor.query(Query::List { folder, from }).await? else {
        return Err(Refusal::NotFound.into());
    };
    let rows = entries.items.iter().map(|entry| {
        html! {
            tr {
                td {
                    (file_link(entry.id, &entry.name))
                    @if entry.is_conflicted() { span.badge.bad { "conflict" } }
                }
                td.figure { (size_of_content(Some(&entry.content))) }
                td.figure { @if !entry.is_folder() { (entry.version) } }
                td { (author(&entry.author)) }
                td.dim { (moment(entry.committed)) }
            }
        }
    });
    Ok(html! {
        (table(&["Name", ">Size", ">Version", "Saved by", "When"], "Nothing here that you may see.", rows))
        @if let Some(next) = &entries.next {
            p { a href={ (file_url(folder)) "?from=" (hex::encode(&next.0)) } { "Next page" } }
        }
    })
}

async fn history(visitor: &Visitor, entry: &Entry) -> PageResult {
    let query = |from| Query::History { file: entry.id, from };
    let mut versions: Vec<Version> = visitor.hub.query_pages(MAX_VERSIONS_READ, query).await?;
    versions.reverse();
    let note = cut_short(&mut versions, Some("rushes history"));
    let rows = versions.iter().map(|version| {
        html! {
            tr {
                td {
                    (version.number)
                    @if version.number == entry.version { span.badge.good { "current" } }
                }
                td { (describe(version.kind)) }
                td.figure { (size_of_content(version.content.as_ref())) }
                td { (author(&version.author)) }
                td.dim { (moment(version.committed)) }
            }
        }
    });
    let list = table(&["Version", "What happened", ">Size", "By", "When"], "No versions.", rows);
    Ok(html! { h2 { "History" } (list) (note) })
}

fn describe(kind: VersionKind) -> String {
    match kind {
        VersionKind::Saved => "Saved".into(),
        VersionKind::Restored(number) => format!("Restored from version {number}"),
        VersionKind::Chosen(number) => format!("Version {number} chosen in a conflict"),
        VersionKind::Deleted => "Deleted".into(),
        VersionKind::Side(reason) => format!("Conflict: {reason}"),
        VersionKind::Unfinished => "Left unfinished".into(),
        VersionKind::Yielded => "An empty placeholder that was not needed".into(),
    }
}

fn conflict(visitor: &Visitor, entry: &Entry) -> Markup {
    let facts = |version: u64, content: Option<&Content>, by: &Author, when: Time| {
        html! {
            dl {
                dt { "By" } dd { (author(by)) }
                dt { "When" } dd { (moment(when)) }
                dt { "Size" } dd { (size_of_content(content)) }
                dt { "Version" } dd { (version) }
            }
        }
    };
    html! {
        @if entry.is_conflicted() {
            form method="post" action={ (file_url(entry.id)) "/resolve" } {
                (form_token(visitor))
                input type="hidden" name="seen" value=(Seen::field(entry));
                div.card.notice.bad {
                    p {
                        "Nobody can write to this file until its conflict is resolved. Each side \
                         opens beside it on any workstation, and stays in its history."
                    }
                    button name="keep" value="both" { "Keep all, as separate files" }
                }
                div.sides {
                    section.card {
                        h2 { "Current version" }
                        @if entry.has_version() {
                            (facts(entry.version, Some(&entry.content), &entry.author, entry.committed))
                        } @else {
                            p { "Nothing has been committed under this name." }
                        }
                        button.primary name="keep" value="current" {
                            @if entry.has_version() { "Keep this one" } @else { "Delete the file" }
                        }
                    }
                    @for (place, side) in entry.sides.iter().enumerate() {
                        section.card {
                            h2.sentence { (side.reason.to_string()) }
                            (facts(side.version, side.content.as_ref(), &side.author, side.committed))
                            button.primary name="keep" value=(place) {
                                @if side.content.is_some() { "Keep this one" } @else { "Delete the file" }
                            }
                        }
                    }
                }
            }
        }
    }
}

async fn reservation(visitor: &Visitor, file: FileId) -> PageResult {
    let query = |from| Query::Reservations { from };
    let active: Vec<Reservation> = visitor.hub.query_pages(MAX_RECORDS_READ, query).await?;
    Ok(html! {
        @if let Some(reservation) = active.iter().find(|reservation| reservation.scope == file) {
            form.card.notice.warn method="post" action={ (file_url(file)) "/break" } {
                p {
                    "Reserved by " (author(&reservation.holder)) " until " (moment(reservation.until))
                    ". If it is broken, saves still to come under it become conflicts."
                }
                (form_token(visitor))
                button name="reservation" value=(reservation.id.0) { "Break the reservation" }
            }
        }
    })
}

async fn warming(visitor: &Visitor, file: FileId) -> PageResult {
    let hub = &visitor.hub;
    let orders: Vec<WarmOrder> =
        hub.query_pages(MAX_RECORDS_READ, |from| Query::WarmOrders { from }).await?;
    let members: Vec<Member> =
        hub.query_pages(MAX_RECORDS_READ, |from| Query::Members { from }).await?;
    let current = members.iter().filter(|member| member.revoked.is_none());
    let offices: BTreeSet<_> = current.filter_map(|member| member.office.as_ref()).collect();
    Ok(html! {
        form.row method="post" action={ (file_url(file)) "/warm" } {
            (form_token(visitor))
            @for office in offices {
                @if orders.iter().any(|order| order.scope == file && order.office == *office) {
                    button name="office" value=(office) formaction={ (file_url(file)) "/unwarm" } {
                        span.key.good { "Stop warming in " bdi { (office) } }
                    }
                } @else {
                    button name="office" value=(office) { "Warm in " bdi { (office) } }
                }
            }
        }
    })
}
