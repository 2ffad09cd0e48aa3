//! Carries the drive's questions about locks to colleagues, and tells it who they are.

use std::sync::Arc;

use anyhow::Context;
use rushes_drive::{LockAnswer, LockQuestion};
use rushes_format::MachineId;
use rushes_hub_api::colleagues::Colleagues as List;

use super::links::{self, Unanswered};
use super::protocol::{Request, Response};
use crate::Parts;

pub(crate) async fn ask(parts: Arc<Parts>, asked: (MachineId, u64), question: Arc<LockQuestion>) {
    let answer = match links::call(&parts, asked.0, Request::Lock((*question).clone())).await {
        Ok(Response::Lock(answer)) => Some(answer),
        // It will never object, so an online desk need not dial it for each lock.
        Err(Unanswered::TooOld) if parts.hub.is_online() => Some(LockAnswer::NotAdrift),
        _ => None,
    };
    if let Some(answer) = &answer {
        parts.colleagues.links.note_drift(asked.0, *answer != LockAnswer::NotAdrift);
    }
    parts.local.with_drive(|drive, now| drive.handle_colleagues_answer(now, asked, answer));
}

pub(super) fn tell_rights(parts: &Parts, list: &List) {
    let others = list.desks.iter().filter(|(id, _)| **id != parts.member.id);
    let others = others.map(|(id, it)| (*id, (it.workstation.clone(), it.user.clone()))).collect();
    parts.local.with_drive(|drive, _| drive.set_colleagues(others));
}

pub(crate) fn ignore(parts: &Parts, workstation: &str) -> anyhow::Result<()> {
    let list = parts.colleagues.list();
    let mut others = list.desks.iter().filter(|(id, _)| **id != parts.member.id);
    let (id, _) = others.find(|(_, it)| it.workstation == workstation).with_context(|| {
        format!("{workstation} is no other workstation of this office on your projects; `rushes status` names the one that refused")
    })?;
    parts.local.with_drive(|drive, _| drive.ignore_colleague(*id));
    Ok(())
}
