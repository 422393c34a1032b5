# Members that stopped one after another took all permits of a pool

**Found by** a model that wrote none of the code, testing the library.

**How it showed.** With a limit of 100, three members that stopped in turn held 89, 10 and 1 permits, and a healthy one got none. The manual promises that they leave 4.

**Cause.** Each took 8/9 of what was left. The documented share is the equilibrium, which only the end of earlier permits restores.

**Fix.** A member also lacks credit if it and the `n - 1` with greater loads hold `8n / (1 + 8n)` of the limit. One permit for each idle member was rejected, because it exceeds the limit.

**Test.** `members_that_stop_one_after_another_leave_the_documented_share`, which got `[89, 10, 1, 0]` before.

**Cost.** Beside one stopped member, a single other one gets 5% of the limit instead of 10%; many others together still get 11%. Above 8/9 of the limit, each test reads all members' loads.
