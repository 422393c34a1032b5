# Discriminants that 0.5.0 did not record

Up to 0.5.0, the schema omitted each `borsh` attribute that began with `crate`. An enum with `#[borsh(crate = "...", use_discriminant = true)]`
and `Open = 1, Paid = 2` thus had the stored tags 0 and 1. A build that kept the discriminants was refused until it declared them.
One that renumbered them to 0 and 1, or replaced the derives by `#[pavane::data]`, matched the stored schema and read `Open` as `Paid`.

| Option | Verdict |
|---|---|
| Refuse if the new enum has `use_discriminant` | Misses the build that drops the attribute, which is the likelier edit |
| Search the installed executable for the hashed text of the variants | An inference, and a backup has no executable |
| Test whether the stored bytes fit the indices | A table that has only `Open` fits |
| Require a declaration for each enum in a schema of format 3 or 4 | Chosen |

The declaration names the stored enums and no current type. It is a statement about the past, so it cannot become outdated, and the usual conversions still apply.
It costs each protocol with a stored enum one line at its upgrade; `pavane cluster` prints that line before it changes anything. Frames and messages
were not affected: their hash has the text of each discriminant. The tests in `legacy_enums.rs` open logs that 0.5.0 wrote.

`init` took only a running build without an id for one of 0.5.0, so it did not print that line beside 0.6.0, whose logs may still begin with the older records. It now reads the first record of each local log
(`init_beside_0_6_0_tells_the_new_build_of_the_records_of_0_5_0`). It may then also ask for an enum that only 0.6.0 has stored, which is harmless to declare.
