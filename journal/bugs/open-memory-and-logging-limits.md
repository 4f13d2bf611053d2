# Open: working memory under a cgroup limit, and blocking logs

**Found by** independent testers (models). No fix has been tried for either.

- A command may collect 8,388,608 elements under any cgroup limit, and nulls do not count toward a reply's limit. One `SORT_RO` took 235 MiB under a limit of
  384 MiB. The count must scale with the node's share, as must the limits of scripts. Test: `test_sort_whose_nulls_exceed_the_reply_limit_is_refused`.
- The event loop writes its log lines itself, so a frozen file system blocks it until its primaries are replaced. It needs a bounded queue and a writer thread.
  Test: `test_stalled_log_file_does_not_block_the_event_loop`.
