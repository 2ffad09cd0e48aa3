//! People: their rights, their projects and their machines.

use axum::extract::Query as Parameters;
use maud::{Markup, html};
use rushes_ledger::{Access, Entry, FileId, Member, Query, Refusal, User, is_same_label};
use serde::{Deserialize, Serialize};

use super::machines::{members, revoking_url};
use crate::Shared;
use crate::error::PageResult;
use crate::paging::Paging;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, form_token, page};
use crate::view::parts::{MAX_RECORDS_READ, count, file_link, moment, row, table};

const LEVELS: [(Access, &str); 3] = [
    (Access::Viewer, "Viewer: reads"),
    (Access::Editor, "Editor: reads and writes"),
    (Access::Admin, "Admin: also grants access"),
];

#[derive(Serialize, Deserialize)]
pub struct Person {
    name: String,
}

#[derive(Serialize, Deserialize)]
pub struct Search {
    #[serde(default)]
    find: String,
}

pub fn person_url(name: &str) -> String {
    let query = serde_urlencoded::to_string(Person { name: name.into() });
    format!("/person?{}", query.expect("plain data"))
}

pub async fn users(visitor: &Visitor) -> PageResult<Vec<User>> {
    Ok(visitor.hub.query_pages(MAX_RECORDS_READ, |from| Query::Users { from }).await?)
}

fn machines_of<'a>(user: &'a User, members: &'a [Member]) -> impl Iterator<Item = &'a Member> {
    members.iter().filter(|it| it.revoked.is_none() && it.user.as_ref() == Some(&user.name))
}

pub async fn list(
    visitor: Visitor,
    Parameters(search): Parameters<Search>,
    Parameters(paging): Parameters<Paging>,
) -> PageResult {
    let (mut users, members) = tokio::try_join!(users(&visitor), members(&visitor))?;
    let wanted = search.find.trim().to_lowercase();
    users.retain(|user| user.name.to_lowercase().contains(&wanted));
    let kept = serde_urlencoded::to_string(&search).expect("plain data") + "&";
    let (users, links) = paging.cut(users, &kept);
    let rows = users.iter().map(|user| {
        let machines = Vec::from_iter(machines_of(user, &members).map(|it| it.name.as_str()));
        row(
            &user.name,
            [
                html! { a.name href=(person_url(&user.name)) { bdi { (user.name) } } },
                html! {
                    @if user.admin { "Runs the studio" }
                    @else if user.all_projects { "All projects" }
                    @else { (count(user.projects.len() as u64, "project")) }
                },
                html! { bdi { (machines.join(", ")) } },
            ],
        )
    });
    let content = html! {
        h1 { "People" }
        form.row {
            input type="search" name="find" value=(search.find) aria-label="Name" placeholder="Name";
            button { "Find" }
            a href="/invitations" { "Invite someone" }
        }
        (table(&["Name", "Access", "Machines"], "Nobody by that name.", rows))
        (links)
    };
    Ok(page(&visitor, Section::People, Refresh::Still, content))
}

/// Warns while a revocation is only on the hub.
pub async fn unrecorded(visitor: &Visitor) -> Markup {
    let status = visitor.hub.status().await;
    html! {
        @if status.is_ok_and(|it| it.has_unrecorded_revocation) {
            p.card.notice.warn role="alert" {
                "No store has recorded the latest revocations. "
                "If the hub is restored before one is back, repeat them."
            }
        }
    }
}

pub async fn show(visitor: Visitor, Parameters(Person { name }): Parameters<Person>) -> PageResult {
    let (users, members) = tokio::try_join!(users(&visitor), members(&visitor))?;
    let user = users.iter().find(|it| is_same_label(&name, &it.name)).ok_or(Refusal::NotFound)?;
    let machines = machines_of(user, &members).map(|machine| {
        row(
            machine.id,
            [
                html! { bdi { (machine.name) } },
                html! { bdi { (machine.office.as_deref().unwrap_or_default()) } },
                moment(machine.joined),
                html! { a href=(revoking_url(machine)) { "Revoke…" } },
            ],
        )
    });
    let no_machine = "No workstation belongs to this name. If one should, check the spelling.";
    let content = html! {
        h1.name { bdi { (user.name) } }
        (unrecorded(&visitor).await)
        form.card.row method="post" action="/person" {
            (form_token(&visitor.session))
            input type="hidden" name="user" value=(user.name);
            input type="hidden" name="was_admin" value=(user.admin);
            input type="hidden" name="had_all_projects" value=(user.all_projects);
            (rights_boxes(user))
            button { "Save rights" }
        }
        h2 { "Projects" }
        (projects(&visitor, user).await?)
        h2 { "Machines" }
        (table(&["Name", "Office", "Joined", ""], no_machine, machines))
    };
    Ok(page(&visitor, Section::People, Refresh::Still, content))
}

async fn projects(visitor: &Visitor, user: &User) -> PageResult {
    let top = |from| Query::List { folder: FileId::ROOT, from };
    let top: Vec<Entry> = visitor.hub.query_pages(MAX_RECORDS_READ, top).await?;
    let folders = top.iter().filter(|it| it.is_folder()).map(|it| (it.id, it.name.to_string()));
    let projects =
        Vec::from_iter(folders.chain([(FileId::ROOT, "Files outside any project".into())]));
    let whose =
        html! { (form_token(&visitor.session)) input type="hidden" name="user" value=(user.name); };
    let mut former = Vec::new();
    for &id in user.projects.keys().filter(|id| projects.iter().all(|(live, _)| live != *id)) {
        former.extend(visitor.hub.locate_granted(id).await?.map(|it| (id, it.project_label())));
    }
    let rows = projects.iter().chain(&former).filter_map(|(id, name)| {
        let access = user.projects.get(id)?;
        Some(row(
            id,
            [
                file_link(*id, name),
                level_label(*access),
                html! {
                    form method="post" action="/access" {
                        (whose) button.quiet name="project" value=(id) { "Remove" }
                    }
                },
            ],
        ))
    });
    Ok(html! {
        @if user.may_create_projects() {
            p.dim { "The rights above let them write in every project, whatever is listed here." }
        }
        (table(&["Project", "Access", ""], "No access has been given to single projects.", rows))
        form.row method="post" action="/access" {
            (whose)
            select name="project" aria-label="Project" {
                @for (id, name) in &projects { option value=(id) { (name) } }
            }
            (access_choice())
            button { "Set access" }
        }
    })
}

/// Everybody. The hub lists people only for studio admins, so this asks with the console's own
/// rights: show a project's admin no more of them than their access to it.
pub async fn candidates(
    site: &Shared,
    visitor: &Visitor,
    project: FileId,
) -> PageResult<Vec<User>> {
    if visitor.rights.access(project) != Some(Access::Admin) {
        return Err(Refusal::Forbidden.into());
    }
    Ok(site.hub.query_pages(MAX_RECORDS_READ, |from| Query::Users { from }).await?)
}

fn level_label(access: Access) -> Markup {
    html! { @for (level, label) in LEVELS { @if level == access { (label) } } }
}

/// For a project's own page, where its admins are.
pub fn of_project(visitor: &Visitor, project: FileId, everybody: &[User]) -> Markup {
    let rows = everybody.iter().filter_map(|user| {
        let cells = [html! { bdi.name { (user.name) } }, level_label(user.access(project)?)];
        Some(row(&user.name, cells))
    });
    html! {
        h2 { "Who has access" }
        form.row method="post" action="/access" {
            (form_token(&visitor.session))
            input type="hidden" name="project" value=(project);
            input name="user" aria-label="Person" placeholder="Person" required;
            (access_choice())
            button { "Set access" }
            button.quiet name="remove" value="yes" { "Take access away" }
        }
        (table(&["Person", "Access"], "Nobody yet.", rows))
    }
}

fn access_choice() -> Markup {
    html! {
        select name="access" aria-label="Access" {
            @for (level, label) in LEVELS { option value=(format!("{level:?}")) { (label) } }
        }
    }
}

/// On Back, a browser would otherwise put the old ticks into a fresh page, as if they were changes.
pub fn rights_boxes(user: &User) -> Markup {
    html! {
        label { input type="checkbox" name="all_projects" autocomplete="off" checked[user.all_projects]; " Creates projects, and writes in all" }
        label { input type="checkbox" name="admin" autocomplete="off" checked[user.admin]; " Runs the studio" }
    }
}
