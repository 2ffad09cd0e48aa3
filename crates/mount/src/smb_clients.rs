//! Which machine one of Samba's processes is serving.
//!
//! A client names itself by a GUID, which it keeps when it connects again, from whatever address.
//! Samba's tools do not show it. It is the key of that process's record in a table that Samba has open.

use std::fs::{self, File};
use std::io::Read;

use rushes_drive::ProcessId;

const TABLE: &str = "smbXsrv_client_global.tdb";
/// A record takes a few hundred bytes.
const MAX_TABLE_BYTES: u64 = 64 << 20;

/// It ends the header of a TDB record that is in use.
const LIVE_RECORD: u32 = 0x2601_1999;
const GUID_BYTES: u32 = 16;

/// One `smbd` serves everyone on a connection, and each of them is a client of their own.
/// It waits while that process is inside `execve`.
pub(crate) fn client_of(server: ProcessId, uid: u32) -> ProcessId {
    let mut key = blake3::Hasher::new();
    match table_of(server.pid).as_deref().and_then(|it| guid_in(it, server.pid)) {
        Some(guid) => key.update(guid),
        None => key.update(&server.pid.to_le_bytes()).update(&server.started.to_le_bytes()),
    };
    let key = key.update(&uid.to_le_bytes()).finalize();
    let key = u64::from_le_bytes(*key.as_bytes().first_chunk().expect("a hash is longer"));
    ProcessId::of_client(key, server.pid)
}

/// It takes no lock: a process's own record stays as it is while that makes a call to the mount.
fn table_of(pid: u32) -> Option<Vec<u8>> {
    let mut links = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().map(|it| it.path());
    let link = links.find(|it| fs::read_link(it).is_ok_and(|it| it.ends_with(TABLE)))?;
    let mut table = Vec::new();
    File::open(link).ok()?.take(MAX_TABLE_BYTES).read_to_end(&mut table).ok()?;
    Some(table)
}

/// The record's value holds its process as a `server_id`: a pid, no task, and no node of a cluster.
fn guid_in(table: &[u8], pid: u32) -> Option<&[u8]> {
    let server = [pid, 0, 0, u32::MAX].map(u32::to_le_bytes).concat();
    (0..table.len()).step_by(size_of::<u32>()).find_map(|at| {
        let (header, rest) = table[at..].as_chunks().0.split_first_chunk()?;
        let [_next, _room, key_bytes, value_bytes, _hash, magic] = header.map(u32::from_ne_bytes);
        (magic == LIVE_RECORD && key_bytes == GUID_BYTES).then_some(())?;
        let (guid, rest) = rest.as_flattened().split_at_checked(key_bytes as usize)?;
        rest.get(..value_bytes as usize)?
            .windows(server.len())
            .any(|it| it == server)
            .then_some(guid)
    })
}
