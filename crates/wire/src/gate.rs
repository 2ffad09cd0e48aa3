//! A semaphore that admits in an [`Order`], and lets those who wait become due sooner.

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::{Due, Order};

/// What each admission counts as, since a block's size is unknown until it has been fetched.
const USUAL_BLOCK_BYTES: u64 = 1 << 20;

pub struct Gate(Mutex<State>);

struct State {
    order: Order<oneshot::Sender<()>>,
    room: usize,
    admitted_count: usize,
}

/// Room behind a [`Gate`], or a place in its queue, until it is dropped.
pub struct Pass<'a> {
    gate: &'a Gate,
    place: crate::Place,
}

impl Gate {
    pub fn new(room: usize) -> Self {
        Self(Mutex::new(State { order: Order::default(), room, admitted_count: 0 }))
    }

    /// Those who have been admitted stay.
    pub fn resize(&self, room_for: impl FnOnce(usize) -> usize) {
        let mut state = self.0.lock();
        state.room = room_for(state.room);
        state.admit();
    }

    /// `None` if `urgency` has come to what `needs_no_pass`.
    pub async fn enter(
        &self,
        urgency: &mut watch::Receiver<Due>,
        needs_no_pass: impl Fn(Due) -> bool,
    ) -> Option<Pass<'_>> {
        let due = Some(*urgency.borrow_and_update()).filter(|due| !needs_no_pass(*due))?;
        let (admit, mut admitted) = oneshot::channel();
        let mut pass = {
            let mut state = self.0.lock();
            let place = state.order.place(due);
            state.order.insert(place, admit);
            state.admit();
            Pass { gate: self, place }
        };
        loop {
            tokio::select! {
                biased;
                _ = &mut admitted => return Some(pass),
                Ok(()) = urgency.changed() => {
                    let due = *urgency.borrow_and_update();
                    pass.hasten(Some(due).filter(|due| !needs_no_pass(*due))?);
                }
            }
        }
    }
}

impl State {
    fn admit(&mut self) {
        while self.admitted_count < self.room {
            let Some(place) = self.order.iter().next().map(|(place, _)| place) else { return };
            self.admitted_count += 1;
            self.order.handle_moved(place, USUAL_BLOCK_BYTES);
            // One that has just stopped waiting gives the room back as its pass is dropped.
            self.order.remove(place).map(|admit| admit.send(()));
        }
    }
}

impl Pass<'_> {
    fn hasten(&mut self, due: Due) {
        let order = &mut self.gate.0.lock().order;
        if let Some(admit) = order.remove(self.place) {
            self.place = order.hastened(self.place, due);
            order.insert(self.place, admit);
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.gate.0.lock();
        if state.order.remove(self.place).is_none() {
            state.admitted_count -= 1;
            state.admit();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_soonest_enters_next_and_one_who_gives_up_keeps_no_room() {
        let gate = &Gate::new(1);
        let enter = |due| {
            let (hasten, mut urgency) = watch::channel(due);
            let mut entering =
                Box::pin(async move { gate.enter(&mut urgency, |due| due == Due::NOW).await });
            ((&mut entering).now_or_never(), entering, hasten)
        };
        let (first, ..) = enter(Due::Warming);
        let (_, mut save, _keep) = enter(Due::Save);
        let (_, mut repair, hasten) = enter(Due::Repair);
        assert!(matches!(enter(Due::NOW).0, Some(None)));
        hasten.send(Due::NEXT).unwrap();
        assert!((&mut repair).now_or_never().is_none());
        drop(first);
        assert!((&mut save).now_or_never().is_none());
        drop(repair);
        assert!(save.now_or_never().flatten().is_some());
    }
}
