# Other commands counted as script time

**Found by** an independent tester (a model). A transaction with `KEYS` over six million keys between two trivial scripts always
failed with the script timeout.

**Cause.** The timeout counted from the start of the first script.

**Fix.** It counts the sum of the scripts' durations. The transaction's own timeout still covers the rest.

**Test.** `FairnessTest.CommandsBetweenScriptsDoNotCountAsScriptTime`.
