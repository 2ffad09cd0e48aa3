//! Modes and `user.` attributes, of which each side may have changed some since the last import.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rushes_ledger::ByteBuf;
use serde::{Deserialize, Serialize};

pub const MODE_BITS: u32 = 0o7777;

/// A symlink has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    mode: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    named: BTreeMap<ByteBuf, ByteBuf>,
}

impl Attributes {
    pub fn of(path: &Path, found: &Metadata) -> io::Result<Self> {
        if found.is_symlink() {
            return Ok(Self::default());
        }
        let mut named = BTreeMap::new();
        let names = xattr::list(path).into_iter().flatten();
        for name in names.filter(|it| it.as_bytes().starts_with(b"user.")) {
            named.extend(xattr::get(path, &name)?.map(|it| (name.into_vec().into(), it.into())));
        }
        Ok(Self { mode: found.mode() & MODE_BITS, named })
    }

    /// The drive's, with what the source has changed since `self`. The second is whether they have
    /// changed one in different ways, of which the drive's stays.
    pub fn merged(&self, source: &Self, drive: &Self) -> (Self, bool) {
        fn choose<T: PartialEq>([was, source, drive]: [T; 3], differ: &mut bool) -> T {
            *differ |= source != was && drive != was && source != drive;
            if drive == was { source } else { drive }
        }
        let (all, mut differ) = ([self, source, drive], false);
        let mode = choose(all.map(|it| it.mode), &mut differ);
        let names = BTreeSet::from_iter(source.named.keys().chain(drive.named.keys()));
        let named = names.into_iter().filter_map(|name| {
            Some((name.clone(), choose(all.map(|it| it.named.get(name)), &mut differ)?.clone()))
        });
        (Self { mode, named: named.collect() }, differ)
    }

    /// `present` is what `path` has now.
    pub fn give_to(&self, path: &Path, present: &Self) -> io::Result<()> {
        for (name, value) in &self.named {
            if present.named.get(name) != Some(value) {
                xattr::set(path, OsStr::from_bytes(name), value)?;
            }
        }
        for name in present.named.keys().filter(|it| !self.named.contains_key(*it)) {
            xattr::remove(path, OsStr::from_bytes(name))?;
        }
        if self.mode != present.mode {
            fs::set_permissions(path, Permissions::from_mode(self.mode))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(mode: u32, named: &[(&str, &str)]) -> Attributes {
        let named = named.iter().map(|(name, value)| (ByteBuf::from(*name), ByteBuf::from(*value)));
        Attributes { mode, named: named.collect() }
    }

    #[test]
    fn each_sides_changes_are_kept_and_the_drives_stays_where_both_changed_one() {
        let was = with(0o644, &[("a", "1"), ("b", "1"), ("c", "1")]);
        let source = with(0o755, &[("b", "1"), ("c", "1"), ("d", "1")]);
        let drive = with(0o644, &[("a", "1"), ("c", "2")]);
        assert_eq!(was.merged(&source, &drive), (with(0o755, &[("c", "2"), ("d", "1")]), false));
        let drive = with(0o444, &[("a", "2")]);
        assert_eq!(was.merged(&source, &drive), (with(0o444, &[("a", "2"), ("d", "1")]), true));
    }
}
