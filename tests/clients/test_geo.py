"""Geospatial searches among many members, compared with Valkey."""

from random import Random

from checker.resp import Client


def draw_position(random):
    """Prefers the antimeridian and the poles, where a search wraps around."""
    longitude = random.choice([random.uniform(-180, 180), 179.99 - random.random(), -179.99])
    return longitude, random.choice([random.uniform(-85, 85), random.uniform(80, 85)])


def test_search_finds_exactly_the_members_within_its_radius(shard, start_oracle):
    random = Random(1)
    with shard.wait_for_primary().connect() as client, Client(start_oracle("valkey")) as valkey:
        triples = [value for index in range(2000) for value in (*draw_position(random), index)]
        for server in (client, valkey):
            server.execute("GEOADD", "venues", *triples)
        for command in (
            ["ZRANGE", "venues", 0, -1, "WITHSCORES"],
            ["GEOPOS", "venues", *range(2000)],
        ):
            assert client.execute(*command) == valkey.execute(*command)
        match_count = 0
        for _ in range(100):
            search = ["GEOSEARCH", "venues", "FROMLONLAT", *draw_position(random), "BYRADIUS"]
            radius = 10 ** random.uniform(3, 7.3)
            distances = valkey.execute(*search, 10**8, "m", "WITHDIST")
            expected_matches = [match for match in distances if float(match[1]) <= radius]

            assert sorted(client.execute(*search, radius, "m", "WITHDIST")) == sorted(
                expected_matches
            )
            match_count += len(expected_matches)
    assert match_count > 2000
