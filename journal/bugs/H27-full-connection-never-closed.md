# H27: a connection with a full budget was never closed

**How it showed.** A caller whose open calls filled the 128 MiB budget could go, and the server kept the calls and the descriptor.

**Cause.** The socket is not read while there is no room, so its close was never seen.

**Fix.** While it waits for room, the server asks the kernel twice a second whether the connection has ended. Keepalive covers a close that is stuck
behind unread bytes.

**Test.** `a_caller_that_goes_while_its_requests_fill_the_budget_is_noticed`.

**Cost.** None.
