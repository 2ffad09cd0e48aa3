"""Contents that name the save that made them, so that any bytes read can be judged alone."""

import hashlib

HEADER_BYTES = 64
PARTIAL = "partial"


def make(save: str, size: int) -> bytes:
    header = f"{save} {size}".encode().ljust(HEADER_BYTES)
    return header + hashlib.shake_128(header).digest(size - HEADER_BYTES)


def identify(data: bytes) -> str:
    """The id of the save that is exactly these bytes, or `partial:SAVE:HASH` for any others."""
    save, _, size = data[:HEADER_BYTES].decode(errors="replace").strip().partition(" ")
    if size == str(len(data)) and len(data) >= HEADER_BYTES and data == make(save, len(data)):
        return save
    return f"{PARTIAL}:{save}:{hashlib.sha256(data).hexdigest()[:12]}"


def is_partial(content: str) -> bool:
    return content.startswith(f"{PARTIAL}:")


def author_save(content: str) -> str:
    """The save whose header the content starts with; empty for an empty file."""
    return content.split(":")[1] if is_partial(content) else content


EMPTY = identify(b"")
