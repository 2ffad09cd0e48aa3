# Testing that released data still opens

Tests against stored bytes covered single records. They did not cover what holds the records: redb's
and SQLite's files, the queue's logs, spool files, the cache's file names, or a backup's parts. Nor
did they show that these still agree with each other after a crash.

So a script works in a lab with the released binary, kills it mid-work, and packs the disks (60 KB).
Tests start today's binary on them. Building the old commit in each test run would need no archive,
but takes minutes, and ties the tests to that commit's dependencies still building.

Two things in the data belong to the time and place of its making.

- **Certificates last a year, and reservations 90 days.** Re-signing them in the test would replace
  the very bytes under test, and a false clock for every process of every run is fragile. Instead the
  archive was made once under a clock sixty years ahead. The price is that the hub's time stands
  still in these tests, so they cannot watch anything expire.
- **Addresses** are in the Raft membership and every enrolment. Each test takes a network namespace
  of its own, and uses the archive's.

The first archive had no unfinished draft, though the script seemed to leave one: a shell's `>&3`
closes a copy of the descriptor, and that is a save.
