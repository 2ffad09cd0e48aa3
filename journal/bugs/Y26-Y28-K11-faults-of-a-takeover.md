# Y26, Y28, K11: three faults of a takeover

An independent test of release 1 found them.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| Y26 | A refused restart ended a recording for its followers | Its draft was packed first, which counts as showing its bytes | Nothing is packed until the restart is known to be allowed | `unnoticed::y26_*` |
| Y28 | A restart in playback ended passthrough for an ordinary user | The new service took the closing of an earlier one's frame for nonsense, and exited | It closes that frame | `passthrough::y28_*` |
| K11 | SQLite called a whole database malformed after a crash | It takes EIO from `read` for damage | A lost connection reads EREMOTEIO | `unnoticed::k11_*` |

Each test fails with release 1's program.
