"""A scenario acted out on a fleet: the operator, the faults' triggers, and what a person sees."""
