# Why a room waits for very slow peers on a starved machine

`r7_a_room_reads_on_when_serving_peers_are_very_slow` allows a wait of one second. On two cores it passed 8 runs of 8. With two
such studios on one core it failed 7 of 8, with waits of 1.0 to 4.4 s. Each reader's `slow search` lines show two ways:

- **The office takes starvation for a full LAN** (`patience=4`, `usual_ms` about 150). Three slow sources are evidence of that,
  and the test supplies two. A lagging peer is then never overdue, because that takes 1.6 s and lag counts for 1.2 s at most.
- **A slow keeper is overdue only after about 1.2 s,** in searches that end with `patience=1`. Either that evidence had just lapsed, or the timed probe began
  late: `Links::lag` starts none while another probe is open, and a peer that trickles nearly always has one open. Which is not known.

Nothing was changed. The same patience keeps a starved or congested office from pulling a block twice, which other tests
check beside each other, while this one runs alone. A fix could time the probe that `Links::silence` sends, and should be
measured against `r11_readers_behind_a_full_switch_*` and `uneven::`.
