# One encoding for messages and records

The hub's tables, the Raft log, the workstation's journal and every message need an encoding that a
later release can extend without a migration for each added field. The choice was made on paper.

| Option | For | Against |
|---|---|---|
| Protobuf (prost) | Numbered fields; compact | Every nested message is an `Option` and every enum an `i32`, so the pure crates would need a second set of types and a conversion layer at each edge |
| postcard | Smallest and fastest; real Rust types | Positional: adding a field changes the meaning of old bytes |
| MessagePack with field names | Real Rust types through the serde derives that Raft and `--json` need anyway; a new field is `#[serde(default)]` | Names are repeated in each record, so tables are larger; a rename is a format change |

Chosen: MessagePack with names, behind one version byte, in `rushes_format::codec`. Blocks do not use
it. They have a fixed binary layout, and travel beside a message as its payload, so the cost of the
encoding is not on the path of a read.

The price is the hub's disk, which `rushes lab bench hub` reports.
