"""Where the time of a load across machines goes."""
