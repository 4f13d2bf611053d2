# The soak counted its own connections as growth

**Found by** CI under load: `socket_count settled_median: 12 -> 16 (+4, limit +3)` for a restarted node in the short soak.

**Cause.** That node restarts in the baseline's first round. It then has 2 listeners, 1 client and 9 peer links, and opens 3 more links at their
first use, which is exactly the limit. Release 0.4.0 has the same 9 and 12 links. About one sample in eight also included a connection that the
sampler or a background client was closing. Two such samples in the last two rounds exceed the limit.

**Fix.** A settled sample counts the sockets that are in two listings 250 ms apart. A leaked socket is in both, and the limit is unchanged. A
short connection can also no longer raise the baseline and hide a leak.

**Cost.** The test no longer sees sockets that live for less than 250 ms.

**Test.** `test_resource_use_stays_flat`.
