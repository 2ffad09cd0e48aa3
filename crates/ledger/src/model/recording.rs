//! Files that others may read while they grow.
//!
//! A *recording* is one writer's filling of a new file. Its versions fall into *runs*, in which each
//! is a prefix of the next. So a reader may move on within a run, and has still read only one version.

use rushes_format::FileRef;
use serde::{Deserialize, Serialize};

use crate::{Entry, OpId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// No operation of the recording has an earlier id.
    pub recording: OpId,
    /// It rises whenever bytes change that a version has had.
    pub number: u64,
}

/// A version's place in its recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InRun {
    pub run: Run,
    /// It is a *checkpoint*: its writer has not finished, and the next version will take its place.
    pub is_growing: bool,
}

/// The last that is known of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEnd {
    pub run: Run,
    pub content: FileRef,
}

/// What an entry tells those who follow its file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    pub growth: Option<InRun>,
    /// The run before this version's. A follower may never hear of its last checkpoint otherwise, as
    /// a finished header comes straight after the last frame.
    pub earlier: Option<RunEnd>,
    /// This version is no checkpoint, but its writer still has the file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_open: bool,
}

impl Entry {
    pub fn growth(&self) -> Option<InRun> {
        self.recording.as_ref()?.growth
    }

    pub fn is_growing(&self) -> bool {
        self.growth().is_some_and(|it| it.is_growing)
    }

    pub fn is_open(&self) -> bool {
        self.recording.as_ref().is_some_and(|it| it.is_open)
    }

    pub(crate) fn set_open(&mut self, is_open: bool) {
        let recording =
            Recording { is_open, ..self.recording.as_deref().copied().unwrap_or_default() };
        self.recording = (recording != Recording::default()).then(|| recording.into());
    }

    pub fn run_ends(&self) -> impl Iterator<Item = RunEnd> + use<> {
        let own = self.growth().zip(self.content.blocks());
        let own = own.map(|(InRun { run, .. }, content)| RunEnd { run, content });
        own.into_iter().chain(self.recording.as_ref().and_then(|it| it.earlier))
    }

    /// Whether `op`, if it made a version of this file, made a checkpoint on the way to this one.
    pub(crate) fn has_grown_from(&self, op: OpId) -> bool {
        self.growth().is_some_and(|InRun { run: Run { recording, .. }, .. }| {
            recording.incarnation == self.made_by.incarnation
                && (recording..self.made_by).contains(&op)
        })
    }

    pub(crate) fn end_growth(&mut self) {
        if let Some(Recording { growth: Some(growth), .. }) = self.recording.as_deref_mut() {
            growth.is_growing = false;
        }
    }
}
