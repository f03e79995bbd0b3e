# Bugs

One file for each bug that was found in version 0.2 or since: how it showed, its cause, its fix, its test, and what the fix cost.
[tests/bugs](../../tests/bugs/README.md) has most of the reproducers. `tools/index_bugs.py` writes this index.

## Open (1)
| | |
| --- | --- |
| [jobs-moved-count](jobs-moved-count.md) | a job's count of moved guests went back |

## Fixed (4)
| | |
| --- | --- |
| [suite-audit-forgets-the-leaders-cut](suite-audit-forgets-the-leaders-cut.md) | the audit blamed a leader for presuming a loss too soon |
| [suite-frozen-host-runs-on](suite-frozen-host-runs-on.md) | a move could finish on a host that the lab had frozen |
| [suite-libvirtd-stays-down](suite-libvirtd-stays-down.md) | a host of the lab sometimes came back from a power cut without libvirt |
| [suite-races-in-tests](suite-races-in-tests.md) | several tests could fail, or miss a fault, by their own timing |
