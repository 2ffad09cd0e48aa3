//! The values that cross this crate's boundary.

mod colleagues;
mod desks;
mod handover;
mod runtime;
mod stop;
mod tickets;

pub use colleagues::{LockAnswer, LockObjection, LockQuestion};
pub(crate) use colleagues::{MovedFile, SeenOffline};
pub use desks::{DeskAnswer, DeskContent, DeskEntry, DeskQuestion, Sought};
pub(crate) use handover::OwedBecause;
pub use handover::{CarriedLease, CarriedLock, Handover, HandoverEntry, KeepHandover};
pub use runtime::{
    Invalidation, Notice, QueuedChange, QueuedState, Source, Status, Task, Wanted, Writes,
};
pub use rushes_programs::terms::*;
pub use rushes_programs::{Comparison, Pruning, Settings, compare_blocks, undoes};
pub use rushes_rows::{Row, RowsInMemory, StoredRows};
pub use stop::{Errno, Need, Refusal, Stop};
pub use tickets::{RenameClaim, SnapshotTicket};
