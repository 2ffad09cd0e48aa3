# O74: a removed symlink came back while the file that took its name was open

**How it showed.** `f` was a link to `g`. After `rm f; flock f sh -c 'echo NEW > f'`, `g` held `NEW` and `f` was empty, with no notice.

**Found by.** An independent tester of the fixes.

**Cause.** A creation takes back the unlink or rename that has just emptied its name. Until the new file is saved, the name shows
the old version. That was the link, which the kernel followed.

**Fix.** A creation never takes back a symlink's removal, which is sent at once instead. A rename or a new link still does, being one step.

**Cost.** Colleagues can find the name empty until the new file is saved.

**Test.** `renamed_aside::o74_*`.
