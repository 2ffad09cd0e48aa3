# O69: a new empty file takes the mode of the placeholder that it replaced (open)

**How it showed.** Bob leaves an empty new `f`, mode 644. Ann removes it, and within two seconds runs `umask 077; : > f`. After the sync it is 644.

**Found by.** An independent tester of the fixes.

**Cause.** By reading: the refill takes the removal back, and the hub has one placeholder give way to another machine's, attributes and all.

**Not attempted.** It was found as the round ended. Sending the removal first would mend it, but changes how render nodes claim frames, and that needs the simulator's long runs.

**Test.** `renamed_aside::known_bug_o69_*`.
