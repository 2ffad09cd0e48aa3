# W118: a crash under a redirection

**How it shows.** The mount crashes between a command's `close` and its shell's. `{ command; } > f` exits 0, as a shell ignores the EIO from its own `close`. The file is still old, the new bytes are in history as unfinished, and the user is told.

**Cause.** The shell still has the file, so the command's `close` is no save.

| Option | Why not |
|---|---|
| Save at each command's `close` | `{ head; body; } > f` would make its head the version |
| After the crash, save if the shell closes without another write | The bytes were never synced or recorded, so the next process cannot tell that it has them all |
| Sync and record the draft at each command's `close` | It would allow the last row. But a loop of commands pays a sync for each, and the successor needs the writer's whole state, which only an orderly restart hands over |

None of those was built.

**Fix, in release 2.** The record says when a command has closed a shell's file with nothing written since. After a crash those bytes become a conflict, as nobody can say whether they are whole.
Test: `takeover::w118_*`.

**What a shell writes itself,** as by `echo`, is kept as unfinished. It also becomes a conflict if the file is then closed with no write refused and no command's `close` failed, since the script has heard nothing. A lock file never does.
Its first 4 KiB are spooled before each write is answered. A small write is otherwise held in memory for 10 ms, which is the whole of the window. Test: `unnoticed::w118_*`.

**A wrong turn (Z161).** At first those bytes became a conflict at the takeover. A tester showed that one crash then froze every running script's log and lock file, so the job's retry failed at every desk. Spooling every write had also made a loop of 20,000 echoes four times as slow.

**Left.** What a command has left still becomes a conflict at the takeover, even if a later command then fails. `scripts/checks/takeover.py` fails on that whenever it crashes a mount. Putting that conflict off too should mend it, and has not been tried.
A second takeover before that close leaves the bytes as unfinished. A shell's `>>` can be too new for the disk to know of, and then there is only a notice.

## A handle that had not written

After a crash it gives EIO to `read` and `close`, so a program that opens a file to read and write only in order to lock it fails. Its lock stays.

**Tried,** in `980f6cbb` and `eb76876d`. While its draft equalled a version, such a handle was recorded as a reader of that, and was lost at its first change. `scripts/checks/takeover.py` then passed with three seeds. An independent test found two faults:

- A mapping that had touched no page before the crash could load one afterwards, and its stores were dropped with no error. The second commit mended that.
- Opens to write share their bytes, and a reader does not. So after another program had written, the handle read old bytes with no error, and its program's next save replaced that work untold.

EIO is safe, so it was taken out. The check now allows what the manual says: EIO from a handle that was open to write at a crash, but never from the lock itself.

## Stores after a crash

**Showed.** A program had mapped a file, touched a page and closed the descriptor. Its stores to that page after a crash were refused as they were written back, which `munmap` does not report. Nobody was told.

**Fix.** The first write-back through a lost handle gives a notice. Test: `takeover::stores_through_a_mapping_*`.

**Left until [release 2](W124-stores-after-a-crash.md).** Those stores are not kept. There is no notice if the file has lost its name, or is a SQLite connection's.
