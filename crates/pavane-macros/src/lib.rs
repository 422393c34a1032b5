//! The choreography! macro of Pavane.
