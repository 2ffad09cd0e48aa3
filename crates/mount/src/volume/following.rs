//! Handles that were opened on a checkpoint, and move on as its run grows.
//!
//! Their inode grows with them, so the kernel caches none of its attributes. It may have a page that
//! the file ended in, filled up with zeros. That is dropped before it hears of a larger size.

use std::sync::Arc;

use fuser::{FileAttr, INodeNo};
use rushes_staging::Snapshot;

use super::{Handle, Volume};
use crate::body::{Body, BodyReader};
use crate::failure::Result;
use crate::takeover::Entry;

impl Volume {
    /// Makes the handle read the newest version of its run, unless its own reaches `end`.
    pub(super) async fn move_on(&self, handle: &Handle, end: u64) -> Result<()> {
        let len = |it: &BodyReader| match &it.body {
            Body::Draft(_) => u64::MAX,
            version => version.len(),
        };
        let is_short =
            |_: &&_| len(handle.followed.lock().as_deref().unwrap_or(&handle.reader)) < end;
        let Some(&growing) = handle.growing.get().filter(is_short) else { return Ok(()) };
        let newest =
            self.ask(|it| Ok(it.drive.newest_of_run(it.now, handle.node, growing)?)).await?;
        let mut followed = handle.followed.lock();
        let reader = followed.as_deref().unwrap_or(&handle.reader);
        if let Some(file) = newest.filter(|it| it.size > len(reader)) {
            self.record.add(|| Entry::Moved(handle.number.0, Some(file)));
            *followed = Some(Arc::new(reader.grown(file)));
        }
        Ok(())
    }

    /// An inode's attributes, with the size that its run has reached.
    pub(super) async fn grown(&self, number: INodeNo, attributes: FileAttr) -> Result<FileAttr> {
        let known = self.inodes.lock().get(number).map(|it| (it.node, it.growing));
        let Ok((node, Some(growing))) = known else { return Ok(attributes) };
        let newest = self.ask(|it| Ok(it.drive.newest_of_run(it.now, node, growing)?)).await?;
        let Some(file) = newest.filter(|it| it.size > attributes.size) else {
            return Ok(attributes);
        };
        let size = file.size;
        if self.inodes.lock().get(number)?.has_pages {
            let reader = BodyReader::new(Body::Version(Snapshot::stored(file)));
            let Ok(tail) = reader.read(self.workstation.readers(), size - 1, 1).await else {
                return Ok(attributes);
            };
            self.kernel().extend(number, size, tail.concat()).await;
        }
        let grown = FileAttr { size, blocks: size.div_ceil(512), ..attributes };
        self.inodes.lock().get(number)?.attributes = grown;
        Ok(grown)
    }
}
