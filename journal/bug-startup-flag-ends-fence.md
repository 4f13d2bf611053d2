# A source's command-line flag ends its fence at a restart (open)

**Found by** an independent tester (a model). A source with `--min-replicas-to-write 1` on its command line acknowledged writes after a restart.

**Cause.** `CONFIG REWRITE` saves the fence, but flags override the file. No command reports a server's flags.

**Left to try.** No fix was tried. A flag can override any saved setting, so a second one, such as an ACL rule, would only make the case rarer.

**Test.** `test_fence_survives_a_restart_with_its_setting_as_a_flag`, which is expected to fail.
