# The test of old disks raced with commit announcements

`lost_machines::group_on_old_disks_overwrites_no_newer_replica` failed in 13 of about 31 runs on a busy machine.

The test gives two of three replicas an old disk, and expects the third to report their data as lost. The third knows
that only from their announcements of stored commits, which are sent at most once a second. The test stopped the
machines before both had arrived. The old disks then looked like those of lagging followers, and the group recovered from
the newer replica. That is safe, but it is not the case under test.

The test now waits until the gauges `log_announced_replicas` and `log_announced_index` show both announcements. Its
assertions are unchanged. It then passed in 33 of 33 runs.
