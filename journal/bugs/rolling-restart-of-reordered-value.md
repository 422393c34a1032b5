# A rolling restart installs a reordered `Logged` value that the replicas then refuse

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing fixes of migrations.

**How it showed.** A build exchanged two fields in a replicated `Logged` value of 12 KiB. `init` and `restart` accepted it under load,
and a replica of that build exited when it was elected.

**Cause.** A role refuses to start if changes of a converted value follow its last whole value, unless `#[compatible_edit]` declares the conversion.
`BuildDescription::list_code_edits` compares only the code of `apply_change`, and `CheckStorage` only whether the types convert. Neither reads `is_replay_refused`.

**Open.** No fix was tried, for lack of time. Only the new executable can plan the conversion from the running build's types, and its conflicts also prevent
the deployment to a stopped cluster, which is the remedy. So the fix needs a further kind of conflict, for running replicas only.
Until then, stop the cluster gracefully for such a deployment, or add the attribute that the error prints.

**Tests.** `a_reordered_logged_value_prevents_a_rolling_restart` in `crates/pavane-runtime/src/build_description.rs` is expected to fail.
