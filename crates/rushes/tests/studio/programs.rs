//! Real programs on two workstations.
