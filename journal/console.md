# The console: true, and live

The console shows other people's file names to administrators, so its worst failure is a name that
runs as code. It is rendered on the server from templates that escape by default. It is a client of
the hub that acts as the signed-in person, so it has few access rules of its own to get wrong. It
shows who made each side of a conflict and not the content, which would have put blocks through the
hub.

## No script was the wrong rule

The first console allowed no script, and reloaded every 2 s. In a browser, each reload took the
keyboard's focus, reset scrolling, and dropped a click that straddled it. A frozen replica left its
last "Healthy" on the screen for good, because a reload that hangs changes nothing.

Frames that reload would only have moved the trouble into the frame. So there is one script, which
fetches the same server-made page and changes what differs. Rows and links are matched by what they
stand for, so a focused link never comes to lead elsewhere, and nothing changes while a button is
down. Inline script is still forbidden. Pages with forms still stand still, and a form names the
version that it showed. A form's operation id comes from a number drawn with the page, so the hub
takes a double click for a repeat.

## Online means "has reported"

"Online" used to mean that a connection was open. A frozen process's kernel keeps that open, so a
store, a replica and a workstation frozen for 200 s all counted, and a cut took 65 s to show. Now
every node reports each second, and is silent after three. Probing from the console was the other
option; it needs a route into every office, which the hub does not have.

Measured in Chromium from the fault to the words on the page, three runs on a loaded machine:

| Fault | Before | Now |
|---|---|---|
| Store, replica and workstation frozen | not in 200 s | 3.3 s |
| Office cut | 65 s | 3.1 to 3.3 s |
| Idle bucket gone | 45 s | 2.2 to 3.1 s |
| The console's own replica frozen | never | 4.4 s |

Reports are only in the leader's memory, so a new leader forgot a dead workstation's unsent save,
and the page said "None". Logging reports would cost 5,000 writes a second. Instead each console
remembers what it last heard. And a silent workstation makes the figure "Unknown" whatever it last
said, since working offline is exactly when saves pile up. A new leader answers nothing about
machines for 1.5 s, or it would call everyone silent who had not found it yet.

## Sign-in codes

Codes were signed, so that any replica could check one, and each console remembered the spent ones.
A used link then worked again after a restart, and once at each other replica. Recording spent codes
in the log would have been a change of rules for a ten-minute secret. Remembering the *unspent* codes,
in the leader alone, fails the safe way: forgetting costs one more `sign-in`.

## What is the office pulling?

Nobody knows by themselves. Keepers pull blocks and know no names; readers know names and get their
blocks from peers; the store sees the uplink and nothing else.

- **Summing readers' progress** counts one byte 80 times. That was the old fault of warming's "to
  go", which three machines each reported. **Taking the furthest reader** is wrong when people start
  in different places.
- **Asking keepers about a sample of blocks** would be exact, but a sample needs index blocks that
  nobody asked for, and adds requests to the busiest moment.
- **Chosen:** each reader lays the sequence out by name, and reports 2,048 bits for the parts that it
  has read. The leader ORs them. A keeper's answer says whether the block has only just been pulled,
  which tells a cold read from a warm one. The hub turns folder ids into paths with the asker's
  rights, so a member sees only their projects.

All that this needs of the read path is "these ranges were read, and some had just been pulled", so
read-ahead and block sizes can change under it. The price is that progress trails read-ahead.

Ten machines read a cold 1,200 MiB sequence over 200 Mbit/s and 20 ms. It ended at 52.6 s:

| Asked at | 5.6 s | 11.2 | 16.7 | 22.2 | 33.1 | 44.0 |
|---|---|---|---|---|---|---|
| Promised for | 65.6 s | 55.2 | 54.7 | 53.2 | 53.1 | 53.0 |

The first version listed a folder for every file that began to be read. Copying 100,000 unnumbered
files would have listed their folder 32 times a second. Now only a second frame causes a listing,
and listings take a twentieth of the time at most.

The uplink's use is counted at the store, in sealed bytes each way. Its size is what the store's
schedule has seen it carry, so that nobody has to configure it. Links whose payload rate was 24.1 MB/s
were given as 24.2 three times and 26.3 once; 11.9 was given as 11.9 and 12.0.

## Stalls, and going back

A transfer was listed only while it made progress, so one that stopped looked finished. There were three causes: a read was
recorded when it ended, a failed warm forgot its size, and the hub forgot a silent machine's jobs after three seconds. "No progress for three
seconds" alone would not do as the rule. Progress is counted in 2,048 cells, and one cell of 200 GB takes eight seconds at 100 Mbit/s; a paused player
makes none either. So a pull is stalled only if something waits and the uplink brings nothing, or its machines are silent.

Going back to a person's page restored the old tick beside a fresh hidden field, which read as a change. The first test of that passed on the
faulty build, as Chromium had kept the whole old page. The tests now run it without that cache.
