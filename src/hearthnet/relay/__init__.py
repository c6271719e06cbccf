"""The program that is entry, middle, door and ledger replica."""
