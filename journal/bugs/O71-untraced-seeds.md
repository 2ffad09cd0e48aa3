# O71: seven seeds of `calls` take a colleague's unloaded content away with no conflict (open, traced in part)

**Seen.** Seven of the latest 235,000 seeds, which [the manual](../../docs/testing.md#the-simulator) lists. Three saves had a base that gives a notice.
Three deletions and one save did not.

**Found by.** The simulator.

**Replayed.** Shortly after `2d82e03` only two still failed. The other five passed, which does not show that their causes are gone.

- 300743584 is O70's kind, by its trace. One program renames a colleague's `f.a~` over `f.a`, which makes it this workstation's save.
  Another appends, renames it to `g` and writes a new `f.a`, which commits on the appended version.
- 300763597: an editor loads `f.a`, and renames over it a file that it is rewriting and keeps open. A colleague saves `f.a` twice.
  The editor unlinks it unloaded, and that commits with no conflict. The cause was not found: in a rules test those steps gave a conflict
  with or without a lock's name, a peek, a second handle and a write after the rename.
  Printing the guard's inputs showed that the editor is behind, but that its extent is `Unknown`, so `judge_deletion` gives a notice and no
  conflict. That is the extent of its read of the file that it renamed. Where it replaces the load's was not found; `carry_bases` is a candidate.

**Left.** No fix was tried.

**Test.** `known_bug_o71_*` in the simulator's `seeds.rs` replays 300763597.
