//! A hub that has lost history lets a change count at its old time, and a reservation have its old
//! number. So it seals both as it gives them out, and takes no workstation's word for either.

use rushes_format::{MachineId, codec};
use rushes_ledger::{
    Change, Deed, FileId, Outcome, Recollection, Reservation, ReservationId, Seal, Submission,
    Time, Trace, Verdict,
};
use serde::Serialize;

pub(super) struct Seals(pub [u8; 32]);

impl Seals {
    /// A refusal's reservation may be its sender's invention, and is left unsealed.
    pub fn seal_outcome(&self, deed: Deed, outcome: &mut Outcome) {
        let Outcome::Decided { verdict, trace, .. } = outcome else { return };
        trace.iter_mut().for_each(|trace| trace.seal = Some(self.of_trace(deed, trace)));
        if let Verdict::Reserved(reservation) = verdict {
            self.seal_reservation(reservation);
        }
    }

    pub fn seal_reservation(&self, it: &mut Reservation) {
        it.seal = Some(self.of_grant(it.id, it.holder.machine, it.scope, [it.granted, it.until]));
    }

    /// A change with a false trace counts from now, and a false reservation is not granted.
    pub fn discount_false_claims(&self, sender: MachineId, submission: &mut Submission) {
        let deed = Deed { machine: sender, op: submission.operation.id };
        if let Some(resent) = &mut submission.resent
            && !is_same(resent.trace.seal, self.of_trace(deed, &resent.trace))
        {
            resent.trace.time = Time::NEVER;
        }
        let Change::Recall(all) = &mut submission.operation.change else { return };
        for recollection in all {
            if let Recollection::Reservation { id, holder, scope, granted, until, seal, .. } =
                recollection
                && !is_same(*seal, self.of_grant(*id, *holder, *scope, [*granted, *until]))
            {
                *granted = Time::NEVER;
            }
        }
    }

    fn of_trace(&self, deed: Deed, trace: &Trace) -> Seal {
        self.of(&(
            "trace",
            deed,
            trace.time,
            trace.first,
            &trace.follows,
            trace.was_late,
            &trace.digest,
        ))
    }

    fn of_grant(
        &self,
        id: ReservationId,
        holder: MachineId,
        scope: FileId,
        term: [Time; 2],
    ) -> Seal {
        self.of(&("reservation", id, holder, scope, term))
    }

    fn of(&self, claim: &impl Serialize) -> Seal {
        let mut seal = Seal([0; 16]);
        blake3::Hasher::new_keyed(&self.0)
            .update(&codec::encode(claim))
            .finalize_xof()
            .fill(&mut seal.0);
        seal
    }
}

/// By their hashes, so that the time which it takes tells nothing of the true one.
fn is_same(shown: Option<Seal>, true_one: Seal) -> bool {
    shown.is_some_and(|shown| blake3::hash(&shown.0) == blake3::hash(&true_one.0))
}
