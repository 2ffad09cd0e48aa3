# W36: a time that was set before `munmap` was overwritten

**How it showed.** A program stored through a mapping, set the file's time, and unmapped it. The file had the time of the `munmap`.

**Cause.** The mount stamps a file when its pages arrive. A local disk does so at the store.

**Fix.** Before it sets a time, the mount has Linux write back the file's pages. Later stores still stamp it.

**Test.** `writers::w36_*`, which failed before.

**Cost.** Setting the time of a file that is open to read and write drops its cached pages.
