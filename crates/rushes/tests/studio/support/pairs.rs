//! Steps and checks that take more than one workstation.

use super::Workstation;

/// Returns once `to` shows everything that `from` has saved.
#[track_caller]
pub fn sync(from: &Workstation, to: &Workstation) {
    from.sync();
    to.sync();
}

#[track_caller]
pub fn assert_no_conflicts(workstations: &[&Workstation]) {
    for workstation in workstations {
        let conflicts = workstation.conflicts();
        assert!(conflicts.is_empty(), "{} has conflicts: {conflicts:?}", workstation.name);
    }
}
