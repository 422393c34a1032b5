# One spelling for each name

**Problem.** The placement compared domains byte by byte. With `"zone-a"` and `"zone-a "`, one zone got two of three replicas.

| Option | Result |
|---|---|
| Normalize silently | It changes the meaning of stored manifests, and guesses whether `rack-a` and `rack_a` are one |
| Allow only lowercase letters, digits and hyphens | It refuses consistent topologies such as `"Rack 1"`, and accepts `zone-1` beside `zone1` |
| Refuse invisible characters, and two names that are equal apart from case, punctuation and leading zeros | Chosen. Digit runs keep their boundaries, so `rack-1-11` and `rack-11-1` differ |

A Cyrillic `a` still made another domain, so names are also compared by their UTS 39 skeletons (`unicode-security`). One skeleton is not enough:
U+0412 resembles `B` only as a capital, and a skeleton turns 0 and 1 into letters, which would make `RACK-I` and `RACK-L` equal once lowercased.
A name therefore has four forms: its plain skeleton, and its normalized form as written, in lowercase and in uppercase, with only non-ASCII characters replaced.

A misspelled letter still makes another domain.
