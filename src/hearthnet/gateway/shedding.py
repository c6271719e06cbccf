"""How long the routing simulator lets a query wait for room."""

OVERLOAD_WAIT_SECONDS = 5.0
