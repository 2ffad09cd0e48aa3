//! Caches that are full before a lab's machines first start, as a real office's always are.
//!
//! Each block has three copies, where the office would have put them, and was last used two months
//! ago. It matches its id, so it can be checked, served and repaired, but it is nearly all a hole,
//! and takes one page of disk. Blocks are written as the first release laid its cache out, which
//! every build opens.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use rushes_format::{BlockId, DiskId, MachineId};
use rushes_hub_api::Enrolment;
use rushes_office::{Member, Roster, Slot};

use super::{Lab, Node, State};
use crate::parallel;
use crate::units::KIB;

pub const BLOCK_BYTES: u64 = 768 * KIB;
const AGE_DAYS: u64 = 60;
/// Of the office's last, second and third copies.
const CLASSES: [char; 3] = ['l', 's', 't'];
/// In the lab's folder, with an id on each line.
const LIST: &str = "aged-blocks";

impl Lab {
    /// The ids of the blocks that the caches were filled with.
    pub fn aged_blocks(&self) -> Result<HashSet<String>> {
        if !self.state()?.spec.full_caches {
            return Ok(HashSet::new());
        }
        Ok(fs::read_to_string(self.dir.join(LIST))?.lines().map(str::to_owned).collect())
    }

    /// The machines must have enrolled, and never have run.
    pub(super) fn fill_caches(&self, state: &State) -> Result<()> {
        let mut blocks = blocks_from(0);
        let mut list = String::new();
        for office in &state.offices {
            let nodes = state.nodes.iter().filter(|it| it.office.as_ref() == Some(&office.name));
            let with_id = |node| anyhow::Ok((machine_id(node)?, node));
            let nodes: BTreeMap<_, _> = nodes.map(with_id).collect::<Result<_>>()?;
            let blocks = blocks.by_ref().inspect(|(_, id)| list += &format!("{id}\n"));
            let count = (state.spec.cache_bytes / BLOCK_BYTES) as usize;
            let shares = share_out(nodes.keys().copied().collect(), count, blocks);
            parallel::each(&shares, |(machine, blocks)| {
                let node = nodes[machine];
                plant(&node.data, blocks)
                    .with_context(|| format!("cannot fill {}'s cache", node.name))
            })?;
        }
        Ok(fs::write(self.dir.join(LIST), list)?)
    }
}

/// For a machine that cannot know the rest of its office. No other has these blocks.
pub fn fill_alone(data: &Path, name: &str, cache_bytes: u64) -> Result<()> {
    let blocks = blocks_from(xxhash_rust::xxh3::xxh3_64(name.as_bytes()) / 2);
    let copies = blocks.zip(CLASSES.into_iter().cycle()).take((cache_bytes / BLOCK_BYTES) as usize);
    plant(data, &Vec::from_iter(copies))
}

fn blocks_from(first: u64) -> impl Iterator<Item = Block> {
    let mut hole = blake3::Hasher::new();
    hole.update(&vec![0; BLOCK_BYTES as usize - size_of::<u64>()]);
    (first..).map(move |number| {
        (number, BlockId(hole.clone().update(&number.to_le_bytes()).finalize().into()))
    })
}

fn machine_id(node: &Node) -> Result<MachineId> {
    Ok(Enrolment::load(&node.data)?.member.id)
}

/// The number that it ends with, and its id.
type Block = (u64, BlockId);
/// With the letter of its class.
type Copy = (Block, char);

/// Gives each block to the best-ranked machines with room, until each has `count`.
fn share_out(
    machines: Vec<MachineId>,
    count: usize,
    mut blocks: impl Iterator<Item = Block>,
) -> Vec<(MachineId, Vec<Copy>)> {
    let member = |&id: &MachineId| Member {
        id,
        address: ([127, 0, 0, 1], 0).into(),
        weight: 1,
        disk: DiskId(id.0),
        generation: 0,
        is_slow: false,
        switch: None,
    };
    let roster = Roster::new(machines.iter().map(member).collect());
    let mut filling = BTreeMap::from_iter(machines.into_iter().map(|it| (it, Vec::new())));
    let mut full = Vec::new();
    while count > 0
        && !filling.is_empty()
        && let Some(block) = blocks.next()
    {
        let mut holders = Vec::new();
        let ranked = roster.ranked(Slot::of(block.1)).map(|member| &member.id);
        for machine in ranked.chain(filling.keys().take(CLASSES.len())) {
            if filling.contains_key(machine) && !holders.contains(machine) {
                holders.push(*machine);
            }
        }
        for (machine, class) in holders.into_iter().zip(CLASSES) {
            let share = filling.entry(machine).or_default();
            share.push((block, class));
            if share.len() == count {
                full.extend(filling.remove_entry(&machine));
            }
        }
    }
    full
}

fn plant(data: &Path, copies: &[Copy]) -> Result<()> {
    let day = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() / (24 * 60 * 60) - AGE_DAYS;
    let shelves = Vec::from_iter((0..16).map(|it| data.join(format!("cache/blocks/{it:x}"))));
    shelves.iter().try_for_each(fs::create_dir_all)?;
    for ((number, id), class) in copies {
        let name = format!("{id}.{BLOCK_BYTES}.{class}.{day}");
        let path = shelves[usize::from(id.0[0] >> 4)].join(name);
        let end = number.to_le_bytes();
        File::create(path)?.write_all_at(&end, BLOCK_BYTES - end.len() as u64)?;
    }
    Ok(())
}
