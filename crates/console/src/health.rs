//! What is wrong with the studio, judged by who answers now. Pure.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_format::Role;
use rushes_hub_api::{HubStatus, MachineStatus};

use crate::view::parts::{count, moment_in_words};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    Degraded,
    /// Nothing can be pulled or archived.
    NoStore,
}

pub fn by_office(machines: &[MachineStatus]) -> BTreeMap<&str, Vec<&MachineStatus>> {
    let mut offices = BTreeMap::<_, Vec<_>>::new();
    for machine in machines.iter().filter(|machine| machine.member.role == Role::Workstation) {
        if let Some(office) = &machine.member.office {
            offices.entry(office.as_str()).or_default().push(machine);
        }
    }
    offices
}

/// With a sentence for each thing that is wrong.
pub fn judge(hub: &HubStatus, machines: &[MachineStatus]) -> (Health, Vec<String>) {
    let (mut problems, mut has_store) = (Vec::new(), false);
    for machine in machines.iter().filter(|machine| machine.member.role != Role::Workstation) {
        let name = &machine.member.name;
        match machine.report.as_ref().and_then(|report| report.bucket_trouble.as_ref()) {
            _ if !machine.online => problems.push(format!("{name} does not answer.")),
            Some(cause) => problems.push(format!("{name} cannot use its bucket: {cause}")),
            None => has_store |= machine.member.role == Role::Store,
        }
    }
    for (office, machines) in by_office(machines) {
        let answering = || machines.iter().filter(|machine| machine.online);
        let reports = answering().filter_map(|machine| machine.report.as_ref());
        let cut_off = reports.filter(|report| report.is_cut_off_from_store).count() as u64;
        let is_missed = machines.iter().any(|machine| machine.member.ephemeral.is_none());
        if answering().next().is_none() && is_missed {
            problems.push(format!(
                "No machine in {office} answers. Its uplink is down, or they are all off."
            ));
        } else if cut_off > 0 && has_store {
            problems
                .push(format!("{} in {office} cannot reach a store.", count(cut_off, "machine")));
        }
    }
    if let Some(cause) = &hub.backup.failure {
        let last = hub
            .backup
            .newest
            .map(|time| format!(" The last backup was taken on {}.", moment_in_words(time)));
        problems
            .push(format!("The hub is not being backed up: {cause}.{}", last.unwrap_or_default()));
    }
    if let Some(cause) = &hub.backup.erasing_failure {
        problems.push(format!("The hub's old backups still have a purged project: {cause}."));
    }
    let health = match (has_store, problems.is_empty()) {
        (false, _) => Health::NoStore,
        (true, false) => Health::Degraded,
        (true, true) => Health::Healthy,
    };
    (health, problems)
}

/// It goes on ageing after the machine's last report, which is when it matters most.
pub fn oldest_unsent(machine: &MachineStatus) -> Option<Duration> {
    let reported = Duration::from_secs(machine.report.as_ref()?.oldest_unsent_s?);
    Some(reported.saturating_add(Duration::from_millis(machine.report_age_ms)))
}

/// Whether a store answers, and can use its bucket.
pub fn is_serving(store: &MachineStatus) -> bool {
    store.online && store.report.as_ref().is_none_or(|report| report.bucket_trouble.is_none())
}
