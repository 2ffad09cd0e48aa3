//! The studio at a glance: what needs attention, and each office's traffic and copies.

use std::time::Duration;

use axum::extract::State;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use rushes_format::Role;
use rushes_hub_api::activity::OfficeActivity;
use rushes_hub_api::{HubStatus, MachineStatus, Report};
use rushes_ledger::Totals;

use super::machines::office_url;
use super::transfers;
use crate::Shared;
use crate::error::PageResult;
use crate::health::{self, Health, oldest_unsent};
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{bytes, count, number, span};
use crate::view::plot;
use crate::watch::Rates;

/// Saves wait this long in ordinary work, as a large one uploads.
const USUAL_UNSENT_AGE: Duration = Duration::from_secs(300);
const MAX_PULLS_SHOWN: usize = 3;
const UNSENT: &str = "Oldest unsent save";

pub async fn show(State(site): State<Shared>, visitor: Visitor) -> PageResult<Response> {
    if !visitor.rights.admin {
        return Ok(Redirect::to("/files").into_response());
    }
    let hub = &visitor.hub;
    let (totals, status, machines, activity) =
        tokio::try_join!(hub.totals(), hub.status(), site.watch.machines(hub), hub.activity())?;
    let (health, problems) = health::judge(&status, &machines);
    let offices = health::by_office(&machines);
    let content = html! {
        div.tiles {
            (health_tile(health, &status, &machines))
            (unsent_tile(&machines))
            (total_tiles(&totals))
        }
        div role="status" {
            @for problem in problems {
                p.card.notice.bad[health == Health::NoStore].warn[health != Health::NoStore] { (problem) }
            }
        }
        div.offices {
            @for activity in &activity {
                @let machines = offices.get(&*activity.office).map_or(&[][..], Vec::as_slice);
                (office(activity, machines, &site.watch.rates(&activity.office)))
            }
        }
        @if offices.is_empty() {
            p.card.empty { "No workstation has joined yet. " a href="/invitations" { "Invite one" } "." }
        }
    };
    Ok(page(&visitor, Section::Overview, Refresh::Live, content).into_response())
}

fn tile(url: &str, tint: &str, label: &str, figure: &str, note: &str) -> Markup {
    html! {
        a class={ "card tile " (tint) } href=(url) data-key=(label) {
            span { (label) } strong { (figure) } span { (note) }
        }
    }
}

fn health_tile(health: Health, hub: &HubStatus, machines: &[MachineStatus]) -> Markup {
    let replicas = || machines.iter().filter(|machine| machine.member.role == Role::Hub);
    let (online, all) = (replicas().filter(|it| it.online).count(), replicas().count());
    let leader = hub.leader.as_deref().unwrap_or("nobody");
    let (word, tint) = match health {
        Health::Healthy => ("Healthy", "good"),
        Health::Degraded => ("Degraded", "warn"),
        Health::NoStore => ("No store", "bad"),
    };
    tile("/machines", tint, "Studio", word, &format!("{online} of {all} replicas, led by {leader}"))
}

/// A workstation that does not answer may have saved anything since it last did.
fn unsent_tile(machines: &[MachineStatus]) -> Markup {
    let unsent = machines.iter().filter_map(|it| Some((oldest_unsent(it)?, it)));
    // An ephemeral one has told no program that an unsent save was made.
    let may_hide =
        |it: &&MachineStatus| it.member.office.is_some() && it.member.ephemeral.is_none();
    let silent = || machines.iter().filter(may_hide).filter(|it| !it.online);
    let has_kept = |it: &&MachineStatus| it.report.as_ref().is_some_and(|it| it.not_sent_saves > 0);
    if let Some(MachineStatus { member, .. }) = machines.iter().find(has_kept) {
        let note = format!("on {}; see `rushes status` there", member.name);
        return tile(&office_url(member.office.as_deref()), "bad", UNSENT, "Cannot be sent", &note);
    }
    let (figure, note, tint, machine) = match (unsent.max_by_key(|it| it.0), silent().next()) {
        (Some((age, machine)), _) => {
            let doubt = if machine.online { "" } else { ", which is offline" };
            let tint = if age > USUAL_UNSENT_AGE || !machine.online { "warn" } else { "" };
            let is_in_doubt = silent().any(|it| it.member.id != machine.member.id);
            let figure = if is_in_doubt { format!("{} or more", span(age)) } else { span(age) };
            (figure, format!("on {}{doubt}", machine.member.name), tint, Some(machine))
        }
        (None, Some(machine)) => {
            let note = format!("{} offline", count(silent().count() as u64, "workstation"));
            ("Unknown".into(), note, "", Some(machine))
        }
        (None, None) => ("None".into(), "on any workstation".into(), "", None),
    };
    let url = office_url(machine.and_then(|machine| machine.member.office.as_deref()));
    tile(&url, tint, UNSENT, &figure, &note)
}

fn total_tiles(totals: &Totals) -> Markup {
    let conflict_tint = if totals.conflicts > 0 { "bad" } else { "" };
    html! {
        (tile("/unarchived", "", "Not archived yet", &number(totals.unarchived), "versions held by an office"))
        (tile("/conflicts", conflict_tint, "Conflicts", &number(totals.conflicts), "waiting for a decision"))
        (tile("/reservations", "", "Reservations", &number(totals.reservations), "active now"))
        (tile("/files", "", "On the drive", &bytes(totals.bytes), &count(totals.files, "file")))
    }
}

/// Machines give these figures themselves, so a sum must not trust them to be small.
fn total(machines: &[&MachineStatus], figure: &dyn Fn(&Report) -> u64) -> u64 {
    let reports = machines.iter().filter_map(|machine| machine.report.as_ref());
    reports.map(figure).fold(0, u64::saturating_add)
}

fn office(activity: &OfficeActivity, machines: &[&MachineStatus], history: &[Rates]) -> Markup {
    let online: Vec<_> = machines.iter().copied().filter(|machine| machine.online).collect();
    let (pulls, more) = activity.pulls.split_at(MAX_PULLS_SHOWN.min(activity.pulls.len()));
    html! {
        section.card.office data-key=(activity.office) {
            h2 {
                bdi { (activity.office) }
                a.key.good[!online.is_empty()].bad[online.is_empty()] href=(office_url(Some(&activity.office))) {
                    (online.len()) " of " (machines.len()) " online"
                }
            }
            (transfers::traffic(activity, history))
            (transfers::pulls(pulls))
            @if !more.is_empty() { p { a href="/transfers" { (more.len()) " more" } } }
            @if !online.is_empty() { (upkeep(activity, &online, machines)) }
        }
    }
}

fn upkeep(activity: &OfficeActivity, online: &[&MachineStatus], all: &[&MachineStatus]) -> Markup {
    let sum = |figure: &dyn Fn(&Report) -> u64| total(online, figure);
    let [one, two, safe] = [0, 1, 2].map(|n| sum(&|report| report.kept_blocks_by_copies[n]));
    let copies = [("good", safe), ("warn", two), ("bad", one)];
    let (cached, capacity) = (sum(&|r| r.cache_bytes), sum(&|r| r.cache_capacity_bytes));
    html! {
        dl {
            @if let Some(it) = activity.working_set {
                dt { "Working set" }
                dd { (bytes(it.bytes)) ", the last " (span(Duration::from_secs(it.span_s))) }
            }
            dt { "Blocks by copies" }
            dd {
                span.key.good { "3+: " (number(safe)) }
                span.key.warn { "2: " (number(two)) }
                span.key.bad { "1: " (number(one)) }
            }
            dd.wide { (plot::bar(&copies, safe.saturating_add(two).saturating_add(one))) }
            dt { "Caches" }
            dd { (bytes(cached)) " of " (bytes(capacity)) }
            dd.wide { (plot::bar(&[("off", cached)], capacity)) }
            dt { "Pulled" }
            dd { (bytes(total(all, &|report| report.pulled_bytes_total))) " in all" }
            dt { "Repair" }
            dd {
                (number(sum(&|report| report.repairs_waiting))) " waiting, "
                (number(sum(&|report| report.repaired_blocks_total))) " done"
            }
            dt { "Saves" }
            dd {
                (number(total(all, &|report| report.queued_saves))) " queued, "
                (number(total(all, &|report| report.held_saves))) " held"
                @if online.len() < all.len() { span.dim { ", as far as is known" } }
            }
        }
    }
}
