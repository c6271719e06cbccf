# Where a first token's time goes

**The question for many machines.** Among 3,000 hosts p99 was 1.9 s under 0.5.0, and among 80 it is 1.1. Nobody had attributed the large run's tail, and one machine is full at a sixth of the peak.
Which phases make the typical query and the slowest hundredth at full size, and are the machines busy or waiting?
