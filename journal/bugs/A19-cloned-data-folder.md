# A19: a cloned data folder ran as the same machine

**Seen.** Two render nodes made from one disk image both held one lock and one reservation, and replaced each other's saves with no notice.

**Cause.** The certificate was a workstation's only identity.

**Fix.** A running workstation names its *occupant*, a hash of the boot and of the data folder's device and inode, when it attaches and when it
submits. The leader serves one occupant of each machine, and followers ask it (`hub/src/replica/occupancy.rs`). A restart is the same occupant. Another
takes over once the last has closed its connection, or been silent for 3 s, so a reboot or a disk that was put back needs nobody's help. It is
turned away once the last has been heard after it came. From then on it needs 20 s of silence, a lock's lease, so that no election or short outage
hands it the other's locks.

That left a copy that starts while the original is off or cut off, which looks like a reboot. So a workstation also names its *home*, which a
reboot keeps: a hash of the system's id and the folder's path, and of the mainboard's id and the built-in network cards' addresses, which clones of an image do not
share. The ledger records each machine's last home. While the machine has a reservation or a live lock, any other home is turned
away before it can claim anything (`ledger/src/apply/homes.rs`). A copy that is turned away also stops gossiping.

**Tests.** `copies::a19_*` in the hub's service tests, `shut_out::a19_*` in the studio's, and the unit tests beside the rules.

**Tried.** On paper, holding back every first pulse until the leader had ruled: in a failover that would take the whole studio offline.
Refusing every other home would make each new disk or computer wait for an admin, though it takes nothing from anyone.

**Left.** Copies that take turns while neither holds anything are one machine, as a disk that was put back is: each save is
still judged by its base. A copy at the same path, with the same system id, on a computer that shows no board or card, or the same ones, is a reboot in all that it can say.
Telling them apart would take reservations from every machine that reboots. `copies::known_bug_a19_*` shows it.

**Why no fix exists.** A copy that was taken after the original's last write has every byte that the original has, on a computer that reports the same. Whatever the rebooted original can say, it can say too,
and the original must get its reservations back (P57, P68). An earlier copy could be told by a token that the hub changes at each grant. That was worked through, and rejected: a disk that
was put back (S7) lacks the token too, and would be kept out until its reservation ended or was broken, which makes conflicts of its saves (P12). A rolled-back virtual machine is the likelier of the two.

**Cost.** A submission through a follower takes one more round trip to the leader. A data folder that is moved while it has a reservation
stays offline until that ends, or its user runs `rushes admin break`.

**Reviewed** by someone who did not write the argument. It holds for a copy of the whole disk. A copy of the folder alone could be told by its inode and birth time, which a reboot keeps.
But a folder that is put back from a backup has new ones too, so that would keep out the same machines as the token would.

**Challenged again,** by a model that did not write the argument. Could a secret that no disk holds tell them apart? One in memory is lost by the reboot too. One in a TPM is hardware of its own, which this case lacks by definition. Could the hub go by network address? A laptop's changes at a reboot as well. Saves from both copies are still judged by their bases. It holds.

## A token for each reservation

The token that was rejected above is now the rule: a disk that was put back needs `admin break`, which is the smaller harm beside two machines committing under one reservation.

**Fix.** Before a workstation asks for a reservation, it syncs the hub's time to the file `reserved`, and sends that as the token. The ledger keeps it with a new grant. A workstation shows its file's token when it attaches,
and is turned away while its machine has a reservation with a later one (`hub-api/src/client/requesting.rs`, `ledger/src/apply/homes.rs`).

| Option | Why not |
|---|---|
| The hub draws the token | A crash before the answer is on the disk would shut the true holder out |
| A count of requests | Two copies that took turns can reach the same count |
| One random token, replaced at each request | After lost history the hub wants an earlier one. Tokens that only rise need no list |
| Put it in the home, which is checked at each batch | Batches overlap, so a workstation's own earlier batch would be taken for a copy's |
| Serve the copy, and treat the reservation as a colleague's | Every rule that compares the holder would need the token, in the drive too. Being kept out is what a copy already gets |

**Test.** `copies::a19_a_copy_from_before_a_reservation_*`, which was the known bug.

**Cost.** One synced file for each `reserve`. A disk that is put back stays offline, with its saves queued, until its later reservations end or are broken.

**Left.** A whole copy from after the grant is a reboot in all that it can say. Reservations from an earlier release have no token. If the file cannot be written, the request goes with the last token, and the log says so.

## A copy from after the grant

**Found by** an independent test of release 1. A `cp -a` of the data folder, run at the same path, committed in the original's reservation.

**Fix.** The argument above holds only for an image of the disk. The token's file now names its own inode and birth, as the anchor does, so a copy of the folder has no token and is kept out.
A file of release 1 is believed, and rewritten at the first start.

**Test.** `copies::a19_a_copy_of_a_folder_from_after_*`.

**Cost.** A data folder that is restored from a backup, or moved to another disk, stays offline until its reservations end or are broken.

**Left.** An image of the whole disk from after the grant is still a reboot in all that it can say. So is a copy that was made under release 1.

## An image of the disk

**Fix.** A workstation that has reservations raises their token at each connection, every ten minutes, and as it stops (`workstation/src/tokens.rs`). An image from before the last of those is kept out. That also gives the reservations of release 1 a token.

**Test.** `copies::a19_so_is_an_image_*`. Its last line shows what is left.

**Cost.** One synced file and one commit each time, and a stop waits up to two seconds for that. If an image connects first, the original is the one that is kept out, and its saves conflict once the reservation has ended.

**Left.** An image that is made after the last raising has every byte that the original has, so by the argument above no fix exists. The first to connect now keeps the other out, where both used to commit. Offline, both still show the reservation as theirs.
