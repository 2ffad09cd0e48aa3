# H13: a workstation showed its own old saves while it sent them again

**Showed as** version 1 after version 2, and a colleague's file missing, for as long as the store was away.

**Cause.** Remembered changes were put back in the queue, which is also the view's overlay.

**Fix.** They are sent from their own table (`drive/src/recovery/resending.rs`), and never shown. The mirror has them or something newer, and keeps that
([H14](H14-reader-goes-back.md)). A repeat goes without a receipt, so it needs no store.

**Tests.** `restored::h13_*`; `restored_in_any_order` compares every view after every step.

**Costs.** One more round trip before the first change that was really lost.
