# H8: a failover among many new folders wedged the workstation

**How it showed.** After a change of leader, a workstation with thousands of listings outstanding reopened its connection for ever, while it said
Online.

**Cause.** A new subscription sent one notification for each listing. Past the connection's limit it closed the connection, so that a new subscription
would carry them.

**Fix.** The wanted listings travel inside `Follow`, so starting again cannot repeat the overflow.

**Test.** `bounds::a_follower_that_wants_more_listings_than_a_connection_queues_gets_them_all`.

**Cost.** A field in the hub's protocol.
