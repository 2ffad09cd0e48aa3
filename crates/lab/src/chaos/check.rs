//! One checker for each promise. They see only the [`Record`], and know nothing of the drive's code.

mod plays_on;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use serde::Serialize;

use super::record::{Digest, Event, Histories, Kind, Record, Version, What};
use crate::load::SaveStyle;

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: &'static str,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.promise, self.detail)
    }
}

pub fn check(record: &Record) -> Vec<Violation> {
    [
        ("never-dropped", never_dropped(record)),
        ("one-order", one_order(record)),
        ("whole-reads", [whole_versions(record), whole_reads(record)].concat()),
        ("exclusive-reservations", exclusive_reservations(record)),
        ("two-losses", two_losses(record)),
        ("plays-on", plays_on::plays_on(record)),
    ]
    .into_iter()
    .flat_map(|(promise, found)| found.into_iter().map(move |detail| Violation { promise, detail }))
    .collect()
}

/// A project that nobody has touched since its episode still holds what it held then.
pub fn unchanged(then: &Histories, now: &Histories) -> Vec<Violation> {
    let changed = then.iter().filter(|&(file, history)| now.get(file) != Some(history));
    let describe = |(file, history)| Violation {
        promise: "two-losses",
        detail: format!("the history of an old {file} was {history:?}, and is {:?}", now.get(file)),
    };
    changed.map(describe).collect()
}

struct Save<'a> {
    event: &'a Event,
    file: &'a String,
    content: &'a Digest,
    base: Option<&'a Digest>,
    style: SaveStyle,
    errno: Option<i32>,
}

impl Record {
    fn saves(&self) -> impl Iterator<Item = Save<'_>> {
        self.events.iter().filter_map(|event| match &event.what {
            What::Save { file, content, base, style, errno } => Some(Save {
                event,
                file,
                content,
                base: base.as_ref(),
                style: *style,
                errno: *errno,
            }),
            _ => None,
        })
    }

    fn events_on<'a>(&'a self, node: &'a str) -> impl Iterator<Item = &'a Event> {
        self.events.iter().filter(move |event| event.node == node)
    }

    fn history(&self, file: &str) -> &[Version] {
        self.histories.get(file).map_or(&[], Vec::as_slice)
    }

    /// The versions that were the file's state, in order.
    fn order(&self, file: &str) -> Vec<&Version> {
        self.history(file).iter().filter(|version| version.took_effect()).collect()
    }

    /// Whether the save's only copy may have gone with its workstation's disk.
    fn lost_with_disk(&self, save: &Event) -> bool {
        self.events_on(&save.node).any(|loss| {
            let synced_in_time = |sync: &Event| {
                matches!(sync.what, What::Synced) && save.ended <= sync.began && sync.ended < loss.began
            };
            matches!(loss.what, What::DiskLoss { since } if since <= save.ended && save.began <= loss.ended)
                && !self.events_on(&save.node).any(synced_in_time)
        })
    }

    /// Whether a save of this file on this workstation, begun `before` then, stopped in a way that leaves
    /// what it had written, as on a local disk: in place, on a new file, or by an error that the program
    /// survived.
    fn may_leave_a_part(&self, node: &str, file: &str, before: f64) -> bool {
        let own = self.saves().filter(|save| save.event.node == node && save.file == file);
        own.filter(|save| save.event.began < before).any(|save| match save.errno {
            None | Some(libc::EBUSY) => false,
            Some(libc::ENOSPC) => true,
            Some(_) => save.style == SaveStyle::InPlace || save.base.is_none(),
        })
    }
}

/// Every acknowledged save is a version or a side of a conflict.
fn never_dropped(record: &Record) -> Vec<String> {
    let kept = |save: &Save| {
        let mut versions = record.histories.values().flatten();
        versions.any(|version| version.holds(save.content) && version.kind != Kind::Unfinished)
    };
    let acknowledged = record.saves().filter(|save| save.errno.is_none());
    acknowledged
        .filter(|save| !kept(save) && !record.lost_with_disk(save.event))
        .map(|save| format!("this save is in no history: {:?}", save.event))
        .collect()
}

/// Each version was built on the one before it, none is there twice, and all agree on the last.
fn one_order(record: &Record) -> Vec<String> {
    let mut found = Vec::new();
    for save in record.saves() {
        let is_this = |version: &Version| {
            matches!(version.kind, Kind::Saved | Kind::Side) && version.holds(save.content)
        };
        if record.history(save.file).iter().filter(|version| is_this(version)).count() > 1 {
            found.push(format!("this save is in history twice: {:?}", save.event));
        }
        let order = record.order(save.file);
        let replaced = order.windows(2).find(|pair| is_this(pair[1])).map(|pair| pair[0]);
        if let (Some(base), Some(replaced)) = (save.base, replaced)
            && !replaced.holds(base)
        {
            found.push(format!("{:?} overwrote {replaced:?}, which it had not read", save.event));
        }
    }
    for (node, reads) in &record.final_reads {
        for (file, read) in reads {
            let last = record.order(file).last().and_then(|version| version.content.as_ref());
            if last != Some(read) {
                found.push(format!("in the end {node} reads {read:?} from {file}, not {last:?}"));
            }
        }
    }
    found
}

/// Every version of a saved file is the whole of some save.
fn whole_versions(record: &Record) -> Vec<String> {
    let mut found = Vec::new();
    for file in record.histories.keys().filter(|&file| record.saves().any(|save| save.file == file))
    {
        for version in record.history(file).iter().filter(|version| version.kind == Kind::Saved) {
            let unreadable = matches!(version.content, Some(Err(_)));
            let sent = record.saves().any(|save| save.file == file && version.holds(save.content));
            let is_part = || record.may_leave_a_part(&version.workstation, file, f64::INFINITY);
            if !(unreadable || sent || is_part()) {
                found.push(format!("{file} has a version that nobody saved: {version:?}"));
            }
        }
    }
    found
}

/// A read is a committed version or the reader's own save, and never older than one it has seen.
fn whole_reads(record: &Record) -> Vec<String> {
    let mut found = Vec::new();
    let mut newest_seen: BTreeMap<(&String, &String), usize> = BTreeMap::new();
    for event in &record.events {
        let (file, content, is_read) = match &event.what {
            What::Read { file, result: Ok(content) } => (file, content, true),
            What::Save { file, content, errno: None, .. } => (file, content, false),
            What::Read { file, result: Err(libc::ENOENT) }
                if newest_seen.contains_key(&(&event.node, file)) =>
            {
                found.push(format!("a file that nobody deletes was missing: {event:?}"));
                continue;
            }
            What::DiskLoss { .. } => {
                newest_seen.retain(|(node, _), _| **node != event.node);
                continue;
            }
            _ => continue,
        };
        let order = record.order(file);
        let mut places = (0..order.len()).filter(|&place| order[place].holds(content)).peekable();
        let own = || {
            record.may_leave_a_part(&event.node, file, event.ended)
                || record.saves().any(|save| {
                    save.event.node == event.node
                        && save.content == content
                        && save.event.began < event.ended
                })
        };
        let Some(&first_place) = places.peek() else {
            if is_read && !own() {
                found.push(format!("a read matches no committed version: {event:?}"));
            }
            continue;
        };
        // A side that a resolve chose later was, until then, only its author's queued save.
        if order[first_place].kind == Kind::Chosen && own() {
            continue;
        }
        let seen = newest_seen.entry((&event.node, file)).or_insert(0);
        match places.find(|place| place >= seen) {
            Some(place) => *seen = place,
            None if is_read => found
                .push(format!("after version {seen}, version {first_place} was read: {event:?}")),
            None => {}
        }
    }
    found
}

/// The time for which a workstation certainly held a scope.
struct Hold<'a> {
    node: &'a String,
    scope: &'a Path,
    from: f64,
    until: f64,
}

/// No two holds overlap, and nobody else commits between two reads that a holder makes.
fn exclusive_reservations(record: &Record) -> Vec<String> {
    let mut holds = Vec::new();
    for grant in &record.events {
        let What::Reserve { scope, until } = &grant.what else { continue };
        let ends_it = |event: &&Event| match &event.what {
            What::Release { scope: released } => released == scope && event.began >= grant.ended,
            What::DiskLoss { .. } => event.ended >= grant.began,
            _ => false,
        };
        let ends = record.events_on(&grant.node).filter(ends_it).map(|event| event.began);
        let until = ends.fold(*until, f64::min);
        holds.push(Hold { node: &grant.node, scope: Path::new(scope), from: grant.ended, until });
    }

    let mut found = Vec::new();
    for (index, hold) in holds.iter().enumerate() {
        let Hold { node, scope, from, until } = *hold;
        for other in holds[..index].iter().filter(|other| other.node != node) {
            let nested = scope.starts_with(other.scope) || other.scope.starts_with(scope);
            if nested && from.max(other.from) < until.min(other.until) {
                let (rival, at) = (other.node, from.max(other.from));
                found.push(format!(
                    "{node} held {scope:?} while {rival} held {:?}, at {at}",
                    other.scope
                ));
            }
        }
        let mut first_places: BTreeMap<&String, usize> = BTreeMap::new();
        for event in
            record.events_on(node).filter(|event| from <= event.began && event.ended <= until)
        {
            let What::Read { file, result: Ok(content) } = &event.what else { continue };
            let order = record.order(file);
            let place = order.iter().position(|version| version.holds(content));
            let Some(place) = place.filter(|&place| {
                Path::new(file).starts_with(scope) && order[place].kind == Kind::Saved
            }) else {
                continue;
            };
            let first = *first_places.entry(file).or_insert(place);
            let mut between = order.iter().take(place + 1).skip(first + 1);
            if let Some(intruder) = between.find(|version| version.workstation != *node) {
                found.push(format!(
                    "{intruder:?} committed in {node}'s reservation, before {event:?}"
                ));
            }
        }
    }
    found
}

/// Everything in history can still be read, though office machines have been destroyed.
fn two_losses(record: &Record) -> Vec<String> {
    let versions = record
        .histories
        .iter()
        .flat_map(|(file, history)| history.iter().map(move |version| (file, version)));
    versions
        .filter(|(_, version)| matches!(version.content, Some(Err(_))))
        .map(|(file, version)| format!("a version of {file} cannot be read: {version:?}"))
        .collect()
}

#[cfg(test)]
mod tests;
