# Searches passed although they had skipped something

**Found by** a model, reading the code.

| Case | Cause | Fix | Test in pavane-checker's `tests/parity` |
|---|---|---|---|
| An invariant failed during a wait, after a start that is not fair | Such a start turned invariants and monitors off | They apply. Beyond a `limit_starts` the result is `incomplete` | `an_invariant_applies_after_a_start_that_is_not_fair` |
| The collector had work, and all 16 budgets were taken | The error of the second scenario was dropped | `incomplete` | `a_scenario_without_a_budget_left_for_the_collector_is_incomplete` |
| The probe for its work reached its limit, or the engine was decoupled search | Both counted as no work | The probe always runs, and without a result the search with a sweep decides | `decoupled_search_explores_a_collection_that_random_schedules_miss` |
| A collected frame made room under `frame_limit` | Only initiators and permits counted as work | That parameter implies a sweep | `a_collected_frame_makes_room_under_the_limit_of_frames` |
| A `Timer` moved to another field | It kept the duration and the deadline of that field | Both move with it. From a field without a procedure they are unknown, and the result is `incomplete` | `a_timer_keeps_its_duration_in_another_field`, `a_timer_keeps_its_deadline_if_a_continuation_moves_it` |
| One `within` expired, and another one leaked a frame | An interruption was recorded by its instance | It is recorded with its statement | `an_interruption_does_not_hide_the_leak_of_another_region` |
| `allow_unexercised("get")` excused the `get` of two protocols | Only the short names were compared | An ambiguous name needs its protocol | `an_unexercised_request_is_not_excused_by_its_namesake` |
| `expect_node` and `expect_views` missed the states of the setup, a false violation | The setup evaluated only invariants | It evaluates goals too | `a_state_of_the_setup_reaches_goals` |
| A library read the index of a node under symmetry | Only the MIR of local crates was inspected | The call graph of libraries is inspected too | `a_library_that_reads_the_index_of_a_node_is_checked_without_symmetry`, in pavane-cli |
| `symmetric-functions` also exempted a module, or another local crate's function, of that name | Any segment of any path matched | Only a function of the declaring crate or of a library does | `a_declaration_exempts_a_function_and_its_closures_but_no_module`, in pavane-cli |
| An edit during the inspection of a crate that reads ids stored its verdict under the previous hash | The last build followed the verification of the hash | Each build verifies it | None: the edit must fall between two builds |

A first version ended the search at the step that moves an unknown timer. That hid a violation of an invariant, which an existing test showed.

A property that fails beyond a `limit_starts` does not end the search either, which may still find a violation within it.

Four scenarios of two-phase commit then failed their linearizability. During a wait, the driver's timer `contend` had started transactions that no client had sent. Only the contended scenarios now enable it.

One case of `linearizability_without_any_result_is_unexercised` expected a vacuous result for a wrong program with `limit_starts(.., 0)`. The continuation now sees the wrong result, and the test requires that.

With the fixes undone, each of the tests in `tests/parity` above fails, most with `passed`.

An interruption still excused [other iterations and calls](interruption-excuses-other-iterations.md).

## Suspicions that needed no change

| Suspicion | Result |
|---|---|
| `order_timers` blocks the later timer after the earlier one has spent its budget | Under that assumption the later start needs a further start of the earlier one, which is outside the budget |
| A dropped `Responder` is refused on a cluster, and not in the checker | It is a deadlock. With `allow_deadlock()`, the refusal equals a lost response, whose bound the report prints |
| Decoupled search repeats one call in 64 under a renaming | Each call that exposes an id is repeated. The others are symmetric by their types, unless `symmetric-functions` declares them, so the sample only tests the node |

**Cost.** The timers of a node are marked before each step of a search that decides deadlocks.
