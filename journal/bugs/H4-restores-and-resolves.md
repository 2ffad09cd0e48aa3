# H4: restores and resolves were not sent again

**Showed as** the rejected content being current again after `hub restore`, and resolved conflicts being open.

**Cause.** Commands went through the queue as requests, and only programs' changes were remembered.

**Fix.** Every change that lasts (`Change::lasts`) is remembered as the submission that was sent, whoever made it. A request is remembered when it is
sent, since it leaves the queue if its answer is lost. It returns in its old place ([H5](H5-order-after-a-restore.md)), so its numbers mean what they meant.

**Tests.** `restored::h4_*`, and `restored_in_any_order`, which restores and resolves in all three ways.

**Found on the way.** The simulator lost a resolve's answer, and everyone then waited for a change that nobody remembered.

**Costs.** A command that never reached the hub could be carried out after a restore; see [H30](H30-failed-command-returns.md).
