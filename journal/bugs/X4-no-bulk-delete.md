# X4: nothing was deleted on a bucket without bulk deletes

**Seen.** With `POST ?delete` refused, or its SHA-256 checksum, saves worked, purges failed, and backups piled up untold. The S3 library uses that request even for one key.

**Fix.** A bulk delete that is refused for its form (400, 405 or 501) is repeated as one `DELETE` for each name. A refused request cannot land late, so the collector's rule of one DELETE for a name holds.
A single delete that gets `NoSuchKey` has succeeded; any other 404 has not. Nothing is remembered, since the wasted request is one in a thousand.

A store also deletes `v1/never-written` as it starts, and again every 10 s until that works. A refusal is among its complaints, so `status`, `doctor` and `admin status` show it.

**Rejected.** Refusing to start, or counting the store as unwell: saves are safe in such a bucket, and every store would be alike.

**Listings.** `pages_under` goes on from each page's last name. A stand-in that ignored `start-after` kept a purge listing until the test gave up, and one that lists in no order would leave objects out.
Both now fail the listing, with the reason. Filtering on our side was rejected: each page would read all those before it.

**Tests.** `s3::deleting::*`, against MinIO behind a proxy. All four failed without the fix. No cloud provider was tried.

**Cost.** One request at each start. Without bulk deletes, a request for each object, 20 at a time.

**Left.** A bucket that begins to refuse deletions under a running store is reported only by the purge or round that fails, until the store restarts.
