# A running client never saved its watermark again

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** While a service was idle, one `metastore put` of the same user saved a later watermark. The store then restarted. The service never replaced that watermark, so a later rollback of its commits went undetected.

**Cause.** A client replaces only a watermark that its own history contains, and it could tell that only within one epoch.

**Fix.** After a change of the epoch, and after a save that a watermark of another epoch has prevented, both clients pass the stored watermark to `verify_history`. They replace it unless it is lost, so the file keeps the evidence of a loss.
Failing the running client on another client's lost watermark was rejected: its next call verifies only its own, so it would fail once a second and otherwise continue.

**Tests.** `running_client_saves_its_watermark_after_another_client_and_a_restart` for Rust, and `test_watermark_of_another_client_is_replaced_unless_it_is_lost` for Python, which failed with `'a-0-5' != 'b-0-7'`.

**Cost.** One read of the file for each epoch, and one request if another client has written it.
