# O177: a job that ran `smbclient` made the gateway forget a sleeping laptop's base

**Found by** an independent test of the gateway.

**Showed.** After 20 fetches under Ann's login, her laptop's stale save replaced a colleague's, who was told.

**Cause.** Each `smbclient` is a new client, and a name kept only a person's last 16.

**Fix.** Earlier clients' bases are shortened, and no longer dropped (`state/bases/away.rs`). Dropping the current ones first would not do, as the colleague may save later.

**Test.** `pruning::o177_*` in `drive`.

**Cost.** The row of a name that very many clients read grows by up to 1,024 short entries.

**Left.** A base is still forgotten after that many later clients at its name: `known_bug_o177_*`. A shortened base does not follow a rename.

**Since release 2.** A name that has forgotten a client remembers that it has. A client that seems new there must then load the file before it replaces it, or it conflicts. The test is `pruning::o177_once_*`.
