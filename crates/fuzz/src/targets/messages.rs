//! What arrives over a connection, or is pasted into a command.

use bytes::Bytes;
use rushes_format::{Role, codec};
use rushes_hub_api::protocol::{
    HubProtocol, Leader, Packing, Pulse, Reply, Response, pack, unpack,
};
use rushes_hub_api::{InvitationSecret, Roster, Token, pasteable};
use rushes_wire::testing::{data_in, frames_of, requests_in};
use rushes_wire::{Fingerprint, Message};

use super::commands;
use crate::Target;

const TOKEN_PREFIX: &str = "rushes1-";

/// A connection's bytes, once decrypted.
pub const FRAMES: Target = Target {
    name: "frames",
    seeds: || {
        let frames = |request| frames_of::<HubProtocol>(request, Bytes::from_static(b"payload"));
        vec![commands::requests().iter().flat_map(frames).collect()]
    },
    run: |input| !futures::executor::block_on(requests_in::<HubProtocol>(input)).0.is_empty(),
};

/// What a caller sends after its handshake: records that it seals, each a type, a length and that
/// many bytes, and then whatever is left, unsealed.
pub const RECORDS: Target = Target {
    name: "records",
    seeds: || {
        let endings = [&b"\x16\x05\x18\0\0\x01\x01"[..], b"\x15\x02\x01\0", b"\x17\xff\x03\0\x01x"];
        endings.map(|ending| [b"\x17\x05hello", ending].concat()).into()
    },
    run: |mut input| {
        let mut records = Vec::new();
        while let [kind, length, rest @ ..] = input
            && let Some((content, rest)) = rest.split_at_checked(usize::from(*length))
        {
            records.push((*kind, content));
            input = rest;
        }
        futures::executor::block_on(data_in(&records, input)) == b"hello"
    },
};

/// The hub's replies, compressed or not.
pub const REPLIES: Target = Target {
    name: "replies",
    seeds: || {
        let pulse = Pulse {
            leader: Leader::At("hub:7700".into()),
            milestone: None,
            roster: Some(Roster::default()),
            time: None,
        };
        let responses =
            commands::answer(commands::requests()).into_iter().chain([Response::Pulse(pulse)]);
        let both_ways = |reply: Reply| [codec::encode(&reply), pack(&reply).1.into()];
        responses.map(Ok).flat_map(both_ways).collect()
    },
    run: |input| {
        let payload = Bytes::copy_from_slice(input);
        let is_read = |head| unpack(Message { head, payload: payload.clone() }).is_ok();
        is_read(Packing::Plain) || is_read(Packing::Zstd)
    },
};

/// Each input is tried as a token's text, and as its body under a right checksum.
pub const TOKENS: Target = Target {
    name: "tokens",
    seeds: || {
        let (authority, secret) = (Fingerprint([1; 32]), InvitationSecret([2; 16]));
        let text =
            Token { role: Role::Store, authority, secret, hubs: vec!["a:1".into()] }.to_string();
        vec![pasteable::decode(TOKEN_PREFIX, &text).unwrap(), text.into()]
    },
    run: |input| {
        let texts = [String::from_utf8_lossy(input).into(), pasteable::encode(TOKEN_PREFIX, input)];
        let tokens: Vec<Token> = texts.iter().filter_map(|text| text.parse().ok()).collect();
        assert!(tokens.iter().all(|token| token.to_string().parse().as_ref() == Ok(token)));
        !tokens.is_empty()
    },
};
