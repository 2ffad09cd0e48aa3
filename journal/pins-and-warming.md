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

## Warmed blocks need names and keys

With the uplink cut, a desk that had never listed a warmed folder gave EIO, although its neighbours held
every block. A file's key is in its folder's listing, and only the hub gives those out.

| Option | Why not |
|---|---|
| Peers serve listings when the hub is away | A peer would have to judge who may see a project, and prove that its listing is no older than one already shown. Both are the hub's job |
| The asker seals the listings into blocks, and the order carries their key | One copy on the uplink, but a second format for the view, made again at every change |
| **Every desk lists the scope itself** | Chosen. The hub checks rights as it always does, and the feed then keeps the listings current |

Only the third was built. Its cost is the one that ruled out "every machine" above, so it is cut down:

- A desk only lists. It reads no index block, and machines with no mount do nothing.
- A saved file starts no new walk, as the feed has delivered it already. A new or moved folder does, and
  that walk asks the hub only for folders that the desk lacks.
- Desks start at random within 50 ms times the office's size, and rest 20 µs for each entry and desk after
  each listing. An office then asks for at most 100,000 entries a second in a tree of many folders. The
  order goes to one office, so 333 desks and not 1,100. These rates are worked out, not measured at that size.
- One order is walked at a time, and all share 250,000 entries a desk. One huge folder can pass that,
  since its size is unknown until it is listed.

What remains is one feed event to each desk for each save in a warmed folder, and listing the scopes
again after a restart. Nothing confirms that a desk has its listings: `rushes warm` only waits until every
desk has had its turn. A desk that has not reached the hub since the order cannot have them: only the hub knows its rights.

## Import keeps no record

A list of finished files would be one more thing to lose, or to disagree with the drive. Skipping by
size and time alone would trust a file that was copied and never verified. So a file is copied under a
hidden name, archived, read back and only then renamed: its name is the record. That costs a second
hub operation for each file. Batches of 1 GiB keep the read-back in the local cache, and stop a large
tree from filling the local disk.
