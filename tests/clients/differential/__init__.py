"""Compares slotkv's replies with those of Valkey or Redis."""
