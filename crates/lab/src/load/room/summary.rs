//! A room's figures, from its people's diaries and whatever else was measured.

use std::time::Duration;

use super::{Case, Diary, Room};
use crate::bench::{Report, Samples};
use crate::units::{MIB, parse_duration};

/// What no person can see from their desk.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Outside {
    /// The time that one plain TCP stream takes to carry what was read, each byte once
    #[arg(long, value_name = "SECONDS")]
    pub floor_seconds: Option<f64>,
    /// What entered the office meanwhile
    #[arg(long, value_name = "BYTES")]
    pub uplink_bytes: Option<u64>,
    /// What that plain stream put on the link, with its headers.
    #[arg(skip)]
    pub floor_bytes: Option<u64>,
    #[arg(skip)]
    pub peak_memory_mib: Option<f64>,
    /// The uplink's round trip
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub rtt: Option<Duration>,
}

impl Room {
    pub fn summarise(&self, diaries: &[Diary], outside: Outside) -> Report {
        let total = |figure: fn(&Diary) -> u64| diaries.iter().map(figure).sum::<u64>();
        let worst = |figure: fn(&Diary) -> f64| diaries.iter().map(figure).fold(0.0, f64::max);
        let scrubs = || diaries.iter().flat_map(|diary| &diary.scrub_seconds);
        let firsts = || diaries.iter().flat_map(|diary| &diary.first_frame_seconds);
        let distinct_bytes = self.distinct_bytes(diaries.iter().map(|diary| diary.person));
        let (case, scale) = (self.brief.case, self.brief.scale);
        let milliseconds = |seconds| scale.stretch(seconds).as_secs_f64() * 1e3;

        let mut report = Report::default();
        report.add("people", diaries.len());
        match case {
            Case::Scrub => {
                report.add_latencies("scrub_or_first_frame", &samples(scrubs().chain(firsts())));
                report.add_goal("scrub_or_first_frame_p99_ms", milliseconds(0.3));
            }
            Case::Timeline => {
                report.add_goal("seek_p99_ms", milliseconds(0.15));
                report.add_goal("late_frames", 0.0);
                report.add_goal("uplink_over_distinct_bytes", 1.2);
            }
            Case::Spread => {
                report.add_goal("slowest_over_floor", 1.1);
                report.add_goal("longest_wait_over_fair_share", 2.0);
            }
            Case::Streams => report.add_goal("peak_memory_mib", 200.0),
            Case::Mixed => {}
            Case::Loaders => report.add_goal("slowest_over_floor", 1.08),
            Case::Layers => report.add_goal("pulled_over_read", 1.3),
            Case::Steps => report.add_goal("pulled_over_read", 1.5),
            _ => {
                report.add_goal("slowest_scrub_over_idle_link", 3.0);
                report.add_goal("late_seconds", 0.0);
            }
        }
        let link_seconds = |bytes: u64| bytes as f64 * 8.0 / scale.uplink.bits_per_second as f64;
        if let Some(rtt) = outside.rtt.filter(|_| scrubs().count() > 0) {
            // One round trip brings the frame's root, and another its data.
            let idle_seconds = |bytes: &u64| 2.0 * rtt.as_secs_f64() + link_seconds(*bytes);
            let idle = diaries.iter().flat_map(|diary| &diary.scrub_bytes).map(idle_seconds);
            let ratios = scrubs().zip(idle).map(|(seconds, idle)| seconds / idle);
            report.add("slowest_scrub_over_idle_link", ratios.fold(0.0, f64::max));
        }
        for (name, is_greedy) in [("late_seconds", false), ("greedy_late_seconds", true)] {
            let players = diaries.iter().filter(|it| self.people[it.person].is_greedy == is_greedy);
            if let Some(late) = players.filter_map(|diary| diary.late_seconds).reduce(f64::max) {
                report.add(name, late);
            }
        }
        for (name, seconds) in [
            ("slowest_start_of_play_seconds", worst(|diary| diary.start_seconds)),
            ("all_loaded_seconds", worst(|diary| diary.loaded_seconds)),
        ] {
            if seconds > 0.0 {
                report.add(name, seconds);
            }
        }
        let scrub = if case == Case::Timeline { "seek" } else { "scrub" };
        for (name, samples) in [(scrub, samples(scrubs())), ("first_frame", samples(firsts()))] {
            if samples.count() > 0 {
                report.add_latencies(name, &samples);
            }
        }
        if total(|diary| diary.played_frames) > 0 {
            report.add("played_frames", total(|diary| diary.played_frames));
            report.add("late_frames", total(|diary| diary.late_frames));
            report.add("slowest_played_frame_seconds", worst(|diary| diary.slowest_frame_seconds));
        }
        let (slowest, wait) =
            (worst(|diary| diary.seconds), worst(|diary| diary.longest_wait_seconds));
        report.add("slowest_seconds", slowest);
        report.add("longest_wait_seconds", wait);
        if case == Case::Spread {
            let share_seconds = link_seconds(MIB) * self.people() as f64;
            report.add("longest_wait_over_fair_share", wait / share_seconds);
        }
        if let Some(floor) = outside.floor_seconds {
            report.add("floor_seconds", floor);
            report.add("slowest_over_floor", slowest / floor);
        }
        if let Some(bytes) = outside.uplink_bytes {
            report.add("uplink_over_distinct_bytes", bytes as f64 / distinct_bytes as f64);
        }
        if let Some((bytes, plain_bytes)) = outside.uplink_bytes.zip(outside.floor_bytes) {
            report.add("pulled_over_read", bytes as f64 / plain_bytes as f64);
        }
        if let Some(peak) = outside.peak_memory_mib {
            report.add("peak_memory_mib", peak);
        }
        if self.brief.tools {
            report.add("converted_frames", total(|diary| diary.converted_frames));
        }
        report.add("distinct_bytes", distinct_bytes);
        report.add("bytes_checked", total(|diary| diary.bytes));
        report
    }
}

fn samples<'a>(seconds: impl Iterator<Item = &'a f64>) -> Samples {
    seconds.map(|&seconds| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)).collect()
}
