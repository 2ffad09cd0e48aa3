//! Live lists. Each row leads to its file's page, where the buttons are.

use axum::extract::Query as Parameters;
use futures::future::try_join_all;
use maud::html;
use rushes_hub_api::activity::Purpose;
use rushes_ledger::{Answer, FileId, Located, Query, Reservation, Unarchived, WarmOrder};

use super::files::locate;
use super::transfers::outlook;
use crate::error::PageResult;
use crate::paging::{PAGE_ROWS, Paging};
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{author, bytes, file_link, moment, row, table};

pub async fn conflicts(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let query = |from| Query::Conflicts { under: FileId::ROOT, from };
    let (files, links) = paging.fetch(&visitor, query).await?;
    let rows = files.iter().filter_map(|Located { entry, path, .. }| {
        let latest = entry.sides.last()?;
        Some(row(
            entry.id,
            [
                file_link(entry.id, path),
                author(&entry.author),
                html! {
                    (author(&latest.author))
                    @if entry.sides.len() > 1 { " and " (entry.sides.len() - 1) " more" }
                },
                html! { (latest.reason.to_string()) },
                moment(latest.committed),
            ],
        ))
    });
    let headings = ["File", "Current version", "Other side", "Why", "Found"];
    let content = html! { h1 { "Conflicts" } (table(&headings, "No conflicts.", rows)) (links) };
    Ok(page(&visitor, Section::Conflicts, Refresh::Live, content))
}

pub async fn reservations(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let (active, links) = paging.fetch(&visitor, |from| Query::Reservations { from }).await?;
    let rows = active.iter().map(|it: &Reservation| {
        row(
            it.id.0,
            [
                file_link(it.scope, &it.path),
                author(&it.holder),
                moment(it.granted),
                moment(it.until),
            ],
        )
    });
    let list = table(&["Scope", "Holder", "Since", "Until"], "Nothing is reserved.", rows);
    let content = html! { h1 { "Reservations" } (list) (links) };
    Ok(page(&visitor, Section::Reservations, Refresh::Live, content))
}

pub async fn warming(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let (orders, links) = paging.fetch(&visitor, |from| Query::WarmOrders { from }).await?;
    let offices = visitor.hub.activity().await?;
    let rows = orders.iter().map(|order: &WarmOrder| {
        let office = offices.iter().find(|it| it.office == order.office);
        let pulls = office.into_iter().flat_map(|it| &it.pulls);
        let mut warming = pulls.filter(|pull| pull.purpose == Purpose::Warming);
        let mut unmet = office.into_iter().flat_map(|it| &it.unmet_orders);
        row(
            format_args!("{} {}", order.scope, order.office),
            [
                html! { (file_link(order.scope, &order.path)) @if order.cut.is_some() { span.badge { "cut" } } },
                html! { bdi { (order.office) } },
                author(&order.ordered_by),
                moment(order.at.unwrap_or(order.ordered)),
                html! {
                    @if let Some(pull) = warming.find(|pull| pull.scope == order.scope) {
                        @if pull.total_bytes > pull.done_bytes { (bytes(pull.total_bytes - pull.done_bytes)) " to go, " }
                        (outlook(pull))
                    } @else if !office.is_some_and(|it| it.is_heard) {
                        "Unknown: no machine there answers"
                    }
                    @if let Some(unmet) = unmet.find(|it| it.scope == order.scope) {
                        " " span.key.bad { "Not met" }
                        ": " code { "rushes status" } " on " bdi { (unmet.machine) } " says why"
                    }
                },
            ],
        )
    });
    let headings = ["Kept warm", "Office", "Ordered by", "From", ">Under way"];
    let list = table(&headings, "No orders. A folder's page makes one.", rows);
    let content = html! { h1 { "Warming" } (list) (links) };
    Ok(page(&visitor, Section::Warming, Refresh::Live, content))
}

pub async fn unarchived(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let (versions, links) =
        paging.fetch::<Unarchived>(&visitor, |from| Query::Unarchived { from }).await?;
    let files = try_join_all(versions.iter().map(|it| locate(&visitor, it.file))).await?;
    let rows = versions.iter().zip(files).map(|(version, file)| {
        row(
            version.root,
            [
                file_link(version.file, &file.path),
                html! { bdi { (version.office.as_deref().unwrap_or_default()) } },
                author(&version.author),
                moment(version.committed),
                html! { (bytes(version.size)) },
            ],
        )
    });
    let content = html! {
        h1 { "Not archived yet" }
        p.dim { "These versions are committed, and on their way from an office to the store." }
        (table(&["File", "Office", "Saved by", "Committed", ">Size"], "Everything is archived.", rows))
        (links)
    };
    Ok(page(&visitor, Section::Unarchived, Refresh::Live, content))
}

pub async fn audit(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let latest = visitor.totals_as_admin().await?.last_audit;
    let last = latest.saturating_sub(paging.rows_before() as u64);
    let after = last.saturating_sub(PAGE_ROWS as u64);
    let records = match visitor.query(Query::Audit { after }).await? {
        Answer::Audit(records) => records,
        _ => Vec::new(),
    };
    let rows = records.iter().rev().filter(|record| record.number <= last).map(|record| {
        let detail = html! { bdi.name { (record.detail) } };
        row(
            record.number,
            [moment(record.time), author(&record.by), html! { (record.action) }, detail],
        )
    });
    let content = html! {
        h1 { "Audit log" }
        (table(&["When", "Who", "Action", "Detail"], "Nothing has happened yet.", rows))
        (paging.links(after > 0, ""))
    };
    let refresh = if last == latest { Refresh::Live } else { Refresh::Still };
    Ok(page(&visitor, Section::Audit, refresh, content))
}
