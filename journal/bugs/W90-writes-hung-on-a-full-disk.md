# W90, W92, W94: writes hung, or crawled, on a full disk or bucket

**Found by** an independent test of the write path.

**How it showed.** Once a large open file had filled the disk, every write hung, past SIGKILL. A full bucket did the same slowly. A 100 KB save waited behind a large one.

**Cause.** Freeing a spool needed a new log, for which no room was kept. A block counted as progress when it was handed over, so failing retries kept every wait alive. Small saves could overdraw the window by one step only.

**Fix.** A stream sets room aside for its next log, and freeing goes on after an outage or a failure with no write to prompt it. Progress is disk that has come back, or a block that has arrived for the first time. A wait ends with its caller, and after ten minutes at most. Saves of up to 512 KiB pass while 5 MiB are free.

**Test.** `full_machine::window::w90_*` and `w92_*`, and `w94_*` in the workstation's `publish/window.rs`. Each fails without its fix.

**Cost.** At least 128 KiB for each draft that has filled a spool.

**What failed.** The first fix sampled the latest arrival whenever a block was handed over. A retry could sample a block that had arrived long before, and that renewed the wait by 30 seconds. `w92_*` failed 8 runs of 8 under load. Every arrival is now noted as it happens, and a failed upload hears its outstanding answers: 48 runs of 48 passed.
