//! Moves the decided changes that earlier releases kept as operations to the remembered commits.

use crate::state::queue::Op;
use crate::{Content, Drive};

impl Drive {
    /// Oldest first.
    pub(super) fn convert_recent(&mut self, recent: &[Op]) {
        for op in recent {
            let sealed = match op.content() {
                Some(Content::Blocks(file)) => Some(*file),
                _ => None,
            };
            self.remember_untraced(op, sealed);
        }
    }
}
