//! What the person at this workstation is told. Programs show only an errno, so reasons go here.

use std::time::Duration;

use rushes_ledger::{DrivePath, Reservation};

use crate::state::table::Table;
use crate::{Drive, Notice, Now, Task};

const MAX_NOTICES: usize = 100;
/// One `rm -r` can be refused thousands of times, and the desktop should show that once.
const REFUSAL_POPUP_INTERVAL: Duration = Duration::from_secs(10);
/// Or a quarter of the term, if that is less.
const WARNING_BEFORE_END: Duration = Duration::from_secs(15 * 60);
/// The wall clock can jump, and a machine can sleep, so no timer is set further ahead than this.
const WARNING_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Notices {
    pub recent: Table<b'n', u64, Notice>,
    next_refusal_popup: Duration,
}

impl Notices {
    fn add(&mut self, notice: Notice) {
        let last = self.recent.last_key_value();
        let number = last.map_or(0, |(number, last)| {
            let is_repeat = (&last.path, &last.text) == (&notice.path, &notice.text);
            if is_repeat { *number } else { number + 1 }
        });
        self.recent.insert(number, notice);
        if let Some(oldest) = number.checked_sub(MAX_NOTICES as u64) {
            self.recent.remove(&oldest);
        }
    }
}

impl Drive {
    pub(crate) fn tell(&mut self, now: Now, path: DrivePath, text: impl Into<String>) {
        self.announce(Notice { time: now.wall(), path, text: text.into() });
    }

    pub(crate) fn announce(&mut self, notice: Notice) {
        self.tasks.push_back(Task::Notify(notice.clone()));
        self.notices.add(notice);
    }

    pub(crate) fn tell_refusal(&mut self, now: Now, path: DrivePath, reason: &str) {
        let notice = Notice { time: now.wall(), path, text: format!("was not changed: {reason}") };
        if now.steady < self.notices.next_refusal_popup {
            return self.notices.add(notice);
        }
        self.notices.next_refusal_popup = now.steady + REFUSAL_POPUP_INTERVAL;
        self.announce(notice);
    }

    pub(crate) fn own_reservations(&self) -> impl Iterator<Item = &Reservation> {
        self.reservations.active.values().filter(|it| it.holder.machine == self.machine)
    }

    /// This is all that a workstation's clock decides about a reservation.
    pub(crate) fn warn_of_ending_reservations(&mut self, now: Now) {
        self.next_warning_check = None;
        let unwarned =
            self.own_reservations().filter(|it| !self.reservations.warned.contains(&it.id));
        for reservation in unwarned.cloned().collect::<Vec<_>>() {
            let margin = WARNING_BEFORE_END.min(reservation.until.since(reservation.granted) / 4);
            let wait = reservation.until.since(now.wall()).saturating_sub(margin);
            if wait.is_zero() {
                self.reservations.warned.insert(reservation.id);
                let text = format!(
                    "is reserved only until {}; extend that with `rushes reserve`, or saves that \
                     arrive later will become conflicts",
                    reservation.until
                );
                self.tell(now, reservation.path, text);
            } else {
                let time = now.steady + wait.min(WARNING_CHECK_INTERVAL);
                self.next_warning_check =
                    Some(self.next_warning_check.map_or(time, |it| it.min(time)));
            }
        }
    }
}
