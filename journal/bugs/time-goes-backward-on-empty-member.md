# TIME went backward on a member with an empty disk

**Found by** the simulator.

**Cause.** A node that had learned no shard time answered with its wall clock, and did not record that as the connection's last result.

**Fix.** It records every result.

**Cost.** If that wall clock was ahead, `TIME` stands still on the connection until the shard clock reaches it, as after a replica's wrong estimate.

**Test.** `TimeOfAMemberWithAnEmptyDiskDoesNotGoBackward`.
