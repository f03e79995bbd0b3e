"""The real programs on the lab's network: how to start them, watch them and break them."""
