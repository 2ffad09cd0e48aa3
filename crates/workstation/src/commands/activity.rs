//! What this office is pulling, as far as this machine's user may see.

use rushes_hub_api::activity::OfficeActivity;

use super::Context;
use crate::control::reports::Pull;

/// `None` if the hub cannot say.
pub(super) async fn of_office(context: &Context<'_>) -> Option<OfficeActivity> {
    let offices = context.parts.hub.activity().await.ok()?;
    offices.into_iter().find(|it| Some(&it.office) == context.parts.member.office.as_ref())
}

pub(super) fn pulls(context: &Context<'_>, office: &OfficeActivity) -> Vec<Pull> {
    let describe = |pull: &rushes_hub_api::activity::Pull| Pull {
        path: context.absolute(&pull.path),
        purpose: pull.purpose,
        machines: pull.machines,
        done_bytes: pull.done_bytes,
        total_bytes: pull.total_bytes,
        bytes_per_s: pull.bytes_per_s,
        stalled: pull.is_stalled,
        seconds_left: pull.time_left().map(|time| time.as_secs()),
    };
    office.pulls.iter().map(describe).collect()
}
