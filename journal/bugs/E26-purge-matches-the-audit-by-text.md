# E26: a purge blanked another project's audit, and kept its own names

**Found by** an independent test of retention and purging.

**Showed.** That happened if the project had been renamed, or another had once had its name. A whole project's snapshot kept its name in any case.

**Cause.** It searched the text for the project's last name. It also took any forgotten file for one of its own.

**Fix.** A line that has a path records its project and file by id. A purge goes through the audit before it erases its files.

**Test.** `e26_a_purge_finds_its_lines_in_the_audit_whatever_has_been_renamed`.

**Left.** Lines that an earlier release wrote have no ids, and are still matched by text.
