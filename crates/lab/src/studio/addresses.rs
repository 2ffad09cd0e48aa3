//! Which addresses a lab uses, and how labs on one machine keep out of each other's way.
//!
//! A lab claims a number and owns `127.NUMBER.0.0/16` (`10.NUMBER.0.0/16` in namespaces), cut
//! into one range for each site. Site 0 has the hub and the store; the others are offices.

use std::fs::{self, File, Permissions};
use std::net::Ipv4Addr;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::state::State;

const HOST_BITS: u32 = 12;
pub const MAX_OFFICES: usize = (1 << (16 - HOST_BITS)) - 1;
pub const MAX_MACHINES_PER_SITE: usize = (1 << HOST_BITS) - 2;

/// Below the ephemeral range, so that no outgoing connection takes them while a node is down.
pub const NODE_PORT: u16 = 7440;
pub const METRICS_PORT: u16 = 7441;

/// Shared by all users, whatever their `TMPDIR`. Each claim is a link to the lab's folder.
const CLAIMS: &str = "/tmp/rushes-lab-claims";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Addresses {
    pub number: u8,
    pub in_namespaces: bool,
}

impl Addresses {
    /// Host 0 is the site's router.
    pub fn host(self, site: usize, host: usize) -> Ipv4Addr {
        let [high, low] = (((site << HOST_BITS) + host) as u16).to_be_bytes();
        Ipv4Addr::new(if self.in_namespaces { 10 } else { 127 }, self.number, high, low)
    }

    pub fn site_range(self, site: usize) -> String {
        format!("{}/{}", self.host(site, 0), 32 - HOST_BITS)
    }

    /// Starts the name of each of this lab's namespaces and firewall tables.
    pub fn prefix(self) -> String {
        format!("rushes{}-", self.number)
    }

    pub fn namespace(self, name: &str) -> Option<String> {
        self.in_namespaces.then(|| format!("{}{name}", self.prefix()))
    }
}

fn claim_path(number: u8) -> PathBuf {
    Path::new(CLAIMS).join(number.to_string())
}

/// Claims a free number for the lab in `dir`. `record` must write its lab.json, which is what
/// keeps the claim alive, before any other lab can look.
pub fn claim<T>(dir: &Path, record: impl FnOnce(u8) -> Result<T>) -> Result<T> {
    if fs::create_dir(CLAIMS).is_ok() {
        fs::set_permissions(CLAIMS, Permissions::from_mode(0o1777))?;
    }
    let lock = File::open(CLAIMS).with_context(|| format!("cannot open {CLAIMS}"))?;
    lock.lock()?;

    // Unclaimed numbers come first: a lab whose folder was deleted may still have nodes running.
    let mut numbers: Vec<u8> = (2..255).collect();
    numbers.shuffle(&mut rand::rng());
    numbers.sort_by_cached_key(|&number| claim_path(number).is_symlink());
    for number in numbers {
        let path = claim_path(number);
        let in_use =
            State::load(&path).is_ok_and(|state| state.up && state.addresses.number == number);
        if !in_use {
            // Another user's stale claim cannot be removed, and is then skipped.
            let _ = fs::remove_file(&path);
            if symlink(dir, &path).is_ok() {
                return record(number);
            }
        }
    }
    bail!("too many labs are up: run `rushes lab down` on some of those linked from {CLAIMS}")
}

pub fn release(number: u8, dir: &Path) -> Result<()> {
    let path = claim_path(number);
    if fs::read_link(&path).is_ok_and(|owner| owner == dir) {
        fs::remove_file(&path)?;
    }
    Ok(())
}
