//! The owners and rights that the drive cannot keep. It has no owners: whoever may read or write in a
//! project may do so everywhere in it.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::unistd::{Group, User};
use rushes_workstation::control::reports::count;
use serde::Serialize;

use super::privacy;

/// By the attributes in which Linux shows them.
const ACCESS_LISTS: [(&str, &str); 4] = [
    (privacy::ACCESS_LIST, "a POSIX access list"),
    ("system.posix_acl_default", "a default POSIX access list"),
    ("system.nfs4_acl", "an NFSv4 access list"),
    ("system.cifs_acl", "an SMB access list"),
];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    ClosedAbove(PathBuf),
    Private,
    List(&'static str, [u8; 32]),
    Owner(u32, u32),
}

/// How many items have each, and the first of them.
#[derive(Default)]
pub struct Rights(BTreeMap<Right, (u64, PathBuf)>);

#[derive(Serialize)]
pub struct NotKept {
    kind: &'static str,
    what: String,
    items: u64,
    path: String,
}

impl Rights {
    pub fn above(source: &Path) -> Self {
        let is_closed =
            |it: &&Path| it.metadata().is_ok_and(|found| !privacy::is_passable(it, &found));
        let mut rights = Self::default();
        for folder in source.ancestors().skip(1).filter(is_closed) {
            rights.add(Right::ClosedAbove(folder.into()), folder);
        }
        rights
    }

    pub fn note(&mut self, path: &Path, found: &Metadata, is_private: bool) {
        self.add(Right::Owner(found.uid(), found.gid()), path);
        if is_private {
            self.add(Right::Private, path);
        }
        for (attribute, what) in ACCESS_LISTS {
            if let Ok(Some(list)) = xattr::get(path, attribute) {
                self.add(Right::List(what, blake3::hash(&list).into()), path);
            }
        }
    }

    fn add(&mut self, right: Right, path: &Path) {
        self.0.entry(right).or_insert_with(|| (0, path.into())).0 += 1;
    }

    pub fn not_kept(&self) -> Vec<NotKept> {
        let describe = |(right, (items, path)): (&Right, &(u64, PathBuf))| {
            let (kind, what) = match right {
                Right::ClosedAbove(_) => {
                    ("closed_above", "a folder above the source that not everyone may enter".into())
                }
                Right::Private => {
                    ("private", "privacy, so every viewer of the project can now read".into())
                }
                Right::List(what, _) => ("access_list", (*what).into()),
                Right::Owner(uid, gid) => ("owner", owner(*uid, *gid)),
            };
            NotKept { kind, what, items: *items, path: path.to_string_lossy().into() }
        };
        self.0.iter().map(describe).collect()
    }
}

fn owner(uid: u32, gid: u32) -> String {
    let named =
        |name: Option<String>, id| name.map_or(format!("{id}"), |it| format!("{it} ({id})"));
    let user = named(User::from_uid(uid.into()).ok().flatten().map(|it| it.name), uid);
    let group = named(Group::from_gid(gid.into()).ok().flatten().map(|it| it.name), gid);
    format!("the owner {user} and the group {group}")
}

impl NotKept {
    pub fn line(&self) -> String {
        let Self { what, path, .. } = self;
        match self.items - 1 {
            0 => format!("Not kept: {what}: {path}"),
            more => format!("Not kept: {what}: {path} and {}", count(more, "other item")),
        }
    }
}
