//! Small things that several pages show.

use std::fmt::Display;
use std::time::Duration;

use bytesize::ByteSize;
use maud::{Markup, html};
use rushes_ledger::{Author, Content, FileId, Time};

/// Lists stop here, and say so.
pub const MAX_ROWS: usize = 500;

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

pub fn rate(bytes_a_second: f64) -> String {
    format!("{}/s", bytes(bytes_a_second as u64))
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
pub fn count(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", count(number / 1000), number % 1000),
    }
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
pub fn moment(time: Time) -> Markup {
    let shown = time.timestamp().strftime("%-d %b %Y, %H:%M UTC").to_string();
    html! { time datetime=(time.to_string()) title=(time.to_string()) { (shown) } }
}

pub fn author(author: &Author) -> Markup {
    html! { bdi { (author.user) } " " span.dim { "on " bdi { (author.workstation) } } }
}

/// A heading that starts with `>` is for a column of figures. `rows` are `tr` elements.
pub fn table(
    headings: &[&str],
    when_empty: &str,
    rows: impl IntoIterator<Item = Markup>,
) -> Markup {
    let rows: Vec<_> = rows.into_iter().collect();
    html! {
        div.card.flush {
            @if rows.is_empty() {
                p.empty { (when_empty) }
            } @else {
                table {
                    thead { tr {
                        @for heading in headings {
                            th.figure[heading.starts_with('>')] { (heading.trim_start_matches('>')) }
                        }
                    } }
                    tbody { @for row in rows { (row) } }
                }
            }
        }
    }
}

/// Cuts `items` to [`MAX_ROWS`], with a note if any were left out.
pub fn cut_short<T>(items: &mut Vec<T>, command_for_all: Option<&str>) -> Markup {
    let was_longer = items.len() > MAX_ROWS;
    items.truncate(MAX_ROWS);
    html! {
        @if was_longer {
            p.dim {
                "Only " (MAX_ROWS) " are shown."
                @if let Some(command) = command_for_all { " " code { (command) } " lists all." }
            }
        }
    }
}
