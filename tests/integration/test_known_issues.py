"""Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix."""

from harness import wait_until
from harness.imports import KnownIssueError, mark_known_issue, run_import


@mark_known_issue("a restart without data leaves no trace of the promoted replica in INFO")
def test_cutover_refuses_a_former_primary_that_restarted_empty(start_cluster, start_reference):
    cluster = start_cluster(1)
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    primary.execute("SET", "seat", "free")
    wait_until(lambda: replica.execute("GET", "seat") == "free", "the replica has the key")
    replica.execute("REPLICAOF", "NO", "ONE")
    replica.execute("SET", "seat", "sold")
    primary.restart()
    primary.execute("SET", "seat", "free")

    result = run_import(cluster, primary.url, "--follow", "--allow-volatile-fence", check=False)

    if result.returncode == 0 and cluster.execute("GET", "seat") == "free":
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr
