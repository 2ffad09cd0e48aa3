# O23: a stale save became the file after a resolve

**Seen.** Someone resolved a conflict in a colleague's favour and copied the same stale file back. Or a program's deletion
was contested, and it later refilled the name after the colleague had emptied it. Both committed.

**Cause.** Any resolve forgot its user's base. And a program that removed the version that it had was taken to have finished
with the file, even when the removal lost.

**Fix.** A resolve or a restore forgets the user's base only if the chosen version is this workstation's. A contested
deletion gives its program its base back.

**Test.** `guard::o23_*`. `conflicts::c17_after_a_resolve_*` asserted the first fault, and now reads before it saves.

**Cost.** None.

**Later.** Forgetting was wrong too (`calls` seed 1678): after choosing their own version, a user replaced a colleague's next
one with only a notice. Their base now becomes what they chose (`guard::o23_a_user_who_chose_*`).
