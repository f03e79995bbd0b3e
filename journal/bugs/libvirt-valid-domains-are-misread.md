# libvirt-valid-domains-are-misread: domains that libvirt takes were refused, for false reasons

**Fixed.**

**How it showed.** The domains had `cache='default'`, a disk or channel with no type, `//` in a path, or a size such as 67 MB. XML with a slip was only called malformed.

**Cause.** Ferry read the XML without libvirt's defaults, units and rounding.

**Fix.** It now applies them. Malformed XML is refused with its line and the cause.

**Test.** `ADomainIsReadAsLibvirtReadsIt` in src/programs/qemu/checks/policy_test.cc, and src/wire/machine_test.cc.

**Checked.** An independent reading compared the folders and devices that the planner allows with those that a destination allows, and found none that only the planner refuses.
