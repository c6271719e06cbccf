# Speculation

**Problem.** A lone stream reads all the weights for each token.
