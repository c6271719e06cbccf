"""The error that a person, not a peer, can put right."""


class SetupError(Exception):
    """Something about this machine, a file or an argument is wrong. The message names cause and remedy."""
