//! The values that cross this crate's boundary.

mod caller;
mod node;
mod reading;
mod runtime;
mod stop;
mod stored;
mod writing;

pub use caller::{Caller, Now, ProcessId};
pub use node::{
    Content, DraftId, HandleId, Listed, Locker, NodeId, OpenFlags, Opened, RenameClaim, Saved,
    SnapshotId, Stat,
};
pub use reading::{BytesRead, Reach, Reading, Watch};
pub use runtime::{
    Invalidation, Notice, QueuedChange, QueuedState, Row, Source, Status, Task, Writes,
};
pub use stop::{Errno, Need, Refusal, Stop};
pub use stored::{RowsInMemory, StoredRows};
pub use writing::{Ending, Flush, Hold, Routing, SnapshotTicket, Start, Touch, Withdrawal};
