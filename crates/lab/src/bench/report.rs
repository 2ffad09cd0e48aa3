//! A benchmark's figures, printed as a table or as JSON.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Map, Value, json};

/// Named figures in the order they were added. Names carry their units, as in `floor_seconds`.
#[derive(Default)]
pub struct Report {
    rows: Vec<(String, Value)>,
    /// The most that some figures should be.
    goals: Vec<(String, f64)>,
    sections: Vec<(String, Report)>,
    failures: Vec<String>,
}

impl Report {
    pub fn add(&mut self, name: &str, value: impl Serialize) {
        self.rows.push((name.to_owned(), json!(value)));
    }

    /// Has the most that a figure should be shown beside it, or as `NAME_goal`.
    pub fn add_goal(&mut self, name: &str, most: f64) {
        self.goals.push((name.to_owned(), most));
    }

    pub fn extend(&mut self, other: Report) {
        self.goals.extend(other.goals);
        self.rows.extend(other.rows);
        self.sections.extend(other.sections);
        self.failures.extend(other.failures);
    }

    /// Adds figures under a heading, or as a nested object.
    pub fn add_section(&mut self, name: &str, mut section: Report) {
        self.failures.append(&mut section.failures);
        self.sections.push((name.to_owned(), section));
    }

    /// Adds `NAME_p50_ms`, `NAME_p99_ms` and `NAME_max_ms`.
    pub fn add_latencies(&mut self, name: &str, samples: &Samples) {
        for (label, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            let milliseconds = samples.quantile(quantile).map(|time| time.as_secs_f64() * 1e3);
            self.add(&format!("{name}_{label}_ms"), milliseconds);
        }
    }

    /// Records a wrong answer or a lost save. The figures are still printed, and the command fails.
    pub fn fail(&mut self, reason: impl Into<String>) {
        self.failures.push(reason.into());
    }

    pub fn has_failed(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Adds several rounds of one measurement: the median of each figure, and under `NAME_rounds`
    /// every round's. A figure that has a goal also gets `NAME_worst`.
    pub fn add_rounds(&mut self, rounds: Vec<Report>) {
        for (name, first) in rounds.first().map_or(&[][..], |first| &first.rows) {
            let mut values: Vec<&Value> =
                rounds.iter().filter_map(|round| round.get(name)).collect();
            let each = json!(values);
            let number = |value: &Value| value.as_f64().unwrap_or(f64::INFINITY);
            values.sort_by(|a, b| number(a).total_cmp(&number(b)));
            self.add(name, values.get(values.len() / 2).unwrap_or(&first));
            if rounds.len() > 1 {
                self.add(&format!("{name}_rounds"), each);
                if rounds[0].goals.iter().any(|(figure, _)| figure == name) {
                    self.add(&format!("{name}_worst"), values.last());
                }
            }
        }
        self.goals.extend(rounds.iter().take(1).flat_map(|first| first.goals.clone()));
        self.failures.extend(rounds.into_iter().flat_map(|round| round.failures));
    }

    pub fn get(&self, name: &str) -> Option<&Value> {
        self.rows.iter().find(|(row, _)| row == name).map(|(_, value)| value)
    }

    pub fn print(mut self, seed: u64, as_json: bool) -> Result<()> {
        self.add("seed", seed);
        self.add("machine_cores", std::thread::available_parallelism()?.get());
        self.print_figures(as_json)
    }

    pub fn print_figures(self, as_json: bool) -> Result<()> {
        if as_json {
            let mut object = self.to_json();
            object.insert("failures".to_owned(), json!(self.failures));
            println!("{}", serde_json::to_string_pretty(&object)?);
        } else {
            self.print_table("");
        }
        ensure!(self.failures.is_empty(), "this run does not count: {}", self.failures.join("; "));
        Ok(())
    }

    fn to_json(&self) -> Map<String, Value> {
        let sections =
            self.sections.iter().map(|(name, part)| (name.clone(), part.to_json().into()));
        let goals = self.goals.iter().map(|(name, most)| (format!("{name}_goal"), json!(most)));
        self.rows.iter().cloned().chain(goals).chain(sections).collect()
    }

    fn print_table(&self, indent: &str) {
        let rows = || self.rows.iter().filter(|(name, _)| !name.ends_with("_rounds"));
        let width = rows().map(|(name, _)| name.len()).max().unwrap_or(0);
        for (name, value) in rows() {
            let rounds = self.get(&format!("{name}_rounds"));
            let rounds = rounds.map(|each| format!("  ({})", show(each))).unwrap_or_default();
            let goal = self.goals.iter().find(|(row, _)| row == name);
            let goal = goal.map(|(_, most)| format!("  goal {most}")).unwrap_or_default();
            println!("{indent}{:width$}  {}{rounds}{goal}", name.replace('_', " "), show(value));
        }
        for (name, section) in &self.sections {
            println!("\n{indent}{name}");
            section.print_table(&format!("{indent}  "));
        }
    }
}

fn show(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(show).collect::<Vec<_>>().join(", "),
        Value::Number(number) if number.is_f64() => {
            let number = number.as_f64().unwrap_or_default();
            format!("{number:.*}", if number.abs() >= 100.0 { 0 } else { 3 })
        }
        other => other.to_string(),
    }
}

/// Measured times.
#[derive(Clone, Default)]
pub struct Samples(Vec<Duration>);

impl Samples {
    pub fn push(&mut self, time: Duration) {
        self.0.push(time);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The smallest sample that this fraction of them do not exceed.
    pub fn quantile(&self, fraction: f64) -> Option<Duration> {
        let mut sorted = self.0.clone();
        sorted.sort();
        let rank = (fraction * sorted.len() as f64).ceil() as usize;
        sorted.get(rank.saturating_sub(1)).copied()
    }
}

impl FromIterator<Duration> for Samples {
    fn from_iter<I: IntoIterator<Item = Duration>>(times: I) -> Samples {
        Samples(times.into_iter().collect())
    }
}
