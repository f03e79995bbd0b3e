# Groups for running VMs, and vCPUs

**Problem.** An evacuation put two enrolled replicas on one host, and a guest of 32 vCPUs was planned beside another although an idle host had room.

## A group is a label
A guest's spec is fixed for life but for its labels: a source refuses a move whose order describes any other change. Labels also outlast a restored store, on the guest's host and on its neighbours.
A second kind of change would need all of that again, and would be refused by older agents. So the label `anti_affinity` overrules the group that a guest was created with.
The cost is that a fleet which used that key for something else gets groups, and that an older leader overlooks it.

## vCPUs
**A limit** rides on the count of NUMA nodes' room, which the planner, its rehearsals and the making of room all share. It is a seat with nothing but vCPUs.
Guests get that seat only in a cell where some host has a limit, since a guest with seats costs the planner more. There is no default limit: Nova allows 4 or 16 vCPUs for each CPU, other fleets 1, and a guess that is too low would stop a roll that works today.

**A preference** needs no setting. Hosts are ranked by their vCPUs for each CPU, rounded. It comes after the rack, since a move across racks costs an uplink and doubles the exposure to a switch.
An exact ratio would always outweigh the choice of the least exposed rack.

**Left out.** The vCPUs of unknown domains, a check by the destination's agent, and `ferry plan`, whose inventory has no vCPUs.
