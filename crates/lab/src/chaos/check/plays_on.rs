//! A failed read is a violation, unless a fault was under way under which none is promised.

use super::super::record::{Event, Record, Struck, What};
use super::super::saboteur::Kind;

/// How long after a fault is undone the studio may take to notice.
const RECOVERY_SECONDS: f64 = 4.0;
/// Reads wait for 30 s of an outage, which may be a chain of faults and the recoveries between.
const PATIENCE_SECONDS: f64 = 30.0;

struct Fault<'a> {
    kind: Kind,
    struck: &'a Struck,
    span: std::ops::Range<f64>,
}

pub fn plays_on(record: &Record) -> Vec<String> {
    let is_broken = |event: &&Event| {
        let faults = faults_affecting(record, &event.node);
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
            // A render may be unarchived, in an office that is out of reach.
            What::Read { file, result: Err(libc::EIO) } if !file.starts_with("renders/") => {
                meanwhile().any(|fault| fault.ends_the_mount() || fault.takes_offline())
            }
            _ => true,
        };
        !is_excused
            && !meanwhile().any(Fault::may_lose_a_block)
            && outage_seconds(&faults, event.ended) < PATIENCE_SECONDS
    };
    let broken = record.events.iter().filter(is_broken);
    broken.map(|event| format!("a read failed that should have waited: {event:?}")).collect()
}

fn faults_affecting<'a>(record: &'a Record, node: &str) -> Vec<Fault<'a>> {
    let fault = |event: &'a Event| {
        let What::Fault { kind, struck } = &event.what else { return None };
        let is_elsewhere =
            matches!(struck, Struck::Workstations(names) if !names.iter().any(|it| it == node));
        let span = event.began..event.ended + RECOVERY_SECONDS;
        (!is_elsewhere).then_some(Fault { kind: *kind, struck, span })
    };
    record.events.iter().filter_map(fault).collect()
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
