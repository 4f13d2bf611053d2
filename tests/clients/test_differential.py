"""Every data command answers as Valkey does. SLOTKV_DIFFERENTIAL_SEEDS sets the number of seeds."""

import os
from itertools import islice

import pytest

from clients.differential.comparison import ServerPair
from clients.differential.generator import generate_commands
from clients.differential.grammar import GEO_GRAMMAR, REDIS_GRAMMAR, STREAM_GRAMMAR, VALKEY_GRAMMAR
from clients.differential.typed_client import TypedClient
from harness import Client, compute_slot, wait_until

SEEDS = range(int(os.environ.get("SLOTKV_DIFFERENTIAL_SEEDS", "1")))
COMMAND_COUNT = 20_000
CONTENTS_CHECK_INTERVAL = 200
# Data commands that neither Valkey 9.1 nor Redis can check, or that have their own comparison.
UNCOMPARED_COMMANDS = {
    "ASSERT",
    "AWAITKEY",
    "CLUSTER EMPTYSLOTS",
    "CLUSTER MYSLOTS",
    "CLUSTERSCAN",
    "EVAL_RO",
    "EVALSHA_RO",
    "FCALL_RO",
    "FUNCTION DUMP",
    "FUNCTION LIST",
    "FUNCTION STATS",
    "SCRIPT EXISTS",
    "SCRIPT SHOW",
    "XRESTORE",
}

# These need a reference in cluster mode, which refuses the generator's multi-slot commands.
CLUSTER_MODE_SCRIPT = f"""
    SET a 1; CLUSTER COUNTKEYSINSLOT {compute_slot("a")}; CLUSTER COUNTKEYSINSLOT 0
    CLUSTER COUNTKEYSINSLOT 16384; CLUSTER COUNTKEYSINSLOT x; CLUSTER COUNTKEYSINSLOT
    CLUSTER GETKEYSINSLOT {compute_slot("a")} 5; CLUSTER GETKEYSINSLOT {compute_slot("a")} 0
    CLUSTER GETKEYSINSLOT 0 -1; CLUSTER GETKEYSINSLOT -1 1; CLUSTER GETKEYSINSLOT 0 x
    CLUSTER; cluster nothing; NOTHING; NOTHING a b; NOTHING {"x" * 100} {"y" * 100} z
    PING; PING a; PING a b; ECHO a; ECHO; ASKING; READONLY; READWRITE
    SELECT 0; SELECT 1; SELECT -1; SELECT x; SELECT 4294967296
    ACL WHOAMI; ACL USERS; LATENCY HISTOGRAM nothing
    SLOWLOG RESET; SLOWLOG GET 0; SLOWLOG GET -2; SLOWLOG GET x; SLOWLOG GET 1 2; SLOWLOG LEN 1
    AUTH a; AUTH default a; AUTH other a; AUTH a b c
    HELLO 1; HELLO 4; HELLO x; HELLO 3 x; HELLO 3 AUTH a; HELLO 3 AUTH other a; HELLO 3 SETNAME é
    CLIENT GETNAME; CLIENT SETNAME a; CLIENT GETNAME; CLIENT SETNAME é; CLIENT CAPA redirect
    CLIENT SETINFO lib-name a; CLIENT SETINFO LIB-VER é; CLIENT SETINFO x y
    CLIENT NO-TOUCH on; CLIENT NO-TOUCH x; CLIENT LIST TYPE pubsub; CLIENT LIST TYPE x
    CLIENT KILL x; CLIENT KILL ID 999999; CLIENT KILL ID 0; CLIENT KILL USER x; CLIENT KILL x y
    CLIENT UNBLOCK 999999; CLIENT UNBLOCK x; CLIENT UNBLOCK 1 x; CLIENT UNBLOCK -1 error
    CLIENT PAUSE x; CLIENT PAUSE -1; CLIENT PAUSE 0 x; CLIENT PAUSE 0 write; CLIENT UNPAUSE
    CLIENT REPLY x; CLIENT REPLY ON; CLIENT NO-EVICT on; CLIENT NO-EVICT x; CONFIG GET timeout
    OBJECT ENCODING a; OBJECT ENCODING x; OBJECT REFCOUNT x; OBJECT FREQ x; OBJECT IDLETIME x
    RPUSH {{s}}l 3 1 2; MSET {{s}}w1 9 {{s}}w2 5; HSET {{s}}h3 f v; SORT {{s}}l BY w*
    SORT {{s}}l GET w*; SORT {{s}}l BY {{s}}w* GET # GET {{s}}w* GET {{s}}h*->f GET {{s}}x
    SORT {{s}}l BY {{s}}h*->f; SORT {{s}}l BY {{s}}w* ALPHA DESC; SORT_RO {{s}}l STORE {{s}}d
    SORT {{s}}l GET {{s}}w* STORE {{s}}l; LRANGE {{s}}l 0 -1; OBJECT ENCODING {{s}}l
    COMMAND GETKEYS SORT a BY store STORE b STORE c
    CONFIG GET nothing; CONFIG GET maxmemory-policy; CONFIG SET nothing 1; CONFIG SET databases 2
    CONFIG SET maxmemory 1gb maxmemory 2gb; CONFIG SET maxmemory 1gb x; CONFIG RESETSTAT
    COMMAND GETKEYS MSET a 1 b 2; COMMAND GETKEYS MSETEX 2 a 1 b 2 NX; COMMAND GETKEYS PING
    COMMAND GETKEYS ZUNIONSTORE a 2 b c; COMMAND GETKEYS LMPOP 5 a LEFT; COMMAND GETKEYS GET
    COMMAND GETKEYS XREAD COUNT 1 STREAMS a b 0 0; COMMAND GETKEYS XGROUP DESTROY a g
    COMMAND GETKEYS XREADGROUP GROUP streams streams NOACK STREAMS streams >
    COMMAND GETKEYS nothing; COMMAND INFO nothing; COMMAND DOCS nothing
    COMMAND LIST FILTERBY PATTERN GETD*; COMMAND LIST FILTERBY MODULE x; COMMAND LIST x
    WAIT x 0; WAIT 0 -1; WAIT 0 x; WAITAOF 2 0 0; WAITAOF 0 -1 0; BGSAVE x
    MULTI; SET a 2; RESET; EXEC; GET a; CLIENT GETNAME
"""
CLUSTER_MODE_COMMANDS = [
    text.split() for text in CLUSTER_MODE_SCRIPT.strip().replace("\n", ";").split(";")
]


@pytest.fixture
def shard(start_cluster):
    return start_cluster(1, {"durability": "replicated"}).shards[0]


@pytest.fixture
def connect_pair(cleanup):
    def connect(node, reference_address, protocol=2):
        clients = [
            cleanup.enter_context(TypedClient(address))
            for address in (node.address, reference_address)
        ]
        for client in clients:
            client.execute("HELLO", protocol)
        return ServerPair(*clients)

    return connect


def fetch_command_rows(client):
    """Returns the rows of COMMAND by name, such as "GET" and "MEMORY USAGE"."""
    rows = [row for command in client.execute("COMMAND") for row in (command, *command[9])]
    return {row[0].upper().replace("|", " "): row for row in rows}


def may_block(command):
    return command[0].startswith(("BL", "BR", "BZ")) or "BLOCK" in map(str.upper, command)


def compare_random_commands(pair, grammar, seed, command_count):
    print(f"seed={seed}")
    successful_names = set()
    for index, command in enumerate(islice(generate_commands(grammar, seed), command_count), 1):
        reply = pair.compare_command(command)
        if reply is not None and not reply.is_error():
            successful_names.add(command[0])
        if index % CONTENTS_CHECK_INTERVAL == 0:
            pair.compare_contents()
    assert successful_names == {name.split()[0] for name in grammar}


@pytest.mark.sanitize
@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("seed", SEEDS)
def test_random_commands_match_valkey(shard, start_oracle, connect_pair, seed, protocol):
    valkey_address = start_oracle("valkey", "--hz", 500)  # It checks timeouts at this rate.
    pair = connect_pair(shard.wait_for_primary(), valkey_address, protocol)

    compare_random_commands(pair, VALKEY_GRAMMAR, 2 * seed + protocol, COMMAND_COUNT)

    shard.wait_until_replicated()
    for replica in shard.get_replicas():
        replica_pair = connect_pair(replica, valkey_address, protocol)
        replica_pair.slotkv.execute("READONLY")
        replica_pair.compare_contents()


@pytest.mark.sanitize
@pytest.mark.parametrize("seed", SEEDS)
def test_long_lived_streams_match_valkey(shard, start_oracle, connect_pair, seed):
    pair = connect_pair(shard.wait_for_primary(), start_oracle("valkey", "--hz", 500), 2 + seed % 2)

    compare_random_commands(pair, STREAM_GRAMMAR, seed, COMMAND_COUNT)


@pytest.mark.sanitize
@pytest.mark.parametrize("protocol", [2, 3])
def test_geospatial_commands_match_valkey(shard, start_oracle, connect_pair, protocol):
    pair = connect_pair(shard.wait_for_primary(), start_oracle("valkey"), protocol)

    compare_random_commands(pair, GEO_GRAMMAR, protocol, 3000)


@pytest.mark.sanitize
@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize(
    "grammar", [VALKEY_GRAMMAR, STREAM_GRAMMAR, GEO_GRAMMAR], ids=["all", "streams", "geo"]
)
def test_commands_across_shards_match_valkey(
    start_cluster, start_proxy, start_oracle, connect_pair, grammar, protocol
):
    proxy = start_proxy(start_cluster(4, {"durability": "replicated"}))
    pair = connect_pair(proxy, start_oracle("valkey", "--hz", 500), protocol)
    command_count = 8000 if grammar is VALKEY_GRAMMAR else 1500

    for index, command in enumerate(islice(generate_commands(grammar, protocol), command_count), 1):
        # The proxy has its own tests for the commands that cover the cluster.
        if command[0] not in ("RANDOMKEY", "SCAN") and not may_block(command):
            pair.compare_command(command)
        if index % CONTENTS_CHECK_INTERVAL == 0:
            pair.compare_contents()

    assert proxy.get_info("proxy")["proxy_cross_shard_requests"] > command_count / 100


@pytest.mark.parametrize("protocol", [2, 3])
def test_value_conditions_match_redis(shard, start_oracle, connect_pair, protocol):
    pair = connect_pair(shard.wait_for_primary(), start_oracle("redis"), protocol)

    compare_random_commands(pair, REDIS_GRAMMAR, protocol, 3000)


@pytest.mark.parametrize("protocol", [2, 3])
def test_server_commands_match_valkey_in_cluster_mode(shard, start_oracle, connect_pair, protocol):
    valkey_address = start_oracle("valkey", "--cluster-enabled", "yes")
    with Client(valkey_address) as valkey:
        valkey.execute("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        wait_until(lambda: "cluster_state:ok" in valkey.execute("CLUSTER", "INFO"), "Valkey serves")
    pair = connect_pair(shard.wait_for_primary(), valkey_address, protocol)

    for command in CLUSTER_MODE_COMMANDS:
        pair.compare_command(command)


def test_arity_and_key_positions_match_valkey(shard, start_oracle):
    def summarize_row(row):
        return row[1], row[3:6], set(row[2]) & {"write", "readonly", "denyoom", "movablekeys"}

    with shard.nodes[0].connect() as slotkv, Client(start_oracle("valkey")) as valkey:
        actual, expected = fetch_command_rows(slotkv), fetch_command_rows(valkey)

    # Valkey also counts the keys that a pattern reaches, which here share the sorted key's slot.
    expected["SORT_RO"][2].remove("movablekeys")
    for name in VALKEY_GRAMMAR.keys() - {"RANDOMKEY"}:
        assert summarize_row(actual[name]) == summarize_row(expected[name]), name


def test_every_data_command_is_compared(shard):
    with shard.nodes[0].connect() as client:
        rows = fetch_command_rows(client)
    data_names = {
        name
        for name, row in rows.items()
        if {"write", "readonly"} & set(row[2]) and "admin" not in row[2]
    }
    scripted_names = {" ".join(command[:2]) for command in CLUSTER_MODE_COMMANDS}

    assert data_names - {*VALKEY_GRAMMAR, *REDIS_GRAMMAR, *scripted_names} == UNCOMPARED_COMMANDS


def test_comparison_detects_differences(shard, start_oracle, connect_pair):
    pair = connect_pair(shard.wait_for_primary(), start_oracle("valkey"))
    for client, value in ((pair.slotkv, 1000), (pair.reference, 2000)):
        client.execute("SET", "string", value, "EX", value)
        client.execute("HSET", "hash", "field", value)
        client.execute("SADD", "set", value)
        client.execute("XADD", "stream", "1-1", "field", "value")
        client.execute("XGROUP", "CREATE", "stream", "group", "$", "ENTRIESREAD", value)

    for text in ("GET string", "TTL string", "HGETALL hash", "HSCAN hash 0", "SRANDMEMBER set"):
        with pytest.raises(AssertionError):
            pair.compare_command(text.split())
    with pytest.raises(AssertionError):
        pair.compare_command(["XINFO", "GROUPS", "stream"])
    with pytest.raises(AssertionError):
        pair.compare_contents()
