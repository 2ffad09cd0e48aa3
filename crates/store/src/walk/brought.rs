//! Which blocks one version of a file has that an earlier one has not.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::{BlockId, BlockKind, Child, MAX_HEIGHT};

use super::MAX_INDEXES_WALKED;

const OPENED_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Brought {
    pub blocks: Vec<BlockId>,
    /// Index blocks among them that could not be opened, so that `blocks` is incomplete.
    pub unopened: Vec<BlockId>,
}

/// One tree, as far down as it has been followed.
#[derive(Default)]
struct Descent {
    reached: HashSet<BlockId>,
    next: Vec<BlockId>,
}

/// Compares the trees a level at a time, and opens no subtree that both have. `open` gives what an
/// index block names. A block is left out only if it has been seen under `base`.
pub async fn brought<E, F: Future<Output = Result<Option<Arc<[Child]>>, E>>>(
    root: BlockId,
    base: Option<BlockId>,
    open: impl Fn(BlockId) -> F,
) -> Result<Brought, E> {
    let [mut new, mut old] = [Some(root), base]
        .map(|top| Descent { reached: HashSet::from_iter(top), next: Vec::from_iter(top) });
    let mut opened = HashMap::new();
    for _ in 0..=MAX_HEIGHT {
        new.next.retain(|id| !old.reached.contains(id));
        old.next.retain(|id| !new.reached.contains(id));
        if opened.len() + new.next.len() + old.next.len() > MAX_INDEXES_WALKED {
            break;
        }
        for tree in [&mut new, &mut old] {
            let ids = std::mem::take(&mut tree.next);
            let opening = stream::iter(ids.clone()).map(&open).buffered(OPENED_AT_ONCE);
            for (id, children) in ids.into_iter().zip(opening.try_collect::<Vec<_>>().await?) {
                children.iter().for_each(|it| tree.enter(it, |_| true));
                opened.extend(children.map(|it| (id, it)));
            }
        }
    }
    // Again from the top: the base may have, lower down, a subtree that was opened as new.
    let (mut own, mut unopened) = (Descent::default(), Vec::new());
    let is_own = |id: &BlockId| !old.reached.contains(id);
    own.enter(&[Child { id: root, kind: BlockKind::Index }], is_own);
    while let Some(id) = own.next.pop() {
        match opened.get(&id) {
            Some(children) => own.enter(children, is_own),
            None => unopened.push(id),
        }
    }
    let mut blocks = Vec::from_iter(own.reached);
    blocks.sort_unstable();
    Ok(Brought { blocks, unopened })
}

impl Descent {
    fn enter(&mut self, children: &[Child], counts: impl Fn(&BlockId) -> bool) {
        for child in children.iter().filter(|it| counts(&it.id)) {
            if self.reached.insert(child.id) && child.kind == BlockKind::Index {
                self.next.push(child.id);
            }
        }
    }
}
