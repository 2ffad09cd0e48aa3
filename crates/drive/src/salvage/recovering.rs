//! Queues the saves that the hub has lost, and tells of the rest.
//!
//! All the saves at one name become versions of one new file, each built on the one before. Its name
//! is new with every loss and every workstation, so it has nothing to replace.

use std::collections::BTreeMap;

use rushes_ledger::{Base, DrivePath, FileId, Name, OpId, Place, Proof, Purpose, SaveKind, Spot};

use super::remembered::{Deed, Missing, Remembered, Way};
use crate::notices::MAX_NOTICES_ALIKE;
use crate::state::queue::{Action, Filling, Marker, Op, Progress, Put};
use crate::{Drive, Now};

impl Drive {
    pub(super) fn recover_saves(&mut self, now: Now, missing: Missing) {
        self.tell_of_forgotten(now, "saves", &missing);
        let user = self.standing.rights.as_ref().map(|it| format!("{} ", it.name));
        let tag = self.new_file_id().as_u128() as u32 >> 8;
        let note = format!("recovered, {}{tag:06x}", user.unwrap_or_default());
        let mut latest = BTreeMap::<Spot, (FileId, OpId)>::new();
        let mut first = None;
        let mut new_ids = BTreeMap::<OpId, OpId>::new();
        for Remembered { id: lost, way, deed, mut proof, .. } in missing.changes {
            let (Deed::Save { content, attributes, kind }, Some(own)) = (deed, way.0.last()) else {
                continue;
            };
            let folder = self.nodes.merged_into(own.folder);
            let at = Place { folder, name: recovered_name(&way, &own.name, &note) };
            let is_version = kind == SaveKind::Ordinary;
            let before = latest.get(&at.spot()).copied().filter(|_| is_version);
            let file = before.map_or_else(|| self.new_file_id(), |(file, _)| file);
            let filling =
                Filling { node: file.into(), content, attributes, purpose: Purpose::Edit };
            let mut put = Put::creation(at.clone(), filling, Some(kind));
            if let Some((_, version)) = before {
                (put.base, put.is_creation) = (Base::Edited(version), false);
            }
            let path = way.path_beside(&at.name);
            if is_version {
                self.miss_name(now, way.clone(), Some(at.name.clone()));
            }
            for version in proof.loaded.iter_mut().chain(&mut proof.keeps) {
                *version = *new_ids.get(version).unwrap_or(version);
            }
            let id = self.queue_recovered(now, file, put, way, proof);
            new_ids.insert(lost, id);
            if is_version && latest.insert(at.spot(), (file, id)).is_none() {
                let text = "is for the saves of the file beside it that the hub had lost; see \
                            `rushes history`";
                first.get_or_insert_with(|| path.clone());
                self.list_notice(now, path, text);
            }
        }
        if let Some(first) = first.filter(|_| latest.len() > MAX_NOTICES_ALIKE) {
            let text = format!(
                "has {} files for the saves that the hub had lost, from {first} on. They cannot all \
                 be listed here; `rushes find --name '*({note})*'` names them",
                latest.len()
            );
            self.tell(now, DrivePath::default(), text);
        }
        self.salvage.queued_until = self.queue.next_turn;
    }

    /// An import or rsync saves under a name that means nothing to anybody, and renames later.
    pub(super) fn give_lasting_names(&self, saves: &mut [Remembered], others: &[Remembered]) {
        let mut renames = BTreeMap::<_, Vec<_>>::new();
        for other in others {
            if let Deed::Rename { from } = &other.deed {
                renames.entry(from).or_default().push(other);
            }
        }
        for save in saves {
            let mut later = renames.get(&save.way.path()).into_iter().flatten();
            if let Some(to) = later.find(|it| it.made >= save.made).and_then(|it| it.way.0.last())
                && let Some(at) = save.way.0.last_mut().filter(|it| it.folder == to.folder)
                && (at.name.as_bytes().starts_with(b".") || self.settings.is_temporary(&at.name))
                && !to.name.is_backup_of(&at.name)
            {
                at.name = to.name.clone();
            }
        }
    }

    pub(super) fn queue_recovered(
        &mut self,
        now: Now,
        file: FileId,
        put: Put,
        way: Way,
        proof: Proof,
    ) -> OpId {
        let at = put.at.clone();
        let mut op = Op { proof, ..self.new_op(now, file, Action::Put(put)) };
        // The view may not know the way, or may still have its folder in another project.
        op.ancestors.extend(way.0.iter().map(|it| it.folder));
        op.ancestors.sort_unstable();
        op.ancestors.dedup();
        // No program's later step may take it back, or join it to a save.
        (op.reservation, op.progress, op.recovers) = (None, Progress::default(), Some(way));
        // Under its new name an empty file vouches for nothing.
        op.marker.take_if(|it| matches!(it, Marker::Empty | Marker::Branch(_)));
        let id = op.id;
        self.observing(now.wall_ns, vec![at], |drive| drive.queue.push(op));
        id
    }

    pub(super) fn list_lost_changes(&mut self, now: Now, missing: Missing) {
        self.tell_of_forgotten(now, "renames, deletions or other changes", &missing);
        for Remembered { way, deed, .. } in missing.changes {
            let what = match &deed {
                Deed::Save { .. } => continue,
                Deed::Lock { file, content, attributes } => {
                    self.claim_again(now, way, *file, (content.clone(), attributes.clone()));
                    continue;
                }
                Deed::Rename { from } => &format!("rename from {from}"),
                Deed::Deletion => "deletion",
                Deed::NewFolder => "creation",
                Deed::Attributes => "change of attributes",
                Deed::Restore => "restore",
                Deed::Resolve => "resolve",
                Deed::Reservation => "reservation",
                Deed::Release => "release",
            };
            self.list_notice(now, way.path(), format!("had its {what} undone by the hub's loss"));
        }
    }

    fn tell_of_forgotten(&mut self, now: Now, what: &str, missing: &Missing) {
        if let Some(time) = missing.forgotten_until {
            let text = format!(
                "has lost {what} that were made here until {time}. They cannot be named or \
                 recovered, as this workstation has made too many since"
            );
            self.tell(now, DrivePath::default(), text);
        }
    }
}

/// git takes every file under `refs` for a branch, unless it is hidden, and stops working if one has
/// a space in its name.
fn recovered_name(way: &Way, name: &Name, note: &str) -> Name {
    let names = way.0.iter().map(|it| it.name.as_bytes());
    let is_ref = names.skip_while(|it| !it.ends_with(b".git")).any(|it| it == b"refs");
    let hidden = is_ref.then(|| Name::new([b".", name.as_bytes()].concat()).ok()).flatten();
    hidden.as_ref().unwrap_or(name).with_distinct_note(note)
}
