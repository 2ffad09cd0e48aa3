//! When to look for watches, and what follows from each look.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rushes_drive::ShownChange;
use tokio::time::{Instant, sleep, timeout_at};

use super::watches::Watches;
use crate::kernel_waits;
use crate::volume::Volume;

/// Looks that find no new watch take one part in this many of a core: while changes wait, and otherwise.
const BUSY_DIVISOR: u32 = 200;
const IDLE_DIVISOR: u32 = 2000;
/// The share of this much time can be saved up, so that a new watcher's first event is prompt.
const MAX_CREDIT: Duration = Duration::from_secs(30);
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_BUSY_PAUSE: Duration = Duration::from_secs(5);
const MIN_IDLE_PAUSE: Duration = Duration::from_secs(1);
const MAX_IDLE_PAUSE: Duration = Duration::from_secs(60);
/// By then, a program that was only passing through has had the folder listed.
const FIRST_GUESS: Duration = Duration::from_millis(50);
/// A watcher of a whole tree gets this long to add a folder that it has heard of.
const ADOPTION_TIME: Duration = Duration::from_secs(2);

pub(super) async fn run(volume: Arc<Volume>) -> Option<()> {
    let (device, echoes) = ((*volume.device.get()?)?, &volume.echoes);
    let (mut watches, mut numbers) = (Watches::default(), BTreeSet::new());
    let mut last_sambas = <[BTreeSet<u64>; 2]>::default();
    let (mut last_began, mut paid_at) = (SystemTime::now(), Instant::now());
    // Watches may have outlasted an earlier process.
    let mut pace = Pace { last_look: paid_at, may_guess_at: paid_at, idle_pause: Duration::ZERO };
    loop {
        pace.wait(&volume).await;
        let began = (SystemTime::now(), Instant::now());
        let earlier = echoes.queues.lock().doubtful.take();
        let look = kernel_waits::PROCESSES
            .run(move || (watches.find(device), watches.of_samba(), watches));
        let (found, cost, sambas);
        ((found, cost), sambas, watches) = look.await.ok()?;
        if sambas != last_sambas {
            let [all, tops] = sambas.each_ref().map(|numbers| {
                volume.inodes.lock().shown_as(numbers).into_iter().map(|it| it.0).collect()
            });
            let queues = &mut *echoes.queues.lock();
            (queues.sambas, queues.tops) = (all, tops);
            last_sambas = sambas;
        }
        let news = (found != numbers).then(|| tell_drive(&volume, &found, last_began));
        let was_in_vain = found.is_subset(&numbers);
        (numbers, last_began) = (found, began.0);
        volume.workstation.with_drive(|drive, _| {
            let queues = &mut *echoes.queues.lock();
            let mut due = Vec::new();
            if let Some(news) = news {
                (queues.watched, due) = news;
            }
            queues.made.retain(|_, made| began.1 < *made + ADOPTION_TIME);
            // A watch that is older than one of the later changes may be newer than this look.
            let later = queues.doubtful.take().into_iter().map(|it| (it, true));
            for (change, is_later) in earlier.into_iter().map(|it| (it, false)).chain(later) {
                if queues.is_watched(drive, &change) {
                    due.push(change);
                } else if is_later || queues.made.contains_key(&change.at.0) {
                    queues.doubtful.push(change);
                }
            }
            queues.due.put_first(due);
        });
        echoes.has_due.notify_one();

        let ended = Instant::now();
        paid_at = paid_at.max(ended) + cost * if was_in_vain { BUSY_DIVISOR } else { 0 };
        paid_at = paid_at.min(ended + MAX_CREDIT + MAX_BUSY_PAUSE);
        sleep(MIN_PAUSE.max(paid_at - (ended + MAX_CREDIT))).await;
        pace = Pace {
            last_look: ended,
            // Guesses leave half of the credit for changes.
            may_guess_at: ended + (paid_at - (ended + MAX_CREDIT / 2)),
            idle_pause: (cost * IDLE_DIVISOR).clamp(MIN_IDLE_PAUSE, MAX_IDLE_PAUSE),
        };
    }
}

struct Pace {
    last_look: Instant,
    may_guess_at: Instant,
    idle_pause: Duration,
}

impl Pace {
    async fn wait(&self, volume: &Volume) {
        while let due = self.next_look(volume)
            && due > Instant::now()
        {
            timeout_at(due, volume.echoes.has_doubt.notified()).await.ok();
        }
    }

    /// A watch on a folder that is not followed shows in no other way. It is likeliest just after the
    /// kernel has met that folder, so looks then come at doubling intervals.
    fn next_look(&self, volume: &Volume) -> Instant {
        let queues = &volume.echoes.queues;
        if !queues.lock().doubtful.is_empty() {
            return self.last_look;
        }
        volume.workstation.with_drive(|drive, _| {
            queues.lock().unfollowed.retain(|(folder, _)| !drive.is_followed(*folder));
        });
        let queues = queues.lock();
        let after = |met: Instant| met + FIRST_GUESS.max(2 * (self.last_look - met));
        let guesses = queues.unfollowed.iter().map(|it| after(it.1).max(self.may_guess_at));
        let unadopted = queues.made.iter().filter(|(it, _)| !queues.watched.contains(it));
        let all = guesses.chain(unadopted.map(|(_, made)| after(*made)));
        all.fold(self.last_look + self.idle_pause, Instant::min)
    }
}

/// Returns the nodes that those inodes show, and what new watchers have missed.
fn tell_drive(
    volume: &Volume,
    numbers: &BTreeSet<u64>,
    last_look: SystemTime,
) -> (HashSet<rushes_drive::NodeId>, Vec<ShownChange>) {
    volume.wake_watched(numbers);
    let met = volume.inodes.lock().shown_as(numbers);
    let made = volume.echoes.queues.lock().made.clone();
    let all = BTreeMap::from_iter(met.into_iter().map(|(node, met)| {
        let since = met.max(last_look).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        // All that is in a new folder is news.
        (node, if made.contains_key(&node) { 0 } else { since.as_nanos() as i64 })
    }));
    let missed = volume.workstation.with_drive(|drive, now| drive.set_watched(now, &all));
    (all.into_keys().collect(), missed)
}
