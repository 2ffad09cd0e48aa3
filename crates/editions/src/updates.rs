//! The feed's file events.

use std::collections::BTreeMap;

use super::Step;
use rushes_ledger::tree::Stored;
use rushes_ledger::{Audience, Entry, Event, FileId, News, TablesMut, Update};

/// A file that this log entry has changed.
pub(super) struct Touched {
    /// `None` once it is in the trash.
    entry: Option<Entry>,
    /// The folders that it has been in, with the project that it belonged to there.
    former: BTreeMap<FileId, FileId>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn touch(&mut self, old: Option<&Stored>, new: &Stored) {
        let old = old.filter(|old| old.is_live());
        let left = old.map(|old| (old.entry.parent, self.project(&old.entry)));
        let untouched = || Touched { entry: None, former: BTreeMap::new() };
        let touched = self.touched.entry(new.entry.id).or_insert_with(untouched);
        touched.former.extend(left);
        touched.entry = new.is_live().then(|| new.entry.clone());
    }

    /// Removals come first, so that a name is free before its next owner arrives.
    pub(super) fn file_events(&mut self) -> Vec<Event> {
        let event = |project, update| Event {
            audience: Audience::Project(project),
            news: News::File(update),
        };
        let (mut absent, mut present) = (Vec::new(), Vec::new());
        for (file, Touched { entry, mut former }) in std::mem::take(&mut self.touched) {
            if let Some(entry) = entry {
                former.remove(&entry.parent);
                present.push(event(self.project(&entry), Update::Present(Box::new(entry))));
            }
            for (folder, project) in former {
                absent.push(event(project, Update::Absent { folder, file }));
            }
        }
        absent.append(&mut present);
        absent
    }
}
