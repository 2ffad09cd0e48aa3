//! Small things that several pages show.

use std::fmt::Display;
use std::time::Duration;

use bytesize::ByteSize;
use maud::{Markup, html};
use rushes_ledger::{Author, Content, FileId, Time};

/// Of the people, machines, reservations or orders that are searched for one page.
pub const MAX_RECORDS_READ: usize = 50_000;

pub fn file_url(file: FileId) -> String {
    format!("/files/{file}")
}

/// `bdi` keeps a name's right-to-left marks from reordering the text round it.
pub fn file_link(file: FileId, name: &impl Display) -> Markup {
    html! { a.name href=(file_url(file)) { bdi { (name.to_string()) } } }
}

pub fn bytes(count: u64) -> String {
    ByteSize(count).display().si().to_string()
}

pub fn rate(bytes_a_second: u64) -> String {
    format!("{}/s", bytes(bytes_a_second))
}

pub fn size_of_content(content: Option<&Content>) -> String {
    match content {
        None => "deleted".into(),
        Some(Content::Folder) => "folder".into(),
        Some(Content::Symlink(_)) => "link".into(),
        Some(content) => bytes(content.size()),
    }
}

/// With thousands separated.
pub fn number(value: u64) -> String {
    match value {
        0..1000 => value.to_string(),
        _ => format!("{},{:03}", number(value / 1000), value % 1000),
    }
}

/// "1 file", "2 files".
pub fn count(value: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(value), if value == 1 { "" } else { "s" })
}

/// In its largest unit.
pub fn span(duration: Duration) -> String {
    match duration.as_secs() {
        seconds @ 0..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds @ 7200..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// In UTC, because the offices are in different zones.
pub fn moment_in_words(time: Time) -> String {
    time.timestamp().strftime("%-d %b %Y, %H:%M UTC").to_string()
}

pub fn moment(time: Time) -> Markup {
    html! { time datetime=(time.to_string()) title=(time.to_string()) { (moment_in_words(time)) } }
}

/// For times that are compared with each other.
pub fn exact_moment(time: Time) -> Markup {
    html! { time datetime=(time.to_string()) { (time.timestamp().strftime("%-d %b %Y, %H:%M:%S UTC")) } }
}

pub fn author(author: &Author) -> Markup {
    html! { bdi { (author.user) } " " span.dim { "on " bdi { (author.workstation) } } }
}

pub struct Row {
    key: String,
    cells: Vec<Markup>,
}

/// `key` says what the row stands for, so that it stays the same element while a live page changes.
pub fn row(key: impl Display, cells: impl IntoIterator<Item = Markup>) -> Row {
    Row { key: key.to_string(), cells: cells.into_iter().collect() }
}

/// A heading that starts with `>` is for a column of figures. Each cell carries its heading, for a
/// phone, where rows become cards.
pub fn table(headings: &[&str], when_empty: &str, rows: impl IntoIterator<Item = Row>) -> Markup {
    let rows: Vec<_> = rows.into_iter().collect();
    let columns = || headings.iter().map(|it| (it.trim_start_matches('>'), it.starts_with('>')));
    html! {
        div.card.flush {
            @if rows.is_empty() {
                p.empty { (when_empty) }
            } @else {
                table {
                    thead { tr { @for (heading, is_figure) in columns() { th.figure[is_figure] { (heading) } } } }
                    tbody {
                        @for Row { key, cells } in rows {
                            tr data-key=(key) {
                                @for ((heading, is_figure), cell) in columns().zip(cells) {
                                    td.figure[is_figure] data-label=(heading) { (cell) }
                                }
                            }
                        }
                    }
                }
            }
        }
    }
}
