"""Records what the clients of a real cluster observe under faults, and checks the promises."""
