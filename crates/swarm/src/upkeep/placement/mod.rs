//! What the office should hold, as pure rules: time, the roster and messages are inputs, and every
//! iteration is in a fixed order, so a simulator runs the code that ships.
//!
//! | | |
//! |---|---|
//! | `announcer`, `news` | what a holder tells each keeper |
//! | `directory`, `records`, `locator` | what a keeper knows |
//! | `working_set` | how many copies each block deserves |
//! | `plan`, `jobs` | the next step for one block, and which block is next |

mod announcer;
mod directory;
mod jobs;
mod locator;
mod news;
mod plan;
mod records;
mod vouchers;
mod working_set;

pub use announcer::{Announcer, Holdings};
pub use directory::{Census, Directory};
pub use locator::Locator;
pub use news::{Announcement, Cause, Entry, Order, Outcome};
pub use plan::{OFFICE_COPIES, UNARCHIVED_COPIES, class_at};
pub use vouchers::{RECEIPT_HOLDERS, Vouchers, archivers_before};
