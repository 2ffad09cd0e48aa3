//! Calls over real loopback connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rushes_format::Role;
use rushes_wire::testing::TestStudio;
use rushes_wire::*;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const NOTHING: Bytes = Bytes::new();
const HUB: Expect = Expect::Role(Role::Hub);

struct Toy;

impl Protocol for Toy {
    const NAME: &'static str = "toy/1";
    const MAX_PAYLOAD_BYTES: usize = 32 << 20;
    const CALLERS: &'static [Role] = &[Role::Workstation];
    type Request = Ask;
    type Response = String;
}

/// The same name with other types and limits: a peer that breaks the protocol.
struct Mistaken;

impl Protocol for Mistaken {
    const NAME: &'static str = Toy::NAME;
    const MAX_PAYLOAD_BYTES: usize = 64 << 20;
    type Request = u32;
    type Response = String;
}

#[derive(Serialize, Deserialize)]
enum Ask {
    Echo,
    Count(u32),
    Hang,
    Large,
    Record(String),
}

struct Rig {
    studio: TestStudio,
    hub: Identity,
    listener: Listener,
    events: mpsc::UnboundedReceiver<String>,
}

async fn answer(
    peer: Arc<Peer>,
    request: Message<Ask>,
    responder: Responder<Toy>,
    events: mpsc::UnboundedSender<String>,
) {
    match request.head {
        Ask::Echo => responder.finish(peer.name.clone(), request.payload, Priority::Save),
        Ask::Count(replies) => {
            for n in 0..replies {
                responder
                    .send(n.to_string(), NOTHING, Priority::ALL[n as usize % 5])
                    .await
                    .unwrap();
            }
        }
        Ask::Large => responder.finish(String::new(), vec![0; 32 << 20].into(), Priority::Save),
        Ask::Hang => {
            responder.send("hanging".into(), NOTHING, Priority::Waiting).await.unwrap();
            responder.cancelled().await;
            let _ = events.send("cancelled".into());
        }
        Ask::Record(text) => events.send(text).unwrap(),
    }
}

impl Rig {
    fn new() -> Self {
        let studio = TestStudio::new();
        let hub = studio.hub();
        let (sender, events) = mpsc::unbounded_channel();
        let listener = Server::bind(SocketAddr::from(([127, 0, 0, 1], 0)), &hub)
            .unwrap()
            .serve(move |peer, request, responder| answer(peer, request, responder, sender.clone()))
            .start();
        Self { studio, hub, listener, events }
    }

    async fn connect_as<P: Protocol>(&self, identity: &Identity) -> Result<Connection<P>> {
        Connection::connect(self.listener.local_addr(), identity, HUB).await
    }

    async fn connect<P: Protocol>(&self) -> Connection<P> {
        self.connect_as(&self.studio.workstation("soho")).await.unwrap()
    }
}

async fn refusal(connection: &Connection<Toy>) -> String {
    match connection.ask(Ask::Echo, NOTHING, Priority::Waiting).await {
        Err(Error::Refused(reason)) => reason,
        other => panic!("expected a refusal, got {other:?}"),
    }
}

#[tokio::test]
async fn payloads_of_every_size_and_priority_arrive_whole() {
    let rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    let sizes = [0, 1, 8191, 8192, 259_060, 253 << 10, (253 << 10) + 1, 1 << 20, (4 << 20) + 77];
    let calls: Vec<_> = (sizes.into_iter().zip(Priority::ALL.into_iter().rev().cycle()))
        .map(|(size, priority)| {
            let payload: Bytes = (0..size).map(|at| (at % 251) as u8).collect();
            (connection.call(Ask::Echo, payload.clone(), priority), payload)
        })
        .collect();
    for (mut call, payload) in calls {
        let reply = call.next().await.unwrap();
        assert_eq!(reply.head, "workstation-2");
        assert!(reply.payload == payload);
        assert_eq!(call.next().await.unwrap_err(), Error::Ended);
    }
    let round_trip = connection.round_trip().unwrap();
    assert!(Duration::ZERO < round_trip.minimum && round_trip.minimum <= round_trip.smoothed);
}

#[tokio::test]
async fn an_unread_call_keeps_its_order_and_blocks_no_other() {
    let rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    let mut unread = connection.call(Ask::Count(1000), NOTHING, Priority::Waiting);
    for _ in 0..200 {
        connection.ask(Ask::Echo, NOTHING, Priority::Warming).await.unwrap();
    }
    for n in 0..1000 {
        assert_eq!(unread.next().await.unwrap().head, n.to_string());
    }
    assert_eq!(unread.next().await.unwrap_err(), Error::Ended);
}

#[tokio::test]
async fn an_urgent_message_overtakes_a_long_one() {
    let mut rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    let long = Bytes::from(vec![0; Toy::MAX_PAYLOAD_BYTES]);
    connection.notify(Ask::Record("long".into()), long, Priority::Warming).unwrap();
    tokio::task::yield_now().await;
    connection.notify(Ask::Record("urgent".into()), NOTHING, Priority::Waiting).unwrap();
    drop(connection);
    assert_eq!(rig.events.recv().await.unwrap(), "urgent");
    assert_eq!(rig.events.recv().await.unwrap(), "long");
}

#[tokio::test]
async fn messages_that_linger_arrive_in_order_with_the_next_or_alone_or_at_the_close() {
    let mut rig = Rig::new();
    let mut connection = Some(rig.connect::<Toy>().await);
    for ending in ["alone", "next", "alone again", "close"] {
        let open = connection.as_ref().unwrap();
        let mut texts = Vec::from_iter((0..5).map(|number| format!("{ending} {number}")));
        for text in &texts {
            open.notify_soon(Ask::Record(text.clone()), Priority::Waiting).unwrap();
        }
        if ending == "next" {
            open.notify(Ask::Record(ending.into()), NOTHING, Priority::Waiting).unwrap();
            texts.push(ending.into());
        }
        connection.take_if(|_| ending == "close");
        for text in texts {
            assert_eq!(rig.events.recv().await.unwrap(), text);
        }
    }
}

#[tokio::test]
async fn dropping_a_call_cancels_it_and_stopping_the_server_fails_it() {
    let mut rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    connection.ask(Ask::Hang, NOTHING, Priority::Repair).await.unwrap();
    assert_eq!(rig.events.recv().await.unwrap(), "cancelled");

    let mut call = connection.call(Ask::Hang, NOTHING, Priority::Repair);
    call.next().await.unwrap();
    rig.listener.stop().await;
    assert!(matches!(call.next().await, Err(Error::Lost(_))));
    assert!(connection.is_closed());
}

#[tokio::test]
async fn strangers_and_wrong_roles_are_told_why() {
    let rig = Rig::new();
    let address = rig.listener.local_addr();
    let foreign = TestStudio::new();
    let error = rig.connect_as::<Toy>(&foreign.workstation("soho")).await.err().unwrap();
    assert!(error.to_string().contains("not enrolled in this studio"), "{error}");

    let fingerprint = |studio: &TestStudio| studio.authority().certificate().fingerprint();
    let applicant = Connection::connect_as_applicant(address, fingerprint(&rig.studio)).await;
    assert!(refusal(&applicant.unwrap()).await.contains("run `rushes join`"));
    let misled = Connection::<Toy>::connect_as_applicant(address, fingerprint(&foreign)).await;
    assert!(matches!(misled, Err(Error::Untrusted(_))));

    let store = rig.connect_as(&rig.studio.store()).await.unwrap();
    assert!(refusal(&store).await.contains("is a store"));
    let wrong = Connection::<Toy>::connect(address, &rig.hub, Expect::Role(Role::Store)).await;
    assert!(wrong.err().unwrap().to_string().contains("is the hub hub-1, not a store"));
}

#[tokio::test]
async fn a_certificate_from_another_authority_or_past_its_time_is_refused() {
    let rig = Rig::new();
    let peer = rig.studio.workstation("soho").peer().clone();
    let good = rig.studio.authority().issue(&peer).unwrap();
    let signed = |authority: &Authority, expires| Credentials {
        certificate: authority.sign(&peer, &good.key.public().unwrap(), expires).unwrap(),
        ..good.clone()
    };
    let hour = Duration::from_secs(3600);

    let foreign = signed(TestStudio::new().authority(), SystemTime::now() + hour);
    let connection = rig.connect_as::<Toy>(&Identity::new(&foreign).unwrap()).await.unwrap();
    assert!(matches!(connection.closed().await, Error::Refused(_)));

    let identity =
        Identity::new(&signed(rig.studio.authority(), SystemTime::now() - hour)).unwrap();
    let connection: Connection<Toy> = rig.connect_as(&identity).await.unwrap();
    assert!(connection.closed().await.to_string().contains("expired"));

    identity.renew(&good).unwrap();
    let connection = rig.connect_as::<Toy>(&identity).await.unwrap();
    connection.ask(Ask::Echo, NOTHING, Priority::Waiting).await.unwrap();
}

#[test]
fn a_renewal_from_a_slow_clock_does_not_replace_a_good_certificate() {
    let studio = TestStudio::new();
    let peer = studio.workstation("soho").peer().clone();
    let good = studio.authority().issue(&peer).unwrap();
    let long_ago = SystemTime::now() - Authority::CERTIFICATE_LIFE;
    let certificate = studio.authority().sign(&peer, &good.key.public().unwrap(), long_ago);
    let renewed = Credentials { certificate: certificate.unwrap(), ..good.clone() };
    assert!(Identity::new(&good).unwrap().renew(&renewed).is_err());
}

#[tokio::test]
async fn bytes_damaged_on_the_way_lose_the_connection_and_are_no_refusal() {
    const PAST_THE_HANDSHAKE: u64 = 16 << 10;
    let rig = Rig::new();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, server) = (relay.local_addr().unwrap(), rig.listener.local_addr());
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = relay.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(server).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_caller).await });
        tokio::io::copy(&mut (&mut from_caller).take(PAST_THE_HANDSHAKE), &mut to_server).await?;
        to_server.write_u8(!from_caller.read_u8().await?).await?;
        tokio::io::copy(&mut from_caller, &mut to_server).await
    });
    let caller = rig.studio.workstation("soho");
    let connection = Connection::<Toy>::connect(address, &caller, HUB).await.unwrap();
    let payload = vec![0; PAST_THE_HANDSHAKE as usize].into();
    let answer = connection.ask(Ask::Echo, payload, Priority::Waiting).await;
    assert!(matches!(answer, Err(Error::Lost(_))), "{answer:?}");
}

#[tokio::test]
async fn a_long_message_that_trickles_in_is_heard_until_it_stalls_and_then_arrives_whole() {
    const DRIP_BYTES: u64 = 20 << 10;
    const PAUSE: Duration = Duration::from_millis(60);
    let rig = Rig::new();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, server) = (relay.local_addr().unwrap(), rig.listener.local_addr());
    let (allow, mut allowed) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = relay.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(server).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_server).await });
        to_caller.as_ref().set_nodelay(true)?;
        while let Some(bytes) = allowed.recv().await {
            tokio::io::copy(&mut (&mut from_server).take(bytes), &mut to_caller).await?;
        }
        std::io::Result::Ok(())
    });
    allow.send(DRIP_BYTES).unwrap();
    let caller = rig.studio.workstation("soho");
    let connection = Connection::<Toy>::connect(address, &caller, HUB).await.unwrap();
    let payload = Bytes::from(vec![7; 1 << 20]);
    let mut call = connection.call(Ask::Echo, payload.clone(), Priority::Waiting);
    // The echo's start comes with what the handshake has left, and must not be taken for the next drip.
    for drip_bytes in [0, DRIP_BYTES, DRIP_BYTES, DRIP_BYTES, DRIP_BYTES] {
        let before = connection.last_heard();
        allow.send(drip_bytes).unwrap();
        let heard = async {
            while connection.last_heard() == before {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(5), heard).await.unwrap();
        tokio::time::sleep(PAUSE).await;
    }
    let stalled_at = connection.last_heard();
    tokio::time::sleep(PAUSE).await;
    assert_eq!(connection.last_heard(), stalled_at);
    allow.send(u64::MAX).unwrap();
    assert!(call.next().await.unwrap().payload == payload);
}

#[tokio::test]
async fn revocation_ends_open_connections_and_refuses_new_ones() {
    let rig = Rig::new();
    let workstation = rig.studio.workstation("soho");
    let open = rig.connect_as::<Toy>(&workstation).await.unwrap();
    open.ask(Ask::Echo, NOTHING, Priority::Waiting).await.unwrap();

    rig.hub.revoke([workstation.id()]);
    assert!(open.closed().await.to_string().contains("has been revoked"));
    let again = rig.connect_as(&workstation).await.unwrap();
    assert!(refusal(&again).await.contains("has been revoked"));
}

#[tokio::test]
async fn bad_messages_get_a_reason_and_the_server_carries_on() {
    let rig = Rig::new();
    let too_long = Bytes::from(vec![0; Toy::MAX_PAYLOAD_BYTES + 1]);
    for (payload, reason) in [(NOTHING, "malformed"), (too_long.clone(), "over the limit")] {
        let connection = rig.connect::<Mistaken>().await;
        let error = connection.ask(999, payload, Priority::Waiting).await.unwrap_err();
        assert!(matches!(&error, Error::Refused(text) if text.contains(reason)), "{error}");
    }
    let mut plain = tokio::net::TcpStream::connect(rig.listener.local_addr()).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();

    let connection = rig.connect::<Toy>().await;
    let error = connection.ask(Ask::Echo, too_long, Priority::Waiting).await.unwrap_err();
    assert!(matches!(error, Error::TooLarge { .. }));
    connection.ask(Ask::Echo, NOTHING, Priority::Waiting).await.unwrap();
}

/// The store's `Wanted` and the hub's `Attach` and `Follow` wait as `Hang` does.
#[tokio::test]
async fn a_caller_that_goes_while_its_requests_fill_the_budget_is_noticed() {
    let mut rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    let payload = Bytes::from(vec![0; (32 << 20) - 64]);
    let mut calls = Vec::new();
    for _ in 0..4 {
        let mut call = connection.call(Ask::Hang, payload.clone(), Priority::Waiting);
        call.next().await.unwrap();
        calls.push(call);
    }
    calls.push(connection.call(Ask::Hang, NOTHING, Priority::Waiting));
    tokio::time::sleep(Duration::from_millis(200)).await;
    connection.close();
    let ended = tokio::time::timeout(Duration::from_secs(10), rig.events.recv()).await;
    assert!(ended.is_ok(), "the server still holds the closed connection and its 128 MiB");
}

#[tokio::test]
async fn a_caller_is_dropped_before_its_unread_replies_pass_the_budget() {
    let rig = Rig::new();
    let connection = rig.connect::<Toy>().await;
    // On one thread, every handler runs before the first reply has gone.
    let ask = |_| connection.call(Ask::Large, NOTHING, Priority::Waiting);
    let mut calls: Vec<_> = (0..20).map(ask).collect();
    let error = calls[19].next().await.expect_err("640 MiB of replies were queued");
    assert!(matches!(error, Error::Lost(_)), "{error}");
}
