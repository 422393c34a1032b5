# Fuzzing the decoders

## Problem

The decoders had property tests with random bytes, which rarely get past a tag, a field's name or a checksum.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Checksums | The `wal` target seals its own blocks | No mutation passes a CRC |
| Input format | Elements that end in a separator | With length prefixes, nearly every insertion makes the rest invalid. Records have three nested prefixes, so the store also has a target without them |
| Seeds | Generated from the simulated store | Stored seeds would outdate with each format |
| Allocation limit | A counting allocator | libFuzzer's `-malloc_limit_mb` needs a sanitizer's hooks |
| Private decoders | Two files are included by path | Otherwise the crates would need public items or features for fuzzing only |

## Findings

The first two took under 200 executions from the seeds. All need a record with a valid checksum.

| Finding | Fix |
|---|---|
| A wrong count of writes made the prefetch loop skip up to 2^64 errors, through `flatten()` | It stops at the first error |
| A client's number sized the vector of clients: 236 MB from 1 KB of input | A rebuild legitimately sees high numbers first, so a limit would refuse valid data. Distant numbers wait in a map until the vector reaches them |
| A block index of the filter of forgotten clients was not checked | Refused |
| Four additions of stored indices overflowed, which panics only with debug assertions | They saturate |

Reading the code beside these found three that the fuzzer had not: a key of 64 KiB, which is longer than its
inputs; a malformed commit inside a history segment, which would have panicked at the next log read; and a
malformed prepared part. The wire, HTTP, message, request and write-ahead log targets found nothing.
