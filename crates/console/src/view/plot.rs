//! Plots, as inline SVG.

use std::time::Duration;

use maud::{Markup, html};
use rushes_ledger::{Time, Usage};

use super::parts::{bytes, rate, span};
use crate::watch::{Rates, SAMPLE_INTERVAL, SAMPLES};

const WIDTH: f64 = 400.0;
const LEFT: f64 = 58.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = 148.0;
/// An idle office's trickle should not fill the plot.
const MIN_CEILING: f64 = 1e6;
const MIN_GROWTH_CEILING: u64 = 1000;

/// What the uplink carried against what peers served, ending now. What is not known is a gap.
pub fn traffic(samples: &[Rates]) -> Markup {
    let peak = samples
        .iter()
        .filter_map(|rates| rates.down.max(rates.up).max(rates.served))
        .fold(0, u64::max) as f64;
    let ceiling = round_up(peak.max(MIN_CEILING));
    let y = |value| height(value, ceiling);
    let x =
        |n: usize| WIDTH - (WIDTH - LEFT) * (samples.len() - 1 - n) as f64 / (SAMPLES - 1) as f64;
    let series = |class: &str, value: fn(&Rates) -> Option<u64>| {
        let known = samples.iter().enumerate().filter_map(|(n, rates)| Some((n, value(rates)?)));
        let point = |&(n, value): &(usize, u64)| format!("{:.1},{:.1} ", x(n), y(value as f64));
        html! {
            g class=(class) {
                @for run in Vec::from_iter(known).chunk_by(|a, b| a.0 + 1 == b.0) {
                    @let points = String::from_iter(run.iter().map(point));
                    polygon points={ (points) (point(&(run[run.len() - 1].0, 0))) (point(&(run[0].0, 0))) } {}
                    polyline points=(points) {}
                }
            }
        }
    };
    let label = "Bytes a second over the uplink each way, and between peers";
    let lines = html! {
        (series("peers", |rates| rates.served))
        (series("up", |rates| rates.up))
        (series("down", |rates| rates.down))
    };
    axes(label, (ceiling, rate), SAMPLE_INTERVAL * SAMPLES as u32, lines)
}

/// Current files, with history and then the trash stacked on them. The last sample is of now.
pub fn growth(samples: &[(Time, Usage)]) -> Markup {
    let (Some((first, _)), Some((last, _))) = (samples.first(), samples.last()) else {
        return html! {};
    };
    let peak = samples.iter().map(|it| it.1.all_bytes()).fold(MIN_GROWTH_CEILING, u64::max);
    let (ceiling, whole) = (round_up(peak as f64), last.since(*first));
    let points = |layers: usize| {
        Vec::from_iter(samples.iter().map(|(time, it)| {
            let parts = [it.current_bytes, it.history_bytes, it.trash_bytes].map(|it| it as f64);
            let x = LEFT + (WIDTH - LEFT) * time.since(*first).div_duration_f64(whole);
            format!("{x:.1},{:.1} ", height(parts[..layers].iter().sum(), ceiling))
        }))
    };
    let layers = html! {
        @for (class, layers) in [("down", 3), ("up", 2), ("peers", 1)] {
            g.layer.(class) {
                @let top = points(layers).concat();
                polygon points={ (top) @for point in points(layers - 1).iter().rev() { (point) } } {}
                polyline points=(top) {}
            }
        }
    };
    axes("Bytes of current files, history and the trash over time", (ceiling, bytes), whole, layers)
}

fn height(value: f64, ceiling: f64) -> f64 {
    BOTTOM - (BOTTOM - TOP) * value / ceiling
}

fn axes(
    label: &str,
    (ceiling, in_words): (f64, fn(u64) -> String),
    since: Duration,
    series: Markup,
) -> Markup {
    html! {
        svg.plot viewBox={ "0 0 " (WIDTH) " " (BOTTOM + 18.0) } role="img" aria-label=(label) {
            @for level in [0.0, ceiling / 2.0, ceiling] {
                @let y = height(level, ceiling);
                line x1=(LEFT) x2=(WIDTH) y1=(y) y2=(y) {}
                text x=(LEFT - 6.0) y=(y + 3.0) text-anchor="end" {
                    (in_words(level as u64).replace(".0 ", " "))
                }
            }
            (series)
            text x=(LEFT) y=(BOTTOM + 15.0) { (span(since)) " ago" }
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
