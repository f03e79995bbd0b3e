# From a bare Debian 12, on two cores

*2027-01-04*

The system was `debootstrap --variant=minbase bookworm` (12.15) with git, entered as root in a mount namespace, with a clean clone and no
compiler cache. It was given only name resolution and a certificate for npm's mirror. It ran on 2 cores of a 32-core machine that was busy with other
work (a load of 20 to 60), and was told that it had 24 GiB. That limit was not enforced, but its processes never held more than 12.2 GiB.

## The README's two commands
**`./dev demo` passed both times. `./dev test` took 48 minutes with the demo's build, which misses the target of 45, and it has not yet passed in one go.**
Each failure stopped it, and the later stages were then run separately, so the totals are sums.

| stage, in minutes | `834f038`, before any test was skipped for its length | `51119db` |
| --- | --- | --- |
| `./dev demo`: install, build, run | 8.7 | 10.5 |
| install and build the rest; the Spin model; the simulator | 6.0 | 6.9, **1 seed failed** |
| unit tests, and the `parallel` tests | 22.4, **1 of 476 failed** | 20.6, **1 of 494 failed** |
| whole fleets, and the dashboard | 16.0, **1 of 363 failed** | 7.4 |
| the lab's faults, and scenarios | not run; 8.4 are allowed | 3.1, for 8 scenarios of 56 |
| in all | about 61 | 48.4 |
| `./dev test quick`, once built | 1.2 | 1.3 |

| failure | cause | fix |
| --- | --- | --- |
| `rolls: rules_and_the_commands_around_moves…` | the test read the agents' logs too soon | [the test waits for them](replaced-checks.md) |
| the audit's drills | a restored backup brought a cordon back, which the runbook didn't mention | [the runbook and its drill lift it](replaced-checks.md) |
| `link_faults: a_full_slow_link_is_not_taken_for_a_cut` | a bug in Ferry: a false pause in about one start of 60 | `3a810a3` |
| simulator seed 3053 | a job that did not end. It has nothing to do with the machine | the first 5,000 seeds pass at `3a810a3` |

[tests/README.md](../tests/README.md) lists what a small machine skips, and [the journal](test-time.md) says where the time goes.

## The package, under systemd
Five `systemd-nspawn` containers of that system booted on one bridge, as three controllers and two hosts. They followed
[the deployment guide](../docs/guides/deployment.md) command by command, with the programs of `834f038` and the packaging of `8c956a7`.

| step | result |
| --- | --- |
| the guide: install, form the store, create a guest, evacuate its host | worked as written, and the guest verified |
| a real Linux VM, with only the rights that the package grants | moved in both modes, and answered afterwards |
| reinstalling the package on both hosts in mid-move, and then killing an agent | the move paused three times and completed, and the guest verified |
| reloading an agent and a controller; restarting a store member; a backup | worked |

The first attempt found two faults, both mended. `systemctl reload` failed, because a minimal Debian has no `/bin/kill`, so no key or token could have been
revoked without a restart. And the agent could not open `/dev/net/tun` on a system without udev.

**Not shown:** Debian's own kernel (this was the machine's), KVM, and building from an account without root.
