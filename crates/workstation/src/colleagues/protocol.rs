//! What colleagues say to each other, and this desk's answers.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use rushes_drive::{LockAnswer, LockQuestion};
use rushes_format::{MachineId, Role};
use rushes_hub_api::colleagues::{Card, Colleagues as List, Issue};
use rushes_wire::{Priority, Protocol, Server};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::desks::{self, DeskProtocol};
use super::{cards, greeting, links};
use crate::Parts;

pub(super) struct ColleaguesProtocol;

impl Protocol for ColleaguesProtocol {
    const NAME: &'static str = "rushes-colleagues/1";
    const MAX_PAYLOAD_BYTES: usize = 0;
    const CALLERS: &'static [Role] = &[Role::Workstation];

    /// With where the caller is reached, since gossip may not have said yet.
    type Request = (SocketAddr, Request);
    /// `None` for a machine that is no colleague, and has shown no card.
    type Response = Option<Response>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Request {
    Greeting(Greeting),
    List,
    Lock(LockQuestion),
}

/// Release 1 reads and writes it as an [`Issue`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Greeting {
    #[serde(flatten)]
    pub issue: Issue,
    #[serde(default)]
    pub card: Option<Card>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    Greeting(Greeting),
    List(List),
    Lock(LockAnswer),
    /// It does not know yet which locks its programs hold.
    Starting,
}

/// The port is bound before the workstation is whole. Until then, readers wait here, and the others are told so.
#[derive(Default)]
pub(crate) struct Door(watch::Sender<Option<Weak<Parts>>>);

impl Door {
    pub fn add_to(&self, server: Server) -> Server {
        let opening = self.0.subscribe();
        let server = server.serve::<DeskProtocol, _>(move |caller, message, responder| {
            let opened = opened(opening.clone());
            async move {
                if let Some(parts) = opened.await {
                    desks::answer(parts, caller.id, message.head, responder).await;
                }
            }
        });
        let opening = self.0.subscribe();
        server.serve::<ColleaguesProtocol, _>(move |caller, message, responder| {
            let parts = opening.borrow().as_ref().and_then(Weak::upgrade);
            async move {
                let (address, request) = message.head;
                let response = match parts.filter(|it| it.colleagues.ready_at.get().is_some()) {
                    Some(parts) => answer(&parts, caller.id, address, request),
                    None => Some(Response::Starting),
                };
                responder.finish(response, Bytes::new(), Priority::Waiting);
            }
        })
    }

    pub(super) fn open(&self, parts: &Arc<Parts>) {
        self.0.send_replace(Some(Arc::downgrade(parts)));
    }
}

async fn opened(mut opening: watch::Receiver<Option<Weak<Parts>>>) -> Option<Arc<Parts>> {
    opening.wait_for(Option::is_some).await.ok()?.as_ref()?.upgrade()
}

/// `caller` is as its certificate says. The server has turned it away if it is known to be revoked.
fn answer(
    parts: &Arc<Parts>,
    caller: MachineId,
    address: SocketAddr,
    request: Request,
) -> Option<Response> {
    let is_greeting = matches!(request, Request::Greeting(_));
    if caller == parts.member.id || !(is_greeting || cards::is_known(parts, caller)) {
        return None;
    }
    links::note_call(parts, caller, address);
    if !matches!(&request, Request::Lock(question) if !question.is_from_offline()) {
        parts.colleagues.links.note_drift(caller, true);
    }
    match request {
        Request::Greeting(theirs) => {
            greeting::take(parts, caller, theirs);
            parts.local.with_drive(|drive, _| drive.handle_greeting(caller));
            Some(Response::Greeting(greeting::own(parts)))
        }
        Request::List => Some(Response::List(parts.colleagues.list().told_to(caller))),
        Request::Lock(question) => Some(Response::Lock(
            parts.local.with_drive(|drive, now| drive.answer_colleague(now, caller, &question)),
        )),
    }
}

#[cfg(test)]
mod tests {
    use rushes_format::codec::{decode, encode};

    use super::*;

    #[test]
    fn release_1_and_this_one_read_each_others_greetings() {
        let issue = Issue { index: 7, digest: Some(u64::MAX) };
        assert_eq!(decode::<Issue>(&encode(&Greeting { issue, card: None })).unwrap(), issue);
        assert_eq!(decode::<Greeting>(&encode(&issue)).unwrap().issue, issue);
    }
}
