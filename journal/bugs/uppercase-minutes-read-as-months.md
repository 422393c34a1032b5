# The duration `"10M"` was read as ten months

**Found by** a model that wrote none of the code, testing the commands' reports and errors.

**How it showed.** `init` accepted `log_retention = "10M"`, and stored `"10months"`.

**Cause.** In humantime, `M` is a month. Other upper-case units are refused.

**Fix.** Parameters and settings refuse the unit `M`, and name `m` and `months`. A stored manifest spells months out, so it still opens.

**Test.** Three cases of `mistakes_name_their_file_line_and_cause`.

**Cost.** A topology that means months has to say `months`.
