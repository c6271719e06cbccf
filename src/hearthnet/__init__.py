"""Private, cache-routed, audited language model queries on volunteers' machines."""

RELEASE = "0.8.0"
