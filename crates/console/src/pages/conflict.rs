//! The sides of a file's conflict, and the buttons that end it.

use maud::{Markup, html};
use rushes_drive::side_name;
use rushes_ledger::{Author, Content, Entry, Name, Time};

use crate::actions::files::Seen;
use crate::sessions::Visitor;
use crate::view::layout::{form_nonce, form_token};
use crate::view::parts::{author, exact_moment, file_url, size_of_content};

/// In a reserved scope only the holder may resolve it, on their workstation.
pub fn form(visitor: &Visitor, entry: &Entry, may_edit: bool, is_reserved: bool) -> Markup {
    let keep = |choice: &str, has_content: bool| {
        html! {
            @if may_edit {
                button.primary name="keep" value=(choice) disabled[is_reserved] {
                    @if has_content { "Keep this one" } @else { "Delete the file" }
                }
            }
        }
    };
    html! {
        form method="post" action={ (file_url(entry.id)) "/resolve" } {
            (form_token(&visitor.session)) (form_nonce())
            input type="hidden" name="seen" value=(Seen::field(entry));
            div.card.notice.bad {
                p {
                    "Nobody can write to this file until its conflict is resolved. Each side \
                     opens in the same folder on any workstation, and stays in the history."
                }
                @if may_edit {
                    button name="keep" value="both" disabled[is_reserved] { "Keep all, as separate files" }
                }
            }
            @if is_reserved && may_edit {
                p.card.notice.warn {
                    "It cannot be resolved here while it is reserved. The holder can run "
                    code { "rushes resolve" } ", or the reservation can be broken first."
                }
            }
            div.sides {
                section.card {
                    h2 { "Current version" }
                    @if entry.has_version() {
                        (facts(entry.version, Some(&entry.content), &entry.author, entry.saved_at(), &entry.name))
                    } @else {
                        p { "Nothing has been committed under this name." }
                    }
                    (keep("current", entry.has_version()))
                }
                @for (place, side) in entry.sides.iter().enumerate() {
                    section.card {
                        h2.sentence { (side.reason.to_string()) }
                        (facts(side.version, side.content.as_ref(), &side.author, side.saved_at(), &side_name(entry, side)))
                        (keep(&place.to_string(), side.content.is_some()))
                    }
                }
            }
        }
    }
}

fn facts(version: u64, content: Option<&Content>, by: &Author, saved: Time, file: &Name) -> Markup {
    html! {
        dl {
            dt { "By" } dd { (author(by)) }
            dt { "Saved" } dd { (exact_moment(saved)) }
            dt { "Size" } dd { (size_of_content(content)) }
            dt { "Version" } dd { (version) }
            @if content.is_some() { dt { "Opens as" } dd.name { bdi { (file.to_string()) } } }
        }
    }
}
