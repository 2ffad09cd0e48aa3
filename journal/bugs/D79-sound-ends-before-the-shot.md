# D79: a ready cut rendered nothing if the sound ended before the shot

**Found by.** An independent test of reading.

**Showed.** Offline, ffmpeg gave no frame.

**Cause.** A seek leaves a track that has ended at its last sample, which is read first. Nothing of it was kept.

**Fix.** `Track::sought` adds the point at which a track stopped, for picture as for sound.

**Test.** `d79_*` in `movie`, seen to fail without the fix.
