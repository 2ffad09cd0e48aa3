//! What a program reads or saves through a symlink arrives under its target's name. So when a
//! colleague changes what a link's name leads to, the bases pass from the old target to the new.

use rushes_ledger::{Content, Entry, FileId, Name, Place, Update};

use crate::state::bases::{Origin, Owner};
use crate::{Drive, Now};

/// How many links one may lead through.
const MAX_LINKS: u32 = 8;

impl Drive {
    /// Call it before `updates` are taken in.
    pub(super) fn note_departing_links(&mut self, now: Now, updates: &[Update]) {
        let changed = updates.iter().flat_map(|update| match update {
            Update::Present(new) if new.author.machine == self.machine => [None, None],
            Update::Present(new) => [Some(new.id), self.mirror.at(&new.place().spot())].map(|it| {
                let old = self.mirror.entry(it?)?;
                Some(old).filter(|it| it.content != new.content || it.place() != new.place())
            }),
            Update::Absent { file, .. } => [self.mirror.entry(*file), None],
        });
        let links = changed.flatten().filter_map(|it| Some((it.place(), self.target_of(it)?)));
        for (link, target) in Vec::from_iter(links) {
            if self.queue.last_at(&link.spot()).is_none() {
                self.pass_bases(now, &target, &link, |_| true);
            }
        }
    }

    /// A user's base stays behind, since their other programs may mean the target by its own name.
    pub(super) fn note_arriving_link(&mut self, now: Now, file: FileId) {
        let entry = self.mirror.entry(file).filter(|it| it.author.machine != self.machine);
        if let Some((link, target)) = entry.and_then(|it| Some((it.place(), self.target_of(it)?))) {
            self.pass_bases(now, &link, &target, |it| matches!(it, Owner::Process(_)));
        }
    }

    fn pass_bases(&mut self, now: Now, from: &Place, to: &Place, passes: impl Fn(Owner) -> bool) {
        let mut known = self.whole_memory(&from.spot());
        known.misses.clear();
        known.records.retain(|it| {
            passes(it.owner)
                && matches!(it.origin, Origin::Reading | Origin::Saving)
                && it.until_ns.is_none()
                && !it.is_preview
        });
        known.behind.retain(|it| known.records.iter().any(|record| record.owner == it.owner));
        if !known.records.is_empty() {
            let missed = self.colleagues_work_at(&to.spot());
            self.bases.update_all(&to.spot(), |memory| memory.inherit(now, &known, missed));
        }
    }

    fn target_of(&self, link: &Entry) -> Option<Place> {
        let Content::Symlink(target) = &link.content else { return None };
        self.follow_link(link.parent, target, &mut { MAX_LINKS })
    }

    /// The drive does not know where it is mounted, so it tries each tail of an absolute path.
    fn follow_link(&self, folder: FileId, target: &[u8], links: &mut u32) -> Option<Place> {
        *links = links.checked_sub(1)?;
        let parts = target.split(|it| *it == b'/').filter(|it| !matches!(*it, b"" | b"."));
        let parts = Vec::from_iter(parts);
        match target.starts_with(b"/") {
            true => (0..parts.len()).find_map(|at| self.follow(FileId::ROOT, &parts[at..], links)),
            false => self.follow(folder, &parts, links),
        }
    }

    fn follow(&self, mut folder: FileId, parts: &[&[u8]], links: &mut u32) -> Option<Place> {
        for (at, part) in parts.iter().enumerate() {
            if *part == b".." {
                folder = self.position_of(folder)?.0;
                continue;
            }
            let mut place = Place { folder, name: Name::new(*part).ok()? };
            let saved = self.shown_at(&place.spot()).and_then(|it| it.saved);
            if let Some(crate::Content::Symlink(target)) = saved.map(|it| it.content) {
                place = self.follow_link(folder, &target, links)?;
            }
            if at + 1 == parts.len() {
                return Some(place);
            }
            folder = self.shown_at(&place.spot()).filter(|it| it.is_folder())?.file;
        }
        None
    }
}
