"""A randomized test of real processes: clients record a history under faults, and a checker tests it."""
