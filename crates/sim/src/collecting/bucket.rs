//! The bucket, and a store over it. Its list is the shipped one, and what it does by that list is
//! modelled on `store`, whose own tests cover the same steps.

use std::convert::Infallible;
use std::future::ready;

use bytes::Bytes;
use rushes_format::BlockId;
use rushes_format::bars::{Bars, ENDED_PATH, ObjectName, SPARES_PATH, ended_path};
use rushes_ledger::Time;

use super::World;
use crate::Bug;
use crate::executor::trace;

const PAUSE_CHANCE: f64 = 0.004;

impl World {
    pub(super) fn write(&self, path: String, bytes: Bytes) {
        trace!(self, "{path} is written");
        self.bucket.borrow_mut().insert(path, (bytes, self.time()));
    }

    pub(super) fn read(&self, path: &str) -> Option<Bytes> {
        self.bucket.borrow().get(path).map(|(bytes, _)| bytes.clone())
    }

    pub(super) fn list(&self, folder: &str) -> Vec<(String, Time)> {
        let bucket = self.bucket.borrow();
        let inside = bucket.range(format!("{folder}/")..format!("{folder}0"));
        inside.map(|(path, (_, written))| (path.clone(), *written)).collect()
    }

    pub(super) fn names(&self) -> Vec<ObjectName> {
        self.bucket.borrow().keys().filter_map(|path| ObjectName::parse(path)).collect()
    }

    pub(super) fn names_of(&self, id: BlockId) -> Vec<ObjectName> {
        let plain = Some(ObjectName::from(id)).filter(|it| self.read(&it.to_string()).is_some());
        let spares = self.list(&format!("{SPARES_PATH}/{id}"));
        spares.iter().filter_map(|(path, _)| ObjectName::parse(path)).chain(plain).collect()
    }
}

pub(super) struct Store<'a> {
    world: &'a World,
    bars: Bars,
}

impl<'a> Store<'a> {
    pub async fn start(world: &'a World) -> Self {
        let ended = Vec::from_iter(world.list(ENDED_PATH).into_iter().map(|(path, _)| path));
        let Ok(bars) =
            Bars::load(&ended, |path| ready(Ok::<_, Infallible>(world.read(&path)))).await;
        Self { world, bars }
    }

    /// Stores those of `ids` that are `offered`, and says whether it has them all.
    pub async fn vouch(&mut self, ids: &[BlockId], offered: &[BlockId]) -> bool {
        let world = self.world;
        loop {
            let mut has_all = true;
            for id in ids {
                has_all &= self.secure(*id, offered.contains(id)).await;
            }
            world.lag(PAUSE_CHANCE).await;
            if world.read(&ended_path(self.bars.number)).is_none() {
                return has_all;
            }
            world.count("stores found out of date");
            *self = Self::start(world).await;
            if world.has(Bug::StaleStoresAnswer) {
                return has_all;
            }
        }
    }

    async fn secure(&self, id: BlockId, is_offered: bool) -> bool {
        let (world, bars, names) = (self.world, &self.bars, self.world.names_of(id));
        if names.iter().any(|name| !bars.bars(*name) || world.has(Bug::BarredNamesCount)) {
            return true;
        }
        let spare = if bars.bars(id.into()) { bars.number } else { 0 };
        if names.is_empty() && !is_offered || spare > 0 && world.has(Bug::NoSpareNames) {
            return false;
        }
        if spare > 0 {
            world.count("spare copies");
        }
        world.lag(PAUSE_CHANCE).await;
        world.write(ObjectName { id, spare }.to_string(), Bytes::new());
        true
    }
}
