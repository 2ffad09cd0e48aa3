# A second review of access

The question: can a user with no access, a viewer, a user whose access was withdrawn or a revoked machine gain or keep any? Every change, action,
query, feed message, store call and console route was read with that in mind. Each suspicion became a test, and was then mended.

## Found

| Who | Could | Now | Test |
|---|---|---|---|
| Anyone | Tell whether a name exists in a closed project, or a project by its name, and which machine last used it. A refused move's trace said so, as did some refusals and waits | Marks are read and left only where the sender may write, and each rule checks sight first | `probing::no_answer_tells_*` |
| Anyone | Leave marks in a closed project, so that its members' saves wait for them after a restore, and a `mkdir` in its audit log | The same | `probing::an_outsider_or_a_viewer_*` |
| A former member | Learn when a file had changed, or a reservation would end, by `Recall`; or who had deleted a file that left for a closed project | No answer depends on them | `probing::recalling_*`, `a_save_is_not_told_*` |
| Anyone | Erase the record that a reservation had ended, so that it came back | That row is under its holder | `probing::an_outsider_neither_*` |
| A former editor | Keep a reservation for up to 90 days | It ends with the right | `probing::a_reservation_ends_*` |
| A former member | After a restore, take a lost folder's id in another project, and receive the saves that were addressed to it | Those are held (`lost_ids.rs`) | `outsiders::a_lost_folders_id_*` |
| A former member | Have their access back after a restore | [A6](bugs/A6-lost-revocations.md) | `registers::a6_*` |
| An editor | Backdate a commit with no restore at all, so that `restore --at` kept it. After one, pass or end a colleague's reservation | The hub seals traces and reservations (`hub/src/service/seals.rs`) | `claims::*` in the hub's service tests |
| A store, or whoever has its disk and any machine | Revoke any workstation for good, as revocations were proved with the receipt key | They have a key that only hubs have | `claims::a_stores_key_*` |
| A viewer | Make a page of warm orders too large to send, once a folder had moved deeper | Paths count towards the page | `probing::a_page_of_warm_orders_*` |
| An editor | Change a mode or an attribute with no record | The audit log has it, for one more row each | `access::the_audit_log_lists_*` |

`probing::no_operation_of_*` also sends 9,000 random changes as a viewer, a former member and a revoked machine. None changes anything.

A reservation that 87b3e4c granted has no seal until its holder has listed it from the upgraded hub. If it is lost before that, it is not granted again, and its holder is told.

## Held, by reading

- **Queries.** Every entry, path and history passes `View::locate`. A forged cursor is checked at each step.
- **The feed.** Events are filtered as they are queued, by rights that change at their own place in the order.
- **The store and peers.** Named objects are for hubs and `Follow` for stores. All else is encrypted blocks, by id. Revoked certificates are refused, and their connections ended.
- **The console.** Every page asks the hub as its user, and every form checks its token. The pages that use the console's own memory check for an admin, or show only rates.
- **Earlier fixes.** A1, A2, A5, A7, A8, A10, A12, A14, A15, A17, A18 and A20 gave nothing. The table has further cases of the kinds of A3, A4 and A16; A9 and A19 have their own files.

## Still so

- Totals, log positions, and the ids of blocks and files in cursors and in news of archiving show how busy the studio is. None opens anything.
- A seal fits another change by the same workstation: [A21](bugs/A21-seal-fits-another-change.md).
- After a restore the hub takes a viewer's word that a change to a file is on its way. That delays a resolve or a restore of it until an admin gives up.
- Gossip is authenticated and not TLS. It has ids, addresses and weights, and no content or names of files; a session for each pair would cost every probe a handshake.
- A store or a peer that hears nothing from the hub cannot know of a revocation. Refusing everyone until it does would end offline work. It gives only encrypted blocks.
- Giving a project a name that is taken fails, and so tells that project's admin that the name exists.

## What these fixes did to ordinary work

They were then tried with machines off, parts replaced, rights changed in mid-absence and a studio upgraded from 87b3e4c. That found A22 to A26 and T33, in [bugs](bugs).
The upgraded studio kept its reservation, its revoked machine and its queued saves. Each old project was its maker's to rename. A colleague's
queued rename and deletion of one were refused with notices, and the saves behind them committed.
