# U29: SMB share modes stop at the gateway

**Cause.** Samba keeps share modes in a table of its own, and makes the same calls for an open that shares with nobody as for any other. The mount never hears of them.

**A limit.** Two Sambas on one local folder let both exclusive opens in, and the later write destroys the earlier. Two gateways let both in too, and keep both as a conflict. `smb::limits::limit_u29_*` runs both.

**Not shown.** Between two people on one gateway, a share mode also ends at a save by rename, as their mounts then give the file different ids. No control was run for that. A clash there is a conflict too.
