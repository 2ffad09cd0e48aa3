//! The machines of one office, or the hub's and the store's.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, Query as Parameters, State};
use maud::{Markup, html};
use rushes_format::Role;
use rushes_hub_api::{MachineStatus, Report};
use rushes_ledger::{Member, Query, Refusal, Time};
use serde::{Deserialize, Serialize};

use super::people::person_url;
use crate::Shared;
use crate::error::PageResult;
use crate::health::{is_serving, oldest_unsent};
use crate::paging::Paging;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, form_token, page};
use crate::view::parts::{
    MAX_RECORDS_READ, Row, bytes, count, moment, moment_in_words, number, row, span, table,
};

#[derive(Serialize, Deserialize)]
pub struct Choice {
    office: Option<String>,
}

fn choosing(office: Option<&str>) -> String {
    serde_urlencoded::to_string(Choice { office: office.map(String::from) }).expect("plain data")
}

pub fn office_url(office: Option<&str>) -> String {
    format!("/machines?{}", choosing(office))
}

pub fn revoking_url(member: &Member) -> String {
    format!("/machines/{}/revoke", member.id)
}

/// Revoked ones too.
pub async fn members(visitor: &Visitor) -> PageResult<Vec<Member>> {
    Ok(visitor.hub.query_pages(MAX_RECORDS_READ, |from| Query::Members { from }).await?)
}

pub async fn member(visitor: &Visitor, id: &str) -> PageResult<Member> {
    let is_meant = |member: &Member| member.id.to_string() == id;
    match members(visitor).await?.into_iter().find(is_meant) {
        Some(member) => Ok(member),
        None => Ok(departed(visitor).await?.into_iter().find(is_meant).ok_or(Refusal::NotFound)?),
    }
}

async fn departed(visitor: &Visitor) -> PageResult<Vec<Member>> {
    Ok(visitor.hub.query_pages(usize::MAX, |from| Query::Departed { from }).await?)
}

pub async fn show_departed(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    visitor.require_admin()?;
    let mut nodes = departed(&visitor).await?;
    nodes.retain(|it| it.revoked.is_none());
    nodes.sort_by_key(|it| std::cmp::Reverse(it.departed));
    let (nodes, links) = paging.cut(nodes, "");
    let rows = nodes.iter().map(|it| {
        let cells = [
            html! { bdi { (it.name) } },
            html! { bdi { (it.user.as_deref().unwrap_or_default()) } },
            moment(it.joined),
            moment(it.departed.unwrap_or(it.joined)),
            html! { a href=(revoking_url(it)) { "Revoke…" } },
        ];
        row(it.id, cells)
    });
    let content = html! {
        h1 { "Departed nodes" }
        p { "The data folder of each is a key to the studio, until it is revoked." }
        (table(&["Name", "User", "Joined", "Departed", ""], "No node has departed.", rows))
        (links)
    };
    Ok(page(&visitor, Section::Machines, Refresh::Still, content))
}

pub async fn offices(visitor: &Visitor) -> PageResult<BTreeSet<String>> {
    let current = members(visitor).await?.into_iter().filter(|member| member.revoked.is_none());
    Ok(current.filter_map(|member| member.office).collect())
}

pub async fn show(
    State(site): State<Shared>,
    visitor: Visitor,
    Parameters(Choice { office }): Parameters<Choice>,
    Parameters(paging): Parameters<Paging>,
) -> PageResult {
    visitor.require_admin()?;
    let mut machines = site.watch.machines(&visitor.hub).await?;
    let places: BTreeSet<_> =
        machines.iter().map(|machine| machine.member.office.clone()).collect();
    machines.retain(|machine| machine.member.office == office);
    // Shorter names first puts soho-2 before soho-10.
    machines.sort_by_cached_key(|machine| (machine.member.name.len(), machine.member.name.clone()));
    let (machines, links) = paging.cut(machines, &(choosing(office.as_deref()) + "&"));

    let content = html! {
        h1 { "Machines" }
        nav {
            @for place in &places {
                a href=(office_url(place.as_deref())) aria-current=[(*place == office).then_some("page")] {
                    bdi { (place.as_deref().unwrap_or("Hub and store")) }
                }
            }
        }
        @if office.is_some() {
            (workstations(&machines))
        } @else {
            (servers(&machines, visitor.hub.status().await?.leader))
        }
        (links)
        p { a href="/machines/departed" { "Departed nodes" } }
    };
    Ok(page(&visitor, Section::Machines, Refresh::Live, content))
}

const TOKEN_STILL_WORKS: &str = "Its token still works until its invitation is withdrawn.";

pub fn revoked_on(member: &Member, time: Time) -> String {
    let way_back = match member.ephemeral {
        Some(_) => TOKEN_STILL_WORKS,
        None => "It can join again only with a new invitation.",
    };
    format!("Revoked on {}. {way_back}", moment_in_words(time))
}

pub async fn confirm_revoking(
    State(site): State<Shared>,
    visitor: Visitor,
    Path(id): Path<String>,
) -> PageResult {
    visitor.require_admin()?;
    let member = member(&visitor, &id).await?;
    let machines = site.watch.machines(&visitor.hub).await?;
    let machine = machines.iter().find(|machine| machine.member.id == member.id);
    let mut others =
        machines.iter().filter(|it| it.member.role == Role::Store && it.member.id != member.id);
    let has_others = others.clone().next().is_some();
    let is_last_store = member.role == Role::Store && !others.any(is_serving);
    let content = html! {
        h1.name { bdi { (member.name) } }
        @if let Some(time) = member.revoked {
            p.card.notice.off { (revoked_on(&member, time)) }
        } @else {
            @match machine.and_then(|it| Some((it.online, only_there(it.report.as_ref()?)))) {
                Some((_, queued @ 1..)) => p.card.notice.warn { "It has " (count(queued, "change")) " that no other machine has." },
                Some((true, 0)) => {},
                _ => p.card.notice.warn { "It is offline, and may have changes that no other machine has." },
            }
            @if member.ephemeral.is_some() { p.card.notice.warn { (TOKEN_STILL_WORKS) } }
            @if is_last_store {
                p.card.notice.warn {
                    @if has_others { "No other store is serving. Until one does" } @else { "It is the only store. Until another joins" }
                    ", saves wait, nothing is archived or \
                     backed up, and only what an office holds can be read."
                }
            }
            form.card.notice.bad method="post" action=(revoking_url(&member)) {
                p {
                    "Revoking shuts this " (member.role.to_string()) " out for good. Its reservations \
                     and the invitations that it knows end, and browsers that were signed in from it are signed out."
                }
                (form_token(&visitor.session))
                button.primary { "Revoke " bdi { (member.name) } }
            }
        }
        p { a href=(office_url(member.office.as_deref())) { "Back to the machines" } }
    };
    Ok(page(&visitor, Section::Machines, Refresh::Still, content))
}

fn only_there(report: &Report) -> u64 {
    report.queued_saves.saturating_add(report.not_sent_saves)
}

fn machine_row(machine: &MachineStatus, cells: impl IntoIterator<Item = Markup>) -> Row {
    let MachineStatus { member, report, .. } = machine;
    let trouble = report.as_ref().and_then(|report| match report.bucket_trouble {
        Some(_) => Some("no bucket"),
        None => report.is_cut_off_from_store.then_some("no store"),
    });
    let state = html! {
        @match (machine.online, trouble) {
            (true, None) => span.key.good { "online" },
            (true, Some(trouble)) => span.key.bad { (trouble) },
            (false, _) => span.key.off {
                "offline"
                @if report.is_some() { " for " (span(Duration::from_millis(machine.report_age_ms))) }
            },
        }
    };
    let address = html! { span.dim { (member.address.as_deref().unwrap_or_default()) } };
    let release = html! {
        @if let Some(releases) = &machine.releases {
            bdi { (releases.runs) }
            @if releases.installed.len() > 1 { span.dim { " (has " (releases.installed_text()) ")" } }
        }
    };
    let first = [html! { bdi { (member.name) } }, state, address, release];
    let revoke = html! { a href=(revoking_url(member)) { "Revoke…" } };
    row(member.id, first.into_iter().chain(cells).chain([revoke]))
}

fn servers(machines: &[MachineStatus], leader: Option<String>) -> Markup {
    let rows = machines.iter().map(|machine| {
        let member = &machine.member;
        let role = html! {
            (member.role.to_string())
            @if leader.as_ref() == Some(&member.name) { span.badge.good { "leader" } }
        };
        machine_row(machine, [role, moment(member.joined)])
    });
    table(&["Name", "State", "Address", "Release", "Role", "Joined", ""], "No machines.", rows)
}

fn workstations(machines: &[MachineStatus]) -> Markup {
    let rows = machines.iter().map(|machine| {
        let user = machine.member.user.as_deref().unwrap_or_default();
        let figure = |show: &dyn Fn(&Report) -> String| {
            html! { (machine.report.as_ref().map_or("unknown".into(), show)) }
        };
        let no_unsent = if machine.online { "none" } else { "unknown" };
        machine_row(
            machine,
            [
                html! { a href=(person_url(user)) { bdi { (user) } } },
                figure(&|it| {
                    format!("{} of {}", bytes(it.cache_bytes), bytes(it.cache_capacity_bytes))
                }),
                figure(&|report| bytes(report.pulled_bytes_total)),
                figure(&|report| bytes(report.served_bytes_total)),
                figure(&|report| number(report.queued_saves)),
                html! {
                    @match machine.report.as_ref().map_or(0, |report| report.not_sent_saves) {
                        0 => (oldest_unsent(machine).map_or(no_unsent.into(), span)),
                        kept => span.key.bad { (number(kept)) " cannot be sent" },
                    }
                },
            ],
        )
    });
    let headings = [
        "Name",
        "State",
        "Address",
        "Release",
        "User",
        ">Cache",
        ">Pulled",
        ">Served",
        ">Queued",
        ">Oldest unsent",
        "",
    ];
    table(&headings, "This office has no machines.", rows)
}
