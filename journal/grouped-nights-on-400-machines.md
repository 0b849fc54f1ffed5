# Merge groups on 400 machines

## The first question

Merge groups have run only as processes of one machine: at most 64 workers with kernel TCP, in groups of 8, or 50 workers
in one group without uplinks. The firm has eight groups of 50 behind full uplinks. One machine cannot hold that with its
proportions, which need 640 GB of memory and 160,000 busy connections.

1. Do eight groups of 50 keep the uplinks 90% full in both passes, with machines whose processors differ?
2. What does a machine cost that is destroyed late in the merge? The model says 23 to 43 s at 40 TB.
3. Where do the sample's 10 to 17 s go?

The smallest test that answers them is one ordinary night of 40 TB on 400 machines, with a destroyed machine. Fewer
machines would change the size of the groups or the number of racks, and so the share of parity and of the uplinks.
