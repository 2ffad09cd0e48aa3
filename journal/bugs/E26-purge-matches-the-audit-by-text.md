# E26: a purge blanked another project's audit, and kept its own names

**Found by** an independent test of retention and purging.

**Showed.** That happened if the project had been renamed, or another had once had its name. A whole project's snapshot kept its name in any case.

**Cause.** It searched the text for the project's last name. It also took any forgotten file for one of its own.

**Fix.** A line that has a path records its project and file by id. A purge goes through the audit before it erases its files.

**Test.** `e26_a_purge_finds_its_lines_in_the_audit_whatever_has_been_renamed`.

**Earlier releases' lines.** Those have no ids, and were still matched by text, which blanked a namesake's and missed a renamed project's. Their ids cannot be recovered, since a path then may have led anywhere.
Blanking them all would destroy other projects' records. So the eighth edition leaves them, and the report counts every such line that has a path. Test: `e26_a_purge_blanks_no_line_by_its_text_*`.

**Cost.** An old line that does name the purged project now stays.
