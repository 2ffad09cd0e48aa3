# A6: a restore let a revoked machine back in

**Showed as** a revoked workstation listing and deleting files after `hub restore`.

**Cause.** Only the hub's log held revocations for good. Other nodes replaced their rosters with the restored hub's.

**Fix.** The hub gives each revocation a proof, under the key that only hubs and stores have. Every node keeps all of them in `revocations`, refuses those machines for good,
and shows a hub those that its roster lacks; the hub then revokes them again. A restore or an override also withdraws every invitation, since the revoked machine may know one.

**Test.** `backup::returning::a6_*`; `h3_*` for invitations.

**Rejected.** Believing a bare list, which would let any workstation revoke any other.

**Left.** From the restored hub's start until the first store or workstation that knew reaches it, normally about a second, the hub itself would admit the machine.
Stores and peers never do. Changes of rights in the lost stretch are not brought back.

**Costs.** One file on each node, and one request whenever the roster's revocations change.

`backup::returning::known_bug_a6_*` shows what is left.
