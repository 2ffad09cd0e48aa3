//! Asking one replica how it is, whether or not the hub has a leader.

use std::time::Duration;

use futures::future::join_all;
use rushes_format::Role;
use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_hub_api::{HubError, HubStatus};
use rushes_wire::{Connection, Expect, Identity, Priority};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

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

/// The name of any that has a leader, and waits for nothing.
pub async fn working_replica(addresses: &[String], identity: &Identity) -> Option<String> {
    let answers = join_all(addresses.iter().map(|address| ask(address, identity))).await;
    let is_working = |it: &HubStatus| it.leader.is_some() && it.waiting_for.is_none();
    answers.into_iter().flatten().find(is_working).map(|it| it.replica)
}
