# Geospatial commands

Scores, distances and their texts must equal Valkey's, because imported sorted sets already hold its scores. The search need not.

Valkey estimates a cell size from the radius, and reads the cell of the center and its eight neighbors. slotkv computes a bounding box from the haversine
formula, splits it at the antimeridian, and covers it with at most four squares in each direction. That needs no special case near the poles, and adjacent
squares merge into one range of scores. The cost is another order of unsorted results, which Valkey does not specify.

`unit/geo` of Valkey 9.1.0 passes 68 of 71 tests, on a node and through a proxy. The three others get the expected members in another order.

The store commands add two keyspace events to the log, so they wait for the end of an upgrade. An import does not replay them, because
`ANY` and equal distances could select other members than the source did.
