# O87: Blender's older backup was left out, and its name kept older content still

**How it showed.** Two people took turns at a scene, with two quick saves each and three backups. `s.blend2` ended up older than `s.blend3`, with a notice
that its name was not free. 87b3e4c is right.

**Found by.** An independent tester of clients, with Blender.

**Cause.** A backup that is shifted along before it is sent arrives as a plain new file. The hub then knows it for a backup only by its content, which it
looked for in the history of `s.blend1`, and not of `s.blend`.

**Fix.** For a backup of a backup it looks in both.

**Test.** `backups::o87_*` compares every pattern of four short turns with a local disk.
