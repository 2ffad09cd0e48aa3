# T20: the console showed a cut-off office as idle

**Seen.** With an uplink cut and a read stuck, Transfers said "0 B/s" and that nothing was waiting.

**Cause.** No report looked the same as a report of nothing.

**Fix.** The hub says whether any machine of the office answers. If none does, its rates are "Unknown", and the page says
that its transfers are not known.

**Test.** `console::honest::t20_*`.

**Cost.** A field in the hub's protocol.
