# W60: an SMB client that came back as a new one published half a file

**How it showed.** A client's link fell silent in mid-save. It connected again under another GUID and named its old session. The half became the version, and nobody was told.
`smbcontrol close-share` did the same.

**Found by.** An independent tester of real clients.

**Cause.** [W13](W13-lost-smb-connection.md) knows a lost client by a closed connection, or by Samba's acting as root. Here the old connection still stands, and Samba closes as its last user.
A client that keeps its GUID is handed to its old process, which is root by then, so that case was right.

**Fix.** `strace` shows the same calls up to the `close` in both cases. Afterwards Samba either writes an answer to its connection, or leaves the share with none. So its `close` of a
replacement is provisional: readers wait, and the save is taken back if Samba comes to rest outside the share having written nothing (`mount/src/smb_answers.rs`).

**Tried, on paper.** Going by how long the connection has been idle would call a real save unfinished whenever Samba had stalled.

**Test.** `smb::w60_*`, which fails on the build before, as the tester's script does.

**Limit.** It needs a mount that may inspect Samba, as the manual's set-up has.

**Left, with no fix** (`saving::known_bug_w60_*` in the drive's rules). A crash of the mount in the millisecond between still sends the half. Samba shows what it meant only after its `close` has returned,
and for a real save it shows that by telling the client. So at that `close` the disk must already hold the save, and it holds the same in both cases. Keeping such a save as unfinished
after a crash would undo one that a client had seen succeed. Nothing was tried in code. The last save stays in history.

**Cost.** Each such `close` looks at Samba's sockets, and the next open of the file waits about a millisecond for the answer.

**Challenged again,** by a model that did not write the argument. It shows that the save must be sent, but not that it must be sent in silence. The mark now records that its `close` was in doubt,
and a start that finds one says that the file may be unfinished (`saving::w4_w60_*`). The rest holds.

**Refuted.** The argument knew two outcomes, the version and "unfinished". Never-dropped allows a third. A start that finds a doubtful mark now sends it on a base that is no version, so it is a conflict.
The file stays at its last save, a save that its client saw succeed is a side that cannot be overlooked, and a person looks and chooses. `saving::w4_w60_a_close_that_a_crash_leaves_in_doubt_*` replaces the known bug's test.
The price is a needless conflict if the mount dies in the few milliseconds after a real `close`.

**It came back under load.** `smb::w60_so_it_does_*` published the half once, on a busy machine. Its logs do not say which of these it met, and all are mended.

| Cause | How we knew | Now |
|---|---|---|
| Samba's refusal of a write in flight passed for the answer | `strace` of `close-share`: `chdir("/")`, 129 bytes 10 ms later, and an exit 18 ms after that | One or two refusals, told by their size, are no answer |
| A Samba that had exited was never seen outside the share, and after 2 s doubt meant "saved" | The same trace. The test also kills its client | An exit with no answer leaves the save unfinished |
| So did a stall | Reading | After 10 s it is a conflict |
| `rushes sync` was told to wait only once the mark was on disk, and any handle's release ended the wait | Reading, when a new test found `open_files` at 0 before the verdict | The doubt is the handle's, from before the mark until its release. It counts in `open_files` |

Calling every "has written, and has left" a conflict was rejected on paper: `smbclient put` looks like that whenever the mount looks late.

**Other answers passed for that of the `close`,** and a review found that a failure of `pidfd_getfd`, as before Linux 5.6, passed for a save.

| Samba's sequel | Now |
|---|---|
| It answers a keep-alive, or the end of a share | Told by its size, that is no answer |
| It goes into another share | It has left |
| It has left by the first look, and wrote more than a `close`'s answer and a farewell | The save counts, and its person is told that it may be unfinished |
| Its sockets cannot be borrowed | The same, unless it is seen idle in the share within a second |

A conflict in the last two would stop ordinary saves on a busy or old machine, we thought. But the half was the version, and it was untold if Samba had left and come back to the same share before the mount's first look.

**Last fix.** Both are conflicts, and the outcome "likely" is deleted with its second time limit. To keep a late look from making doubt, the mount also looks during each lookup, open and `chdir` by that process, and the first look that shows an outcome decides.
Samba cannot come back into a share without a `chdir`, which reaches the mount while its working folder is still outside. That ends the untold case. It also settles a real save at its client's next request, however busy the machine is.

**Rejected.** A `postexec` hook would say the same as that `chdir`, but only for a Samba with our settings, and at the price of a process for each disconnection.

**Test.** `smb::clients::w60_*`. A fork holds the file there, so that the release, and with it the first look, comes as late as the test likes. The three conflicts failed before.

**Cost.** A needless conflict if Samba answers, sends more than two small responses without touching the drive, and leaves the share, all before the release arrives. Before Linux 5.6, leaving before the release is enough.
An unlock that gets no verdict keeps its lock until the file is closed.
