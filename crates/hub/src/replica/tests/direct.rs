//! Compares the layered state with applying each entry straight to redb, syncing every few seconds.

use std::ops::ControlFlow;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use redb::{Database, Durability, ReadableTable, TableDefinition};
use rushes_format::{MachineId, codec};
use rushes_ledger::*;

use super::fixture::make_folder;
use crate::replica::types::{Batch, Entry as LogEntry, LogId, Vote};
use crate::replica::{Arc, Duration, Instant, State};

const FOLDERS: u64 = 5000;
const SAVES_PER_ENTRY: u64 = 50;
const ENTRIES: u64 = 20_000;

struct Direct<'a>(redb::Table<'a, &'static [u8], &'static [u8]>);

impl Tables for Direct<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).unwrap().map(|row| row.value().to_vec())
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        let mut rows = self.0.range(from..to).unwrap().map(Result::unwrap);
        let _ = rows.try_for_each(|(key, row)| visit(key.value(), row.value()));
    }
}

impl TablesMut for Direct<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.insert(key, value).unwrap();
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.remove(key).unwrap();
    }
}

fn measure(name: &str, path: &Path, mut apply: impl FnMut(u64, Vec<bytes::Bytes>)) {
    let encode = |commands: Vec<Command>| commands.iter().map(|it| codec::encode(it).into()).collect();
    let founder = Applicant { id: MachineId(1), name: "hub-1".into(), address: None, public_key: vec![1].into() };
    let folders = (1..=FOLDERS).map(|folder| make_folder(MachineId(1), folder));
    apply(0, encode([Command::Found(founder)].into_iter().chain(folders).collect()));
    let (mut random, mut times) = (StdRng::seed_from_u64(1), Vec::new());
    for index in 1..=ENTRIES {
        let saves = (0..SAVES_PER_ENTRY).map(|save| {
            let (folder, sequence) = (random.random_range(1..=FOLDERS), index * SAVES_PER_ENTRY + save);
            let place = Place { folder: FileId::new(1, folder), name: Name::new(format!("shot.{sequence:07}.exr")).unwrap() };
            let save = Save::new(FileId::new(folder + 1, sequence), None, place, Content::Empty, Attributes::default());
            let operation = Operation { id: OpId { incarnation: folder + 1, sequence }, reservation: None, change: save.into() };
            Command::Submit { actor: MachineId(1).into(), submissions: vec![operation.into()] }
        });
        let (commands, started) = (encode(saves.collect()), Instant::now());
        apply(index, commands);
        times.push(started.elapsed());
    }
    times.sort();
    let rate = (ENTRIES * SAVES_PER_ENTRY) as f64 / times.iter().sum::<Duration>().as_secs_f64();
    let [p50, p99, max] = [times.len() / 2, times.len() * 99 / 100, times.len() - 1].map(|at| times[at]);
    let mib = std::fs::metadata(path).unwrap().len() >> 20;
    println!("{name}: {rate:.0} saves/s, an entry p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}, {mib} MiB");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn layered_against_direct() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("layered");
    let state = Arc::new(State::open(&path).unwrap());
    tokio::spawn(state.clone().flush_continually());
    measure("layered", &path, |index, commands| {
        let payload = openraft::EntryPayload::Normal(Batch { time_ms: index, commands });
        state.apply(vec![LogEntry { log_id: LogId::new(Vote::new(1, 1).leader_id, index), payload }]).unwrap();
    });
    state.flushed_now().await.unwrap();

    let path = dir.path().join("direct");
    let database = Database::builder().set_cache_size(512 << 20).create(&path).unwrap();
    let mut synced = Instant::now();
    measure("direct", &path, |index, commands| {
        let commands: Vec<Command> = commands.iter().map(|it| codec::decode(it).unwrap()).collect();
        let mut transaction = database.begin_write().unwrap();
        if synced.elapsed() < Duration::from_secs(5) {
            transaction.set_durability(Durability::None).unwrap();
        } else {
            transaction.set_quick_repair(true);
            synced = Instant::now();
        }
        let mut tables = Direct(transaction.open_table(TableDefinition::new("rows")).unwrap());
        apply(&mut tables, index, Time(index), &commands);
        drop(tables);
        transaction.commit().unwrap();
    });
}
