# T56: the console's revoke page could miss a machine's unsent work

**Found by.** `console::honest::t11_*`, once in a loaded CI run, and then in 2 runs of 52.

**Seen.** Seconds after a workstation came back with a save that it could not send, the page that revokes it gave no warning. That page does not refresh.

**Cause.** When the cut ended, its old connection delivered reports from before the save. The hub took them for the newest, until the next came a second later.
Logging showed such reports, five seconds old, in many of the runs.

**Fix.** For a second and a half after a report, the hub ignores that machine's reports that have an earlier clock.

**Tests.** That one, which then passed 52 runs of 52, and now prints the page when it fails. `directory::tests::a_late_report_*` has the rule, and was written with it.

**Limit.** A late report still counts if the machine has been silent for longer. A clock that is set back costs one report.
