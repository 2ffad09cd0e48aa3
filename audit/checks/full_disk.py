"""A full disk refuses `open` and `write` with ENOSPC, loses nothing, and stops nothing else."""

from collections.abc import Iterator

from full import ROLE
from trials import Trials

# A mount that is out of descriptors does the same with EMFILE.
REFUSALS = {"save": "ENOSPC", "hold": "EMFILE"}


def check(trials: Trials) -> Iterator[str]:
    saved = [save for save in trials.calls(ROLE, *REFUSALS) if save.succeeded]
    for log in trials.logs[ROLE]:
        for index, call in enumerate(log):
            if call.result.get("closed") is False:
                yield f"{call.id}: `close` gave {call.error}"
            elif not call.succeeded and (call.action, call.error) not in REFUSALS.items():
                yield f"{call.id}: {call.action} gave {call.error}"
            elif call.action.endswith("read-back"):
                owed = saved if call.action.startswith("final") else log[:index]
                for save in saved:
                    found = call.result.get(save.path)
                    if found != save.id and (found or save in owed):
                        yield f"{call.id}: {save.path} was saved, and is {found}"
