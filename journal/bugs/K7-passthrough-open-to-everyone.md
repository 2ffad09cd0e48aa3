# K7: every local user could reach the passthrough service

**Found by** a review of release 1's packaging, and an independent test under systemd 252.

**How it showed.** The package opened a service with `CAP_SYS_ADMIN` to everyone, and one user got eight connections of the four that the manual allowed.

**Cause.** The socket's mode was 0666. systemd ignores `MaxConnectionsPerSource` for Unix sockets before version 256.

**Fix.** The socket is for the group `rushes-playback`, which the package leaves empty. Each process of the service locks one of four files of its caller's, in a folder that the unit shares among them.
The group is not named after the unit, since systemd gives that name to the unit's own throw-away account.

**Test.** `k7_*` in `mount`. The units have run under a private `systemd --user`, which has no `DynamicUser`, and not under a system's own manager.

**Cost.** An artist's mount plays large frames more slowly until an administrator adds its account to the group.
