# The block format

## The problem

Blocks are what a studio stores for ever, so this is the one choice that cannot be revisited cheaply.
Any machine must be able to hold, verify and serve a block without being able to read it; the store
must be able to say that a file is whole without a key; and opening or editing a 200 GB file must
touch a few blocks. The layout is in [docs/formats.md](../docs/formats.md).

## Keys

A block's key is a keyed hash of its content, so equal content is stored and pulled once. AES-GCM
with a constant nonce is safe only if no key ever seals two different messages.

- **Hash the plain content.** The obvious reading, and wrong: two releases of zstd may compress the
  same content differently, and then one key and one nonce seal two messages.
- **Hash the header and the body as they are encrypted.** Chosen. A new compressor costs some sharing
  with old blocks and nothing else.

The cost of content keys is that whoever has the studio secret can confirm a guess at a file's
content. Tahoe-LAFS derives an immutable file's capability from its data too (`docs/architecture.rst`
in `tahoe-lafs/tahoe-lafs`).

## Children in the clear

The store's receipt walks the clear child ids, and a reader follows the encrypted entries. If these
could differ, a receipt would not cover the file. So ids are stored once, in the header, which is
authenticated, and an index whose entries do not consume exactly its children is refused. Each child
carries its kind, or a walk would have to read every data block to learn that it has no children.

## Keeping edited trees shallow

An edit reuses whole subtrees unread, so each index entry records its subtree's height.

| Builder | Height after 1,500 edits at both ends of a 70,000-block file |
|---|---|
| Seal a node at 256 entries, and put the overflow in a new one | not built: the full node overflows at every edit, so the height grows by one every 256 edits |
| Split full nodes in half; close every level when finishing | 5 |
| The same, but whatever fits stays in the root | **3**, the same as a fresh tree |

The second was the first guess, and its test failed. Closing every level wraps each appended pair of
entries in a node of its own, and then each pair of those, so appends built a binary tree.

## Compression

Most footage is compressed already, and sealing is on the path of every save. Four samples of 4 KiB
are compressed first, and the block only if they shrink by an eighth. The header states the plain
length, and the decompressor is given exactly that much room, so a block cannot be a bomb.

## What is not in the format

Where files are cut. Entries carry lengths and readers accept any cutting up to 4 MiB, so the block
size, the head's size and content-defined cuts can all change without a new version.
