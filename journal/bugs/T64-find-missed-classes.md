# T64: `find` matched nothing for a named class

**Found by** an independent test of the commands.

**Showed.** `[[:digit:]]` found nothing, and the command succeeded.

**Cause.** Classes were read as lists of letters.

**Fix.** They are parsed, and an unknown one is refused.

**Test.** `t64_a_named_class_matches_as_in_the_shell`.

**Later.** `?` missed `ß` and bytes that are not UTF-8, so a name is now also matched as it was typed. The folder itself can match (`t64_*` in `studio/usage.rs`).
