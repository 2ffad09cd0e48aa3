# Finding the leader without flattening it

A client must call the hub offline within 2 s of a silent cut, and must not call it offline because
one replica died. It hears a pulse every 400 ms, starts looking elsewhere after 1 s of silence, and
gives up 0.9 s after that. The second period counts from when the client noticed, not from the last
pulse, so a laptop that wakes from sleep does not begin by failing reads.

## First try: dial everything (f0ee1e1)

Whenever it was not attached to a leader, a client dialled every replica, again every 0.1 to 1 s,
and dropped the connections that it did not choose. The guess was that three handshakes a client are
cheap. With a few clients they are: a command begun just after the leader was killed finished in 1.6 s.

With 5,000 clients in `lab bench hub`, one leaderless moment lasted over 60 s. The handshakes starved
Raft on the same threads, so there was still no leader, so everyone dialled again.

## Now

- A client attached to a live replica dials only the leader that this replica names.
- A search gives one replica, chosen at random, a 300 ms start on the others.
- A replica that answers "not ready" is asked again on the same connection.
- Raft has its own threads.

Limiting handshakes in progress at the server was considered and left out. A handshake holds its
place for a round trip, or for the whole timeout if the caller says nothing, so a few dozen idle
sockets would have locked the studio out.

One refinement came from a test that revokes the leader. A client that found every replica "not
ready" during the handover called the hub offline at once, as it does when every port refuses. It
now waits out its grace period if any replica has answered.
