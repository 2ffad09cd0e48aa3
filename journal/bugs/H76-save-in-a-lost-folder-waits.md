# H76: after a restore, a save in a folder that the hub lost is never sent (open)

**How it showed.** `crowded` 400636462, at `31f7993`. A workstation made a folder, the hub was restored to before it, and a save in it was still waiting two
minutes after the faults had ended, with its folder unknown. The save is safe on its workstation.

**Found by.** The simulator, in its last minutes.

**Left.** The folder was made again, and the workstation's own later deletion of it then passed the save, which was never submitted. Why was not traced, and no fix was tried. The seed passes at `66ef9e5`'s rules, which may only mean that it takes another course there.

**Test.** None: `rushes lab sim --scenario crowded --seed 400636462` shows it until the rules change.
