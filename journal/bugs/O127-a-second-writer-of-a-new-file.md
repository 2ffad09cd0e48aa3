# O127: an outdated program saves on the base of a new file that it shares

**Seen.** `calls` 622035280. An outdated program's child deleted a colleague's version. A program that had loaded that version made the file again. Before its first save,
another child of the outdated program opened it without `O_TRUNC` and wrote over it. The save committed. In the test the colleague is told of the deletion, and of nothing more.

**Found by.** The simulator. The test fails on f6ae0411 too.

**Cause.** A second writer of an unsaved new file is judged only if it truncates at its open. `guard_change` has no version to ask about, so the first writer's base stands.

**Fix.** Replacing all of such a draft is judged as making a file at that name. `calls` 641020337 and 642541132 had the same cause.

**Test.** `leftovers::o127_*`.
