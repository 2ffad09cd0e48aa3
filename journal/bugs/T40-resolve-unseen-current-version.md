# T40: `resolve` replaced a current version that `conflicts` had never listed

**Seen.** While Ann merged, Bob resolved the conflict and saved again. Her autosave began a new conflict, with only her own side. `--keep mine` or `--keep FILE` then replaced his save, and told nobody.

**Found by.** An independent tester of the commands.

**Cause.** The listing was remembered as its sides alone, and a workstation's own sides always count as seen.

**Fix.** The current version is remembered too, and must still be current. In a folder that was listed, a conflict that the list lacked is left open, whoever made its sides.

**Tests.** `truthful::unseen_sides::t40_*`.
