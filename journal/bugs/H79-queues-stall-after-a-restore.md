# H79: two queues stalled after a restore (open)

**Found by.** An independent check of the promises, once, in seed 12107 at `311d97b7`.

**Seen.** Both stores were down for 109 s, on a machine whose disk was saturated. The hub was then restored. Four minutes later `sync` still waited,
and two workstations each had about 200 queued saves. The run was stopped there, so it is not known how it would have ended.

**Cause.** Not traced. They may have waited for each other, which `resend-wait-seconds` would end. It is not known whether earlier builds do it.

**Left.** It has no test, and no fix has been tried.
