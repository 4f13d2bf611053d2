"""Runs a load beside a test."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


@contextmanager
def repeat_in_background(*functions: Callable[[], object]) -> Iterator[None]:
    """Calls each function again and again on a thread of its own."""
    is_finished = threading.Event()

    def repeat(function: Callable[[], object]) -> None:
        while not is_finished.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat, function) for function in functions]
        try:
            yield
        finally:
            is_finished.set()
        for future in futures:
            future.result()
