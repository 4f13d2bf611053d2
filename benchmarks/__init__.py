"""Runs `slotkv-bench` against local clusters of slotkv, Valkey and Redis."""
