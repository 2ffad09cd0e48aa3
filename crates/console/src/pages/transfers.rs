//! The main job: what each office is pulling, how full its uplink is, and the time left.
//! Everybody may look, and the hub leaves out the projects that are not theirs.

use axum::extract::State;
use maud::{Markup, html};
use rushes_hub_api::activity::{Flow, OfficeActivity, Pull, Purpose};

use crate::Shared;
use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, page};
use crate::view::parts::{bytes, count, file_link, rate, span};
use crate::view::plot;
use crate::watch::Rates;

pub async fn show(State(site): State<Shared>, visitor: Visitor) -> PageResult {
    let content = html! {
        h1 { "Transfers" }
        div.offices {
            @for office in visitor.hub.activity().await? {
                section.card.office data-key=(office.office) {
                    h2 { bdi { (office.office) } }
                    (traffic(&office, &site.watch.rates(&office.office)))
                    (pulls(&office.pulls))
                    @if !office.is_heard {
                        p.dim { "No machine there answers, so what it is waiting for is not known." }
                    } @else if office.uplink.is_some_and(|uplink| uplink.up.bytes_per_s > 0) {
                        p.dim { "Saves are going to the store over this uplink." }
                    } @else if office.pulls.is_empty() {
                        p.dim { "Nothing in your projects is waiting for this uplink." }
                    }
                }
            }
        }
    };
    Ok(page(&visitor, Section::Transfers, Refresh::Live, content))
}

pub fn traffic(office: &OfficeActivity, history: &[Rates]) -> Markup {
    let uplink = office.uplink.ok_or("no store answers");
    let uplink = if office.is_heard { uplink } else { Err("no machine answers") };
    html! {
        div.rates {
            (flow("down", "Uplink in", uplink.map(|uplink| uplink.down)))
            (flow("up", "Uplink out", uplink.map(|uplink| uplink.up)))
            div {
                span.key.peers { "From peers" }
                strong { @if office.is_heard { (rate(office.served_bytes_per_s)) } @else { "Unknown" } }
            }
        }
        (plot::traffic(history))
    }
}

fn flow(class: &str, label: &str, flow: Result<Flow, &str>) -> Markup {
    html! {
        div {
            span class={ "key " (class) } { (label) }
            strong { (flow.map_or("Unknown".into(), |flow| rate(flow.bytes_per_s))) }
            @match flow.map(|flow| flow.percent_full().zip(flow.capacity_bytes_per_s)) {
                Err(why) => span.dim { (why) },
                Ok(None) => span.dim { "not seen full yet" },
                Ok(Some((percent, capacity))) => {
                    span.dim { (percent) "% of " (rate(capacity)) }
                    (plot::bar(&[(class, percent)], 100))
                }
            }
        }
    }
}

pub fn outlook(pull: &Pull) -> Markup {
    html! {
        @if pull.is_stalled { span.key.bad { "Stalled" } }
        @else if let Some(time) = pull.time_left() { (span(time)) " left" }
        @else { "time left unknown" }
    }
}

pub fn pulls(pulls: &[Pull]) -> Markup {
    html! {
        ul.pulls {
            @for pull in pulls {
                li data-key={ (format!("{:?}", pull.purpose)) (pull.path.to_string()) } {
                    (file_link(pull.scope, &pull.path))
                    strong { (outlook(pull)) }
                    (plot::bar(&[("down", pull.done_bytes)], pull.total_bytes))
                    span.dim {
                        @match pull.purpose {
                            Purpose::Reading if pull.machines == 0 => "Being read",
                            Purpose::Reading => { "Read on " (count(pull.machines, "machine")) },
                            Purpose::Pinning => { "Pinned on " (count(pull.machines, "machine")) },
                            Purpose::Warming => "Warming",
                        }
                    }
                    span.dim {
                        @if pull.total_bytes == 0 { "size not known yet" }
                        @else { (bytes(pull.done_bytes)) " of " (bytes(pull.total_bytes)) }
                    }
                }
            }
        }
    }
}
