"""Compares docs/reference/commands.md with the command table. `make docs` rewrites its tables."""

import os

from harness import REPOSITORY_ROOT

REFERENCE_PATH = REPOSITORY_ROOT / "docs/reference/commands.md"
MARKER = "<!-- `make docs` generates the rest of this page from the command table. -->\n"
GROUP_TITLES = {
    "string": "Strings and counters",
    "bitmap": "Bitmaps",
    "hyperloglog": "HyperLogLog",
    "hash": "Hashes",
    "list": "Lists",
    "set": "Sets",
    "sorted-set": "Sorted sets",
    "geo": "Geospatial indexes",
    "stream": "Streams",
    "generic": "Keys and expiry",
    "transactions": "Transactions",
    "scripting": "Scripts",
    "pubsub": "Pub/sub",
    "connection": "Connections",
    "server": "Server",
    "cluster": "Cluster, migration and import",
}
DOCUMENTED_FLAGS = {"write", "readonly", "denyoom", "admin", "no_auth", "no_multi", "noscript"}


def generate_tables(client):
    client.execute("HELLO", 3)
    documents = client.execute("COMMAND", "DOCS")
    lines_by_group = {group: [] for group in GROUP_TITLES}
    for command in client.execute("COMMAND"):
        top_level_name, arity, *_, subcommands = command
        document = documents[top_level_name]
        is_executable = not subcommands or arity == -1
        for name, _, flags, *_ in [command, *subcommands] if is_executable else subcommands:
            summary = document.get("subcommands", {}).get(name, document)["summary"]
            flag_text = " ".join(flag for flag in flags if flag in DOCUMENTED_FLAGS)
            line = f"| `{name.upper().replace('|', ' ')}` | {flag_text} | {summary} |\n"
            lines_by_group.setdefault(document["group"], []).append(line)
    return "".join(
        f"\n### {GROUP_TITLES.get(group, group.capitalize())}\n\n"
        f"| Command | Flags | Summary |\n|---|---|---|\n{''.join(lines)}"
        for group, lines in lines_by_group.items()
    )


def test_command_reference_matches_the_command_table(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)
    introduction, tables = REFERENCE_PATH.read_text().split(MARKER)
    with node.connect() as client:
        expected_tables = generate_tables(client)

    if os.environ.get("SLOTKV_UPDATE_DOCS"):
        REFERENCE_PATH.write_text(introduction + MARKER + expected_tables)
    else:
        assert tables == expected_tables, f"{REFERENCE_PATH} is stale: run `make docs`"
