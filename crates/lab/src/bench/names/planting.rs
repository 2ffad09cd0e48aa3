//! Filling a hub far faster than a mount could. The bench stands in for the store, and gives its own
//! receipts.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_format::{BlockId, BlockKey, FileRef, ReceiptKey, Sealer, StudioSecret};
use rushes_hub_api::{HubClient, Token};
use rushes_ledger::limits::MAX_SUBMISSIONS;
use rushes_ledger::{
    Attributes, Base, Change, Content, FileId, Name, OpId, Operation, Place, Put, Submission, Time,
};
use tokio::runtime::Runtime;

use crate::Lab;
use crate::bench::hub::clients::{join_as, submit};
use crate::bench::hub::receipt_key;

const BATCHES_AT_ONCE: usize = 8;

pub struct Planter {
    hub: HubClient,
    runtime: Runtime,
    pub random: StdRng,
    receipts: ReceiptKey,
    bucket: PathBuf,
    unsent: Vec<Submission>,
}

pub fn frame_name(number: u64) -> String {
    format!("sh0420_comp_v003.{number:07}.exr")
}

/// Of a frame that can be read.
pub fn frame_bytes(folder: &str, number: u64) -> Vec<u8> {
    format!("frame {number} of {folder}").into_bytes()
}

impl Planter {
    pub fn new(lab: &Lab, seed: u64) -> Result<Self> {
        let invite = ["invite", "--role", "workstation", "--office", "farm", "--all-projects"];
        let (token, runtime): (Token, _) = (lab.administer(&invite)?.parse()?, Runtime::new()?);
        Ok(Self {
            hub: runtime.block_on(join_as(lab, token, "planter".into()))?,
            runtime,
            random: StdRng::seed_from_u64(seed),
            receipts: receipt_key(lab)?,
            bucket: lab.node("store-1")?.bucket(),
            unsent: Vec::new(),
        })
    }

    pub fn folder(&mut self, parent: FileId, name: &str) -> Result<FileId> {
        let incarnation = self.random.random();
        let (folder, name) = (FileId::new(incarnation, 0), Name::new(name)?);
        let attributes = Attributes { mode: 0o755, ..Attributes::default() };
        let change =
            Change::MakeFolder { folder, place: Place { folder: parent, name }, attributes };
        let making = submission(OpId { incarnation, sequence: 0 }, change);
        self.runtime.block_on(submit(&self.hub, vec![making])).map(|_| folder)
    }

    /// Without `readable_as`, they have no blocks.
    pub fn frames(
        &mut self,
        folder: FileId,
        numbers: RangeInclusive<u64>,
        readable_as: Option<&str>,
    ) -> Result<()> {
        let incarnation = self.random.random();
        let sealer = Sealer::new(StudioSecret(self.random.random()));
        for number in numbers {
            let file = match readable_as {
                Some(name) => self.store(&sealer, &frame_bytes(name, number))?,
                None => FileRef {
                    root: BlockId(self.random.random()),
                    key: BlockKey(self.random.random()),
                    size: self.random.random_range(1..50_000_000),
                },
            };
            let id = FileId::new(incarnation << 32 ^ number, self.random.random());
            let place = Place { folder, name: Name::new(frame_name(number))? };
            let modified_ns = self.random.random_range(1 << 60..1 << 61);
            let attributes = Attributes { mode: 0o644, modified_ns, ..Attributes::default() };
            let put = Put::new(id, Base::Nothing, place, Content::Blocks(file), attributes);
            self.unsent.push(Submission {
                receipt: Some(self.receipts.issue(file.root, 0)),
                ..submission(OpId { incarnation, sequence: number }, put.into())
            });
            if self.unsent.len() == 4 * BATCHES_AT_ONCE * MAX_SUBMISSIONS {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self) -> Result<()> {
        let unsent = std::mem::take(&mut self.unsent);
        let batches = unsent.chunks(MAX_SUBMISSIONS).map(|it| submit(&self.hub, it.to_vec()));
        let sent = stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE);
        self.runtime.block_on(sent.map_ok(drop).try_collect())
    }

    fn store(&self, sealer: &Sealer, bytes: &[u8]) -> Result<FileRef> {
        let (file, blocks) = sealer.seal_file(bytes);
        for block in blocks {
            let folder = self.bucket.join(format!("v1/blocks/{:02x}", block.id().0[0]));
            std::fs::create_dir_all(&folder)?;
            std::fs::write(folder.join(block.id().to_string()), block.bytes())
                .context("cannot put a block in the bucket")?;
        }
        Ok(file)
    }
}

fn submission(id: OpId, change: Change) -> Submission {
    Operation { id, reservation: None, made: Time::ZERO, change }.into()
}
