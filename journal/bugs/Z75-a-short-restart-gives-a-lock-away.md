# Z75: with the hub away, a short restart gives a held lock to its waiter

A tester found it. A holder's mount was replaced with a gap of 3 seconds. A colleague who was waiting got the lock after 1.6, and the holder was not told. Release 1 does the same.

**Cause.** Colleagues wait up to 5 seconds for a restarting mount, but only while it is in the roster, and gossip gives it up after about 1.5.

**Fix.** A desk that was a suspect when it left the roster is still asked, at its last address, and waited for, for 4 seconds. One that stops says so, and is never a suspect.

**Test.** `links::tests::z75_*` covers who is remembered. The wait itself was tried only by the tester's script.

**Cost.** Without the hub, a lock can wait for about 5 seconds after a colleague's mount has been killed, as the manual already says.
