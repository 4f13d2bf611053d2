"""Starts and measures a cluster that spans several machines.

Every machine runs the same command, and finds its role by its name.
README.md has the procedure, and docs/operating/sizing.md the results.
"""
