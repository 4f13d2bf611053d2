"""Records what clients send to a cluster and receive from it, and checks the recorded history."""
