//! A failed read is a violation, unless the faults of that moment are ones under which none is
//! promised. Each excuse is one function of [`Faults`], and says which promise it stays clear of.

use super::saboteur::Kind;
use super::timeline::{Event, Reading, What};
use crate::Role;

/// How long after a fault is undone the studio may take to notice.
const RECOVERY_SECONDS: f64 = 4.0;
/// Reads wait for this much of an outage, which may be a chain of faults.
const PATIENCE_SECONDS: f64 = 30.0;
/// A read that is no stream waits this long for a block that the store has yet to receive.
const UNARCHIVED_SECONDS: f64 = 8.0;
/// Two seconds of hearing nobody, of which the first half second may be a gap between probes.
const DEAF_SECONDS: f64 = 1.5;
const STEP_SECONDS: f64 = 0.05;
/// A save that the store lacks is on this many machines of its office.
const HOLDERS: usize = 3;

pub struct Machine {
    pub name: String,
    pub role: Role,
    pub office: Option<String>,
}

struct Faults<'a> {
    machines: &'a [Machine],
    events: &'a [Event],
}

pub fn plays_on(machines: &[Machine], events: &[Event]) -> Vec<String> {
    let faults = Faults { machines, events };
    let broken = events.iter().filter(|event| match &event.what {
        What::FailedRead { errno, reading } => !faults.excuse(event, *errno, reading),
        _ => false,
    });
    broken.map(|event| format!("plays-on: a read failed that should not have: {event:?}")).collect()
}

fn moments(from: f64, to: f64) -> impl Iterator<Item = f64> {
    let steps = (0..).map(move |step| from + f64::from(step) * STEP_SECONDS);
    steps.take_while(move |&moment| moment < to).chain([to])
}

impl<'a> Faults<'a> {
    fn excuse(&self, read: &Event, errno: i32, reading: &Reading) -> bool {
        let (desk, end) = (read.node.as_str(), read.ended);
        let meanwhile = |holds: &dyn Fn(f64) -> bool| moments(read.began, end).any(holds);
        if errno != libc::EIO {
            // A handle outlives its mount, and fails whenever it is next used.
            let (Reading::Stream { since, .. } | Reading::Held { since, .. }) = reading else {
                return self.lost_its_mount(desk, read.began, end);
            };
            return self.lost_its_mount(desk, *since, end);
        }
        let is_offline = meanwhile(&|at| self.is_offline(desk, at));
        let lacks_archive = meanwhile(&|at| self.is_bucket_damaged(at))
            || moments(end - PATIENCE_SECONDS, end).all(|at| self.has_no_store(desk, at));
        let is_unpromised = match reading {
            // R4, and a save of which every copy is out of reach for as long as it is waited for.
            Reading::Once { unarchived_by, had_bytes }
            | Reading::Held { unarchived_by, had_bytes, .. } => {
                let wait = if *had_bytes { PATIENCE_SECONDS } else { UNARCHIVED_SECONDS };
                let is_away = |author: &String| {
                    moments(end - wait, end).all(|at| self.hides_save(author, desk, at))
                };
                is_offline || lacks_archive || unarchived_by.iter().any(is_away)
            }
            // R11: a stream must have begun before the silence, and each frame is a new open. Once
            // a frame has opened, it waits.
            Reading::Stream { since, was_opening_frame } => {
                lacks_archive
                    || moments(*since, end).all(|at| self.is_offline(desk, at))
                    || *was_opening_frame && meanwhile(&|at| self.has_heard_nobody(desk, at))
            }
            // R5 and R12: the desk must have its listings, and reach a peer with the blocks.
            Reading::Warmed { holder } => {
                let is_apart = |at| {
                    self.is_away_but_for(holder, at, &[Kind::Starve, Kind::Congest])
                        || self.is_unplugged(desk, at)
                };
                let is_lost = |name| self.has_lost_its_disk(name, end);
                (is_offline || lacks_archive)
                    && (meanwhile(&is_apart) || is_lost(holder) || is_lost(desk))
            }
        };
        is_unpromised || self.lost_its_mount(desk, read.began, end)
    }

    fn on(&self, target: &str) -> impl Iterator<Item = (Kind, &'a Event)> {
        self.events.iter().filter_map(move |event| match event.what {
            What::Fault(kind) if event.node == target => Some((kind, event)),
            _ => None,
        })
    }

    /// Whether such a fault is under way there, or only just over.
    fn suffers(&self, target: &str, at: f64, is_such: impl Fn(Kind) -> bool) -> bool {
        self.on(target).any(|(kind, fault)| {
            // Getting over a fault can take a name that the machine has not looked up yet.
            let silences = self.on(super::saboteur::NAME_SERVICE).map(|(_, silence)| silence);
            let delays = silences.filter(|it| it.began < fault.ended + RECOVERY_SECONDS);
            let ended = delays.map(|silence| silence.ended).fold(fault.ended, f64::max);
            is_such(kind) && (fault.began..ended + RECOVERY_SECONDS).contains(&at)
        })
    }

    fn with_role(&self, role: Role) -> impl Iterator<Item = &'a str> {
        self.machines.iter().filter(move |it| it.role == role).map(|it| it.name.as_str())
    }

    fn office_of(&self, desk: &str) -> &'a str {
        let machine = self.machines.iter().find(|it| it.name == desk);
        machine.and_then(|it| it.office.as_deref()).unwrap_or_default()
    }

    fn office_mates(&self, desk: &str) -> impl Iterator<Item = &'a str> {
        self.with_role(Role::Workstation).filter(|it| self.office_of(it) == self.office_of(desk))
    }

    fn lost_its_mount(&self, desk: &str, from: f64, to: f64) -> bool {
        self.on(desk).any(|(kind, it)| kind.ends_the_process() && it.began < to && from < it.ended)
    }

    fn has_lost_its_disk(&self, desk: &str, at: f64) -> bool {
        self.on(desk).any(|(kind, it)| matches!(kind, Kind::Wipe | Kind::Damage) && it.began < at)
    }

    /// Whether others may fail to get an answer from it. A server stops on a full disk.
    fn is_away(&self, machine: &str, at: f64) -> bool {
        self.is_away_but_for(machine, at, &[])
    }

    fn is_away_but_for(&self, machine: &str, at: f64, borne: &[Kind]) -> bool {
        use Kind::*;
        let is_server = self.office_of(machine).is_empty();
        self.suffers(machine, at, |kind| match kind {
            _ if borne.contains(&kind) => false,
            Damage | DeleteBlocks | ReadOnly | UseUpDescriptors => false,
            LosePackets | SlowBucket | ThrottlePrefix => false,
            FillDisk => is_server,
            _ => true,
        })
    }

    fn is_unplugged(&self, desk: &str, at: f64) -> bool {
        self.suffers(desk, at, |kind| matches!(kind, Kind::Cut | Kind::NewAddress))
    }

    fn is_uplink_cut(&self, desk: &str, at: f64) -> bool {
        self.suffers(self.office_of(desk), at, |kind| kind == Kind::CutUplink)
    }

    /// Whether a replica is of no use. One that has restarted cannot trust its disk until it has
    /// heard from a leader or from every other replica.
    fn is_replica_out(&self, replica: &str, at: f64) -> bool {
        let is_incomplete = |at| {
            self.on(replica)
                .any(|(kind, it)| kind == Kind::Cut && (it.began..it.ended).contains(&at))
                || self.with_role(Role::Hub).any(|it| it != replica && self.is_away(it, at))
        };
        let is_waiting = |(kind, fault): (Kind, &Event)| {
            let has_restarted = kind.ends_the_process() || kind == Kind::FillDisk;
            has_restarted && fault.ended < at && moments(fault.ended, at).all(is_incomplete)
        };
        self.is_away(replica, at) || self.on(replica).any(is_waiting)
    }

    /// Whether it cannot reach a majority of the hub, or cannot find them since it started.
    fn is_offline(&self, desk: &str, at: f64) -> bool {
        let away = self.with_role(Role::Hub).filter(|hub| self.is_replica_out(hub, at)).count();
        let lacks_names = self.suffers(desk, at, Kind::ends_the_process)
            && self.suffers(super::saboteur::NAME_SERVICE, at, |_| true);
        self.is_unplugged(desk, at)
            || self.is_uplink_cut(desk, at)
            || 2 * away >= self.with_role(Role::Hub).count()
            || lacks_names
    }

    fn has_no_store(&self, desk: &str, at: f64) -> bool {
        let takes_bucket = |kind| matches!(kind, Kind::Unmount | Kind::Hang);
        self.is_unplugged(desk, at)
            || self.is_uplink_cut(desk, at)
            || self.with_role(Role::Store).all(|store| self.is_away(store, at))
            || self.with_role(Role::Store).any(|it| self.suffers(it, at, takes_bucket))
    }

    fn has_heard_nobody(&self, desk: &str, at: f64) -> bool {
        moments(at - DEAF_SECONDS, at).all(|at| {
            let is_alone = self.office_mates(desk).all(|it| it == desk || self.is_away(it, at));
            self.is_unplugged(desk, at)
                || is_alone && self.is_offline(desk, at) && self.has_no_store(desk, at)
        })
    }

    /// Whether all the holders of an unarchived save may be out of a reader's reach. R8 covers two.
    fn hides_save(&self, author: &str, reader: &str, at: f64) -> bool {
        let is_elsewhere = self.office_of(author) != self.office_of(reader);
        let away = self.office_mates(author).filter(|it| self.is_away(it, at)).count();
        is_elsewhere && self.is_uplink_cut(author, at) || away >= HOLDERS
    }

    /// R6: the bucket may have had the only copy.
    fn is_bucket_damaged(&self, at: f64) -> bool {
        let is_now = |(kind, it): (Kind, &Event)| {
            matches!(kind, Kind::Damage | Kind::DeleteBlocks)
                && (it.began..it.ended + RECOVERY_SECONDS).contains(&at)
        };
        self.with_role(Role::Store).any(|store| self.on(store).any(is_now))
    }
}

#[cfg(test)]
mod tests {
    use super::Kind::*;
    use super::*;

    /// The read is on `soho-1` and fails at 23. Each fault lasts for 3 s.
    fn is_excused(errno: i32, reading: &Reading, faults: &[(Kind, &str, f64)]) -> bool {
        let machine = |name: &str| {
            let (role, office) = match name.split_once('-').unwrap().0 {
                "hub" => (Role::Hub, None),
                "store" => (Role::Store, None),
                office => (Role::Workstation, Some(office.to_owned())),
            };
            Machine { name: name.to_owned(), role, office }
        };
        let names = "hub-1 hub-2 hub-3 store-1 store-2 soho-1 soho-2 soho-3 leith-1".split(' ');
        let what = What::FailedRead { errno, reading: reading.clone() };
        let mut events = vec![Event { node: "soho-1".into(), began: 22.9, ended: 23.0, what }];
        events.extend(faults.iter().map(|&(kind, node, began)| Event {
            node: node.into(),
            began,
            ended: began + 3.0,
            what: What::Fault(kind),
        }));
        plays_on(&Vec::from_iter(names.map(machine)), &events).is_empty()
    }

    #[test]
    fn a_failed_read_is_excused_only_by_a_fault_under_which_none_is_promised() {
        let readings = [
            ("movie", Reading::Stream { since: 15.0, was_opening_frame: false }),
            ("frames", Reading::Stream { since: 15.0, was_opening_frame: true }),
            ("late", Reading::Stream { since: 22.6, was_opening_frame: false }),
            ("once", Reading::Once { unarchived_by: vec![], had_bytes: false }),
            ("render", Reading::Once { unarchived_by: vec!["leith-1".into()], had_bytes: false }),
            ("warmed", Reading::Warmed { holder: "soho-2".into() }),
        ];
        let (all, uplink) = ("movie frames late once render warmed", (CutUplink, "soho", 21.0));
        let long_cut = [(CutUplink, "leith", 14.0), (CutUplink, "leith", 19.0)];
        for (faults, excused) in [
            (&[][..], ""),
            (&[(Kill, "store-1", 21.0), (Throttle, "store-2", 21.0)], ""),
            (&[(Kill, "soho-2", 21.0), (Kill, "hub-1", 21.0), (SilenceDns, "dns", 21.0)], ""),
            (&[(FillDisk, "soho-1", 21.0), (UseUpDescriptors, "soho-1", 21.0)], ""),
            (&[(Starve, "soho-1", 21.0), (Congest, "soho-1", 21.0)], ""),
            (&[(Kill, "soho-1", 18.0), (Damage, "store-1", 14.0), (Cut, "soho-1", 14.0)], ""),
            (&[(Kill, "hub-1", 21.0), (Freeze, "hub-2", 21.0)], "late once render"),
            (&[(Kill, "soho-1", 17.0), (SilenceDns, "dns", 19.0)], "late once render"),
            (&[(Kill, "hub-1", 14.0), (Cut, "hub-2", 16.5)], "late once render"),
            (&[(Kill, "hub-1", 14.0), (Cut, "hub-2", 18.0)], ""),
            (
                &[(Kill, "hub-1", 14.0), (Cut, "hub-1", 15.5), (Cut, "hub-2", 18.0)],
                "late once render",
            ),
            (&[uplink], "late once render"),
            (&[uplink, (Kill, "soho-2", 21.0)], "late once render warmed"),
            (&[uplink, (Starve, "soho-2", 21.0)], "late once render"),
            (&[(Unmount, "store-1", 21.0), (ReadOnly, "soho-1", 21.0)], ""),
            (&[uplink, (Wipe, "soho-1", 1.0)], "late once render warmed"),
            (&[uplink, (Cut, "soho-2", 21.0), (Cut, "soho-3", 21.0)], &all[6..]),
            (&[uplink, (Congest, "soho-2", 21.0)], "late once render"),
            (&[(Hang, "store-1", 21.0), (Hang, "soho-1", 21.0), (Hang, "soho-2", 21.0)], ""),
            (&[(CutUplink, "leith", 21.0)], ""),
            (&long_cut, "render"),
            (&[(Cut, "soho-1", 22.5)], "late once render warmed"),
            (&[(NewAddress, "soho-1", 21.0)], &all[6..]),
            (&[(Kill, "soho-1", 21.0)], all),
            (&[(Damage, "store-1", 21.0)], "movie frames late once render"),
            (&[(Damage, "store-1", 21.0), (Kill, "soho-2", 21.0)], all),
        ] {
            let found = readings.iter().filter(|(_, it)| is_excused(libc::EIO, it, faults));
            assert_eq!(Vec::from_iter(found.map(|it| it.0)).join(" "), excused, "{faults:?}");
        }
        let streamed = Reading::Once { unarchived_by: vec!["leith-1".into()], had_bytes: true };
        assert!(!is_excused(libc::EIO, &streamed, &long_cut));
        let (_, movie) = &readings[0];
        assert!(is_excused(libc::ENOTCONN, movie, &[(Kill, "soho-1", 18.0)]));
        assert!(!is_excused(libc::EMFILE, movie, &[(UseUpDescriptors, "soho-1", 21.0), uplink]));
    }
}
