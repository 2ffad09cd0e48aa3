//! Turning away a workstation while another copy of its data folder is running, or holds a
//! reservation or a lock.

use std::time::{Duration, Instant};

use rushes_format::MachineId;
use rushes_hub_api::protocol::{HubProtocol, PULSE_INTERVAL};
use rushes_hub_api::{HubError, Occupant, Reception};
use rushes_ledger::{self as ledger, Action, Command, Refusal, Time};
use rushes_wire::Responder;
use tokio::time::sleep;

use super::Service;
use super::unrecorded::Wait;
use crate::replica::{Claim, Ruling};

/// The last bytes of a run that has ended may be read a little after the next one arrives.
const LATE_BYTES_TIME: Duration = Duration::from_millis(500);
const CONTEST_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Service {
    /// Runs `pulses` for as long as no other copy is served, and returns why they stopped.
    pub(super) async fn while_occupant(
        &self,
        machine: MachineId,
        (occupant, reception): (Occupant, Reception),
        token: Time,
        responder: &Responder<HubProtocol>,
        pulses: impl Future<Output = HubError>,
    ) -> HubError {
        let claim = |was_turned_away| {
            let silence = responder.last_heard().elapsed();
            Claim { machine, occupant, silence, was_turned_away }
        };
        let serving = async {
            if let Err(reason) = self.require_home(machine, occupant) {
                return reason;
            }
            // Only now, as its own later requests bring later tokens.
            let now = Time(self.replica.now_ms());
            if ledger::has_reserved_since(&self.replica.applied_view(), machine, token, now) {
                return HubError::HeldElsewhere;
            }
            let is_admitted = match reception {
                Reception::NoneYet => self.contest(|| claim(false)).await,
                // In a failover its first pulse cannot wait for a leader.
                Reception::Served => true,
                Reception::TurnedAway => {
                    self.replica.claim(claim(true)).await == Some(Ruling::Granted)
                }
            };
            if !is_admitted {
                return HubError::Copied;
            }
            let displacement = async {
                while self.contest(|| claim(false)).await {
                    // A machine's first home can wait for its first change.
                    if ledger::home(&self.replica.applied_view(), machine).is_some()
                        && self.move_in(machine, occupant).await == Err(HubError::HeldElsewhere)
                    {
                        return HubError::HeldElsewhere;
                    }
                    sleep(PULSE_INTERVAL).await;
                }
                HubError::Copied
            };
            tokio::select! {
                biased;
                reason = displacement => reason,
                reason = pulses => reason,
            }
        };
        tokio::select! {
            biased;
            () = responder.cancelled() => {
                self.replica.note_departure(machine, occupant);
                HubError::Offline("the caller has gone".into())
            }
            reason = serving => reason,
        }
    }

    /// False once another occupant has been heard since the call. With no leader nothing commits,
    /// so nobody need be turned away.
    async fn contest(&self, claim: impl Fn() -> Claim) -> bool {
        let arrival = Instant::now();
        loop {
            let waited = arrival.elapsed();
            match self.replica.claim(claim()).await {
                Some(Ruling::Granted) | None => return true,
                Some(Ruling::Occupied(silence)) if silence + LATE_BYTES_TIME < waited => {
                    return false;
                }
                Some(Ruling::Occupied(_)) => sleep(CONTEST_CHECK_INTERVAL).await,
            }
        }
    }

    /// For a workstation that may have attached while there was no leader to ask.
    pub(super) async fn require_occupant(
        &self,
        machine: MachineId,
        occupant: Option<Occupant>,
    ) -> Result<(), HubError> {
        let Some(occupant) = occupant else { return Ok(()) };
        self.require_home(machine, occupant)?;
        let claim = Claim { machine, occupant, silence: Duration::ZERO, was_turned_away: false };
        match self.replica.claim(claim).await.ok_or(HubError::NotLeader(None))? {
            Ruling::Granted => self.move_in(machine, occupant).await,
            Ruling::Occupied(_) => Err(HubError::Unavailable(
                "it is finding out whether a copy of this machine is running".into(),
            )),
        }
    }

    /// Asked before any claim, so that a copy never takes the place of one that will return.
    fn require_home(&self, machine: MachineId, occupant: Occupant) -> Result<(), HubError> {
        let (view, now) = (self.replica.applied_view(), Time(self.replica.now_ms()));
        match ledger::holds_elsewhere(&view, machine, &occupant.home, now) {
            true => Err(HubError::HeldElsewhere),
            false => Ok(()),
        }
    }

    async fn move_in(&self, machine: MachineId, occupant: Occupant) -> Result<(), HubError> {
        let last = ledger::home(&self.replica.applied_view(), machine);
        if last == Some(occupant.home.after(last)) {
            return Ok(());
        }
        let (actor, action) = (machine.into(), Action::MoveIn(occupant.home));
        // A lease may be waiting for it.
        match self.commit(Command::Manage { actor, action }, Wait::Never).await {
            Err(HubError::Refused(Refusal::Forbidden)) => Err(HubError::HeldElsewhere),
            other => other.map(drop),
        }
    }
}
