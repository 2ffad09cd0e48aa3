//! The link to the hub, and the news that it brings.

use std::collections::BTreeMap;

use rushes_ledger::{self as ledger, Hold, News, Position, Reservation, ReservationId, User};

use crate::{Drive, Invalidation, Now, Task};

impl Drive {
    /// The feed is flowing. It is `resumed` if it goes on where it stopped, with the same folders
    /// watched. If not, nothing is watched, and `handle_rights`, `handle_reservations` and the
    /// notices after `last_notice` should follow.
    pub fn handle_online(&mut self, now: Now, resumed: bool) {
        self.online = true;
        // The bucket may have gone back together with the hub, which then cannot know.
        self.queue.uploads.void_all();
        if resumed {
            self.refresh_used_folders();
        } else {
            self.listings.floor = self.standing.position.index;
            self.has_missed_notices = true;
            self.tell_trees_of_all();
            self.locks.feed_index = 0;
            self.locks.ahead_of_feed.clear();
            self.distrust_folders();
            self.doubt_snapshots();
            self.queue.retry_held(|_| true);
        }
        self.salvage.is_forgotten = false;
        self.doubt_empty_names();
        self.report_loss(now);
        self.ask_for_cut_off_folders();
        self.resume_search();
        self.renew_locks(now);
        self.ask_for_owed_locks(now);
        self.begin_return();
    }

    pub fn handle_offline(&mut self, now: Now) {
        if std::mem::take(&mut self.online) {
            self.go_adrift();
        }
        self.tell_trees_of_all();
        self.locks.ahead_of_feed.clear();
        self.tell_of_owed_listings(now);
        self.abandon_listings();
        self.return_to_standbys(now);
        self.drop_requests(now);
    }

    /// The hub has long been unable to commit, or can again. Meanwhile whatever needs a commit is as
    /// offline, but locks and lock files are still the hub's to give.
    pub fn handle_stall(&mut self, now: Now, is_stalled: bool) {
        self.is_stalled = is_stalled;
        if is_stalled {
            self.drop_requests(now);
        }
    }

    pub fn can_commit(&self) -> bool {
        self.online && !self.is_stalled
    }

    /// All of one position's news, in the feed's order.
    pub fn handle_news(
        &mut self,
        now: Now,
        position: Position,
        news: impl IntoIterator<Item = News>,
    ) {
        let (mut updates, mut turns) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for item in news {
            match item {
                News::File(update) if position.index >= self.listings.floor => updates.push(update),
                News::Turn(number, update) if position.index >= self.listings.floor => {
                    turns.entry(number).or_default().push(update)
                }
                News::Reserved(reservation) => self.note_reservation(now, *reservation, position),
                News::ReservationEnded(ended) => self.end_reservation(now, ended.id, position),
                News::Unlocked(file) if self.mirror.entries.contains_key(&file) => {
                    let shown = self.place_of(file).and_then(|it| self.shown_at(&it.spot()));
                    let unlocked = Invalidation::Unlocked(shown.map_or(file.into(), |it| it.node));
                    self.tasks.push_back(Task::Invalidate(unlocked));
                }
                News::Snapshots => self.doubt_snapshots(),
                News::Quota(project, Some(quota)) => _ = self.quotas.insert(project, quota),
                News::Quota(project, None) => _ = self.quotas.remove(&project),
                // A query may have brought them early, ahead of listings that were made without them.
                News::Rights(user) => self.take_rights(user),
                // It would move `last_notice` past those that were missed, and it comes again with them.
                News::Notice(notice) if !self.has_missed_notices => self.handle_notice(*notice),
                _ => {}
            }
        }
        self.locks.note_feed(position.index);
        self.reach(position);
        self.note_refilled_names(&updates);
        self.tell_turns(position.index, turns.values().chain(turns.is_empty().then_some(&updates)));
        self.show_updates(now, position.index, updates);
        self.end_turns(position.index);
    }

    /// Every active reservation that this user may see, as of `position`.
    pub fn handle_reservations(&mut self, now: Now, position: Position, all: Vec<Reservation>) {
        for reservation in all {
            self.note_reservation(now, reservation, position);
        }
        for id in self.reservations.unconfirmed(position.index) {
            self.end_reservation(now, id, position);
        }
    }

    pub fn handle_rights(&mut self, user: User) {
        if self.standing.rights.as_ref() != Some(&user) {
            self.take_rights(user);
        }
    }

    fn take_rights(&mut self, user: User) {
        let previous = self.standing.rights.replace(user);
        self.review_withheld();
        self.record_standing();
        self.doubt_snapshots();
        self.reservations.forget_ends();
        self.queue.retry_held(|hold| *hold == Hold::Forbidden);
        if previous.is_some() && self.online {
            self.distrust_folders();
        }
    }

    /// The hub has no notice after [`Self::last_notice`].
    pub fn handle_end_of_notices(&mut self) {
        self.has_missed_notices = false;
    }

    pub fn handle_notice(&mut self, notice: ledger::Notice) {
        if notice.number > self.standing.last_notice {
            self.standing.last_notice = notice.number;
            if self.salvage.is_new_notice(&notice) {
                self.announce_hubs(notice);
            }
        }
    }

    pub fn last_notice(&self) -> u64 {
        self.standing.last_notice
    }

    pub(super) fn note_reservation(&mut self, now: Now, reservation: Reservation, at: Position) {
        if reservation.holder.machine == self.machine {
            // The hub repeats a grant to its holder at any later position, even after the end.
            if self.reservations.has_ended(reservation.id) {
                return;
            }
            self.next_warning_check = Some(now.steady);
        }
        self.reservations.grant(reservation, at.index);
    }

    pub(crate) fn end_reservation(&mut self, now: Now, id: ReservationId, at: Position) {
        let was_given_back = self.reservations.releasing.contains(&id);
        if let Some(ended) = self.reservations.end(id, at.index)
            && ended.holder.machine == self.machine
            && !was_given_back
        {
            let text = "is no longer reserved: files that are still open will save as conflicts";
            self.tell(now, ended.path, text);
        }
        self.queue.retry_held(|hold| matches!(hold, Hold::Reserved(by) if by.id == id));
    }
}
