"""Fault scenarios on real processes under checked load. `make faults` runs them at full size."""
