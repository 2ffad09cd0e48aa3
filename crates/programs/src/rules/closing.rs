//! When a writer's changes become a save.
//!
//! A flush comes with every `close` of every duplicate, and the release only after the last `close`
//! has returned. So a process's last flush makes a durable mark, which is shown here and which
//! recovery sends. The mark goes out at `fsync`, at its writer's release, or as soon as another
//! writer changes the draft.

use std::time::Duration;

use rushes_ledger::{Purpose, Seen};

use crate::state::writers::DoubtfulClose;
use crate::{
    Caller, Draft, DraftId, Emptied, Ending, Flush, HandleId, Hold, Judge, Now, Occasion, Part,
};

/// How long readers wait for a release that may follow a flush.
const RELEASE_WAIT: Duration = Duration::from_millis(25);
/// And for one that may follow stores through a mapping, which only `munmap` and `msync` hurry.
const UNMAP_WAIT: Duration = Duration::from_millis(500);
/// Stores that go on for longer than this are not those of a `munmap`.
const MAX_UNMAP_TIME: Duration = Duration::from_secs(20);

/// What a `close` comes to.
pub struct Close {
    pub draft: DraftId,
    pub cut_short_by: Option<&'static str>,
    pub is_save: bool,
}

impl Judge {
    /// `None` if nothing comes of it.
    pub fn note_close(&mut self, now: Now, by: HandleId, flush: Flush) -> Option<Close> {
        let is_shell = self.settings().is_shell(&self.drafts().handles.get(&by)?.opener.program);
        let is_ephemeral = self.settings().is_ephemeral;
        let handle = self.drafts_mut().handles.get_mut(&by)?;
        let (id, mut cut_short_by) = (handle.draft, None);
        let is_opener = flush.process == handle.opener.process;
        // An opener that is no shell, and has closed its own copy, has handed the file over. A shell's
        // is saved at the release, unless the disk may be gone by then.
        let is_heir = handle.is_closed
            && (!is_shell || is_ephemeral)
            && handle.may_have_changes_of(flush.process);
        let is_alive = flush.ending == Ending::None;
        match flush.hold {
            _ if !is_alive => {
                cut_short_by = handle.note_death(&flush, is_shell).then_some(match flush.ending {
                    Ending::Disconnected => "its client's connection was lost",
                    _ => "its program was killed",
                });
            }
            Hold::Descriptor => return None,
            Hold::Mapping => {
                handle.is_mapped = true;
                // Its stores are still to come.
                if !handle.unsaved.has_data {
                    return None;
                }
            }
            Hold::Parent(parent) => {
                handle.note_left(flush.process);
                handle.note_script(parent);
                return None;
            }
            Hold::Nothing | Hold::Child | Hold::Provisional | Hold::Doubtful | Hold::Unknown => {
                let doubted = handle
                    .doubtful_close
                    .take_if(|it| it.process == flush.process && flush.hold != Hold::Doubtful);
                handle.note_left(flush.process);
                if doubted.is_some()
                    && flush.hold == Hold::Nothing
                    && let Some(mark) =
                        self.drafts_mut().all.edit(&id).and_then(|it| it.mark.as_mut())
                {
                    mark.is_doubtful = false;
                }
            }
        }
        let handle = &self.drafts().handles[&by];
        let (unsaved, draft) = (&handle.unsaved, &self.drafts().all[&id]);
        unsaved.change?;
        // A descriptor that may have a duplicate proves nothing by being closed unwritten.
        let has_emptied = unsaved.has_only_emptied()
            && matches!(flush.hold, Hold::Nothing | Hold::Child | Hold::Provisional);
        // A new empty file gives way to any content, so it can be saved in doubt.
        let is_awaited_blank = self.settings().closes_wait
            && match flush.hold {
                Hold::Nothing => draft.is_new() || has_emptied,
                Hold::Doubtful | Hold::Provisional | Hold::Unknown => draft.is_new() && is_alive,
                _ => false,
            };
        let is_save = match unsaved.is_cut_short() || draft.is_detached() {
            true => is_opener && is_alive,
            false => {
                (unsaved.is_written
                    || is_awaited_blank
                    || (has_emptied && !draft.live.claims_frame))
                    && (is_opener || is_heir)
            }
        };
        if is_save {
            let is_alone =
                draft.mark.is_none() && draft.live.ground.is_none() && handle.aside.is_none();
            let is_doubtful = matches!(flush.hold, Hold::Doubtful | Hold::Provisional)
                && unsaved.is_replacing
                && is_alone;
            let doubtful_close = (is_doubtful && !unsaved.is_cut_short()).then(|| DoubtfulClose {
                process: flush.process,
                unsaved: unsaved.clone(),
                grown_from: draft.live.grown_from,
            });
            let handle = self.drafts_mut().handles.get_mut(&by)?;
            handle.doubtful_close = doubtful_close;
            handle.is_left_to_child = has_emptied && flush.hold == Hold::Child;
            return Some(Close { draft: id, cut_short_by, is_save });
        }
        // Those who share a draft must not be shown a half that is about to be withdrawn.
        let is_awaited = !unsaved.is_cut_short() || draft.live.handles.len() > 1;
        if handle.is_closed && is_awaited {
            self.keep_readers_waiting(id, now.steady + RELEASE_WAIT);
        }
        Some(Close { draft: id, cut_short_by, is_save })
    }

    /// The bytes that save what a writer has done, and nobody's unfinished replacement.
    pub fn parts_to_save(
        &self,
        by: HandleId,
        occasion: Occasion,
    ) -> (Occasion, [Option<(Part, DraftId)>; 3]) {
        let handle = &self.drafts().handles[&by];
        let (id, unsaved, draft) =
            (handle.draft, &handle.unsaved, &self.drafts().all[&handle.draft]);
        let is_crossed = self.drafts().replacers(id).any(|it| it != by);
        let ground = draft.live.ground.as_ref();
        let of_ground = ground.filter(|it| it.change.is_some()).map(|it| (Part::Ground, it.bytes));
        let whole = Some((Part::Whole, id));
        if unsaved.is_cut_short() {
            let is_news = unsaved.is_written && unsaved.kept < unsaved.change;
            let is_alone = draft.live.handles.len() == 1 && handle.aside.is_none();
            let own = if is_alone { whole } else { Some((Part::Own, handle.aside.unwrap_or(id))) };
            (Occasion::Unfinished, [own.filter(|_| is_news && draft.has_history()), None, None])
        } else if draft.is_detached() || draft.live.is_spoilt {
            let is_news = draft.dirty && draft.live.written && !draft.live.is_spoilt;
            (Occasion::Unfinished, [whole.filter(|_| is_news && draft.has_history()), None, None])
        } else if self.is_in_others_transaction(by) {
            (occasion, [None; 3])
        } else if let Some(aside) = handle.aside {
            (Occasion::Send, [of_ground, Some((Part::Own, aside)), whole.filter(|_| !is_crossed)])
        } else if is_crossed
            && !unsaved.is_replacing
            && (ground.is_some() || unsaved.change.is_none())
        {
            (Occasion::Send, [of_ground, None, None])
        } else {
            let wiped = of_ground.filter(|_| ground.is_some_and(|it| it.is_wiped));
            (occasion, [wiped, whole.filter(|_| draft.dirty || unsaved.kept.is_some()), None])
        }
    }

    /// With no journal, nothing can take half a transaction out of a database. So a connection that
    /// has written nothing leaves the save to the one that has.
    fn is_in_others_transaction(&self, by: HandleId) -> bool {
        let (drafts, own) = (self.drafts(), &self.drafts().handles[&by]);
        let draft = &drafts.all[&own.draft];
        let has_changed = |it: &HandleId| drafts.handles[it].unsaved.change.is_some();
        draft.may_hold_commits && !has_changed(&by) && draft.live.handles.iter().any(has_changed)
    }

    /// `authors` have made the mark `saved` of that draft.
    pub fn note_authors(
        &mut self,
        now: Now,
        id: DraftId,
        authors: &[Caller],
        saved: &Seen,
        purpose: Purpose,
    ) {
        // A claim came first, and its miss still binds: it has yet to render that frame.
        let draft = &self.drafts().all[&id];
        let (claimants, writers): (Vec<_>, Vec<_>) =
            authors.iter().partition(|it| draft.is_only_claimed_by(it, self.settings()));
        claimants.iter().for_each(|it| self.note_save(now, it, saved, Purpose::Placeholder));
        for author in &writers {
            let appenders = self.mere_appenders(now, id, author);
            let patchers = self.patchers(now, id, author);
            self.note_save(now, author, saved, purpose);
            self.note_patchers(id, author, &patchers);
            self.note_appenders(&saved.at, author, &appenders);
        }
        if writers.len() > 1 {
            self.bases.update(&saved.at.spot(), &[], |it| it.joint_save = Some(saved.version));
        }
    }

    /// Its client may prove to have gone within `wait`, so once it has saved, readers wait for its release.
    pub fn doubt_ending(&mut self, now: Now, handle: HandleId, wait: Duration) {
        if let Some(handle) = self.drafts_mut().handles.get_mut(&handle) {
            handle.doubted_until = Some(now.steady + wait);
        }
    }

    /// Its program has been given the error of every write-back that was refused.
    pub fn note_told_of_stores(&mut self, handle: HandleId) {
        if let Some(handle) = self.drafts_mut().handles.get_mut(&handle) {
            handle.unsaved.has_lost_stores = false;
        }
    }

    /// Whether the handle has changes that no `fsync` can save.
    pub fn is_cut_short(&self, handle: HandleId) -> bool {
        self.drafts().handles.get(&handle).is_some_and(|it| it.unsaved.is_cut_short())
    }

    /// Whether that is because it is a replacement whose program could not read something.
    pub fn has_failed_source(&self, handle: HandleId) -> bool {
        let unsaved = self.drafts().handles.get(&handle).map(|it| &it.unsaved);
        unsaved.is_some_and(|it| it.is_replacing && it.has_failed_read)
    }

    /// Whether the handle has emptied its file, and not saved since.
    pub fn is_replacing(&self, handle: HandleId) -> bool {
        self.drafts().handles.get(&handle).is_some_and(|it| it.unsaved.is_replacing)
    }

    /// Whether it has appended or written in place since its last save.
    pub fn has_unsaved_edits(&self, handle: HandleId) -> bool {
        let unsaved = self.drafts().handles.get(&handle).map(|it| &it.unsaved);
        unsaved.is_some_and(|it| it.has_data && !it.is_replacing)
    }

    /// Whether it has emptied its file, and done nothing else.
    pub fn has_only_emptied(&self, handle: HandleId) -> bool {
        self.drafts().handles.get(&handle).is_some_and(|it| it.unsaved.has_only_emptied())
    }

    /// Whether the draft's mark is an emptying that a child of its program is about to fill.
    pub fn awaits_child(&self, draft: &Draft) -> bool {
        let marker = draft.live.marked_by.and_then(|it| self.drafts().handles.get(&it));
        draft.live.emptied.is_some() && marker.is_some_and(|it| it.is_left_to_child)
    }

    /// Whether a client has emptied its file and closed it, and that can still be taken back.
    pub fn may_be_resumed(&self, by: HandleId) -> bool {
        let handle = self.drafts().handles.get(&by);
        handle.is_some_and(|it| it.is_closed && self.emptying_client(it.draft) == Some(by))
    }

    /// The handle of the client whose bare emptying is the draft's mark.
    pub fn emptying_client(&self, id: DraftId) -> Option<HandleId> {
        let Draft { mark, live, .. } = self.drafts().all.get(&id)?;
        let by = live.marked_by.filter(|_| mark.is_some() && live.emptied.is_some())?;
        self.drafts().handles.get(&by)?.opener.process.is_client().then_some(by)
    }

    /// That client has opened the file again, so it meant its `close`. Its first change carries the
    /// replacement on.
    pub fn resume(&mut self, by: HandleId) {
        if let Some(handle) = self.drafts_mut().handles.get_mut(&by) {
            (handle.is_closed, handle.doubted_until, handle.doubtful_close) = (false, None, None);
        }
    }

    /// Settles the writers whose changes a save holds. Returns whether any but `by` had some.
    pub fn settle(&mut self, id: DraftId, part: Part, by: Option<HandleId>, changes: u64) -> bool {
        let mut is_shared = false;
        for other in self.drafts().all[&id].live.handles.clone() {
            let handle = self.drafts_mut().handles.get_mut(&other).expect("its draft lists it");
            let is_held = match part {
                Part::Whole => handle.aside.is_none() || handle.unsaved.has_only_emptied(),
                Part::Ground => !handle.unsaved.is_replacing && handle.aside.is_none(),
                Part::Own => Some(other) == by,
            };
            if is_held {
                is_shared |= Some(other) != by && handle.unsaved.change.is_some();
                handle.unsaved.settle(changes);
                handle.is_told_of_stores = false;
                handle.is_filling &= Some(other) != by;
                self.drop_aside(other);
            }
        }
        let is_being_replaced = self.drafts().is_being_replaced(id);
        match self.drafts_mut().ground_mut(id) {
            Some(ground) if part == Part::Ground => {
                ground.change.take_if(|it| *it <= changes);
                ground.is_wiped = false;
            }
            // That change came while the snapshot was being taken, and a replacer may yet write over it.
            Some(ground) if is_being_replaced && ground.change > Some(changes) => {}
            _ => self.drop_ground(id),
        }
        is_shared
    }

    /// What the file was, if this writer has emptied it and done no more.
    pub fn emptied_by(&self, by: Option<HandleId>) -> Option<Emptied> {
        let handle = self.drafts().handles.get(&by?).filter(|it| it.unsaved.has_only_emptied())?;
        let draft = &self.drafts().all[&handle.draft];
        let is_first = draft.mark.is_none() && !draft.live.claims_frame;
        is_first.then_some(Emptied {
            version: draft.live.grown_from,
            delays_marker: false,
            is_overdue: false,
        })
    }

    /// Pages have been written back. If only a mapping holds the file, it may be going.
    pub fn note_stores(&mut self, now: Now, by: HandleId) {
        let handle = self.drafts_mut().handles.get_mut(&by).expect("it has just made a change");
        if handle.is_mapped || handle.is_closed {
            let (first, last) = handle.stores.get_or_insert((now.steady, now.steady));
            *first = if now.steady > *last + UNMAP_WAIT { now.steady } else { *first };
            *last = now.steady;
            if now.steady < *first + MAX_UNMAP_TIME {
                let id = handle.draft;
                self.keep_readers_waiting(id, now.steady + UNMAP_WAIT);
            }
        }
    }

    pub fn keep_readers_waiting(&mut self, id: DraftId, until: Duration) {
        if let Some(draft) = self.drafts_mut().all.edit_volatile(&id) {
            draft.live.closing_until = draft.live.closing_until.max(Some(until));
        }
    }
}
