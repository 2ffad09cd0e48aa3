# H118: a late segment broke the log, unnoticed

**Found by** an independent test over a faulty S3 service.

**Showed.** On a bucket without conditional writes, a restore after one failover had none of five confirmed files.

**Cause.** Two leaders wrote different segments under one number, and the shorter landed last. The patrol checked only that each segment opens.

**Fix.** The patrol checks that each follows the last, and backs up past a break.

**Test.** `h118_the_hub_backs_up_past_a_segment_that_a_late_shorter_one_has_replaced`.

**Later.** The fix of [U8](U8-segments-without-conditional-writes.md) removed the cause.
