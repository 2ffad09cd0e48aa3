//! The bench's tree: one project of shots, each a folder of frames. Any file's id follows from its
//! number, so ten million need no list.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_format::{BlockId, BlockKey, FileRef, ReceiptKey};
use rushes_ledger::{
    Attributes, Base, Change, Content, FileId, Name, OpId, Operation, Place, Put, Submission, Time,
};

pub const FRAMES_PER_SHOT: u64 = 1000;

/// A folder. Each has an incarnation of its own, as if a different process had written it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Shot(u64);

impl Shot {
    pub fn id(self) -> FileId {
        FileId::new(self.0, 0)
    }
}

pub struct Tree {
    random: StdRng,
    receipts: ReceiptKey,
    project: Shot,
    /// Those with all their frames.
    pub full_shots: Vec<Shot>,
    /// The last save of each frame that was edited; `None` while one is under way.
    edited: HashMap<(Shot, u64), Option<OpId>>,
    pub files: u64,
}

/// A new version of an old frame.
pub struct Edit {
    frame: (Shot, u64),
    op: OpId,
}

impl Tree {
    pub fn new(seed: u64, receipts: ReceiptKey) -> (Tree, Submission) {
        let mut random = StdRng::seed_from_u64(seed);
        let project = Shot(random.random());
        let tree = Tree {
            random,
            receipts,
            project,
            full_shots: Vec::new(),
            edited: HashMap::new(),
            files: 0,
        };
        (tree, make_folder(FileId::ROOT, project))
    }

    pub fn new_shot(&mut self) -> (Shot, Submission) {
        let shot = Shot(self.random.random());
        (shot, make_folder(self.project.id(), shot))
    }

    /// Frames count from 1, and so do the sequence numbers of the shot's operations.
    pub fn new_frame(&mut self, shot: Shot, frame: u64, sequence: u64) -> Submission {
        self.files += 1;
        self.save((shot, frame), OpId { incarnation: shot.0, sequence }, None)
    }

    /// Half the time, an edit from `author`'s workstation of any frame in the tree.
    pub fn maybe_edit(&mut self, author: Shot, sequence: u64) -> Option<(Edit, Submission)> {
        self.random.random_bool(0.5).then_some(())?;
        let frame = (self.any_full_shot(), self.random.random_range(1..=FRAMES_PER_SHOT));
        let created_by = OpId { incarnation: frame.0.0, sequence: frame.1 };
        let base = self.edited.insert(frame, None).unwrap_or(Some(created_by))?;
        let op = OpId { incarnation: author.0, sequence };
        Some((Edit { frame, op }, self.save(frame, op, Some(base))))
    }

    pub fn committed(&mut self, edit: Edit) {
        self.edited.insert(edit.frame, Some(edit.op));
    }

    pub fn any_full_shot(&mut self) -> Shot {
        self.full_shots[self.random.random_range(..self.full_shots.len())]
    }

    fn save(&mut self, (shot, frame): (Shot, u64), id: OpId, base: Option<OpId>) -> Submission {
        let (root, key) = (BlockId(self.random.random()), BlockKey(self.random.random()));
        let content =
            Content::Blocks(FileRef { root, key, size: self.random.random_range(1..50_000_000) });
        let place = place(shot.id(), format!("sh{:04}_comp_v003.{frame:07}.exr", shot.0 % 10_000));
        let modified_ns = self.random.random_range(1 << 60..1 << 61);
        let attributes = Attributes { mode: 0o644, modified_ns, ..Attributes::default() };
        let base = base.map_or(Base::Nothing, Base::Edited);
        let change = Put::new(FileId::new(shot.0, frame), base, place, content, attributes).into();
        let operation = Operation { id, reservation: None, made: Time::ZERO, change };
        Submission { receipt: Some(self.receipts.issue(root, 0)), ..operation.into() }
    }
}

fn make_folder(parent: FileId, shot: Shot) -> Submission {
    let place = place(parent, format!("{:016x}", shot.0));
    let change = Change::MakeFolder { folder: shot.id(), place, attributes: Attributes::default() };
    Operation {
        id: OpId { incarnation: shot.0, sequence: 0 },
        reservation: None,
        made: Time::ZERO,
        change,
    }
    .into()
}

fn place(folder: FileId, name: String) -> Place {
    Place { folder, name: Name::new(name).expect("a short, plain name") }
}
