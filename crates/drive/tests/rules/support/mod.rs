//! Workstations joined to one in-memory hub, with virtual time.

mod hub;
mod programs;
mod reads;
mod station;

pub use hub::{Backup, Hub};
pub use programs::{Style, process, shell};
pub use reads::{Reads, flush_by};
pub use rushes_drive::*;
pub use rushes_ledger::{Change, FileId, Keep, LockMode, Name, Verdict};
pub use station::{Station, path};

/// In every quiet notice, and in no other.
pub const QUIETLY: &str = "may not have had your latest work";

/// Ann's and Bob's workstations, both online, and the project `p`.
pub fn pair() -> (Hub, Station, Station) {
    let hub = Hub::new();
    let (mut a, mut b) = (Station::new(&hub, 1), Station::new(&hub, 2));
    a.mkdir("p").unwrap();
    sync(&mut a, &mut b);
    (hub, a, b)
}

/// As [`pair`], with `p/f` holding `v1`, and `p` visited by both.
pub fn pair_with_file() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.write(&process(), "p/f", "v1");
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f"]);
    (hub, a, b)
}

/// Cy's workstation, beside a [`pair`].
pub fn third(hub: &Hub) -> Station {
    hub.enrol(&[(3, "cy")]);
    Station::new(hub, 3)
}

pub fn sync(first: &mut Station, second: &mut Station) {
    first.sync();
    second.sync();
    first.sync();
}
