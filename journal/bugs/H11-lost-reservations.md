# H11: a restore forgot reservations, and revived released ones

**Showed as** two holders of one scope, and confirmed saves turning into conflicts.

**Cause.** Grants and releases were not sent again, and saves were judged late against the restored hub's reservations.

**Fix.** A holder takes each of its own back, under its number and until its time (`Change::Recall`). Releases are sent again. A change that is sent again is as late as it
first was, and the lost history's reservations do not hold it: it came before or after them. A workstation honours the reservations that it had seen until their holder
returns, their term ends or an admin gives up.

**No fix exists** for a scope that nobody present knew of, short of a backup before each grant. It may be granted again, and its first holder is told.
An admin's `break` in the lost stretch is not repeated.

**Tests.** `restored::h11_*`, `restored_in_any_order`.

**Costs.** One row for each ended reservation. The hub takes a workstation's word for what it had held, so after a restore an altered one could pass the earlier reservations, in projects that it may edit.
