//! Reading one of a colleague's queued saves from their desk. Each request names the save, so a read
//! gives its bytes or fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rushes_drive::ColleaguesSave;
use rushes_wire::{Message, Priority};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;

use super::{PART_BYTES, Request, Response, call};
use crate::{Parts, Workstation};

const MAX_PARTS_AHEAD: u64 = 16;
/// A frame is over in a few reads, so the window must open at once.
const GROWTH: u64 = 16;
pub(super) const MAX_PARTS_AHEAD_IN_ALL: usize = 128;
/// The kernel's own reads of one stream arrive out of order.
const PARTS_KEPT_BEHIND: u64 = 2;

type Fetch = Shared<BoxFuture<'static, Result<Bytes, String>>>;

pub struct ColleaguesFile {
    parts: Arc<Parts>,
    save: Arc<ColleaguesSave>,
    stream: Mutex<Stream>,
}

#[derive(Default)]
struct Stream {
    fetches: BTreeMap<u64, (Fetch, Option<OwnedSemaphorePermit>)>,
    /// The parts that have been read one after another, up to now.
    run: Range<u64>,
}

impl Workstation {
    pub fn open_colleagues(&self, save: &ColleaguesSave) -> ColleaguesFile {
        ColleaguesFile {
            parts: self.0.clone(),
            save: save.clone().into(),
            stream: Mutex::default(),
        }
    }
}

impl ColleaguesFile {
    pub fn size(&self) -> u64 {
        self.save.size
    }

    /// Up to `len` bytes from `offset`; fewer only at the end of the file.
    pub async fn read(&self, offset: u64, len: u64) -> Result<Vec<Bytes>, String> {
        if self.parts.readers.refuses_all() {
            return Err("this workstation is revoked".into());
        }
        let end = offset.saturating_add(len).min(self.size());
        if offset >= end {
            return Ok(Vec::new());
        }
        let (wanted, mut all) = (offset / PART_BYTES..end.div_ceil(PART_BYTES), Vec::new());
        for (part, fetch) in wanted.clone().zip(self.fetch(wanted)) {
            // The desk may be back for the next read.
            let bytes = fetch.await.inspect_err(|_| *self.stream.lock() = Stream::default())?;
            let within = |at: u64| (at.saturating_sub(part * PART_BYTES) as usize).min(bytes.len());
            all.push(bytes.slice(within(offset)..within(end)));
        }
        Ok(all)
    }

    /// Also starts on those that follow: many more than have been read in a row.
    fn fetch(&self, wanted: Range<u64>) -> Vec<Fetch> {
        let Stream { fetches, run } = &mut *self.stream.lock();
        let is_in_a_row = wanted.start.abs_diff(run.end) <= PARTS_KEPT_BEHIND + 1;
        *run = match is_in_a_row {
            true => run.start.min(wanted.start)..run.end.max(wanted.end),
            false => wanted.clone(),
        };
        let ahead = MAX_PARTS_AHEAD.min(GROWTH * (run.end - run.start - 1));
        let end = (run.end + ahead).min(self.size().div_ceil(PART_BYTES));
        fetches.retain(|part, _| wanted.start <= part + PARTS_KEPT_BEHIND && *part < end);

        let needed = wanted
            .clone()
            .map(|part| fetches.entry(part).or_insert_with(|| (self.start(part), None)).0.clone());
        let needed = needed.collect();
        for part in wanted.end..end {
            let room = || self.parts.colleagues.desks.room_ahead.clone().try_acquire_owned();
            if !fetches.contains_key(&part)
                && let Ok(room) = room()
            {
                fetches.insert(part, (self.start(part), Some(room)));
            }
        }
        needed
    }

    fn start(&self, part: u64) -> Fetch {
        let (parts, save) = (self.parts.clone(), self.save.clone());
        let fetching = async move {
            let request = Request::Read { path: save.path.clone(), version: save.version, part };
            let len = PART_BYTES.min(save.size - part * PART_BYTES);
            let why = match call(&parts, save.desk, request, Priority::Streaming).await {
                Ok(Message { head: Response::Part, payload }) if payload.len() as u64 == len => {
                    return Ok(payload);
                }
                Ok(Message { head: Response::Failed(why), .. }) => format!("it says {why:.200?}"),
                Ok(_) => "it has given a wrong answer".into(),
                Err(error) => error.to_string(),
            };
            Err(format!("cannot read {} from a colleague's desk: {why}", save.path))
        };
        let task = AbortOnDropHandle::new(tokio::spawn(fetching));
        task.map(|it| it.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared()
    }
}
