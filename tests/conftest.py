"""Makes the fixtures of the harness available to all Python tests."""

pytest_plugins = ["harness.fixtures"]
