# The Kubernetes manifests gave applications the admin password

**Found by** an inventory of the documented limits, by a model. Any application could run `FLUSHALL` or change the membership.

**Cause.** The manifests had only `--password-file`, whose user is an admin.

**Fix.** The secret has a users file. The proxies mount only that, so they neither hold nor accept the admin's password.

**Cost.** An existing installation must add the entry `users` to its secret.

**Tests.** `test_applications_get_no_admin_rights`.
