"""What the simulator's colluders do. A strategy is some of these words, joined by +.

Without any, they only read. With any, their hosts claim ten times their speed, and never decline.
"""

WORDS = {
    "lie": "Hosts do no more than that.",
    "modest": "Hosts claim a median speed.",
    "greedy": "Hosts have the fastest hardware, with endless streams and ten times the cache.",
    "drop": "Hosts decline every later turn, so that doors find them idle.",
    "refuse": "Hosts decline everything that they have read, naming an endless queue.",
    "dawdle": "Hosts give each first token at the last moment.",
    "stall": "Hosts accept, and give nothing.",
    "betray": "The same, from a conversation's third turn.",
    "bounce": "From the third turn, hosts decline as a home, and stall as a spare.",
    "haggle": "Hosts first decline, with the longest length and wait that bring it back, and then stall.",
    "ambush": "From the third turn, hosts feign to have forgotten it, haggle with a queue, and stall.",
    "feign": "Slots say that they lack their pins, and stall when the query returns.",
    "lull": "The same, but they serve a first turn, and haggle over the next as if no slot had a pin.",
    "hoard": "Hosts ask for no listing or slot, and pass no text on.",
    "widen": "Hosts spend their allowance of slots on the texts where that brings colluders the most.",
    "scatter": "They spend it on the longest rare texts, to spoil the cache.",
    "spoil": "Junk with false claims of the lot takes every honest host's room for pins.",
    "doors": "Relays, as doors, turn away every share that they may, except for colluding hosts.",
    "junk": "Gateways send lone shares, so that doors find as many honest hosts crowded as they can.",
}


def parse(strategy: str) -> frozenset[str]:
    words = frozenset(filter(None, strategy.split("+")))
    if unknown := words - WORDS.keys():
        raise ValueError(f"{', '.join(sorted(unknown))}: give some of {', '.join(WORDS)}, joined by +")
    return words
