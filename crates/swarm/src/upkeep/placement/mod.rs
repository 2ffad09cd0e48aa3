//! What the office should hold, as pure rules: time, the roster and messages are inputs, and every
//! iteration is in a fixed order, so a simulator runs the code that ships.

mod announcer;
mod directory;
mod plan;
mod vouchers;

pub use announcer::{Announcement, Announcer, Cause};
pub use directory::{Directory, Outcome};
pub use plan::{OFFICE_COPIES, Order, UNARCHIVED_COPIES, class_at};
pub use vouchers::{RECEIPT_HOLDERS, Vouchers, archivers_before};
