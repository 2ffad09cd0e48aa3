# W35: `sync` succeeded with an emptying unsent

**How it showed.** A program emptied a file, closed it, and left it to an idle child. Programs here read it empty. `rushes sync`
succeeded, and colleagues still had the old content.

**Cause.** W8's fix has `sync` pass over that save, since the child may be about to fill the file. It said nothing.

**Fix.** `sync` waits for everything else, and then fails and names the file.

**Test.** `cut_short::closes::w8_w35_*`, which failed before.

**Rejected.** Sending it would bring W8's empty version back, and a job that was then killed would leave the file empty. Waiting could last as
long as the child does.

**Cost.** `sync` of a folder fails for as long as a silent job holds a file in it that used to have content.
