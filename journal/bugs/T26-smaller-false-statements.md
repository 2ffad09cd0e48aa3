# T26: smaller false statements in the console and in `join`

**Seen.** The oldest unsent save had a plain figure while another workstation was offline. A file in a reserved folder showed
no reservation, and offered buttons that were refused. Refusals changed a name's case. A used invitation was shown again as
open. An invitation for an admin had no badge. A stopped read had a rising time left. `admin sign-in` blamed access for an
unknown user. `join` told a peer to mount, and `admin verify` printed log lines.

**Cause.** Each showed what had been asked for, or the nearest fact at hand.

**Fix.** Each now shows what the hub says, or says that it is not known. A reason is no longer capitalised. A name that stays
on its workstation can be made in any folder that is shown, the top of the drive included; it gives no access, and is
unchanged.

**Test.** `console::honest::t26_*` and `activity::tests::t26_*`, for four of them. They were written with the fixes, and not
run without.

**Cost.** The Invitations page also lists the users.
