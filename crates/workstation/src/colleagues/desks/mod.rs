//! Reading a colleague's saved work, and showing this desk's own.
//!
//! It has connections of its own, so that a long copy delays no question about a lock, and a slow disk
//! passes for no silence. `lending` answers, and `reading` reads one queued save.

mod lending;
mod reading;
mod vetting;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use rushes_drive::{DeskAnswer, DeskQuestion};
use rushes_format::{MachineId, Role};
use rushes_ledger::{DrivePath, OpId};
use rushes_wire::{Connection, Expect, Message, Priority, Protocol};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub(super) use self::lending::answer;
pub use self::reading::ColleaguesFile;
use super::links;
use crate::Parts;

/// A queued save is read in parts of this size, and the author keeps it for this long after the last.
const PART_BYTES: u64 = 512 << 10;
const LOAN_TIME: Duration = Duration::from_secs(60);
const CONNECTING_PATIENCE: Duration = Duration::from_secs(2);
/// For a desk that the office still takes to be up. It may be waiting for its disk, or for the hub.
const MAX_SILENCE: Duration = Duration::from_secs(20);
const SILENCE_TICK: Duration = Duration::from_millis(100);

pub(super) struct DeskProtocol;

impl Protocol for DeskProtocol {
    const NAME: &'static str = "rushes-desk/1";
    const MAX_PAYLOAD_BYTES: usize = PART_BYTES as usize;
    const CALLERS: &'static [Role] = &[Role::Workstation];

    type Request = Request;
    type Response = Response;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Request {
    List(DeskQuestion),
    Read { path: DrivePath, version: OpId, part: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    List(DeskAnswer),
    /// In the payload.
    Part,
    Failed(String),
}

pub(super) struct Desks {
    /// Each with its last use.
    open: Mutex<HashMap<MachineId, (Connection<DeskProtocol>, Instant)>>,
    loans: lending::Loans,
    vetting: vetting::Vetting,
    /// One for each part that has been fetched ahead of a program.
    room_ahead: Arc<Semaphore>,
}

impl Default for Desks {
    fn default() -> Self {
        let room_ahead = Semaphore::new(reading::MAX_PARTS_AHEAD_IN_ALL).into();
        let (open, loans, vetting) = Default::default();
        Self { open, loans, vetting, room_ahead }
    }
}

pub(crate) async fn ask(parts: Arc<Parts>, desk: MachineId, number: u64, question: DeskQuestion) {
    let answer = match call(&parts, desk, Request::List(question), Priority::Waiting).await {
        Ok(Message { head: Response::List(answer), .. }) => Some(answer),
        other => {
            tracing::debug!(%desk, answer = ?other.map(|it| it.head), "cannot list at a desk");
            None
        }
    };
    parts.local.with_drive(|drive, now| drive.handle_desks_answer(now, number, answer));
}

async fn call(
    parts: &Parts,
    desk: MachineId,
    request: Request,
    priority: Priority,
) -> Result<Message<Response>> {
    let desks = &parts.colleagues.desks;
    let ask = async |connection: Connection<DeskProtocol>| {
        desks.open.lock().insert(desk, (connection.clone(), Instant::now()));
        tokio::select! {
            biased;
            reply = connection.ask(request.clone(), Bytes::new(), priority) => Ok(reply),
            () = silence(parts, desk, &connection) => {
                // After a cut, TCP's own retries are too far apart.
                desks.open.lock().remove(&desk);
                bail!("that desk has fallen silent")
            }
        }
    };
    let address = links::address_of(parts, desk).context("that desk is not up in this office")?;
    let open = desks.open.lock().get(&desk).map(|it| it.0.clone());
    if let Some(connection) = open
        && let Ok(reply) = ask(connection).await?
    {
        return Ok(reply);
    }
    let identity = &parts.colleagues.links.identity;
    let connecting = Connection::connect(address, identity, Expect::Machine(desk));
    Ok(ask(timeout(CONNECTING_PATIENCE, connecting).await??).await??)
}

/// A pause of this process's own uses up only one tick.
async fn silence(parts: &Parts, desk: MachineId, connection: &Connection<DeskProtocol>) {
    let (mut heard, mut silent) = (connection.last_heard(), Duration::ZERO);
    loop {
        sleep(SILENCE_TICK).await;
        let before = std::mem::replace(&mut heard, connection.last_heard());
        silent = if heard == before { silent + SILENCE_TICK } else { Duration::ZERO };
        let is_out_of_reach =
            || links::address_of(parts, desk).is_none() || parts.swarm.silence().is_some();
        if silent >= MAX_SILENCE || (silent >= CONNECTING_PATIENCE && is_out_of_reach()) {
            return;
        }
    }
}

pub(super) async fn drop_unused(parts: Arc<Parts>) {
    loop {
        sleep(LOAN_TIME / 10).await;
        let desks = &parts.colleagues.desks;
        desks.open.lock().retain(|_, (_, used)| used.elapsed() < LOAN_TIME);
        desks.loans.end_unused();
    }
}
