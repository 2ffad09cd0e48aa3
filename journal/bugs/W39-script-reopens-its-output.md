# W39: a script that reopens its own output makes a version that nobody wrote

**How it showed.** `{ printf head; printf + >> /dev/stdout; } > f` gives `old+`, and then `head+`.

**Cause.** The second open is a writer of its own. It closes while the first is replacing the file, so its version is the last save
with its line.

**Fix.** Opening a descriptor again, through `/dev/stdout` or `/dev/fd`, joins the writer that is replacing the file (`volume/reopening.rs`). The kernel does not say how
a file was reached, so a write-only open by that writer's family is refused once with ESTALE. The kernel tries again, and looks the name up first only if there was one.

**Tried.** Taking every descendant's open as part of the replacement would catch each job that appends to a service's log by name. Their closed saves would wait
for the service, and be unfinished if it were killed.

**Mended.** An independent tester killed a script that had written only through the second open, and its half was saved. The two opens now share their list of writers.

**Left.** An open to read and write, or one beside a second writer of the same family, is a writer of its own, as by name. The mount finds a writer's
last descriptor by its access mode, so with two modes it would take a `close` in the middle for the last, and publish half. With two writers nothing says which was reopened.

**Test.** `writers::w39_*`, which failed before.

**Cost.** Such an open takes one or two more requests.

**Tried.** Letting an open to read and write join too gave the known bug's test its one version. But `exec 3>f 4<>/dev/fd/3; printf half >&4; exec 3>&-`, a `sync` and a kill then published the half,
which is unfinished today. That was not kept.

**Second fix.** A reopening that cannot join gets EBUSY, with its reason in `rushes status` (`closes::w39_*`). Refusing all of them was the plan, but Go's `os.Create` opens to read and write, so
`tool -o /dev/stdout > f` would fail. One that empties the file saves only what it wrote, and is still allowed.
