//! The files that one review could not put in place. None of them stops another.

use std::collections::HashSet;
use std::sync::Arc;

use rushes_cache::CacheError;
use rushes_swarm::WarmError;

use super::holdings::{Holdings, Needed};

const MAX_NAMES_SHOWN: usize = 10;

#[derive(Default)]
pub(super) struct Failures {
    files: HashSet<Arc<Needed>>,
    first: Option<anyhow::Error>,
    /// Whatever else was fetched would be thrown away.
    pub is_out_of_room: bool,
}

impl Failures {
    pub fn add(&mut self, file: Arc<Needed>, error: anyhow::Error) {
        self.is_out_of_room |= matches!(error.downcast_ref(), Some(CacheError::Full { .. }))
            || matches!(error.downcast_ref(), Some(WarmError::NoRoom(_)));
        self.pass_over(file);
        self.first.get_or_insert(error);
    }

    /// For a file that was not tried, for want of room.
    pub fn pass_over(&mut self, file: Arc<Needed>) {
        self.files.insert(file);
    }

    pub fn contains(&self, file: &Needed) -> bool {
        self.files.contains(file)
    }

    /// The first error, under the names of all.
    pub fn into_result(self, holdings: &Holdings) -> anyhow::Result<()> {
        let Some(error) = self.first else { return Ok(()) };
        let mut names = Vec::from_iter(self.files.iter().filter_map(|it| holdings.name_of(it)));
        names.sort();
        let shown = names.iter().take(MAX_NAMES_SHOWN).map(ToString::to_string);
        let others = names.len().saturating_sub(MAX_NAMES_SHOWN);
        let shown = Vec::from_iter(shown.chain((others > 0).then(|| format!("and {others} more"))));
        Err(error.context(format!("it lacks {}", shown.join(", "))))
    }
}
