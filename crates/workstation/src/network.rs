//! Joining the office's swarm, and keeping it told of the hub's roster and this machine's address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use rushes_cache::Cache;
use rushes_hub_api::gossip::{self, Epoch, Keyring};
use rushes_hub_api::{ADDRESS_CHECK_INTERVAL, Contact, Enrolment, Roster};
use rushes_office::{
    Office, OfficeConfig, Switch, host_disks, is_guest, is_simulated, weight_for_cache,
};
use rushes_store::StoreClient;
use rushes_swarm::Swarm;
use rushes_wire::Identity;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::colleagues::Door;
use crate::{Config, Parts};

/// A name that takes longer is left for the next round, so that it holds up no revocation.
const NAME_PATIENCE: Duration = Duration::from_millis(500);
const NAME_REFRESH_AGE: Duration = Duration::from_secs(10);

/// Returns the swarm, and the way to tell it of the stores' addresses.
pub(crate) fn join_swarm(
    config: &Config,
    identity: Identity,
    keyring: watch::Receiver<Option<Keyring>>,
    door: &Door,
) -> anyhow::Result<(Swarm, watch::Sender<Vec<String>>)> {
    let Enrolment { folder, member, secrets, listen, .. } = &config.enrolment;
    let cache = Cache::open_alone(&config.cache_folder, config.cache_bytes)?;
    let last_address = member.address.as_ref().and_then(|address| address.parse().ok());
    // The drive must not wait for DNS, or for a network. `follow_address` puts this right.
    let advertise = last_address.unwrap_or(*listen);
    let disk = host_disks(config.computer.as_deref(), advertise.ip());
    // Its disk may vanish together with any other's.
    let disk = if member.ephemeral.is_some() { rushes_office::guest(disk) } else { disk };
    if is_guest(disk) && member.ephemeral.is_none() {
        tracing::info!(
            "this is a virtual machine, so no save will commit on its word; name its --computer"
        );
    }
    if is_simulated(disk) {
        tracing::warn!("this is a simulated computer, whose copies may be lost with others'");
    }
    let first_key = secrets.gossip.as_ref().context("the enrolment has no gossip key")?;
    let gossip_key = Epoch::key(keyring.borrow().as_ref().map(|it| &it.epoch), first_key);
    let office = Office::start(OfficeConfig {
        id: member.id,
        office: member
            .office
            .clone()
            .context("this machine has no office; join again with --office")?,
        listen: *listen,
        advertise,
        weight: config.weight.unwrap_or_else(|| weight_for_cache(config.cache_bytes)),
        switch: config.switch.as_deref().map(Switch::named),
        disk,
        gossip_key,
        peers_file: folder.join("peers"),
    })?;
    let stores = watch::Sender::new(store_addresses(&config.enrolment.last_roster()));
    let store = StoreClient::start(identity.clone(), stores.subscribe());
    let settings = config.swarm.clone();
    let parts = rushes_swarm::Parts {
        identity: identity.clone(),
        listen: *listen,
        cache,
        office,
        store,
        settings,
    };
    let tell_key = |server| gossip::serve(server, identity, move || keyring.borrow().clone());
    let swarm = Swarm::start_beside(parts, |server| door.add_to(tell_key(server)))?;
    Ok((swarm, stores))
}

pub(crate) async fn follow_roster(parts: Arc<Parts>, stores: watch::Sender<Vec<String>>) {
    let mut rosters = parts.hub.roster();
    loop {
        let roster = rosters.borrow_and_update().clone();
        stores.send_replace(store_addresses(&roster));
        parts.swarm.set_receipt_epoch(roster.receipt_epoch);
        let find = async |peer: &Contact| {
            Some((peer.id, timeout(NAME_PATIENCE, resolve(&peer.address)).await.ok()??))
        };
        let peers =
            Vec::from_iter(join_all(roster.peers.iter().map(find)).await.into_iter().flatten());
        let is_short = peers.len() < roster.peers.len();
        parts.swarm.office().set_enrolled(peers, roster.revoked.iter().copied().collect());
        tokio::select! {
            changed = rosters.changed() => if changed.is_err() { return },
            () = sleep(ADDRESS_CHECK_INTERVAL), if is_short => {}
        }
    }
}

/// DHCP may move a running machine, or give it its first address long after it has started.
pub(crate) async fn follow_address(parts: Arc<Parts>, mut enrolment: Enrolment) {
    loop {
        if let Ok(advertised) = enrolment.advertised_address().await
            && let Some(address) = resolve(&advertised).await
        {
            parts.swarm.office().set_address(address).await;
            enrolment.member.address = Some(advertised);
        }
        sleep(ADDRESS_CHECK_INTERVAL).await;
    }
}

fn store_addresses(roster: &Roster) -> Vec<String> {
    roster.stores.iter().map(|store| store.address.clone()).collect()
}

async fn resolve(address: &str) -> Option<SocketAddr> {
    let found = rushes_wire::resolve(address, NAME_REFRESH_AGE).await;
    found
        .inspect_err(|error| tracing::debug!(%error, "cannot resolve {address}"))
        .ok()?
        .first()
        .copied()
}
