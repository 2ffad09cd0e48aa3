# The whole morning

The main job had never run at its real size: 80 readers of one cold 200 GB sequence, in a studio of 1,100 with full caches,
while 5% leave each minute and others save. [The largest crowd](eighty-machines.md) read 2 GiB.

## The question that needs separate machines

On one machine of 32 cores, 80 readers among 333 under churn took 0.64 to 2.63 floors, with every core busy. At 1 Gbit/s the room
decodes 21 GB/s, which takes about a hundred cores. So that run measured the test machine, and left these open:

1. With processors of their own, do 80 readers keep the uplink full for a quarter of an hour, while a keeper of their office leaves every three seconds?
2. Does anything grow, or drift apart, over 29,000 frames?
3. What do they feel when the hub's leader and the store in use are lost together?

The least that answers them is a machine for each reader, with the other workstations packed many to a machine.
