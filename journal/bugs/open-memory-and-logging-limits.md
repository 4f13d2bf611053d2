# Open: working memory under a cgroup limit

**Found by** independent testers (models). No fix has been tried.

- A command may collect 8,388,608 elements under any cgroup limit, and nulls do not count toward a reply's limit. One `SORT_RO` took 235 MiB under a limit of
  384 MiB. The count must scale with the node's share, as must the limits of scripts. Test: `test_sort_whose_nulls_exceed_the_reply_limit_is_refused`.
