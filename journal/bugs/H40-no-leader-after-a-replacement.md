# H40: a replacement looked finished while the hub still needed its leader

**How it showed.** Once in six runs of `hub_faults::recovering::one_replicas_disk_is_gone`, on a very busy machine. `admin status` showed three voters and no learner,
the leader was killed, and the other two elected nobody.

**Cause.** Voters change in two entries: a joint one, which needs a majority of the old voters and of the new, and then the new ones alone. `status` showed the last entry in the leader's
own log, before any other replica had it. With only the joint entry, the survivors need two of the old three, and those were the lost disk and the dead leader.
The vote gate, the restart rule and the revocation play no part: if either survivor has the last entry, it is elected.
A learner with its predecessor's name was also shown as "following".

**Fix.** `status` shows the old voters, and the newcomer as a learner, until the last entry is committed. A majority of the new voters then has it. A replica with no leader names both majorities that it needs.

**Tests.** `replica::tests::changing::h40_*` keep the last entry from both survivors, and from each. The first failed before the fix. The studio test kills the leader at the original moment again.
The logs of the one failure do not say what each replica held. This is the only one of the three states that elects nobody.

**What cannot change.** A leader that dies before that commit is the second of three voters to be lost. The hub goes on when it is started again, or after `override --alone`.
Any way of changing voters has such a moment, before the survivors have heard of the change.
No promise is broken: three voters tolerate one loss, and no commit is lost. If the leader is the only loss, the hub goes on whoever has the last entry
(`h40_*_if_that_is_the_only_loss`, which passed as the code was).

**Cost.** None.
