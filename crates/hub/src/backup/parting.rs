//! Which rights outlast going back to a backup, if that is of another history than the latest.
//!
//! A right that the latest history lacks was not withdrawn there, unless it has had a command about
//! that user since the two parted.

use std::ops::ControlFlow;

use rushes_ledger::rows::{RawRow, Rows, decode};
use rushes_ledger::{AuditRecord, Register, Registered, Tables, User, keys};

pub struct Trail {
    /// Each one's detail starts with its user's name.
    changes: Vec<AuditRecord>,
    /// The marks of the histories that were given up for this one.
    given_up: Vec<RawRow>,
}

pub fn trail(latest: &impl Tables) -> Trail {
    let mut changes = Vec::new();
    latest.scan(keys::AUDIT, &keys::end_of(keys::AUDIT), &mut |_, row| {
        let record: AuditRecord = decode(row);
        changes.extend(matches!(&*record.action, "rights" | "grant").then_some(record));
        ControlFlow::Continue(())
    });
    Trail { changes, given_up: latest.raw_rows(keys::AWAITS_REGISTERS, &[], usize::MAX) }
}

pub fn spare_untouched_users(registers: &mut [Register], trail: Trail, restored: &impl Tables) {
    let Trail { mut changes, mut given_up } = trail;
    given_up.retain(|(key, _)| restored.get(key).is_none());
    // Otherwise something may have been withdrawn in a stretch that neither state has.
    let own = rushes_ledger::register(restored);
    if !given_up.into_iter().map(|(key, _)| key).eq(own.iter().map(keys::heeded)) {
        return;
    }
    changes.retain(|it| restored.row(&keys::audit(it.number)).as_ref() != Some(it));
    let is_touched = |user: &User| {
        let mut rests = changes.iter().filter_map(|it| it.detail.strip_prefix(&user.name));
        rests.any(|rest| rest.starts_with([':', ' ']))
    };
    for register in registers {
        register.lines.retain(|it| !matches!(it, Registered::User(user) if !is_touched(user)));
    }
}

/// Those from whom `registers` will take something away.
pub fn confined_users(registers: &[Register], restored: &impl Tables) -> Vec<String> {
    let unheeded = registers.iter().filter(|it| rushes_ledger::is_unheeded(restored, it));
    let confined = |line: &Registered| {
        let Registered::User(later) = line else { return None };
        let user: User = restored.row(&keys::user(&later.name))?;
        let mut projects = user.projects.keys().chain(later.projects.keys());
        let has_less = user.admin && !later.admin
            || user.all_projects && !later.all_projects
            || projects.any(|it| user.access(*it) > later.access(*it));
        has_less.then_some(user.name)
    };
    unheeded.flat_map(|it| &it.lines).filter_map(confined).collect()
}
