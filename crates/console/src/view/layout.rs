//! The frame round every page.

use maud::{DOCTYPE, Markup, html};

use crate::sessions::{Session, Visitor, random_word};

/// A page with a form stands still, so that a button never changes under the pointer.
#[derive(Clone, Copy, PartialEq)]
pub enum Refresh {
    Live,
    Still,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Section {
    Overview,
    Transfers,
    Files,
    Conflicts,
    Reservations,
    Warming,
    Unarchived,
    Machines,
    People,
    Invitations,
    Audit,
}

/// Each with its title and address, and whether only studio admins may see it.
const SECTIONS: [(Section, &str, &str, bool); 11] = [
    (Section::Overview, "Overview", "/", true),
    (Section::Transfers, "Transfers", "/transfers", false),
    (Section::Files, "Files", "/files", false),
    (Section::Conflicts, "Conflicts", "/conflicts", false),
    (Section::Reservations, "Reservations", "/reservations", false),
    (Section::Warming, "Warming", "/warming", false),
    (Section::Unarchived, "Unarchived", "/unarchived", false),
    (Section::Machines, "Machines", "/machines", true),
    (Section::People, "People", "/people", true),
    (Section::Invitations, "Invitations", "/invitations", true),
    (Section::Audit, "Audit log", "/audit", true),
];

pub fn page(visitor: &Visitor, current: Section, refresh: Refresh, content: Markup) -> Markup {
    frame(&visitor.session, Some(current), refresh, content)
}

pub fn frame(
    session: &Session,
    current: Option<Section>,
    refresh: Refresh,
    content: Markup,
) -> Markup {
    let rights = session.last_rights.lock().clone();
    let body = html! {
        header {
            a.brand href="/" { (logo()) "Rushes" }
            nav {
                @for (section, title, url, is_for_admins) in SECTIONS {
                    @if rights.admin || !is_for_admins {
                        a href=(url) aria-current=[(Some(section) == current).then_some("page")] { (title) }
                    }
                }
            }
            form.account method="post" action="/sign-out" {
                bdi { (rights.name) }
                button.quiet { "Sign out" }
            }
        }
        main { (content) }
        p.card.notice.bad.when-stale role="alert" {
            "This console does not answer, so nothing is known. The page comes back when it does."
        }
    };
    let title = SECTIONS.iter().find(|it| Some(it.0) == current).map_or("Result", |it| it.1);
    document(title, refresh, body)
}

/// A page for a browser that is not signed in.
pub fn lone_card(title: &str, content: Markup) -> Markup {
    let body = html! {
        main.lone { p.brand { (logo()) "Rushes" } section.card { (content) } }
    };
    document(title, Refresh::Still, body)
}

pub fn form_token(session: &Session) -> Markup {
    html! { input type="hidden" name="token" value=(session.form_token); }
}

/// Tells one drawing of a form from the next, so that a form sent twice is known for a repeat.
pub fn form_nonce() -> Markup {
    html! { input type="hidden" name="nonce" value=(random_word()); }
}

fn document(title: &str, refresh: Refresh, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · Rushes" }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="/style.css";
                script src="/live.js" defer {}
            }
            body.live[refresh == Refresh::Live] { (body) }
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
