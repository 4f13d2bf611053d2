# go-redis 9 hides a redirect of `Watch`, and ignores `sunsubscribe`

**Found by** an independent tester (a model), with go-redis 9.24.1 and the manual's settings. The first is worked around, and the second is **open**. Neither shows through a proxy.

**`Watch`.** With `MaxRedirects: -1`, 465 of 13,003 orders that `ClusterClient.Watch` reported as successful were missing after 48 migrations.
With the default, 1 and 9 were missing after six kills. After `MOVED`, the library's loop overwrites the error with that of finding the new
node. If that was the last attempt, it returns `nil`.

The loop does return an error of the callback. So a node answers the `WATCH` of a connection with that library's name with `OK`, fails the watch,
and leaves the redirect to the next command. No order was then missing in 148,000 beside 12 migrations, or in 144,000 beside six kills. The control
missed 463. My first conclusion, that no node could prevent it, came from the report and not from the library's code.

*Cost.* `Watch` no longer follows a redirect. It returns `MOVED` until the library reloads its slot map, which takes 500 ms with the manual's settings
and up to 60 s by default. A node cannot tell the last attempt from the others. A client that hides its name is not protected.

A second tester measured that with the default options: about 1,650 failed checkouts per client in 18 s after one failover, against at most one before. With the
manual's options it was 3 per migration. The workaround stays, because an error is better than a missing order. Sending the real `MOVED` once the owner is known would
not do: after a kill, the failed dials use up the attempts, and the restarted node's correct `MOVED` is the last. A `READONLY` error would reload the map, but
the loop overwrites it in the same way. Both are from the library's code, and were not built.

*Test.* `TransactionTest.GoRedisGetsTheRedirectOfAWatchWithItsNextCommand`.

**`SSubscribe`.** All 8 channels stayed silent after their slots had migrated, because `Channel()` drops the `sunsubscribe` push.

Closing the connection, as for node-redis, was built and failed: again 8 of 8 were silent after 13 migrations. By the library's code, it reconnects with its
old slot map, and does not follow the `MOVED` of the repeated `SSUBSCRIBE`.

It has no test, because the suite uses Debian's go-redis 5.2, which lacks `SSubscribe`.
