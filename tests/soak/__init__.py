"""The soak test: one long-lived cluster whose resource use must stay flat."""
