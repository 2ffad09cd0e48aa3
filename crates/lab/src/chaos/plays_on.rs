//! A failed read is a violation, unless a fault was under way under which none is promised.

use super::saboteur::Kind;
use super::timeline::{Event, Struck, What};

/// How long after a fault is undone the studio may take to notice.
const RECOVERY_SECONDS: f64 = 4.0;
/// Reads wait for 30 s of an outage, which may be a chain of faults and the recoveries between.
const PATIENCE_SECONDS: f64 = 30.0;

struct Fault<'a> {
    kind: Kind,
    struck: &'a Struck,
    span: std::ops::Range<f64>,
}

pub fn plays_on(events: &[Event]) -> Vec<String> {
    let is_broken = |event: &&Event| {
        let faults = faults_affecting(events, &event.node);
        let at_the_end = || faults.iter().filter(|fault| fault.span.contains(&event.ended));
        let meanwhile =
            || faults.iter().filter(|it| it.span.start < event.ended && event.began < it.span.end);
        let is_excused = match &event.what {
            What::Stream { errno: None, .. } => true,
            What::Stream { has_frames, .. } => {
                // A stream must have begun before the silence, and a frame is a new open.
                let is_no_stream = |fault: &Fault| {
                    fault.takes_offline() && fault.span.contains(&event.began)
                        || *has_frames && fault.silences_everyone()
                };
                meanwhile().any(Fault::ends_the_mount) || at_the_end().any(is_no_stream)
            }
            What::FailedRead(_) => {
                meanwhile().any(|fault| fault.ends_the_mount() || fault.takes_offline())
            }
            What::Fault { .. } => true,
        };
        !is_excused
            && !meanwhile().any(Fault::may_lose_a_block)
            && outage_seconds(&faults, event.ended) < PATIENCE_SECONDS
    };
    let broken = events.iter().filter(is_broken);
    broken
        .map(|event| format!("plays-on: a read failed that should have waited: {event:?}"))
        .collect()
}

fn faults_affecting<'a>(events: &'a [Event], node: &str) -> Vec<Fault<'a>> {
    let fault = |event: &'a Event| {
        let What::Fault { kind, struck } = &event.what else { return None };
        let is_elsewhere =
            matches!(struck, Struck::Workstations(names) if !names.iter().any(|it| it == node));
        let span = event.began..event.ended + RECOVERY_SECONDS;
        (!is_elsewhere).then_some(Fault { kind: *kind, struck, span })
    };
    events.iter().filter_map(fault).collect()
}

/// For how long before `moment` one fault or another has stood between the machine and a store.
fn outage_seconds(faults: &[Fault], moment: f64) -> f64 {
    let mut since = moment;
    while let Some(earlier) = faults
        .iter()
        .find(|it| *it.struck != Struck::Hub && it.span.start < since && since <= it.span.end)
    {
        since = earlier.span.start;
    }
    moment - since
}

impl Fault<'_> {
    fn is_local(&self) -> bool {
        matches!(self.struck, Struck::Workstations(_))
    }

    fn ends_the_mount(&self) -> bool {
        use Kind::*;
        self.is_local() && matches!(self.kind, Kill | KillOffline | Stop | Wipe | RollBack)
    }

    fn takes_offline(&self) -> bool {
        *self.struck == Struck::Hub
            || self.is_local() && matches!(self.kind, Kind::Cut | Kind::CutUplink)
    }

    /// Its own cable is out, or its uplink is while it has no peer to spare.
    fn silences_everyone(&self) -> bool {
        let is_small_office =
            matches!(self.struck, Struck::Workstations(names) if names.len() <= 2);
        is_small_office && matches!(self.kind, Kind::Cut | Kind::CutUplink)
    }

    fn may_lose_a_block(&self) -> bool {
        *self.struck == Struck::Store && self.kind == Kind::Damage
    }
}

#[cfg(test)]
mod tests {
    use super::Kind::*;
    use super::*;

    fn event(node: &str, began: f64, what: What) -> Event {
        Event { node: node.to_owned(), began, ended: 21.0, what }
    }

    #[test]
    fn a_failed_read_is_excused_only_by_a_fault_under_which_none_is_promised() {
        let stream = event("b", 10.0, What::Stream { has_frames: false, errno: Some(libc::EIO) });
        let open = event("b", 20.5, What::FailedRead("b.0.1".to_owned()));
        let on = |node: &str| Struck::Workstations(vec![node.to_owned()]);
        for (kind, struck, excuses_stream, excuses_open) in [
            (Kill, Struck::Store, false, false),
            (Kill, on("a"), false, false),
            (Cut, on("b"), false, true),
            (Kill, Struck::Hub, false, true),
            (Kill, on("b"), true, true),
            (Damage, Struck::Store, true, true),
        ] {
            let fault = event("x", 20.0, What::Fault { kind, struck });
            for (failure, is_excused) in [(&stream, excuses_stream), (&open, excuses_open)] {
                let broken = plays_on(&[fault.clone(), failure.clone()]);
                assert_eq!(broken.is_empty(), is_excused, "{fault:?}");
            }
        }
    }
}
