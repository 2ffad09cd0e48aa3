//! Which copy makes room for a new one. Pure, so that the simulator's caches obey the same rule.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{Class, Held};

/// A block unused for this long has left the working set. It spans a long weekend, so Friday's work
/// is still there on Tuesday.
pub const WORKING_SET_AGE: Duration = Duration::from_secs(5 * 24 * 60 * 60);

/// One part in this many stays for what the machine itself read last, or an office's copies would
/// leave its own user with no cache.
pub(crate) const READ_SHARE_DIVISOR: u64 = 8;

/// How much of its caches an office counts on. The rest is for what each machine reads itself, and for
/// uneven shares.
pub const OFFICE_PERCENT: u64 = 75;

/// One first copy displaces another only if that is from an earlier day's work. Otherwise it does
/// better on the next machine.
const FIRST_COPY_LEAD: Duration = Duration::from_hours(12);

/// When a block was last written, warmed or read, in seconds since 1970. Copying it is no use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u32);

impl Stamp {
    pub fn now() -> Self {
        Self::at(unix_time())
    }

    pub fn at(unix_time: Duration) -> Self {
        Self(unix_time.as_secs().try_into().unwrap_or(u32::MAX))
    }

    pub fn unix_time(self) -> Duration {
        Duration::from_secs(self.0.into())
    }

    pub fn since(self, earlier: Self) -> Duration {
        self.unix_time().saturating_sub(earlier.unix_time())
    }

    pub fn before(self, time: Duration) -> Self {
        Self::at(self.unix_time().saturating_sub(time))
    }
}

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Whether an evicted copy should be made again elsewhere: it went while its cache had only `office_bytes`
/// of such copies. Pins, protected copies or a short disk took their room, which says nothing of the office's.
pub fn is_crowded_out(copy: Held, office_bytes: u64, capacity_bytes: u64, now: Stamp) -> bool {
    copy.standing.class > Class::Read
        && now.since(copy.used) <= WORKING_SET_AGE
        && office_bytes <= capacity_bytes / 100 * OFFICE_PERCENT
}

/// A full cache, apart from its pinned and protected copies.
#[derive(Clone, Copy, Debug)]
pub struct FullCache {
    /// By class.
    pub oldest: [Option<Stamp>; Class::ALL.len()],
    /// With the new copy, if that is of this class.
    pub read_bytes: u64,
    pub limit_bytes: u64,
    pub now: Stamp,
}

impl FullCache {
    /// The class that gives up its oldest copy. `copied` is the class and last use of a block that
    /// comes as a background copy, and is `None` for one that is being used.
    ///
    /// A background copy displaces only a lower class, or an older copy of its own, so copying ends.
    /// Nor does it displace what this machine read last. It may displace another spare, or a room's
    /// eighty copies of one sequence would leave no room for a third of anything older.
    pub fn victim(self, copied: Option<(Class, Stamp)>) -> Option<Class> {
        let [_, kept, first] = self.oldest;
        let is_first_stale = first.is_some_and(|first| self.now.since(first) > WORKING_SET_AGE);
        let classes = match kept.is_none() || is_first_stale && first < kept {
            true => [Class::First, Class::Kept],
            false => [Class::Kept, Class::First],
        };
        classes.into_iter().find_map(|class| self.spare_or(class, copied))
    }

    fn spare_or(self, class: Class, copied: Option<(Class, Stamp)>) -> Option<Class> {
        let [read, kept] = [Class::Read, class].map(|class| self.oldest[class as usize]);
        let may_go = |used: &Stamp| copied.is_none_or(|(_, copied)| *used < copied);
        let is_read_oldest = read.is_some_and(|read| kept.is_none_or(|kept| read <= kept));
        let is_kept_stale = kept.is_some_and(|kept| self.now.since(kept) > WORKING_SET_AGE);
        let has_spares = read.is_some() && self.read_bytes > self.limit_bytes / READ_SHARE_DIVISOR;
        let lead = if class == Class::First { FIRST_COPY_LEAD } else { Duration::ZERO };
        let is_worth_less =
            |used: &Stamp| copied.is_none_or(|it| (class, *used) < (it.0, it.1.before(lead)));
        let counted = kept.filter(|used| is_kept_stale || is_worth_less(used)).map(|_| class);
        match (is_read_oldest, has_spares) {
            (true, true) => Some(Class::Read),
            (false, true) if !is_kept_stale => Some(Class::Read),
            (true, false) => read.filter(may_go).map(|_| Class::Read).or(counted),
            (false, _) => counted,
        }
    }
}
