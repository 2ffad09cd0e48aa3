//! The ids of folders that the hub has lost are free to take, and former members know them.
//!
//! Work that is addressed to such an id must not land in the project of whoever took it.

use super::Step;
use super::waiting::places;
use crate::rows::Rows;
use crate::tree::Tree;
use crate::{Change, FileId, Hold, Place, TablesMut, User, keys};

impl<T: TablesMut> Step<'_, T> {
    /// `known` are the folders that the change was under on its sender.
    pub(super) fn require_true_folders(
        &mut self,
        change: &Change,
        known: &[FileId],
    ) -> Result<(), Hold> {
        let has_lost_history = self.recovery().first_new_reservation > 0;
        match has_lost_history
            && !known.is_empty()
            && places(change).any(|it| self.is_usurped(it.folder, known))
        {
            true => Err(Hold::Forbidden),
            false => Ok(()),
        }
    }

    /// Whether an outsider made it, in another project than the sender's, and no move took it there.
    fn is_usurped(&mut self, folder: FileId, known: &[FileId]) -> bool {
        let lineage = self.lineage(folder);
        if lineage.ids.first().is_none_or(|project| known.contains(project)) {
            return false;
        }
        let maker = self.tables.version(folder, 1).map(|first| first.author.user);
        let maker = maker.or_else(|| self.tables.row(&keys::merged_by(folder)));
        let maker = maker.and_then(|name| self.tables.row::<User>(&keys::user(&name)));
        let is_member = |maker: User| {
            maker.may_create_projects()
                || maker.projects.keys().any(|it| *it != FileId::ROOT && known.contains(it))
        };
        let former = |&id| self.tables.row::<Vec<Place>>(&keys::former_places(id));
        let was_known = |place: Place| {
            self.tables.lineage(place.folder).ids.first().is_some_and(|it| known.contains(it))
        };
        !maker.is_none_or(is_member)
            && !lineage.ids.iter().filter_map(former).flatten().any(was_known)
    }
}
