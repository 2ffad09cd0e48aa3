//! Paths in a bucket's listing, and the collector's lists.

use rushes_format::BlockId;
use rushes_format::bars::{ObjectName, checked, list_number, unchecked};

use crate::Target;

pub const BARS: Target = Target { name: "bars", seeds, run };

const PATH: &str = "v1/barred/1/0";

fn seeds() -> Vec<Vec<u8>> {
    let name = |spare| ObjectName { id: BlockId([0xab; 32]), spare }.to_string().into_bytes();
    vec![name(0), name(12), checked(PATH, &[1, u64::MAX]).into()]
}

/// The collector deletes by the name, so no other path may pass for one.
fn run(input: &[u8]) -> bool {
    let path = String::from_utf8_lossy(input);
    let name = ObjectName::parse(&path).inspect(|name| assert_eq!(name.to_string(), path));
    name.is_some() | list_number(&path).is_some() | unchecked(PATH, input).is_some()
}
