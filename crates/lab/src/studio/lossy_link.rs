//! Links that neither work nor fail: they drop some packets, or those that go one way.

use anyhow::{Result, ensure};

use super::state::State;
use super::{Lab, network};

/// What a VPN might carry.
const SMALL_MTU_BYTES: u32 = 1400;

/// Which packets a link drops, without a word to their sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    All,
    /// As where the MTU is wrong.
    Large,
    /// At random.
    Percent(u8),
}

/// As the node or the office sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
    Both,
}

impl Lab {
    /// Has a node's cable, or an office's uplink, drop packets until [`Lab::mend_link`].
    pub fn spoil_link(&self, node_or_office: &str, loss: Loss, way: Way) -> Result<()> {
        let which = match loss {
            Loss::All => String::new(),
            Loss::Large => format!("meta length > {SMALL_MTU_BYTES}"),
            Loss::Percent(share) => format!("numgen random mod 100 < {share}"),
        };
        self.filter_link(node_or_office, |_, range| {
            let ways = [(Way::Out, "daddr", "saddr"), (Way::In, "saddr", "daddr")].into_iter();
            ways.filter(|(spared, ..)| way != *spared)
                .map(|(_, near, far)| {
                    format!("ip {near} {range} ip {far} != {range} {which} drop\n")
                })
                .collect()
        })
    }

    /// To the offices the server seems stopped, until [`Lab::mend_link`]. So a store can carry the
    /// hub's log, and take no blocks.
    pub fn keep_offices_from(&self, server: &str) -> Result<()> {
        self.filter_link(server, |state, address| {
            let servers = state.addresses.site_range(0);
            format!(
                "ip daddr {address} ip saddr != {servers} meta l4proto tcp reject with tcp reset\n"
            )
        })
    }

    /// The node reaches all but these, until [`Lab::mend_link`]. So an office can be split.
    pub fn keep_apart(&self, node: &str, others: &[impl AsRef<str>]) -> Result<()> {
        let address = |name: &_| Ok(self.node(AsRef::as_ref(name))?.address.ip().to_string());
        let others = others.iter().map(address).collect::<Result<Vec<_>>>()?.join(", ");
        self.filter_link(node, |_, own| {
            let rule = |(near, far)| format!("ip {near} {own} ip {far} {{ {others} }} drop\n");
            [("saddr", "daddr"), ("daddr", "saddr")].map(rule).concat()
        })
    }

    /// `rules` is given the addresses behind the link.
    fn filter_link(&self, name: &str, rules: impl FnOnce(&State, &str) -> String) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "dropping packets needs root: use sudo");
        self.update(|state| {
            let (range, router) = network::edge_of(state, name)?;
            state.spoilt_links.insert(name.to_owned());
            state.save(&self.dir)?;
            self.set_rules(router.as_deref(), &table(state, name), &rules(state, &range))
        })
    }

    pub fn mend_link(&self, node_or_office: &str) -> Result<()> {
        self.update(|state| {
            self.stop_dropping(state, node_or_office)?;
            state.spoilt_links.remove(node_or_office);
            Ok(())
        })
    }

    pub(super) fn stop_dropping(&self, state: &State, node_or_office: &str) -> Result<()> {
        let (_, router) = network::edge_of(state, node_or_office)?;
        self.set_rules(router.as_deref(), &table(state, node_or_office), "")
    }
}

fn table(state: &State, node_or_office: &str) -> String {
    format!("{}loss-{node_or_office}", state.addresses.prefix())
}
