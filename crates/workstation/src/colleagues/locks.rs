//! Carries the drive's questions about locks to colleagues.

use std::sync::Arc;

use anyhow::Context;
use rushes_drive::{LockAnswer, LockObjection, LockQuestion};
use rushes_format::MachineId;

use super::links::{self, Unanswered};
use super::protocol::{Request, Response};
use super::{cards, greeting, seeking};
use crate::Parts;

pub(crate) async fn ask(parts: Arc<Parts>, asked: (MachineId, u64), question: Arc<LockQuestion>) {
    if asked.0 == parts.member.id {
        seeking::search(&parts).await;
        // With the hub, one search is enough: whoever comes back without it greets this desk.
        let answer = (!question.is_from_offline()).then_some(LockAnswer::NotAdrift);
        return parts
            .local
            .with_drive(|drive, now| drive.handle_colleagues_answer(now, asked, answer));
    }
    // Its answer may go by this desk's card, and whether it is asked at all by its own.
    if !cards::is_introduced(&parts, asked.0) {
        greeting::exchange(&parts, asked.0).await;
    }
    if !parts.local.peek(|drive| drive.may_ask(asked.0, &question)) {
        return parts
            .local
            .with_drive(|drive, now| drive.handle_colleagues_answer(now, asked, None));
    }
    let call = || links::call(&parts, asked.0, Request::Lock((*question).clone()));
    let mut response = call().await;
    // It may have restarted, and so lost the card.
    if matches!(response, Err(Unanswered::Estranged)) {
        greeting::exchange(&parts, asked.0).await;
        response = call().await;
    }
    let answer = match response {
        Ok(Response::Lock(answer)) => Some(answer),
        // It will never object, so an online desk need not dial it for each lock.
        Err(Unanswered::TooOld) if parts.hub.is_online() => Some(LockAnswer::NotAdrift),
        Err(Unanswered::Estranged) if links::may_object(&parts, asked.0) => {
            Some(LockAnswer::Refused(LockObjection::Unknown))
        }
        _ => None,
    };
    if let Some(answer) = &answer {
        parts.colleagues.links.note_drift(asked.0, *answer != LockAnswer::NotAdrift);
    }
    parts.local.with_drive(|drive, now| drive.handle_colleagues_answer(now, asked, answer));
}

pub(crate) fn ignore(parts: &Parts, workstation: &str) -> anyhow::Result<()> {
    let list = parts.colleagues.list();
    let others = list.desks.iter().filter(|(id, _)| **id != parts.member.id);
    let mut others =
        others.map(|(id, it)| (*id, it.workstation.clone())).chain(cards::heeded(parts));
    let (id, _) = others.find(|(_, it)| it == workstation).with_context(|| {
        format!("{workstation} is no other workstation of this office on your projects; `rushes status` names the one that refused")
    })?;
    parts.local.with_drive(|drive, _| drive.ignore_colleague(id));
    Ok(())
}
