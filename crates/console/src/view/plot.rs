//! Plots, as inline SVG.

use std::fmt::Write;

use maud::{Markup, html};

use super::parts::{rate, span};
use crate::watch::{Rates, SAMPLE_INTERVAL, SAMPLES};

const WIDTH: f64 = 400.0;
const LEFT: f64 = 58.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = 148.0;
/// An idle office's trickle should not fill the plot.
const MIN_CEILING: f64 = 1e6;

/// What the uplink carried against what peers served, ending now.
pub fn traffic(samples: &[Rates]) -> Markup {
    let peak =
        samples.iter().map(|rates| rates.down.max(rates.up).max(rates.served)).fold(0, u64::max)
            as f64;
    let ceiling = round_up(peak.max(MIN_CEILING));
    let y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / ceiling;
    let series = |class: &str, value: fn(&Rates) -> u64| {
        let step = (WIDTH - LEFT) / (SAMPLES - 1) as f64;
        let start = WIDTH - step * samples.len().saturating_sub(1) as f64;
        let mut points = String::new();
        for (n, rates) in samples.iter().enumerate() {
            let _ = write!(points, "{:.1},{:.1} ", start + step * n as f64, y(value(rates) as f64));
        }
        html! {
            g class=(class) {
                polygon points={ (points) (WIDTH) "," (BOTTOM) " " (start) "," (BOTTOM) } {}
                polyline points=(points) {}
            }
        }
    };
    html! {
        svg.plot viewBox={ "0 0 " (WIDTH) " " (BOTTOM + 18.0) } role="img"
            aria-label="Bytes a second over the uplink each way, and between peers" {
            @for level in [0.0, ceiling / 2.0, ceiling] {
                line x1=(LEFT) x2=(WIDTH) y1=(y(level)) y2=(y(level)) {}
                text x=(LEFT - 6.0) y=(y(level) + 3.0) text-anchor="end" {
                    (rate(level as u64).replace(".0 ", " "))
                }
            }
            (series("peers", |rates| rates.served))
            (series("up", |rates| rates.up))
            (series("down", |rates| rates.down))
            text x=(LEFT) y=(BOTTOM + 15.0) { (span(SAMPLE_INTERVAL * SAMPLES as u32)) " ago" }
            text x=(WIDTH) y=(BOTTOM + 15.0) text-anchor="end" { "now" }
        }
    }
}

/// A bar of `whole`, filled from the left with each class's amount.
pub fn bar(parts: &[(&str, u64)], whole: u64) -> Markup {
    let percent = |amount: u64| 100.0 * amount as f64 / whole.max(1) as f64;
    let starts =
        parts.iter().scan(0.0, |x, (_, amount)| Some(std::mem::replace(x, *x + percent(*amount))));
    html! {
        svg.bar viewBox="0 0 100 1" preserveAspectRatio="none" aria-hidden="true" {
            @for ((class, amount), start) in parts.iter().zip(starts) {
                rect class=(class) x=(start) width=(percent(*amount)) height="1" {}
            }
        }
    }
}

/// To a figure whose half is round too.
fn round_up(value: f64) -> f64 {
    let magnitude = 10_f64.powf(value.log10().floor());
    let mut steps = [1.0, 2.0, 3.0, 4.0, 6.0, 8.0].into_iter().map(|step| step * magnitude);
    steps.find(|round| *round >= value).unwrap_or(10.0 * magnitude)
}
