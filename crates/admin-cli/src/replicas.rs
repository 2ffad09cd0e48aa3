//! Asking one replica how it is, whether or not the hub has a leader.

use std::time::Duration;

use futures::future::join_all;
use rushes_format::Role;
use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_hub_api::{HubError, HubStatus};
use rushes_wire::{Connection, Error, Expect, Identity, Priority};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Before a replica is taken for gone.
const SILENCE_BELIEVED: Duration = Duration::from_secs(5);

pub async fn ask(address: &str, identity: &Identity) -> Result<HubStatus, HubError> {
    let asking = async {
        let hub = Connection::<HubProtocol>::connect(address, identity, Expect::Role(Role::Hub));
        unpack(hub.await?.ask(Request::Status, Default::default(), Priority::Waiting).await?)
    };
    match tokio::time::timeout(ANSWER_TIMEOUT, asking).await {
        Ok(Ok(Response::Status(status))) => Ok(status),
        Ok(Err(HubError::Offline(cause))) => Err(HubError::Failed(cause)),
        Ok(Err(error)) => Err(error),
        _ => Err(HubError::Failed(format!("{address} does not answer"))),
    }
}

/// Describes any that answers, unless it says that it has no leader or is waiting for something.
pub async fn working_replica(addresses: &[String], identity: &Identity) -> Option<String> {
    let probe = async |address: &String| {
        let hub = Connection::<HubProtocol>::connect(address, identity, Expect::Role(Role::Hub));
        let answer = match tokio::time::timeout(SILENCE_BELIEVED, hub).await.ok()? {
            Err(Error::Unreachable { .. } | Error::Untrusted(_)) => return None,
            Err(error) => Err(error.into()),
            Ok(_) => ask(address, identity).await,
        };
        match answer {
            Ok(it) => (it.leader.is_some() && it.waiting_for.is_none())
                .then(|| format!("is working, at {}", it.replica)),
            Err(error) => Some(format!("may be working, at {address} ({error})")),
        }
    };
    join_all(addresses.iter().map(probe)).await.into_iter().flatten().next()
}
