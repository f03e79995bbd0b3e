# upgrade-going-back-breaks-a-host: going back to 0.3 could leave a host without its agent, or an enrolled VM unable to move

**Fixed.** Found by an independent check of upgrades, by a model.

**How it showed.** 0.3's agent refused a list of several lines, and a split guest stayed blocked. A domain that was enrolled before the downgrade and started after it was refused by every destination (Q37, P99, P154).

**Cause.** The package looked only for guests of two kinds that 0.3 can't serve.

**Fix.** It also refuses for a line of `agent.toml` or `controller.toml` that 0.3 can't read, even on a machine with no guest, and for an enrolled domain that has yet to start.

**Test.** `going_back_leaves_a_host_without_its_agent`, `enrolment_that_outlasts_a_downgrade_never_moves` and test_package.py.

**Cost.** A few lines that 0.3 could read are refused too, such as one with a quoted key. Nothing can refuse 0.3 once this package has been removed.
