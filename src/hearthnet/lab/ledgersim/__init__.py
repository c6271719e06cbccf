"""Worlds that hold only the ledger, or only its state machine, and the stories that are played in them."""
