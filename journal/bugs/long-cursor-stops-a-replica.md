# A long cursor stopped a replica

**Found by** a review of the code.

**Showed.** A query with a cursor of 70 KB panicked in the replica's storage.

**Cause.** The cursor became a bound of a scan, and the tree takes none over 65,535 bytes.

**Fix.** Bounds are cut to that length, which changes no answer.

**Test.** `d4_a_cursor_that_is_longer_than_any_key_stops_no_replica`. `d4_no_long_field_of_any_request_becomes_a_key` lengthens each field of the fuzzer's requests, and found no other.
