//! Turning away a workstation while another copy of its data folder is running.

use std::time::{Duration, Instant};

use rushes_format::MachineId;
use rushes_hub_api::protocol::{HubProtocol, PULSE_INTERVAL};
use rushes_hub_api::{HubError, Occupant, Reception};
use rushes_wire::Responder;
use tokio::time::sleep;

use super::Service;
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
        responder: &Responder<HubProtocol>,
        pulses: impl Future<Output = HubError>,
    ) -> HubError {
        let claim = |was_turned_away| {
            let silence = responder.last_heard().elapsed();
            Claim { machine, occupant, silence, was_turned_away }
        };
        let serving = async {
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
                    sleep(PULSE_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                () = displacement => HubError::Copied,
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
        let claim = Claim { machine, occupant, silence: Duration::ZERO, was_turned_away: false };
        match self.replica.claim(claim).await.ok_or(HubError::NotLeader(None))? {
            Ruling::Granted => Ok(()),
            Ruling::Occupied(_) => Err(HubError::Unavailable(
                "it is finding out whether a copy of this machine is running".into(),
            )),
        }
    }
}
