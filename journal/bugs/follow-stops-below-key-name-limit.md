# `import --follow` stopped far below its limit on key names

**Found by** an independent tester (a model), on 0.4.0. After 714,000 `SET EX` on Redis 6.2, the import stopped at 10 MB of names, although the manual allows 64 MiB.

**Cause.** The limit charged 80 bytes of bookkeeping for each key.

**Fix.** It counts only the names.

**Cost.** At the limit, names of 14 bytes take about 570 MB of the CLI's memory, by calculation. The manual gives the size for each key.

**Test.** `test_following_fetches_up_to_64_mib_of_key_names`.
