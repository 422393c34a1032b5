# A send cancelled an earlier `watch_leader`

**Found by** a model that wrote none of the code, testing the runtime.

**Symptom.** A step watched a group, sent to it and waited. After a failover the wait lasted its whole 10 s.

**Cause.** One field held either the watched group or the groups that were sent to.

**Fix.** The list of `unrelated-failover-expires-timeout.md` holds both.

**Siblings.** A second `watch_leader` replaced the first.

**Tests.** `each_watched_group_expires_the_timeout_of_a_wait_after_a_send`.

**Cost.** None.
