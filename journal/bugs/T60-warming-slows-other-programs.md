# T60: warming slows other programs

**Found by.** An independent tester. It is open.

**Showed.** A plain TCP download of 60 MiB over 200 Mbit/s took 4.4 s beside automatic warming, and 2.8 s alone. The store sees only its own traffic, so the link seems idle.
