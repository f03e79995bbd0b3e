"""Where a job's time went, beside the least that its hardware could need."""
