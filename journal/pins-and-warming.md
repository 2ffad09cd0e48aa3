# Pins, warm orders and imports: who does the work

## One walker

A pin, a reservation and a warm order all mean "these files, and whatever they become". The first
plan was to ask the hub for the tree and watch its folders directly. But a pin must also leave the
listings on this machine, or `ls` fails offline, and the drive already watches what it has listed. So
all three list through the drive, and differ only in their last step.

A change in a scope starts a whole new listing, from memory, and only new contents are then looked
into. Applying each change by itself would be quicker, but would be a second copy of the drive's rules
for moves. The task rests ten times as long as its listing took, so a folder that is being rendered
into costs about a tenth of a core at most.

## Who carries out a warm order

The hub stores the order and never handles a block, so some workstation must walk the files.

| Who | Why not |
|---|---|
| Only the machine that asked | It is a laptop, and is off at 03:00 |
| Every machine in the office | 333 walks of the tree and of every index block, for each change |
| The first-ranked machine | Its user may not be allowed to see the project |
| **The one that asked; while it is off, the first three in rank** | Chosen |

Duplicates cost no uplink, since keepers pull each block once. The known hole: if the asker is off and
none of those three can see the project, nothing is warmed until one that can is among them.

## Import keeps no record

A list of finished files would be one more thing to lose, or to disagree with the drive. Skipping by
size and time alone would trust a file that was copied and never verified. So a file is copied under a
hidden name, archived, read back and only then renamed: its name is the record. That costs a second
hub operation for each file. Batches of 1 GiB keep the read-back in the local cache, and stop a large
tree from filling the local disk.
