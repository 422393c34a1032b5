# Reads and HTTP commits within the documented limits were refused

Found by a model that wrote none of the code, testing transactions.

A read had an undocumented limit of 4 MiB on its keys, which is removed. An HTTP body had the limit of an encoded request, 16 MiB, although JSON takes up
to six bytes for one. It may now have 64 MiB, which holds 10,000 keys of 1,024 such bytes. The encoded request keeps its limit.

`the_most_keys_of_the_greatest_length_are_read` in the store's simulation failed before the fix. The runtime's
`body_may_have_six_bytes_for_each_byte_of_ten_thousand_long_keys` was written with it. The conversion of one body can take four times as much memory.
