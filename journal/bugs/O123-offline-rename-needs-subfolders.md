# O123: offline, an opened folder cannot be renamed until its subfolders are opened too (open)

**Seen.** Ann had used `cut` and `cut/s`. Bob put another `cut`, with an `s`, in its place. She listed the new `cut` and went offline, and `mv cut cut2` gave EIO.
Nothing is lost. It works if she has listed `cut/s` too, or had never visited the old one.

**Found by.** The independent check of the promises (P50).

**Cause.** O68's fix. `list_heirs` needs the listing of every subfolder at a known path, to learn which files were missed there before they leave it.

**Left.** Listing those subfolders together with their parent would mend it. Nothing was tried, as it was found after the last change to the product.

**Test.** `swept::known_bug_o123_*`.
