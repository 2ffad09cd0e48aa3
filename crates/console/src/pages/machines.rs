//! The machines of one office, or the hub's and the store's.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::Query;
use maud::{Markup, html};
use rushes_hub_api::MachineStatus;
use serde::{Deserialize, Serialize};

use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{bytes, count, moment, span, table};

#[derive(Serialize, Deserialize)]
pub struct Choice {
    office: Option<String>,
}

pub fn office_url(office: Option<&str>) -> String {
    let query = serde_urlencoded::to_string(Choice { office: office.map(String::from) });
    format!("/machines?{}", query.expect("plain data"))
}

/// It goes on ageing after the machine's last report, which is when it matters most.
pub fn oldest_unsent(machine: &MachineStatus) -> Option<Duration> {
    let reported = Duration::from_secs(machine.report.as_ref()?.oldest_unsent_s?);
    Some(reported.saturating_add(Duration::from_millis(machine.report_age_ms)))
}

pub async fn show(visitor: Visitor, Query(Choice { office }): Query<Choice>) -> PageResult {
    visitor.require_admin()?;
    let mut machines = visitor.hub.machines().await?;
    let places: BTreeSet<_> =
        machines.iter().map(|machine| machine.member.office.clone()).collect();
    machines.retain(|machine| machine.member.office == office);
    // Shorter names first puts soho-2 before soho-10.
    machines.sort_by_cached_key(|machine| (machine.member.name.len(), machine.member.name.clone()));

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
    };
    Ok(page(&visitor, Section::Machines, Refresh::Live, content))
}

fn name_and_state(machine: &MachineStatus) -> Markup {
    html! {
        td { bdi { (machine.member.name) } }
        td { @if machine.online { span.key.good { "online" } } @else { span.key.off { "offline" } } }
        td.dim { (machine.member.address.as_deref().unwrap_or_default()) }
    }
}

fn servers(machines: &[MachineStatus], leader: Option<String>) -> Markup {
    let rows = machines.iter().map(|machine| {
        let member = &machine.member;
        html! {
            tr {
                (name_and_state(machine))
                td {
                    (member.role.to_string())
                    @if leader.as_ref() == Some(&member.name) { span.badge.good { "leader" } }
                }
                td.dim { (moment(member.joined)) }
            }
        }
    });
    table(&["Name", "State", "Address", "Role", "Joined"], "No machines.", rows)
}

fn workstations(machines: &[MachineStatus]) -> Markup {
    let rows = machines.iter().map(|machine| {
        html! {
            tr {
                (name_and_state(machine))
                td { bdi { (machine.member.user.as_deref().unwrap_or_default()) } }
                @if let Some(report) = &machine.report {
                    td.figure { (bytes(report.cache_bytes)) span.dim { " of " (bytes(report.cache_capacity_bytes)) } }
                    td.figure { (bytes(report.pulled_bytes_total)) }
                    td.figure { (bytes(report.served_bytes_total)) }
                    td.figure { (count(report.queued_saves)) }
                    td.figure { (oldest_unsent(machine).map(span).unwrap_or_default()) }
                } @else {
                    td.dim.figure colspan="5" { "no report yet" }
                }
            }
        }
    });
    let headings = [
        "Name",
        "State",
        "Address",
        "User",
        ">Cache",
        ">Pulled",
        ">Served",
        ">Queued",
        ">Oldest unsent",
    ];
    table(&headings, "This office has no machines.", rows)
}
