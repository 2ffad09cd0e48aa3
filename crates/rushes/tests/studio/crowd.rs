//! A room reading one sequence.
