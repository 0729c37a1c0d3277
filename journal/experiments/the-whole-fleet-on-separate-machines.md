# The whole fleet on separate machines

**The question for the last runs.** Do calls suffer because the fleet has 8,400 relays, or because its hosts are full? The same fleet with a quarter of the calls tells these apart.
