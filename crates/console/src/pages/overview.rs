//! The studio at a glance: what needs attention, and each office's traffic and copies.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use rushes_format::Role;
use rushes_hub_api::{HubStatus, MachineStatus, Report};
use rushes_ledger::Totals;

use super::machines::{office_url, oldest_unsent};
use crate::Shared;
use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::traffic::Rates;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{bytes, count, moment, rate, span};
use crate::view::plot;

/// Saves wait this long in ordinary work, as a large one uploads.
const USUAL_UNSENT_AGE: Duration = Duration::from_secs(300);

pub async fn show(State(site): State<Shared>, visitor: Visitor) -> PageResult<Response> {
    if !visitor.rights.admin {
        return Ok(Redirect::to("/files").into_response());
    }
    let (totals, hub) = (visitor.totals_as_admin().await?, visitor.hub.status().await?);
    let machines = visitor.hub.machines().await?;
    let mut offices = BTreeMap::<&str, Vec<&MachineStatus>>::new();
    for machine in &machines {
        if let Some(office) = &machine.member.office {
            offices.entry(office).or_default().push(machine);
        }
    }
    let content = html! {
        @if let Some(cause) = &hub.backup.failure {
            div.card.notice.bad { p {
                strong { "The hub is not being backed up: " } (cause) "."
                @if let Some(time) = hub.backup.newest { " The last backup was taken on " (moment(time)) "." }
            } }
        }
        (tiles(&totals, &hub, &machines))
        div.offices {
            @for (name, machines) in &offices { (office(name, machines, &site.traffic.of(name))) }
        }
        @if offices.is_empty() {
            p.card.empty { "No workstation has joined yet. " code { "rushes invite" } " adds one." }
        }
    };
    Ok(page(&visitor, Section::Overview, Refresh::Live, content).into_response())
}

fn tiles(totals: &Totals, hub: &HubStatus, machines: &[MachineStatus]) -> Markup {
    let in_role = |role| machines.iter().filter(move |machine| machine.member.role == role);
    let running =
        |role| (in_role(role).filter(|machine| machine.online).count(), in_role(role).count());
    let (hubs, stores) = (running(Role::Hub), running(Role::Store));
    let (health, tint) = match (hubs, stores) {
        (_, (0, _)) => ("No store", "bad"),
        _ if hubs.0 < hubs.1 || stores.0 < stores.1 || hub.backup.failure.is_some() => {
            ("Degraded", "warn")
        }
        _ => ("Healthy", "good"),
    };
    let leader = hub.leader.as_deref().unwrap_or("nobody");
    let servers = format!("{} of {} replicas, led by {leader}", hubs.0, hubs.1);

    let oldest =
        machines.iter().filter_map(|m| Some((oldest_unsent(m)?, &m.member))).max_by_key(|m| m.0);
    let (unsent, whose, unsent_url) = match oldest {
        Some((age, member)) => {
            (span(age), format!("on {}", member.name), office_url(member.office.as_deref()))
        }
        None => ("None".into(), "as last reported".into(), office_url(None)),
    };
    let unsent_tint =
        if oldest.is_some_and(|(age, _)| age > USUAL_UNSENT_AGE) { "warn" } else { "" };
    let conflict_tint = if totals.conflicts > 0 { "bad" } else { "" };
    let size = format!("{} file{}", count(totals.files), if totals.files == 1 { "" } else { "s" });
    let tile = |url: &str, tint: &str, label: &str, figure: &str, note: &str| {
        html! { a class={ "card tile " (tint) } href=(url) { span { (label) } strong { (figure) } span { (note) } } }
    };
    html! {
        div.tiles {
            (tile("/machines", tint, "Hub and store", health, &servers))
            (tile("/files", "", "On the drive", &bytes(totals.bytes), &size))
            (tile(&unsent_url, unsent_tint, "Oldest unsent save", &unsent, &whose))
            (tile("/warming", "", "Not archived yet", &count(totals.unarchived), "versions held by an office"))
            (tile("/conflicts", conflict_tint, "Conflicts", &count(totals.conflicts), "waiting for a decision"))
            (tile("/reservations", "", "Reservations", &count(totals.reservations), "active now"))
        }
    }
}

/// Machines give these figures themselves, so a sum must not trust them to be small.
fn total(machines: &[&MachineStatus], figure: &dyn Fn(&Report) -> u64) -> u64 {
    let reports = machines.iter().filter_map(|machine| machine.report.as_ref());
    reports.map(figure).fold(0, u64::saturating_add)
}

fn office(name: &str, machines: &[&MachineStatus], traffic: &[Rates]) -> Markup {
    let online: Vec<_> = machines.iter().copied().filter(|machine| machine.online).collect();
    let sum = |figure: &dyn Fn(&Report) -> u64| total(&online, figure);
    let now = traffic.last().copied().unwrap_or_default();
    let [one, two, safe] = [0, 1, 2].map(|n| sum(&|report| report.kept_blocks_by_copies[n]));
    let copies = [("good", safe), ("warn", two), ("bad", one)];
    let (cached, capacity) = (sum(&|r| r.cache_bytes), sum(&|r| r.cache_capacity_bytes));
    let warming_left = sum(&|report| report.warming_bytes_left);
    html! {
        section.card.office {
            h2 {
                bdi { (name) }
                a href=(office_url(Some(name))) { (online.len()) " of " (machines.len()) " online" }
            }
            div.rates {
                div {
                    span.key.peers { "Served by peers" }
                    strong { (rate(now.served)) }
                    span.dim { (bytes(total(machines, &|report| report.served_bytes_total))) " in all" }
                }
                div {
                    span.key.uplink { "Over the uplink" }
                    strong { (rate(now.pulled)) }
                    span.dim { (bytes(total(machines, &|report| report.pulled_bytes_total))) " in all" }
                }
            }
            (plot::traffic(traffic))
            dl {
                dt { "Blocks by copies" }
                dd {
                    span.key.good { "3+: " (count(safe)) }
                    span.key.warn { "2: " (count(two)) }
                    span.key.bad { "1: " (count(one)) }
                }
                dd.wide { (plot::bar(&copies, safe.saturating_add(two).saturating_add(one))) }
                dt { "Caches" }
                dd { (bytes(cached)) " of " (bytes(capacity)) }
                dd.wide { (plot::bar(&[("off", cached)], capacity)) }
                dt { "Repair" }
                dd {
                    (count(sum(&|report| report.repairs_waiting))) " waiting, "
                    (count(sum(&|report| report.repaired_blocks_total))) " done"
                }
                dt { "Warming" }
                dd {
                    (bytes(sum(&|report| report.warmed_bytes_total))) " done"
                    @if warming_left > 0 { ", " (bytes(warming_left)) " to go" }
                }
                dt { "Saves" }
                dd {
                    (count(total(machines, &|report| report.queued_saves))) " queued, "
                    (count(total(machines, &|report| report.held_saves))) " held"
                }
            }
        }
    }
}
