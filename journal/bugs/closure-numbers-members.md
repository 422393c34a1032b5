# A closure numbered the members through a `Cell`

## Problem

`map_members` and its relatives take an `Fn`, so that a closure cannot learn the order of its calls. One that captured a `std::cell::Cell`
could, without exposing a member. The search kept its symmetry, only sampled the renamings, and passed a program whose assertion fails on one of 13 nodes.

## Options

| Option | Result |
|---|---|
| Every such call exposes all members | Not built: 13 members exceed the 720 assignments, so no large scenario would keep its symmetry |
| Require `RefUnwindSafe` | Not built: atomics, locks, channels and thread-locals satisfy it, a value can hold the `Cell` instead, and a user's `impl Fn` parameter would no longer compile |
| Reject interior mutability anywhere in the crate | Not built: code for the host program may use locks |
| Reject it where the call graph leads from a collection's methods to it | Chosen. It covers `Drop`, `Clone` and `Ord` of the values, and libraries. A crate whose MIR names no such type needs no graph |
