//! How much the drive, a project or a folder holds, and how that has grown.

use futures::future::try_join_all;
use maud::{Markup, html};
use rushes_ledger::{
    DrivePath, Entry, FileId, FolderUsage, Position, Query, Quota, Time, Usage, UsageReport,
};

use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::parts::{MAX_RECORDS_READ, bytes, count, file_link, number, row, table};
use crate::view::plot;

pub async fn of_each(visitor: &Visitor, entries: &[Entry]) -> PageResult<Vec<UsageReport>> {
    let asked = entries.iter().map(|it| visitor.hub.usage(it.id, Position::default()));
    Ok(try_join_all(asked).await?)
}

pub async fn summary(visitor: &Visitor, folder: FileId, path: &DrivePath) -> PageResult {
    let UsageReport { mut usage, quota, mut growth, is_complete, .. } =
        visitor.hub.usage(folder, Position::default()).await?;
    if !is_complete {
        let text = "The hub is counting its files after an upgrade, so sizes are still too small.";
        return Ok(html! { p.card.notice.warn { (text) } });
    }
    growth.record(now(), usage);
    visitor.hub.usage_of_former(path).await?.into_iter().for_each(|it| usage += it.usage);
    let figure = |tint: &str, label: &str, size: u64, note: &str| {
        html! { div { span class={ "key " (tint) } { (label) } strong { (bytes(size)) } span.dim { (note) } } }
    };
    Ok(html! {
        section.card.usage {
            div {
                div.rates {
                    (figure("peers", "Current", usage.current_bytes, &count(usage.files, "file")))
                    (figure("up", "History", usage.history_bytes, "older versions"))
                    (figure("down", "Trash", usage.trash_bytes, "deleted files"))
                }
                @if let Some(quota) = quota {
                    dl {
                        dt { "Project's quota" }
                        dd { (bytes(quota.used_bytes)) " of " (bytes(quota.bytes)) }
                        dd.wide { (quota_bar(quota)) }
                    }
                    @if quota.is_reached() { p.problem { "New writes are refused until some files are deleted." } }
                }
            }
            @if growth.0.len() > 1 { (plot::growth(&growth.0)) }
        }
    })
}

pub async fn of_projects(visitor: &Visitor, entries: &[Entry]) -> PageResult {
    let paths = Vec::from_iter(entries.iter().map(|it| DrivePath(vec![it.name.clone()])));
    let formers = try_join_all(paths.iter().map(|it| visitor.hub.usage_of_former(it))).await?;
    let reports = of_each(visitor, entries).await?.into_iter().zip(formers);
    let rows = entries.iter().zip(reports).map(|(entry, (report, formers))| {
        // What was restored from a deleted namesake is no growth. One that has anything left has its own row.
        let emptied = formers.iter().filter(|it| it.usage.all_bytes() == 0);
        let growth = weeks_growth(emptied.chain([&report]));
        let Usage { files, current_bytes, history_bytes, trash_bytes, .. } = report.usage;
        let sizes = [current_bytes, history_bytes, trash_bytes].map(bytes);
        let figures = [number(files)].into_iter().chain(sizes).chain([growth]);
        let name = html! {
            (file_link(entry.id, &entry.name))
            @if entry.is_conflicted() { span.badge.bad { "conflict" } }
        };
        let quota = html! {
            @if let Some(quota) = report.quota { (bytes(quota.bytes)) (quota_bar(quota)) }
        };
        row(entry.id, [name].into_iter().chain(figures.map(|it| html! { (it) })).chain([quota]))
    });
    let headings = ["Name", ">Files", ">Current", ">History", ">Trash", ">In a week", ">Quota"];
    Ok(table(&headings, "Nothing here that you may see.", rows))
}

/// They fill the bucket until they expire, or are purged.
pub async fn of_deleted_projects(visitor: &Visitor) -> PageResult {
    let query = |from| Query::Subfolders { folder: FileId::ROOT, from };
    let mut all: Vec<FolderUsage> = visitor.hub.query_pages(MAX_RECORDS_READ, query).await?;
    all.retain(|it| it.is_deleted && it.usage.all_bytes() > 0);
    let reports = try_join_all(all.iter().map(|it| visitor.hub.usage(it.id, Position::default())));
    let rows = all.iter().zip(reports.await?).map(|(it, report)| {
        let (size, growth) = (bytes(it.usage.all_bytes()), weeks_growth([&report]));
        row(it.id, [file_link(it.id, &it.name), html! { (size) }, html! { (growth) }])
    });
    Ok(
        html! { @if !all.is_empty() { h2 { "Deleted projects" } (table(&["Name", ">Trash", ">In a week"], "", rows)) } },
    )
}

/// With history and the trash, as those fill the bucket too.
fn weeks_growth<'a>(reports: impl IntoIterator<Item = &'a UsageReport>) -> String {
    let ends = |it: &UsageReport| Some((it.growth.a_week_before(now())?.1, it.usage));
    let sum = reports.into_iter().filter_map(ends).reduce(|a, b| (a.0 + b.0, a.1 + b.1));
    let Some((then, now)) = sum else { return String::new() };
    let (then, now) = (then.all_bytes(), now.all_bytes());
    format!("{}{}", if now < then { '−' } else { '+' }, bytes(now.abs_diff(then)))
}

fn quota_bar(quota: Quota) -> Markup {
    let tint = if quota.is_reached() { "bad" } else { "good" };
    plot::bar(&[(tint, quota.used_bytes.min(quota.bytes))], quota.bytes)
}

fn now() -> Time {
    jiff::Timestamp::now().into()
}
