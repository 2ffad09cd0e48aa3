//! What makes a late or repeated command harmless.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::{Action, Keeping, Time, keys};

/// The hub issues one just before each command that has a [subject](Action::subject).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Drawn at random for the command, and kept if its sender needs another ticket.
    pub id: u64,
    /// The last log entry at its issue.
    pub after_index: u64,
    /// In log time.
    pub until: Time,
}

impl Action {
    /// The same for any two actions of which one can undo the other. `None` for one that names the
    /// state which it is meant for, or that nothing can undo.
    pub fn subject(&self, sender: MachineId) -> Option<Vec<u8>> {
        Some(match self {
            Self::Invite(invitation) | Self::InviteFrom { invitation, .. } => {
                keys::invitation(invitation.id)
            }
            Self::SetProject(change) => keys::child(crate::FileId::ROOT, &change.name),
            Self::BreakClaim(path) => path.to_bytes(),
            Self::CancelInvitation(id) => keys::invitation(*id),
            Self::SetAddress(_) | Self::MoveIn(_) => keys::member(sender),
            Self::SetUser { user, .. } | Self::ConfirmUser(user) => keys::user(user.trim()),
            Self::Grant { user, project, .. } => {
                [&project.0, &keys::user(user.trim())[..]].concat()
            }
            Self::ClaimBucket { replace: true, .. } => keys::BUCKET.into(),
            Self::Warm { scope, .. } | Self::Unwarm { scope, .. } => keys::warm_order("", *scope),
            Self::Keep(
                Keeping::Retain { project, .. }
                | Keeping::Quota { project, .. }
                | Keeping::Purge { project, .. }
                | Keeping::PurgeUnarchived(project)
                | Keeping::CancelPurge(project),
            ) => keys::policy(*project),
            Self::Keep(Keeping::Borrow(_) | Keeping::BorrowOnly(_) | Keeping::BorrowMore(_)) => {
                keys::borrowed(sender)
            }
            Self::Keep(
                Keeping::GiveUp(_) | Keeping::GiveUpForPurge { .. } | Keeping::Abandon(_),
            ) => keys::COLLECTION.into(),
            _ => return None,
        })
    }
}
