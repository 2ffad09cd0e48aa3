# H70: a restored hub kept a store's earlier address

**Found by.** An independent tester of operations.

**Seen.** After a restore from before `admin readdress`, the store showed as online and nobody could reach it.

**Cause.** A machine told its address only if that differed from what it had last told.

**Fix.** A store also tells it whenever the roster has another.

**Test.** `backup::gone_back::h70_*`, which was seen to fail.
