"""Starts and measures a cluster that spans several machines.

Every machine runs the same command, and finds its role by its name.
docs/operating/sizing.md has the procedure and the results.
"""
