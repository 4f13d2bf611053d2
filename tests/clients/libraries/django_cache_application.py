"""Usage: django_cache_application.py PORT

Prints the results of the operations of Django's RedisCache as JSON.
"""

import json
import sys

from django.core.cache.backends.redis import RedisCache

cache = RedisCache(f"redis://127.0.0.1:{sys.argv[1]}", {})
prices = {f"price:{index}": index for index in range(50)}
keys = list(prices)

cache.set_many(prices, timeout=600)
results = {
    "written": list(cache.get_many(keys).values()),
    "added": [cache.add("new", 1), cache.add("new", 2)],
    "incremented": cache.incr("new", 5),
    "touched": [cache.touch("new", None), cache.touch("missing")],
}
cache.delete_many(keys[10:])
results["after_delete"] = list(cache.get_many(keys).values())
cache.clear()
results["after_clear"] = list(cache.get_many(keys).values())
print(json.dumps(results))
