//! Live lists. Each row leads to its file's page, where the buttons are.

use maud::html;
use rushes_ledger::{Answer, FileId, Located, Query, Reservation, Unarchived, WarmOrder};

use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{MAX_ROWS, author, bytes, cut_short, file_link, moment, table};

const AUDIT_ROWS: u64 = 200;

pub async fn conflicts(visitor: Visitor) -> PageResult {
    let query = |from| Query::Conflicts { under: FileId::ROOT, from };
    let mut files: Vec<Located> = visitor.hub.query_pages(MAX_ROWS + 1, query).await?;
    let note = cut_short(&mut files, Some("rushes conflicts"));
    let rows = files.iter().filter_map(|Located { entry, path, .. }| {
        let latest = entry.sides.last()?;
        Some(html! {
            tr {
                td { (file_link(entry.id, path)) }
                td { (author(&entry.author)) }
                td {
                    (author(&latest.author))
                    @if entry.sides.len() > 1 { " and " (entry.sides.len() - 1) " more" }
                }
                td { (latest.reason.to_string()) }
                td.dim { (moment(latest.committed)) }
            }
        })
    });
    let headings = ["File", "Current version", "Other side", "Why", "When"];
    let content = html! { h1 { "Conflicts" } (table(&headings, "No conflicts.", rows)) (note) };
    Ok(page(&visitor, Section::Conflicts, Refresh::Live, content))
}

pub async fn reservations(visitor: Visitor) -> PageResult {
    let query = |from| Query::Reservations { from };
    let mut active: Vec<Reservation> = visitor.hub.query_pages(MAX_ROWS + 1, query).await?;
    let note = cut_short(&mut active, Some("rushes reservations"));
    let rows = active.iter().map(|reservation| {
        html! {
            tr {
                td { (file_link(reservation.scope, &reservation.path)) }
                td { (author(&reservation.holder)) }
                td.dim { (moment(reservation.granted)) }
                td { (moment(reservation.until)) }
            }
        }
    });
    let list = table(&["Scope", "Holder", "Since", "Until"], "Nothing is reserved.", rows);
    let content = html! { h1 { "Reservations" } (list) (note) };
    Ok(page(&visitor, Section::Reservations, Refresh::Live, content))
}

pub async fn warming(visitor: Visitor) -> PageResult {
    let mut orders: Vec<WarmOrder> =
        visitor.hub.query_pages(MAX_ROWS + 1, |from| Query::WarmOrders { from }).await?;
    let more_orders = cut_short(&mut orders, None);
    let orders = orders.iter().map(|order| {
        html! {
            tr {
                td { (file_link(order.scope, &order.path)) }
                td { bdi { (order.office) } }
                td { (author(&order.ordered_by)) }
                td.dim { (moment(order.at.unwrap_or(order.ordered))) }
            }
        }
    });
    let mut waiting: Vec<Unarchived> =
        visitor.hub.query_pages(MAX_ROWS + 1, |from| Query::Unarchived { from }).await?;
    let more_waiting = cut_short(&mut waiting, None);
    let waiting = waiting.iter().map(|version| {
        html! {
            tr {
                td { (file_link(version.file, &format_args!("{:?}", version.root))) }
                td { bdi { (version.office.as_deref().unwrap_or_default()) } }
                td { (author(&version.author)) }
                td.dim { (moment(version.committed)) }
                td.figure { (bytes(version.size)) }
            }
        }
    });
    let content = html! {
        h1 { "Warming" }
        (table(&["Kept warm", "Office", "Ordered by", "From"], "No orders. A folder's page makes one.", orders))
        (more_orders)
        h2 { "On its way from an office to the store" }
        (table(&["Version", "Office", "Saved by", "Committed", ">Size"], "Everything is archived.", waiting))
        (more_waiting)
    };
    Ok(page(&visitor, Section::Warming, Refresh::Live, content))
}

pub async fn audit(visitor: Visitor) -> PageResult {
    let after = visitor.totals_as_admin().await?.last_audit.saturating_sub(AUDIT_ROWS);
    let records = match visitor.query(Query::Audit { after }).await? {
        Answer::Audit(records) => records,
        _ => Vec::new(),
    };
    let rows = records.iter().rev().map(|record| {
        html! {
            tr {
                td.dim { (moment(record.time)) }
                td { (author(&record.by)) }
                td { (record.action) }
                td.name { bdi { (record.detail) } }
            }
        }
    });
    let content = html! {
        h1 { "Audit log" }
        (table(&["When", "Who", "Action", "Detail"], "Nothing has happened yet.", rows))
        @if after > 0 { p.dim { code { "rushes admin audit" } " shows earlier records." } }
    };
    Ok(page(&visitor, Section::Audit, Refresh::Live, content))
}
