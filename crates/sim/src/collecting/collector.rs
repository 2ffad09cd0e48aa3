//! A store's collector. It is killed or paused at any step, and its DELETEs land however late.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{Stream, stream};
use rushes_collector::{Round, Scratch, collection};
use rushes_format::bars::{DOOMED_PATH, LISTS_PATH, ObjectName};
use rushes_format::{BlockId, Child, MachineId};
use rushes_ledger::{
    self as ledger, Answer, Keeping, MemoryTables, Query, Reply, RoundReport, RoundStep, Time,
};

use super::{HUB, World};
use crate::Bug;
use crate::executor::{Life, trace};

const PAUSE_CHANCE: f64 = 0.01;
const FAILURE_CHANCE: f64 = 0.01;

/// Starts round after round, whether or not the last has ended, as if it had crashed or been copied.
pub(super) async fn keep_running(world: Rc<World>, store: MachineId) {
    loop {
        world.pause_ms(1500..4000).await;
        let (life, collector) =
            (Life::default(), Collector { world: world.clone(), store, frozen: None.into() });
        world.keep(HUB, Keeping::AskForRound);
        world.spawn(&life, async move { drop(collector.run().await) });
        if world.fault(0.1) {
            world.pause_ms(0..200).await;
            life.end();
        }
    }
}

struct Collector {
    world: Rc<World>,
    store: MachineId,
    /// The hub as it was when the list was written, for a planted bug.
    frozen: RefCell<Option<MemoryTables>>,
}

impl Collector {
    async fn run(&self) -> Result<()> {
        let scratch = Scratch { folder: None, sort_bytes: 400, room_in: |_| u64::MAX };
        let state = collection(self).await?.expect("there is a retention");
        let report = Round::open(self, &scratch, &state).await?.run().await?;
        self.world.count(if report.problem.is_none() { "whole rounds" } else { "failed rounds" });
        Ok(())
    }

    async fn travel(&self) -> Result<()> {
        self.world.lag(PAUSE_CHANCE).await;
        ensure!(!self.world.fault(FAILURE_CHANCE), "the link has failed");
        Ok(())
    }
}

fn land(world: &World, paths: &[String]) {
    trace!(world, "the DELETE of {paths:?} lands");
    paths.iter().for_each(|path| drop(world.bucket.borrow_mut().remove(path)));
    if paths.iter().any(|path| ObjectName::parse(path).is_some()) {
        world.count("batches deleted");
        world.check_versions();
    }
    if world.has(Bug::LaterDeletesClearEarlier)
        && paths.iter().any(|it| it.starts_with(DOOMED_PATH))
    {
        world.bucket.borrow_mut().retain(|path, _| !path.starts_with(DOOMED_PATH));
    }
}

impl rushes_collector::World for Collector {
    fn nonce(&self) -> u64 {
        self.world.between(0..u64::MAX)
    }

    async fn tell_hub(&self, keeping: Keeping) -> Result<()> {
        let is_sweep = matches!(keeping, Keeping::Collect { step: RoundStep::Sweep, .. });
        self.travel().await?;
        match self.world.keep(self.store, keeping) {
            Reply::Refused(refusal) if !(is_sweep && self.world.has(Bug::RoundsStayOpen)) => {
                bail!(refusal)
            }
            _ => self.travel().await,
        }
    }

    async fn ask_hub(&self, query: Query) -> Result<Answer> {
        self.travel().await?;
        let (frozen, tables) = (self.frozen.borrow(), self.world.tables.borrow());
        Ok(ledger::query(frozen.as_ref().unwrap_or(&tables), &self.store.into(), &query)?)
    }

    fn list(&self, folder: String) -> impl Stream<Item = Result<(String, Time)>> {
        let is_forgotten = folder == DOOMED_PATH && self.world.has(Bug::ForgetUnansweredDeletes);
        stream::iter(self.world.list(&folder).into_iter().filter(move |_| !is_forgotten).map(Ok))
    }

    async fn read(&self, path: &str) -> Result<Option<Bytes>> {
        Ok(self.world.read(path))
    }

    async fn write(&self, path: &str, bytes: Bytes) -> Result<()> {
        if self.world.has(Bug::NoSecondCount) && path.starts_with(LISTS_PATH) && !bytes.is_empty() {
            self.frozen.replace(Some(self.world.tables.borrow().clone()));
        }
        self.travel().await.map(|()| self.world.write(path.into(), bytes))
    }

    async fn delete(&self, paths: &[String]) -> Result<()> {
        if self.world.fault(0.15) {
            let (world, paths) = (self.world.clone(), paths.to_vec());
            self.world.count("late deletes");
            self.world.spawn(&self.world.life, async move {
                world.lag(1.0).await;
                land(&world, &paths);
            });
            ensure!(self.world.has(Bug::HedgeDeletes), "the bucket has not answered");
        }
        self.world.lag(PAUSE_CHANCE).await;
        land(&self.world, paths);
        Ok(())
    }

    async fn bytes_of(&self, name: ObjectName) -> Result<Option<u64>> {
        Ok(self.world.read(&name.to_string()).map(|_| 1))
    }

    async fn children(&self, id: BlockId) -> Result<Option<Vec<Child>>> {
        ensure!(!self.world.fault(FAILURE_CHANCE / 10.0), "the bucket has failed");
        Ok(match self.world.names_of(id).is_empty() {
            true => self.world.has(Bug::SkipUnreadableTrees).then(Vec::new),
            false => Some(self.world.indexes.borrow()[&id].clone()),
        })
    }

    async fn wait_for(&self, _: Vec<BlockId>) {
        self.world.count("waits for an index");
        self.world.lag(PAUSE_CHANCE).await;
    }

    fn handle_lost(&self, _: BlockId) {}

    fn handle_progress(&self, _: &RoundReport) {}
}
