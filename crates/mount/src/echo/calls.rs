//! Which calls raise the events of a change.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::{FileType, INodeNo};
use rushes_drive::{Content, Drive, NodeId, ShownChange, What};
use rushes_ledger::Name;

use super::helper::{Verb, Way};
use super::stage::{BACKSTAGE, BACKSTAGE_NAME, Part};
use super::stat_at;
use crate::inodes::Inodes;

/// One system call. A rename has two parts.
pub(super) struct Call {
    pub verb: Verb,
    parts: Vec<Part>,
    /// The folder that it is about.
    folder: Option<NodeId>,
    /// Nothing is really at its names.
    is_at_paths: bool,
}

/// A call, as things stand at one attempt.
pub(super) struct Scene {
    pub ways: Vec<Way>,
    pub parts: Vec<Part>,
}

fn backstage(name: impl ToString) -> (NodeId, Name) {
    (BACKSTAGE, Name::new(name.to_string()).expect("a valid name"))
}

impl Call {
    fn new(verb: Verb, places: Vec<(NodeId, Name)>, kind: FileType, real: Option<INodeNo>) -> Self {
        let finds = !matches!(verb, Verb::WriteNew | Verb::Make | Verb::MakeFolder);
        let parts = places.into_iter().zip([finds, false]);
        let parts = parts.map(|(at, is_taken)| Part { at, is_taken, kind, real }).collect();
        Self { verb, parts, folder: None, is_at_paths: false }
    }

    /// For those who watch the folders that the change is in, or the folder that it is about.
    pub fn at_names(change: &ShownChange) -> Vec<Self> {
        let verbs: &[_] = match (&change.what, change.file.content()) {
            (What::RenamedFrom(_), _) => &[Verb::Rename],
            (What::Attributes, _) => &[Verb::Touch],
            (What::Deleted, Some(Content::Folder)) => &[Verb::RemoveFolder],
            (What::Deleted, _) => &[Verb::Remove],
            (_, Some(Content::Folder)) => &[Verb::MakeFolder],
            (What::Created, Some(Content::Symlink(_))) => &[Verb::Make],
            (What::Saved, Some(Content::Symlink(_))) => &[Verb::Remove, Verb::Make],
            (What::Created, _) if change.file.is_being_written() => &[Verb::Make, Verb::Grow],
            (What::Saved, _) if change.file.is_being_written() => &[Verb::Grow],
            (What::Created, _) => &[Verb::WriteNew],
            (What::Saved, _) => &[Verb::Write],
        };
        let folder = change.file.is_folder().then_some(change.file.node);
        let kind = if folder.is_some() { FileType::Directory } else { FileType::RegularFile };
        let places = || change.places().cloned().collect();
        verbs.iter().map(|verb| Self { folder, ..Self::new(*verb, places(), kind, None) }).collect()
    }

    /// For Samba, which hears of a new write time only by ATTRIB. See [`super::trees`].
    pub fn at_paths(change: &ShownChange) -> Vec<Self> {
        let is_touch = matches!(change.what, What::Saved | What::Attributes);
        let is_real = change.what != What::Attributes && !(is_touch && change.file.is_folder());
        let mut calls = if is_real { Self::at_names(change) } else { Vec::new() };
        let touch = || Self::new(Verb::Touch, vec![change.at.clone()], FileType::RegularFile, None);
        calls.extend(is_touch.then(touch));
        calls.into_iter().map(|it| Self { folder: None, is_at_paths: true, ..it }).collect()
    }

    /// For those who watch one inode of a file.
    pub fn at_inode(verb: Verb, inode: INodeNo) -> Self {
        let names = if verb == Verb::Rename { &["old", "new"][..] } else { &["old"] };
        Self::new(verb, names.iter().map(backstage).collect(), FileType::RegularFile, Some(inode))
    }

    /// With `is_first` a folder plays itself, so its own watchers hear, and those in it keep their path.
    pub fn scene(&self, top: &Path, drive: &Drive, inodes: &Inodes, is_first: bool) -> Scene {
        let mut scene = Scene { ways: Vec::new(), parts: Vec::new() };
        let inode_of = |node| inodes.of_node(node).first().copied();
        let last = &self.parts[self.parts.len() - 1].at;
        let is_as_told = |folder: &NodeId| match self.verb {
            Verb::RemoveFolder => drive.path_of_folder(*folder).is_none(),
            _ => stat_at(drive, last).is_some_and(|it| it.node == *folder),
        };
        let real = self.folder.filter(|it| is_first && is_as_told(it)).and_then(inode_of);
        for part in &self.parts {
            let mut part = Part { real: part.real.or(real), ..part.clone() };
            let mut way = vec![top.as_os_str().to_owned()];
            let mut add = |name: &[u8]| way.push(OsStr::from_bytes(name).into());
            if let Some(path) = drive.path_of_folder(part.at.0) {
                path.0.iter().for_each(|it| add(it.as_bytes()));
            } else if let Some(gone) = inode_of(part.at.0) {
                let (at, kind) = (backstage(gone.0), FileType::Directory);
                [BACKSTAGE_NAME, at.1.as_bytes()].into_iter().for_each(&mut add);
                scene.parts.push(Part { at, is_taken: true, kind, real: Some(gone) });
            } else {
                add(BACKSTAGE_NAME);
                part.at = backstage(if part.is_taken { "old" } else { "new" });
            }
            add(part.at.1.as_bytes());
            scene.ways.push(way);
            // Setting times alters nothing in the kernel, so it needs no stand-in.
            let is_real = matches!(self.verb, Verb::Touch | Verb::Grow) && !self.is_at_paths;
            scene.parts.extend((!is_real).then_some(part));
        }
        scene
    }
}
