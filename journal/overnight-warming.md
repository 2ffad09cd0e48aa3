# Warming what was rendered overnight

## The problem

Automatic warming followed only folders that one machine had read, through its own feed, and only into a cache under 80% full. So it missed `v002/`,
forgot everything at a restart, stopped when that desk went home, and did nothing in an office more than a few weeks old. In `bench day`, all of a new version was pulled at nine.

## The choices

Only the last of each was built.

| Who knows what the office has read | |
|---|---|
| The hub, as warm orders | Reading would write to the log, and every desk would list every such folder |
| Neighbours on a ring | Each departure shifts hundreds of neighbours, and each then needs the whole table |
| Every machine, through the same two | A row is a folder's id and five numbers that only move one way, so any order of merging agrees. A departure matters only if it is one of the two |

| How it hears of new files | |
|---|---|
| The feed | A night machine would keep thousands of colleagues' folders in its view, and list them all as it inherited them |
| Asking when a folder last changed | The hub's tallies already had that time, rolled up. A quiet folder costs one question, every second at first and every five minutes in the end |

| What a guess may evict | |
|---|---|
| Only what is over a day old | It would do nothing after a heavy day |
| What any read may, within a limit | 2 TB a day for the office, and half of any cache. Each keeper counts its own share, so nothing is agreed |

**The share that was read** was first to be counted by keepers, block by block. But at nine most slots pass to machines that were off, and know nothing of the night.
So each reader counts the warmed files that it opens, and the office takes the most for each folder. That is low if people split a folder, and high if they read only headers.

A move changes no time in an entry. So a folder counts as seen only once it has a row, and a folder's files are all looked at again if their sizes add up to more than is accounted for.

## Limits

- A folder is new if it was made after its neighbour was first read. One that the farm made earlier, and fills later, is not followed.
- Some machine that stays on must have a user who can see the folder. If it ranks low for that folder, it asks seldom: every few hours among 33.
- A keeper forgets its day's count when it restarts.
