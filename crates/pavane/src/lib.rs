//! Choreographic programming with quorums, durable restart, a model checker and a cluster runtime.
