//! Small messages between the workstations of an office, which mean nothing to the swarm.

use std::sync::OnceLock;

use rushes_format::MachineId;

use super::{Request, Response};
use crate::Swarm;

pub(super) type Answerer = OnceLock<Box<dyn Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync>>;

impl Swarm {
    /// `answer` must be quick. Only the first is kept.
    pub fn answer_notes(&self, answer: impl Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync + 'static) {
        self.0.upkeep.answerer.get_or_init(|| Box::new(answer));
    }

    pub async fn pass_note(&self, to: MachineId, note: Vec<u8>) -> Option<Vec<u8>> {
        match self.ask(to, Request::Note(note.into())).await?.head {
            Response::Note(answer) => Some(answer.into()),
            _ => None,
        }
    }
}
