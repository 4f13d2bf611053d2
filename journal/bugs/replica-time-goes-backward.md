# TIME went backward on a replica

**Found by** an independent tester (a model). On a replica with fast clocks, `TIME` stepped back by 50 ms at each heartbeat.

**Cause.** It returned the replica's estimate, which each heartbeat corrects. A member that did not serve returned its wall
clock, however wrong.

**Fix.** Except inside a primary's transaction or script, which runs at one instant, the result is at least the connection's last one. A member that does not serve returns the last
time that it has learned. The estimate itself still goes back: otherwise an error would outlast its correction.

**Cost.** `TIME` stands still on a member that does not serve.

**Tests.** `TimeNeverGoesBackwardOnOneConnection`.
