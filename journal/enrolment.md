# Enrolment

A new workstation should need one pasted word. The token carries the hub's addresses, the
authority's fingerprint and a secret. It is base 32 with a checksum, because tokens pass through mail
and chat, which change case, add quotation marks and wrap lines; a damaged one is then named as
damaged, and not as unknown to the hub.

The applicant sends a bare public key and not a signing request. Nothing that it says can then
reach its certificate except through the hub's record of the invitation.

**Repeats.** The reply to a join can be lost after the invitation's last use, so the hub knows a
repeat by its key and answers it again. As first written, that was a hole: public keys are shown in
every handshake, so anyone who found a used token could have asked for that machine's admission,
with the studio's secrets in it. An application is now signed with its key. A made-up secret is
refused before anything is proposed, so strangers cannot fill the log.

**Addresses.** With no `--advertise`, a node gives the address from which it reaches the hub. For a
store on the hub's own machine that would often be loopback, since Debian resolves a machine's own
name there. Such a node takes the hub's host name instead.

**Revocation** is a set of ids that only grows. An old roster, from a lagging replica or a restored
disk, can therefore never let a machine back in.

`docs/setup.md` is tested by typing its lines on separate network namespaces with their own host
names and home folders. That does not test real routers, firewalls or systemd.
