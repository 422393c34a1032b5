# A `?` inside a macro left local code

**Found by** a model that wrote none of the code, testing the language.

**Symptom.** `vec![decode(&bytes)?; 2]` compiled. The request was refused as `invalid`, although its durable change stayed.

**Cause.** The compiler cannot see into most macros. A step returned `io::Result`, whose error the host takes for a malformed
payload.

**Fix.** A step now returns an error type into which nothing converts, so rustc refuses such a `?` or `return Err(..)`. The body
of each generated loop is a labelled block, in which rustc refuses an unlabelled `break` or `continue`. The compiler also parses
`vec![value; count]`, for a better message. Scanning tokens was rejected: it misses what a macro expands to, and refuses a `?`
inside a closure. A closure around local code would change what it moves.

A first version also took the variables of `vec![value; count]` from that parse, which changed the fingerprints of unchanged
programs. A model that reviewed the fix noticed it.

**Siblings.** The labels of generated code are hygienic, so no macro can name one.

**Tests.** `no_macro_lets_local_code_leave_its_step`.

**Cost.** None at run time.
