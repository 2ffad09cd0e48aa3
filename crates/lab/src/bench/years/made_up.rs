//! The shipped collector, over a hub and a bucket that make up their answers.
//!
//! Blocks are numbered, and each version is a run of them: an index, and then its data. Between the
//! two rounds, a hundredth of the versions expire, and as many are saved.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use futures::{Stream, stream};
use nix::sys::resource::{UsageWho, getrusage};
use rushes_collector::{Round, Scratch, World};
use rushes_format::bars::{BLOCKS_PATH, ObjectName};
use rushes_format::{BlockId, BlockKind, Child, MachineId};
use rushes_ledger::limits::MAX_PAGE_ITEMS;
use rushes_ledger::{
    self as ledger, Answer, Appraisal, ByteBuf, Collection, Cursor, FileId, Keeping, Page, Query,
    RoundId, RoundReport, Tenure, Time, VersionId,
};

use crate::bench::{Report, meters};
use crate::load::Content;
use crate::units::KIB;

const BLOCKS_PER_VERSION: u64 = 10;
const SCRATCH_BYTES_PER_BLOCK: u64 = 150;

struct MadeUp {
    seed: u64,
    /// Those before it have expired.
    live_versions: Range<u64>,
    round: RefCell<Option<RoundId>>,
    deleted: Cell<u64>,
}

pub fn run(blocks: u64, seed: u64) -> Result<Report> {
    meters::check_disk(blocks * SCRATCH_BYTES_PER_BLOCK)?;
    let (folder, versions) = (tempfile::tempdir()?, blocks / BLOCKS_PER_VERSION);
    let (scratch, mut report) = (Scratch::in_folder(folder.path().into()), Report::default());
    for (name, expired) in [("first_round", 0), ("next_round", versions / 100)] {
        let (round, deleted) = Default::default();
        let studio = MadeUp { seed, live_versions: expired..expired + versions, round, deleted };
        let (began, state) = (Instant::now(), Default::default());
        let done = block_on(async { Round::open(&studio, &scratch, &state).await?.run().await })?;
        ensure!(done.problem.is_none() && done.lost_blocks == 0, "{done:?}");
        ensure!(studio.deleted.get() == expired * BLOCKS_PER_VERSION, "some blocks were left");
        report.add(&format!("{name}_seconds"), began.elapsed().as_secs_f64());
        report.add(&format!("{name}_indexes_read"), done.indexes_read);
        report.add(&format!("{name}_objects_listed"), done.objects_listed);
    }
    report.add("peak_memory_mib", getrusage(UsageWho::RUSAGE_SELF)?.max_rss() as u64 / KIB);
    report.add_goal("peak_memory_mib", 1024.0);
    Ok(report)
}

impl MadeUp {
    /// Its first byte, which picks its folder, is its number's last.
    fn id(&self, number: u64) -> BlockId {
        let noise = |part| Content::new(self.seed).part(number).part(part).number();
        let mut id = [0; 32];
        id.copy_from_slice(
            [noise(0), noise(1), noise(2), number].map(u64::to_le_bytes).as_flattened(),
        );
        id[0] = number as u8;
        BlockId(id)
    }
}

fn number_of(id: BlockId) -> u64 {
    u64::from_le_bytes(*id.0.last_chunk().expect("an id is longer"))
}

impl World for MadeUp {
    fn nonce(&self) -> u64 {
        self.seed
    }

    async fn tell_hub(&self, keeping: Keeping) -> Result<()> {
        let Keeping::Collect { round, .. } = keeping else { bail!("a collector said {keeping:?}") };
        self.round.replace(Some(round));
        Ok(())
    }

    async fn ask_hub(&self, query: Query) -> Result<Answer> {
        Ok(match query {
            Query::Collection => {
                let running = self
                    .round
                    .borrow()
                    .map(|id| ledger::Round::new(id, MachineId(0), Time::ZERO, 0));
                Answer::Collection(Some(Collection { running, ..Collection::default() }.into()), 0)
            }
            Query::Appraisals { from, .. } => {
                let first = from.0.first_chunk().copied().map_or(0, u64::from_le_bytes);
                let end = self.live_versions.end.min(first + MAX_PAGE_ITEMS as u64);
                let appraise = |version| Appraisal {
                    id: VersionId(FileId::new(1, version), 1),
                    root: self.id(version * BLOCKS_PER_VERSION),
                    size: 0,
                    is_archived: true,
                    tenure: if version < self.live_versions.start {
                        Tenure::Expired
                    } else {
                        Tenure::Kept
                    },
                };
                let next = (end < self.live_versions.end)
                    .then(|| Cursor(ByteBuf::from(end.to_le_bytes())));
                Answer::Appraisals(Page { items: (first..end).map(appraise).collect(), next })
            }
            _ => Answer::HeldBlocks(Page { items: Vec::new(), next: None }),
        })
    }

    fn list(&self, folder: String) -> impl Stream<Item = Result<(String, Time)>> {
        let (first, step) = match folder.strip_prefix(BLOCKS_PATH) {
            Some("") => (0, 1),
            inner => (
                inner.and_then(|it| u64::from_str_radix(&it[1..], 16).ok()).unwrap_or(u64::MAX),
                256,
            ),
        };
        let numbers = (first..self.live_versions.end * BLOCKS_PER_VERSION).step_by(step);
        stream::iter(numbers.map(|it| Ok((ObjectName::from(self.id(it)).to_string(), Time::ZERO))))
    }

    async fn read(&self, _: &str) -> Result<Option<Bytes>> {
        Ok(None)
    }

    async fn write(&self, _: &str, _: Bytes) -> Result<()> {
        Ok(())
    }

    async fn delete(&self, paths: &[String]) -> Result<()> {
        for name in paths.iter().filter_map(|it| ObjectName::parse(it)) {
            let version = number_of(name.id) / BLOCKS_PER_VERSION;
            ensure!(!self.live_versions.contains(&version), "it deleted the live {name}");
            self.deleted.update(|it| it + 1);
        }
        Ok(())
    }

    async fn bytes_of(&self, _: ObjectName) -> Result<Option<u64>> {
        Ok(Some(1))
    }

    async fn children(&self, id: BlockId) -> Result<Option<Vec<Child>>> {
        let child = |at| Child { id: self.id(number_of(id) + at), kind: BlockKind::Data };
        Ok(Some((1..BLOCKS_PER_VERSION).map(child).collect()))
    }

    async fn wait_for(&self, _: Vec<BlockId>) {}

    fn handle_lost(&self, _: BlockId) {}

    fn handle_progress(&self, _: &RoundReport) {}
}
