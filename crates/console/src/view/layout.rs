//! The frame round every page.

use maud::{DOCTYPE, Markup, html};

use crate::sessions::Visitor;
use crate::traffic::SAMPLE_INTERVAL;

/// A page with a form stands still, so that a button never changes under the pointer.
#[derive(Clone, Copy, PartialEq)]
pub enum Refresh {
    Live,
    Still,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Section {
    Overview,
    Machines,
    Files,
    Conflicts,
    Reservations,
    Warming,
    Audit,
}

impl Section {
    const ALL: [Self; 7] = [
        Self::Overview,
        Self::Machines,
        Self::Files,
        Self::Conflicts,
        Self::Reservations,
        Self::Warming,
        Self::Audit,
    ];

    fn title_and_url(self) -> (&'static str, &'static str) {
        match self {
            Self::Overview => ("Overview", "/"),
            Self::Machines => ("Machines", "/machines"),
            Self::Files => ("Files", "/files"),
            Self::Conflicts => ("Conflicts", "/conflicts"),
            Self::Reservations => ("Reservations", "/reservations"),
            Self::Warming => ("Warming", "/warming"),
            Self::Audit => ("Audit log", "/audit"),
        }
    }

    fn is_for_admins(self) -> bool {
        matches!(self, Self::Overview | Self::Machines | Self::Audit)
    }
}

pub fn page(visitor: &Visitor, current: Section, refresh: Refresh, content: Markup) -> Markup {
    let sections = Section::ALL.into_iter().filter(|s| visitor.rights.admin || !s.is_for_admins());
    let body = html! {
        header {
            a.brand href="/" { (logo()) "Rushes" }
            nav {
                @for section in sections {
                    @let (title, url) = section.title_and_url();
                    a href=(url) aria-current=[(section == current).then_some("page")] { (title) }
                }
            }
            @if refresh == Refresh::Live { span.live { "Live" } }
            form.account method="post" action="/sign-out" {
                bdi { (visitor.rights.name) }
                (form_token(visitor))
                button.quiet { "Sign out" }
            }
        }
        main { (content) }
    };
    document(current.title_and_url().0, refresh, body)
}

/// A page for a browser that may not be signed in.
pub fn lone_card(title: &str, refresh: Refresh, content: Markup) -> Markup {
    let body = html! {
        main.lone { p.brand { (logo()) "Rushes" } section.card { (content) } }
    };
    document(title, refresh, body)
}

pub fn form_token(visitor: &Visitor) -> Markup {
    html! { input type="hidden" name="token" value=(visitor.form_token); }
}

fn document(title: &str, refresh: Refresh, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if refresh == Refresh::Live {
                    meta http-equiv="refresh" content=(SAMPLE_INTERVAL.as_secs());
                }
                title { (title) " · Rushes" }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="/style.css";
            }
            body { (body) }
        }
    }
}

/// A frame of film.
fn logo() -> Markup {
    html! {
        svg.logo viewBox="0 0 24 24" aria-hidden="true" {
            rect width="24" height="24" rx="5" {}
            @for x in [4, 10, 16] {
                @for y in [3, 18] { rect.hole x=(x) y=(y) width="4" height="3" rx="1" {} }
            }
            path.hole d="M9.5 8.5v7l6-3.5z" {}
        }
    }
}
