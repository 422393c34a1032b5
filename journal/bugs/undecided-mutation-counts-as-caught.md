# A mutation counted as caught without a violation that it had caused

**Found by** a model that wrote none of the code, reviewing `pavane check --mutations`. No release has this bug.

**How it showed.** The command exited with 0 in two cases that show nothing about the mutation.

| Case | Why that is wrong |
|---|---|
| The scenario ended with an undecided wait (`stalled`) | The wait may end after the limit, and the original may have it too |
| The mutation had `fails_expectation`, and a `sometimes` property was unreached | It may be unreachable in the original too. No test covered the key |

**Fix.** An undecided wait is `incomplete`, as in every other report. An unreached property counts only if the scenario then passes without the mutation.

**Siblings.** `pavane mutants` runs each scenario without a mutant first, and counts an undecided wait as `incomplete`. Its test once failed under load, because the
decoupled engine joined the race. That engine delivers an answered message again, to test that this has no effect, and so turns a mutant that only a duplicate
reaches from `unreached` into `survived`. Both are survivors with the same exit code, and the checker's coverage omits that delivery
(`a_branch_that_only_a_second_delivery_takes_is_unreached`).

**Test.** `only_a_violation_that_the_mutation_causes_catches_it`.

**Cost.** One more search for each mutation with `fails_expectation`.
