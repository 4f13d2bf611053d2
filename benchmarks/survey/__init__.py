"""Times many kinds of requests on slotkv, Valkey and Redis. See docs/reference/benchmark.md."""
