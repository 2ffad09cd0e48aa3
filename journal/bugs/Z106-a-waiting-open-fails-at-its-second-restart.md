# Z106: a waiting open gives ESTALE at its second restart

A tester found it. An `open` waited for the store while a colleague saved the file before each of two restarts.

**Cause.** A successor refuses a resent open of an outdated version, so that Linux looks the path up again. Linux does that only once.

**Fix.** In the five seconds after a takeover, a second attempt waits for 100 ms at most. It then succeeds, and its reads do the waiting. Its handle is in the record, and so outlasts any number of takeovers.

**Test.** Only the tester's script.

**Cost.** If the store stays away, such a program gets its EIO from `read`, and not from `open`.
