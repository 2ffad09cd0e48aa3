//! What a machine says of a lost history counts only if the hub had said it first.

use rushes_format::Role;
use rushes_hub_api::Revocation;
use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_wire::{Connection, Expect, Priority};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_stores_key_revokes_nobody() {
    let rig = Rig::start(1).await;
    let (ana, _) = rig.workstation("ana", true).await;
    let store = rig.join(&rig.invite(Role::Store, |_| {}).await, "vault").await.unwrap();
    let (address, identity) = (rig.enrolments[0].listen.to_string(), store.identity().unwrap());
    let hub = Connection::<HubProtocol>::connect(&address, &identity, Expect::Role(Role::Hub));
    let forged = Revocation::new(store.secrets.receipts.as_ref().unwrap(), ana.member.id);
    let request = Request::Revocations(vec![forged]);
    let reply = hub.await.unwrap().ask(request, Default::default(), Priority::Waiting).await;
    let reply = unpack(reply.unwrap());
    assert!(matches!(&reply, Ok(Response::Revocations(all)) if all.is_empty()), "{reply:?}");
}
