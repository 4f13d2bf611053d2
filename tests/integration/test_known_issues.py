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


@mark_known_issue("each key name is charged 80 more bytes")
def test_following_fetches_up_to_64_mib_of_key_names(
    start_cluster, start_reference, start_following, cutover_path
):
    name_bytes = 2000
    cluster = start_cluster(1)
    source = start_reference("redis6")
    run = start_following(cluster, source, "--allow-volatile-fence")
    # Redis 6.2 replicates a relative deadline, so the import must fetch each of these keys.
    with source.connect() as client:
        for index in range((63 << 20) // name_bytes):
            client.execute("SET", f"{index:0{name_bytes}}", "fan", "EX", 600)
    cutover_path.touch()

    run.process.wait(120)

    if "whose names exceed the limit of 67108864 bytes" in run.read_output():
        raise KnownIssueError(run.read_output())
    run.wait_for_exit()
