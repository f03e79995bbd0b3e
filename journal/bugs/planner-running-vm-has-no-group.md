# planner-running-vm-has-no-group: a running VM could not be given an anti-affinity group, so an evacuation put two replicas on one host

**Fixed.** Found by a model that used Ferry as a cloud's operator would.

**Cause.** A group could be given only when a guest was created.

**Fix.** `ferry enrol` takes one, and a label changes it: see [groups-and-vcpus](../groups-and-vcpus.md).

**Test.** `replicas_meet_on_one_host`, and `planner/groups_and_vcpus_test.cc`.
