# A node could abort as it exited

**Seen.** `console::the_console_is_never_*` died of SIGABRT after printing its refusal, in about one start in a thousand.

**Cause.** `main` returned while Raft's threads ran. AWS-LC's destructor locks its random generator for good, and a thread that then begins a handshake calls `abort`.

| Option | Verdict |
|---|---|
| Stop every thread first | A hub that has failed cannot wait for its own threads, which may be stuck on a disk |
| End `main` with `_exit` | It misses `process::exit`, which clap and the hub's failing disk use, and a panic in a debug build. Each new caller would have to know |
| Register a handler with glibc's `on_exit` that calls `_exit` | Chosen. Handlers run before destructors, so one line covers every way out |

The hub also checks its console's address and certificate before it starts the replica.

**Test.** `exiting::no_destructor_*` asks the dynamic linker whether destructors ran, which needs no race. It failed without the fix.
With a preloaded library that holds the exit open for 50 ms, 68 of 200 exits aborted before, and none of 200 after.

**Cost.** The binary needs glibc. Tools that write their results at exit, such as coverage and leak checkers, get no chance to.
