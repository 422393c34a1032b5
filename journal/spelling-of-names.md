# One spelling for each name

**Problem.** The placement compared domains byte by byte. With `"zone-a"` and `"zone-a "`, one zone got two of three replicas.

| Option | Result |
|---|---|
| Normalize silently | It changes the meaning of stored manifests, and guesses whether `rack-a` and `rack_a` are one |
| Allow only lowercase letters, digits and hyphens | It refuses consistent topologies such as `"Rack 1"`, and accepts `zone-1` beside `zone1` |
| Refuse invisible characters, and two names that are equal apart from case, punctuation and leading zeros | Chosen. Digit runs keep their boundaries, so `rack-1-11` and `rack-11-1` differ |

A misspelled letter, or a similar letter of another script, still makes another domain.
