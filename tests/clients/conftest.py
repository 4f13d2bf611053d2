import pytest


@pytest.fixture
def start_oracle(start_reference):
    """Starts a reference server that has one database, as slotkv does, and returns its address."""
    return lambda name, *flags: start_reference(name, "--databases", 1, *flags).address
