//! How the first office is cabled: which switch each machine is on, and whose port is slow.

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use crate::units::Rate;

const MAX_SWITCHES: usize = 64;
const MAX_SHARE: usize = 1000;
/// Unless a rate is given, a slow port has this fraction of the others' rate.
const SLOW_PORT_DIVISOR: u64 = 100;

/// With nothing set, the office has one switch and equal ports.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
pub struct Wiring {
    /// Spread the first office over this many switches, or over switches of these relative sizes
    /// (3,1,1). Each has one trunk to the office's router
    #[arg(long, value_delimiter = ',', value_name = "N")]
    pub switches: Vec<usize>,
    /// Shape each trunk to this rate [default: that of one port]
    #[arg(long, value_name = "RATE", requires = "switches")]
    pub trunk: Option<Rate>,
    /// Tell each machine which switch it is on, instead of leaving it to find out
    // Gains what the mount's `switch` setting does, where the figures are. Off because real
    // machines learn by default. Turn it on to compare the two. See journal/nearness.md.
    #[arg(long, requires = "switches")]
    pub name_switches: bool,
    /// Give slow ports to the first office's last N workstations
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub slow_ports: usize,
    /// The rate of those ports [default: a hundredth of the others']
    #[arg(long, value_name = "RATE", requires = "slow_ports")]
    pub slow_rate: Option<Rate>,
}

impl Wiring {
    pub fn is_uneven(&self) -> bool {
        !self.switches.is_empty() || self.slow_ports > 0
    }

    pub fn switch_count(&self) -> usize {
        self.shares().len()
    }

    /// Each run of machines is dealt to the switches in a fresh order, so that neither a name nor
    /// an address gives a switch away. Switches are numbered from 1.
    pub(super) fn switch_of(&self, machine_index: usize) -> Option<usize> {
        let shares = (1..).zip(self.shares());
        let mut deck: Vec<usize> = shares.flat_map(|(switch, share)| vec![switch; share]).collect();
        let run = machine_index.checked_div(deck.len())?;
        deck.shuffle(&mut StdRng::seed_from_u64(run as u64));
        Some(deck[machine_index % deck.len()])
    }

    pub(super) fn slow_port_rate(&self, usual: Option<Rate>) -> Option<Rate> {
        let slowed =
            |usual: Rate| Rate { bits_per_second: usual.bits_per_second / SLOW_PORT_DIVISOR };
        self.slow_rate.or(usual.map(slowed))
    }

    pub(super) fn check(&self, port_rate: Option<Rate>) -> Result<()> {
        ensure!(
            self.switches.iter().all(|share| (1..=MAX_SHARE).contains(share))
                && self.switch_count() <= MAX_SWITCHES,
            "--switches takes a count up to {MAX_SWITCHES}, or as many sizes from 1 to {MAX_SHARE}"
        );
        ensure!(
            self.slow_ports == 0 || self.slow_port_rate(port_rate).is_some(),
            "--slow-ports needs --lan or --slow-rate"
        );
        Ok(())
    }

    fn shares(&self) -> Vec<usize> {
        match self.switches[..] {
            [count] => vec![1; count],
            _ => self.switches.clone(),
        }
    }
}
