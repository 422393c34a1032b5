# After a change of address with a reboot, the nodes silently awaited `bootstrap`

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** The manual said to skip `bootstrap`, `up` printed no note, and the store did not serve. `bootstrap` in the operator's directory reported lost data.

**Cause.** A node uses only permits of this boot, but `up` omitted its note for a permit of any boot.

**Fix.** The manual's step was wrong. It and `up` now name the command, also for a new cluster on one machine, and the refusal in another directory names the old hosts.
Letting the original directory use its permit in any boot was rejected: two machines that start from one image would both serve.

**Test.** `start_after_a_change_of_address_and_a_reboot_names_the_bootstrap_as_root` in `lost_machines.rs`.

**Cost.** None.
